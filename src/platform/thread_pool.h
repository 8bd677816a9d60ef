#pragma once

#include <semaphore.h>

#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace ronde {

// Threads that start tasks in the order of posting. Destruction waits for the tasks that were posted.
class ThreadPool {
 public:
  // `niceness` is as in nice(1).
  ThreadPool(int thread_count, const char* thread_name, int niceness = 0);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool();

  void PostTask(std::function<void()> task);

 private:
  void RunTasks();

  // Not a condition variable: glibc's pthread_cond_signal can wait until earlier waiters have run, which
  // would make the posting thread wait for low-priority threads.
  sem_t task_count_;
  std::mutex mutex_;
  std::deque<std::function<void()>> tasks_;  // Guarded by `mutex_`. A null task ends a thread.
  std::vector<std::thread> threads_;
};

}  // namespace ronde
