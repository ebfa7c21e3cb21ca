#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "agents/switch/ordered_ports.h"
#include "agents/switch/port_timers.h"
#include "agents/switch/switch_driver.h"
#include "base/result.h"
#include "base/work_list.h"
#include "drivers/gnmi/ocs_terms.h"
#include "drivers/gnmi/refusal_blame.h"
#include "drivers/gnmi/set_beat.h"

namespace heliostat {

struct SessionSettings {
  bool can_block = true;
  Duration dark;      // The longest that a move should take.
  Duration grace;     // How much slower than usual the device may be before it counts as silent.
  Duration patience;  // The longest that the device takes to act on a Set and to report it.
  std::size_t most_in_set = SIZE_MAX;  // Ports.
  Duration queueing{};                 // The longest that a move should wait for an earlier one to end.
  Duration shortest_move{};
  PortNumbering numbering;
  // An output says that it is tuned when light leaves by it, as in SONiC's model. If not, the session takes
  // that to hold from when any output says so.
  bool outputs_show_light = false;
  // A cross-connect joins two ports both ways. They cannot be blocked then.
  bool two_way = false;
  Duration beat{};  // As in SetBeat.
};

// How long a device usually takes. After the first, one long wait teaches it little.
struct DevicePace {
  std::optional<Duration> usual;

  [[nodiscard]] Duration limit(Duration grace) const { return grace + (4 * usual.value_or(0ns)); }
  void learn(Duration taken, Duration grace) {
    taken = std::max(taken, 0ns);
    usual = usual ? *usual + ((std::min(taken, 2 * limit(grace)) - *usual) / 16) : taken;
  }
};

// One unbroken contact with a gNMI device: turns settings into Sets, and notifications into news. It has no
// I/O or clock, and is not thread-safe. One Set is under way at a time, and the next takes all that has
// gathered.
//
// A device's state may trail its Sets, skip steps and bear any timestamp, and a port's peer may change before
// its status does. Only the order of each is trusted. So a port is changed again only once the device has
// shown the last change, and is opened only once its last light has been shown to end. "Tuned" can then mean
// only one thing. A move that is overdue may yet be reported, and that would pass for the next one's result.
// So its port is disconnected, and rests until the device has had time to act on that and to report it.
//
// Each port has a status of its own, and a circuit is lit only while both of its ports say so. An output that
// stays dark behind a tuned input counts as failed for a while.
//
// A Set that fails may have done all of its work, or some, or none, and may even do it later. Only its own
// ports are in doubt. They wait until it can land no more, and a reading of the configuration then decides.
// Meanwhile the session follows them as if the Set were still under way. spec/device.pml checks these rules.
//
// Two-way ports follow the same rules, each for its own direction, and one more: a cross-connect is made or
// deleted only when the rules allow that at both of its ends, and both are then in one Set.
class OcsSession {
 public:
  // Starts from what the device holds and shows. Sets may double in size from `first_set` ports.
  OcsSession(const SessionSettings& settings, const DeviceConfig& config, DeviceState state,
             std::size_t first_set = SIZE_MAX);

  // Fails if the device must be read afresh. With no changes, it means that the state is known to be current.
  Result<> take(Time now, const StateChanges& changes);
  // For a device that samples its state. It takes up to three samples to show that a peer has gone.
  void set_sample_period(Duration period) {
    const Duration more = (3 * period) - std::exchange(sampling_lag_, 3 * period);
    settings_.patience += more;
  }
  // The same as take(), for news of some ports that does not show the rest to be current.
  void absorb(Time now, const StateChanges& changes);
  [[nodiscard]] const DeviceState& state() const { return state_; }
  // A later contact could not tell a port that rests from the others, so it must wait until then.
  [[nodiscard]] Time rests_until() const { return heard_at_ < rests_until_ ? rests_until_ : kLongAgo; }
  // Gives the ports that were refused some time ago another try. take() does that too.
  void end_refusals(Time now);

  // A Set of an earlier boot may still change these ports. Call it before anything else.
  void freeze(std::span<const SwitchPort> ports);
  // That Set can land no more. The ports are used again after the next reading of the configuration.
  void thaw_from(Time now);
  [[nodiscard]] bool has_frozen_ports() const { return !frozen_.empty(); }

  // These two are a SwitchDriver's. Settings count from the poll that has given the contents.
  void apply(std::span<const PortSetting> batch);
  Time poll(Time now, DeviceNews& news);
  [[nodiscard]] bool has_news() const {
    return failures_changed_ || cleared_ || !to_report_.empty() || !to_observe_.empty() || said_silent_;
  }

  // No later than this, for a Set that is due or an answer that is late.
  [[nodiscard]] Time poll_by(Time now) const;

  // When there may be a Set to send. Ports that must wait for the device are left out of it.
  [[nodiscard]] Time set_due() const { return beat_.put_off(set_wanted_at()); }
  // Whether to call next_set() now. If not, set_due() may have become later.
  bool may_send(Time now) { return now >= set_wanted_at() && beat_.lets_go(now, to_send_.size()); }
  ConfigChanges next_set(Time now);
  // Calls `each` with every port that the last next_set() has changed, taken or given up.
  void visit_ports_of_set(auto&& each) const {
    for (const auto& [src, before] : before_set_) {
      each(SwitchPort{src, false});
      for (const TorId dst : {before.config.peer.tor, ports_[src].config.peer.tor}) {
        if (dst != kNoTor) each(SwitchPort{dst, true});
      }
    }
  }
  // Call these around every Set, an empty one too.
  void set_sent(Time now) { set_sent_at_ = last_set_at_ = now; }
  void set_done(Time now);
  // Comes before set_done(), if the Set has failed. Returns its port if it had only one. Unless `blames`, the
  // fault lay in its wording, and no port counts as failed for it.
  std::optional<TorId> set_failed(Time now, Time lands_by, bool blames = true);
  // When the configuration should next be read: for a failed Set, for a port that stays lit, or for one that
  // needs someone else's cross-connect deleted, whose name may since have been given to another.
  [[nodiscard]] Time reading_due() const { return reading_due_; }
  // What a failed Set has left undone is tried again, in smaller Sets. A port that fails by itself counts as
  // failed for a while, unless someone else has changed what its Set relied on. Fails as take() does.
  Result<> take_config(Time now, const ConfigReading& reading);
  // Of the Set that is under way, or else of one that has failed.
  [[nodiscard]] std::size_t ports_in_set() const {
    return before_set_.empty() && !failed_sets_.empty() ? failed_sets_.back().before.size()
                                                        : before_set_.size();
  }
  [[nodiscard]] Time set_sent_at() const { return set_sent_at_; }

 private:
  enum class Progress : std::uint8_t { kIdle, kQueued, kAwaited, kTuned };
  // What the status has shown since the port was last opened.
  enum class Light : std::uint8_t { kOff, kAsked, kTuning, kOn };

  // A port that light enters.
  struct alignas(32) Port {
    PortSetting wanted;
    PortConfig config;  // What the device has been told, or was found to hold.
    Time sent_at = kLongAgo;
    Time rests_until = kLongAgo;
    Time refused_until = kLongAgo;  // Set back to this when it is over.
    TorId refused_with = kNoTor;    // The output of the cross-connect that it was last blamed for.
    Progress progress = Progress::kIdle;
    Light light = Light::kOff;
    bool shown = true;     // The device has shown that peer.
    bool doubted = false;  // Its move was given up, and it has not been disconnected since.
    bool awaits_reading = false;
    bool alone = false;      // Its next Set has no other port, so that a fault of its own holds up no others.
    bool just_read = false;  // The names that its next Set would delete are current.
    bool reportable = false;  // No setting has come since its last result.
    bool stays = false;  // It has thawed with its circuit lit, so a setting that repeats that moves nothing.
    TorId leaving = kAllTors;  // The peer that the Set in the making takes it from, if it does.

    [[nodiscard]] bool open() const { return !config.peer.none() && config.blocked != true; }
    [[nodiscard]] bool may_change() const { return shown && light != Light::kAsked; }
    [[nodiscard]] bool unanswered() const {
      return !shown || progress == Progress::kAwaited ||
             (light != Light::kOff && (light != Light::kOn || !open()));
    }
  };

  using PortsBefore = std::vector<std::pair<TorId, Port>>;  // The ports of a Set, as they were.
  struct FailedSet {
    PortsBefore before;
    Time failed_at;
    Time lands_by;
    bool blames = true;
    SwitchPort culprit;  // If the Set had one port.
  };
  // A port that light leaves by.
  struct Output {
    bool blocked = false;           // By the last reading of the configuration.
    Time refused_until = kLongAgo;  // Set back to this when it is over.
  };
  // A port that awaits a reading for a reason of its own.
  struct PortCheck {
    TorId src;
    Time since;
    bool stuck = false;  // Its light has not ended. If not, it only needs current names.
  };
  using SentPorts = std::deque<std::pair<Time, TorId>>;

  // Takes a port of which nothing is known yet from the configuration and the state. Returns whether it is
  // lit.
  bool adopt(TorId src, const DeviceConfig& config);
  Result<> thaw(Time now, const DeviceConfig& config);
  void prefetch(TorId src) const;
  [[nodiscard]] Time set_wanted_at() const;
  [[nodiscard]] bool output_lit(TorId src) const;
  void observe_output(TorId dst);
  void observe(Time now, TorId src);
  void give_up_on_overdue(Time now);
  void report(TorId src, Progress progress);
  void queue(TorId src);
  [[nodiscard]] bool clearing(const Port& port) const;
  // When the oldest change that the device has not answered was sent.
  Time oldest(SentPorts& sent) const;
  Time watch_pace(Time now, DeviceNews& news);
  // Returns false if the reading cannot decide that Set yet.
  bool judge(Time now, const FailedSet& set, const ConfigReading& reading);
  [[nodiscard]] bool has_landed(TorId src, const Port& before, const PortConfig& found) const;
  void keep_change(Time now, TorId src, const Port& before);
  // These two return whether someone else has changed what the port's Set relied on.
  bool undo_change(Time now, TorId src, const Port& before, const DeviceConfig& config);
  bool take_names(TorId src, const DeviceConfig& config);
  void check_port(Time now, TorId src, bool stuck);
  Result<> take_check(Time now, const PortCheck& check, const DeviceConfig& config);
  void refuse(Time now, SwitchPort port);
  // Moves the ports of the next Set from `to_send_` to `before_set_`.
  void choose_senders(Time now);
  // Whether the port may be in the Set in the making. It may have to await a reading instead.
  bool admit(Time now, TorId src, TorId mate);
  // The port that must change in the same Set, or kNoTor if there is none. Empty if the two cannot change
  // yet.
  [[nodiscard]] std::optional<TorId> mate_of(TorId src) const;
  [[nodiscard]] bool may_join(TorId src, TorId dst) const;
  // Whether a failure of that Set can be blamed on a single cross-connect.
  [[nodiscard]] bool is_one_change(const PortsBefore& set) const {
    return set.size() == 1 || (settings_.two_way && set.size() == 2);
  }
  // The two halves of a Set.
  void clear_port(Time now, TorId src, ConfigChanges& changes);
  void set_port(Time now, TorId src, ConfigChanges& changes);
  void note_disconnected(Time now, TorId src);
  void note_sent(Time now, TorId src);

  SessionSettings settings_;
  Duration sampling_lag_{};  // What has been added to the patience for that.
  DeviceState state_;
  IdVector<TorId, Port> ports_;
  IdVector<TorId, TorId> sender_to_;  // By the configuration.
  IdVector<TorId, RareText> fed_by_;  // Likewise.
  IdVector<TorId, Output> outputs_;
  std::optional<std::vector<PortSetting>> contents_;
  WorkList<TorId> to_send_;
  WorkList<TorId> held_;
  WorkList<TorId> to_observe_;
  WorkList<TorId> to_report_;
  OrderedPorts clearing_;  // Has every port for which that holds.
  PortsBefore before_set_;
  std::vector<FailedSet> failed_sets_;
  std::size_t most_in_set_;
  std::vector<PortCheck> checks_;
  Time reading_due_ = kNever;
  std::vector<SwitchPort> refused_;
  std::vector<SwitchPort> frozen_;  // These are refused until kNever, and are not in that list.
  Time thaws_from_ = kNever;
  RefusalBlame blame_;
  SetBeat beat_{settings_.beat};
  SentPorts sent_;
  SentPorts sent_unblocked_;
  DevicePace set_pace_;
  DevicePace move_pace_;
  Time set_sent_at_ = kNever;
  Time last_set_at_ = kLongAgo;
  Time heard_at_ = kLongAgo;
  Time rests_until_ = kLongAgo;  // Of the port that rests longest.
  // The last Set that turned a mirror took as long as that does. Sending one Set at a time then gives a
  // device that takes one command at a time all that has gathered, just as it becomes free.
  bool answers_once_moved_ = false;
  bool said_silent_ = false;
  bool cleared_ = false;  // A port that is to stay dark has gone dark since the last poll.
  bool failures_changed_ = true;
};

}  // namespace heliostat
