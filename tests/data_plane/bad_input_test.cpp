// Batches and frames that no feeder or ToR of ours would send.
#include <gtest/gtest.h>

#include "data_plane/rig.h"
#include "support/driver.h"

namespace heliostat {
namespace {

constexpr Incarnation kBoot{5};

// Host 0 of the tiny fabric, with a feed open.
class OneHost : public testing::Test, UplinkPorts, ArrivalListener {
 protected:
  OneHost() { plane_.serve(kStart, {}, {IngressHello{.feed = 1}}, out_); }

  static ArrivalBatch batch(std::uint64_t sequence) {
    return {.feed = 1,
            .host = kBoot,
            .sequence = sequence,
            .trace_start = kStart - 1s,
            .steps = {{.src = TorId(1), .end = 1ms, .runs = 2}},
            .runs = {{TorId(2), Bytes(10)}, {kAllTors, Bytes(20)}}};
  }

  ArrivalAck offer(ArrivalBatch offered) {
    plane_.serve(kStart, {}, {std::move(offered)}, out_);
    return std::get<ArrivalAck>(take_sent<IngressReply>(out_, {}).back().body);
  }

  [[nodiscard]] bool decodes(const Message& message) const {
    std::string bytes;
    encode_message(message, bytes);
    return decode_message(bytes, site_.id_limits()).has_value();
  }

  // All that has left the host in any way, once it has nothing left to do.
  Bytes drain() {
    for (Time now = kStart; now != kNever; now = plane_.advance(now, now)) drained_at_ = now;
    ByteCounter gone;
    gone += sent_.bytes();
    for (const ByteCounter bytes : ledger_.delivered.items) gone += bytes - ByteCounter();
    for (const ByteCounter bytes : ledger_.dropped.items) gone += bytes - ByteCounter();
    return gone - ByteCounter();
  }

  const Site site_{tiny_fabric(), kTinyLayout};
  Ledger ledger_;
  EventLog events_;
  Outbox out_;
  Traffic sent_;
  Time drained_at_;
  DataPlane plane_{site_, HostId(0), {kStart, kBoot}, *this, *this, ledger_, events_};

 private:
  [[nodiscard]] const Outages& outages() const override { return outages_; }
  Traffic& traffic_for(SpineId /*spine*/) override { return sent_; }
  void arrived(TorId /*src*/, Time /*start*/, Time /*end*/, std::span<const ArrivalRun> /*runs*/) override {}

  Outages outages_;
};

TEST_F(OneHost, ARepeatedOrOvertakenBatchCountsOnceAtMost) {
  EXPECT_EQ(offer(batch(2)).accepted.value, 30);
  EXPECT_EQ(offer(batch(2)).accepted.value, 30);
  EXPECT_EQ(offer(batch(1)).accepted.value, 30);
  EXPECT_EQ(drain(), Bytes(30));
}

TEST_F(OneHost, RefusesBatchesThatAreNotForIt) {
  std::vector<ArrivalBatch> batches = {batch(1), batch(2), batch(3), batch(4), batch(5)};
  batches[0].host = kBoot.next();
  batches[1].feed = 2;
  batches[2].steps[0].src = TorId(5);
  batches[3].steps[0].end = 11ms;
  batches[4].trace_start = kLongAgo;
  for (const ArrivalBatch& wrong : batches) EXPECT_EQ(offer(wrong).accepted.value, 0);
  EXPECT_EQ(ledger_.accepted.value, 0);
}

TEST_F(OneHost, AStepFromAClockThatIsAheadIsMovedIntoThePast) {
  ArrivalBatch early = batch(1);
  early.trace_start = kStart + 1h;
  offer(early);
  EXPECT_EQ(drain(), Bytes(30));
  EXPECT_LT(drained_at_, kStart + 1s);
}

TEST_F(OneHost, MalformedBatchesDoNotDecode) {
  EXPECT_TRUE(decodes(IngressRequest{batch(1)}));
  std::vector<ArrivalBatch> batches(8, batch(1));
  batches[0].steps[0].runs = 3;
  batches[1].steps[0].runs = 1;
  batches[2].steps[0].flows = 1;
  batches[3].steps[0].end = 0ns;
  batches[4].runs[0].dst = TorId(1);
  batches[5].runs[1].dst = TorId(2);
  batches[6].runs[0].bytes = Bytes(-1);
  batches[7].trace_start = kNever;
  for (const ArrivalBatch& wrong : batches) EXPECT_FALSE(decodes(IngressRequest{wrong}));
}

TEST_F(OneHost, TheLargestRunsInTheShortestAndOddestStepsAddUp) {
  ArrivalBatch huge = batch(1);
  huge.steps.clear();
  huge.runs.clear();
  for (const auto& [start, length] : {std::pair(5ms, Duration(1)), {0ms, 10ms}, {900ms, 1ns}, {2ms, 3ms}}) {
    huge.steps.push_back({.src = TorId(1), .start = start, .end = start + length, .runs = 2});
    huge.runs.insert(huge.runs.end(), {{TorId(6), kMaxRunBytes}, {kAllTors, kMaxRunBytes}});
  }
  plane_.circuit_up(kStart - 1s, {SpineId(2), TorId(1), TorId(6)}, GrantId(1));
  offer(huge);
  EXPECT_EQ(drain(), kMaxRunBytes * 8);
  EXPECT_TRUE(decodes(Frames{.sender = kBoot, .traffic = sent_}));
}

TEST_F(OneHost, MisdirectedFramesAreCountedAndGoNoFurtherThanTheyShould) {
  const Cargo cargo{.dst = TorId(6), .bytes = Bytes(100)};
  const Traffic traffic{
      .circuit_frames = {{TorId(1), TorId(6), GrantId(1), Bytes(100)}},
      .rotor_frames = {{TorId(1), TorId(5), false, cargo}},
      .static_frames = {{TorId(4), TorId(1), true, cargo, {}},
                        {TorId(4), TorId(1), true, cargo, {SpineId(3)}}},
      .flow_notes = {{.dst = TorId(7)}},
      .probes = {{.src = TorId(4), .route = {{SpineId(0), TorId(1)}, {SpineId(2), TorId(6)}}}}};
  plane_.arrive(kStart, SpineId(0), traffic, out_);
  EXPECT_EQ(drain(), Bytes(400));
  EXPECT_EQ(ledger_.dropped[DropCause::kNoRoute].value, 400);
  EXPECT_TRUE(sent_.empty());
}

}  // namespace
}  // namespace heliostat
