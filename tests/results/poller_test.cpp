#include "experiment/results/conduct/poller.h"

#include <gtest/gtest.h>

#include <deque>

#include "protocol/event_log.h"
#include "support/driver.h"

namespace heliostat {
namespace {

// One host behind an ordered link. Each reply occupies the link for a time that grows with its events.
class PollerTest : public testing::Test {
 protected:
  static constexpr NodeId kHost{Role::kTor, 0};

  void run_for(Duration span) {
    for (const Time end = now + span; now < end; now += 1ms) {
      for (; !replies.empty() && replies.front().first <= now; replies.pop_front()) {
        if (poller.receive(now, kHost, replies.front().second))
          events_read += replies.front().second.events.size();
      }
      Outbox out;
      poller.tick(now, out);
      for (const Envelope& request : out.messages) {
        if (request.peer == kHost) answer(std::get<RecordRequest>(request.message));
      }
    }
  }

  void answer(const RecordRequest& request) {
    Record record{.incarnation = boot, .as_of = now + delay / 2 + clock_ahead};
    if (trace_start) record.host = HostRecord{.feed = FeedRecord{*trace_start}};
    log.fill(request, record);
    circuit_lists += request.details && request.circuits ? 1 : 0;
    events_sent += record.events.size();
    if (!record.events.empty() && std::exchange(lose_next, false)) return;
    link_free_at = std::max(link_free_at, now) + each_event * std::ssize(record.events);
    replies.emplace_back(link_free_at + delay, std::move(record));
  }

  void add_events(int count) {
    while (count-- > 0) log.add(CircuitDown{.at = now});
  }

  [[nodiscard]] const Poller::Target& host() const {
    return *std::ranges::find(poller.targets(), kHost, &Poller::Target::id);
  }

  const Site site{tiny_fabric(), kTinyLayout};
  Poller poller{site, {}, kStart};
  EventLog log;
  Time now = kStart;
  Duration delay = 2ms;
  Incarnation boot{1};
  Duration clock_ahead{};
  std::optional<Time> trace_start;
  Duration each_event{};
  bool lose_next = false;
  Time link_free_at;
  std::deque<std::pair<Time, Record>> replies;
  int circuit_lists = 0;
  std::size_t events_sent = 0;
  std::size_t events_read = 0;
};

TEST_F(PollerTest, ASlowLinkCarriesEachEventOnce) {
  each_event = 100us;
  run_for(100ms);
  add_events(50'000);
  run_for(6s);
  EXPECT_EQ(events_read, 50'000);
  EXPECT_EQ(events_sent, 50'000);
}

TEST_F(PollerTest, AsksAgainForAReplyThatWasLost) {
  run_for(100ms);
  add_events(10);
  lose_next = true;
  run_for(200ms);
  EXPECT_EQ(events_read, 10);
  EXPECT_EQ(events_sent, 20);
}

TEST_F(PollerTest, DoesNotFetchWhatHappenedBeforeItCame) {
  add_events(1000);
  run_for(100ms);
  EXPECT_EQ(events_sent, 1);
}

TEST_F(PollerTest, AsksEachBootForItsCircuitsOnce) {
  run_for(3s);
  EXPECT_EQ(circuit_lists, 1);
  boot = Incarnation(2);
  run_for(3s);
  EXPECT_EQ(circuit_lists, 2);
}

TEST_F(PollerTest, ALateReplyIsNotTimedAgainstALaterRequest) {
  delay = 380ms;
  run_for(1s);
  EXPECT_EQ(host().round_trip, 380ms);
  delay = 2ms;
  run_for(1s);
  EXPECT_EQ(host().round_trip, 2ms);
  EXPECT_EQ(host().clock_ahead, 0ms);
}

TEST_F(PollerTest, TheClockErrorCoversAHostsEarlierAndLaterProcesses) {
  run_for(100ms);
  EXPECT_EQ(poller.clock_error(true), 0ms);
  boot = Incarnation(2);
  clock_ahead = 13ms;
  run_for(100ms);
  EXPECT_EQ(poller.clock_error(true), 13ms + delay);
  EXPECT_EQ(poller.clock_error(false), 13ms + delay);
}

// Bug 611.
TEST_F(PollerTest, TheClockErrorCoversStartsThatAFeederMisjudged) {
  poller.follow(kStart);
  clock_ahead = 13ms;
  trace_start = kStart + 13ms;
  run_for(100ms);
  boot = Incarnation(2);
  trace_start = kStart + 9ms;
  run_for(100ms);
  EXPECT_EQ(poller.clock_error(false), 4ms + delay);
}

TEST_F(PollerTest, TheClockErrorCoversAClockThatDrifts) {
  for (int step = 0; step < 100; ++step, clock_ahead += 1ms) run_for(100ms);
  EXPECT_GE(poller.clock_error(true), 99ms - delay);
  EXPECT_LE(poller.clock_error(true), 99ms + delay);
}

}  // namespace
}  // namespace heliostat
