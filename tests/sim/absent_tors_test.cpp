// A fabric is cabled for its final size, and the last racks join it later.
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::Contains;
using testing::Each;
using testing::SizeIs;

Fabric without_the_last_host() {
  Fabric fabric = two_of_each_kind();
  fabric.absent = {{TorId(12), TorId(14)}, {TorId(15), TorId(15)}};
  return fabric;
}

class AbsentTors : public Carrying {
 protected:
  AbsentTors() : Carrying(without_the_last_host()) {}

  const SetDrained kBringIn{{.tor = TorId(12)}, false, TorId(15)};
};

TEST_F(AbsentTors, TheOthersRunWithoutThemAndTheyJoinWithNoRestart) {
  ASSERT_EQ(simulator_.node(host(3)), nullptr);
  EXPECT_THAT(leader().second.drains,
              testing::AllOf(SizeIs(4), Each(testing::Property(&DrainView::safe, true))));
  EXPECT_EQ(end(begin(connect(circuit(4, 0, 13)))).reason, Reason::kDrained);
  send({{0, 5, gbps(80)}, {1, 9, gbps(30)}, {6, 2, gbps(30)}}, 8s);
  wait(3s);
  for (const bool drained : {true, false})
    EXPECT_EQ(outcome_of(SetDrained{{.spine = SpineId(4)}, drained}), Outcome::kDone);

  simulator_.restart(host(3));
  wait(500ms);
  ASSERT_EQ(outcome_of(kBringIn), Outcome::kDone);
  simulator_.restart(leader().first);
  wait(500ms);
  EXPECT_EQ(totals().dropped.value, 0);
  send({{13, 3, gbps(200)}}, 2s);  // More than the other spines take, until its circuits are lit.
  wait(100ms);
  EXPECT_LT(totals().dropped, mib(20));  // Any rack loses 14 MB so.
  EXPECT_EQ(during(900ms).dropped.value, 0);
  EXPECT_THAT(lit(4), Contains(circuit(4, 13, 3)));
  EXPECT_THAT(leader().second.drains, SizeIs(0));
}

TEST_F(AbsentTors, AReservationAndAnExplanationNameTheRackThatIsMissing) {
  const OperatorReply refusal = end(begin(Reserve{"job", {{TorId(0), TorId(13), gbps(100)}}}));
  EXPECT_EQ(refusal.outcome, Outcome::kRefused);
  EXPECT_EQ(refusal.reason, Reason::kDrained);
  for (const std::string& text : {refusal.text, end(begin(Explain{TorId(0), TorId(13)})).text})
    EXPECT_THAT(text, testing::HasSubstr("ToR 13 is drained or absent"));
}

TEST_F(AbsentTors, ARangeIsDrainedWholeOrNotAtAll) {
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(4, 0, 6)}}), Outcome::kDone);
  ASSERT_EQ(outcome_of(connect(circuit(4, 5, 1))), Outcome::kDone);
  EXPECT_THAT(end(begin(SetDrained{{.tor = TorId(4)}, true, TorId(7)})).text,
              testing::HasSubstr("ToR 6 holds a pinned"));
  EXPECT_THAT(leader().second.drains, SizeIs(4));
  EXPECT_EQ(outcome_of(SetDrained{{.tor = TorId(4)}, true, TorId(5)}), Outcome::kDone);
  EXPECT_THAT(lit(4), testing::ElementsAre(circuit(4, 0, 6)));
  EXPECT_EQ(end(begin(ShowAccess{})).access.value().history.back().what, "drain --tor 4 --last-tor 5");
}

}  // namespace
}  // namespace heliostat::operating
