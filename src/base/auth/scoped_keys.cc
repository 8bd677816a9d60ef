#include "base/auth/scoped_keys.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "base/crypto/hmac.h"
#include "base/identifiers.h"
#include "base/tenant.h"

namespace ronde {
namespace {

// RFC 7518, section 3.2 requires an HS256 key of at least 256 bits.
constexpr size_t kMinSecretSize = 32;
constexpr size_t kMaxQuotedSize = 64;

std::array<uint8_t, 32> ComputeSecretDigest(std::string_view secret) {
  return ComputeHmacSha256(AsBytes("scoped key"), AsBytes(secret));
}

Error MakeKeyError(const ScopedKey& key, std::string_view problem) {
  return {ErrorCode::kInvalidArgument,
          fmt::format("the key with name={:?}: {}", key.name.substr(0, kMaxQuotedSize), problem)};
}

Status ValidateKey(const ScopedKey& key) {
  if (!ValidateCallId(key.name) || !GetTenant(key.name).empty())
    return MakeKeyError(key, "the name must have 1 to 128 letters, digits, '_', '-' or '.'");
  if (key.secret.size() < kMinSecretSize ||
      !std::ranges::all_of(key.secret, [](char character) { return character > ' ' && character <= '~'; })) {
    return MakeKeyError(
        key, fmt::format("the secret must have at least {} ASCII characters, and no space", kMinSecretSize));
  }
  if (key.tenant.empty()) return kOk;
  if (const Status status = ValidateTenant(key.tenant); !status)
    return MakeKeyError(key, status.GetError().message);
  for (const Scope scope : {Scope::kMetrics, Scope::kClusterRead, Scope::kClusterWrite}) {
    if (key.scopes.contains(scope)) {
      return MakeKeyError(
          key, fmt::format("scope={} covers all tenants, so a tenant's key cannot have it", GetName(scope)));
    }
  }
  return kOk;
}

}  // namespace

std::string_view GetName(Scope scope) { return kScopeNames.at(ToInteger(scope)); }

Result<std::set<Scope>> ParseScopes(const std::vector<std::string>& names) {
  std::set<Scope> scopes;
  for (const std::string& name : names) {
    const auto* const match = std::ranges::find(kScopeNames, boost::to_lower_copy(name));
    if (match == kScopeNames.end()) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("scope={:?} must be one of {}", name.substr(0, kMaxQuotedSize),
                               fmt::join(kScopeNames, ", "))};
    }
    scopes.insert(static_cast<Scope>(match - kScopeNames.begin()));
  }
  return scopes;
}

std::vector<std::string_view> ListScopeNames(const ScopedKey& key) {
  std::vector<std::string_view> names;
  names.reserve(key.scopes.size());
  for (const Scope scope : key.scopes) names.push_back(GetName(scope));
  return names;
}

uint32_t ComputeIssuerId(const ScopedKey& key) {
  return std::max(1U,
                  LoadBigEndian<uint32_t>(ComputeHmacSha256(AsBytes("issuer"), AsBytes(key.secret)).data()));
}

Status ScopedKeys::AddKey(ScopedKey key) {
  if (Status status = ValidateKey(key); !status) return status;
  if (keys_by_name_.contains(key.name)) return MakeKeyError(key, "another key has that name");
  const auto [entry, is_inserted] =
      names_by_secret_digest_.emplace(ComputeSecretDigest(key.secret), key.name);
  if (!is_inserted) return MakeKeyError(key, fmt::format("the key {:?} has the same secret", entry->second));
  issuer_ids_.insert(ComputeIssuerId(key));
  keys_by_name_.emplace(entry->second, std::move(key));
  return kOk;
}

Status ScopedKeys::RemoveKey(const std::string& name) {
  const auto key = keys_by_name_.extract(name);
  if (!key) return Error{ErrorCode::kNotFound, fmt::format("there is no key with name={:?}", name)};
  names_by_secret_digest_.erase(ComputeSecretDigest(key.mapped().secret));
  issuer_ids_.erase(issuer_ids_.find(ComputeIssuerId(key.mapped())));
  return kOk;
}

Status ScopedKeys::SetTenant(TenantSettings settings) {
  if (Status status = ValidateTenantSettings(settings); !status) return status;
  TenantSettings& stored = tenants_[settings.name];
  stored = std::move(settings);
  return kOk;
}

Status ScopedKeys::RemoveTenant(const std::string& name) {
  if (tenants_.erase(name) > 0) return kOk;
  return Error{ErrorCode::kNotFound, fmt::format("there are no settings for tenant={:?}", name)};
}

const ScopedKey* ScopedKeys::FindByName(std::string_view name) const {
  const auto entry = keys_by_name_.find(name);
  return entry != keys_by_name_.end() ? &entry->second : nullptr;
}

const ScopedKey* ScopedKeys::FindBySecret(std::string_view secret) const {
  const auto entry = names_by_secret_digest_.find(ComputeSecretDigest(secret));
  return entry != names_by_secret_digest_.end() ? FindByName(entry->second) : nullptr;
}

}  // namespace ronde
