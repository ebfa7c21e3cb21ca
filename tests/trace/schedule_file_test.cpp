#include "formats/schedule_file.h"

#include <set>

#include "base/random.h"
#include "trace/file_fixture.h"

namespace heliostat {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

Change change(int spine, int src, std::optional<int> dst) {
  return {SpineId(spine), TorId(src), dst ? TorId(*dst) : kNoTor};
}

std::set<SpineId> spines_named(const Stage& stage) {
  std::set<SpineId> spines;
  for (const Change& each : stage.changes) spines.insert(each.spine);
  return spines;
}

class ScheduleFileTest : public FileTest {
 protected:
  Result<Schedule> load_file(std::string_view text) {
    return load_schedule(folder_.write("s", text), fabric_);
  }
  Result<Schedule> load(std::initializer_list<std::string_view> lines) {
    return load_file(fmt::format("{}{}", schedule_header(false), fmt::join(lines, "\n")));
  }

  // On so few ToRs and spines, most stages touch some port twice.
  std::vector<ScheduleStep> random_steps(Random& random) const {
    std::vector<ScheduleStep> steps(200);
    Duration at{};
    for (ScheduleStep& step : steps) {
      step.at = at += 1us * random.between(0, 1);
      step.stage.blackout = random.chance(0.2);
      for (std::size_t left = random.below(12); left > 0; --left) {
        const TorId src(random.below(fabric_.tors));
        const TorId dst(random.below(fabric_.tors));
        step.stage.changes.push_back({SpineId(48 + random.below(2)), src, src == dst ? kNoTor : dst});
      }
    }
    return steps;
  }

  Fabric fabric_{.tors = 6};
};

TEST_F(ScheduleFileTest, FollowsBothHalvesOfADuplexLink) {
  fabric_.demand_aware.duplex = true;
  const auto then = [&](std::string_view line) {
    return load({R"({"at_us": 0, "spine": 48, "connect": [[3, 5]]})",
                 R"({"at_us": 1, "spine": 48, "connect": [[4, 3]]})", line});
  };
  EXPECT_TRUE(then(R"({"at_us": 2, "spine": 48, "disconnect": [[3, 4]]})"));
  EXPECT_FALSE(then(R"({"at_us": 2, "spine": 48, "disconnect": [[3, 5]]})"));
}

TEST_F(ScheduleFileTest, LinesAtOneTimeMakeOneStepWithDisconnectsFirst) {
  const Schedule schedule = must(load({R"({"at_us": 0, "spine": 48, "connect": [[0, 5], [5, 0]]})",
                                       R"({"at_us": 250, "spine": 48, "connect": [[0, 3]]})",
                                       R"({"at_us": 250, "spine": 49, "connect": [[0, 3]]})",
                                       R"({"at_us": 250, "spine": 48, "disconnect": [[5, 0], [0, 5]]})"}));
  EXPECT_FALSE(schedule.staged);
  ASSERT_EQ(schedule.steps.size(), 2);
  EXPECT_EQ(schedule.steps[1].at, 250us);
  EXPECT_THAT(schedule.steps[1].stage.changes,
              ElementsAre(change(48, 5, {}), change(48, 0, {}), change(48, 0, 3), change(49, 0, 3)));
}

TEST_F(ScheduleFileTest, NamesEveryConflictByLine) {
  const std::string problems = refusal(
      load({R"({"at_us": 5, "spine": 48, "connect": [[0, 1]]})",
            R"({"at_us": 5, "spine": 48, "connect": [[0, 2], [3, 1], [4, 4]]})",
            R"({"at_us": 4, "spine": 48, "connect": []})", R"({"at_us": 6, "spine": 47, "connect": []})",
            R"({"at_us": 6, "spine": 48, "disconnect": [[0, 2]]})",
            R"({"at_us": 7, "spine": 48, "connect": [[2, 3]], "disconnect": [[2, 3]]})",
            R"({"at_us": 8, "spine": 48, "disconnect": [[0, 1], [0, 1]]})"}));
  EXPECT_THAT(problems, AllOf(HasSubstr("s:3: spine 48: ToR 0 cannot send to 2, as line 2 has it send to 1"),
                              HasSubstr("s:3: spine 48: ToR 1 cannot receive from 3, as line 2"),
                              HasSubstr("s:3: spine 48: ToR 4 cannot be joined to itself"),
                              HasSubstr("s:4: time goes back"),
                              HasSubstr("s:5: spine 47 is not demand-aware; those are 48 to 63"),
                              HasSubstr("s:6: spine 48: cannot disconnect [0, 2], as ToR 0 sends to 1"),
                              HasSubstr("s:7: spine 48: [2, 3] is both connected and disconnected"),
                              HasSubstr("s:8: spine 48: line 8 already disconnects ToR 0")));
}

TEST_F(ScheduleFileTest, NamesTheCauseOfAMalformedLine) {
  for (const auto& [line, cause] : std::initializer_list<std::pair<const char*, const char*>>{
           {R"({"at_us": 0, "spine": 48, "connect": [[0, 1)", "each line must be one whole JSON object"},
           {R"({"at_us": 0, "spine": 48, "conect": []})", "unknown key \"conect\""},
           {R"({"at_us": 0, "at_us": 1, "spine": 48})", "the key \"at_us\" stands twice"},
           {R"({"spine": 48, "connect": []})", "at_us is missing"},
           {R"({"at_us": 0, "connect": [[0, 1]]})", "spine is missing"},
           {R"({"at_us": 0.5, "spine": 48})", "at_us: \"0.5\" is not a whole number"},
           {R"({"at_us": 0, "spine": 48, "connect": [0, 1]})", "connect must be a list of [src, dst] pairs"},
           {R"({"at_us": 0, "spine": 48, "connect": [[0, 6]]})", "ToR: \"6\" is not between 0 and 5"},
           {R"({"at_us": 0, "spine": 48, "blackout": true})", "only a staged schedule"},
       }) {
    EXPECT_THAT(refusal(load({line})), HasSubstr(std::string("s:2: ") + cause));
  }
}

TEST_F(ScheduleFileTest, AShownWiringNamesEveryPortOfItsSpines) {
  const Schedule schedule =
      must(load_file(R"({"epoch": 9, "spines": [{"spine": 49, "committed": [[1, 4]]}]})"));
  ASSERT_EQ(schedule.steps.size(), 1);
  EXPECT_THAT(schedule.steps[0].stage.changes,
              ElementsAre(change(49, 0, {}), change(49, 1, 4), change(49, 2, {}), change(49, 3, {}),
                          change(49, 4, {}), change(49, 5, {})));
}

TEST_F(ScheduleFileTest, OnlyAShownWiringMayBeLongerThanALine) {
  const std::string padding(kMaxLineBytes, ' ');
  const Schedule schedule =
      must(load_file(R"({"spines": [{"spine": 49,)" + padding + R"("committed": [[1, 4]]}]})"));
  EXPECT_THAT(schedule.steps.at(0).stage.changes, testing::Contains(change(49, 1, 4)));
  EXPECT_THAT(refusal(load_file(R"({"version": 1)" + padding + "}")), HasSubstr("longer than 4 MiB"));
}

TEST_F(ScheduleFileTest, AStagedLineThatChangesNothingGivesNoChange) {
  const Schedule schedule = must(load_file(schedule_header(true) + R"(
      {"at_us": 0, "spine": 48, "connect": []}
      {"at_us": 1, "spine": 48, "blackout": true}
      {"at_us": 1, "spine": 48, "blackout": true}
      {"at_us": 1, "spine": 49, "blackout": true}
      {"at_us": 1, "spine": 49, "blackout": true, "connect": [[2, 3]]})"));
  ASSERT_EQ(schedule.steps.size(), 2);
  EXPECT_THAT(schedule.steps[0].stage.changes, ElementsAre());
  EXPECT_THAT(schedule.steps[0].only_named, ElementsAre(SpineId(48)));
  EXPECT_THAT(schedule.steps[1].stage.changes, ElementsAre(change(49, 2, 3)));
  EXPECT_THAT(schedule.steps[1].only_named, ElementsAre(SpineId(48)));
}

TEST_F(ScheduleFileTest, NamesTheCauseOfAWrongShownWiring) {
  for (const auto& [spines, cause] : std::initializer_list<std::pair<const char*, const char*>>{
           {R"({"spine": 48, "committed": null})", "no leader"},
           {R"({"spine": 48})", "needs the keys"},
           {R"({"spine": 4, "committed": []})", "not demand-aware"},
           {R"({"spine": 48, "committed": [[0, 1], [2, 1]]})", "[2, 1] shares a port"},
           {R"({"spine": 48, "committed": [[0, 1], [0, 2]]})", "[0, 2] shares a port"},
           {R"({"spine": 48, "committed": [[3, 3]]})", "joined to itself"},
           {R"({"spine": 48, "committed": []}, {"spine": 48, "committed": []})", "stands twice"},
           {R"({"spine": 48, "commit)", "one whole JSON object"},
       }) {
    EXPECT_THAT(refusal(load_file(fmt::format(R"({{"spines": [{}]}})", spines))), HasSubstr(cause));
  }
}

TEST_F(ScheduleFileTest, NeedsAHeaderOfAKnownVersion) {
  EXPECT_THAT(refusal(load_file("")), HasSubstr("s:1: the file is empty"));
  EXPECT_THAT(refusal(load_file(R"({"at_us": 0, "spine": 48})")),
              HasSubstr("s:1: the first line must be a header"));
  EXPECT_THAT(refusal(load_file(R"({"version": 2, "new": 1})")), HasSubstr("s:1: the file has version 2"));
}

TEST_F(ScheduleFileTest, StopsAfterAHundredProblems) {
  const std::string problems = refusal(load_file(
      schedule_header(false) + fmt::format("{}", fmt::join(std::vector<std::string>(500, "x"), "\n"))));
  EXPECT_THAT(problems, testing::EndsWith("s:101: too many problems; the rest was not checked"));
}

TEST_F(ScheduleFileTest, WritesOnlyTheNetEffectOfAStage) {
  ScheduleWriter writer(fabric_);
  writer.lines({0us, {{change(48, 2, 1), change(48, 4, 3)}}});
  // ToR 0 takes ToR 1 from ToR 2 in passing, and ends up displacing ToR 4.
  EXPECT_EQ(writer.lines({9us, {{change(48, 0, 1), change(48, 0, 3)}}}),
            R"({"at_us": 9, "stage": 2, "spine": 48, "connect": [[0, 3]], "disconnect": [[2, 1]]})"
            "\n");
}

TEST_F(ScheduleFileTest, RecordedStagesLoadBackWithTheSameEffect) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Random random(seed);
    const std::vector<ScheduleStep> steps = random_steps(random);
    ScheduleWriter writer(fabric_);
    std::string text = schedule_header(true);
    for (const ScheduleStep& step : steps) text += writer.lines(step);

    const Schedule loaded = must(load_file(text));
    ASSERT_TRUE(loaded.staged);
    ASSERT_EQ(loaded.steps.size(), steps.size());
    Wiring original(fabric_);
    Wiring replayed(fabric_);
    for (std::size_t index = 0; index < steps.size(); ++index) {
      const auto& [at, stage, only_named] = loaded.steps[index];
      for (const Change& each : steps[index].stage.changes) original.apply(each);
      for (const Change& each : stage.changes) replayed.apply(each);
      ASSERT_TRUE(replayed == original) << "seed " << seed << ", stage " << index;
      ASSERT_EQ(at, steps[index].at);
      ASSERT_EQ(stage.blackout, steps[index].stage.blackout);
      std::set<SpineId> named = spines_named(stage);
      named.insert(only_named.begin(), only_named.end());
      ASSERT_EQ(named, spines_named(steps[index].stage));
    }
  }
}

}  // namespace
}  // namespace heliostat
