#include "platform/thread_pool.h"

#include <sys/resource.h>
#include <unistd.h>

namespace ronde {

ThreadPool::ThreadPool(int thread_count, const char* thread_name, int niceness) {
  sem_init(&task_count_, 0, 0);
  for (int index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, thread_name, niceness] {
      pthread_setname_np(pthread_self(), thread_name);
      if (niceness != 0) setpriority(PRIO_PROCESS, gettid(), niceness);
      RunTasks();
    });
  }
}

ThreadPool::~ThreadPool() {
  for (size_t index = 0; index < threads_.size(); ++index) PostTask(nullptr);
  for (std::thread& thread : threads_) thread.join();
  sem_destroy(&task_count_);
}

void ThreadPool::PostTask(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  sem_post(&task_count_);
}

void ThreadPool::RunTasks() {
  while (true) {
    if (sem_wait(&task_count_) != 0) continue;
    std::unique_lock lock(mutex_);
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    if (!task) return;
    task();
  }
}

}  // namespace ronde
