#include "drivers/gnmi/gnmi_driver.h"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "drivers/gnmi/device_claim.h"
#include "drivers/gnmi/ocs_session.h"
#include "drivers/gnmi/state_audit.h"
#include "protocol/generation.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

constexpr Duration kRetryPause = 100ms;
constexpr Duration kLongestPause = 500ms;
// An empty Set this often shows that the device still answers, and still takes us for its master.
constexpr Duration kProbePeriod = 1s;
// A Set that is given up on may yet land, so the next contact waits for its answer for so many timeouts.
constexpr int kTimeoutsForLateSet = 12;
// An agent that is asked to stop gives the device so long to answer its last Set, and to drop its mark.
constexpr Duration kTimeToLeave = 1s;
// A device's state may trail its hardware, whatever its Sets take. SONiC's is polled each second.
constexpr Duration kTimeToReport = 2s;

// Ranks by generation, then by the epoch of admission, then by contact. The highest bit outranks the ids of
// releases up to 0.5.0, which had no generation.
ElectionId rank(Authority authority, std::uint32_t contact) {
  const std::uint64_t generation = generation_of(authority.token).value | 1U << 31U;
  return {generation << 32U | authority.admitted.value >> 32U, authority.admitted.value << 32U | contact};
}

class GnmiDriver final : public SwitchDriver {
 public:
  GnmiDriver(DeviceSettings device, const Fabric& fabric, ConnectToDevice connect, std::function<void()> wake)
      : device_(std::move(device)),
        settings_{.can_block = !device_.model.block_path.empty(),
                  .dark = fabric.demand_aware.reconfiguration + fabric.demand_aware.move_jitter,
                  .grace = fabric.control.stuck_after,
                  .patience = device_.timeout + kTimeToReport + (2 * fabric.demand_aware.longest_dark()),
                  .most_in_set = codec_->most_ports_in_set()},
        connect_(std::move(connect)),
        wake_(std::move(wake)),
        keeper_([this](const std::stop_token& stop) { keep_contact(stop); }) {}
  GnmiDriver(const GnmiDriver&) = delete;
  GnmiDriver& operator=(const GnmiDriver&) = delete;
  ~GnmiDriver() override {
    const std::jthread deadline([this](const std::stop_token& left) {
      if (pause(left, kTimeToLeave)) out_of_time_.request_stop();
    });
    keeper_.request_stop();
    keeper_.join();
  }

  void apply(Time /*now*/, Authority authority, std::span<const PortSetting> batch) override {
    Lock lock(mutex_);
    if (std::exchange(authority_, authority) == Authority()) keeper_wakes_.notify_one();
    if (session_) session_->apply(batch);
    send_what_is_due(lock);
  }

  Time poll(Time now, DeviceNews& news) override {
    Lock lock(mutex_);
    send_what_is_due(lock);
    const Time set_overdue =
        session_ && session_->set_sent_at() != kNever ? session_->set_sent_at() + device_.timeout : kNever;
    if (now >= set_overdue)
      end_contact(failed("it has not answered a Set in {} ms", device_.timeout / 1ms).error());
    news.lost = std::exchange(lost_, false);
    news.trouble = trouble_;
    std::ranges::move(std::exchange(notes_, {}), std::back_inserter(news.notes));
    return next_poll_ = session_ ? std::min(session_->poll(now, news), set_overdue) : kNever;
  }

 private:
  using Lock = std::unique_lock<std::mutex>;

  void keep_contact(const std::stop_token& stop) {
    Lock lock(mutex_);
    keeper_wakes_.wait(lock, stop, [&] { return authority_ != Authority(); });
    for (Duration backoff = kRetryPause; !stop.stop_requested();) {
      const Time began = clock_now();
      const std::uint32_t contacts = contacts_;
      contact_ = {};
      lock.unlock();
      hold_contact(stop);
      lock.lock();
      if (clock_now() - began > kProbePeriod) backoff = kRetryPause;
      // A device that answers, and then refuses what we ask, is read again less and less often.
      const Duration pause =
          contacts_ != contacts ? std::exchange(backoff, std::min(2 * backoff, kLongestPause)) : kRetryPause;
      keeper_wakes_.wait_for(lock, stop, pause, [] { return false; });
    }
  }

  void hold_contact(const std::stop_token& stop) {
    const std::stop_callback end_with_driver(stop,
                                             [contact = contact_]() mutable { contact.request_stop(); });
    const Result<std::unique_ptr<GnmiTarget>> target = connect_(device_);
    if (!holds(target)) return;
    // SONiC keeps one subscription for each connection, so the state is read through another.
    const Result<std::unique_ptr<GnmiTarget>> second = connect_(device_);
    if (!holds(second)) return;
    const DeviceReader reader{**target, *codec_, device_, contact_.get_token()};
    if (!holds(claim(reader))) return;
    holds(hold_session(reader, {**second, *codec_, device_, contact_.get_token()}));
    Lock lock(mutex_);
    keeper_wakes_.wait(lock, [&] { return sets_unfinished_ == 0; });
    const ElectionId id = election_id(lock);
    lock.unlock();
    if (stop.stop_requested()) claim_.give_up({**target, *codec_, device_, out_of_time_.get_token()}, id);
    lock.lock();
    ++contacts_;
  }

  Result<> claim(const DeviceReader& reader) {
    Lock lock(mutex_);
    const ElectionId id = election_id(lock);
    const Epoch boot = claimed_.admitted;
    lock.unlock();
    return claim_.take(reader, id, boot, [&] {
      const Lock noting(mutex_);
      trouble_.clear();
      note(fmt::format("waits {} ms for any earlier Set to land on the device at {}", device_.timeout / 1ms,
                       device_.address));
    });
  }

  Result<> hold_session(const DeviceReader& reader, const DeviceReader& auditor) {
    const DeviceState shown = HELIO_TRY(auditor.state());
    const std::optional<DeviceConfig> config = HELIO_TRY(reader.config(shown));
    if (!config) pause(reader.stop, settings_.patience);  // For the state to show what earlier Sets did.
    FirstValues first(reader);
    const auto stream = reader.target.subscribe(codec_->subscription(), {}, [&](const auto& notification) {
      if (first.complete()) {
        holds(listen(notification));
      } else if (holds(first.take(notification)) && first.complete()) {
        open_session(reader, config ? *config : first.implied_config(), first.state());
      }
    });
    Lock lock(mutex_);
    if (!keeper_wakes_.wait_for(lock, reader.stop, device_.timeout, [&] { return session_ != nullptr; }))
      end_contact(failed("it has not sent the state of its ports").error());
    lock.unlock();
    holds(watch(auditor));
    return failed("stopped");
  }

  void open_session(const DeviceReader& reader, const DeviceConfig& config, const DeviceState& state) {
    const Lock lock(mutex_);
    if (reader.stop.stop_requested()) return;
    target_ = &reader.target;
    trouble_.clear();
    session_ = std::make_unique<OcsSession>(settings_, config, state, std::exchange(first_set_, SIZE_MAX));
    audit_ = StateAudit(state.size(), settings_.patience);
    note(fmt::format("is in contact with the device at {}", device_.address));
    keeper_wakes_.notify_one();
  }

  Result<> listen(const GnmiResult<GnmiNotification>& notification) {
    if (!notification) return failed("{}", notification.error().message);
    const StateChanges changes = HELIO_TRY(codec_->read_state(*notification));
    Lock lock(mutex_);
    if (!session_) return {};
    audit_.hear(changes);
    HELIO_TRY(session_->take(clock_now(), changes));
    follow_up(lock);
    return {};
  }

  // For the threads that do not poll.
  void follow_up(Lock& lock) {
    const bool news = session_ && session_->has_news();
    if (news) unlocked(lock, wake_);
    send_what_is_due(lock);
    if (!news && session_ && next_poll_ > session_->poll_by(clock_now())) unlocked(lock, wake_);
  }

  // The thread that finds a Set due sends it, which spares a wake-up.
  void send_what_is_due(Lock& lock) {
    if (!session_ || contact_.stop_requested() || session_->set_sent_at() != kNever) return;
    const Time now = clock_now();
    const bool probes = std::exchange(probe_wanted_, false) || claimed_ != authority_;
    if (!probes && now < session_->set_due()) return;
    if (const auto label = claim_.missing_mark(); !std::exchange(mark_just_tried_, false) && label) {
      return send(
          lock, contact_, [&] { return codec_->write_label(*label); },
          [this](const auto& done) { take_marking(done); });
    }
    const ConfigChanges changes = session_->next_set(now);
    if (!session_->suspects().empty()) keeper_wakes_.notify_one();
    if (changes.empty() && !probes) return;
    send(
        lock, changes.empty() ? contact_ : out_of_time_, [&] { return codec_->write(changes); },
        [this, writes = !changes.empty()](const auto& done) { take_answer(writes, done); });
  }

  void send(Lock& lock, const std::stop_source& stop, const auto& make_set, OnSetDone on_done) {
    session_->set_sent(clock_now());
    sets_unfinished_ += 2;  // Its start and its answer, in either order.
    const GnmiPatience patience{device_.timeout * kTimeoutsForLateSet, stop.get_token()};
    unlocked(lock, [&, &target = *target_, id = election_id(lock)] {
      GnmiSet set = make_set();
      set.election = id;
      target.start_set(std::move(set), patience, std::move(on_done));
    });
    finish_set();
  }

  // The Set that has waited follows at once, even if the device has refused the mark again.
  void take_marking(const GnmiResult<GnmiTime>& done) {
    Lock lock(mutex_);
    if (const Result<> outcome = claim_.note_marking(done); !outcome) end_contact(outcome.error());
    mark_just_tried_ = probe_wanted_ = session_ != nullptr;
    move_on(lock);
  }

  void take_answer(bool writes, const GnmiResult<GnmiTime>& done) {
    Lock lock(mutex_);
    if (session_ && writes && !done && is_refusal(done.error())) {
      if (const std::optional<TorId> src = session_->set_refused(clock_now())) {
        note(fmt::format("the device refuses to change the port of ToR {}: {}", *src, done.error().message));
        keeper_wakes_.notify_one();
      }
    } else if (const Result<> outcome = claim_.note_outcome(writes, done); !outcome) {
      end_contact(outcome.error());
    }
    move_on(lock);
  }

  void move_on(Lock& lock) {
    if (session_) session_->set_done(clock_now());
    follow_up(lock);
    finish_set();
  }

  void finish_set() {
    if (--sets_unfinished_ == 0 && contact_.stop_requested()) keeper_wakes_.notify_one();
  }

  static void unlocked(Lock& lock, const auto& work) {
    lock.unlock();
    work();
    lock.lock();
  }

  // Reads the device again whenever that is due, until the contact ends.
  Result<> watch(const DeviceReader& reader) {
    Lock lock(mutex_);
    for (Time round_at = clock_now() + kProbePeriod; session_ && !reader.stop.stop_requested();) {
      if (clock_now() >= round_at) {
        HELIO_TRY(audit(reader, lock));
        check_mark(reader, lock);
        round_at = clock_now() + kProbePeriod;
      } else if (keeper_wakes_.wait_for(lock, reader.stop, round_at - clock_now(),
                                        [&] { return session_ && !session_->suspects().empty(); })) {
        HELIO_TRY(judge_suspects(reader, lock));
      }
      follow_up(lock);
    }
    return {};
  }

  Result<> audit(const DeviceReader& reader, Lock& lock) {
    const bool reads = HELIO_TRY(audit_.begin_round());
    probe_wanted_ = true;
    if (!reads) return {};
    follow_up(lock);
    Result<DeviceState> read;
    unlocked(lock, [&] { read = reader.state(); });
    const DeviceState state = HELIO_TRY(std::move(read));
    if (!session_) return {};
    session_->absorb(clock_now(), HELIO_TRY(audit_.take_reading(clock_now(), session_->state(), state)));
    return audit_.confirmed() ? session_->take(clock_now(), {}) : Result<>();
  }

  // The probe and the audit judge the contact, so a failure here does not end it.
  void check_mark(const DeviceReader& reader, Lock& lock) {
    follow_up(lock);
    Result<std::optional<DeviceLabel>> read;
    unlocked(lock, [&] { read = reader.label(); });
    if (read && *read) claim_.note_label(**read);
    probe_wanted_ = probe_wanted_ || claim_.missing_mark();
  }

  Result<> judge_suspects(const DeviceReader& reader, Lock& lock) {
    const std::vector<TorId> suspects = session_->suspects();
    Result<DeviceConfig> read;
    unlocked(lock, [&] { read = reader.config_or_implied(); });
    const DeviceConfig config = HELIO_TRY(std::move(read));
    return session_ ? session_->judge_suspects(clock_now(), suspects, config) : Result<>();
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
    lost_ = lost_ || session_ != nullptr;
    if (session_ && session_->resting()) claim_.note_unfinished();
    // The Set may have been too large, or taken too long, to succeed at all.
    if (session_ && session_->ports_in_set() > 0) first_set_ = (session_->ports_in_set() + 1) / 2;
    session_.reset();
    mark_just_tried_ = false;
    if (!contact_.request_stop()) return;
    trouble_ = fmt::format("has no contact with the device at {}: {}", device_.address, reason.message);
    note(trouble_);
  }

  void note(std::string text) {
    if (std::exchange(last_note_, text) != text) notes_.push_back(std::move(text));
    wake_();
  }

  const DeviceSettings device_;
  const std::unique_ptr<OcsCodec> codec_ = make_ocs_codec(device_);
  const SessionSettings settings_;
  const ConnectToDevice connect_;
  const std::function<void()> wake_;
  std::stop_source out_of_time_;
  DeviceClaim claim_;  // The keeper's between sessions. The mutex guards it during one.

  std::mutex mutex_;  // Guards all that follows.
  std::condition_variable_any keeper_wakes_;
  Authority authority_;
  Authority claimed_;
  std::uint32_t contacts_ = 0;
  std::stop_source contact_;  // The keeper replaces it while no other thread of a contact runs.
  std::unique_ptr<OcsSession> session_;
  StateAudit audit_{0, 0s};           // The session's.
  std::size_t first_set_ = SIZE_MAX;  // Of the next session.
  GnmiTarget* target_ = nullptr;      // The session's.
  int sets_unfinished_ = 0;
  bool probe_wanted_ = false;
  bool mark_just_tried_ = false;
  Time next_poll_ = kNever;
  bool lost_ = false;
  std::vector<std::string> notes_;
  std::string last_note_;
  std::string trouble_;
  std::jthread keeper_;
};

}  // namespace

std::unique_ptr<SwitchDriver> make_gnmi_driver(DeviceSettings device, const Fabric& fabric,
                                               ConnectToDevice connect, std::function<void()> wake) {
  return std::make_unique<GnmiDriver>(std::move(device), fabric, std::move(connect), std::move(wake));
}

}  // namespace heliostat
