#include "drivers/gnmi/ocs_session.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum PortStatus;

// The test plays a device with four ToRs.
class Session : public testing::Test {
 protected:
  static constexpr TorId kSrc{0};
  static constexpr int kNone = -1;
  static constexpr PortReport kLit{kSrc, true};
  static constexpr PortReport kLost{kSrc, false};

  static TorId tor(int id) { return id == kNone ? kNoTor : TorId(id); }
  DeviceNews start() {
    session_.emplace(settings_, config_, state_);
    return poll();
  }
  void start_lit_to(int dst) {
    config_[kSrc] = {{tor(dst)}, false};
    state_[kSrc] = {{tor(dst)}, kTuned, kDark};
    start();
  }
  Result<> hear(PortStatus status, int peer) {
    return session_->take(now_, {.peers = {{kSrc, {tor(peer)}}}, .statuses = {{{kSrc, false}, status}}});
  }
  std::vector<PortReport> say(PortStatus status, int peer) {
    EXPECT_TRUE(hear(status, peer));
    return poll().ports;
  }
  // The next Set, such as "-0>1 open0 +0>2".
  std::string sent() {
    const ConfigChanges changes = session_->next_set(now_);
    std::vector<std::string> words;
    words.reserve(changes.disconnect.size() + changes.block.size() + changes.connect.size());
    for (const auto& [src, peer] : changes.disconnect) words.push_back(fmt::format("-{}>{}", src, peer.tor));
    for (const auto& [src, blocked] : changes.block)
      words.push_back(fmt::format("{}{}", blocked ? "block" : "open", src));
    for (const auto& [src, dst] : changes.connect) words.push_back(fmt::format("+{}>{}", src, dst));
    return fmt::to_string(fmt::join(words, " "));
  }
  std::string set(int dst, bool blocked = false, TorId src = kSrc) {
    session_->apply(std::array{PortSetting{src, tor(dst), blocked}});
    return sent();
  }
  void read_config(Duration lag = 0s) {
    EXPECT_TRUE(session_->take_config(now_, {config_, now_, now_ - lag}));
  }
  // The last Set ends with an error, and may still land for so long.
  void fail(Duration lands_within) {
    session_->set_sent(now_);
    session_->set_failed(now_, now_ + lands_within);
    session_->set_done(now_);
  }
  DeviceNews poll() {
    DeviceNews news;
    session_->poll(now_, news);
    return news;
  }

  SessionSettings settings_{.dark = 10ms, .grace = 20ms, .patience = 5s};
  DeviceConfig config_{4, PortConfig{.blocked = false}};
  DeviceState state_{4, PortState{{}, kDark, kDark}};
  std::optional<OcsSession> session_;
  Time now_{1h};
};

TEST_F(Session, GathersForItsCallerOnlyWhileAnswersWaitForTheMirrors) {
  settings_.shortest_move = 10ms;
  start();
  const auto gathers_after = [&](int src, int dst, Duration taken) {
    set(dst, false, TorId(src));
    session_->set_sent(now_);
    session_->set_done(now_ += taken);
    return poll().gathers;
  };
  EXPECT_FALSE(poll().gathers);
  EXPECT_TRUE(gathers_after(0, 1, 12ms));
  say(kTuned, 1);
  EXPECT_TRUE(gathers_after(0, kNone, 1ms));
  EXPECT_FALSE(gathers_after(2, 3, 1ms));
}

TEST_F(Session, APreparedMirrorIsUnblockedWithoutAWait) {
  start();
  EXPECT_EQ(set(1, true), "block0 +0>1");
  EXPECT_EQ(set(1), "open0");
  EXPECT_THAT(say(kTuned, 1), ElementsAre(kLit));
  EXPECT_EQ(set(2), "-0>1 block0 +0>2");
  EXPECT_THAT(say(kTuning, 2), IsEmpty());
  EXPECT_EQ(sent(), "open0");
  EXPECT_THAT(say(kTuned, 2), ElementsAre(kLit));
}

TEST_F(Session, OnlyWhatLightWaitsForIsDueAtOnce) {
  start();
  set(1, true);
  session_->set_sent(now_);
  session_->set_done(now_);
  EXPECT_EQ(session_->set_due(), kNever);
  session_->apply(std::array{PortSetting{kSrc, TorId(1)}});
  EXPECT_EQ(session_->set_due(), now_ + 2ms);

  now_ += 9ms;  // The mirror has nearly turned.
  session_->set_sent(now_);
  session_->set_done(now_);
  EXPECT_LE(session_->set_due(), now_);
  EXPECT_EQ(sent(), "open0");

  session_->apply(std::array{PortSetting{kSrc, kNoTor}});
  DeviceNews news;
  EXPECT_EQ(session_->poll(now_, news), now_ + 2ms);
  session_->apply(std::array{PortSetting{TorId(2), TorId(3)}});
  EXPECT_LE(session_->set_due(), now_);
}

TEST_F(Session, ADeviceThatCannotBlockWaitsForTheCommit) {
  settings_.can_block = false;
  start();
  EXPECT_EQ(set(1, true), "");
  EXPECT_EQ(set(1), "+0>1");
  say(kTuned, 1);
  EXPECT_EQ(set(2), "-0>1");
  say(kDark, kNone);
  EXPECT_EQ(sent(), "+0>2");
}

TEST_F(Session, ALateWordOnAnEarlierMoveToTheSamePeerDoesNotCount) {
  start();
  EXPECT_EQ(set(1), "+0>1");
  EXPECT_EQ(set(2), "");
  EXPECT_EQ(set(1), "");
  EXPECT_THAT(say(kTuning, 1), IsEmpty());
  EXPECT_EQ(sent(), "-0>1");
  EXPECT_THAT(say(kTuned, 1), IsEmpty());
  EXPECT_EQ(sent(), "");
  EXPECT_THAT(say(kDark, kNone), IsEmpty());
  EXPECT_EQ(sent(), "+0>1");
  EXPECT_THAT(say(kTuned, 1), ElementsAre(kLit));
}

TEST_F(Session, AReceiverIsNotGivenAwayWhileItsSenderWaits) {
  start();
  set(1);
  EXPECT_EQ(set(kNone), "");
  EXPECT_EQ(set(1, false, TorId(2)), "");
  say(kTuning, 1);
  EXPECT_EQ(sent(), "-0>1 +2>1");
}

TEST_F(Session, ABlockMustShowBeforeThePortIsOpenedAgain) {
  start_lit_to(1);
  EXPECT_EQ(set(1, true), "block0");
  EXPECT_EQ(set(1), "");
  EXPECT_THAT(say(kTuned, 1), IsEmpty());
  say(kDark, 1);
  EXPECT_EQ(sent(), "open0");
  EXPECT_THAT(say(kTuned, 1), ElementsAre(kLit));
}

TEST_F(Session, APeerThatChangesBeforeTheStatusDoesIsNotTuned) {
  start_lit_to(1);
  set(2);
  EXPECT_THAT(say(kTuned, 2), IsEmpty());
  EXPECT_EQ(sent(), "");
  EXPECT_THAT(say(kDark, 2), IsEmpty());
  EXPECT_EQ(sent(), "open0");
  EXPECT_THAT(say(kTuned, 2), ElementsAre(kLit));
}

TEST_F(Session, AMoveThatFailsIsMadeAgainInTwoSets) {
  start();
  set(1);
  say(kTuning, 1);
  EXPECT_THAT(say(kDark, 1), ElementsAre(kLost));
  EXPECT_EQ(set(1), "-0>1");
  say(kDark, kNone);
  EXPECT_EQ(sent(), "open0 +0>1");
}

TEST_F(Session, AMoveWithNoResultFailsOnceTheStateIsKnownToBeCurrent) {
  start();
  set(1);
  now_ += 4999ms;
  EXPECT_THAT(say(kDark, kNone), IsEmpty());
  now_ += 1ms;
  EXPECT_THAT(poll().ports, IsEmpty());
  ASSERT_TRUE(session_->take(now_, {}));
  EXPECT_THAT(poll().ports, ElementsAre(kLost));
}

TEST_F(Session, AMoveOnADeviceThatSamplesHasThreeSamplesMore) {
  start();
  session_->set_sample_period(60s);
  session_->set_sample_period(10s);
  set(1);
  now_ += 34s;
  EXPECT_THAT(say(kDark, kNone), IsEmpty());
  now_ += 1s;
  EXPECT_THAT(say(kDark, kNone), ElementsAre(kLost));
}

TEST_F(Session, ALateWordOnAMoveThatWasGivenUpDoesNotCountForTheNext) {
  for (const int next : {1, 2}) {
    start();
    set(1);
    now_ += settings_.patience;
    EXPECT_THAT(say(kDark, kNone), ElementsAre(kLost));
    EXPECT_EQ(set(next), "-0>1");
    EXPECT_EQ(sent(), "");
    EXPECT_THAT(say(kTuned, 1), IsEmpty());
    EXPECT_THAT(say(kDark, kNone), IsEmpty());
    EXPECT_EQ(sent(), "");

    now_ += settings_.patience;
    EXPECT_EQ(sent(), "") << "the state is not known to be current";
    ASSERT_TRUE(session_->take(now_, {}));
    EXPECT_EQ(sent(), fmt::format("open0 +0>{}", next));
    EXPECT_THAT(say(kTuned, next), ElementsAre(kLit));
  }
}

TEST_F(Session, APortIsClearingUntilItsLightHasBeenShownToEnd) {
  start_lit_to(1);
  EXPECT_THAT(poll().clearing, IsEmpty());
  EXPECT_EQ(set(kNone), "-0>1");
  say(kTuned, kNone);
  EXPECT_THAT(poll().clearing, ElementsAre(kSrc));
  ASSERT_TRUE(hear(kDark, kNone));
  EXPECT_TRUE(session_->has_news());
  EXPECT_THAT(poll().clearing, IsEmpty());
}

TEST_F(Session, APortThatTheDeviceDoesNotListHasFailed) {
  state_[TorId(2)].receive_status = kAbsent;
  start_lit_to(1);
  ASSERT_TRUE(hear(kAbsent, kNone));
  EXPECT_THAT(*poll().failed, ElementsAre(SwitchPort{kSrc, false}, SwitchPort{TorId(2), true}));
}

TEST_F(Session, ARefusedSetIsTriedInHalvesUntilThePortAtFaultIsAlone) {
  start_lit_to(1);
  const auto answer = [&](bool refuses) {
    session_->set_sent(now_);
    const std::optional<TorId> blamed = refuses ? session_->set_failed(now_, now_) : std::nullopt;
    session_->set_done(now_);
    if (refuses) read_config();
    return blamed;
  };
  session_->apply(std::array{PortSetting{kSrc, kNoTor}, PortSetting{TorId(2), TorId(3)},
                             PortSetting{TorId(3), TorId(1)}});
  EXPECT_EQ(sent(), "-0>1 +2>3 +3>1");
  EXPECT_FALSE(answer(true));
  EXPECT_EQ(sent(), "-0>1");
  answer(false);
  config_[kSrc].peer = {};
  EXPECT_EQ(sent(), "+2>3 +3>1");
  EXPECT_FALSE(answer(true));
  EXPECT_EQ(sent(), "+2>3");
  EXPECT_EQ(answer(true), TorId(2));
  EXPECT_THAT(*poll().failed, ElementsAre(SwitchPort{TorId(2), false}));
  EXPECT_EQ(sent(), "+3>1");
  answer(false);
  say(kDark, kNone);
  EXPECT_EQ(sent(), "");

  now_ += settings_.patience;
  ASSERT_TRUE(session_->take(now_, {}));
  EXPECT_THAT(*poll().failed, IsEmpty());
  EXPECT_EQ(sent(), "+2>3");
}

TEST_F(Session, ASetThatMayYetLandHoldsItsPortsAndTheirReceiversAndNoOthers) {
  start_lit_to(1);
  session_->apply(std::array{PortSetting{kSrc, TorId(2)}, PortSetting{TorId(1), TorId(3)}});
  EXPECT_EQ(sent(), "-0>1 block0 +0>2 +1>3");
  fail(1s);
  read_config();
  EXPECT_EQ(session_->reading_due(), now_ + 1s);
  EXPECT_EQ(set(1, false, TorId(2)), "");
  EXPECT_EQ(set(0, false, TorId(3)), "+3>0");
  ASSERT_TRUE(
      session_->take(now_, {.peers = {{TorId(3), {kSrc}}}, .statuses = {{{TorId(3), false}, kTuned}}}));
  now_ += 1s;
  EXPECT_EQ(poll().silent_since, kNever);
  read_config(1ms);
  EXPECT_EQ(sent(), "") << "that reading is too old";
  read_config();
  EXPECT_EQ(sent(), "-0>1 block0 +0>2");
  EXPECT_THAT((std::array{sent(), sent()}), testing::UnorderedElementsAre("+1>3", "+2>1"));
}

TEST_F(Session, AFailedSetThatHasLandedCountsAtOnce) {
  start();
  set(1);
  fail(1s);
  config_[kSrc].peer = {TorId(1)};
  read_config();
  EXPECT_EQ(session_->reading_due(), kNever);
  EXPECT_EQ(sent(), "");
  EXPECT_THAT(say(kTuned, 1), ElementsAre(kLit));
}

TEST_F(Session, ACrossConnectThatAFailedSetMadeWithoutItsBlockIsRemovedAndThePortRests) {
  start_lit_to(1);
  EXPECT_EQ(set(2), "-0>1 block0 +0>2");
  fail(0s);
  config_[kSrc].peer = {TorId(2)};
  read_config();
  EXPECT_THAT(say(kTuned, 2), IsEmpty());
  EXPECT_EQ(sent(), "-0>2");
  say(kDark, kNone);
  EXPECT_EQ(sent(), "");
}

TEST_F(Session, ABlockThatAFailedSetMayHaveChangedIsWrittenAgainIfTheReadingLacksIt) {
  config_[kSrc].blocked = true;
  start();
  EXPECT_EQ(set(1), "open0 +0>1");
  fail(0s);
  config_[kSrc].blocked.reset();
  read_config();
  now_ += settings_.patience;
  ASSERT_TRUE(session_->take(now_, {}));
  EXPECT_EQ(set(2, true), "block0 +0>2");
}

TEST_F(Session, TheTimeThatASetIsUnansweredMakesNoMoveOverdue) {
  start_lit_to(1);
  set(2);
  session_->set_sent(now_);
  now_ += 2 * settings_.patience;
  EXPECT_TRUE(session_->take(now_, {}));
}

TEST_F(Session, ACrossConnectWithAnotherNameIsDeletedByThatName) {
  config_[kSrc] = {.peer = {TorId(1)}, .blocked = false, .path = "/theirs"};
  state_[kSrc] = {{TorId(1)}, kTuned, kDark};
  start();
  session_->apply(std::array{PortSetting{kSrc, TorId(2)}});
  EXPECT_TRUE(session_->next_set(now_).empty());
  read_config();
  const ConfigChanges changes = session_->next_set(now_);
  EXPECT_THAT(changes.evict, ElementsAre("/theirs"));
  EXPECT_THAT(changes.disconnect, IsEmpty());
  say(kDark, 2);
  EXPECT_EQ(set(kNone), "-0>2");
}

TEST_F(Session, ANameThatMayHaveBeenGivenToAnotherCrossConnectIsNotDeleted) {
  config_[kSrc] = {.peer = {TorId(1)}, .blocked = false, .path = "/theirs"};
  config_[TorId(2)].fed_by = "/test";
  state_[kSrc] = {{TorId(1)}, kTuned, kDark};
  start();
  session_->apply(std::array{PortSetting{kSrc, kNoTor}, PortSetting{TorId(3), TorId(2)}});
  EXPECT_TRUE(session_->next_set(now_).empty());
  EXPECT_LE(session_->reading_due(), now_);
  config_[kSrc].path = "/renamed";
  config_[TorId(2)].fed_by.clear();
  read_config();
  const ConfigChanges changes = session_->next_set(now_);
  EXPECT_THAT(changes.evict, ElementsAre("/renamed"));
  EXPECT_THAT(changes.connect, ElementsAre(std::pair{TorId(3), TorId(2)}));
  EXPECT_FALSE(poll().failed);
}

TEST_F(Session, ASetHasNoMorePortsThanFitInAMessage) {
  settings_.most_in_set = 1;
  start();
  session_->apply(std::array{PortSetting{kSrc, TorId(1)}, PortSetting{TorId(1), TorId(2)},
                             PortSetting{TorId(2), TorId(3)}});
  for (const char* next : {"+0>1", "+1>2", "+2>3"}) {
    EXPECT_EQ(sent(), next);
    session_->set_sent(now_);
    session_->set_done(now_);
  }
}

TEST_F(Session, APortThatNeverGoesDarkHasFailedAndIsNeverOpened) {
  start_lit_to(1);
  set(2);
  config_[kSrc] = {{TorId(2)}, true};
  for (int round = 0; round < 3; ++round) {
    now_ += settings_.patience;
    ASSERT_TRUE(hear(kTuned, 2));
    read_config();
    const DeviceNews news = poll();
    EXPECT_THAT(*news.failed, ElementsAre(SwitchPort{kSrc, false}));
    EXPECT_THAT(news.clearing, ElementsAre(kSrc));
    EXPECT_THAT(news.ports, IsEmpty());
    EXPECT_EQ(sent(), "");
  }
}

TEST_F(Session, AMoveThatTheDeviceHasAnsweredAndLeftOutIsMadeAgain) {
  start_lit_to(1);
  EXPECT_EQ(set(2), "-0>1 block0 +0>2");
  for (const char* next : {"", "-0>1 block0 +0>2"}) {
    now_ += settings_.patience;
    ASSERT_TRUE(session_->take(now_, {}));
    read_config();
    EXPECT_EQ(sent(), next);
  }
}

TEST_F(Session, ReadsBackCircuitsAndFailuresAndNoticesALoss) {
  config_[kSrc].peer = {TorId(2)};
  state_[kSrc] = {{TorId(2)}, kTuned, kDark};
  state_[TorId(1)].receive_status = kFailed;
  const DeviceNews news = start();
  EXPECT_THAT(*news.contents, ElementsAre(PortSetting{kSrc, TorId(2)}));
  EXPECT_THAT(*news.failed, ElementsAre(SwitchPort{TorId(1), true}));
  EXPECT_THAT(news.ports, IsEmpty());
  EXPECT_THAT(say(kTuned, kNone), ElementsAre(kLost));
}

TEST_F(Session, DoesNotAdoptWhatTheConfigurationHasLeft) {
  config_[kSrc].peer = {TorId(3)};
  state_[kSrc] = {{TorId(2)}, kTuned, kDark};
  config_[TorId(1)] = {{TorId(0)}, true};
  state_[TorId(1)] = {{TorId(0)}, kTuned, kDark};
  EXPECT_THAT(*start().contents,
              ElementsAre(PortSetting{kSrc, TorId(3), true}, PortSetting{TorId(1), TorId(0), true}));
  EXPECT_EQ(set(2), "");
  EXPECT_THAT(say(kTuned, 2), IsEmpty());
}

TEST_F(Session, AMoveThatItDidNotAskForOrALostTableEndsIt) {
  start_lit_to(1);
  EXPECT_THAT(hear(kTuning, 2).error().message, HasSubstr("unasked"));
  EXPECT_FALSE(session_->take(now_, {.all_gone = true}));
}

TEST_F(Session, ADeviceIsSilentWhileASetOrAMoveIsOverdue) {
  start();
  const Time began = now_;
  set(1);
  session_->set_sent(now_);
  now_ += 19ms;
  EXPECT_EQ(poll().silent_since, kNever);
  now_ += 1ms;
  EXPECT_EQ(poll().silent_since, began);
  session_->set_done(now_);
  EXPECT_EQ(poll().silent_since, kNever);
  now_ += 10ms;
  EXPECT_EQ(poll().silent_since, began + 10ms);
  say(kTuned, 1);
  EXPECT_EQ(poll().silent_since, kNever);
}

TEST_F(Session, OneLateMoveDoesNotKeepADeviceSilentWhoseStateIsCurrent) {
  start();
  set(1);
  now_ += 1s;
  EXPECT_NE(poll().silent_since, kNever);
  ASSERT_TRUE(session_->take(now_, {}));
  now_ += 1s;
  EXPECT_EQ(poll().silent_since, kNever);
}

TEST_F(Session, ADeviceThatAlwaysTakesASecondIsNotSilent) {
  start();
  for (int move = 0; move < 20; ++move) {
    set(move % 2 == 0 ? 1 : kNone);
    now_ += 1s;
    EXPECT_TRUE(poll().silent_since == kNever || move == 0) << move;
    say(move % 2 == 0 ? kTuned : kDark, move % 2 == 0 ? 1 : kNone);
  }
}

class SessionWithOutputs : public Session {
 protected:
  static constexpr SwitchPort kOutput{TorId(1), true};

  SessionWithOutputs() { settings_.outputs_show_light = true; }
  std::vector<PortReport> output_says(PortStatus status, int source = kNone) {
    EXPECT_TRUE(
        session_->take(now_, {.statuses = {{kOutput, status}}, .sources = {{kOutput.tor, tor(source)}}}));
    return poll().ports;
  }
};

TEST_F(SessionWithOutputs, ACircuitIsLitOnlyWhileBothOfItsPortsSaySo) {
  start();
  set(1);
  EXPECT_THAT(say(kTuned, 1), IsEmpty());
  EXPECT_THAT(output_says(kTuned, 3), IsEmpty()) << "that is of an earlier circuit";
  EXPECT_THAT(output_says(kTuning, 0), IsEmpty());
  EXPECT_THAT(output_says(kTuned, 0), ElementsAre(kLit));
  EXPECT_THAT(output_says(kDark, 0), ElementsAre(kLost));
}

TEST_F(SessionWithOutputs, AnOutputThatStaysDarkCountsAsFailedForAWhile) {
  start();
  set(1);
  say(kTuned, 1);
  ASSERT_TRUE(session_->take(now_ += settings_.patience, {}));
  EXPECT_THAT(poll().failed, testing::Optional(ElementsAre(kOutput)));
  ASSERT_TRUE(session_->take(now_ += settings_.patience, {}));
  EXPECT_THAT(poll().failed, testing::Optional(IsEmpty()));
}

TEST_F(SessionWithOutputs, ACircuitIsAdoptedOnlyIfItsOutputIsOpenAndLit) {
  config_[kSrc] = {{kOutput.tor}, false};
  state_[kSrc] = {{kOutput.tor}, kTuned, kDark};
  for (const PortStatus status : {kDark, kTuning, kTuned}) {
    for (const bool blocked : {false, true}) {
      state_[kOutput.tor].receive_status = status;
      config_[kOutput.tor].output_blocked = blocked;
      EXPECT_THAT(*start().contents,
                  ElementsAre(PortSetting{kSrc, kOutput.tor, blocked || status != kTuned}));
    }
  }
}

TEST_F(SessionWithOutputs, AnotherModelsOutputsCountOnceOneHasShownLight) {
  settings_.outputs_show_light = false;
  start_lit_to(1);
  EXPECT_THAT(output_says(kDark), IsEmpty());
  EXPECT_THAT(output_says(kTuned), IsEmpty());
  EXPECT_THAT(output_says(kDark), ElementsAre(kLost));
}

TEST_F(Session, AnOutputThatIsRefusedWithASecondInputIsBlamedInPlaceOfBoth) {
  start();
  for (const TorId src : {TorId(2), TorId(3)}) {
    EXPECT_EQ(set(1, false, src), fmt::format("+{}>1", src));
    fail(0s);
    read_config();
    set(kNone, false, src);
  }
  EXPECT_THAT(poll().failed, testing::Optional(ElementsAre(SwitchPort{TorId(1), true})));
  EXPECT_EQ(set(0, false, TorId(2)), "+2>0");
  EXPECT_EQ(set(1, false, TorId(3)), "");
}

TEST(SetBeat, HoldsOnlyTheSmallSetsOfABusyDevice) {
  const Time beat{1000s};
  SetBeat sets(2ms);
  EXPECT_TRUE(sets.lets_go(beat + 100us, 1));
  EXPECT_FALSE(sets.lets_go(beat + 300us, 1));
  EXPECT_EQ(sets.put_off(kLongAgo), beat + 2ms);
  EXPECT_FALSE(sets.lets_go(beat + 1900us, 2));
  EXPECT_TRUE(sets.lets_go(beat + 2500us, 2)) << "a late caller does not lose its beat";
  EXPECT_TRUE(sets.lets_go(beat + 2600us, SetBeat::kPortsWorthASet));
  EXPECT_EQ(sets.put_off(kLongAgo), kLongAgo);
  EXPECT_TRUE(sets.lets_go(beat + 7ms, 1)) << "the device has been idle";
}

TEST_F(Session, AMoveThatWaitsForTheBeatAsksForAPollThen) {
  settings_.beat = 2ms;
  start();
  session_->apply(std::array{PortSetting{kSrc, TorId(1)}});
  ASSERT_TRUE(session_->may_send(now_));
  EXPECT_THAT(sent(), HasSubstr("+0>1"));
  session_->apply(std::array{PortSetting{TorId(2), TorId(3)}});
  EXPECT_FALSE(session_->may_send(now_));
  DeviceNews news;
  const Time beat = session_->poll(now_, news);
  EXPECT_EQ(beat, next_multiple(now_, 2ms));
  ASSERT_TRUE(session_->may_send(beat));
  EXPECT_THAT(sent(), HasSubstr("+2>3"));
}

}  // namespace
}  // namespace heliostat
