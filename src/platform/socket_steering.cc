#include "platform/socket_steering.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include <algorithm>
#include <vector>

#include "base/bytes.h"

// The program computes a key from the source, skips the blocks whose keys are lower, and compares it with
// each key of one block:
//
//   if key > the block's last key, go to the next block
//   if key == a rule's key, go to the return of its socket      once per rule
//   return kNoSocket
//   return socket_index                                         once per socket

namespace ronde {
namespace {

// A jump spans at most 255 instructions.
constexpr size_t kRulesPerBlock = 128;
// An index without a socket leaves the choice to the kernel's hash.
constexpr uint32_t kNoSocket = UINT32_MAX;
constexpr uint32_t kAddressMultiplier = 0x9e3779b1;
// The kernel needs a second instruction to compare with a constant of 32 bits.
constexpr uint32_t kKeyMask = INT32_MAX;

struct KeyedRule {
  uint32_t key = 0;
  uint32_t socket_index = 0;
};

sock_filter MakeInstruction(int code, uint32_t constant = 0, size_t true_offset = 0) {
  return {static_cast<uint16_t>(code), static_cast<uint8_t>(true_offset), 0, constant};
}

uint32_t ComputeKey(const SocketAddress& source) {
  return ((LoadBigEndian<uint32_t>(&source.ip[12]) * kAddressMultiplier) ^ source.port) & kKeyMask;
}

// As `ComputeKey`. A datagram with IP options or extension headers gets another key.
std::vector<sock_filter> CompileKey(bool is_ipv4) {
  return {MakeInstruction(BPF_LD | BPF_H | BPF_ABS, SKF_NET_OFF + (is_ipv4 ? 20 : 40)),
          MakeInstruction(BPF_MISC | BPF_TAX),
          MakeInstruction(BPF_LD | BPF_W | BPF_ABS, SKF_NET_OFF + (is_ipv4 ? 12 : 20)),
          MakeInstruction(BPF_ALU | BPF_MUL, kAddressMultiplier),
          MakeInstruction(BPF_ALU | BPF_XOR | BPF_X),
          MakeInstruction(BPF_ALU | BPF_AND, kKeyMask)};
}

std::vector<sock_filter> CompileProgram(bool is_ipv4, std::span<const KeyedRule> rules) {
  std::vector<sock_filter> program = CompileKey(is_ipv4);
  while (!rules.empty()) {
    const std::span<const KeyedRule> block = rules.first(std::min(rules.size(), kRulesPerBlock));
    rules = rules.subspan(block.size());
    const uint32_t socket_count = std::ranges::max(block, {}, &KeyedRule::socket_index).socket_index + 1;
    program.push_back(MakeInstruction(BPF_JMP | BPF_JGT, block.back().key, block.size() + 1 + socket_count));
    for (size_t remaining_count = block.size(); const KeyedRule& rule : block)
      program.push_back(MakeInstruction(BPF_JMP | BPF_JEQ, rule.key, remaining_count-- + rule.socket_index));
    program.push_back(MakeInstruction(BPF_RET, kNoSocket));
    for (uint32_t index = 0; index < socket_count; ++index)
      program.push_back(MakeInstruction(BPF_RET, index));
  }
  program.push_back(MakeInstruction(BPF_RET, kNoSocket));
  return program;
}

}  // namespace

bool AttachSteeringRules(const FileDescriptor& socket, bool is_ipv4, std::span<const SteeringRule> rules) {
  std::vector<KeyedRule> keyed_rules;
  for (const SteeringRule& rule : rules) {
    if (rule.source.IsIpv4() == is_ipv4)
      keyed_rules.push_back({ComputeKey(rule.source), static_cast<uint32_t>(rule.socket_index)});
  }
  std::ranges::sort(keyed_rules, {}, &KeyedRule::key);
  // Besides BPF_MAXINSNS, net.core.optmem_max limits the size.
  for (size_t count = std::min<size_t>(keyed_rules.size(), BPF_MAXINSNS);; count -= kRulesPerBlock) {
    std::vector<sock_filter> program = CompileProgram(is_ipv4, std::span(keyed_rules).first(count));
    const sock_fprog option{static_cast<uint16_t>(program.size()), program.data()};
    if (setsockopt(socket.GetValue(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &option, sizeof(option)) == 0)
      return count == keyed_rules.size();
    if (count < kRulesPerBlock) return false;
  }
}

}  // namespace ronde
