#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>

namespace ronde {

// A FIFO that, unlike std::deque, does not allocate in the steady state. The owner bounds its size.
template <typename T>
using RingQueue = boost::circular_buffer<T>;

template <typename T>
void PushGrowing(RingQueue<T>& queue, T value) {
  if (queue.full()) queue.set_capacity(std::max<size_t>(16, 2 * queue.capacity()));
  queue.push_back(std::move(value));
}

}  // namespace ronde
