#include "experiment/results/record/byte_accounts.h"

#include <gmock/gmock.h>

#include "support/driver.h"

namespace heliostat {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr NodeId kSender{Role::kTor, 0};
constexpr NodeId kSwitch{Role::kSwitch, 2};
constexpr NodeId kReceiver{Role::kTor, 1};

// Bytes go from one host through a switch to the other. Each step counts them as a sound node would.
class ByteAccountsTest : public testing::Test {
 protected:
  ByteAccountsTest() {
    for (const NodeId node : {kSender, kSwitch, kReceiver}) records[node].incarnation = Incarnation(1);
  }

  void accept(std::int64_t bytes, bool acknowledged = true) {
    records[kSender].ledger.accepted += Bytes(bytes);
    records[kSender].held += Bytes(bytes);
    (acknowledged ? feeders[0].accepted[0].bytes : feeders[0].refused) += Bytes(bytes);
  }
  void send(NodeId from, NodeId to, std::int64_t bytes) {
    link(from, to).sent += Bytes(bytes);
    records[from].held -= Bytes(bytes);
  }
  void pass(NodeId from, NodeId to, std::int64_t bytes) {
    send(from, to, bytes);
    link(to, from).received += Bytes(bytes);
    records[to].held += Bytes(bytes);
  }
  void carry(std::int64_t bytes) {
    pass(kSender, kSwitch, bytes);
    pass(kSwitch, kReceiver, bytes);
    records[kReceiver].held -= Bytes(bytes);
    records[kReceiver].ledger.delivered[Path::kCircuit] += Bytes(bytes);
  }
  PeerBytes& link(NodeId at, NodeId peer) {
    std::vector<PeerBytes>& peers = records[at].peers;
    const auto found = std::ranges::find(peers, peer, &PeerBytes::peer);
    return found != peers.end() ? *found : peers.emplace_back(peer, Incarnation(1));
  }

  void poll(bool is_baseline = false) {
    for (const auto& [node, record] : records) {
      if (!gone.contains(node)) accounts.take(node, record, is_baseline);
    }
  }
  void kill(NodeId node) { gone.insert(node); }
  // Sends 100 bytes before each poll, of which there is one in `gap`.
  void keep_sending(NodeId from, NodeId to, Duration length, Duration gap = 20ms) {
    for (Duration passed = 0s; passed < length; passed += gap) {
      accept(100);
      if (from != kSender) pass(kSender, from, 100);
      send(from, to, 100);
      for (auto& [node, record] : records) record.as_of += gap;
      for (const NodeId node : gone) accounts.note_unanswered(node, 20ms);
      poll();
    }
  }
  ByteAudit audit() {
    poll();
    return accounts.audit(gone, feeders);
  }

  const Site site{tiny_fabric(), kTinyLayout};
  ByteAccounts accounts{site};
  std::map<NodeId, Record> records;
  std::set<NodeId> gone;
  std::vector<FeederTotals> feeders = {{.accepted = {{Incarnation(1), Bytes()}}}, {}};
};

TEST_F(ByteAccountsTest, IsDrainedOnlyWhenNothingIsHeldOrOnALink) {
  accept(100);
  poll();
  EXPECT_FALSE(accounts.drained(gone));
  carry(100);
  accounts.take(kSender, records[kSender], false);
  EXPECT_FALSE(accounts.drained(gone));
  EXPECT_THAT(audit().discrepancies, IsEmpty());
  EXPECT_TRUE(accounts.drained(gone));
}

TEST_F(ByteAccountsTest, RemembersAProcessThatOnceLostAByte) {
  accept(100);
  records[kSender].held -= Bytes(1);
  poll();
  records[kSender].held += Bytes(1);
  EXPECT_THAT(audit().discrepancies, Contains(HasSubstr("tor:0 took in 1 bytes more")));
}

TEST_F(ByteAccountsTest, FindsBytesLostBetweenTwoRunningProcesses) {
  accept(100);
  send(kSender, kSwitch, 100);
  const ByteAudit result = audit();
  EXPECT_THAT(result.discrepancies, Contains("tor:0 sent 100 bytes more than switch:2 received"));
  EXPECT_EQ(result.totals.all_dropped(), Bytes());
}

TEST_F(ByteAccountsTest, BytesOnABrokenLinkAreLostOnce) {
  accept(100);
  send(kSender, kSwitch, 100);
  records[kSender].host = {.unusable_spines = {SpineId(kSwitch.index)}};
  EXPECT_EQ(audit().totals.dropped[DropCause::kLinkLost], Bytes(100));
  EXPECT_THAT(audit().discrepancies, IsEmpty());
  EXPECT_TRUE(accounts.drained(gone));

  poll(true);
  feeders.clear();
  for (const bool mended : {false, true}) {
    if (mended) {
      records[kSender].host->unusable_spines.clear();
      link(kSwitch, kSender).received += Bytes(100);
      records[kSwitch].ledger.dropped[DropCause::kLinkLost] += Bytes(100);
    }
    const ByteAudit next_run = audit();
    EXPECT_THAT(next_run.discrepancies, IsEmpty());
    EXPECT_EQ(next_run.totals.all_dropped() + next_run.queued + next_run.queued_at_start, Bytes());
  }
}

TEST_F(ByteAccountsTest, ASwitchThatGaveUpOnAHostMayTryAgainOnceItWakes) {
  poll();
  kill(kReceiver);
  keep_sending(kSwitch, kReceiver, 100ms);
  for (Duration passed = 0s; passed < 3 * site.fabric.control.lease; passed += 20ms) {
    for (auto& [node, record] : records) record.as_of += 20ms;
    poll();
  }
  keep_sending(kSwitch, kReceiver, 40ms);
  EXPECT_THAT(audit().discrepancies, IsEmpty());
}

TEST_F(ByteAccountsTest, HoldsALedgerToWhatItsFeederWasTold) {
  accept(100);
  feeders[0].accepted[0].bytes = Bytes(101);
  EXPECT_THAT(audit().discrepancies, Contains(HasSubstr("acknowledged 1 bytes that are not in its ledger")));
  feeders[0].accepted[0].bytes = Bytes(99);
  EXPECT_THAT(audit().discrepancies, Contains(HasSubstr("1 bytes that were never offered")));
}

TEST_F(ByteAccountsTest, ChargesADeadSwitchOnlyWithWhatNeverCameOut) {
  accept(1000);
  poll();
  kill(kSwitch);
  carry(700);
  send(kSender, kSwitch, 300);
  const ByteAudit result = audit();
  EXPECT_THAT(result.discrepancies, IsEmpty());
  EXPECT_EQ(result.totals.dropped[DropCause::kSwitchDown], Bytes(300));
  ASSERT_EQ(result.losses.size(), 1);
  EXPECT_EQ(result.losses[0].process.node, kSwitch);
}

TEST_F(ByteAccountsTest, ADeadHostAcceptedWhatItAcknowledgedAfterItsLastPoll) {
  poll();
  kill(kSender);
  accept(1000);
  carry(600);
  const ByteAudit result = audit();
  EXPECT_THAT(result.discrepancies, IsEmpty());
  EXPECT_EQ(result.totals.accepted, Bytes(1000));
  EXPECT_EQ(result.totals.dropped[DropCause::kTorDown], Bytes(400));
}

TEST_F(ByteAccountsTest, BytesMayOutrunTheirAcknowledgementButNotComeFromNowhere) {
  poll();
  kill(kSender);
  accept(500, false);
  carry(200);
  EXPECT_THAT(audit().discrepancies, IsEmpty());
  EXPECT_EQ(audit().totals.accepted, Bytes(200));
  carry(301);
  EXPECT_THAT(audit().discrepancies, Contains("tor:0 gave out 1 bytes that it never took in"));
}

TEST_F(ByteAccountsTest, BalancesWhenAHostAndASwitchDieTogether) {
  accept(1000);
  poll();
  kill(kSender);
  kill(kSwitch);
  carry(900);
  const ByteAudit result = audit();
  EXPECT_THAT(result.discrepancies, IsEmpty());
  EXPECT_EQ(result.totals.all_dropped(), Bytes(100));
}

TEST_F(ByteAccountsTest, RefusesToChargeADeadProcessWithMoreThanItCouldHaveHad) {
  poll();
  kill(kSwitch);
  const std::int64_t minute_on_all_ports = (gbps(800) * 60s).value;
  accept(minute_on_all_ports);
  send(kSender, kSwitch, minute_on_all_ports);
  EXPECT_THAT(audit().discrepancies, Contains(HasSubstr("vanished with switch:2")));
}

TEST_F(ByteAccountsTest, ADeadSwitchIsChargedOnlyUntilItsPeersShouldHaveGivenUp) {
  poll();
  kill(kSwitch);
  keep_sending(kSender, kSwitch, 300ms);
  const ByteAudit in_time = audit();
  EXPECT_THAT(in_time.discrepancies, IsEmpty());
  EXPECT_EQ(in_time.losses.at(0).bytes, Bytes(1500));
  EXPECT_EQ(in_time.losses.at(0).bound, Bytes(1500));
  keep_sending(kSender, kSwitch, 300ms);
  EXPECT_THAT(audit().discrepancies,
              Contains("3000 bytes vanished with switch:2, which could have had only 2700"));
}

TEST_F(ByteAccountsTest, ADeadHostIsChargedUntilItsLeaseHasEnded) {
  poll();
  kill(kReceiver);
  keep_sending(kSwitch, kReceiver, 1100ms);
  EXPECT_THAT(audit().discrepancies, IsEmpty());
  keep_sending(kSwitch, kReceiver, 600ms);
  EXPECT_THAT(audit().discrepancies, Contains(HasSubstr("vanished with tor:1")));
}

TEST_F(ByteAccountsTest, ASenderIsNotLateForTheTimeThatItWasStalled) {
  poll();
  kill(kSwitch);
  keep_sending(kSender, kSwitch, 20ms);
  keep_sending(kSender, kSwitch, 2s, 2s);
  keep_sending(kSender, kSwitch, 300ms);
  EXPECT_THAT(audit().discrepancies, IsEmpty());
}

TEST_F(ByteAccountsTest, CountsFromTheBaselineAcrossAWrap) {
  for (const std::int64_t bytes : {INT64_MAX, INT64_MAX - 10}) {
    accept(bytes);
    carry(bytes);
    feeders[0].accepted[0].bytes = Bytes();
  }
  poll(true);
  accept(100);
  carry(100);
  const ByteAudit result = audit();
  EXPECT_THAT(result.discrepancies, IsEmpty());
  EXPECT_EQ(result.totals.accepted, Bytes(100));
  EXPECT_EQ(result.totals.all_delivered(), Bytes(100));
}

TEST_F(ByteAccountsTest, KeepsApartAnIncarnationThatItsPeersHaveMerged) {
  accept(1000);
  carry(700);
  send(kSender, kSwitch, 300);
  poll();
  records[kSwitch] = {.incarnation = Incarnation(2)};
  link(kSender, kSwitch).incarnation = Incarnation();
  const ByteAudit result = audit();
  EXPECT_THAT(result.discrepancies, IsEmpty());
  EXPECT_EQ(result.totals.all_dropped(), Bytes(300));
}

}  // namespace
}  // namespace heliostat
