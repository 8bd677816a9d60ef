#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/auth/tenant_settings.h"
#include "base/result.h"

namespace ronde {

// What a scoped key may do. gateway/api/route_permissions.cc assigns the routes.
enum class Scope : uint8_t {
  kMetrics,
  kClusterRead,
  kClusterWrite,
  kCallsRead,
  kCallsWrite,
  kRecordingsRead,
  kRecordingsWrite,
  kRecordingsDelete,
  kSip,
  kTokens,
  kUsageRead,
  kStreams,
  kAudioRead,
  kDataWrite,
};

// In the order of the enumerators.
inline constexpr std::array<std::string_view, 14> kScopeNames = {
    "metrics",         "cluster:read",     "cluster:write",     "calls:read", "calls:write",
    "recordings:read", "recordings:write", "recordings:delete", "sip",        "tokens",
    "usage:read",      "streams",          "audio:read",        "data:write"};

std::string_view GetName(Scope scope);
// Ignores letter case. The error lists the valid names.
Result<std::set<Scope>> ParseScopes(const std::vector<std::string>& names);

// A credential with fewer rights than the administrator's `api_key` and `token_key`.
struct ScopedKey {
  std::string name;    // The "kid" of the join tokens that it signs.
  std::string secret;  // The Bearer credential, and the HMAC key of those tokens.
  std::string tenant;  // If not empty, the key reaches only this tenant's calls.
  // Without any, the key only keeps the PINs, SIP credentials and playback links valid that it has issued.
  std::set<Scope> scopes;

  bool operator==(const ScopedKey&) const = default;
};

std::vector<std::string_view> ListScopeNames(const ScopedKey& key);

// An issuer ID names the key that has requested a PIN, SIP credentials or a playback link. It depends only on
// the key's secret, and is zero only for the administrator's keys.
uint32_t ComputeIssuerId(const ScopedKey& key);

// The scoped keys of a key file, by name and by secret, and the settings of its tenants.
class ScopedKeys {
 public:
  // Fails if a field is invalid, or if another key has the name or the secret.
  Status AddKey(ScopedKey key);
  Status RemoveKey(const std::string& name);

  // These return null if there is no such key.
  const ScopedKey* FindByName(std::string_view name) const;
  // Its running time does not depend on how much of a secret `secret` matches.
  const ScopedKey* FindBySecret(std::string_view secret) const;

  bool HasIssuer(uint32_t issuer_id) const { return issuer_ids_.contains(issuer_id); }

  const std::map<std::string, ScopedKey, std::less<>>& GetKeysByName() const { return keys_by_name_; }

  // Replaces those of the same name. Fails if a field is invalid.
  Status SetTenant(TenantSettings settings);
  Status RemoveTenant(const std::string& name);
  const std::map<std::string, TenantSettings, std::less<>>& GetTenants() const { return tenants_; }

  bool operator==(const ScopedKeys&) const = default;

 private:
  std::map<std::string, ScopedKey, std::less<>> keys_by_name_;
  std::map<std::array<uint8_t, 32>, std::string> names_by_secret_digest_;
  std::multiset<uint32_t> issuer_ids_;
  std::map<std::string, TenantSettings, std::less<>> tenants_;
};

// Whether the issuer's credentials are revoked. `keys` is null if there are no scoped keys.
inline bool IsIssuerRemoved(uint32_t issuer_id, const ScopedKeys* keys) {
  return issuer_id != 0 && (keys == nullptr || !keys->HasIssuer(issuer_id));
}

}  // namespace ronde
