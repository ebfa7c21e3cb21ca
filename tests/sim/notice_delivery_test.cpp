// How notices reach the replicas, and what a job is told of its circuits.
#include "emulation/feeders/notice_player.h"
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

// A scheduler's machine, whose clock may be wrong.
class Scheduler final : public Node {
 public:
  Scheduler(std::shared_ptr<NoticeSender> sender, const Duration& clock_ahead)
      : sender_(std::move(sender)), ahead_(clock_ahead) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    sender_->receive(now + ahead_, from, std::move(message), out);
  }
  void disconnected(Time now, NodeId peer) override { sender_->disconnected(now + ahead_, peer); }
  // The test submits calls between ticks.
  Time tick(Time now, Outbox& out) override {
    return std::min(sender_->tick(now + ahead_, out), now + ahead_ + 1ms) - ahead_;
  }

 private:
  std::shared_ptr<NoticeSender> sender_;
  const Duration& ahead_;
};

// A replica whose clock is wrong.
class ShiftedNode final : public Node {
 public:
  ShiftedNode(std::unique_ptr<Node> node, Duration ahead) : node_(std::move(node)), ahead_(ahead) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    node_->receive(now + ahead_, from, std::move(message), out);
  }
  void disconnected(Time now, NodeId peer) override { node_->disconnected(now + ahead_, peer); }
  void disk_done(Time now, const DiskDone& done) override { node_->disk_done(now + ahead_, done); }
  Time tick(Time now, Outbox& out) override { return node_->tick(now + ahead_, out) - ahead_; }

 private:
  std::unique_ptr<Node> node_;
  Duration ahead_;
};

class NoticeDelivery : public Operating {
 protected:
  NoticeDelivery() : Operating(with_frequent_snapshots()) { set_clock(0s); }

  static Fabric with_frequent_snapshots() {
    Fabric fabric = fabric_with(3);
    fabric.consensus.snapshot_every_kib = 16;
    return fabric;
  }

  void set_clock(Duration ahead) {
    ahead_ = ahead;
    sender_ = std::make_shared<NoticeSender>(replicas_);
    start(Scheduler(sender_, ahead_));
  }

  // Each is for a whole link.
  NoticeCall announcing(std::string job, Duration starts_in, std::size_t count = 1, int src = 0) {
    const Notice notice{simulator_.now() + ahead_ + starts_in, 1s, site_.fabric.link * 900ms, TorId(src),
                        TorId(7)};
    return {.id = next_id(), .job = std::move(job), .notices = std::vector(count, notice)};
  }
  RequestId next_id() { return RequestId(++calls_ << 32); }

  const std::optional<NoticeResult>& submit(NoticeCall call) {
    std::optional<NoticeResult>& slot = results_.emplace_back();
    sender_->submit(simulator_.now() + ahead_, std::move(call),
                    [&slot](NoticeResult result) { slot = std::move(result); });
    return slot;
  }
  NoticeResult await(const std::optional<NoticeResult>& result) {
    for (const Time limit = simulator_.now() + 5s; !result && simulator_.now() < limit;) wait(100us);
    return result.value();
  }
  NoticeResult call(NoticeCall call) { return await(submit(std::move(call))); }
  NoticeResult withdraw(std::string job) {
    return call({.id = next_id(), .job = std::move(job), .withdraws = true});
  }
  JobReadiness readiness(std::string job) {
    return call({next_id(), NoticeAction::kAskReady, std::move(job)}).readiness.value();
  }

  NoticeCall replacing(std::string job, std::size_t count) {
    NoticeCall whole = announcing(std::move(job), 1h, count);
    whole.withdraws = true;
    return whole;
  }
  std::uint64_t held(std::string job) { return readiness(std::move(job)).notices_ahead; }

  void restart(NodeId id) {
    simulator_.kill(id);
    simulator_.restart(id);
  }
  void restart_with_clock(NodeId id, Duration ahead) {
    impostors_[id] = [this, id, ahead](Boot boot) -> Result<std::unique_ptr<Node>> {
      boot.now += ahead;
      return std::make_unique<ShiftedNode>(HELIO_TRY(make_node(site_, id, boot)), ahead);
    };
    restart(id);
    wait(500ms);
  }
  // The third replica misses an entry, and so cannot be elected.
  void hand_lead_to(NodeId next) {
    const NodeId former = leader();
    if (former == next) return;
    const NodeId third = replica(static_cast<int>(3 - former.index - next.index));
    conditions_.side = {third};
    ASSERT_EQ(withdraw("other").outcome, Outcome::kDone);
    conditions_.side = {former};
    wait(500ms);
    conditions_.side = {};
    wait(200ms);
    ASSERT_EQ(leader(), next);
  }
  NodeId leader() { return node_of(ask<OperatorReply>(replica(0), OperatorRequest{}).leader.value()); }
  NodeId standby() { return replica(leader() == replica(0) ? 1 : 0); }
  std::size_t circuits_lit() { return lit(2).size() + lit(3).size(); }

  Duration ahead_{};
  std::shared_ptr<NoticeSender> sender_;
  std::deque<std::optional<NoticeResult>> results_;
  std::uint64_t calls_ = 0;
};

TEST_F(NoticeDelivery, AJobIsReadyOnlyOnceTheOpticsAreLit) {
  EXPECT_FALSE(readiness("a").known);
  const Time starts = simulator_.now() + 300ms;
  EXPECT_EQ(call(announcing("a", 300ms)).replicas, 2);
  EXPECT_EQ(readiness("a").notices_ahead, 1);
  while (readiness("a").circuits_wanted == 0) ASSERT_LT(simulator_.now(), starts);
  const Time wanted_at = simulator_.now();
  while (readiness("a").circuits_lit == 0) ASSERT_LT(simulator_.now(), starts);
  EXPECT_GE(simulator_.now() - wanted_at, site_.fabric.demand_aware.reconfiguration - 1ms);
  EXPECT_EQ(circuits_lit(), 1);
}

TEST_F(NoticeDelivery, ACircuitToAToRThatIsOffMakesNoJobReady) {
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(2, 0, 7)}}), Outcome::kDone);
  simulator_.kill(node_of(HostId(1)));
  wait(5s);
  call(announcing("a", 300ms));
  wait(295ms);
  const JobReadiness ready = readiness("a");
  EXPECT_EQ(ready.circuits_wanted, 1);
  EXPECT_EQ(ready.circuits_lit, 0);
}

TEST_F(NoticeDelivery, TheSendersClockDoesNotMatter) {
  int src = 0;
  for (const Duration ahead : {Duration(30h), Duration(-200ms)}) {
    set_clock(ahead);
    const std::string job = fmt::to_string(++src);
    call(announcing(job, 300ms, 1, src));
    wait(200ms);
    EXPECT_EQ(readiness(job).circuits_wanted, 0);
    wait(90ms);
    EXPECT_EQ(readiness(job).circuits_lit, 1);
    wait(2s);
  }
}

TEST_F(NoticeDelivery, ANewLeaderActsOnNotices) {
  const NodeId first = leader();
  call(announcing("a", 2s));
  simulator_.kill(first);
  wait(1990ms);
  EXPECT_EQ(circuits_lit(), 1);
}

TEST_F(NoticeDelivery, WithdrawingTouchesOnlyThatJob) {
  call(announcing("a", 300ms, 1, 1));
  call(announcing("b", 300ms, 1, 2));
  EXPECT_EQ(withdraw("a").withdrawn, 1);
  wait(280ms);
  EXPECT_EQ(circuits_lit(), 1);
  EXPECT_EQ(readiness("b").circuits_lit, 1);
}

TEST_F(NoticeDelivery, ARepeatCountsOnceAndAReplacementStartsAfresh) {
  const NoticeCall first = announcing("a", 1h, 3000);
  EXPECT_EQ(call(first).accepted, 3000);
  EXPECT_EQ(call(first).accepted, 3000);
  NoticeCall second = announcing("a", 1h, 1025);
  second.withdraws = true;
  EXPECT_EQ(call(second).withdrawn, 3000);
  EXPECT_EQ(held("a"), 1025);
}

TEST_F(NoticeDelivery, AFloodStopsAtItsQuotaAndDoesNotHoldUpAnotherJob) {
  const auto& flood = submit(announcing("flood", 1h, kMaxJobNotices + 2000));
  wait(10ms);
  const Time asked = simulator_.now();
  EXPECT_EQ(call(announcing("a", 1h)).accepted, 1);
  EXPECT_LT(simulator_.now() - asked, 5ms);
  const NoticeResult refused = await(flood);
  EXPECT_EQ(refused.outcome, Outcome::kRefused);
  EXPECT_THAT(refused.text, testing::HasSubstr("the limit is 1000000"));
  EXPECT_EQ(call(announcing("a", 1h)).accepted, 1);
  EXPECT_EQ(withdraw("flood").withdrawn, refused.accepted);
}

TEST_F(NoticeDelivery, NothingAfterARefusedMessageIsTaken) {
  NoticeCall mixed = announcing("a", 1h, 3 * kMaxNoticesPerMessage);
  mixed.notices[kMaxNoticesPerMessage].start += 24h;
  const NoticeResult result = call(mixed);
  EXPECT_EQ(result.outcome, Outcome::kInvalid);
  EXPECT_EQ(result.accepted, kMaxNoticesPerMessage);
  EXPECT_EQ(withdraw("a").withdrawn, kMaxNoticesPerMessage);
}

TEST_F(NoticeDelivery, APausedFollowerDelaysNoCallAndLaterLeadsWithEachInItsOrder) {
  const NodeId paused = standby();
  call(announcing("back", 1h));
  simulator_.pause(paused);
  const Time asked = simulator_.now();
  withdraw("back");
  EXPECT_LT(simulator_.now() - asked, 5ms);
  for (int step = 0; step < 300; ++step) call(replacing("loop", 20));
  call(replacing("loop", 5));
  set_clock(0s);  // Another sender, as behind another replica's address.
  withdraw("lost");
  call(announcing("lost", 1h));
  simulator_.resume(paused);
  wait(500ms);
  hand_lead_to(paused);
  EXPECT_EQ(held("back"), 0);
  EXPECT_EQ(held("loop"), 5);
  EXPECT_EQ(held("lost"), 1);
}

TEST_F(NoticeDelivery, TheyOutliveARollingRestartAndARepeatThenChangesNothing) {
  const NoticeCall first = replacing("a", 3000);
  call(first);
  for (int more = 0; more < 1000; ++more) call(announcing("a", 1h));
  for (const NodeId id : replicas_) {
    restart(id);
    wait(100ms);
  }
  EXPECT_EQ(held("a"), 4000);
  EXPECT_EQ(call(first).accepted, 3000);
  EXPECT_EQ(held("a"), 4000);
}

TEST_F(NoticeDelivery, TheyOutliveARestartOfEveryReplicaAndStartOnTime) {
  call(announcing("over", 100ms, 1, 1));
  const Time starts = simulator_.now() + 5s;
  call(announcing("a", 5s));
  for (const NodeId id : replicas_) simulator_.kill(id);
  wait(2s);
  for (const NodeId id : replicas_) simulator_.restart(id);
  simulator_.run_until(starts - 100ms);
  EXPECT_EQ(held("a"), 1);
  EXPECT_EQ(readiness("over").score.late, 0);
  simulator_.run_until(starts - 10ms);
  EXPECT_EQ(readiness("a").circuits_lit, 1);
}

class NoticesAndTheDate : public NoticeDelivery, public testing::WithParamInterface<Duration> {
 protected:
  Duration date_ahead_ = GetParam();
};
INSTANTIATE_TEST_SUITE_P(SlowAndFast, NoticesAndTheDate, testing::Values(-600s, 600s, 200ms));

TEST_P(NoticesAndTheDate, TheyStartOnTimeIfTheDateIsPutRightAndEveryReplicaThenRestarts) {
  for (const NodeId id : replicas_) {
    impostors_[id] = [this, id](Boot boot) {
      boot.date = [this] { return simulator_.now() + date_ahead_; };
      return make_node(site_, id, boot);
    };
    restart(id);
  }
  wait(2s);
  const Time starts = simulator_.now() + 5s;
  call(announcing("a", 5s));
  date_ahead_ = 0s;
  wait(300ms);
  for (const NodeId id : replicas_) restart(id);
  simulator_.run_until(starts - 100ms);
  EXPECT_EQ(held("a"), 1);
  simulator_.run_until(starts - 10ms);
  EXPECT_EQ(readiness("a").circuits_lit, 1);
}

TEST_F(NoticeDelivery, TheSendersClockMayDriftWhileItIsQuiet) {
  int src = 0;
  for (const Duration drift : {150ms, -150ms}) {
    const std::string job = fmt::to_string(++src);
    readiness(job);
    wait(15s);
    ahead_ += drift;
    call(announcing(job, 300ms, 1, src));
    wait(200ms);
    EXPECT_EQ(readiness(job).circuits_wanted, 0);
    wait(90ms);
    EXPECT_EQ(readiness(job).circuits_lit, 1);
  }
}

TEST_F(NoticeDelivery, TheyStartOnTimeUnderALeaderWithAnotherClock) {
  const NodeId next = standby();
  const Time starts = simulator_.now() + 5s;
  call(announcing("a", 5s));
  restart_with_clock(next, 30h);
  hand_lead_to(next);
  call(announcing("b", starts - simulator_.now(), 1, 1));
  simulator_.run_until(starts - 100ms);
  for (const char* job : {"a", "b"}) EXPECT_EQ(held(job), 1);
  simulator_.run_until(starts - 10ms);
  for (const char* job : {"a", "b"}) EXPECT_EQ(readiness(job).circuits_lit, 1);
}

TEST_F(NoticeDelivery, TwoRestartedReplicasWaitForTheClockOfTheThird) {
  for (const int id : {0, 1}) restart_with_clock(replica(id), 20s);
  const Time starts = simulator_.now() + 5s;
  call(announcing("a", 5s));
  // So that the log holds the date of the third, which the others' dates are 20 s ahead of.
  hand_lead_to(replica(2));
  call(announcing("b", 1h));
  conditions_.side = {replica(2)};
  for (const int id : {0, 1}) restart(replica(id));
  wait(600ms);
  conditions_.side = {};
  simulator_.run_until(starts - 100ms);
  EXPECT_EQ(held("a"), 1);
  simulator_.run_until(starts - 10ms);
  EXPECT_EQ(readiness("a").circuits_lit, 1);
}

TEST_F(NoticeDelivery, TheyAreServedSoonIfNoReplicaThatKnowsTheirClockReturns) {
  call(announcing("a", 1h));
  for (const NodeId id : replicas_) simulator_.kill(id);
  for (const int id : {0, 1}) simulator_.restart(replica(id));
  EXPECT_EQ(call(announcing("a", 1h)).outcome, Outcome::kDone);
  EXPECT_EQ(held("a"), 2);
}

TEST_F(NoticeDelivery, TheLogFilesKeepTheirSize) {
  const auto log_bytes = [&] {
    const DiskImage& disk = simulator_.disk(replica(0));
    return disk.at("log-0").size() + disk.at("log-1").size();
  };
  const std::size_t before = log_bytes();
  for (const char* job : {"a", "b", "a", "b", "a", "b"})
    ASSERT_EQ(call(replacing(job, 50'000)).outcome, Outcome::kDone);
  wait(1s);
  EXPECT_LE(log_bytes(), 2 * before);
}

TEST_F(NoticeDelivery, ACallOfManyMessagesRidesOutTheLeadersDeath) {
  const NodeId first = leader();
  const auto& result = submit(replacing("a", 100'000));
  wait(20ms);
  ASSERT_FALSE(result);
  simulator_.kill(first);
  EXPECT_EQ(await(result).outcome, Outcome::kDone);
  EXPECT_EQ(held("a"), 100'000);
}

TEST_F(NoticeDelivery, ACallFindsTheLeaderThatReplacedAPausedOne) {
  call(announcing("a", 1h));
  const NodeId paused = leader();
  simulator_.pause(paused);
  EXPECT_EQ(call(announcing("a", 1h)).outcome, Outcome::kDone);
  EXPECT_EQ(withdraw("a").withdrawn, 2);
  simulator_.resume(paused);
  wait(500ms);
  hand_lead_to(paused);
  EXPECT_EQ(held("a"), 0);
}

TEST_F(NoticeDelivery, NothingIsDoneWithoutAMajority) {
  call(announcing("a", 1h));
  const NodeId alone = leader();
  for (const NodeId id : replicas_) {
    if (id != alone) simulator_.pause(id);
  }
  const NoticeCall unsure = announcing("a", 1h);
  EXPECT_EQ(call(unsure).outcome, Outcome::kUnknown);
  EXPECT_FALSE(call({next_id(), NoticeAction::kAskReady, "a"}).readiness);
  for (const NodeId id : replicas_) {
    if (id != alone) simulator_.resume(id);
  }
  EXPECT_EQ(call(unsure).outcome, Outcome::kDone);
  EXPECT_EQ(held("a"), 2);
}

TEST_F(NoticeDelivery, NothingIsDoneByALeaderThatTheSwitchesDoNotVouchFor) {
  call(announcing("a", 1h));
  conditions_.side = {replicas_.begin(), replicas_.end()};
  conditions_.from_switches = true;
  EXPECT_EQ(call(announcing("a", 1h)).outcome, Outcome::kUnknown);
}

TEST_F(NoticeDelivery, WithoutAnyReplicaACallSoonEnds) {
  for (const NodeId id : replicas_) simulator_.pause(id);
  const Time asked = simulator_.now();
  EXPECT_EQ(call(announcing("a", 1h)).outcome, Outcome::kUnknown);
  EXPECT_LT(simulator_.now() - asked, 2 * NoticeSender::kPatience);
}

TEST_F(NoticeDelivery, APlayerTellsANoticeAtItsTimeAndNoSooner) {
  const Time begins = simulator_.now() + 20ms;
  std::optional<NoticeRow> row = NoticeRow{100ms, 400ms, 1s, mib(1), TorId(0), TorId(1)};
  const auto rows = [row]() mutable { return std::exchange(row, std::nullopt); };
  const NoticePlayer& player = start(NoticePlayer(replicas_, {"a"}, rows, begins, Incarnation(1)));
  simulator_.run_until(begins + 100ms);
  EXPECT_EQ(player.tally().told, 0);
  wait(1us);
  EXPECT_EQ(player.tally().told, 1);
  wait(1ms);
  EXPECT_EQ(held("a"), 1);
}

TEST_F(NoticeDelivery, OneOfManyPlayersKeepsToItsPartOfThePacketBudget) {
  Site many(Fabric{}, {.tors = Fabric{}.tors, .hosts = 50});
  many.packet_budget = 25'000;
  EXPECT_EQ(NoticePlayer::gap_for(many, 50), NoticePlayer::kLeastGap);

  const Time begins = simulator_.now() + 20ms;
  const auto rows = [told = Duration()]() mutable {
    return std::optional(NoticeRow{told += 100us, 1h, 1s, mib(1), TorId(0), TorId(1)});
  };
  const NoticePlayer& player =
      start(NoticePlayer(replicas_, {"a"}, rows, begins, Incarnation(1), NoticePlayer::gap_for(many, 1)));
  std::set<std::uint64_t> tallies;
  for (simulator_.run_until(begins + 1ms); simulator_.now() < begins + 100ms; wait(100us))
    tallies.insert(player.tally().told);
  EXPECT_EQ(tallies.size(), 10);  // Fifty such players send 5,000 messages a second.
  EXPECT_GT(player.tally().told, 900);
}

}  // namespace
}  // namespace heliostat::operating
