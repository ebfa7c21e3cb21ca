#include "report/conduct/poller.h"

#include <gtest/gtest.h>

#include "protocol/event_log.h"
#include "support/driver.h"

namespace heliostat {
namespace {

TEST(Poller, ALateReplyIsNotTimedAgainstALaterRequest) {
  const Site site{tiny_fabric(), kTinyLayout};
  Poller poller(site, {}, kStart);
  Outbox out;
  const auto reply = [&](Duration arrives, Duration written) {
    const auto request = std::ranges::find(out.messages, node_of(HostId(0)), &Envelope::peer);
    ASSERT_NE(request, out.messages.end());
    Record record{.incarnation = Incarnation(1), .as_of = kStart + written};
    EventLog().fill(std::get<RecordRequest>(request->message), record);
    out.messages.erase(request);
    poller.receive(kStart + arrives, node_of(HostId(0)), record);
  };
  poller.tick(kStart + 20ms, out);
  poller.tick(kStart + 200ms, out);  // Asks again, so two replies are on their way.
  reply(400ms, 21ms);
  poller.tick(kStart + 440ms, out);
  reply(441ms, 201ms);
  const auto host = std::ranges::find(poller.targets(), node_of(HostId(0)), &Poller::Target::id);
  EXPECT_EQ(host->round_trip, 241ms);
  reply(442ms, 441ms);
  poller.tick(kStart + 480ms, out);
  reply(482ms, 481ms);
  EXPECT_EQ(host->round_trip, 2ms);
  EXPECT_EQ(host->clock_ahead, 0ms);
}

}  // namespace
}  // namespace heliostat
