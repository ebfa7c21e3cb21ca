#pragma once

#include <algorithm>
#include <deque>

#include "agents/switch/switch_driver.h"
#include "base/result.h"
#include "base/work_list.h"
#include "drivers/gnmi/ocs_terms.h"

namespace heliostat {

struct SessionSettings {
  bool can_block = true;
  Duration dark;      // The longest that a move should take.
  Duration grace;     // How much slower than usual the device may be before it counts as silent.
  Duration patience;  // The longest that the device takes to act on a Set and to report it.
  std::size_t most_in_set = SIZE_MAX;  // Ports.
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
// spec/device.pml checks these rules.
class OcsSession {
 public:
  // Starts from what the device holds and shows. Sets may double in size from `first_set` ports.
  OcsSession(const SessionSettings& settings, const DeviceConfig& config, DeviceState state,
             std::size_t first_set = SIZE_MAX);

  // Fails if the device must be read afresh. With no changes, it means that the state is known to be current.
  Result<> take(Time now, const StateChanges& changes);
  // The same for news of some ports that does not show the rest to be current.
  void absorb(Time now, const StateChanges& changes);
  [[nodiscard]] const DeviceState& state() const { return state_; }
  // Whether a port rests, which a later contact could not tell from the device.
  [[nodiscard]] bool resting() const { return heard_at_ < rests_until_; }

  // These two are a SwitchDriver's. Settings count from the poll that has given the contents.
  void apply(std::span<const PortSetting> batch);
  Time poll(Time now, DeviceNews& news);
  [[nodiscard]] bool has_news() const {
    return failures_changed_ || cleared_ || !to_report_.empty() || said_silent_;
  }

  // No later than this, for a Set that is due or an answer that is late.
  [[nodiscard]] Time poll_by(Time now) const;

  // When there may be a Set to send. Ports that must wait for the device are left out of it.
  [[nodiscard]] Time set_due() const;
  ConfigChanges next_set(Time now);
  // Call these around every Set, an empty one too.
  void set_sent(Time now) { set_sent_at_ = last_set_at_ = now; }
  void set_done(Time now);
  // Comes before set_done(), if the device has done none of the Set. Its ports are tried again in halves. One
  // that is refused by itself is returned, and becomes a suspect.
  std::optional<TorId> set_refused(Time now);
  // These wait, unchanged, until the configuration has been read again. next_set() adds those that need
  // someone else's cross-connect deleted, as its name may since have been given to another.
  [[nodiscard]] const std::vector<TorId>& suspects() const { return suspects_; }
  // Takes a configuration that was read after these had become suspects. If someone else has changed what a
  // port's Set relied on, the port is tried again. If not, one that was refused counts as failed for a while.
  // Fails as take() does.
  Result<> judge_suspects(Time now, std::span<const TorId> suspects, const DeviceConfig& config);
  // Of the Set that is under way.
  [[nodiscard]] std::size_t ports_in_set() const { return before_set_.size(); }
  [[nodiscard]] Time set_sent_at() const { return set_sent_at_; }

 private:
  enum class Progress : std::uint8_t { kIdle, kQueued, kAwaited, kTuned };
  // What the status has shown since the port was last opened.
  enum class Light : std::uint8_t { kOff, kAsked, kTuning, kOn };
  enum class Suspicion : std::uint8_t { kNone, kRefused, kOldName };

  // A port that light enters.
  struct Port {
    PortSetting wanted;
    PortConfig config;  // What the device has been told, or was found to hold.
    Time sent_at = kLongAgo;
    Time rests_until = kLongAgo;
    Time refused_until = kLongAgo;
    Progress progress = Progress::kIdle;
    Light light = Light::kOff;
    bool shown = true;     // The device has shown that peer.
    bool doubted = false;  // Its move was given up, and it has not been disconnected since.
    Suspicion suspicion = Suspicion::kNone;
    bool just_read = false;    // The names that its next Set would delete are current.
    bool reportable = false;   // No setting has come since its last result.
    TorId leaving = kAllTors;  // The peer that the Set in the making takes it from, if it does.

    [[nodiscard]] bool open() const { return !config.peer.none() && config.blocked != true; }
    [[nodiscard]] bool may_change() const { return shown && light != Light::kAsked; }
    [[nodiscard]] bool unanswered() const {
      return !shown || (light != Light::kOff && (light != Light::kOn || !open()));
    }
  };

  // How long the device usually takes. After the first, one long wait teaches it little.
  struct Pace {
    std::optional<Duration> usual;

    [[nodiscard]] Duration limit(Duration grace) const { return grace + (4 * usual.value_or(0ns)); }
    void learn(Duration taken, Duration grace) {
      taken = std::max(taken, 0ns);
      usual = usual ? *usual + ((std::min(taken, 2 * limit(grace)) - *usual) / 16) : taken;
    }
  };
  using SentPorts = std::deque<std::pair<Time, TorId>>;

  void observe(Time now, TorId src);
  Result<> give_up_on_overdue(Time now);
  void report(TorId src, Progress progress);
  void queue(TorId src);
  [[nodiscard]] bool clearing(const Port& port) const;
  // When the oldest change that the device has not answered was sent.
  Time oldest(SentPorts& sent) const;
  Time watch_pace(Time now, DeviceNews& news);
  void end_refusals();
  // Removes the first ports of `to_send_`.
  std::vector<TorId> take_senders(std::size_t most);
  // Whether the port may be in the Set in the making. It may become a suspect instead.
  bool admit(TorId src);
  // The two halves of a Set.
  void clear_port(Time now, TorId src, ConfigChanges& changes);
  void set_port(Time now, TorId src, ConfigChanges& changes);
  void note_disconnected(Time now, TorId src);
  void note_sent(Time now, TorId src);

  SessionSettings settings_;
  DeviceState state_;
  IdVector<TorId, Port> ports_;
  IdVector<TorId, TorId> sender_to_;     // By the configuration.
  IdVector<TorId, std::string> fed_by_;  // Likewise.
  std::optional<std::vector<PortSetting>> contents_;
  WorkList<TorId> to_send_;
  WorkList<TorId> held_;
  WorkList<TorId> to_observe_;
  WorkList<TorId> to_report_;
  WorkList<TorId> clearing_;                        // Has every port for which that holds.
  std::vector<std::pair<TorId, Port>> before_set_;  // The ports of the last Set, as they were.
  std::size_t most_in_set_;
  std::vector<TorId> suspects_;
  std::vector<TorId> refused_;
  SentPorts sent_;
  SentPorts sent_unblocked_;
  Pace set_pace_;
  Pace move_pace_;
  Time set_sent_at_ = kNever;
  Time last_set_at_ = kLongAgo;
  Time heard_at_ = kLongAgo;
  Time rests_until_ = kLongAgo;  // Of the port that rests longest.
  bool said_silent_ = false;
  bool cleared_ = false;  // A port that is to stay dark has gone dark since the last poll.
  bool failures_changed_ = true;
};

}  // namespace heliostat
