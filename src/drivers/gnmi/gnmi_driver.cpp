#include "drivers/gnmi/gnmi_driver.h"

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "drivers/gnmi/device_claim.h"
#include "drivers/gnmi/device_reading.h"
#include "drivers/gnmi/gnmi_errors.h"
#include "drivers/gnmi/ocs_session.h"
#include "drivers/gnmi/sample_watch.h"
#include "drivers/gnmi/set_wording.h"
#include "drivers/gnmi/state_audit.h"
#include "protocol/generation.h"
#include "protocol/switch_control.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

constexpr Duration kRetryPause = 100ms;
constexpr Duration kLongestPause = 1s;
// An attempt that has searched for a wording has made dozens of calls, and the pause after it may be longer
// by so much for each.
constexpr Duration kPauseForWording = 250ms;
// The device is asked for its capabilities this often. Any answer, even an error, shows that it still runs.
constexpr Duration kProbePeriod = 1s;
// A connection that takes no new call is pinged only twice, which takes at least so long.
constexpr Duration kTimeOfLastPings = 4s;
// A Set that is given up on may yet land, so the next Set waits for its answer for so many timeouts.
constexpr int kTimeoutsForLateSet = 12;
// An agent that is asked to stop gives the device so long to answer its last Set.
constexpr Duration kTimeToLeave = 1s;

// Ranks by generation, then by the epoch of admission, then by contact. The highest bit outranks the ids of
// releases up to 0.5.0, which had no generation.
ElectionId rank(Authority authority, std::uint32_t contact) {
  const std::uint64_t generation = generation_of(authority.token).value | 1U << 31U;
  return {generation << 32U | authority.admitted.value >> 32U, authority.admitted.value << 32U | contact};
}

Duration longest_move(const Fabric& fabric) {
  return fabric.demand_aware.reconfiguration + fabric.demand_aware.move_jitter;
}

class GnmiDriver final : public SwitchDriver {
 public:
  GnmiDriver(DeviceSettings device, const Fabric& fabric, ConnectToDevice connect, std::function<void()> wake,
             std::shared_ptr<CleanStops> stops, DriverNeighbours neighbours)
      : device_(std::move(device)),
        codec_(neighbours.codec ? std::move(neighbours.codec) : make_ocs_codec(device_)),
        head_start_(neighbours.head_start),
        state_lag_(kTimeToReport + (2 * fabric.demand_aware.longest_dark())),
        settings_{.can_block = !device_.model.block_path.empty(),
                  .dark = longest_move(fabric),
                  .grace = fabric.control.stuck_after,
                  .patience = device_.timeout + state_lag_,
                  .most_in_set = codec_->most_ports_in_set(),
                  .queueing = fabric.demand_aware.overlapping_moves ? 0s : longest_move(fabric),
                  .shortest_move = fabric.demand_aware.reconfiguration,
                  .numbering = device_.numbering,
                  .outputs_show_light = device_.model.is_sonic() || device_.two_way,
                  .two_way = device_.two_way,
                  .beat = neighbours.beat},
        connect_(std::move(connect)),
        wake_([this, wake = std::move(wake)] {
          stirred_ = true;
          wake();
        }),
        stops_(std::move(stops)),
        before_leaving_(std::move(neighbours.before_leaving)),
        keeper_([this](const std::stop_token& stop) { keep_contact(stop); }) {}
  GnmiDriver(const GnmiDriver&) = delete;
  GnmiDriver& operator=(const GnmiDriver&) = delete;
  ~GnmiDriver() override {
    if (before_leaving_) before_leaving_();
    const std::jthread deadline([this](const std::stop_token& left) {
      if (pause(left, kTimeToLeave)) out_of_time_.request_stop();
    });
    keeper_.request_stop();
    keeper_.join();
    if (claim_.at_rest(clock_now()) && !claim_.may_have_a_rival() && inherited_.empty())
      stops_->leave(device_.address, authority_);
  }

  void apply(Time /*now*/, Authority authority, std::span<const PortSetting> batch) override {
    Lock lock(mutex_);
    stirred_ = true;
    if (std::exchange(authority_, authority) == Authority()) keeper_wakes_.notify_one();
    if (session_) session_->apply(batch);
    send_what_is_due(lock);
    if (device_.two_way && session_ && session_->has_news()) wake_();
  }

  Time poll(Time now, DeviceNews& news) override {
    if (!stirred_ && now < next_poll_) return next_poll_;
    stirred_ = false;
    Lock lock(mutex_);
    send_what_is_due(lock);
    news.lost = std::exchange(lost_, false);
    news.trouble = trouble_;
    std::ranges::move(std::exchange(notes_, {}), std::back_inserter(news.notes));
    if (!session_) return next_poll_ = kNever;
    next_poll_ = session_->poll(now, news);
    // The device's state of a port that is not ours is never read, so it looks absent.
    if (news.failed)
      std::erase_if(*news.failed, [&](SwitchPort port) { return device_.name_of(port).empty(); });
    news.unheard_since = kNever;
    if (probe_owed_since_ == kNever) return next_poll_;
    const Time since = std::max(probe_owed_since_, heard_at_);
    const Time late_at = since + probe_pace_.limit(settings_.grace);
    if (now >= late_at) news.unheard_since = since;
    news.silent_since = std::min(news.silent_since, news.unheard_since);
    return next_poll_ = std::min(next_poll_, now < late_at ? late_at : kNever);
  }

  [[nodiscard]] std::optional<std::uint64_t> identity() const override {
    const Lock lock(mutex_);
    return identity_;
  }

  void set_twin(std::optional<DeviceId> twin) override {
    const Lock lock(mutex_);
    twin_ = twin;
    if (const Result<> alone = check_twin(lock); !alone) end_contact(alone.error());
  }

 private:
  using Lock = std::unique_lock<std::mutex>;

  // The subscription that a session lives by.
  struct Feed {
    FirstValues first;
    std::optional<SampleWatch> samples;
    std::optional<GnmiError> refusal;  // Before the first values were complete. The mutex guards it.
    std::unique_ptr<GnmiStream> stream;
  };

  void keep_contact(const std::stop_token& stop) {
    Lock lock(mutex_);
    if (!keeper_wakes_.wait(lock, stop, [&] { return authority_ != Authority(); })) return;
    const Authority predecessor{stops_->predecessors_admission(device_.address), authority_.token};
    const DeviceClaim::IdRange earlier{rank(predecessor, 0), rank(predecessor, UINT32_MAX)};
    if (stops_->left_by_predecessor(device_.address, authority_)) claim_.inherit(clock_now(), earlier);
    if (auto marked = stops_->marked_by_predecessor(device_, authority_)) {
      claim_.inherit(clock_now(), earlier);
      inherited_ = *std::move(marked);
      if (!inherited_.empty())
        claim_.lose_touch();  // A Set may still be on its way, and only a claim stops it.
    }
    for (Duration backoff = kRetryPause; !stop.stop_requested();) {
      contact_ = {};
      session_began_ = kNever;
      lock.unlock();
      const Duration longest = hold_contact(stop);
      lock.lock();
      if (clock_now() - kProbePeriod > session_began_) backoff = kRetryPause;
      backoff = std::min(backoff, longest);
      keeper_wakes_.wait_for(lock, stop, std::exchange(backoff, 2 * backoff), [] { return false; });
    }
  }

  // Returns how long the pause before the next attempt may grow. A device that is there, and refuses what we
  // ask, is tried less and less often. One that is not there loses nothing by being tried.
  Duration hold_contact(const std::stop_token& stop) {
    const std::stop_callback end_with_driver(stop,
                                             [contact = contact_]() mutable { contact.request_stop(); });
    const Result<std::unique_ptr<GnmiTarget>> target = connect_(device_);
    if (!holds(target)) return kRetryPause;
    // SONiC keeps one subscription for each connection, so the state is read through another.
    const Result<std::unique_ptr<GnmiTarget>> second = connect_(device_);
    if (!holds(second)) return kRetryPause;
    const GnmiResult<GnmiCapabilities> offered =
        (*target)->capabilities({device_.timeout, contact_.get_token()});
    DeviceReader reader(**second, *codec_, device_, contact_.get_token(),
                        offered.value_or(GnmiCapabilities()));
    if (offered && !device_.username.empty()) reader.try_login();
    if (holds(identify(reader)) && holds(claim(**target, reader.scope_of_sets()))) {
      // The first try is left out while the login is in doubt.
      if (identity() != DeviceIdentity::kUnread || holds(identify(reader)))
        holds(hold_session(**target, reader));
      Lock lock(mutex_);
      keeper_wakes_.wait(lock, [&] { return sets_unfinished_ == 0; });
      ++contacts_;
      if (!stop.stop_requested()) claim_.lose_touch();
    }
    if (!offered && offered.error().absent) return kRetryPause;
    return kLongestPause + (reader.wordings_in_doubt() * kPauseForWording);
  }

  Result<> identify(DeviceReader& reader) {
    const GnmiResult<std::string> name = reader.identity();
    const Lock lock(mutex_);
    identity_ = name ? std::hash<std::string>()(*name) | 1U : DeviceIdentity::kUnread;
    if (name && name->empty()) identity_.reset();
    return check_twin(lock);
  }

  Result<> check_twin(const Lock& /*held*/) const {
    if (!twin_ || !identity_) return {};
    return failed(
        "it has the same identity as device {}; correct an address in devices.toml, and restart both agents",
        *twin_);
  }

  Result<> claim(GnmiTarget& target, const GnmiScope& scope) {
    Lock lock(mutex_);
    const ElectionId id = election_id(lock);
    lock.unlock();
    return claim_.take(target, scope, id, contact_.get_token(), [&](Duration span) {
      const Lock noting(mutex_);
      trouble_.clear();
      inherited_.clear();  // This wait covers them.
      note(fmt::format("waits {} ms for any earlier Set to land on the device at {}", span / 1ms,
                       device_.address));
    });
  }

  std::unique_ptr<Feed> start_feed(GnmiTarget& target, const DeviceReader& reader,
                                   const std::optional<DeviceConfig>& config) {
    auto made = std::make_unique<Feed>(FirstValues(*codec_, device_.cabling.size()));
    if (reader.subscription().mode != GnmiMode::kOnChange) made->samples.emplace(device_.cabling.size());
    made->stream = target.subscribe(
        reader.subscription(), {},
        [&, &feed = *made, scope = reader.scope_of_sets()](const auto& notification) {
          if (feed.refusal) return;
          if (feed.first.complete()) {
            holds(listen(notification, feed.samples));
          } else if (const GnmiResult<> taken = feed.first.take(notification); !taken) {
            const Lock lock(mutex_);
            feed.refusal = taken.error();
            keeper_wakes_.notify_one();
          } else if (feed.first.complete() && holds(codec_->check_cabling(feed.first.state()))) {
            open_session(target, scope, config ? *config : feed.first.implied_config(), feed);
          }
        });
    return made;
  }

  // A server that has room for one subscription may not have ended the one that read the state, so this tries
  // again.
  Result<std::unique_ptr<Feed>> open_feed(GnmiTarget& target, const DeviceReader& reader,
                                          const std::optional<DeviceConfig>& config) {
    for (Duration wait = kRetryPause;; wait *= 2) {
      std::unique_ptr<Feed> feed = start_feed(target, reader, config);
      Lock lock(mutex_);
      keeper_wakes_.wait_for(lock, contact_.get_token(), device_.timeout,
                             [&] { return session_ || feed->refusal; });
      if (session_) return feed;
      if (!feed->refusal) end_contact(failed("it has not sent the state of its ports").error());
      const GnmiError refusal = feed->refusal.value_or(GnmiError());
      lock.unlock();
      if (wait > kTimeToReport || refusal.code == GnmiError::Code::kUnavailable ||
          !pause(contact_.get_token(), wait))
        return failed("it has not sent the state of its ports: {}", explain(refusal));
    }
  }

  Result<> hold_session(GnmiTarget& target, DeviceReader& reader) {
    const std::optional<DeviceConfig> config =
        HELIO_TRY(reader.first_config(claim_.last_set_at() + settings_.patience));
    const std::unique_ptr<Feed> feed = HELIO_TRY(open_feed(target, reader, config));
    const std::jthread prober([&] { keep_probing(target); });
    const std::jthread checker([&] { keep_checking_claim(target); });
    holds(watch(reader));
    holds(Result<>(failed("stopped")));
    return {};
  }

  void open_session(GnmiTarget& target, const GnmiScope& scope, const DeviceConfig& config,
                    const Feed& feed) {
    const DeviceState& state = feed.first.state();
    const Lock lock(mutex_);
    if (contact_.stop_requested()) return;
    target_ = &target;
    session_began_ = clock_now();
    unavailable_since_ = kNever;
    probe_owed_since_ = kNever;
    wording_.begin(scope);
    trouble_.clear();
    session_ = std::make_unique<OcsSession>(settings_, config, state, std::exchange(first_set_, SIZE_MAX));
    take_over_marks();
    audit_ = StateAudit(state.size(), settings_.patience, device_.numbering);
    if (feed.samples) set_sample_period(feed.samples->period());
    note(fmt::format(
        "is in contact with the device at {}{}", device_.address,
        claim_.arbitrates() ? "" : ", which takes no election id, and so cannot shut out an earlier agent"));
    keeper_wakes_.notify_one();
  }

  void take_over_marks() {
    for (const SwitchPort port : inherited_) marks_.mark(PortMarks::Kind::kInherited, port);
    session_->freeze(inherited_);
    vouched_as_ = authority_;
    stops_->vouch_for_marks(device_, authority_, marks_);
    thaw_at_ = inherited_.empty() ? kNever : session_began_ + device_.timeout;
    if (inherited_.empty()) return;
    note(fmt::format("leaves {} ports of the device at {} alone for {} ms, as an earlier Set may change them",
                     inherited_.size(), device_.address, device_.timeout / 1ms));
    inherited_.clear();
  }

  // As at the end of a claim's wait.
  Result<> thaw(Lock& lock) {
    const ElectionId id = rank(claimed_, contacts_);
    GnmiSet barrier = claim_.barrier(id);
    barrier.scope = wording_.scope();
    const Time sent_at = clock_now();
    GnmiResult<GnmiTime> answer;
    unlocked(lock, [&, &target = *target_] {
      answer = target.set(barrier, {device_.timeout, contact_.get_token()});
    });
    if (!session_) return {};
    if (id != rank(claimed_, contacts_)) return {};  // A later id of our own may have outranked it.
    HELIO_TRY(claim_.take_barrier_answer(sent_at, answer));
    thaw_at_ = kNever;
    session_->thaw_from(clock_now());
    return {};
  }

  Result<> listen(const GnmiResult<GnmiNotification>& notification, std::optional<SampleWatch>& samples) {
    if (!notification) return failed("{}", explain(notification.error()));
    StateChanges changes = HELIO_TRY(codec_->read_state(*notification));
    if (samples) samples->take(clock_now(), changes);
    Lock lock(mutex_);
    if (!session_) return {};
    heard_at_ = clock_now();
    if (samples) set_sample_period(samples->period());
    audit_.hear(changes);
    HELIO_TRY(session_->take(heard_at_, changes));
    follow_up(lock);
    return {};
  }

  void set_sample_period(Duration period) {
    session_->set_sample_period(period);
    audit_.set_sample_period(period);
  }

  // For the threads that do not poll.
  void follow_up(Lock& lock) {
    stirred_ = true;
    if (session_ && session_->reading_due() == kLongAgo) keeper_wakes_.notify_one();
    const bool news = session_ && session_->has_news();
    if (news) unlocked(lock, wake_);
    send_what_is_due(lock);
    if (!news && session_ && next_poll_ > session_->poll_by(clock_now())) unlocked(lock, wake_);
  }

  // The thread that finds a Set due sends it, which spares a wake-up. If the answer comes before the call has
  // returned, that thread sends the next Set too, so answers that come at once cannot nest.
  void send_what_is_due(Lock& lock) {
    while (session_ && !contact_.stop_requested() && session_->set_sent_at() == kNever && !starting_set_) {
      const Time now = clock_now();
      const bool claims =
          std::exchange(claim_wanted_, false) || (claim_.arbitrates() && claimed_ != authority_);
      if (!claims && !session_->may_send(now)) return;
      const ConfigChanges changes = session_->next_set(now);
      if (session_->reading_due() <= now) keeper_wakes_.notify_one();
      if (changes.empty() && !claims) return;
      send(lock, now, changes);
    }
  }

  void send(Lock& lock, Time now, const ConfigChanges& changes) {
    const bool moves = !changes.empty();
    session_->set_sent(now);
    if (moves) claim_.note_set(now, now);
    session_->visit_ports_of_set([&](SwitchPort port) { marks_.mark(PortMarks::Kind::kOwn, port); });
    sets_unfinished_ += 2;  // Its start and its answer, in either order.
    starting_set_ = true;
    const GnmiPatience patience{device_.timeout * kTimeoutsForLateSet,
                                (moves ? out_of_time_ : contact_).get_token()};
    GnmiSet set = moves ? GnmiSet() : claim_.request();
    unlocked(lock, [&, &target = *target_, id = election_id(lock), scope = wording_.scope(),
                    fenced = claim_.arbitrates()] {
      if (moves) set = codec_->write(changes);
      set.scope = scope;
      if (fenced) set.election = id;
      const auto contents = SetWording::Contents::of(set);
      target.start_set(std::move(set), patience,
                       [=, this](const auto& done) { take_answer(moves, contents, id, done); });
    });
    starting_set_ = false;
    finish_set();
  }

  void take_answer(bool moves, SetWording::Contents contents, ElectionId id,
                   const GnmiResult<GnmiTime>& done) {
    Lock lock(mutex_);
    const Time now = clock_now();
    claim_.note_answer(id, done);
    if (done) heard_at_ = now;
    if (done) wording_.succeeded(contents);
    if (!done && moves) take_failure(now, contents, done.error());
    if (!done && is_outranked(done.error())) end_contact(failed("{}", explain(done.error())).error());
    if (session_) session_->set_done(now);
    clear_marks_if_at_rest(now);
    follow_up(lock);
    finish_set();
  }

  void take_failure(Time now, SetWording::Contents contents, const GnmiError& error) {
    const Time lands_by = is_refusal(error) ? now : now + device_.timeout;
    claim_.note_set(now, lands_by);
    if (!session_) return;
    const bool blames = !wording_.failed(contents, error) && unavailable_since_ == kNever;
    if (const std::optional<TorId> src = session_->set_failed(now, lands_by, blames); src && blames)
      note(fmt::format("the device at {} refuses to change {}: {}", device_.address,
                       device_.numbering.describe({*src}), explain(error)));
    keeper_wakes_.notify_one();
  }

  void clear_marks_if_at_rest(Time now) {
    if (!session_ || session_->set_sent_at() != kNever || session_->rests_until() != kLongAgo ||
        !claim_.at_rest(now))
      return;
    marks_.clear(PortMarks::Kind::kOwn);
    if (!session_->has_frozen_ports()) marks_.clear(PortMarks::Kind::kInherited);
  }

  void finish_set() {
    if (--sets_unfinished_ == 0 && contact_.stop_requested()) keeper_wakes_.notify_one();
  }

  static void unlocked(Lock& lock, const auto& work) {
    lock.unlock();
    work();
    lock.lock();
  }

  [[nodiscard]] Duration first_wait(Duration period) const { return period - (head_start_ % period); }

  // It has a thread of its own, so that a reading that hangs cannot hide a device that has frozen.
  void keep_probing(GnmiTarget& target) {
    Duration wait = first_wait(kProbePeriod);
    for (int refusals = 0; pause(contact_.get_token(), std::exchange(wait, kProbePeriod));) {
      Lock lock(mutex_);
      const Time sent_at = clock_now();
      probe_owed_since_ = std::min(probe_owed_since_, sent_at);
      const Duration limit = probe_pace_.limit(settings_.grace);
      GnmiResult<GnmiCapabilities> answer;
      unlocked(lock, [&] {
        wake_();
        const GnmiPatience patience{device_.timeout, contact_.get_token()};
        answer = probe(target, patience, limit);
        // Logins may then be held back. With no calls, nothing would show that the device still runs.
        refusals = !answer ? refusals + 1 : 0;
        if (refusals > 0 && refusals % 2 == 0) std::ignore = target.knock(patience);
      });
      if (!session_) return;
      take_probe(clock_now() - sent_at, heard_at_ >= sent_at, answer);
      unlocked(lock, wake_);
    }
  }

  // Whoever claims the device waits for its timeout before it moves a circuit. By then ours must have
  // stopped.
  void keep_checking_claim(GnmiTarget& target) {
    const Duration period = std::clamp(device_.timeout / 3, kRetryPause, kProbePeriod);
    for (Duration wait = first_wait(period); pause(contact_.get_token(), wait); wait = period) {
      Lock lock(mutex_);
      const ElectionId id = rank(claimed_, contacts_);
      if (!claim_.arbitrates() || !claim_.holds(id)) continue;
      GnmiSet check = DeviceClaim::check();
      check.scope = wording_.scope();
      check.election = id;
      GnmiResult<GnmiTime> answer;
      unlocked(lock, [&] { answer = target.set(check, {device_.timeout, contact_.get_token(), true}); });
      // A later id of our own outranks it too.
      if (answer || !is_outranked(answer.error()) || id != rank(claimed_, contacts_)) continue;
      claim_.note_answer(id, answer);
      end_contact(failed("{}", explain(answer.error())).error());
    }
  }

  // A device may take seconds to refuse a password. Calls with no login show meanwhile that it still runs.
  GnmiResult<GnmiCapabilities> probe(GnmiTarget& target, const GnmiPatience& patience, Duration limit) {
    if (device_.username.empty()) return target.capabilities(patience);
    const std::jthread knocker([&](const std::stop_token& answered) {
      while (pause(answered, limit / 3)) {
        const Time sent_at = clock_now();
        const GnmiResult<std::string> answer = target.knock({device_.timeout, answered});
        const Time now = clock_now();
        Lock lock(mutex_);
        if (answered.stop_requested() || has_hung(answer, now - sent_at)) continue;
        probe_owed_since_ = now;
        unlocked(lock, wake_);  // The agent may have been told of a silence, which is now over.
      }
    });
    return target.capabilities(patience);
  }

  // A call that hangs and then fails was ended by its deadline or its connection, and not by the device.
  [[nodiscard]] bool has_hung(const auto& answer, Duration taken) const {
    using enum GnmiError::Code;
    return !answer && taken >= probe_pace_.limit(settings_.grace) &&
           (answer.error().code == kUnavailable || answer.error().code == kDeadlineExceeded);
  }

  void take_probe(Duration taken, bool heard_meanwhile, const GnmiResult<GnmiCapabilities>& answer) {
    using enum GnmiError::Code;
    if (!has_hung(answer, taken)) {
      probe_owed_since_ = kNever;
      probe_pace_.learn(taken, settings_.grace);
    }
    // A server is told the deadline, and keeps it by a clock of its own, which may be a little ahead.
    if (!answer && taken >= device_.timeout * 9 / 10 && !heard_meanwhile)
      return end_contact(failed("it has not answered in {} ms", device_.timeout / 1ms).error());
    trouble_.clear();
    // A server that stops in good order takes no new call, but lets the subscription run on.
    const bool unavailable = !answer && answer.error().code == kUnavailable;
    const Time now = clock_now();
    unavailable_since_ = unavailable ? std::min(unavailable_since_, now) : kNever;
    // Once the pings have ended, only a notification shows that such a device still has power.
    if (unavailable && now >= std::max(unavailable_since_, heard_at_) + kTimeOfLastPings + device_.timeout)
      return end_contact(failed("{}", explain(answer.error())).error());
    if (answer || (answer.error().code != kUnauthenticated && !unavailable)) return;
    trouble_ =
        fmt::format("can move no circuit on the device at {}: {}", device_.address, explain(answer.error()));
    note(trouble_);
  }

  // Reads the device again whenever that is due, until the contact ends. A reading that fails leaves the
  // subscription as trustworthy as it was, so it is only tried again.
  Result<> watch(DeviceReader& reader) {
    Lock lock(mutex_);
    Time round_at = clock_now() + first_wait(kProbePeriod);
    Time config_from = kLongAgo;
    const auto config_due = [&] {
      return session_ ? std::max(session_->reading_due(), config_from) : kNever;
    };
    while (session_ && !contact_.stop_requested()) {
      const Time now = clock_now();
      if (now >= thaw_at_) {
        HELIO_TRY(thaw(lock));
      } else if (now >= round_at) {
        HELIO_TRY(audit(reader, lock));
        round_at = clock_now() + kProbePeriod;
      } else if (const Time due = config_due(); now < due) {
        keeper_wakes_.wait_for(lock, contact_.get_token(), std::min({round_at, due, thaw_at_}) - now,
                               [&] { return config_due() < due; });
      } else if (!HELIO_TRY(read_config(reader, lock))) {
        config_from = clock_now() + kProbePeriod;
      }
      follow_up(lock);
    }
    return {};
  }

  Result<> audit(DeviceReader& reader, Lock& lock) {
    session_->end_refusals(clock_now());
    clear_marks_if_at_rest(clock_now());
    if (std::exchange(vouched_as_, authority_) != authority_)
      stops_->vouch_for_marks(device_, authority_, marks_);
    claim_wanted_ = !claim_.holds(rank(authority_, contacts_));
    if (!HELIO_TRY(audit_.begin_round())) return {};
    GnmiResult<DeviceState> state;
    unlocked(lock, [&] {
      const GnmiResult<FirstValues> values = reader.state();
      state = values ? GnmiResult<DeviceState>(values->state()) : std::unexpected(values.error());
    });
    if (!session_ || !was_read(state)) return {};
    HELIO_TRY(codec_->check_cabling(*state));
    session_->absorb(clock_now(), HELIO_TRY(audit_.take_reading(clock_now(), session_->state(), *state)));
    return audit_.confirmed() ? session_->take(clock_now(), {}) : Result<>();
  }

  // Returns whether the device gave it.
  Result<bool> read_config(DeviceReader& reader, Lock& lock) {
    GnmiResult<ConfigReading> reading;
    unlocked(lock, [&] { reading = reader.config_or_implied(state_lag_); });
    if (!session_ || !was_read(reading)) return false;
    HELIO_TRY(session_->take_config(clock_now(), *reading));
    return true;
  }

  template <class T>
  bool was_read(const GnmiResult<T>& reading) {
    if (reading) heard_at_ = clock_now();
    if (!reading && !std::exchange(said_unreadable_, true) && !contact_.stop_requested())
      note(fmt::format("cannot read the device at {} again: {}", device_.address, explain(reading.error())));
    said_unreadable_ = !reading;
    return reading.has_value();
  }

  ElectionId election_id(const Lock& /*held*/) {
    claimed_ = authority_;
    return rank(claimed_, contacts_);
  }

  // Ends the contact if the outcome is an error.
  template <class T>
  bool holds(const Result<T>& outcome) {
    if (outcome) return true;
    Lock lock(mutex_);
    end_contact(outcome.error());
    return false;
  }
  // Only the first reason counts: the others follow from it.
  void end_contact(const Error& reason) {
    if (session_) {
      lost_ = true;
      claim_.note_set(kLongAgo, session_->rests_until());
      if (session_->has_frozen_ports()) claim_.note_set(kLongAgo, clock_now() + device_.timeout);
      // The Set may have been too large, or taken too long, to succeed at all.
      if (session_->ports_in_set() > 0) first_set_ = (session_->ports_in_set() + 1) / 2;
    }
    session_.reset();
    stops_->withdraw_marks(device_.address);  // Another agent may have the device now.
    if (!contact_.request_stop()) return;
    trouble_ = fmt::format("has no contact with the device at {}: {}", device_.address, reason.message);
    note(trouble_);
  }

  void note(std::string text) {
    if (std::exchange(last_note_, text) != text) notes_.push_back(std::move(text));
    wake_();
  }

  const DeviceSettings device_;
  const std::shared_ptr<const OcsCodec> codec_;
  const Duration head_start_;
  const Duration state_lag_;  // The longest from when a Set lands until the state shows all that it did.
  const SessionSettings settings_;
  const ConnectToDevice connect_;
  const std::function<void()> wake_;
  const std::shared_ptr<CleanStops> stops_;
  const std::function<void()> before_leaving_;
  std::stop_source out_of_time_;
  // Something has happened since the last poll. An agent polls all of its drivers for the news of any one.
  std::atomic<bool> stirred_ = true;
  DeviceClaim claim_{*codec_, device_};  // The keeper's between sessions. The mutex guards it during one.

  mutable std::mutex mutex_;  // Guards all that follows.
  std::condition_variable_any keeper_wakes_;
  Authority authority_;
  Authority claimed_;
  Authority vouched_as_;
  PortMarks marks_ = stops_->make_marks(device_);
  std::vector<SwitchPort>
      inherited_;  // The marks of a killed predecessor, until a session or a wait has them.
  Time thaw_at_ = kNever;
  std::optional<std::uint64_t> identity_ = DeviceIdentity::kUnread;
  std::optional<DeviceId> twin_;
  std::uint32_t contacts_ = 0;
  std::stop_source contact_;  // The keeper replaces it while no other thread of a contact runs.
  std::unique_ptr<OcsSession> session_;
  StateAudit audit_{0, 0s};  // These two are the session's.
  GnmiTarget* target_ = nullptr;
  SetWording wording_;
  std::size_t first_set_ = SIZE_MAX;  // Of the next session.
  int sets_unfinished_ = 0;
  bool starting_set_ = false;
  bool claim_wanted_ = false;
  Time session_began_ = kNever;
  Time probe_owed_since_ = kNever;
  DevicePace probe_pace_;
  Time heard_at_ = kLongAgo;  // Of anything but a probe's answer.
  Time next_poll_ = kNever;
  Time unavailable_since_ = kNever;  // By the probes. No port is then to blame for a Set that fails.
  bool lost_ = false;
  bool said_unreadable_ = false;
  std::vector<std::string> notes_;
  std::string last_note_;
  std::string trouble_;
  std::jthread keeper_;
};

}  // namespace

std::unique_ptr<SwitchDriver> make_gnmi_driver(DeviceSettings device, const Fabric& fabric,
                                               ConnectToDevice connect, std::function<void()> wake,
                                               std::shared_ptr<CleanStops> stops,
                                               DriverNeighbours neighbours) {
  return std::make_unique<GnmiDriver>(std::move(device), fabric, std::move(connect), std::move(wake),
                                      std::move(stops), std::move(neighbours));
}

}  // namespace heliostat
