#include "experiment/results/conduct/state_setter.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

TEST(StateSetter, DrainsNeighbouringTorsInOneRequest) {
  FabricState state;
  for (const TorId tor : id_range<TorId>(100, 4000)) state.drains.set({.tor = tor}, true);
  for (const Drain& part :
       {Drain{.tor = TorId(98)}, Drain{SpineId(2), TorId(4000)}, Drain{SpineId(2), TorId(4001)},
        Drain{.spine = SpineId(3)}, Drain{SpineId(3), TorId(0)}})
    state.drains.set(part, true);
  DrainSet asked;
  int requests = 0;
  for (const OperatorRequest& request : requests_that_set(Fabric(), state)) {
    if (const auto* drain = std::get_if<SetDrained>(&request.body)) {
      EXPECT_TRUE(drain->drained && drain->well_formed());
      asked.add(drain->parts());
      ++requests;
    }
  }
  EXPECT_EQ(asked, state.drains);
  EXPECT_EQ(requests, 5);
}

}  // namespace
}  // namespace heliostat
