#include "runtime/net/stream.h"

#include <gmock/gmock.h>

#include <random>

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kStreamLifetime = 1s;

struct StreamFrame {
  StreamHeader header;
  std::string message;
};

struct StreamEnd {
  explicit StreamEnd(std::uint64_t first_number) : stream(first_number, kStreamLifetime) {}

  void send(std::string message, Stream::Haste haste = Stream::Haste::kUrgent) {
    stream.send(now, std::move(message), haste);
  }
  void change_route() {
    stream.supersede(true);
    cursor = {};
  }
  std::vector<StreamFrame> flush_copies() {
    std::vector<StreamFrame> frames;
    stream.flush_copies(second_cursor,
                        [&](const StreamHeader& header, std::string_view message, bool /*urgent*/) {
                          frames.push_back({header, std::string(message)});
                        });
    return frames;
  }
  std::vector<StreamFrame> flush() {
    std::vector<StreamFrame> frames;
    stream.flush(now, cursor, [&](const StreamHeader& header, std::string_view message, bool /*urgent*/) {
      frames.push_back({header, std::string(message)});
    });
    return frames;
  }
  Stream::Arrival take(const StreamFrame& frame) {
    const Stream::Arrival arrival = stream.take(frame.header, !frame.message.empty());
    if (arrival.is_next) taken.push_back(frame.message);
    return arrival;
  }
  void take_all(const std::vector<StreamFrame>& frames) {
    for (const StreamFrame& frame : frames) take(frame);
  }

  Stream stream;
  Stream::Cursor cursor, second_cursor;
  Time now;
  std::vector<std::string> taken;
};

class StreamTest : public testing::Test {
 protected:
  void exchange() {
    for (int trips = 0; trips < 2; ++trips) {
      spine_.take_all(host_.flush());
      host_.take_all(spine_.flush());
    }
  }

  StreamEnd host_{~std::uint64_t{1}};  // Its numbers wrap.
  StreamEnd spine_{std::uint64_t{7} << 40};
};

TEST_F(StreamTest, ForgetsAMessageOnceAnAnswerAcknowledgesIt) {
  host_.send("a");
  exchange();
  EXPECT_EQ(host_.stream.kept(), 1);
  spine_.send("b");
  exchange();
  EXPECT_EQ(host_.stream.kept(), 0);
}

TEST_F(StreamTest, TakesTheFirstCopyAndKnowsTheLaterRoute) {
  host_.send("a");
  host_.send("b");
  const std::vector<StreamFrame> held_up = host_.flush();
  spine_.take(held_up[0]);
  host_.change_route();
  host_.send("c");
  spine_.take_all(host_.flush());
  EXPECT_FALSE(spine_.take(held_up[1]).is_latest);
  EXPECT_THAT(spine_.taken, ElementsAre("a", "b", "c"));
}

TEST_F(StreamTest, ASecondRouteCarriesWhatIsUrgentAndAllThatItWouldWaitFor) {
  host_.send("renewal", Stream::Haste::kNone);
  EXPECT_THAT(host_.flush_copies(), IsEmpty());
  host_.send("release", Stream::Haste::kByEveryRoute);
  host_.send("next renewal", Stream::Haste::kNone);
  const std::vector<StreamFrame> held_up = host_.flush();
  spine_.take_all(host_.flush_copies());
  EXPECT_THAT(spine_.taken, ElementsAre("renewal", "release"));
  EXPECT_THAT(host_.flush_copies(), IsEmpty());
  spine_.take_all(held_up);
  EXPECT_THAT(spine_.taken, ElementsAre("renewal", "release", "next renewal"));
}

TEST_F(StreamTest, RepeatsOnceForAGapHoweverManyFramesShowIt) {
  for (const char* message : {"a", "b", "c", "d"}) host_.send(message);
  const std::vector<StreamFrame> frames = host_.flush();
  std::vector<StreamFrame> repeated;
  for (const std::size_t place : {2, 3}) {
    spine_.take(frames[place]);
    host_.take_all(spine_.flush());
    std::ranges::copy(host_.flush(), std::back_inserter(repeated));
  }
  EXPECT_EQ(repeated.size(), 4);
  spine_.take_all(repeated);
  EXPECT_THAT(spine_.taken, ElementsAre("a", "b", "c", "d"));
}

TEST_F(StreamTest, RepeatsNothingOnASlowRoute) {
  host_.send("a");
  host_.flush();
  host_.now += kStreamLifetime / 2;
  EXPECT_THAT(host_.flush(), IsEmpty());
}

TEST_F(StreamTest, GoesOnPastWhatHasBecomeTooOld) {
  host_.send("a");
  exchange();
  host_.send("lost");
  host_.flush();
  host_.now += kStreamLifetime;
  host_.send("b");
  exchange();
  EXPECT_THAT(spine_.taken, ElementsAre("a", "b"));
}

TEST_F(StreamTest, KeepsOnlySoMuchForAPeerThatNeverAnswers) {
  for (int messages = 0; messages < 100; ++messages) host_.send(std::string(Stream::kMostKeptBytes / 8, 'x'));
  EXPECT_LE(host_.stream.kept(), 9);
}

TEST_F(StreamTest, LateFramesOfABootThatAnotherHasOutlivedAreIgnoredWhileThatOneLives) {
  host_.send("a");
  exchange();
  host_.send("late");
  const std::vector<StreamFrame> held_up = host_.flush();
  host_ = StreamEnd(std::uint64_t{3} << 50);
  spine_.send("question");
  host_.take_all(spine_.flush());
  host_.send("b");
  exchange();
  EXPECT_TRUE(spine_.take(held_up.at(0)).is_outlived);
  EXPECT_THAT(spine_.taken, ElementsAre("a", "b"));
  spine_.stream.give_up();
  EXPECT_TRUE(spine_.take(held_up.at(0)).is_latest);
}

TEST_F(StreamTest, ADeadBootThatIsHeardLastCannotShutOutTheLivingOne) {
  spine_.send("question");
  host_.take_all(spine_.flush());
  host_.send("late");
  const std::vector<StreamFrame> held_up = host_.flush();
  host_ = StreamEnd(std::uint64_t{3} << 50);
  host_.send("a");
  exchange();
  spine_.take_all(held_up);
  host_.send("b");
  exchange();
  EXPECT_EQ(spine_.taken.back(), "b");
}

TEST_F(StreamTest, EitherEndMayRestart) {
  host_.send("a");
  exchange();
  host_ = StreamEnd(std::uint64_t{3} << 50);
  host_.send("b");
  spine_.send("answer");
  exchange();
  EXPECT_THAT(spine_.taken, ElementsAre("a", "b"));
  EXPECT_THAT(host_.taken, ElementsAre("answer"));

  spine_.send("acknowledged");
  exchange();
  spine_ = StreamEnd(std::uint64_t{5} << 50);
  host_.send("c");
  exchange();
  EXPECT_THAT(spine_.taken, ElementsAre("c"));
}

// Both ends send and change routes at random, while frames are lost, repeated and delivered in any order.
TEST(StreamUnderFaults, HandsOverEveryMessageOnceAndInOrder) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    std::array ends{StreamEnd(random()), StreamEnd(random())};
    std::array<std::vector<std::string>, 2> sent;
    std::array<std::vector<StreamFrame>, 2> under_way;  // From each end.
    const auto send = [&](std::size_t end, Stream::Haste haste = Stream::Haste::kNone) {
      ends[end].send(sent[end].emplace_back(std::to_string(sent[end].size())), haste);
    };
    for (int step = 0; step < 400; ++step) {
      const std::size_t end = random() % 2;
      std::vector<StreamFrame>& frames = under_way[end];
      const std::uint64_t draw = random() % 20;
      if (draw < 4) send(end, draw < 2 ? Stream::Haste::kNone : Stream::Haste::kByEveryRoute);
      if (draw == 4) ends[end].change_route();
      std::ranges::copy(ends[end].flush(), std::back_inserter(frames));
      std::ranges::copy(ends[end].flush_copies(), std::back_inserter(frames));
      if (draw <= 4 || frames.empty()) continue;
      const auto frame = frames.begin() + static_cast<std::ptrdiff_t>(draw % 2 * random() % frames.size());
      if (draw >= 8) ends[1 - end].take(*frame);
      if (draw < 17) frames.erase(frame);
    }
    // The network heals, and each end sends one more, as a heartbeat would.
    send(0);
    send(1);
    for (std::size_t turn = 0; turn < 6; ++turn) ends[1 - (turn % 2)].take_all(ends[turn % 2].flush());
    ASSERT_EQ(ends[1].taken, sent[0]) << "seed " << seed;
    ASSERT_EQ(ends[0].taken, sent[1]) << "seed " << seed;
  }
}

}  // namespace
}  // namespace heliostat
