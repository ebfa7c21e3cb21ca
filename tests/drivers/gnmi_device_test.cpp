// The driver and the emulated device, with their threads but without gRPC between them.
#include "emulation/device/gnmi_device.h"
#include "agents/switch/device_view.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <list>

#include <boost/algorithm/string/replace.hpp>
#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "base/random.h"
#include "drivers/gnmi/device_claim.h"
#include "drivers/gnmi/device_reading.h"
#include "drivers/gnmi/gnmi_driver.h"
#include "drivers/gnmi/ocs_codec.h"
#include "emulation/device/ocs_config.h"
#include "protocol/generation.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using enum GnmiError::Code;

struct Mishaps {
  std::atomic<int> sets = 0;
  std::atomic<int> probes = 0;
  std::atomic<bool> flaky =
      false;  // Some Sets fail, having done all of their work, some or none, or do it later.
  std::atomic<bool> frozen = false;       // No probe is answered.
  std::atomic<bool> checks_fail = false;  // Each new call but a Set gets `breaks_with`.
  std::string refuses;                    // So does a Set that makes the cross-connect of this name.
  std::atomic<int> sets_begun = 0;        // That change a circuit.
  std::atomic<bool> sets_hang = false;    // After the device has checked their id.
  std::atomic<int> stalled_streams = 0;   // The first so many.
  std::atomic<int> streams = 0;
  std::atomic<int> lasting_streams_refused = 0;  // The next so many after each reading.
  std::atomic<int> refusals_left = 0;
  std::atomic<bool> no_get = false;
  std::atomic<int> connections = 0;
  std::atomic<GnmiError::Code> breaks_with = GnmiError::Code::kUnavailable;
  std::atomic<bool> connection_breaks = false;       // Under the next such Set, which the device still has.
  std::atomic<bool> port_pulled = false;             // The state lacks 1A, and no subscription is told so.
  std::atomic<bool> strict_deletes = false;          // Deleting what is not there is "not found".
  std::atomic<std::size_t> most_entries = SIZE_MAX;  // In a Set. One with more gets `too_large`.
  GnmiError too_large;
  std::atomic<std::uint64_t> election_high = 0;  // Of the last Set.
  std::atomic<std::uint64_t> election_low = 0;
  std::function<void()> end_streams;  // Of the last contact, as a broken connection does.
  std::function<void(const GnmiSet&)> before_set = [](const GnmiSet& /*set*/) {};
};

class WorkThread {
 public:
  void post(std::function<void()> job) {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    posted_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::vector<std::function<void()>> jobs_;
  std::jthread thread_{[this](const std::stop_token& stop) {
    for (std::unique_lock lock(mutex_); posted_.wait(lock, stop, [&] { return !jobs_.empty(); });
         lock.lock()) {
      const auto jobs = std::exchange(jobs_, {});
      lock.unlock();
      for (const auto& job : jobs) job();
    }
  }};
};

// Stands for a connection: each direction has a thread.
class SharedTarget final : public GnmiTarget {
 public:
  SharedTarget(GnmiTarget& target, Mishaps& mishaps) : target_(target), mishaps_(mishaps) {}

  void start_set(GnmiSet request, const GnmiPatience& patience, OnSetDone done) override {
    sets_.post([=, this] { done(carry(request, patience)); });
  }
  GnmiResult<GnmiCapabilities> capabilities(const GnmiPatience& patience) override {
    ++mishaps_.probes;
    if (mishaps_.frozen) pause(patience.stop, patience.timeout);
    return mishaps_.checks_fail || mishaps_.frozen ? broken() : target_.capabilities(patience);
  }
  GnmiResult<GnmiNotification> get(const GnmiScope& scope, const std::string& path,
                                   const GnmiPatience& patience) override {
    if (mishaps_.no_get) return std::unexpected(GnmiError{GnmiError::Code::kUnimplemented, "no"});
    if (mishaps_.checks_fail || mishaps_.frozen) return broken();
    return target_.get(scope, path, patience);
  }
  std::unique_ptr<GnmiStream> subscribe(const GnmiSubscription& request, const GnmiPatience& patience,
                                        OnNotification each) override {
    auto stream = std::make_unique<Stream>();
    if (mishaps_.checks_fail || mishaps_.frozen) return each(broken()), std::move(stream);
    const bool lasting = patience.timeout == GnmiPatience().timeout;
    if (!lasting) mishaps_.refusals_left = mishaps_.lasting_streams_refused.load();
    if (lasting && mishaps_.refusals_left-- > 0) {
      each(std::unexpected(GnmiError{kResourceExhausted, "too many subscriptions"}));
      return stream;
    }
    if (lasting)
      mishaps_.end_streams = [=, this, &thread = stream->thread] {
        thread.post([=, this] { each(broken()); });
      };
    GnmiSubscription named = request;
    named.connection = name_;
    stream->inner = target_.subscribe(
        named, patience, [=, this, &thread = stream->thread, number = mishaps_.streams++](auto news) {
          if (news && news->atomic) news->deletes.push_back(*news->atomic);
          if (news && mishaps_.port_pulled) hide_port(*news);
          if (number >= mishaps_.stalled_streams) thread.post([=] { each(news); });
        });
    return stream;
  }

 private:
  struct Stream final : GnmiStream {
    WorkThread thread;
    std::unique_ptr<GnmiStream> inner;
  };

  [[nodiscard]] std::unexpected<GnmiError> broken() const {
    return std::unexpected(GnmiError{mishaps_.breaks_with, "broken"});
  }

  static void hide_port(GnmiNotification& news) {
    for (GnmiUpdate& update : news.updates) {
      boost::replace_all(update.path, "/1A", "/xx");
      boost::replace_all(update.value, R"("1A")", R"("xx")");
    }
  }

  bool deletes_nothing(const std::string& path) {
    const std::size_t id = path.rfind('=') + 1;
    const GnmiNotification table = *target_.get({}, path.substr(0, path.rfind('/')), {});
    return !table.updates.at(0).value.contains('"' + path.substr(id, path.size() - id - 1) + '"');
  }

  GnmiResult<GnmiTime> fail_somehow(GnmiSet request) {
    const std::size_t entries = request.deletes.size() + request.updates.size();
    const std::size_t done = random_.below(2) == 0 ? entries : random_.below(entries);
    request.deletes.resize(std::min(done, request.deletes.size()));
    request.updates.resize(done - request.deletes.size());
    const bool late = random_.below(2) == 0;
    const auto land = [&target = target_, request] { std::ignore = target.set(request, {}); };
    late ? late_sets_.post([land] { std::this_thread::sleep_for(20ms), land(); }) : land();
    return std::unexpected(GnmiError{late ? kUnknown : kAborted, "flaky"});
  }

  GnmiResult<GnmiTime> carry(const GnmiSet& request, const GnmiPatience& patience) {
    mishaps_.before_set(request);
    if (request.deletes == DeviceClaim::check().deletes) {
      const GnmiResult<GnmiTime> answer = target_.set(request, patience);
      EXPECT_FALSE(answer) << "a device may save its configuration after a Set that succeeds";
      return answer;
    }
    ++mishaps_.sets;
    mishaps_.election_high = request.election.value_or(ElectionId()).high;
    mishaps_.election_low = request.election.value_or(ElectionId()).low;
    if (request.deletes.size() + request.updates.size() > mishaps_.most_entries)
      return std::unexpected(mishaps_.too_large);
    for (const std::string& path : request.deletes) {
      if (mishaps_.strict_deletes && deletes_nothing(path))
        return std::unexpected(GnmiError{GnmiError::Code::kNotFound, "no such entry"});
    }
    const auto refused = [&](const GnmiUpdate& update) { return update.path.contains(mishaps_.refuses); };
    if (!mishaps_.refuses.empty() && std::ranges::any_of(request.updates, refused)) return broken();
    if (mishaps_.flaky && !request.empty() && random_.below(6) == 0) return fail_somehow(request);
    if (request.updates.empty()) return target_.set(request, patience);
    ++mishaps_.sets_begun;
    while (mishaps_.sets_hang && !patience.stop.stop_requested()) std::this_thread::sleep_for(1ms);
    if (patience.stop.stop_requested()) return std::unexpected(GnmiError{.message = "cancelled"});
    if (!mishaps_.connection_breaks.exchange(false)) return target_.set(request, patience);
    target_.start_set(request, patience, [](const auto& /*unheard*/) {});
    return broken();
  }

  GnmiTarget& target_;
  Mishaps& mishaps_;
  std::string name_ = std::to_string(mishaps_.connections++);
  Random random_{1};
  WorkThread late_sets_;
  WorkThread sets_;
};

class DriverAndDevice : public testing::TestWithParam<std::string_view>, public Forwarder {
 protected:
  void SetUp() override { loop_.run_alone(); }
  void TearDown() override { loop_.halt(); }  // Its thread calls forward().
  void forward(std::span<const Path> changes) override {
    const std::scoped_lock lock(mutex_);
    forwarded_.insert(forwarded_.end(), changes.begin(), changes.end());
  }
  std::vector<Path> forwarded() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(forwarded_, {});
  }

  std::string memo() {
    const std::scoped_lock lock(mutex_);
    return memo_;
  }
  bool forwarded_empty() {
    const std::scoped_lock lock(mutex_);
    return forwarded_.empty();
  }
  std::shared_ptr<CleanStops> stops() {
    const auto keep = [this](const std::string& left) {
      const std::scoped_lock lock(mutex_);
      memo_ = left;
    };
    const std::scoped_lock lock(mutex_);
    return std::make_shared<CleanStops>(std::exchange(memo_, {}), keep,
                                        marks_.emplace_back(std::exchange(left_marks_, {})));
  }

  // As the last boot before kOld has left it, in good order. With habits that are joined by "+".
  void power_on(std::string_view habits = "", std::vector<SwitchPort> failed = {},
                std::vector<SwitchPort> refused = {}) {
    stops()->leave(settings_.address, {.token = kOld.token, .boot = kOld.earlier_boot});
    DeviceOptions options{.ports = {fabric_.tors},
                          .failed = std::move(failed),
                          .refused = std::move(refused),
                          .locked = &locked_,
                          .forwarder = this};
    for (const auto name : std::views::split(habits, '+'))
      ASSERT_TRUE(options.habits.add(std::string_view(name)));
    loop_.dispatch_and_wait([&] { device_ = make_gnmi_device(loop_, fabric_, options); });
  }
  std::unique_ptr<SwitchDriver> claim(Authority authority) {
    auto driver = make_gnmi_driver(
        settings_, fabric_,
        [this](const DeviceSettings&) { return std::make_unique<SharedTarget>(*device_, mishaps_); }, [] {},
        stops());
    driver->apply({}, authority, {});
    return driver;
  }
  static DeviceNews await(SwitchDriver& driver, const std::function<bool(const DeviceNews&)>& wanted) {
    for (int tries = 0; tries < 60'000; ++tries) {
      DeviceNews news;
      driver.poll(clock_now(), news);
      if (wanted(news)) return news;
      std::this_thread::sleep_for(1ms);
    }
    throw std::runtime_error("the news never came");
  }
  std::unique_ptr<SwitchDriver> claim_and_light(Authority authority) {
    auto driver = claim(authority);
    await(*driver, has_contents);
    driver->apply({}, authority, {&kCircuit, 1});
    await(*driver, has_reports);
    return driver;
  }
  std::unique_ptr<SwitchDriver> claim_and_light_with_marks() {
    left_marks_.resize(settings_.cabling.size());
    return claim_and_light(kOld);
  }
  // The next boot finds what this one has left now, and not what its destructor adds.
  void kill(std::unique_ptr<SwitchDriver>& driver) {
    const std::string when_killed = memo();
    left_marks_ = marks_.back();
    driver.reset();
    memo_ = when_killed;
  }
  void begin_move(SwitchDriver& driver) {
    const int before = mishaps_.sets_begun;
    driver.apply({}, kOld, {&kMoved, 1});
    while (mishaps_.sets_begun == before) std::this_thread::sleep_for(1ms);
    std::this_thread::sleep_for(10ms);
  }
  // As at the device's console, which deposes no agent. Ports are named as if all eight were cabled.
  void meddle(const ConfigChanges& changes) {
    const DeviceSettings whole{.cabling = straight_cabling(8)};
    GnmiSet set = make_ocs_codec(whole)->write(changes);
    set.election = {mishaps_.election_high, mishaps_.election_low};
    ASSERT_TRUE(device_->set(set, {}));
  }
  void cable_half() {
    fabric_.tors = 4;
    settings_.cabling = straight_cabling(fabric_.tors);
  }
  // With no loss of contact, and no port blamed.
  static void expect_to_light(SwitchDriver& driver, PortSetting circuit, Authority authority = kOld) {
    driver.apply({}, authority, {&circuit, 1});
    const DeviceNews last = await(driver, [](const DeviceNews& news) {
      return news.lost || (news.failed && !news.failed->empty()) || has_reports(news);
    });
    EXPECT_THAT(last.ports, ElementsAre(PortReport{circuit.src, true})) << testing::PrintToString(last.notes);
  }
  // The batch moves a lit port too, and its first and last cross-connects are good.
  void expect_only_the_refused_port_to_fail(SwitchDriver& driver) {
    expect_to_light(driver, {TorId(6), TorId(7)});
    driver.apply({}, kOld,
                 std::array{kMoved, PortSetting{TorId(2), TorId(5)}, PortSetting{TorId(3), TorId(1)}});
    std::set<TorId> lit;
    std::vector<SwitchPort> failed;
    await(driver, [&](const DeviceNews& news) {
      EXPECT_FALSE(news.lost) << news.trouble;
      for (const PortReport report : news.ports) {
        EXPECT_TRUE(report.tuned && report.src != TorId(2)) << report.src.value;
        lit.insert(report.src);
      }
      if (news.failed && !news.failed->empty()) failed = *news.failed;
      return news.lost || (lit.size() == 2 && !failed.empty());
    });
    EXPECT_THAT(failed, ElementsAre(SwitchPort{TorId(2), false}));
    EXPECT_THAT(forwarded(), testing::IsSupersetOf({Path{kMoved.src, kMoved.dst}, Path{TorId(3), TorId(1)}}));
  }
  // Whether its next contact waits for earlier Sets.
  static bool waits(SwitchDriver& driver) {
    const auto says_so = [](const DeviceNews& news) {
      return std::ranges::any_of(news.notes,
                                 [](const std::string& note) { return note.starts_with("waits"); });
    };
    return says_so(await(driver, [&](const DeviceNews& news) { return says_so(news) || news.contents; }));
  }
  void expect_that_what_it_adopts_stays(SwitchDriver& driver) {
    const PortSetting adopted = await(driver, has_contents).contents->at(0);
    std::this_thread::sleep_for(700ms);
    EXPECT_TRUE(adopted.blocked || adopted.dst == forwarded().back().b);
  }
  static bool has_contents(const DeviceNews& news) { return news.contents.has_value(); }
  static bool has_reports(const DeviceNews& news) { return !news.ports.empty(); }
  static bool has_settled(const DeviceNews& news) { return news.contents || !news.trouble.empty(); }
  static bool is_lost(const DeviceNews& news) { return news.lost; }
  static bool is_silent(const DeviceNews& news) { return news.silent_since != kNever; }

  static constexpr Authority kOld{Epoch(1), Token(9), Incarnation(11), Incarnation(10)};
  static constexpr Authority kNew{Epoch(2), Token(3), Incarnation(12), kOld.boot};
  // Of another spine. It outranks kOld, and like it has nothing to wait for after power_on().
  static constexpr Authority kLater{Epoch(2), kOld.token, Incarnation(21), kOld.earlier_boot};
  static constexpr PortSetting kCircuit{TorId(0), TorId(1)};
  static constexpr PortSetting kMoved{TorId(0), TorId(2)};

  std::mutex mutex_;
  std::vector<Path> forwarded_;
  Fabric fabric_{.tors = 8};
  DeviceSettings settings_{.timeout = 60s, .cabling = straight_cabling(fabric_.tors)};
  GrpcLoop loop_;
  std::unique_ptr<GnmiTarget> device_;
  std::vector<std::unique_ptr<GnmiTarget>> restarted_;  // A driver may still be connected to them.
  Mishaps mishaps_;
  std::atomic<bool> locked_ = false;
  std::string memo_;
  std::list<std::vector<std::uint8_t>> marks_;  // Of each boot.
  std::vector<std::uint8_t>
      left_marks_;  // For the next. It has none unless a test says that the last has ended.
};

TEST_F(DriverAndDevice, ForwardsFromBeforeItSaysTunedUntilItMoves) {
  power_on("", {{TorId(3), true}});
  const auto driver = claim(kOld);
  EXPECT_THAT(*await(*driver, has_contents).failed, ElementsAre(SwitchPort{TorId(3), true}));
  driver->apply({}, kOld, std::array{PortSetting{TorId(2), TorId(0), true}, kCircuit});
  EXPECT_THAT(await(*driver, has_reports).ports, ElementsAre(PortReport{TorId(0), true}));
  EXPECT_THAT(forwarded(), ElementsAre(Path{TorId(0), TorId(1)}));
  driver->apply({}, kOld, std::array{PortSetting{TorId(0), TorId(2)}});
  await(*driver, has_reports);
  EXPECT_THAT(forwarded(), ElementsAre(Path{TorId(0), kNoTor}, Path{TorId(0), TorId(2)}));
}

TEST_F(DriverAndDevice, ALaterAgentReadsTheCircuitsAndShutsTheEarlierOneOut) {
  power_on();
  const auto earlier = claim_and_light(kOld);
  settings_.timeout = 500ms;
  const auto later = claim(kNew);
  EXPECT_THAT(*await(*later, has_contents).contents, ElementsAre(kCircuit));
  earlier->apply({}, kOld, std::array{PortSetting{TorId(0), kNoTor}});
  await(*earlier, is_lost);
  EXPECT_THAT(forwarded(), ElementsAre(Path{TorId(0), TorId(1)}));
}

// The move is in the device when the later agent comes, and shows only after it has read the state.
TEST_F(DriverAndDevice, ALaterAgentDoesNotAdoptWhatASlowSetIsAboutToMove) {
  power_on("slow-sets+acts-late");
  const auto earlier = claim_and_light(kOld);
  begin_move(*earlier);
  settings_.timeout = 20ms;  // Less than the Set holds the write lock for.
  expect_that_what_it_adopts_stays(*claim(kNew));
}

TEST_F(DriverAndDevice, ALaterAgentOutwaitsASetThatHasYetToTakeTheWriteLock) {
  power_on("late-sets");
  const auto earlier = claim_and_light(kOld);
  begin_move(*earlier);
  settings_.timeout = 2s;
  expect_that_what_it_adopts_stays(*claim(kNew));
}

TEST_F(DriverAndDevice, AnAgentOutwaitsItsOwnSetWhenTheConnectionBreaksUnderIt) {
  power_on("late-sets");
  settings_.timeout = 2s;
  const auto driver = claim_and_light(kOld);
  mishaps_.connection_breaks = true;
  begin_move(*driver);
  mishaps_.end_streams();
  expect_that_what_it_adopts_stays(*driver);
}

// Were the port sent elsewhere at once, the late Set would then move a confirmed circuit.
TEST_F(DriverAndDevice, AnAgentOutwaitsItsOwnSetAfterAnUnclearAnswer) {
  settings_.timeout = 1s;
  for (const GnmiError::Code code : {kUnknown, kUnavailable}) {
    power_on("late-sets");
    const auto driver = claim_and_light(kOld);
    forwarded();
    mishaps_.breaks_with = code;
    mishaps_.connection_breaks = true;
    begin_move(*driver);
    driver->apply({}, kOld, std::array{PortSetting{kCircuit.src, TorId(3)}});
    const int sets = mishaps_.sets;
    await(*driver, [&](const DeviceNews& news) {
      EXPECT_FALSE(news.lost);
      const bool landed = !forwarded_empty();
      EXPECT_TRUE(landed || mishaps_.sets == sets) << "it has sent a Set before the last one landed";
      return landed;
    });
    EXPECT_THAT(await(*driver, has_reports).ports, ElementsAre(PortReport{kCircuit.src, true}));
    EXPECT_EQ(forwarded().back(), (Path{kCircuit.src, TorId(3)}));
  }
}

TEST_F(DriverAndDevice, AnAgentOfALaterGenerationOutranksAnyEpoch) {
  power_on();
  settings_.timeout = 500ms;
  claim_and_light({Epoch(1'000'000), Token(9)});
  const auto restored = claim({Epoch(1), start_generation(Token(), ReplicaId(0), 0)});
  const auto settles = [](const DeviceNews& news) { return news.contents || !news.trouble.empty(); };
  EXPECT_EQ(await(*restored, settles).trouble, "");
  EXPECT_THAT(await(*claim(kNew), settles).trouble, testing::HasSubstr("restart its gNMI server"));
}

TEST_F(DriverAndDevice, ReadingTheStateAgainDoesNotEndTheSubscription) {
  power_on("one-subscribe");
  const auto driver = claim_and_light(kOld);
  const int streams = mishaps_.streams;
  await(*driver, [&](const DeviceNews& news) {
    EXPECT_FALSE(news.lost) << news.trouble;
    return mishaps_.streams >= streams + 2;
  });
}

TEST_F(DriverAndDevice, AServerThatIsSlowToEndItsOneSubscriptionIsAskedAgain) {
  power_on();
  mishaps_.lasting_streams_refused = 2;
  const auto settles = [](const DeviceNews& news) { return news.contents || !news.trouble.empty(); };
  EXPECT_EQ(await(*claim(kOld), settles).trouble, "");
}

TEST_F(DriverAndDevice, AReceiverIsTakenFromAPortThatIsNoLongerCabled) {
  power_on();
  claim_and_light(kOld);
  fabric_.tors = 4;
  settings_.cabling = straight_cabling(fabric_.tors);
  settings_.cabling[kCircuit.src].a = "8A";
  claim_and_light(kNew);
  EXPECT_EQ(forwarded().back(), (Path{TorId(7), kCircuit.dst}));
}

TEST_F(DriverAndDevice, AReceiverIsTakenFromASparePortThatGotItDuringTheContact) {
  power_on();
  cable_half();
  const auto driver = claim_and_light(kOld);
  for (const bool no_get : {false, true}) {
    mishaps_.no_get = no_get;
    const TorId dst(no_get ? 2 : 3);
    meddle({.connect = {{TorId(7), dst}}});
    while (!std::ranges::count(forwarded(), Path{TorId(7), dst})) std::this_thread::sleep_for(1ms);
    expect_to_light(*driver, {kCircuit.src, dst});
  }
}

TEST_F(DriverAndDevice, ACrossConnectThatSomeoneElseHasRemovedIsNotDeletedForEver) {
  power_on();
  const auto driver = claim_and_light(kOld);
  mishaps_.strict_deletes = true;
  meddle({.disconnect = {{kCircuit.src, Peer{kCircuit.dst}}}});
  await(*driver, has_reports);
  expect_to_light(*driver, kCircuit);
}

TEST_F(DriverAndDevice, NorIsOneFromASparePort) {
  power_on();
  claim_and_light(kOld);
  meddle({.connect = {{TorId(7), kMoved.dst}}});
  cable_half();
  const auto driver = claim(kNew);
  await(*driver, has_contents);
  mishaps_.strict_deletes = true;
  meddle({.disconnect = {{TorId(7), Peer{kMoved.dst}}}});
  expect_to_light(*driver, kMoved, kNew);
}

TEST_F(DriverAndDevice, ASenderIsTakenFromASparePort) {
  power_on();
  claim_and_light(kOld);
  meddle({.connect = {{TorId(2), TorId(7)}}});
  cable_half();
  const auto driver = claim(kNew);
  await(*driver, has_contents);
  expect_to_light(*driver, {TorId(2), TorId(3)}, kNew);
}

TEST_F(DriverAndDevice, APortThatGoesIsNoticedWhileOthersMove) {
  power_on();
  const auto driver = claim_and_light(kOld);
  mishaps_.port_pulled = true;
  int moves = 0;
  const DeviceNews last = await(*driver, [&](const DeviceNews& news) {
    if (moves == 0 || has_reports(news))
      driver->apply({}, kOld, std::array{PortSetting{TorId(2), TorId(3 + (moves++ % 2))}});
    return news.lost || news.failed;
  });
  EXPECT_THAT(last.failed, testing::Optional(ElementsAre(SwitchPort{kCircuit.src, false})));
}

TEST_F(DriverAndDevice, ADeviceThatTakesOnlySmallSetsGetsEveryCircuit) {
  settings_.timeout = 500ms;
  mishaps_.most_entries = 4;
  for (const bool says_why : {true, false}) {
    power_on();
    mishaps_.too_large = {GnmiError::Code::kResourceExhausted,
                          says_why ? "grpc: received message larger than max (5 vs. 4)" : "no"};
    const auto driver = claim(kOld);
    std::set<TorId> lit;
    await(*driver, [&](const DeviceNews& news) {
      EXPECT_FALSE(news.lost);
      for (const PortReport report : news.ports) lit.insert(report.src);
      if (!news.contents) return lit.size() == fabric_.tors;
      for (const PortSetting& held : *news.contents) {
        if (!held.blocked) lit.insert(held.src);
      }
      std::vector<PortSetting> batch;
      for (std::size_t src = 0; src < fabric_.tors; ++src) {
        if (!lit.contains(TorId(src))) batch.push_back({TorId(src), TorId((src + 1) % fabric_.tors)});
      }
      driver->apply({}, kOld, batch);
      return batch.empty();
    });
  }
}

TEST_F(DriverAndDevice, APortThatTheDeviceRefusesOrLacksCostsOnlyItsOwnCircuit) {
  power_on();
  settings_.cabling[TorId(3)].a = "99A";
  const auto driver = claim(kOld);
  EXPECT_THAT(*await(*driver, has_contents).failed, ElementsAre(SwitchPort{TorId(3), false}));
  driver->apply({}, kOld, std::array{PortSetting{TorId(3), TorId(4)}, kCircuit});
  const DeviceNews news =
      await(*driver, [](const DeviceNews& each) { return each.lost || has_reports(each); });
  EXPECT_THAT(news.ports, ElementsAre(PortReport{kCircuit.src, true}));
}

TEST_F(DriverAndDevice, ASetThatIsLaterThanTheTimeoutEndsTheContact) {
  power_on();
  const auto earlier = claim_and_light(kOld);
  settings_.timeout = 500ms;
  const auto later = claim(kNew);
  await(*later, has_contents);
  GnmiSet late = make_ocs_codec(settings_)->write(
      {.disconnect = {{kCircuit.src, Peer{kCircuit.dst}}}, .connect = {{kMoved.src, kMoved.dst}}});
  late.election = {std::numeric_limits<std::uint64_t>::max(), 0};  // As if it were past the check.
  ASSERT_TRUE(device_->set(late, {}));
  EXPECT_THAT(await(*later, is_lost).notes, testing::Contains(testing::HasSubstr("unasked")));
}

// Expected to fail: no client of gNMI can shut out a Set that is past the check of its id.
TEST_F(DriverAndDevice, ASetThatIsLaterThanTheTimeoutLeavesAnAdoptedCircuitLit) {
  power_on();
  const auto earlier = claim_and_light(kOld);
  settings_.timeout = 500ms;
  const auto later = claim(kNew);
  ASSERT_THAT(*await(*later, has_contents).contents, ElementsAre(kCircuit));
  GnmiSet late = make_ocs_codec(settings_)->write({.disconnect = {{kCircuit.src, Peer{kCircuit.dst}}}});
  late.election = {std::numeric_limits<std::uint64_t>::max(), 0};
  ASSERT_TRUE(device_->set(late, {}));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(forwarded().back().b == kCircuit.dst) << "it went dark",
                          "it went dark");
}

TEST_F(DriverAndDevice, AnIdleAgentLetsGoBeforeAnotherClusterCanMoveItsCircuits) {
  power_on();
  const auto ours = claim_and_light(kOld);
  settings_.timeout = 1500ms;
  const auto theirs = claim(kNew);
  await(*theirs, has_contents);
  DeviceNews news;
  ours->poll(clock_now(), news);
  EXPECT_TRUE(news.lost);
}

// Expected to fail (bug 2415): the leader can find a twin only by its identity.
TEST_F(DriverAndDevice, KnowsADeviceThatAnswersNoGet) {
  power_on();
  settings_.timeout = 100ms;
  mishaps_.no_get = true;
  const auto driver = claim(kOld);
  await(*driver, has_contents);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(driver->identity()) << "it is unknown", "it is unknown");
}

TEST_F(DriverAndDevice, UsesNoDeviceWhileItHasATwinAndKnowsItByEveryAddress) {
  power_on();
  const auto driver = claim_and_light(kOld);
  driver->set_twin(DeviceId(3));
  EXPECT_THAT(await(*driver, is_lost).trouble, testing::HasSubstr("same identity as device 3"));
  const int sets = mishaps_.sets;
  for (const int before = mishaps_.connections; mishaps_.connections < before + 4;)
    std::this_thread::sleep_for(1ms);
  EXPECT_EQ(mishaps_.sets, sets);
  driver->set_twin(std::nullopt);
  EXPECT_THAT(*await(*driver, has_contents).contents, ElementsAre(kCircuit));
  settings_.address = "another name";
  const auto second = claim(kNew);
  waits(*second);
  EXPECT_EQ(second->identity(), driver->identity());
  EXPECT_THAT(second->identity(), testing::Optional(testing::Ne(0)));
}

TEST_F(DriverAndDevice, AnAgentThatStopsInGoodOrderSparesTheNextOneTheWait) {
  power_on("slow-sets+needs-wrapping");
  auto earlier = claim_and_light(kOld);
  begin_move(*earlier);
  earlier.reset();
  EXPECT_FALSE(waits(*claim(kNew)));
}

TEST_F(DriverAndDevice, AnAgentThatStopsWithASetUnansweredMakesTheNextOneWait) {
  power_on();
  auto earlier = claim_and_light(kOld);
  mishaps_.sets_hang = true;
  begin_move(*earlier);
  earlier.reset();
  EXPECT_TRUE(waits(*claim(kNew)));
}

TEST_F(DriverAndDevice, AnOrderlyStopSparesOnlyTheBootThatTheLogAdmitsNextInTheSameGeneration) {
  Authority after_another = kNew;
  after_another.earlier_boot = Incarnation(77);
  Authority unknown_to_the_log = kNew;
  unknown_to_the_log.earlier_boot = Incarnation();
  Authority forced = kNew;
  forced.token = start_generation(kNew.token, ReplicaId(0), 0);
  for (const Authority& next : {after_another, unknown_to_the_log, forced}) {
    power_on();
    claim_and_light(kOld);
    EXPECT_TRUE(waits(*claim(next)));
  }
  power_on();
  claim_and_light(kOld);
  settings_.address = "another device";
  EXPECT_TRUE(waits(*claim(kNew)));
}

TEST_F(DriverAndDevice, AnAgentThatStopsWhileItWaitsPassesTheWaitOn) {
  power_on();
  memo_.clear();
  ASSERT_TRUE(waits(*claim(kOld)));
  EXPECT_TRUE(waits(*claim(kNew)));
}

TEST_F(DriverAndDevice, AnIdleAgentWritesNothingAndOutlivesAnyFailureOfItsChecks) {
  power_on();
  const auto driver = claim_and_light(kOld);
  const int sets = mishaps_.sets;
  const int probes = mishaps_.probes;
  mishaps_.checks_fail = true;
  await(*driver, [&](const DeviceNews& news) {
    EXPECT_FALSE(news.lost || has_reports(news)) << news.trouble;
    const std::array codes{kUnavailable, kDeadlineExceeded, kPermissionDenied, kUnauthenticated};
    mishaps_.breaks_with = codes.at((mishaps_.probes - probes) % codes.size());
    return mishaps_.probes > probes + 4;
  });
  EXPECT_EQ(mishaps_.sets, sets);
  expect_to_light(*driver, {TorId(2), TorId(3)});
}

TEST_F(DriverAndDevice, ALockOnTheConfigurationStopsOnlyMovesEvenOverAnOrderlyRestart) {
  power_on();
  settings_.timeout = 200ms;
  claim_and_light(kOld);
  locked_ = true;
  const auto driver = claim(kNew);
  EXPECT_THAT(*await(*driver, has_contents).contents, ElementsAre(kCircuit));
  driver->apply({}, kNew, std::array{PortSetting{TorId(2), TorId(3)}});
  const auto any_news = [](const DeviceNews& news) { return news.lost || news.failed || has_reports(news); };
  EXPECT_THAT(await(*driver, any_news).failed, testing::Optional(ElementsAre(SwitchPort{TorId(2), false})));
  locked_ = false;
  const DeviceNews last =
      await(*driver, [](const DeviceNews& news) { return news.lost || has_reports(news); });
  EXPECT_THAT(last.ports, ElementsAre(PortReport{TorId(2), true}));
}

TEST_F(DriverAndDevice, ALockKeepsOutNoAgentWhosePredecessorWasKilledWithEverySetAnswered) {
  power_on();
  auto earlier = claim_and_light_with_marks();
  await(*earlier, [&](const DeviceNews& /*news*/) { return PortMarks::read(marks_.back()).empty(); });
  kill(earlier);
  locked_ = true;
  EXPECT_FALSE(waits(*claim(kNew)));
}

TEST_F(DriverAndDevice, ALockKeepsOutAnAgentWhosePredecessorWasKilledWithASetUnderWay) {
  power_on();
  auto earlier = claim_and_light_with_marks();
  mishaps_.sets_hang = true;
  begin_move(*earlier);
  kill(earlier);
  locked_ = true;
  EXPECT_THAT(await(*claim(kNew), has_settled).trouble, testing::HasSubstr("holds the configuration"));
}

// Its Set would move 0>1 to 0>2. It lands late, or never.
class KilledInAMove : public DriverAndDevice {
 protected:
  static constexpr PortSetting kBystander{TorId(4), TorId(5)};

  std::unique_ptr<SwitchDriver> kill_and_claim() {
    power_on();
    auto earlier = claim_and_light_with_marks();
    expect_to_light(*earlier, kBystander);
    await(*earlier, [&](const DeviceNews& /*news*/) { return PortMarks::read(marks_.back()).empty(); });
    mishaps_.sets_hang = true;
    begin_move(*earlier);
    kill(earlier);
    mishaps_.sets_hang = false;
    return claim(kNew);
  }
  std::unique_ptr<SwitchDriver> restart() {
    auto driver = kill_and_claim();
    const DeviceNews first = await(*driver, has_contents);
    EXPECT_THAT(*first.contents, ElementsAre(kCircuit, kBystander));
    EXPECT_THAT(*first.failed, ElementsAre(SwitchPort{kCircuit.src, false}, SwitchPort{kCircuit.dst, true},
                                           SwitchPort{kMoved.dst, true}));
    return driver;
  }
  static void await_thaw(SwitchDriver& driver) {
    await(driver, [](const DeviceNews& news) {
      EXPECT_FALSE(news.lost) << news.trouble;
      return news.failed && news.failed->empty();
    });
  }
};

TEST_F(KilledInAMove, OnlyThePortsOfItsSetWait) {
  settings_.timeout = 1h;
  auto driver = restart();
  expect_to_light(*driver, {TorId(6), TorId(7)}, kNew);
  driver->apply({}, kNew, std::array{PortSetting{kCircuit.src, kNoTor}, PortSetting{TorId(3), kMoved.dst}});
  forwarded();
  expect_to_light(*driver, {kBystander.src, TorId(0)}, kNew);
  for (const Path path : forwarded()) EXPECT_EQ(path.a, kBystander.src);

  // The wait outlasts a second end, of either kind.
  const std::vector<SwitchPort> inherited{{kCircuit.src, false}, {kCircuit.dst, true}, {kMoved.dst, true}};
  await(*driver, [&](const DeviceNews& /*news*/) { return PortMarks::read(marks_.back()) == inherited; });
  driver.reset();
  EXPECT_EQ(memo(), "");
}

TEST_F(KilledInAMove, ACircuitThatItsSetNeverMovedIsUsedAgainWithoutGoingDark) {
  settings_.timeout = 1s;
  const auto driver = restart();
  forwarded();
  await_thaw(*driver);
  expect_to_light(*driver, kCircuit, kNew);
  EXPECT_TRUE(forwarded_empty());
}

// Bug 4621. The view sets a circuit once for each of its ports that works again.
TEST_F(KilledInAMove, ThatHoldsUnderTheAgentsViewOfTheDeviceToo) {
  settings_.timeout = 1s;
  const auto driver = kill_and_claim();
  WorkList<TorId> changed(fabric_.tors);
  DeviceView view(fabric_, fabric_.tors, *driver, changed);
  forwarded();
  bool was_frozen = false;
  for (int tries = 0; tries < 60'000 && !view.lit(clock_now(), kCircuit.src); ++tries) {
    view.poll(clock_now());
    view.flush(clock_now(), kNew);
    was_frozen |= !view.failed().empty();
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_TRUE(was_frozen && view.lit(clock_now(), kCircuit.src));
  EXPECT_TRUE(forwarded_empty());
}

TEST_F(KilledInAMove, WhatItsSetDoesLateIsUndoneAndCostsNoContact) {
  settings_.timeout = 3s;
  const auto driver = restart();
  meddle({.disconnect = {{kCircuit.src, Peer{kCircuit.dst}}}, .connect = {{kMoved.src, kMoved.dst}}});
  await_thaw(*driver);
  expect_to_light(*driver, {TorId(3), kMoved.dst}, kNew);
  expect_to_light(*driver, kCircuit, kNew);
  EXPECT_EQ(forwarded().back(), (Path{kCircuit.src, kCircuit.dst}));
}

TEST_F(DriverAndDevice, TheMarksOfAKilledAgentMeanNothingOnceThePortsHaveOtherNames) {
  power_on();
  auto earlier = claim_and_light_with_marks();
  kill(earlier);
  std::swap(settings_.cabling[TorId(4)], settings_.cabling[TorId(5)]);
  EXPECT_TRUE(waits(*claim(kNew)));
}

TEST_F(DriverAndDevice, ALockKeepsOutAnAgentWhosePredecessorMayStillRun) {
  power_on();
  const auto earlier = claim_and_light_with_marks();
  await(*earlier, [&](const DeviceNews& /*news*/) { return PortMarks::read(marks_.back()).empty(); });
  locked_ = true;
  const DeviceNews news = await(*claim(kNew), has_settled);
  EXPECT_THAT(news.trouble, testing::HasSubstr("holds the configuration"));
  // Expected to fail (bug 2815): the circuit is still lit, but nothing shuts the predecessor out.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(news.contents) << "it goes unused", "it goes unused");
}

TEST_F(DriverAndDevice, ALockKeepsOutOnlyTheEarlierAgentIfTheDeviceChecksIdsFirst) {
  power_on("id-first");
  settings_.timeout = 200ms;
  const auto earlier = claim_and_light(kOld);
  locked_ = true;
  const auto later = claim(kNew);
  EXPECT_THAT(await(*later, has_settled).contents, testing::Optional(ElementsAre(kCircuit)));
  await(*earlier, is_lost);
  std::this_thread::sleep_for(1s);
  EXPECT_FALSE(await(*earlier, has_settled).contents);
}

TEST_F(DriverAndDevice, AnAgentThatLostContactTakesALockedDeviceOnlyIfItCanTellThatNoRivalHasIt) {
  settings_.timeout = 200ms;
  for (const bool can_tell : {false, true}) {
    locked_ = false;
    power_on(can_tell ? "id-first" : "");
    const auto driver = claim_and_light(kOld);
    locked_ = true;
    mishaps_.end_streams();
    const auto tried = [](const DeviceNews& news) {
      return news.contents || news.trouble.contains("holds the configuration");
    };
    EXPECT_EQ(await(*driver, tried).contents.has_value(), can_tell);
  }
}

// Bug 3193. The other spine's agent is admitted after this one's last boot, and before its next.
TEST_F(DriverAndDevice, AnAgentWaitsIfAnotherHasHadItsDeviceSinceItStoppedInOrder) {
  constexpr Authority kOther{Epoch(2), kOld.token, Incarnation(21)};
  constexpr Authority kNext{Epoch(3), kOld.token, Incarnation(12), kOld.boot};
  settings_.timeout = 200ms;
  for (const bool lent : {false, true}) {
    power_on();
    claim_and_light(kOld);
    const std::string when_stopped = memo();
    if (lent) await(*claim(kOther), has_contents);
    memo_ = when_stopped;
    EXPECT_EQ(waits(*claim(kNext)), lent);
  }
}

// Bug 3210. The device has forgotten its ids, and the other agent's are the lower ones.
TEST_F(DriverAndDevice, AnAgentWaitsIfAnEarlierOneHasHadItsDeviceSinceThatRestarted) {
  constexpr Authority kNext{Epoch(3), kLater.token, Incarnation(22), kLater.boot};
  for (const bool lent : {false, true}) {
    power_on();
    claim_and_light(kLater);
    const std::string when_stopped = memo();
    power_on();
    if (lent) claim_and_light(kOld);
    memo_ = when_stopped;
    EXPECT_EQ(waits(*claim(kNext)), lent);
  }
}

// Bug 3250.
TEST_F(DriverAndDevice, SoDoesAnAgentThatHasOnlyLostContact) {
  for (const bool lent : {false, true}) {
    power_on();
    const auto driver = claim_and_light(kLater);
    const auto break_contact = mishaps_.end_streams;
    restarted_.push_back(std::move(device_));
    power_on();
    if (lent) claim_and_light(kOld);
    break_contact();
    EXPECT_EQ(waits(*driver), lent);
  }
}

// Expected to fail (bug 3251): no one Set both finds a device unclaimed and claims it.
TEST_F(DriverAndDevice, OfTwoAgentsThatReachARestartedDeviceTogetherOneWaits) {
  constexpr Authority kNext{Epoch(3), kLater.token, Incarnation(22), kLater.boot};
  power_on();
  claim_and_light(kLater);
  const std::string when_stopped = memo();
  power_on();
  const std::string others = std::exchange(memo_, when_stopped);
  std::atomic<int> sets = 0;
  std::stop_source other_has_lit;
  mishaps_.before_set = [&](const GnmiSet& /*set*/) {
    if (++sets == 2) pause(other_has_lit.get_token(), settings_.timeout);
  };
  const auto driver = claim(kNext);
  while (sets < 2) std::this_thread::sleep_for(1ms);
  memo_ = others;
  const auto other = claim_and_light(kOld);
  other_has_lit.request_stop();
  const bool waited = waits(*driver);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(waited), "waited");
}

// Bug 3252. The rival may begin its moves a moment after this agent's wait has ended.
TEST_F(DriverAndDevice, AnAgentThatIsDeposedWhileItWaitsTakesNoCircuitForLit) {
  settings_.timeout = 200ms;
  power_on();
  memo_.clear();
  mishaps_.before_set = [&](const GnmiSet& set) {
    const bool follows_the_wait = !set.empty();
    if (follows_the_wait) std::ignore = device_->set({.election = ElectionId{UINT64_MAX, 0}}, {});
  };
  const auto tried = [](const DeviceNews& news) {
    return news.contents || news.trouble.contains("denies us");
  };
  EXPECT_FALSE(await(*claim(kOld), tried).contents);
}

// Expected to fail (bug 3183): this device answers a claim under its lock as it would with no rival.
TEST_F(DriverAndDevice, ALockHidesNoRivalThatCameDuringAnOrderlyRestart) {
  power_on();
  claim_and_light(kOld);
  ASSERT_TRUE(device_->set({.election = ElectionId{UINT64_MAX, 0}}, {}));
  locked_ = true;
  const DeviceNews news = await(*claim(kNew), has_settled);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(news.contents) << "it is used", "it is used");
}

TEST_F(DriverAndDevice, ACrossConnectThatIsRefusedWithAnyCodeCostsOnlyItsOwnPort) {
  settings_.timeout = 100ms;
  mishaps_.refuses = "3A-6B";
  for (int code = 1; code <= static_cast<int>(kUnauthenticated); ++code) {
    power_on();
    mishaps_.breaks_with = static_cast<GnmiError::Code>(code);
    expect_only_the_refused_port_to_fail(*claim_and_light(kOld));
  }
}

TEST_F(DriverAndDevice, SoDoesOneThatLeavesASetHalfDone) {
  settings_.timeout = 100ms;
  for (const char* habits :
       {"partial-sets", "partial-sets+errors-unknown+acts-late", "errors-aborted+leaf-by-leaf"}) {
    power_on(habits, {}, {{TorId(5), true}});
    expect_only_the_refused_port_to_fail(*claim_and_light(kOld));
  }
}

TEST_F(DriverAndDevice, AFrozenDeviceIsSilentThenLostAndIsNotReadUntilItHasAnswered) {
  power_on();
  settings_.timeout = 500ms;
  const auto driver = claim(kOld);
  await(*driver, has_contents);
  mishaps_.sets_hang = mishaps_.frozen = true;
  driver->apply({}, kOld, {&kCircuit, 1});
  await(*driver, is_silent);
  await(*driver, is_lost);
  std::this_thread::sleep_for(300ms);
  mishaps_.sets_hang = mishaps_.frozen = false;
  EXPECT_THAT(*await(*driver, has_contents).contents,
              ElementsAre(testing::Field(&PortSetting::dst, TorId(1))));
}

TEST_F(DriverAndDevice, AStalledSubscriptionIsSilentThenReplaced) {
  power_on();
  const auto driver = claim(kOld);
  await(*driver, has_contents);
  mishaps_.stalled_streams = mishaps_.streams.load();
  driver->apply({}, kOld, {&kCircuit, 1});
  await(*driver, is_silent);
  EXPECT_THAT(await(*driver, is_lost).notes,
              testing::Contains(testing::HasSubstr("subscription has stalled")));
  const DeviceNews back = await(*driver, [](const DeviceNews& news) { return !news.notes.empty(); });
  ASSERT_TRUE(back.contents) << "it has waited for its own Sets, which were all answered";
  EXPECT_THAT(*back.contents, ElementsAre(kCircuit));
}

TEST_F(DriverAndDevice, AModelWithYangStateAndNoGetWorks) {
  power_on();
  mishaps_.no_get = true;
  settings_.timeout = 500ms;
  settings_.model = {
      .status_path = OcsModel::kYangStatusPath, .peer_path = OcsModel::kYangPeerPath, .state_target = ""};
  const auto driver = claim(kOld);
  await(*driver, has_contents);
  driver->apply({}, kOld, {&kCircuit, 1});
  await(*driver, has_reports);
  EXPECT_THAT(*await(*claim(kNew), has_contents).contents, ElementsAre(kCircuit));
}

TEST_F(DriverAndDevice, ADeviceInACabledSpineKeepsToItsCabledPortsAndMayJoinTwoOfOneNumber) {
  power_on();
  settings_.numbering.by_tor = false;
  settings_.cabling[TorId(0)].a.clear();
  settings_.cabling[TorId(1)].b.clear();
  constexpr PortSetting kStraight{TorId(2), TorId(2)};
  auto driver = claim(kOld);
  EXPECT_THAT(*await(*driver, has_contents).failed, testing::IsEmpty());
  expect_to_light(*driver, kStraight);
  meddle({.connect = {{TorId(0), TorId(1)}}});
  driver.reset();
  EXPECT_THAT(*await(*claim(kNew), has_contents).contents, ElementsAre(kStraight));
}

TEST_F(DriverAndDevice, ADeviceThatTakesOneCommandAtATimeAnswersEachOnceItsMirrorsHaveTurned) {
  fabric_.demand_aware.overlapping_moves = false;
  power_on();
  const auto codec = make_ocs_codec(settings_);
  device_->start_set(codec->write({.connect = {{kCircuit.src, kCircuit.dst}}}), {},
                     [](const auto& /*answer*/) {});
  const Time began = clock_now();
  ASSERT_TRUE(device_->set(codec->write({.connect = {{TorId(2), TorId(3)}}}), {}));
  EXPECT_GE(clock_now() - began, fabric_.demand_aware.reconfiguration);
  EXPECT_THAT(forwarded(), testing::Contains(Path{kCircuit.src, kCircuit.dst}));
}

TEST_F(DriverAndDevice, FramesPassOnlyOnceTheTransceiversHaveLocked) {
  fabric_.demand_aware.lock = 60s;
  power_on();
  claim_and_light(kOld);
  EXPECT_THAT(forwarded(), testing::IsEmpty());
  fabric_.demand_aware.lock = 100ms;
  power_on();
  const auto driver = claim_and_light(kOld);
  await(*driver, [&](const DeviceNews& /*news*/) { return !forwarded_empty(); });
  EXPECT_THAT(forwarded(), ElementsAre(Path{kCircuit.src, kCircuit.dst}));
}

// Ports move at random, often back to where they were and before their last move is over.
TEST_P(DriverAndDevice, LightPassesWhereverItSaysSoAndEveryMoveEnds) {
  const bool flaky = GetParam().starts_with("flaky ");
  fabric_.demand_aware.overlapping_moves = !GetParam().starts_with("serial ");
  power_on(GetParam().substr(GetParam().find(' ') + 1));
  if (flaky) settings_.timeout = 1s;
  const auto driver = claim(kOld);
  await(*driver, has_contents);
  mishaps_.flaky = flaky;
  Random random(GetParam().size());
  Matching wanted(fabric_.tors);
  IdVector<TorId, bool> blocked(fabric_.tors, false);
  IdVector<TorId, bool> confirmed(fabric_.tors, false);
  IdVector<TorId, TorId> light(fabric_.tors, kNoTor);
  const auto all_confirmed = [&](const DeviceNews& news) {
    EXPECT_FALSE(news.lost) << testing::PrintToString(news.notes);
    for (const Path path : forwarded()) {
      EXPECT_FALSE(confirmed[path.a]) << "the light of " << path.a.value << " moved";
      light[path.a] = path.b;
    }
    for (const PortReport report : news.ports) {
      EXPECT_TRUE(report.tuned && !blocked[report.src]);
      EXPECT_EQ(light[report.src], wanted.dst_of(report.src));
      confirmed[report.src] = true;
    }
    return std::ranges::all_of(wanted.tors(), [&](TorId src) {
      return confirmed[src] || blocked[src] || wanted.dst_of(src) == kNoTor;
    });
  };
  const Duration span = GetParam().contains("sonic") || flaky ? 2s : 600ms;
  for (const Time end = clock_now() + span; clock_now() < end; std::this_thread::sleep_for(span / 200)) {
    const TorId src(random.below(fabric_.tors));
    const TorId dst((src.value + 1 + random.below(2)) % fabric_.tors);
    std::vector<PortSetting> batch;
    if (const TorId rival = wanted.connect(src, dst); rival != kNoTor && rival != src)
      batch.push_back({rival, kNoTor});
    blocked[src] = random.below(4) == 0;
    batch.push_back({src, dst, blocked[src]});
    for (const PortSetting& setting : batch) confirmed[setting.src] = false;
    driver->apply({}, kOld, batch);
    await(*driver, [&](const DeviceNews& news) { return all_confirmed(news), true; });
  }
  mishaps_.flaky = false;
  await(*driver, all_confirmed);
}

INSTANTIATE_TEST_SUITE_P(
    Habits, DriverAndDevice,
    testing::Values("", "sonic", "needs-target+needs-wrapping+no-set-time+stamps-backwards",
                    "acts-late+stamps-in-seconds", "slow-sets", "merges-updates", "peer-first",
                    "peer-first+acts-late", "peer-first+acts-late+merges-updates",
                    "json-only+no-empty-sets+no-arbitration", "proto", "leaf-by-leaf+peer-first", "atomic",
                    "samples+acts-late", "serial ", "serial slow-sets+acts-late", "flaky ",
                    "flaky peer-first+acts-late+merges-updates"));

TEST_F(DriverAndDevice, TheDeviceRefusesWhatItDoesNotDo) {
  power_on("needs-target+needs-wrapping");
  const auto first_answer = [&](const GnmiSubscription& request) {
    std::vector<GnmiResult<GnmiNotification>> answers;
    device_->subscribe(request, {}, [&](const auto& answer) { answers.push_back(answer); });
    return answers.at(0);
  };
  EXPECT_FALSE(first_answer({.paths = {for_port(OcsModel::kYangStatusPath, "*")}}));
  EXPECT_FALSE(first_answer({{"STATE_DB"}, {"/PORT_TABLE"}}));
  EXPECT_FALSE(first_answer({{"STATE_DB"}, {"/OCS_PORT_TABLE"}})->synced);
  EXPECT_TRUE(first_answer({{"STATE_DB"}, {"/OCS_PORT_TABLE"}, true})->synced);
  EXPECT_THAT(device_->get({"STATE_DB"}, "/OCS_PORT_TABLE/2A/oper_status", {})->updates,
              ElementsAre(testing::Field(&GnmiUpdate::value, R"("blocked")")));
  EXPECT_FALSE(device_->get({}, "/interfaces", {}));
  EXPECT_FALSE(device_->set({.scope = {"STATE_DB"}}, {}));
  EXPECT_FALSE(device_->set({.updates = {{for_port(OcsModel().block_path, "1A"), R"("normal")"}}}, {}));
}

TEST(OcsConfig, ASetThatFailsChangesNothing) {
  const DeviceSettings device{.cabling = straight_cabling(5)};
  const auto connect = [&](int a, int b) {
    return make_ocs_codec(device)->write({.connect = {{TorId(a), TorId(b)}}}).updates.at(0);
  };
  DeviceSettings crossed = device;
  for (Cable& cable : crossed.cabling) std::swap(cable.a, cable.b);
  const GnmiUpdate backwards =
      make_ocs_codec(crossed)->write({.connect = {{TorId(3), TorId(0)}}}).updates.at(0);
  OcsConfig config({4}, {.needs_wrapping = true});
  ASSERT_FALSE(config.apply({.updates = {connect(0, 1)}}).error);
  for (const GnmiUpdate& bad :
       {connect(3, 1), connect(4, 0), backwards, GnmiUpdate{connect(3, 0).path, connect(3, 2).value},
        GnmiUpdate{"/other", "1"}, GnmiUpdate{connect(3, 0).path, "{"}}) {
    EXPECT_TRUE(config.apply({.deletes = {connect(0, 1).path}, .updates = {connect(2, 1), bad}}).error)
        << bad.path;
    EXPECT_EQ(config.setting(TorId(0)).dst, TorId(1));
    EXPECT_EQ(config.setting(TorId(2)).dst, kNoTor);
  }
}

TEST_F(DriverAndDevice, AnOutputThatSomeoneBlocksStopsItsCircuitAndIsOpenedByTheNextMove) {
  power_on();
  const auto driver = claim_and_light(kOld);
  forwarded();
  GnmiSet block{.updates = {{for_port(settings_.model.block_path, "2B"), settings_.model.block_value}}};
  block.election = {mishaps_.election_high, mishaps_.election_low};
  ASSERT_TRUE(device_->set(block, {}));
  EXPECT_THAT(await(*driver, has_reports).ports, ElementsAre(PortReport{kCircuit.src, false}));
  EXPECT_THAT(forwarded(), ElementsAre(Path{kCircuit.src, kNoTor}));
  expect_to_light(*driver, kCircuit);
  EXPECT_THAT(forwarded(), ElementsAre(Path{kCircuit.src, kCircuit.dst}));
}

TEST_F(DriverAndDevice, ADeviceThatAnswersNothingIsUnheardLongBeforeItsTimeout) {
  power_on();
  const auto driver = claim_and_light(kOld);
  mishaps_.frozen = true;
  const auto unheard = [](const DeviceNews& news) { return news.lost || news.unheard_since != kNever; };
  EXPECT_FALSE(await(*driver, unheard).lost);
  // A last word that comes after the question does not answer it for good.
  expect_to_light(*driver, kMoved);
  EXPECT_FALSE(await(*driver, unheard).lost);
}

}  // namespace
}  // namespace heliostat
