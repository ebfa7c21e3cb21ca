// A feeder against a host that the test plays.
#include "emulation/feeders/feeder.h"

#include <gtest/gtest.h>

#include "support/driver.h"

namespace heliostat {
namespace {

constexpr NodeId kHost = node_of(HostId(0));
constexpr Time kTraceStart = kStart + 10ms;
constexpr Incarnation kFirstBoot{11};
constexpr Incarnation kSecondBoot{22};
constexpr Rate kRate = gbps(80);
constexpr Duration kLength = 3s;

class FeederTest : public testing::Test {
 protected:
  explicit FeederTest(Time start = kTraceStart) : driver_(make_feeder(start)) {}

  template <class T>
  std::vector<T> sent() {
    std::vector<T> found;
    for (IngressRequest& request : take_sent<IngressRequest>(driver_.out, kHost)) {
      if (T* body = std::get_if<T>(&request.body)) found.push_back(std::move(*body));
    }
    return found;
  }

  void welcome(Incarnation host, Duration clock_offset = 0ns) {
    const IngressHello hello = sent<IngressHello>().at(0);
    driver_.wait(1ms);
    driver_.deliver(
        kHost, IngressReply{IngressWelcome{host, hello.asked_at, hello.asked_at + 400us + clock_offset}});
  }

  // Removes the batches whose time has come.
  std::vector<ArrivalBatch> due() {
    std::ranges::move(sent<ArrivalBatch>(), std::back_inserter(held_));
    const auto early = std::ranges::find_if(
        held_, [&](const ArrivalBatch& batch) { return batch.read_at > driver_.now - batch.trace_start; });
    std::vector<ArrivalBatch> taken(held_.begin(), early);
    held_.erase(held_.begin(), early);
    return taken;
  }

  void acknowledge(Incarnation host, ByteCounter& accepted) {
    for (const ArrivalBatch& batch : due()) {
      EXPECT_EQ(batch.host, host);
      accepted += batch.bytes();
      driver_.deliver(kHost, IngressReply{ArrivalAck{host, true, batch.sequence, accepted}});
    }
  }

  Bytes serve(Incarnation host, ByteCounter& accepted, Duration span) {
    for (const Time end = driver_.now + span; driver_.now < end;) {
      driver_.wait(5ms);
      acknowledge(host, accepted);
    }
    return accepted - ByteCounter();
  }

  const Site site_{tiny_fabric(), kTinyLayout};
  Feeder* feeder_ = nullptr;
  Driver driver_;
  ByteCounter first_;
  ByteCounter second_;
  std::vector<ArrivalBatch> held_;

 private:
  std::unique_ptr<Feeder> make_feeder(Time start) {
    const TraceRow row{.duration = kLength, .bytes = kRate * kLength, .src = TorId(1), .dst = TorId(6)};
    auto feeder = std::make_unique<Feeder>(site_, HostId(0),
                                           Trace::from_rows({row}, 8)->rows(TorId(0), TorId(4)), start);
    feeder_ = feeder.get();
    return feeder;
  }
};

TEST_F(FeederTest, OffersEveryByteAndFinishes) {
  welcome(kFirstBoot);
  serve(kFirstBoot, first_, kLength - 100ms);
  EXPECT_FALSE(feeder_->totals().finished);
  serve(kFirstBoot, first_, 200ms);
  const FeederTotals totals = feeder_->totals();
  EXPECT_TRUE(totals.finished);
  EXPECT_EQ(totals.accepted.at(0).bytes, kRate * kLength);
  EXPECT_EQ(totals.refused, Bytes());
}

TEST_F(FeederTest, SendsAheadButNamesTheReadByWhichEachStepHasEnded) {
  welcome(kFirstBoot);
  std::size_t early = 0;
  for (; driver_.now < kTraceStart + 200ms; driver_.wait(1ms)) {
    for (const ArrivalBatch& batch : sent<ArrivalBatch>()) {
      for (const ArrivalStep& step : batch.steps) EXPECT_LE(step.end, batch.read_at);
      if (!batch.read_at) continue;
      EXPECT_LE(kTraceStart + *batch.read_at, driver_.now + Feeder::kLead);
      early += kTraceStart + *batch.read_at > driver_.now + Feeder::kLead / 2 ? 1 : 0;
    }
  }
  EXPECT_GE(early, 30);
}

TEST_F(FeederTest, TakesClocksThatMayBeEqualToBeEqual) {
  welcome(kFirstBoot);
  EXPECT_EQ(sent<ArrivalBatch>().at(0).trace_start, kTraceStart);
}

TEST_F(FeederTest, NeverPutsTheStartLateOnAClockThatIsAhead) {
  welcome(kFirstBoot, 7s);
  EXPECT_EQ(sent<ArrivalBatch>().at(0).trace_start, kTraceStart + 7s - 600us);
}

TEST_F(FeederTest, NeverPutsTheStartLateOnAClockThatIsBehind) {
  welcome(kFirstBoot, -7s);
  EXPECT_EQ(sent<ArrivalBatch>().at(0).trace_start, kTraceStart - 7s - 600us);
}

class EarlyFeederTest : public FeederTest {
 protected:
  static constexpr Time kLateStart = kStart + 300ms;
  EarlyFeederTest() : FeederTest(kLateStart) {}
};

TEST_F(EarlyFeederTest, DoesNotTakeTheWaitForAConnectionForAnEqualClock) {
  const IngressHello first = sent<IngressHello>().at(0);
  driver_.wait(59ms);
  sent<IngressHello>();
  driver_.deliver(kHost, IngressReply{IngressWelcome{kFirstBoot, first.asked_at, driver_.now - 30ms}});
  driver_.wait(1ms);
  welcome(kFirstBoot, -30ms);
  EXPECT_EQ(sent<ArrivalBatch>().at(0).trace_start, kLateStart - 30ms - 600us);
}

TEST_F(EarlyFeederTest, MakesDoWithSlowWelcomesBeforeTheStart) {
  while (driver_.now < kLateStart && sent<ArrivalBatch>().empty()) {
    driver_.wait(20ms);
    driver_.deliver(kHost, IngressReply{IngressWelcome{kFirstBoot, driver_.now - 30ms, driver_.now - 15ms}});
  }
  EXPECT_LT(driver_.now, kLateStart - 30ms);
}

TEST_F(FeederTest, LearnsARestartedHostsClockFromAHelloThatDidNotWaitForItsConnection) {
  constexpr Duration kOffset = -25ms;
  welcome(kFirstBoot, kOffset);
  serve(kFirstBoot, first_, 100ms);
  feeder_->disconnected(driver_.now, kHost);
  driver_.wait(70ms);
  const Time host_time = driver_.now + kOffset;
  const IngressHello first = sent<IngressHello>().at(0);
  driver_.deliver(kHost, IngressReply{IngressWelcome{kSecondBoot, first.asked_at, host_time}});
  welcome(kSecondBoot, kOffset);
  EXPECT_LE(std::chrono::abs(sent<ArrivalBatch>().at(0).trace_start - (kTraceStart + kOffset)), 1ms);
}

TEST_F(FeederTest, AHostThatPausesBrieflyRefusesNothing) {
  welcome(kFirstBoot);
  driver_.wait(800ms);
  EXPECT_EQ(serve(kFirstBoot, first_, kLength), kRate * kLength);
  EXPECT_EQ(feeder_->totals().refused, Bytes());
}

TEST_F(FeederTest, FinishesWithoutAHostThatFallsSilent) {
  welcome(kFirstBoot);
  const Bytes accepted = serve(kFirstBoot, first_, 500ms);
  driver_.wait(kLength);
  EXPECT_TRUE(feeder_->totals().finished);
  EXPECT_EQ(feeder_->totals().refused, kRate * kLength - accepted);
}

TEST_F(FeederTest, FinishesWithAHostThatNeverAnswers) {
  driver_.wait(kLength + 100ms);
  EXPECT_TRUE(feeder_->totals().finished);
  EXPECT_EQ(feeder_->totals().refused, kRate * kLength);
}

TEST_F(FeederTest, CountsEachIncarnationAndTheGapBetweenThem) {
  welcome(kFirstBoot);
  const Bytes before = serve(kFirstBoot, first_, 500ms);
  driver_.disconnect(kHost);
  driver_.wait(300ms);
  driver_.out.messages.clear();
  held_.clear();
  driver_.wait(20ms);
  welcome(kSecondBoot);
  const Bytes after = serve(kSecondBoot, second_, kLength);

  const FeederTotals totals = feeder_->totals();
  ASSERT_EQ(totals.accepted.size(), 2);
  EXPECT_EQ(totals.accepted[0].bytes, before);
  EXPECT_EQ(totals.accepted[1].by, kSecondBoot);
  EXPECT_EQ(totals.accepted[1].bytes, after);
  EXPECT_EQ(before + after + totals.refused, kRate * kLength);
  EXPECT_NEAR(in_ms(totals.refused / kRate), 321, 6);
}

TEST_F(FeederTest, AsksAgainIfTheLastAcknowledgementIsLost) {
  welcome(kFirstBoot);
  serve(kFirstBoot, first_, kLength - 20ms);
  driver_.wait(60ms);
  for (const ArrivalBatch& batch : due()) first_ += batch.bytes();
  EXPECT_FALSE(feeder_->totals().finished);
  serve(kFirstBoot, first_, 30ms);
  EXPECT_TRUE(feeder_->totals().finished);
  EXPECT_EQ(feeder_->totals().accepted.at(0).bytes, kRate * kLength);
}

TEST_F(FeederTest, GreetsAHostThatDoesNotKnowIt) {
  welcome(kFirstBoot);
  serve(kFirstBoot, first_, 100ms);
  driver_.deliver(kHost, IngressReply{ArrivalAck{.host = kSecondBoot}});
  driver_.wait(20ms);
  EXPECT_FALSE(sent<IngressHello>().empty());
}

}  // namespace
}  // namespace heliostat
