// Between the leader and a demand-aware switch.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "fabric/cabling.h"
#include "fabric/circuit.h"
#include "protocol/generation.h"

namespace heliostat {

inline constexpr Duration kLongestLease = 60s;

// An epoch, and the term of the log entry that committed it.
struct EpochStamp {
  Epoch epoch;
  Token term;

  friend bool operator==(const EpochStamp&, const EpochStamp&) = default;
};

// Which physical device an agent has found at the address that it was given for one of its own.
struct DeviceIdentity {
  static constexpr std::uint64_t kUnread = 0;

  DeviceId device;
  std::uint64_t hash = kUnread;  // Of what the device calls itself.
  std::optional<DeviceId> twin;  // A leader has found that this is the same device.

  friend bool operator==(const DeviceIdentity&, const DeviceIdentity&) = default;
};

// Moves only by committed state. If it has no changes and `stamp.epoch` is `previous`, it is a heartbeat.
struct SwitchCommand {
  Token token;
  Incarnation boot;  // The boot of the switch that the log has admitted. Any other boot ignores the command.
  EpochStamp stamp;
  Epoch previous;      // The last epoch before `stamp` that concerned this spine.
  bool whole = false;  // The changes are the whole matching, and `previous` does not matter.
  bool blackout = false;
  std::vector<Change> changes;
  Duration earlier_lease{};  // The longest lease that an earlier boot may have granted, by the log.
  std::uint64_t round = 0;   // Statuses repeat the highest of this token, to show that they came after it.
  Origin origin;
  Time echo = kLongAgo;  // The `sent_at` of that boot's last status, so the command is no older than this.
  Incarnation
      earlier_boot;     // The one that the log admitted just before `boot`. 0 if the leader does not know.
  Incarnation vouched;  // This boot of the switch is blank no longer.
  std::vector<DeviceIdentity> twinned;  // The spine's devices that have a twin, and so must not be used.

  [[nodiscard]] bool well_formed() const {
    return earlier_lease >= 0s && earlier_lease <= kLongestLease && is_plausible(echo);
  }
};

// Circuits that a stage is expected to connect. It is a hint, and may be wrong, late, lost or repeated: it is
// no epoch, and nothing is lit or goes dark because of it. The switch turns the mirrors of free ports, and
// keeps them blocked until they commit. It forgets each circuit when a commit connects either of its ports,
// when a newer token comes, or after `stuck_after`.
// It replaces earlier prepares of the same ports, and asks the ToRs to release the circuits in the way.
struct SwitchPrepare {
  Token
      token;  // Ignored unless it is the highest that the switch has had in a command. It never raises that.
  Epoch after;  // Ignored unless this is the last epoch that the switch has applied.
  std::vector<Circuit> circuits;
};

// All the committed circuits of a spine that are to rest: they stay lit and granted, but carry nothing.
// That shows what removing them would do, and is undone within a round trip. It is no epoch, and is not
// logged. The switch forgets it when a newer token comes, when its connection to the leader breaks, or unless
// it is repeated within `lasts`. A number that has lapsed is never in force again, so a status that
// names one shows that its circuits have rested without a break.
struct SwitchRest {
  Token token;               // As in a prepare.
  std::uint64_t number = 0;  // Rises when the circuits change. Ignored if the token has had a higher one.
  std::vector<Circuit> circuits;
  bool renews = false;  // It lists no circuits, and only keeps this number in force if it is.
  Duration lasts{};     // The switch holds it between its own `stuck_after` and `quiet_after`.

  [[nodiscard]] bool well_formed() const { return std::ranges::is_sorted(circuits); }
};

// From an experiment to the switch that emulates this device: its agent loses contact with it.
struct DeviceFault {
  DeviceId device;
  bool loses_power = false;  // Its circuits are lost too.
  bool answers = false;      // Contact can be made again from now on.
};

// Likewise: the port that a ToR transmits to fails, loses packets, or works again.
struct PortFault {
  static constexpr std::int64_t kAllLost = 100'000;

  TorId tor;
  bool failed = false;
  std::int64_t lost = 0;  // Of every kAllLost packets, while it stays lit.

  [[nodiscard]] bool well_formed() const { return is_tor(tor) && lost >= 0 && lost <= kAllLost; }
};

struct FailedFibres {
  BundleId bundle;
  std::uint16_t count = 0;

  friend auto operator<=>(FailedFibres, FailedFibres) = default;
};

// Sent to the replica with the highest token heard, on news and as a heartbeat, and to any that is fenced
// off.
struct SwitchStatus {
  Incarnation boot;
  std::uint64_t sequence = 0;
  Token token;         // The highest heard.
  EpochStamp applied;  // Epoch 0 until this boot has been given a whole matching.
  Epoch settled;       // Every port that works holds what this epoch, or a later one, asked of it.
  bool wants_whole = false;
  bool serving = false;            // Admitted, and past the lease that it waits out after a boot.
  std::uint32_t moving = 0;        // Ports that do not hold their target yet.
  std::vector<Circuit> lit;        // Since the last status.
  std::vector<Circuit> stuck;      // All that have waited too long for a release from another ToR. Sorted.
  std::vector<SwitchPort> failed;  // Sorted.
  bool device_silent = false;      // Its device is slow to answer, so moves would wait.
  Duration lease{};                // What this boot grants. The entry that admits the boot records it.
  std::uint64_t round = 0;         // The highest heard with `token`.
  // These two are sorted senders, as of `applied`. Their circuits have no light now; they may still have an
  // earlier circuit.
  std::vector<TorId> dark;
  std::vector<TorId> uncleared;
  bool device_lost = false;  // It has no contact with any device, and no ToR can send on any circuit.
  Origin origin;             // Of the last leader that it obeyed.
  bool remembers = false;    // The generation of `token` is on its disk.
  // Sorted. They have had no session for `quiet_after`, or their interface to this spine is down.
  std::vector<HostId> unreached;
  // These four are sorted too.
  std::vector<TorId> deaf;        // They may send on a circuit, but light would bring them nothing.
  std::vector<HostId> shut;       // Those of `unreached` that say themselves that the interface is down.
  std::vector<TorId> no_carrier;  // They can neither send nor receive, though light may change that.
  std::vector<TorId> unusable;    // Senders, as of `applied`, whose circuits one end cannot use now.
  Time sent_at = kLongAgo;        // By the switch's clock.
  // These three are sorted, and only of spines with several devices. The first are out of contact or silent,
  // while the spine serves on the others.
  std::vector<DeviceId> lost_devices;
  std::vector<FailedFibres> failed_fibres;  // Only the bundles that have any.
  std::vector<TorId> unrouted;  // Senders, as of `applied`, for whose circuits no working fibre is left.
  Branch applied_on;            // That of the command which brought `applied`.
  bool blank = false;           // It began with no record of its leaders, and none has vouched for it since.
  std::uint64_t rested = 0;     // The number of the SwitchRest in force, or 0.
  std::uint64_t rest_lapsed = 0;  // That of the last one whose circuits went back into use by themselves.
  std::vector<TorId> narrow;      // Sorted. Their interfaces to this spine are so, as in Intake.
  std::vector<DeviceIdentity> identities;  // Without the devices that are known to give none.
  bool moves_slowly =
      false;  // A device takes far longer than the fabric says, so the spine should be used last.

  [[nodiscard]] bool well_formed() const {
    return lease >= 0s && lease <= kLongestLease && std::ranges::is_sorted(unreached) &&
           std::ranges::is_sorted(stuck) && std::ranges::is_sorted(failed) && std::ranges::is_sorted(dark) &&
           std::ranges::is_sorted(uncleared) && std::ranges::is_sorted(deaf) &&
           std::ranges::is_sorted(shut) && std::ranges::is_sorted(no_carrier) &&
           std::ranges::is_sorted(unusable) && std::ranges::is_sorted(lost_devices) &&
           std::ranges::is_sorted(failed_fibres) && std::ranges::is_sorted(unrouted) &&
           std::ranges::all_of(unrouted, is_tor) && std::ranges::is_sorted(narrow) && is_plausible(sent_at);
  }
};

}  // namespace heliostat
