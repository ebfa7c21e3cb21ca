#include "control/operator/survey.h"

#include <gmock/gmock.h>

namespace heliostat {
namespace {

class LargeSurvey : public testing::Test {
 protected:
  static constexpr std::uint32_t kHosts = 1000;

  LargeSurvey() {
    for (std::uint32_t host = 0; host < kHosts; ++host) survey_.ask({Role::kTor, host}, RecordRequest{});
  }

  // Every host but `dead` answers at once. Returns when each was asked.
  std::vector<Time> conduct(std::optional<std::uint32_t> dead = {}) {
    std::vector<Time> asked;
    for (Time next = now_; !survey_.finished();) {
      now_ = next;
      Outbox out;
      next = survey_.tick(now_, out);
      for (const Envelope& sent : std::exchange(out.messages, {})) {
        asked.push_back(now_);
        if (sent.peer.index != dead) survey_.receive(now_, sent.peer, Record{}, out);
        next = now_;
      }
    }
    return asked;
  }

  Survey survey_;
  Time now_ = Time() + 1h;
};

TEST_F(LargeSurvey, SpreadsItsQuestionsAndHearsEveryAnswer) {
  const std::vector<Time> asked = conduct();
  ASSERT_EQ(asked.size(), kHosts);
  for (std::size_t i = Survey::kMostAtOnce; i < kHosts; ++i)
    ASSERT_GE(asked[i] - asked[i - Survey::kMostAtOnce], 25ms);
  EXPECT_LT(now_ - asked.front(), 300ms);
  EXPECT_THAT(survey_.silent(), testing::IsEmpty());
}

TEST_F(LargeSurvey, HasAsMuchPatienceWithTheLastNodeAsWithTheFirst) {
  const std::vector<Time> asked = conduct(kHosts - 1);
  EXPECT_EQ(now_, asked.back() + 1s);
  EXPECT_THAT(survey_.silent(), testing::ElementsAre(NodeId{Role::kTor, kHosts - 1}));
}

TEST_F(LargeSurvey, StillAsksANodeThatRestartedBeforeItsTurn) {
  Outbox out;
  survey_.tick(now_, out);
  survey_.disconnected(now_, {Role::kTor, kHosts - 1});
  conduct();
  EXPECT_NE(survey_.answer<Record>({Role::kTor, kHosts - 1}), nullptr);
}

}  // namespace
}  // namespace heliostat
