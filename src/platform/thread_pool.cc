#include "platform/thread_pool.h"

#include <mimalloc.h>
#include <sys/resource.h>
#include <unistd.h>

// Null in a program with another allocator.
#pragma weak mi_collect

namespace ronde {
namespace {

// Returns false if `semaphore` stays zero for a second, or a signal interrupts the wait.
bool TryAcquireSemaphore(sem_t& semaphore) {
  timespec deadline{};
  clock_gettime(CLOCK_REALTIME, &deadline);
  ++deadline.tv_sec;
  return sem_timedwait(&semaphore, &deadline) == 0;
}

// mimalloc reclaims the blocks that other threads have freed only while this thread allocates, so an idle
// thread would keep the pages of its largest results.
void ReleaseFreeMemory() {
  if (mi_collect != nullptr) mi_collect(/*force=*/true);
}

}  // namespace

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
    if (!TryAcquireSemaphore(task_count_)) {
      ReleaseFreeMemory();
      if (sem_wait(&task_count_) != 0) continue;
    }
    std::unique_lock lock(mutex_);
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    if (!task) return;
    task();
  }
}

}  // namespace ronde
