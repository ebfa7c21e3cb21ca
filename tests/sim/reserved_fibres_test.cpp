// Reservations and forced requests take the fibres that they need, only those, and only ones that work.
#include "sim/reserving.h"

namespace heliostat::operating {
namespace {

using testing::Contains;
using testing::UnorderedElementsAre;

// A switch that says that some fibres have failed. The emulated optics break only ports.
class ReportsFailedFibres final : public Node {
 public:
  ReportsFailedFibres(std::unique_ptr<Node> real, FailedFibres failed)
      : real_(std::move(real)), failed_(failed) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    real_->receive(now, from, std::move(message), out);
    amend(out);
  }
  void kept(Time now, KeptPart part, std::string_view bytes) override { real_->kept(now, part, bytes); }
  Time tick(Time now, Outbox& out) override {
    const Time next = real_->tick(now, out);
    amend(out);
    return next;
  }

 private:
  void amend(Outbox& out) const {
    for (Envelope& each : out.messages) {
      if (auto* status = std::get_if<SwitchStatus>(&each.message)) status->failed_fibres = {failed_};
    }
  }

  std::unique_ptr<Node> real_;
  FailedFibres failed_;
};

Fabric two_fibres_in_each_bundle(std::size_t spines, bool duplex) {
  Fabric fabric = without_relays(spines);
  fabric.demand_aware.ports = 6;
  fabric.demand_aware.duplex = duplex;
  return fabric;
}

// The parameter is whether circuits are duplex.
class ReservedFibres : public Reserving, public testing::WithParamInterface<bool> {
 protected:
  explicit ReservedFibres(std::size_t spines = 1)
      : Reserving(two_fibres_in_each_bundle(spines, GetParam())) {}

  [[nodiscard]] Reserve job_on(std::string name, int rival, std::uint32_t priority = 0) const {
    return job(std::move(name), {{rivals_[rival].src.value, rivals_[rival].dst.value, 100}}, priority);
  }
  [[nodiscard]] Stream stream(int rival, int rate) const {
    return {rivals_[rival].src.value, rivals_[rival].dst.value, gbps(rate)};
  }
  void fill_the_bundle_with_needed_circuits() {
    send({stream(0, 390), stream(1, 370)});
    wait(500ms);
    ASSERT_THAT(rivals_lit(), UnorderedElementsAre(0, 1));
  }
  std::vector<int> rivals_lit() {
    const std::vector<Circuit> all = lit(4);
    std::vector<int> numbers;
    for (int each = 0; each < 3; ++each) {
      if (std::ranges::count(all, rivals_[each]) > 0) numbers.push_back(each);
    }
    return numbers;
  }
  void fail_fibres(std::uint16_t count) {
    impostors_[spine(4)] = [=, this](const Boot& boot) {
      return std::make_unique<ReportsFailedFibres>(make_node(site_, spine(4), boot).value(),
                                                   FailedFibres{site_.cabling.bundle(rivals_[0]), count});
    };
    simulator_.restart(spine(4));
    wait(2s);
  }

  const std::vector<Circuit> rivals_ = rivals_for_fibres(site_, 3);
};
INSTANTIATE_TEST_SUITE_P(DuplexOrNot, ReservedFibres, testing::Bool());

TEST_P(ReservedFibres, AJobTakesTheFibreOfTheLighterBusyCircuit) {
  fill_the_bundle_with_needed_circuits();
  EXPECT_EQ(outcome_of(job_on("a", 2)), Outcome::kDone);
  EXPECT_THAT(rivals_lit(), UnorderedElementsAre(0, 2));
}

TEST_P(ReservedFibres, SoDoesAForcedPin) {
  fill_the_bundle_with_needed_circuits();
  EXPECT_EQ(forced(SetPins{.pin = {rivals_[2]}}), Outcome::kDone);
  EXPECT_THAT(rivals_lit(), UnorderedElementsAre(0, 2));
}

TEST_P(ReservedFibres, NoJobAdoptsACircuitForWhoseFibreAPinWaits) {
  fill_the_bundle_with_needed_circuits();
  ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  ASSERT_EQ(outcome_of(SetPins{.pin = {rivals_[2]}}), Outcome::kCommitted);
  EXPECT_EQ(outcome_of(job_on("a", 0)), Outcome::kDone);
  EXPECT_EQ(outcome_of(job_on("b", 1)), Outcome::kRefused);
}

TEST_P(ReservedFibres, ALinkIsAsBusyAsBothOfItsDirections) {
  for (const int each : {0, 1}) ASSERT_EQ(outcome_of(connect(rivals_[each])), Outcome::kDone);
  send({stream(0, 2), {rivals_[1].dst.value, rivals_[1].src.value, gbps(90)}});
  wait(300ms);
  EXPECT_EQ(forced(SetPins{.pin = {rivals_[2]}}), Outcome::kDone);
  EXPECT_THAT(rivals_lit(), UnorderedElementsAre(GetParam() ? 1 : 0, 2));
}

TEST_P(ReservedFibres, WhilePausedAJobTakesTheFibreOfWhatYieldedAndNotTheOperators) {
  ASSERT_EQ(outcome_of(connect(rivals_[0])), Outcome::kDone);
  ASSERT_EQ(outcome_of(job_on("low", 1)), Outcome::kDone);
  send({stream(1, 90), stream(2, 90)});
  wait(300ms);
  EXPECT_EQ(outcome_of(job_on("low", 2)), Outcome::kDone);
  EXPECT_THAT(rivals_lit(), UnorderedElementsAre(0, 2));
  const OperatorCall& higher = begin(job_on("high", 1, 5));
  wait(300ms);
  simulator_.restart(leader().first);
  EXPECT_EQ(end(higher).outcome, Outcome::kDone);
  EXPECT_THAT(rivals_lit(), UnorderedElementsAre(0, 1));
}

TEST_P(ReservedFibres, ForceDoesNotCountAFailedFibreAsFree) {
  fail_fibres(1);
  ASSERT_EQ(outcome_of(connect(rivals_[0])), Outcome::kDone);
  EXPECT_EQ(forced(connect(rivals_[1], true)), Outcome::kDone);
  EXPECT_THAT(rivals_lit(), UnorderedElementsAre(1));
  EXPECT_EQ(forced(SetPins{.pin = {rivals_[2]}}), Outcome::kDone);
  EXPECT_THAT(rivals_lit(), UnorderedElementsAre(2));
}

class ReservedFibresOnTwoSpines : public ReservedFibres {
 protected:
  ReservedFibresOnTwoSpines() : ReservedFibres(2) {}
};
INSTANTIATE_TEST_SUITE_P(DuplexOrNot, ReservedFibresOnTwoSpines, testing::Bool());

TEST_P(ReservedFibresOnTwoSpines, NoJobIsPlacedOnAFailedFibre) {
  fail_fibres(2);
  EXPECT_EQ(outcome_of(job_on("a", 0)), Outcome::kDone);
  EXPECT_THAT(lit(5), Contains(Circuit{SpineId(5), rivals_[0].src, rivals_[0].dst}));
}

}  // namespace
}  // namespace heliostat::operating
