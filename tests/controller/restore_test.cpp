// What a restore brings back, on every kind of equipment and however long ago the backup was taken.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/codec.h"
#include "base/random.h"
#include "control/controller/requests/request_checks.h"
#include "controller/saved_log.h"
#include "fabric/fabric_file.h"

namespace heliostat {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Drain kSpine3{.spine = SpineId(3)};

// 16 ToRs, with demand-aware spines 2 and 3.
Fabric fabric_with(std::string_view equipment) {
  const std::string text = fmt::format(
      "tors = 16\nstatic.spines = 2\nrotor.spines = 0\n[demand_aware]\nspines = 2\n{}", equipment);
  return parse_fabric(text, "f.toml").value();
}

Backup as_of_0_7(Backup backup) {
  backup.scheduled.clear();
  backup.trail = {};
  std::string bytes = encode_backup(backup, 5);
  bytes.resize(bytes.size() - encode(backup.scheduled).size());
  return decode_backup(bytes).value();
}

void reserve_in(SavedLog& log, const std::string& job, const std::vector<Circuit>& circuits) {
  const RequestId id = log.announce(Reserve{job});
  log.commit(ReservationEntry{id, {.standing = {{.job = job, .request = id, .circuits = circuits}}}});
}

// It comes due, and no stage carries it.
void begin_step(SavedLog& log, const Change& change) {
  const RequestId id = log.announce(ApplySchedule{{.steps = {{}}}});
  log.commit(ScheduleEntry{.request = id, .schedule = {.steps = {{.stage = {{change}}}}}});
  log.commit(TargetEntry{{id, 0}, {change}});
}

// Asks for a circuit in some way that a leader would allow, or lights it as planning would. Nothing makes way
// for what is asked for, so much of it waits for a port or a fibre.
void ask_at_random(Random& random, const Site& site, SavedLog& log) {
  const TorId src(random.below(16));
  const Circuit circuit{SpineId(2), src, TorId((src.value + 1 + random.below(15)) % 16)};
  const CommittedState& state = log.state();
  PathCounts counts(site);
  OperatorRequest request{.body = SetPins{{circuit}}};
  const SetPins link = with_whole_links(site.fabric, {.pin = {circuit}});
  const Checked<Entry> entry = steering_entry(site, counts, state, Time(), request);
  if (!entry || !check_equipment(site, state, *entry) || state.is_locked(circuit)) return;
  const Change change{circuit.spine, circuit.src, circuit.dst};
  if (random.chance(0.1)) return log.commit(SettingEntry{log.announce(link), link});
  if (random.chance(0.1)) return reserve_in(log, fmt::format("job{}", src), link.pin);
  if (random.chance(0.05)) return begin_step(log, change);
  const Stage stage =
      site.fabric.demand_aware.duplex ? with_whole_links(state.wiring(), {{change}}) : Stage{{change}};
  Wiring after = state.wiring();
  for (const Change& each : stage.changes) after.apply(each);
  if (misfits_in(site, after).empty()) log.commit(StageEntry{.stage = stage});
}

TEST(Restores, EveryBackupRestoresOnAnyEquipmentAndNamesWhatItLeavesOut) {
  const std::array kinds{fabric_with(""), fabric_with("duplex = true"), fabric_with("ports = 4"),
                         fabric_with("ports = 8\nduplex = true"), fabric_with("ports = 8\ncabling = 'pods'")};
  std::size_t overfull = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const Fabric& own = kinds[seed % kinds.size()];
    const Site site(own, {.tors = 16, .hosts = 2, .collectors = 2});
    SavedLog lost(1, 1, own);
    for (std::uint64_t left = random.below(40); left > 0; --left) ask_at_random(random, site, lost);
    const Backup backup = seed % 2 == 0 ? lost.backup() : as_of_0_7(lost.backup());
    for (const Fabric& kind : kinds) {
      SavedLog next(2, 1, kind);
      const auto notes = next.restore(backup);
      ASSERT_TRUE(notes) << notes.error().message;
      const bool whole =
          port_table(next.state().wiring()) == backup.ports && next.state().locked() == lost.state().locked();
      EXPECT_EQ(notes->empty(), whole);
      for (const Circuit& locked : next.state().locked()) EXPECT_TRUE(next.state().wiring().has(locked));
      if (&kind != &own) continue;
      overfull += whole ? 0 : 1;
      EXPECT_EQ(next.state().locked(), lost.state().locked());
      for (const Circuit& asked : backup.scheduled) EXPECT_TRUE(next.state().wiring().has(asked));
    }
  }
  EXPECT_GT(overfull, 0);
}

TEST(Restores, ALinkWhoseDisconnectWaitedDoesNotComeBack) {
  const Fabric duplex = fabric_with("duplex = true");
  SavedLog lost(1, 1, duplex);
  lost.commit(StageEntry{.stage = {{{SpineId(2), TorId(0), TorId(3)}, {SpineId(2), TorId(3), TorId(0)}}}});
  begin_step(lost, {SpineId(2), TorId(0), kNoTor});
  Backup with_one_half = as_of_0_7(lost.backup());
  with_one_half.ports[0][3] = TorId(0);
  for (const Backup& backup : {lost.backup(), with_one_half}) {
    SavedLog next(2, 1, duplex);
    ASSERT_TRUE(next.restore(backup));
    EXPECT_THAT(next.state().wiring().circuits(), IsEmpty());
  }
}

TEST(Restores, NameTheCircuitsOfAWaitingDrainAndThePinsAndJobsThatEnd) {
  SavedLog log(1);
  log.commit(StageEntry{.stage = {{{SpineId(3), TorId(4), TorId(5)}}}});
  log.drain(kSpine3);
  const Backup backup = log.backup();
  log.pin();
  reserve_in(log, "train", {{SpineId(2), TorId(6), TorId(7)}});
  EXPECT_THAT(log.restore(backup).value(),
              ElementsAre(HasSubstr("ToR 0 to ToR 1 on spine 2"), HasSubstr("train"),
                          HasSubstr("restore again before the next backup: ToR 4 to ToR 5 on spine 3")));
  const Reservation* job = log.state().reservations().find("train");
  ASSERT_NE(job, nullptr);
  EXPECT_THAT(job->ended, HasSubstr("restored"));
}

TEST(Restores, NameAJobThatIsSetBackAndAPauseThatEnds) {
  SavedLog log(1);
  reserve_in(log, "train", {{SpineId(2), TorId(6), TorId(7)}});
  const Backup backup = log.backup();
  reserve_in(log, "train", {{SpineId(2), TorId(4), TorId(5)}});
  log.pause();
  EXPECT_THAT(log.restore(backup).value(), ElementsAre(HasSubstr("train"), "planning is resumed"));
}

TEST(Restores, DrainsThatAGrowthHasMadeUnsafeAreLeftOutAndNamed) {
  SavedLog lost(1);
  lost.pin();
  for (const int spine : {0, 1, 3}) lost.drain({.spine = SpineId(spine)});
  Fabric larger = tiny_fabric();
  larger.tors = 10;
  SavedLog next(2, 1, larger);
  EXPECT_THAT(next.restore(lost.backup()).value(), Contains(HasSubstr("no path: spine 0, spine 1")));
  EXPECT_THAT(next.facts().drains.parts, ElementsAre(kSpine3));
  EXPECT_THAT(next.facts().pins, ElementsAre(kPin));
}

TEST(Restores, ARackThatANewLogBroughtInStaysInHoweverLongTheOldHistory) {
  const Drain rack{.tor = TorId(6)};
  SavedLog lost(1);
  SavedLog next(2);
  for (SavedLog* log : {&lost, &next}) log->commit(DrainEntry{.change = {rack, true}});
  for (int request = 0; request < 600; ++request) lost.pause();
  next.drain(rack, false);
  ASSERT_TRUE(next.restore(lost.backup()));
  EXPECT_THAT(next.facts().drains.parts, IsEmpty());
}

TEST(Restores, RacksThatWereBroughtInStayIn) {
  const DrainEntry absent{.change = {{.tor = TorId(6)}, true, TorId(7)}};
  const Drain still_absent{.tor = TorId(7)};
  SavedLog log(1);
  log.commit(absent);
  const Backup first = log.backup();
  log.drain({.tor = TorId(6)}, false);
  for (const int requests : {0, 600}) {
    for (int request = 0; request < requests; ++request) log.pause();
    SavedLog next(2);
    next.commit(absent);
    ASSERT_TRUE(next.restore(log.backup()));
    EXPECT_THAT(next.facts().drains.parts, ElementsAre(still_absent));
    ASSERT_TRUE(log.restore(first));
    EXPECT_THAT(log.facts().drains.parts, ElementsAre(still_absent));
  }
  EXPECT_THAT(SavedLog(3).restore(first).value(), Contains(HasSubstr("come back: ToR 6, ToR 7")));
}

TEST(Restores, AMuchLaterBackupEndsADrainAndContinuesTheHistory) {
  for (const int requests_before : {0, 600}) {
    for (const bool asked_since : {false, true}) {
      SCOPED_TRACE(fmt::format("{} {}", requests_before, asked_since));
      SavedLog lost(1);
      SavedLog put_back(1);
      for (SavedLog* log : {&lost, &put_back}) {
        log->lead();
        if (!asked_since) log->drain(kSpine3);
        for (int request = 0; request < requests_before; ++request) log->pause();
        if (asked_since) log->drain(kSpine3);
      }
      lost.drain(kSpine3, false);
      RequestId last;
      for (int request = 0; request < 600; ++request) last = lost.pause();
      put_back.lead();
      if (asked_since) put_back.pause(RequestId(1));
      ASSERT_TRUE(put_back.restore(lost.backup()));
      EXPECT_THAT(put_back.facts().drains.parts, IsEmpty());
      const std::vector<StoredRequest>& history = put_back.facts().history.records;
      EXPECT_EQ(history[history.size() - (asked_since ? 3 : 2)].request, last);
    }
  }
}

TEST(Restores, RenewalsPushOutNeitherOtherIdsNorWhatALogHasHad) {
  for (const bool upgraded_since : {false, true}) {
    SavedLog log(1);
    if (!upgraded_since) log.lead();
    const RequestId early = log.pause();
    log.drain(kSpine3);
    log.renew();
    const Backup nightly = log.backup();
    log.lead();
    log.drain(kSpine3, false);
    for (int request = 0; request < 600; ++request) log.pause();
    for (int renewal = 0; renewal < 266'000; ++renewal) log.renew();
    EXPECT_TRUE(log.state().remembers(early));
    EXPECT_TRUE(check_replacement(nightly, log.backup()));
    ASSERT_TRUE(log.restore(nightly));
    EXPECT_THAT(log.facts().drains.parts, IsEmpty());
  }
}

TEST(Restores, ALogThatLacksOnlyRenewalsDoesNotPassForTheOneThatHadThem) {
  SavedLog lost(1);
  SavedLog put_back(1);
  for (SavedLog* log : {&lost, &put_back}) {
    log->lead();
    log->pin();
  }
  const RequestId renewal = lost.renew();
  EXPECT_FALSE(lost.restore(put_back.backup(), false));
  put_back.lead();
  put_back.pause(RequestId(1));
  EXPECT_FALSE(check_replacement(lost.backup(), put_back.backup()));
  ASSERT_TRUE(put_back.restore(lost.backup()));
  CommittedState reopened(put_back.state().fabric());
  ASSERT_TRUE(restore_snapshot(encode_snapshot(put_back.state()), {}, reopened));
  EXPECT_TRUE(reopened.remembers(renewal));
  EXPECT_TRUE(follows(back_up(reopened, {}), lost.backup()));
}

TEST(Restores, ALogThatWasPutBackNeverOutgrowsWhatItLost) {
  SavedLog lost(1);
  SavedLog put_back(1);
  lost.lead();
  lost.pin();
  put_back.pause(RequestId(1));
  put_back.lead();
  for (int request = 2; request < 260'000; ++request) put_back.pause(RequestId(request));
  EXPECT_FALSE(check_replacement(lost.backup(), put_back.backup()));
  EXPECT_FALSE(check_replacement(as_of_0_7(lost.backup()), put_back.backup()));
  // Bug 2805: a repeat of the first request would now act again.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(put_back.state().remembers(RequestId(1))), "remembers");
}

TEST(Restores, OutgrownDrainsAreLeftOutBesideARackThatIsAbsent) {
  const Drain rack{.tor = TorId(9)};
  SavedLog lost(1);
  for (const int spine : {0, 1}) lost.drain({.spine = SpineId(spine)});
  Fabric larger = tiny_fabric();
  larger.tors = 10;
  SavedLog next(2, 1, larger);
  next.commit(DrainEntry{.change = {rack, true}});
  const auto notes = next.restore(lost.backup(), false);
  ASSERT_TRUE(notes) << notes.error().message;
  EXPECT_THAT(*notes, ElementsAre(HasSubstr("no path: spine 0, spine 1"), HasSubstr("stay drained: ToR 9")));
  EXPECT_THAT(next.facts().drains.parts, ElementsAre(rack));
}

TEST(Restores, ALaterUndrainEndsAnyDrainFromBeforeTheBackupsHistory) {
  SavedLog lost(1);
  lost.drain(kSpine3);
  for (int request = 0; request < 600; ++request) lost.pause();
  for (const bool undrained : {false, true}) {
    SavedLog next(2);
    if (undrained) next.drain(kSpine3);
    if (undrained) next.drain(kSpine3, false);
    ASSERT_TRUE(next.restore(lost.backup()));
    EXPECT_NE(next.facts().drains.has(kSpine3), undrained);
  }
}

TEST(Restores, ACloneTakesItsParentsFirstBackupAndNoOtherClusters) {
  SavedLog clone(2, 2);
  for (const int cluster : {1, 2})
    clone.commit(KeyringEntry{.start = Keyring{.cluster = ClusterId(cluster)}});
  SavedLog parent(1, 1);
  EXPECT_TRUE(clone.restore(parent.backup()));
  EXPECT_FALSE(clone.restore(SavedLog(3, 3).backup()));
  parent.pin();
  EXPECT_FALSE(clone.restore(parent.backup()));
}

// Bug 3010. A snapshot of 0.7.0 kept only the clone's own name.
TEST(Restores, SoDoesACloneThatHasLostItsParentsName) {
  SavedLog clone(2, 2);
  clone.commit(KeyringEntry{.start = Keyring{.cluster = ClusterId(2)}});
  const bool taken = clone.restore(SavedLog(1, 1).backup()).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(taken), "taken");
}

}  // namespace
}  // namespace heliostat
