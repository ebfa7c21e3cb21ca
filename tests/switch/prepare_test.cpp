#include "switch/handshake.h"

namespace heliostat::handshake {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Prepare : public Handshake {
 protected:
  using Handshake::Handshake;

  void prepare(const std::vector<Pair>& pairs, Token token = Token(1)) {
    SwitchPrepare message{token, epoch_};
    for (const auto& [src, dst] : pairs) message.circuits.push_back({kSpine, TorId(src), TorId(dst)});
    switch_.deliver(kLeader, message);
  }
  std::vector<Pair> read(std::vector<Circuit> OpticsView::* list) {
    switch_.deliver({}, ReadOptics{});
    const OpticsView view = take_sent<OpticsView>(switch_.out, {}).at(0);
    std::vector<Pair> pairs;
    for (const Circuit& circuit : view.*list) pairs.emplace_back(circuit.src.value, circuit.dst.value);
    return pairs;
  }
  std::vector<Pair> lit() { return read(&OpticsView::lit); }
  std::vector<Pair> turned() { return read(&OpticsView::blocked); }
  [[nodiscard]] Duration timeout() const { return site_.fabric.control.stuck_after; }
};

TEST_F(Prepare, TheCommitHidesInTheDarkTime) {
  prepare({{0, 5}});
  switch_.wait(4ms);
  command({{0, 5}});
  switch_.wait(6ms - 1us);
  EXPECT_THAT(confirmed(), IsEmpty());
  switch_.wait(1us);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
  EXPECT_TRUE(last_times_.prepared);
  EXPECT_EQ(last_times_.dark, 10ms);
}

TEST_F(Prepare, ACircuitStaysBlockedUntilItCommits) {
  prepare({{0, 5}});
  switch_.wait(15ms);
  EXPECT_THAT(confirmed(), IsEmpty());
  EXPECT_THAT(lit(), IsEmpty());
  send_frame(0, 5);
  EXPECT_EQ(dark_packets(), 2);
  command({{0, 5}});
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
}

TEST_F(Prepare, AnEvictionWaitsForTheCommitAndNotAgainForReleases) {
  light({{0, 1}, {4, 5}});
  prepare({{0, 5}});
  EXPECT_EQ(release(0), 1);
  EXPECT_EQ(release(1), 1);
  switch_.wait(3ms);
  EXPECT_THAT(lit(), ElementsAre(Pair(0, 1), Pair(4, 5)));
  command({{0, 5}});
  switch_.wait(10ms - 1us);
  EXPECT_THAT(confirmed(), IsEmpty());
  switch_.wait(1us);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
  EXPECT_FALSE(last_times_.prepared);
}

TEST_F(Prepare, IsUndoneByItsTimeout) {
  light({{4, 5}});
  prepare({{0, 5}, {1, 6}});
  release(1);
  switch_.wait(timeout() - 1us);
  EXPECT_THAT(confirmed(), IsEmpty());
  EXPECT_THAT(turned(), ElementsAre(Pair(1, 6)));
  switch_.wait(1us);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(4, 5)));
  EXPECT_THAT(turned(), IsEmpty());
}

TEST_F(Prepare, IsUndoneByANewerTokenAndThenFenced) {
  light({{4, 5}});
  prepare({{0, 5}, {1, 6}});
  release(1);
  switch_.deliver(node_of(ReplicaId(1)), SwitchCommand{.token = Token(2)});
  EXPECT_THAT(confirmed(), ElementsAre(Pair(4, 5)));
  prepare({{0, 5}, {1, 6}});
  EXPECT_EQ(release(1), 0);
  EXPECT_THAT(turned(), IsEmpty());
}

TEST_F(Prepare, CannotRaiseTheToken) {
  prepare({{0, 5}}, Token(9));
  EXPECT_THAT(turned(), IsEmpty());
  command({{1, 6}});
  EXPECT_EQ(switch_.record().applied, epoch_);
}

TEST_F(Prepare, OneThatACommandHasOvertakenIsIgnored) {
  const Epoch before = epoch_;
  light({{4, 5}});
  switch_.deliver(kLeader, SwitchPrepare{Token(1), before, {{kSpine, TorId(0), TorId(5)}}});
  EXPECT_EQ(release(1), 0);
}

TEST_F(Prepare, TurnsAsSoonAsAnEarlierStageFreesItsPort) {
  light({{4, 5}});
  prepare({{0, 5}});
  release(1);
  command({{4, kNoTor.value}});
  EXPECT_THAT(turned(), ElementsAre(Pair(0, 5)));
}

TEST_F(Prepare, YieldsToAnEarlierStageThatTakesItsPort) {
  prepare({{0, 5}});
  prepare({{1, 5}});
  switch_.wait(2ms);
  command({{0, 5}});
  switch_.wait(10ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
  EXPECT_THAT(turned(), IsEmpty());
}

TEST_F(Prepare, AReleasedCircuitIsNotGivenBackBetweenTwoStages) {
  light({{4, 5}});
  prepare({{0, 5}});
  release(1);
  prepare({{0, 6}});
  switch_.wait(2ms);
  EXPECT_THAT(confirmed(), IsEmpty());
}

TEST_F(Prepare, ARepeatDoesNotRestartTheMirror) {
  prepare({{0, 5}});
  switch_.wait(2ms);
  prepare({{0, 5}});
  switch_.wait(3ms);
  command({{0, 5}});
  switch_.wait(5ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
}

TEST_F(Prepare, ALaterOneTakesThePortOfAnEarlierOne) {
  prepare({{1, 2}});
  prepare({{3, 2}});
  EXPECT_THAT(turned(), ElementsAre(Pair(3, 2)));
}

class PrepareWithoutOverlap : public Prepare {
 protected:
  PrepareWithoutOverlap()
      : Prepare([] {
          Fabric fabric = tiny_fabric();
          fabric.demand_aware.overlapping_moves = false;
          return fabric;
        }()) {}
};

TEST_F(PrepareWithoutOverlap, NeverHoldsUpACommittedMove) {
  prepare({{0, 1}});
  switch_.wait(1ms);
  command({{4, 5}});
  switch_.wait(10ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(4, 5)));
}

}  // namespace
}  // namespace heliostat::handshake
