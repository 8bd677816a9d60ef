#include "recording/playback/track_file_names.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <functional>

#include "base/crypto/sha256.h"

namespace ronde {
namespace {

constexpr size_t kMaxStemSize = 64;
constexpr size_t kHashSize = 16;
// No plain identity has it.
constexpr char kHashSeparator = '~';

bool IsAlphanumeric(char character) {
  return (character >= '0' && character <= '9') || (character >= 'a' && character <= 'z') ||
         (character >= 'A' && character <= 'Z');
}

bool IsPlain(char character) {
  return IsAlphanumeric(character) || std::string_view("_-@+.").find(character) != std::string_view::npos;
}

// Windows reserves these, also with an extension.
bool IsDeviceName(std::string_view name) {
  name = name.substr(0, name.find('.'));
  if (name.size() == 4 && name[3] >= '0' && name[3] <= '9')
    return name.starts_with("com") || name.starts_with("lpt");
  return name == "con" || name == "prn" || name == "aux" || name == "nul";
}

std::string ConvertToLowerCase(const std::string& text) {
  return boost::to_lower_copy(text, std::locale::classic());
}

}  // namespace

std::map<std::string, std::string> CreateTrackFileNames(const std::set<std::string>& identities) {
  std::multiset<std::string> lower_case_identities;
  for (const std::string& identity : identities) lower_case_identities.insert(ConvertToLowerCase(identity));
  std::map<std::string, std::string> names;
  for (const std::string& identity : identities) {
    const std::string lower_case = ConvertToLowerCase(identity);
    std::string stem = identity.substr(0, kMaxStemSize);
    std::ranges::replace_if(stem, std::not_fn(IsPlain), '_');
    if (stem.empty() || stem.front() == '.' || stem.front() == '-' || IsDeviceName(lower_case))
      stem.insert(0, "_");
    if (stem != identity || lower_case_identities.count(lower_case) > 1)
      stem += kHashSeparator + ComputeSha256(AsBytes(identity)).substr(0, kHashSize);
    names[identity] = stem + ".opus";
  }
  return names;
}

bool IsSafeTrackFileName(std::string_view name) {
  return !name.empty() && name.front() != '.' && std::ranges::all_of(name, [](char character) {
    return IsPlain(character) || character == kHashSeparator;
  });
}

}  // namespace ronde
