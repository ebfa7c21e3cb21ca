#include "experiment/results/record/circuit_log.h"

#include <gmock/gmock.h>

namespace heliostat {
namespace {

auto connects(int dst) {
  return testing::Field(&Stage::changes, testing::ElementsAre(Change{SpineId(2), TorId(0), TorId(dst)}));
}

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
  EXPECT_THAT(log.inherited(Epoch(7)), testing::ElementsAre(connects(1), connects(2)));
}

TEST(CircuitLog, InheritsEachCircuitThatTheEarlierEpochsLightAfterTheStart) {
  const IdleCuts cuts;
  const Time start(10s);
  CircuitLog log({}, Layout::for_one_machine(8), cuts);
  log.set_origin(HostId(0), start);
  for (const int dst : {1, 2})
    log.up(HostId(0),
           {.circuit = {SpineId(2), TorId(0), TorId(dst)}, .epoch = Epoch(dst), .at = start + dst * 15ms});
  EXPECT_THAT(log.inherited(Epoch(3)), testing::ElementsAre(connects(1), connects(2)));
}

}  // namespace
}  // namespace heliostat
