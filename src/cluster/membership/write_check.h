#pragma once

#include <string_view>

namespace ronde {

// Nothing reads this key. A write of an empty value shows that etcd has a quorum and is below its quota.
inline constexpr std::string_view kWriteCheckKey = "/ronde/write-check";

}  // namespace ronde
