#include "runtime/clients/call_turns.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

// Calls that do not end stand for those that wait to be refused.
TEST(CallTurns, CallsGoAheadWhenNoneEnds) {
  CallTurns turns(24h);
  std::vector<std::shared_ptr<void>> calls;
  while (calls.size() < 2 * CallTurns::kAtOnce) {
    Result<std::shared_ptr<void>> call = turns.take({});
    ASSERT_TRUE(call);
    calls.push_back(*std::move(call));
  }
}

}  // namespace
}  // namespace heliostat
