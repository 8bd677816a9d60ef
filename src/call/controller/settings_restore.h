#pragma once

#include "base/io/task.h"
#include "call/controller/settings_store.h"

namespace ronde {

// Writes to `store` each change that only this node's copies from before a restore have, and then keeps
// removing the expired copies. The arguments must outlive the task.
Task<Status> RestoreSettings(const ControllerContext& context, SettingsStore& store);

}  // namespace ronde
