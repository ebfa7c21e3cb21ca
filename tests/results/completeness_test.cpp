#include <gmock/gmock.h>

#include "experiment/results/result_files.h"
#include "results/scripted_cluster.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

// The trace is one need, from 100 to 200 ms, which a circuit meets after 12 ms.
class CompletenessTest : public testing::Test, protected ScriptedCluster {
 protected:
  static constexpr Bytes kOffered = gbps(100) * 100ms;

  CompletenessTest() {
    experiment.trace = Trace::from_rows({{100ms, 100ms, kOffered, 2, TorId(0), TorId(1)}}, 8).value();
    experiment.standing_cluster = true;
    experiment.start = kStart + 2s;
  }

  Json record(const std::function<void(Duration)>& also) {
    return perform([&](Duration elapsed) {
             if (elapsed == -200ms) carry(0, Bytes()), carry(1, Bytes());
             if (elapsed == 112ms)
               host(0).events.add(CircuitUp{{SpineId(2), TorId(0), TorId(1)}, Epoch(1), now, kNever});
             if (elapsed == 150ms) carry(0, fed);
             also(elapsed);
           })
        .value();
  }

  static void expect_whole(const Json& summary) {
    EXPECT_TRUE(check_promises(summary));
    EXPECT_EQ(summary["complete"], true);
    EXPECT_EQ(summary["score"]["p99_ms"], 12);
  }

  static void expect_gap(const Json& summary, const std::string& gap) {
    EXPECT_THAT(record_gaps(summary), ElementsAre(EndsWith(gap)));
    EXPECT_EQ(summary["broken_promises"], Json::array());
    EXPECT_FALSE(check_promises(summary));
    for (const char* measure : {"needs_timed", "never_met", "p99_ms", "missed_share"})
      EXPECT_EQ(summary["score"][measure], nullptr);
    EXPECT_THAT(describe_summary(summary), HasSubstr("no score"));
  }

  Bytes fed = kOffered;
};

TEST_F(CompletenessTest, LeavesOutAReplayThatPlaysWhileItWaitsForItsOwn) {
  const Json summary = record([&](Duration elapsed) {
    if (elapsed == -1s) carry(0, Bytes(777), false);
  });
  expect_whole(summary);
  EXPECT_EQ(summary["bytes"]["accepted"], kOffered.value);
  EXPECT_EQ(summary["warnings"], Json::array());
}

TEST_F(CompletenessTest, AnotherReplayDuringTheRunSpoilsIt) {
  expect_gap(record([&](Duration elapsed) {
               if (elapsed == 50ms) carry(1, Bytes(777), false);
             }),
             "777 bytes came from another client, or from a replay with another --at");
}

TEST_F(CompletenessTest, TrafficThatNeverCameIsNotThePlannersFailure) {
  fed = Bytes(5);
  expect_gap(record([](Duration /*elapsed*/) {}), "accepted 5 bytes, and the trace has 1,250,000,000");
}

TEST_F(CompletenessTest, AStoppedFeedSpoilsIt) {
  expect_gap(record([&](Duration elapsed) {
               if (elapsed == 150ms) host(0).feed->longest_stall = 800ms;
             }),
             "the feed of tor:0 stopped for up to 800 ms");
}

TEST_F(CompletenessTest, AHostThatStoodStillCountsOnlyFromTheStart) {
  const Json summary = record([&](Duration elapsed) {
    if (elapsed == 60ms) host(1).events.add(HostStalled{now, 800ms});
  });
  expect_whole(summary);
  EXPECT_THAT(summary["warnings"].dump(), HasSubstr("tor:1 did not run for up to 60 ms"));
}

TEST_F(CompletenessTest, AHostThatRestartsSpoilsIt) {
  expect_gap(record([&](Duration elapsed) {
               if (elapsed == 50ms) inject(FaultAction::kRestart, node_of(HostId(1)));
             }),
             "tor:1 restarted");
}

TEST_F(CompletenessTest, AFaultThatWasAskedForDoesNot) {
  experiment.faults = {{50ms, FaultAction::kRestart, node_of(HostId(1))}};
  fed = Bytes(5);
  expect_whole(record([](Duration /*elapsed*/) {}));
}

TEST_F(CompletenessTest, EventsThatWereOverwrittenAreCountedAndBreakNoPromise) {
  host(0).events = EventLog(10);
  expect_gap(
      record([&](Duration elapsed) {
        if (elapsed != 170ms) return;
        host(0).record.host->lit = {{{SpineId(2), TorId(0), TorId(1)}, Epoch(1), *start + 112ms, kNever}};
        for (int i = 0; i < 25; ++i) host(0).events.add(FlowFinished{.at = now});
      }),
      "15 events of tor:0 were overwritten before the recorder read them");
}

TEST_F(CompletenessTest, AStageThatNobodyReportedSpoilsIt) {
  expect_gap(record([&](Duration elapsed) {
               if (elapsed != 20ms) return;
               const Stage stage{{{SpineId(2), TorId(0), TorId(1)}}};
               for (const int epoch : {1, 3})
                 replica(0).events.add(StageCommitted{Epoch(epoch), now, now, now, stage, Token(1)});
             }),
             "lacks epoch 2, which no node reported");
}

TEST_F(CompletenessTest, FollowersDoNotSendTheStagesThatTheLeaderHasSent) {
  expect_whole(record([&](Duration elapsed) {
    if (elapsed < 1ms || elapsed > 100ms) return;
    for (std::uint32_t index = 0; index < 5; ++index)
      replica(index).events.add(StageCommitted{Epoch(elapsed / 1ms), now, now, now, {}, Token(1)});
  }));
  EXPECT_EQ(events_sent[Role::kController], 100);
}

}  // namespace
}  // namespace heliostat
