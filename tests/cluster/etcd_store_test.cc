#include <boost/json.hpp>
#include <csignal>
#include <set>

#include "platform/etcd_grpc_messages.h"
#include "tests/cluster/etcd_cluster_test_support.h"
#include "tests/cluster/stalled_member_test_support.h"

namespace ronde::tools {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;

class EtcdStoreTest : public EtcdClusterTest {};

TEST_F(EtcdStoreTest, AppliesWritesOnlyIfConditionsHold) {
  const std::string binary_value("\0\xff\n", 3);
  const auto create = [&](const std::string& value) {
    return *ExecuteAndWait({.conditions = {{"key", 0}}, .writes = {{"key", value}}, .reads = {{"key"}}});
  };
  const MetadataResponse first = create(binary_value);
  const MetadataResponse second = create("second");
  EXPECT_TRUE(first.conditions_held);
  EXPECT_FALSE(second.conditions_held);
  EXPECT_EQ(second.reads.at(0).at(0).value, binary_value);
  EXPECT_EQ(second.reads.at(0).at(0).revision, first.revision);

  const MetadataResponse deletion =
      *ExecuteAndWait({.conditions = {{"key", first.revision}}, .writes = {{"key"}}, .reads = {{"key"}}});
  EXPECT_TRUE(deletion.conditions_held);
  EXPECT_TRUE(deletion.reads.at(0).empty());
}

TEST_F(EtcdStoreTest, BothSidesRequireACertificateOfTheAuthority) {
  const auto is_served = [&](const SocketAddress& address, std::optional<TlsClient> client_tls) {
    const auto response = HttpClient(loop, {}, std::move(client_tls))
                              .SendRequestAndWait(address, {"GET", "/version"}, kTimeout);
    return response && response->status == 200;
  };
  CreateClientTls("other");
  const auto load_tls = [&](std::string_view authority, std::string_view own) {
    const std::filesystem::path path = directory.GetPath() / own;
    return *TlsClient::Load(directory.GetPath() / authority / "client/ca.pem",
                            TlsFiles{path / "certificate.pem", path / "key.pem"});
  };
  const SocketAddress& address = layout.etcd_client_addresses[0];
  EXPECT_TRUE(is_served(address, tls));
  EXPECT_FALSE(is_served(address, std::nullopt));
  EXPECT_FALSE(is_served(address, *TlsClient::Load(directory.GetPath() / "etcd-tls/client/ca.pem")));
  EXPECT_FALSE(is_served(address, load_tls("etcd-tls", "other/client")));
  EXPECT_FALSE(is_served(address, load_tls("other", "etcd-tls/client")));
  EXPECT_FALSE(is_served(address, TlsClient{tls->context, "other.example"}));
  EXPECT_TRUE(is_served(layout.etcd_peer_addresses[0], load_tls("etcd-tls", "etcd-tls/127.0.0.1")));
  EXPECT_FALSE(is_served(layout.etcd_peer_addresses[0], tls));
}

TEST_F(EtcdStoreTest, TransfersValuesThatExceedTheInitialWindow) {
  const std::string value(1 << 20, 'v');
  std::string watched_value;
  const Registration watch = store.WatchPrefix("large", [&](const MetadataChanges& changes) {
    for (const MetadataEntry& entry : changes.updated) watched_value = entry.value;
  });
  WriteWithRetries({"large", value});
  EXPECT_TRUE(loop.RunUntil([&] { return watched_value == value; }, kTimeout));
}

TEST_F(EtcdStoreTest, PagesThroughPrefix) {
  ASSERT_TRUE(ExecuteAndWait({.writes = {{"a/1", ""}, {"a/2", ""}, {"a/3", ""}, {"a0", ""}}}));
  const MetadataResponse response = *ExecuteAndWait({.reads = {{"a/", true, "", 1}, {"a/", true, "a/1", 5}}});
  EXPECT_THAT(response.reads.at(0), ElementsAre(Field(&MetadataEntry::key, "a/1")));
  EXPECT_THAT(response.reads.at(1),
              ElementsAre(Field(&MetadataEntry::key, "a/2"), Field(&MetadataEntry::key, "a/3")));
}

TEST_F(EtcdStoreTest, WatchNoticesADeletionAtTheCompactedRevision) {
  WriteWithRetries({"key", "value"});
  std::set<std::string> keys;
  const Registration watch = store.WatchPrefix("", [&](const MetadataChanges& changes) {
    if (changes.is_snapshot) keys.clear();
    for (const MetadataEntry& entry : changes.updated) keys.insert(entry.key);
    for (const std::string& key : changes.deleted_keys) keys.erase(key);
  });
  ASSERT_TRUE(loop.RunUntil([&] { return keys.contains("key"); }, kTimeout));

  // The watch loses its stream, and cannot open another while its loop does not run.
  for (ChildProcess& member : members) member.KillAndWait();
  for (ChildProcess& member : members) ASSERT_TRUE(member.Start());
  EventLoop other_loop;
  HttpClient client(other_loop, {}, tls);
  const auto post = [&](int member_index, const std::string& target, const std::string& body) {
    for (const Timestamp deadline = other_loop.GetNow() + kTimeout;;) {
      const auto response =
          client.SendRequestAndWait(layout.etcd_client_addresses[member_index],
                                    {.method = "POST", .target = target, .body = body}, kTimeout);
      if (response && response->status == 200)
        return boost::json::parse(response->body).at("header").at("revision");
      RONDE_CHECK(other_loop.GetNow() < deadline);
      other_loop.RunUntil([] { return false; }, 100ms);
    }
  };
  const std::string key_body = R"({"key": "a2V5"})";
  const boost::json::value revision = post(0, "/v3/kv/deleterange", key_body);
  post(0, "/v3/kv/compaction", serialize(boost::json::object{{"revision", revision}, {"physical", true}}));
  for (int index = 0; index < kMemberCount; ++index) post(index, "/v3/kv/range", key_body);

  WriteWithRetries({"later", ""});
  ASSERT_TRUE(loop.RunUntil([&] { return keys.contains("later"); }, kTimeout));
  EXPECT_FALSE(keys.contains("key"));
}

TEST_F(EtcdStoreTest, WatchFollowsChangesWhileEachMemberIsPausedOrKilled) {
  std::map<std::string, std::string> entries;
  const Registration watch = store.WatchPrefix("watched/", [&](const MetadataChanges& changes) {
    if (changes.is_snapshot) entries.clear();
    for (const MetadataEntry& entry : changes.updated) entries[entry.key] = entry.value;
    for (const std::string& key : changes.deleted_keys) entries.erase(key);
  });
  for (ChildProcess& member : members) {
    member.SendSignal(SIGSTOP);
    WriteWithRetries({"watched/key", "value"});
    ASSERT_TRUE(loop.RunUntil([&] { return entries.contains("watched/key"); }, kTimeout));
    member.KillAndWait();
    WriteWithRetries({"watched/key"});
    ASSERT_TRUE(loop.RunUntil([&] { return entries.empty(); }, kTimeout));
    ASSERT_TRUE(member.Start());
  }
}

TEST_F(EtcdStoreTest, BatchAnswersEachTransactionAtOneRevision) {
  std::optional<Result<std::vector<MetadataResponse>>> responses;
  store.ExecuteBatch({{.conditions = {{"a", 0}}, .writes = {{"a", "1"}}, .reads = {{"a"}}},
                      {.conditions = {{"ready", 0}}, .writes = {{"b", "2"}}, .reads = {{"b"}, {"ready"}}}},
                     [&](auto result) { responses = std::move(result); });
  ASSERT_TRUE(loop.RunUntil([&] { return responses.has_value(); }, kTimeout));
  const MetadataResponse& first = (*responses)->at(0);
  const MetadataResponse& second = (*responses)->at(1);
  EXPECT_TRUE(first.conditions_held);
  EXPECT_EQ(first.reads.at(0).at(0).revision, first.revision);
  EXPECT_FALSE(second.conditions_held);
  EXPECT_THAT(second.reads, ElementsAre(::testing::IsEmpty(), ::testing::SizeIs(1)));
}

TEST_F(EtcdStoreTest, SnapshotOfManyKeysIsCompleteAndWatchResumesWithoutAnother) {
  constexpr size_t kKeyCount = 5000;
  for (size_t first_index = 0; first_index < kKeyCount; first_index += 100) {
    MetadataTransaction transaction;
    for (size_t index = first_index; index < first_index + 100; ++index)
      transaction.writes.push_back({std::to_string(index), "value"});
    ASSERT_TRUE(ExecuteAndWait(transaction));
  }
  std::vector<MetadataChanges> deliveries;
  const Registration watch =
      store.WatchPrefix("", [&](const MetadataChanges& changes) { deliveries.push_back(changes); });
  ASSERT_TRUE(loop.RunUntil([&] { return !deliveries.empty(); }, kTimeout));
  EXPECT_EQ(deliveries[0].updated.size(), kKeyCount + 1);
  for (ChildProcess& member : members) {
    member.KillAndWait();
    const Revision revision = WriteWithRetries({"key", "value"});
    ASSERT_TRUE(loop.RunUntil([&] { return deliveries.back().revision >= revision; }, kTimeout));
    ASSERT_TRUE(member.Start());
  }
  for (size_t index = 1; index < deliveries.size(); ++index) {
    EXPECT_FALSE(deliveries[index].is_snapshot);
    EXPECT_EQ(deliveries[index].revision, deliveries[index - 1].revision + 1);
  }
}

TEST_F(EtcdStoreTest, WatchLeavesMemberWhoseStreamOrDiskStalls) {
  for (const bool is_disk_stalled : {false, true}) {
    std::deque<StalledMember> relays;
    std::vector<HostAddress> addresses;
    addresses.reserve(kMemberCount);
    for (const SocketAddress& member : layout.etcd_client_addresses)
      addresses.push_back(relays.emplace_back(loop, member, tls).GetAddress());
    EtcdStore relayed_store(loop, addresses, std::nullopt);
    relayed_store.SetIdle(true);
    Revision watched_revision = 0;
    const Registration watch = relayed_store.WatchPrefix(
        "watched/", [&](const MetadataChanges& changes) { watched_revision = changes.revision; });
    const auto find_watched_relay = [&] { return std::ranges::find(relays, 1, &StalledMember::watch_count); };
    ASSERT_TRUE(loop.RunUntil([&] { return find_watched_relay() != relays.end(); }, kTimeout));
    find_watched_relay()->is_disk_stalled = is_disk_stalled;
    const Revision revision = WriteWithRetries({"watched/key", "value"});
    relayed_store.SetIdle(false);
    EXPECT_TRUE(loop.RunUntil([&] { return watched_revision >= revision; }, kTimeout)) << is_disk_stalled;
  }
}

TEST_F(EtcdStoreTest, SendsFewExtraAttemptsWhileAllMembersAreSlow) {
  StalledMember relay(loop, layout.etcd_client_addresses.front(), tls);
  relay.is_disk_stalled = true;
  const HostAddress address = relay.GetAddress();
  EtcdStore relayed_store(loop, {address, address, address}, std::nullopt);
  constexpr int kReadCount = 10;
  int failure_count = 0;
  for (int index = 0; index < kReadCount; ++index) {
    relayed_store.ExecuteTransaction({.reads = {{"key"}}}, [&](const Result<MetadataResponse>& response) {
      if (!response) ++failure_count;
    });
  }
  ASSERT_TRUE(loop.RunUntil([&] { return failure_count == kReadCount; }, kTimeout));
  EXPECT_GT(relay.held_call_count, 0);
  EXPECT_LE(relay.held_call_count, kReadCount + 2) << "without a limit, each read has four attempts";
}

TEST_F(EtcdStoreTest, SilentMemberOfADistantEtcdBlocksNoReadOfAnother) {
  std::deque<StalledMember> relays;
  for (int index = 0; index < 2; ++index)
    relays.emplace_back(loop, layout.etcd_client_addresses.at(index), tls).request_delay = 200ms;
  EtcdStore distant_store(loop, {relays[0].GetAddress(), relays[1].GetAddress()}, std::nullopt,
                          /*is_distant=*/true);
  const auto count_successful_reads = [&](int read_count) {
    int success_count = 0;
    int response_count = 0;
    for (int index = 0; index < read_count; ++index) {
      distant_store.ExecuteTransaction({.reads = {{"key"}}}, [&](const Result<MetadataResponse>& response) {
        ++response_count;
        if (response) ++success_count;
      });
    }
    EXPECT_TRUE(loop.RunUntil([&] { return response_count == read_count; }, kTimeout));
    return success_count;
  };
  WriteWithRetries({"key", "value"});
  // The store learns the response time, and then permits two reads at once.
  for (int index = 0; index < 9; ++index) count_successful_reads(1);
  const int previous_count = relays[0].relayed_call_count;
  count_successful_reads(1);
  relays[relays[0].relayed_call_count > previous_count ? 0 : 1].is_disk_stalled = true;
  int success_count = count_successful_reads(2);
  // The silent member holds both attempts for 7 s, which outlasts these reads.
  for (int index = 0; index < 4; ++index) success_count += count_successful_reads(1);
  EXPECT_GT(success_count, 0);
}

TEST_F(EtcdStoreTest, UrgentReadOfADistantEtcdGoesToEveryMember) {
  std::deque<StalledMember> relays;
  for (int index = 0; index < 2; ++index)
    relays.emplace_back(loop, layout.etcd_client_addresses.at(index), tls);
  EtcdStore distant_store(loop, {relays[0].GetAddress(), relays[1].GetAddress()}, std::nullopt,
                          /*is_distant=*/true);
  WriteWithRetries({"key", "value"});
  bool has_response = false;
  distant_store.ExecuteTransaction({.reads = {{"key"}}, .priority = MetadataPriority::kUrgent},
                                   [&](const Result<MetadataResponse>&) { has_response = true; });
  EXPECT_TRUE(loop.RunUntil(
      [&] { return has_response && relays[0].relayed_call_count > 0 && relays[1].relayed_call_count > 0; },
      kTimeout));
}

TEST_F(EtcdStoreTest, MemberWithoutAQuorumConfirmsNoCondition) {
  WriteWithRetries({"key", "value"});
  EtcdStore member_store(loop, {member_addresses[0]}, tls);
  const auto check_condition = [&] {
    std::optional<Result<MetadataResponse>> response;
    member_store.ExecuteTransaction({.conditions = {{"absent", 0}}},
                                    [&](Result<MetadataResponse> result) { response = std::move(result); });
    RONDE_CHECK(loop.RunUntil([&] { return response.has_value(); }, kTimeout));
    return *response;
  };
  Result<MetadataResponse> response = check_condition();
  for (const Timestamp deadline = loop.GetNow() + kTimeout; !response && loop.GetNow() < deadline;)
    response = check_condition();
  ASSERT_TRUE(response);
  EXPECT_TRUE(response->conditions_held);
  EXPECT_TRUE(response->reads.empty());
  for (int index = 1; index < kMemberCount; ++index) members[index].KillAndWait();
  EXPECT_FALSE(check_condition());
}

TEST_F(EtcdStoreTest, ConnectionOutlivesTheTimeoutOfItsRequest) {
  HttpClient client(loop, {}, tls, HttpClient::Protocol::kGrpc);
  // Returns whether a request to a stopped member was sent, once the member has continued and answered.
  const auto send_to_stopped_member = [&] {
    std::optional<bool> was_sent;
    std::optional<bool> was_answered;
    members[0].SendSignal(SIGSTOP);
    loop.RunUntil([] { return false; }, 200ms);
    client.SendRequestWithGracePeriod(
        member_addresses[0], MakeRangeRequest({"key"}, 0), 500ms, kTimeout,
        [&](const Result<HttpResponse>&, bool was_request_sent) { was_sent = was_request_sent; },
        [&](bool was_request_answered) { was_answered = was_request_answered; });
    EXPECT_TRUE(loop.RunUntil([&] { return was_sent.has_value(); }, kTimeout));
    members[0].SendSignal(SIGCONT);
    EXPECT_TRUE(loop.RunUntil([&] { return was_answered.has_value(); }, 2 * kTimeout));
    EXPECT_EQ(was_answered, true);
    return was_sent;
  };
  HttpClient other_client(loop, {}, tls);
  const Timestamp deadline = loop.GetNow() + kTimeout;
  while (!other_client.SendRequestAndWait(member_addresses[0], {"GET", "/version"}, kTimeout))
    ASSERT_LT(loop.GetNow(), deadline) << "member 0 has not started";
  EXPECT_EQ(send_to_stopped_member(), false);
  // A stopped member completes no handshake, so these use the first request's connection.
  EXPECT_EQ(send_to_stopped_member(), true);
  EXPECT_EQ(send_to_stopped_member(), true);
}

TEST_F(EtcdStoreTest, FullQuotaHasItsOwnError) {
  for (int index = 0; index < kMemberCount; ++index) {
    std::vector<std::string> command = GetMemberCommand(index);
    command.emplace_back("--quota-backend-bytes=200000");
    members[index].SetCommand(command);
    ASSERT_TRUE(members[index].Start());
  }
  WriteWithRetries({"ready", ""});
  const Result<MetadataResponse> response = ExecuteAndWait({.writes = {{"key", std::string(300'000, 'x')}}});
  ASSERT_FALSE(response);
  EXPECT_EQ(response.GetError().code, ErrorCode::kResourceExhausted) << response.GetError().message;

  std::optional<Result<std::vector<MetadataResponse>>> responses;
  store.ExecuteBatch({{.writes = {{"a"}}}, {.writes = {{"b", std::string(1, 'x')}}}},
                     [&](auto result) { responses = std::move(result); });
  ASSERT_TRUE(loop.RunUntil([&] { return responses.has_value(); }, kTimeout));
  ASSERT_FALSE(*responses);
  EXPECT_EQ(responses->GetError().code, ErrorCode::kResourceExhausted) << responses->GetError().message;
}

TEST_F(EtcdStoreTest, FailsReadsAndWritesWithoutQuorum) {
  members[0].KillAndWait();
  members[1].KillAndWait();
  EXPECT_FALSE(ExecuteAndWait({.writes = {{"key", "value"}}}));
  EXPECT_FALSE(ExecuteAndWait({.reads = {{"ready"}}}));
}

}  // namespace
}  // namespace ronde::tools
