#include "base/tenant.h"

#include <fmt/format.h>

namespace ronde {
namespace {

constexpr size_t kMaxTenantSize = 32;

}  // namespace

Status ValidateTenant(std::string_view tenant) {
  if (!tenant.empty() && tenant.size() <= kMaxTenantSize &&
      tenant.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_-") == std::string_view::npos)
    return kOk;
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("tenant={:?} must have 1 to {} lowercase letters, digits, '_' or '-'",
                           tenant.substr(0, 2 * kMaxTenantSize), kMaxTenantSize)};
}

std::string_view GetTenant(std::string_view id) {
  const size_t separator_index = id.find(kTenantSeparator);
  return separator_index != std::string_view::npos ? id.substr(0, separator_index) : std::string_view();
}

std::string_view RemoveTenant(std::string_view id) {
  const size_t separator_index = id.find(kTenantSeparator);
  return separator_index != std::string_view::npos ? id.substr(separator_index + 1) : id;
}

std::string GetTenantPrefix(std::string_view tenant) {
  return tenant.empty() ? std::string() : fmt::format("{}{}", tenant, kTenantSeparator);
}

Result<std::string> QualifyId(std::string_view tenant, std::string_view id) {
  if (tenant.empty() || GetTenant(id) == tenant) return std::string(id);
  if (GetTenant(id).empty()) return GetTenantPrefix(tenant).append(id);
  return Error{ErrorCode::kPermissionDenied,
               fmt::format("the key belongs to tenant={}, and the ID to tenant={:?}", tenant,
                           GetTenant(id).substr(0, kMaxTenantSize))};
}

}  // namespace ronde
