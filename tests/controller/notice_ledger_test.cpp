// What committed entries make of a job's notices.
#include "control/controller/notices/notice_ledger.h"

#include <gmock/gmock.h>

#include "control/controller/state/stored_form.h"
#include "support/driver.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

class LoggedNotices : public testing::Test {
 protected:
  static constexpr std::uint32_t kFull = kMaxNoticesPerMessage;

  NoticePart part(int call, std::string job, std::uint32_t count, Duration starts_in = 1h) {
    const Notice notice{now_ + starts_in, 1s, mib(1), TorId(0), TorId(1)};
    return {RequestId(call), std::move(job), false, 0, count, std::vector(count, notice)};
  }
  NoticePart replacing(int call, std::string job, std::uint32_t count) {
    NoticePart whole = part(call, std::move(job), count);
    whole.withdraws = true;
    return whole;
  }
  static NoticePart within(NoticePart some, std::uint32_t first, std::uint32_t total) {
    some.first = first;
    some.total = total;
    return some;
  }

  const NoticeEffect& commit(NoticePart logged) {
    EXPECT_TRUE(state_.apply(Token(1), NoticeEntry{now_, 0s, std::move(logged)}));
    return state_.notices().last_effect();
  }
  void fill(const std::string& job) {
    while (held(job) < kMaxJobNotices) ASSERT_EQ(commit(part(++calls_, job, 1000)).outcome, Outcome::kDone);
  }
  void restart() {
    const std::string snapshot = encode_snapshot(state_);
    ASSERT_TRUE(restore_snapshot(encode_snapshot(CommittedState(fabric_)), {}, state_));
    ASSERT_EQ(state_.notices().held(), 0);
    ASSERT_TRUE(restore_snapshot(snapshot, {}, state_));
  }
  [[nodiscard]] std::size_t held(std::string_view job) const { return state_.notices().held_by(job); }

  const Fabric fabric_ = tiny_fabric();
  CommittedState state_{fabric_};
  Time now_ = kStart;
  int calls_ = 1000;
};

TEST_F(LoggedNotices, ARepeatedReplacementChangesNothingEvenAfterASnapshot) {
  commit(part(1, "a", 5));
  EXPECT_EQ(commit(replacing(2, "a", 3)).withdrawn, 5);
  commit(part(3, "a", 4));
  restart();
  EXPECT_EQ(commit(replacing(2, "a", 3)).withdrawn, 5);
  EXPECT_EQ(held("a"), 7);
}

TEST_F(LoggedNotices, ACallGoesOnFromItsLastPartAndSkipsNone) {
  commit(within(replacing(1, "a", kFull), 0, 2 * kFull + 1));
  restart();
  EXPECT_EQ(commit(within(replacing(1, "a", 1), 2 * kFull, 2 * kFull + 1)).outcome, Outcome::kUnknown);
  for (const std::uint32_t first : {0U, kFull})
    commit(within(replacing(1, "a", kFull), first, 2 * kFull + 1));
  EXPECT_EQ(commit(within(replacing(1, "a", 1), 2 * kFull, 2 * kFull + 1)).outcome, Outcome::kDone);
  EXPECT_EQ(held("a"), 2 * kFull + 1);
}

TEST_F(LoggedNotices, OfTwoReplacementsThatInterleaveOnlyTheLaterStands) {
  commit(within(replacing(1, "a", kFull), 0, kFull + 5));
  commit(within(replacing(2, "a", kFull), 0, kFull + 7));
  restart();
  EXPECT_EQ(commit(within(replacing(1, "a", 5), kFull, kFull + 5)).outcome, Outcome::kDone);
  commit(within(replacing(2, "a", 7), kFull, kFull + 7));
  EXPECT_EQ(held("a"), kFull + 7);
}

TEST_F(LoggedNotices, ACallIsForgottenWhole) {
  commit(within(replacing(1, "a", kFull), 0, kFull + 5));
  commit(within(replacing(1, "a", 5), kFull, kFull + 5));
  for (std::size_t call = 1; call < NoticeLedger::kCallsRemembered; ++call)
    commit(replacing(++calls_, "b", 0));
  EXPECT_FALSE(commit(within(replacing(1, "a", kFull), 0, kFull + 5)).withdraws);
  commit(replacing(++calls_, "b", 0));
  EXPECT_TRUE(commit(within(replacing(1, "a", kFull), 0, kFull + 5)).withdraws);
  commit(within(replacing(1, "a", 5), kFull, kFull + 5));
  EXPECT_EQ(held("a"), kFull + 5);
}

TEST_F(LoggedNotices, JobsThatFillTheQuotasLeaveRoomForOthers) {
  fill("a");
  EXPECT_THAT(commit(part(1, "a", 1)).text, HasSubstr("the limit is 1000000"));
  fill("b");
  EXPECT_EQ(commit(part(2, "c", kReservedJobNotices)).outcome, Outcome::kDone);
  EXPECT_THAT(commit(part(3, "c", 1)).text, HasSubstr("all jobs together"));
  EXPECT_EQ(commit(replacing(4, "a", 1)).withdrawn, kMaxJobNotices);
  EXPECT_EQ(commit(part(3, "c", 1)).outcome, Outcome::kDone);
}

TEST_F(LoggedNotices, AllThatTheQuotasAdmitIsInASnapshot) {
  fill("a");
  fill("b");
  for (std::size_t job = 2; job < kMaxJobs; ++job) commit(part(++calls_, std::to_string(job), kFull));
  EXPECT_THAT(commit(part(1, "new", 1)).text, HasSubstr("4096 jobs"));
  restart();
  EXPECT_EQ(held("a"), kMaxJobNotices);
  EXPECT_EQ(state_.notices().held(), kSharedNotices + (kMaxJobs - 2) * kReservedJobNotices);
  commit(replacing(2, "7", 0));
  EXPECT_EQ(commit(part(1, "new", 1)).outcome, Outcome::kDone);
}

TEST_F(LoggedNotices, ThoseThatHaveStartedCountForNothing) {
  for (int call = 1; call <= 100; ++call) {
    NoticePart mixed = part(call, "a", kFull, 10s);
    mixed.notices.front().start += 1h;
    commit(std::move(mixed));
  }
  now_ += 10s;
  EXPECT_EQ(commit(part(101, "b", 3, -1s)).added.value().size(), 3);
  EXPECT_EQ(state_.notices().held(), 100);
  EXPECT_EQ(commit(replacing(102, "a", 0)).withdrawn, 100);
  EXPECT_THAT(state_.notices().stored().jobs, testing::IsEmpty());
}

TEST_F(LoggedNotices, TheyAreNoOperatorsRequests) {
  commit(replacing(1, "a", 5));
  EXPECT_EQ(state_.facts().revision, 0);
  EXPECT_EQ(state_.facts().epoch, Epoch());
  EXPECT_EQ(state_.find_request(RequestId(1)), nullptr);
}

}  // namespace
}  // namespace heliostat
