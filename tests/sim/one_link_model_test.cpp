// All hosts report to one link model, which knows the circuits of the idle ones too.
#include <gtest/gtest-spi.h>

#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

// The pair's excess fits only over two circuits, by way of a ToR of another host.
class RelayedPair : public Carrying {
 protected:
  void SetUp() override {
    Carrying::SetUp();
    for (const int id : {4, 5}) {
      ASSERT_EQ(outcome_of(connect(circuit(id, 0, 9))), Outcome::kDone);
      ASSERT_EQ(outcome_of(connect(circuit(id, 9, 5))), Outcome::kDone);
    }
    send({{0, 5, gbps(500)}});
    wait(200ms);
  }

  void expect_relaying() {
    wait(2 * site_.fabric.control.lease);
    const auto relayed = [&] {
      return ask<Record>(host(1), RecordRequest{.events = false}).ledger.delivered[Path::kCircuitRelayed];
    };
    const ByteCounter before = relayed();
    wait(1s);
    EXPECT_GT((relayed() - before).value, (gbps(100) * 1s).value) << "too little is relayed";
  }
};

TEST_F(RelayedPair, GoesOnAfterTheFirstSpineHasRestarted) {
  simulator_.kill(spine(0));
  simulator_.restart(spine(0));
  expect_relaying();
}

TEST_F(RelayedPair, GoesOnIfTheRelayLosesItsLinkToTheFirstSpine) {
  send({{10, 11, gbps(1)}});
  cut(spine(0), host(2));
  expect_relaying();
}

TEST_F(RelayedPair, GoesOnIfEveryAlwaysOnSpineHasLostSomeHost) {
  send({{10, 11, gbps(1)}});
  wait(200ms);
  cut(spine(0), host(2));
  for (const int id : {1, 2, 3}) cut(spine(id), host(3));
  expect_relaying();
}

// Bug 3042: no switch reaches every host, so the relay reports to a model of its own.
TEST_F(RelayedPair, IsExpectedToFailIfEverySpineHasLostSomeHost) {
  send({{10, 11, gbps(1)}});
  wait(200ms);
  cut(spine(0), host(2));
  for (int id = 1; std::cmp_less(id, site_.fabric.switch_count()); ++id) cut(spine(id), host(3));
  EXPECT_NONFATAL_FAILURE(expect_relaying(), "too little is relayed");
}

}  // namespace
}  // namespace heliostat::operating
