#pragma once

#include "call/home/home_context.h"

namespace ronde {

// Where the cells of a deployment keep their short PINs: in the directory, so that a PIN is unique, and works
// in each cell. A cell that is still joining keeps them in its own etcd, until `ImportPins` has moved them.
class DeploymentPinStore final : public MetadataStore {
 public:
  // `context` must outlive this object.
  explicit DeploymentPinStore(const HomeContext& context) : context_(context) {}

  void ExecuteTransaction(MetadataTransaction transaction, Callback callback) override;
  // ShortPinStore watches nothing.
  Registration WatchPrefix(std::string prefix, std::function<void(const MetadataChanges&)> callback) override;

  // See ShortPinStore.
  Revision GetMinRevision() const;

  // Copies the PINs that are not suspended. Call it after the first write of the sweep key, which ends all
  // use of the cell's own PINs.
  Task<Status> ImportPins();

 private:
  const HomeContext& context_;
  CallbackGuard guard_;
};

}  // namespace ronde
