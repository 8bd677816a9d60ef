#include <gmock/gmock.h>

#include "cluster/membership/membership_keys.h"
#include "cluster/membership/membership_test_support.h"
#include "cluster/transport/peer_session.h"

namespace ronde {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class OldReleaseTest : public testing::Test {
 protected:
  using Process = MembershipTestCluster::Process;

  // Replaces the process by one that answers handshakes of release 0.2, and counts the payloads it accepts.
  void StartOldProcess(Process& process) {
    cluster_.CrashProcess(process);
    process.host.Restart();
    if (!process.socket) process.socket = process.host.BindDatagramSocket(7001);
    const auto session = std::make_shared<PeerSession>("key of the test cluster", kOldPeerProtocolVersion);
    process.socket->SetReceiver(
        [this, &process, session](const SocketAddress& source, MutableByteView packet, Timestamp) {
          const PeerSession::OpenedPacket opened = session->OpenPacket(packet);
          accepted_byte_count_ += opened.payload.size();
          if (!session->IsReplyRequested()) return;
          Bytes reply(session->GetOverhead());
          session->SealPacket({}, reply);
          session->ClearReplyRequest();
          process.socket->SendDatagram(source, reply);
        });
  }
  // Leaves the node keys as a cluster of release 0.2 does that was not stopped cleanly.
  void CrashOldCluster() {
    for (Process& node : cluster_.nodes) cluster_.CrashProcess(node);
    ASSERT_TRUE(cluster_.world.GetMetadataService().ApplyTransaction({.writes = {{"/ronde/peer-protocol"}}}));
  }
  std::string StartNodeAndGetProblem(size_t index) {
    cluster_.StartNode(index);
    cluster_.RunFor(5s);
    return cluster_.nodes[index].agent->GetRegistrationProblem();
  }
  static std::string FormatAddress(const Process& process) {
    return process.host.GetAddress(7001).ToString();
  }

  MembershipTestCluster cluster_{5};
  size_t accepted_byte_count_ = 0;
};

TEST_F(OldReleaseTest, NodeDoesNotRegisterWithOldMonitors) {
  CrashOldCluster();
  for (Process& monitor : cluster_.monitors) StartOldProcess(monitor);
  EXPECT_THAT(StartNodeAndGetProblem(0),
              AllOf(HasSubstr("release 0.2"), HasSubstr(FormatAddress(cluster_.monitors[4]))));
  EXPECT_FALSE(cluster_.nodes[0].is_registered);
  EXPECT_EQ(accepted_byte_count_, 0);
}

TEST_F(OldReleaseTest, MonitorsThatAreDownAreNotReportedAsOld) {
  CrashOldCluster();
  for (Process& monitor : cluster_.monitors) cluster_.CrashProcess(monitor);
  EXPECT_THAT(StartNodeAndGetProblem(0), HasSubstr("no majority of monitor_addresses answers"));
}

TEST_F(OldReleaseTest, NodesRegisterOnlyOnceTheLastOldNodeHasStopped) {
  CrashOldCluster();
  StartOldProcess(cluster_.nodes[4]);
  // Both probe the other's stale address.
  cluster_.StartNode(1);
  EXPECT_THAT(StartNodeAndGetProblem(0),
              HasSubstr("the nodes at " + FormatAddress(cluster_.nodes[4]) + " run release 0.2"));
  EXPECT_FALSE(cluster_.nodes[0].is_registered || cluster_.nodes[1].is_registered);
  cluster_.nodes[4].host.Crash();
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.HasLease(0) && cluster_.HasLease(1); }, 5s));
}

TEST_F(OldReleaseTest, OldNodeDoesNotBlockRestartsInAnUpgradedCluster) {
  StartOldProcess(cluster_.nodes[4]);
  cluster_.CrashProcess(cluster_.nodes[0]);
  cluster_.StartNode(0);
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.HasLease(0); }, 500ms));
  EXPECT_EQ(accepted_byte_count_, 0);
}

}  // namespace
}  // namespace ronde
