// `explain` gives the same answers whoever leads.
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using Explaining = Operating;

TEST_F(Explaining, ALeaderThatIsCutOffFromTheOthersDoesNotAnswer) {
  conditions_.side = {replica(0)};
  const OperatorCall call({replica(0)}, {RequestId(1), Explain{TorId(0), TorId(1)}}, kPatience);
  EXPECT_EQ(end(start(call)).outcome, Outcome::kRefused);
}

TEST_F(Explaining, ThePastKeepsItsDatesThoughTheFirstLeadersClockWasOffItsDate) {
  const auto ahead = std::make_shared<Duration>(1min);
  for (const NodeId id : replicas_) {
    impostors_[id] = [this, id, ahead](Boot boot) {
      boot.date = [this, ahead] { return simulator_.now() + *ahead; };
      return make_node(site_, id, boot);
    };
    simulator_.restart(id);
  }
  wait(1s);
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  wait(1s);
  const Time at = simulator_.now() + *ahead;
  wait(1s);
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 2))), Outcome::kDone);
  *ahead = 2min;
  for (const NodeId id : replicas_) simulator_.restart(id);
  wait(1s);
  EXPECT_EQ(end(begin(Explain{TorId(0), TorId(1), at})).pair.value().circuits.size(), 1);
  EXPECT_EQ(end(begin(Explain{TorId(0), TorId(2), at})).pair.value().circuits.size(), 0);
}

}  // namespace
}  // namespace heliostat::operating
