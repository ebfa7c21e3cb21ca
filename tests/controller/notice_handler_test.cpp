// Two replicas, of which one misses some of a job's requests.
#include "control/controller/notice_handler.h"

#include <gtest/gtest.h>

#include "support/driver.h"

namespace heliostat {
namespace {

class MissedNotices : public testing::Test {
 protected:
  struct Replica {
    Replica(const Fabric& fabric, ReplicaId own, Duration clock_ahead)
        : id(own),
          ahead(clock_ahead),
          state(fabric),
          forecasts(fabric),
          handler(fabric, state, forecasts, Incarnation(1)) {}
    [[nodiscard]] std::size_t held() {
      return forecasts.forecaster().outlook("a").value_or(JobOutlook()).notices_ahead;
    }

    ReplicaId id;
    Duration ahead;
    CommittedState state;
    Forecasts forecasts;
    NoticeHandler handler;
  };

  void announce(Replica& to, int id, std::size_t count) {
    const Notice notice{now_ + to.ahead + 10s, 1s, mib(100'000), TorId(0), TorId(1)};
    to.handler.serve(now_ + to.ahead, RequestId(id),
                     {.action = NoticeAction::kAnnounce, .job = "a", .notices = std::vector(count, notice)},
                     nullptr);
  }
  void withdraw(Replica& to, int id) {
    to.handler.serve(now_ + to.ahead, RequestId(id), {.action = NoticeAction::kWithdraw, .job = "a"},
                     nullptr);
  }
  void ask(Replica& asker, Replica& other) {
    now_ += 100ms;
    Outbox out;
    asker.handler.ask_next(now_ + asker.ahead, std::array{other.id}, out);
    while (!out.messages.empty()) {
      Envelope sent = std::move(std::exchange(out.messages, {}).at(0));
      Replica& to = sent.peer == node_of(asker.id) ? asker : other;
      now_ += 10us;
      to.handler.receive(now_ + to.ahead, &to == &asker ? other.id : asker.id,
                         std::get<NoticeSync>(std::move(sent.message)), out);
    }
  }
  void settle() {
    for (int round = 0; round < 3; ++round) {
      ask(laggard_, other_);
      ask(other_, laggard_);
    }
  }

  const Fabric fabric_ = tiny_fabric();
  Time now_ = kStart;
  Replica other_{fabric_, ReplicaId(0), 0s};
  Replica laggard_{fabric_, ReplicaId(1), 30h};
};

TEST_F(MissedNotices, AreFetchedOnceEachAndStartAtTheSameMomentOnAnotherClock) {
  for (int id = 1; id <= 700; ++id) {
    announce(other_, id, 2);
    if (id % 300 > 2) announce(laggard_, id, 2);
  }
  settle();
  EXPECT_EQ(laggard_.held(), 1400);
  EXPECT_EQ(other_.held(), 1400);
  const Time first = laggard_.forecasts.advance(now_ + laggard_.ahead, [](TorId) { return RowView(); }).next;
  EXPECT_NEAR(in_ms(first - (kStart + laggard_.ahead + 10s)), -4 * in_ms(fabric_.flight_time()), 1);
}

TEST_F(MissedNotices, AMissedWithdrawalSparesWhatCameAfterIt) {
  for (Replica* each : {&other_, &laggard_}) announce(*each, 1, 5);
  withdraw(other_, 2);
  for (Replica* each : {&other_, &laggard_}) announce(*each, 3, 7);
  ask(other_, laggard_);
  settle();
  EXPECT_EQ(laggard_.held(), 7);
  EXPECT_EQ(other_.held(), 7);
}

TEST_F(MissedNotices, ThoseFromAReplicaThatHasYetToHearOfTheirWithdrawalStayWithdrawn) {
  announce(other_, 1, 2);
  withdraw(other_, 2);
  announce(other_, 3, 5);
  withdraw(laggard_, 4);
  ask(laggard_, other_);
  EXPECT_EQ(laggard_.held(), 0);
  withdraw(other_, 4);
  withdraw(other_, 5);
  announce(other_, 6, 7);
  settle();
  EXPECT_EQ(laggard_.held(), 7);
}

TEST_F(MissedNotices, ThoseThatWereWithdrawnOrHaveStartedAreNotFetched) {
  announce(other_, 1, 5);
  withdraw(other_, 2);
  announce(other_, 3, 7);
  now_ += 11s;
  settle();
  EXPECT_EQ(laggard_.held(), 0);
}

}  // namespace
}  // namespace heliostat
