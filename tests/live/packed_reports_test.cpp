// Reports between machines, which cross their connection as changes.
#include "live/live_fixture.h"

namespace heliostat {
namespace {

std::string bytes_of_reports(const Message& reports) {
  std::string bytes;
  encode_message(reports, bytes);
  return bytes;
}

class PackedReports : public NetworkTest {
 protected:
  PackedReports() {
    auto site = std::make_shared<Site>(cluster_.site->fabric, cluster_.site->layout);
    site->packet_budget = cluster_.packet_budget = 1'000'000;
    cluster_.site = std::move(site);
  }

  // Of six pairs in each of two rows, one changes from each report to the next.
  Reports next_reports() {
    Reports reports{.stamp = {Incarnation(1), sent_.size() + 1, clock_now()},
                    .urgent = sent_.size() % 2 == 0};
    for (const TorId src : id_range<TorId>(0, 2)) {
      DemandRow row{.src = src, .remainder = gbps(5), .free_buffer = Bytes(1 << 20)};
      for (const TorId dst : id_range<TorId>(2, 8))
        row.pairs.push_back({dst, gbps(dst.value == 4 ? 1 + (std::ssize(sent_) % 90) : 60)});
      reports.rows.add(row.view());
    }
    return sent_.emplace_back(std::move(reports));
  }

  // Reports until so many more have been heard, each of which must be just as it was sent.
  void report_until_heard(Endpoint& host, Endpoint& collector, std::size_t count) {
    ASSERT_TRUE(eventually([&] {
      host.transport->send(kCollector, next_reports());
      return collector.heard.size() >= count;
    }));
    for (const auto& [from, message] : std::exchange(collector.heard, {}))
      EXPECT_EQ(bytes_of_reports(message),
                bytes_of_reports(sent_.at(std::get<Reports>(message).stamp.sequence - 1)));
  }

  std::vector<Reports> sent_;
};

TEST_F(PackedReports, ArriveWholeInFewerBytes) {
  Endpoint& collector = start(kCollector);
  Endpoint& host = start(kHost);
  report_until_heard(host, collector, 1);
  host.step();
  const std::uint64_t bytes = host.counters().bytes_out;
  const std::size_t earlier = sent_.size();
  report_until_heard(host, collector, earlier + 100);
  EXPECT_LT((host.counters().bytes_out - bytes) / (sent_.size() - earlier),
            bytes_of_reports(sent_.back()).size() * 3 / 4);
}

TEST_F(PackedReports, StartAfreshAfterSomeWereLostInSilence) {
  Endpoint& collector = start(kCollector);
  Endpoint& host = start(kHost);
  report_until_heard(host, collector, 3);
  collector.transport->set_isolated(true);
  const std::uint64_t frames = collector.counters().frames_in;
  host.transport->send(kCollector, next_reports());
  ASSERT_TRUE(eventually([&] { return collector.counters().frames_in > frames; }));
  collector.transport->set_isolated(false);
  report_until_heard(host, collector, 3);
  EXPECT_THAT(host.lost, testing::IsEmpty());
}

TEST_F(PackedReports, StartAfreshForACollectorThatHasRestarted) {
  Endpoint& collector = start(kCollector);
  Endpoint& host = start(kHost);
  report_until_heard(host, collector, 3);
  kill(collector);
  report_until_heard(host, start(kCollector), 3);
}

TEST_F(PackedReports, UnderstateAFreeBufferOnlySlightly) {
  Endpoint& collector = start(kCollector);
  Endpoint& host = start(kHost);
  for (const std::int64_t free : {100'000'000, 4'259'839, 12'345, 0, 99'999'999}) {
    Reports reports{.stamp = next_reports().stamp};
    reports.rows.add({.src = TorId(0), .free_buffer = Bytes(free)});
    host.transport->send(kCollector, reports);
    ASSERT_TRUE(eventually([&] { return !collector.heard.empty(); }));
    const Bytes heard = std::get<Reports>(collector.heard.front().message).rows.views().front().free_buffer;
    EXPECT_THAT(heard.value, testing::AllOf(testing::Le(free), testing::Ge(free - (free / 50))));
    collector.heard.clear();
  }
}

TEST_F(PackedReports, ForALeaderThatDoesNotAnswerAreKnownToBeLostInTheSameTurn) {
  constexpr NodeId kSilent{Role::kController, 0};
  start(kSilent).paused = true;
  Endpoint& host = start(kHost);
  host.transport->send(kSilent, next_reports());
  host.step();
  EXPECT_THAT(host.lost, testing::ElementsAre(kSilent));
}

TEST_F(PackedReports, OfAnotherHostsToRsAreRefused) {
  Endpoint& collector = start(kCollector);
  start(kOtherHost).transport->send(kCollector, next_reports());
  ASSERT_TRUE(eventually([&] { return collector.counters().refused[Refusal::kMalformed] == 1; }));
  EXPECT_THAT(collector.heard, testing::IsEmpty());
}

}  // namespace
}  // namespace heliostat
