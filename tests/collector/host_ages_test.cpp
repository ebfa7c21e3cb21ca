#include "protocol/host_ages.h"

#include <gmock/gmock.h>

#include <map>

#include "base/random.h"
#include "control/collector/collector.h"
#include "support/driver.h"

namespace heliostat {
namespace {

auto fields_of(const HostAge& age) {
  return std::tuple(age.host, age.stamp.incarnation, age.stamp.sequence, age.stamp.sent_at, age.age,
                    age.progress, age.overflow);
}

TEST(HostAges, AReplicaReadsWhatWasWrittenWhateverChanges) {
  Random random(3);
  AgeWriter writer;
  AgeReader reader;
  std::vector<HostAge> hosts;
  for (const HostId host : id_range<HostId>(0, 20)) hosts.push_back({host, {Incarnation(1)}});
  std::size_t renewals = 0;
  for (int round = 0; round < 500; ++round) {
    DemandUpdate update{.whole = random.below(50) == 0};
    if (update.whole) writer.forget();
    std::map<HostId, HostAge> written;
    for (HostAge& age : hosts) {
      if (random.below(3) == 0) continue;
      age.stamp = {random.below(40) == 0 ? age.stamp.incarnation.next() : age.stamp.incarnation,
                   age.stamp.sequence + 1, kStart + round * 10ms};
      age.age = 1us * random.between(0, 50'000);
      if (random.below(20) == 0) age.overflow.queued = Bytes(random.between(0, 2));
      if (random.below(20) == 0) age.progress = OrderProgress{.unmetered = random.below(2) == 0};
      writer.write(written[age.host] = age, update);
    }
    renewals += update.renewals.size();
    const std::vector<HostAge>& read = reader.read(update, false);
    ASSERT_EQ(read.size(), written.size());
    for (const HostAge& age : read) EXPECT_TRUE(fields_of(age) == fields_of(written.at(age.host)));
  }
  EXPECT_GT(renewals, 5000);
}

TEST(HostAges, ARenewalCountsForNothingAfterAMissedUpdate) {
  AgeReader reader;
  reader.read({.whole = true, .ages = {{HostId(1), {Incarnation(1), 1}}}}, false);
  EXPECT_THAT(reader.read({.renewals = {{HostId(1), 2}}}, true), testing::IsEmpty());
}

TEST(HostAges, ACollectorNamesAHostOnlyWhenItHasReportedAndInFullOnlyOnNews) {
  constexpr NodeId kReplica = node_of(ReplicaId(0));
  const Site site(tiny_fabric(), kTinyLayout);
  Driver collector(make_collector(site, {kStart, Incarnation(9)}));
  std::uint64_t sequence = 0;
  const auto report = [&](Bytes queued) {
    Reports reports{.stamp = {Incarnation(1), ++sequence}, .overflow = {.queued = queued}};
    for (const TorId tor : site.layout.tors_of(HostId(0))) reports.rows.add(DemandRow{.src = tor}.view());
    collector.deliver(node_of(HostId(0)), std::move(reports));
  };
  const auto named = [&] {
    collector.wait(10ms);
    std::pair<int, int> in_full_and_renewed;
    for (const DemandUpdate& update : take_sent<DemandUpdate>(collector.out, kReplica)) {
      in_full_and_renewed.first += static_cast<int>(update.ages.size());
      in_full_and_renewed.second += static_cast<int>(update.renewals.size());
    }
    return in_full_and_renewed;
  };
  collector.deliver(kReplica, DemandInterest{.leading = true});
  report(Bytes(0));
  EXPECT_EQ(named(), std::pair(1, 0));
  report(Bytes(0));
  EXPECT_EQ(named(), std::pair(0, 1));
  EXPECT_EQ(named(), std::pair(0, 0));
  report(Bytes(5));
  EXPECT_EQ(named(), std::pair(1, 0));
  collector.deliver(kReplica, DemandInterest{.leading = true, .wants_whole = true});
  EXPECT_EQ(named(), std::pair(1, 0));
}

}  // namespace
}  // namespace heliostat
