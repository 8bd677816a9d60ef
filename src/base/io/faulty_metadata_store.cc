#include "base/io/faulty_metadata_store.h"

#include "base/io/timer.h"

namespace ronde {
namespace {

constexpr TimeDelta kTransactionTimeout = 1s;
constexpr TimeDelta kReconnectInterval = 100ms;

class FaultyStore final : public MetadataStore {
 public:
  FaultyStore(Scheduler& scheduler, MetadataFaults faults, std::unique_ptr<MetadataStore> store)
      : scheduler_(scheduler), faults_(std::move(faults)), store_(std::move(store)) {}

  void ExecuteTransaction(MetadataTransaction transaction, Callback callback) override {
    auto time_out = [this, callback, deadline = scheduler_.GetNow() + kTransactionTimeout] {
      scheduler_.ScheduleTask(deadline, guard_.Bind([callback] {
        callback(Error{ErrorCode::kTimeout, "etcd is unreachable: injected partition"});
      }));
    };
    if (faults_.is_partitioned()) return time_out();
    store_->ExecuteTransaction(std::move(transaction), [this, callback = std::move(callback),
                                                        time_out](Result<MetadataResponse> response) {
      faults_.is_partitioned() ? time_out() : callback(std::move(response));
    });
  }

  Registration WatchPrefix(std::string prefix,
                           std::function<void(const MetadataChanges&)> callback) override {
    return Registration([watch = std::make_shared<Watch>(*this, std::move(prefix), std::move(callback))] {});
  }

 private:
  // Ends at the first change that the partition drops, and starts again once the partition has healed.
  struct Watch {
    Watch(FaultyStore& owner, std::string prefix, std::function<void(const MetadataChanges&)> callback)
        : reconnect_timer(owner.scheduler_,
                          [this, &owner, prefix = std::move(prefix), callback = std::move(callback)] {
                            registration = owner.store_->WatchPrefix(
                                prefix, [this, &owner, callback](const MetadataChanges& changes) {
                                  if (!owner.faults_.is_partitioned() && !owner.faults_.is_watch_stalled())
                                    return callback(changes);
                                  registration = {};
                                  reconnect_timer.StartAfter(kReconnectInterval);
                                });
                          }) {
      reconnect_timer.StartAfter(0us);
    }

    Registration registration;
    Timer reconnect_timer;
  };

  Scheduler& scheduler_;
  const MetadataFaults faults_;
  const std::unique_ptr<MetadataStore> store_;
  CallbackGuard guard_;
};

}  // namespace

std::unique_ptr<MetadataStore> CreateFaultyMetadataStore(Scheduler& scheduler, MetadataFaults faults,
                                                         std::unique_ptr<MetadataStore> store) {
  return std::make_unique<FaultyStore>(scheduler, std::move(faults), std::move(store));
}

}  // namespace ronde
