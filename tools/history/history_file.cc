#include "tools/history/history_file.h"

#include <fmt/format.h>

#include <istream>
#include <ostream>

#include "base/hash.h"
#include "base/serialization.h"
#include "tools/history/history_layout.h"

// The file is a signature line with the format version, a block with the history without its clients,
// one block per client, so that neither direction holds a second copy of the history in memory, and a
// block with the UsageHistory and the GeneratorShare.
//
//   +---------------+----------------------------+---------+
//   | size (32 bit) | XXH3 of `payload` (64 bit) | payload |
//   +---------------+----------------------------+---------+

namespace ronde::tools {
namespace {

constexpr std::string_view kSignaturePrefix = "ronde history, version ";
// Appending a field needs no new version. Version 5 is a HistoryLayout, and version 4 ends after the clients.
constexpr char kVersion = '6';
constexpr char kOldestVersion = '4';
constexpr size_t kBlockHeaderSize = sizeof(uint32_t) + sizeof(uint64_t);

// Reading in steps bounds the allocation that a corrupt size can cause.
constexpr size_t kReadStepSize = 1 << 20;

void WriteBlock(ByteView payload, std::ostream& output) {
  Bytes header;
  AppendBigEndian<uint32_t>(header, payload.size());
  AppendBigEndian<uint64_t>(header, ComputeHash(payload));
  output << AsText(header) << AsText(payload);
}

Bytes ReadBytes(size_t size, std::istream& input) {
  Bytes bytes;
  while (bytes.size() < size && input) {
    const size_t offset = bytes.size();
    bytes.resize(std::min(size, offset + kReadStepSize));
    input.read(reinterpret_cast<char*>(bytes.data() + offset), bytes.size() - offset);
  }
  return bytes;
}

template <typename T>
Result<T> ReadBlock(char version, std::istream& input) {
  const Bytes header = ReadBytes(kBlockHeaderSize, input);
  const Bytes payload = ReadBytes(LoadBigEndian<uint32_t>(header.data()), input);
  if (!input) return Error{ErrorCode::kDataCorrupted, "the history is truncated"};
  if (ComputeHash(payload) != LoadBigEndian<uint64_t>(header.data() + sizeof(uint32_t))) {
    return Error{ErrorCode::kDataCorrupted, "a block of the history fails its checksum"};
  }
  return version == kVersion ? Deserialize<T>(payload) : HistoryLayout::Deserialize<T>(payload);
}

}  // namespace

Status WriteHistory(const RunHistory& history, std::ostream& output) {
  RONDE_CHECK(history.clients.size() == history.plan.clients.size());
  output << kSignaturePrefix << kVersion << '\n';
  WriteBlock(Serialize(history), output);
  for (const ClientHistory& client : history.clients) WriteBlock(Serialize(client), output);
  WriteBlock(Serialize(std::pair(history.usage, history.share)), output);
  WriteBlock(Serialize(history.simulation), output);
  if (!output.flush()) return Error{ErrorCode::kInternal, "writing the history failed"};
  return kOk;
}

Result<RunHistory> ReadHistory(std::istream& input) {
  const Bytes signature = ReadBytes(kSignaturePrefix.size() + 2, input);
  const char version = signature.empty() ? '0' : static_cast<char>(signature[kSignaturePrefix.size()]);
  if (version < kOldestVersion || version > kVersion ||
      AsText(signature) != fmt::format("{}{}\n", kSignaturePrefix, version)) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("the file does not start with {:?} and a version from {} to {}",
                             kSignaturePrefix, kOldestVersion, kVersion)};
  }
  Result<RunHistory> history = ReadBlock<RunHistory>(version, input);
  while (history && history->clients.size() < history->plan.clients.size()) {
    Result<ClientHistory> client = ReadBlock<ClientHistory>(version, input);
    if (!client) return client.GetError();
    history->clients.push_back(*std::move(client));
  }
  if (!history || version == kOldestVersion) return history;
  auto usage_block = ReadBlock<std::pair<UsageHistory, GeneratorShare>>(version, input);
  if (!usage_block) return usage_block.GetError();
  std::tie(history->usage, history->share) = *std::move(usage_block);
  Result<SimulationHistory> simulation = ReadBlock<SimulationHistory>(version, input);
  if (!simulation) return simulation.GetError();
  history->simulation = *std::move(simulation);
  return history;
}

}  // namespace ronde::tools
