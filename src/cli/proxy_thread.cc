#include "cli/proxy_thread.h"

#include <spdlog/spdlog.h>

namespace ronde {
namespace {

// A monitor has no HTTP port for metrics.
constexpr TimeDelta kLogInterval = 60s;

}  // namespace

ProxyThread::ProxyThread(EventLoop& monitor_loop, Messenger& messenger, const ClusterAccess& cluster)
    : store_(loop_, cluster.etcd_addresses, cluster.etcd_tls),
      proxy_(loop_, store_, counters_),
      server_(messenger, proxy_,
              {.proxy = std::bind_front(&EventLoop::PostTask, &loop_),
               .messenger = std::bind_front(&EventLoop::PostTask, &monitor_loop)}),
      log_timer_(loop_, [this] { LogCounters(); }) {
  log_timer_.StartPeriodic(kLogInterval);
  thread_ = std::thread([this] { loop_.Run(); });
  pthread_setname_np(thread_.native_handle(), "ronde-proxy");
}

ProxyThread::~ProxyThread() {
  loop_.Stop();
  thread_.join();
}

void ProxyThread::SetIdle(bool is_idle) {
  loop_.PostTask([this, is_idle] {
    store_.SetIdle(is_idle);
    proxy_.SetIdle(is_idle);
  });
}

void ProxyThread::LogCounters() {
  std::string text;
  for (const auto& [name, value] : counters_.GetValues()) text += fmt::format(" {}={}", name, value);
  spdlog::info("metadata proxy is_current={}{}", proxy_.GetStatus().is_current, text);
}

}  // namespace ronde
