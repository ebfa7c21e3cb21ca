#include "experiment/results/record/circuit_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

namespace heliostat {
namespace {

TEST(CircuitLog, InheritsWhatTheEarlierEpochsLeftOnAPortThoughItIsLitAfterTheStart) {
  const IdleCuts cuts;
  const Time start(10s);
  CircuitLog log({}, Layout::for_one_machine(8), cuts);
  log.set_origin(HostId(0), start);
  const auto light = [&](int dst, int epoch, Duration at) {
    log.up(HostId(0),
           {.circuit = {SpineId(2), TorId(0), TorId(dst)}, .epoch = Epoch(epoch), .at = start + at});
  };
  light(1, 5, -1s);
  light(2, 6, 8ms);
  light(3, 7, 90ms);
  EXPECT_THAT(log.inherited(Epoch(7)).changes, testing::ElementsAre(Change{SpineId(2), TorId(0), TorId(2)}));
}

// Expected to fail: bug 219.
TEST(CircuitLog, InheritsEachCircuitThatTheEarlierEpochsLightAfterTheStart) {
  const IdleCuts cuts;
  const Time start(10s);
  CircuitLog log({}, Layout::for_one_machine(8), cuts);
  log.set_origin(HostId(0), start);
  for (const int dst : {1, 2})
    log.up(HostId(0),
           {.circuit = {SpineId(2), TorId(0), TorId(dst)}, .epoch = Epoch(dst), .at = start + dst * 15ms});
  const Stage inherited = log.inherited(Epoch(3));
  const Change first{SpineId(2), TorId(0), TorId(1)};
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(inherited.changes, testing::Contains(first)), "inherited.changes");
}

}  // namespace
}  // namespace heliostat
