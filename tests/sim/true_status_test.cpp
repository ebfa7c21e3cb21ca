// Status calls nothing safe that is not, and refusals name the right cause.
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using DrainedTor = Carrying;

TEST_F(DrainedTor, IsNotSafeWhileItsOwnServersSendOrReceive) {
  ASSERT_EQ(outcome_of(SetDrained{{.tor = TorId(9)}, true}), Outcome::kDone);
  const auto view = [&] { return leader().second.drains.at(0); };
  send({{4, 5, gbps(1) / 10}});  // A row gives this in the same sum as the last two below.
  for (const Stream stream : {Stream{9, 4, gbps(40)},
                              {4, 9, gbps(40)},
                              {9, -1, gbps(1)},
                              {4, -1, gbps(40)},
                              {4, 9, gbps(1) / 10}}) {
    EXPECT_TRUE(view().safe()) << view().own_traffic;
    send({stream}, 1s);
    wait(500ms);
    EXPECT_FALSE(view().safe());
    EXPECT_THAT(view().own_traffic, testing::HasSubstr("servers"));
    wait(1500ms);
  }
  for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) cut(host(2), {Role::kCollector, id});
  for (const NodeId id : replicas_) cut(host(2), id);
  wait(2s);
  EXPECT_FALSE(view().safe());
}

TEST_F(DrainedTor, IsNotSafeWhileNobodyCanSayThatAnUnheardHostIsOff) {
  ASSERT_EQ(outcome_of(SetDrained{{.tor = TorId(9)}, true}), Outcome::kDone);
  const auto silence = [&](NodeId node) {
    for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) cut(node, {Role::kCollector, id});
    for (const NodeId id : replicas_) cut(node, id);
  };
  const auto is_safe = [&] {
    wait(2s);
    return leader().second.drains.at(0).safe();
  };
  silence(host(0));  // It may send to ToR 9.
  EXPECT_FALSE(is_safe());
  conditions_.cut.clear();
  EXPECT_TRUE(is_safe());
  silence(host(2));
  for (const int id : {4, 5}) cut(host(2), spine(id));  // It still has the other spines.
  EXPECT_FALSE(is_safe());
  conditions_.cut.clear();
  for (const NodeId node : {host(2), spine(4), spine(5)}) silence(node);
  EXPECT_FALSE(is_safe());
}

using RefusedPin = Operating;

TEST_F(RefusedPin, NamesTheCircuitThatIsPinned) {
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(2, 4, 5)}}), Outcome::kDone);
  for (const Circuit asked : {circuit(2, 4, 2), circuit(2, 4, 6), circuit(2, 1, 5), circuit(2, 7, 5)})
    EXPECT_THAT(end(begin(SetPins{.pin = {asked}})).text, testing::HasSubstr("from ToR 4 to ToR 5"));
  EXPECT_THAT(end(begin(SetPins{.pin = {circuit(3, 0, 1), circuit(3, 0, 2)}})).text,
              testing::HasSubstr("it pins both"));
}

}  // namespace
}  // namespace heliostat::operating
