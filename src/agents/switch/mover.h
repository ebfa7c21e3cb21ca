#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "agents/switch/device_view.h"
#include "agents/switch/host_sessions.h"
#include "agents/switch/prepared.h"
#include "base/work_list.h"
#include "protocol/switch_control.h"

namespace heliostat {

// Brings each port of a demand-aware spine to its newest target: has the circuits in the way released,
// moves the optics, and confirms while they are lit and the receiver can take traffic. Ports proceed
// independently. A prepared circuit goes as far as it can without lighting or darkening anything.
class Mover : public SessionListener {
 public:
  // The arguments outlive this.
  Mover(const Site& site, SpineId spine, SwitchDriver& driver, HostSessions& sessions);

  // Until then, it only confirms the committed circuits that the device already holds.
  void move_nothing_before(Time at) { moves_from_ = std::max(moves_from_, at); }
  [[nodiscard]] Time moves_from() const { return moves_from_; }

  // Takes a command that has passed the epoch gate. Returns when the first mirror began to turn for it, or
  // `now`.
  Time retarget(Time now, const SwitchCommand& command);
  // Takes a prepare that has passed it too.
  void prepare(Time now, std::span<const Circuit> circuits);
  void undo_prepares() { prepared_.undo_all(); }
  void released(HostId host, std::span<const PortGrant> releases);
  void session_opened(HostId host) override;
  void session_voided(HostId host) override;
  void intake_changed(HostId host) override;

  // Does all that a host or the device waits for.
  void advance(Time now, Authority authority);
  // Does the rest, and returns when to advance next.
  Time tidy(Time now);

  [[nodiscard]] bool can_move(Time now) const { return now >= moves_from_ && device_.in_contact(); }
  [[nodiscard]] Time device_silent_since() const { return device_.silent_since(); }
  // Why there is no contact with the device, if that is known.
  [[nodiscard]] const std::string& device_trouble() const { return device_.trouble(); }
  std::vector<std::string> take_notes() { return device_.take_notes(); }
  [[nodiscard]] const std::vector<SwitchPort>& failed_ports() const { return device_.failed(); }
  [[nodiscard]] const Matching& target() const { return target_; }
  // The lit circuits that are not confirmed because their receivers take nothing.
  [[nodiscard]] std::vector<Circuit> unreceived() const;
  // Whether the next status would tell of a circuit newly lit, dark, gone, stuck or freed, or of a failed
  // port.
  [[nodiscard]] bool has_news() const { return !lit_.empty() || news_; }
  // Sets the fields that concern ports. `status.applied` must be set.
  void take_news(Time now, SwitchStatus& status);
  // Sets the fields that list circuits.
  void read_optics(Time now, OpticsView& view) const;
  void measure(Time now, std::vector<Metric>& metrics) const;

 private:
  // What the port's ToR may believe.
  enum class Grant : std::uint8_t { kNone, kHeld, kRecalled };
  enum class Progress : std::uint8_t { kMoving, kOnFailedPort, kSettled };

  struct alignas(kCacheLineBytes) Port {
    Epoch target_epoch;
    Epoch unsettled_since;  // The oldest epoch whose demand it may not have met.
    GrantId grant_id;
    Time commanded_at;
    Time prepared_at = kNever;  // When its target was prepared.
    Time moved_at;
    Time recalled_at;
    Intake intake;  // As it was confirmed.
    Grant grant = Grant::kNone;
    Progress progress = Progress::kSettled;
    bool turned_ahead = false;  // The mirror was on its way when the command came.
    bool must_move = false;     // Even if it already points at its target.
  };

  void prefetch(TorId src) const;
  Time aim(Time now, TorId src, TorId dst);
  void unsettle(Time now, TorId src);
  void count_as_moving(Port& port);
  void settle(TorId src, Progress progress);
  void list_unfinished(Time now, SwitchStatus& status);
  void step(Time now, TorId src);
  void step_free_port(Time now, TorId src);
  void prepare_port(Time now, TorId src);
  void move(Time now, TorId src, TorId dst);
  void turn(Time now, TorId src, TorId dst, bool blocked);
  void confirm(Time now, TorId src, TorId dst);
  [[nodiscard]] Intake intake_of(TorId dst) const { return sessions_.intake(site_.layout.host_of(dst)); }
  bool vacate(Time now, TorId src);
  void free_port(TorId src);
  void step_claimants(TorId dst);
  Time find_stuck(Time now);
  void note_stuck_behind(TorId holder);

  const Site& site_;
  SpineId spine_;
  Time moves_from_ = kLongAgo;
  HostSessions& sessions_;
  Matching target_;
  Epoch first_epoch_;  // The epochs that the last command covered.
  Epoch last_epoch_;
  IdVector<TorId, Port> ports_;
  WorkList<TorId> to_step_;
  WorkList<TorId> awaiting_device_;
  WorkList<TorId> unfinished_;  // Has every port that the next status must list.
  DeviceView device_;
  PreparedCircuits prepared_;
  PortTimers recalls_;
  Time device_due_ = kNever;
  boost::container::flat_map<Epoch, std::uint32_t> unsettled_;  // Ports by `unsettled_since`.
  boost::container::flat_map<TorId, Circuit> stuck_;            // By the ToR that owes a release.
  boost::container::flat_set<TorId> unreceived_;                // By sender.
  std::vector<Circuit> lit_;
  bool news_ = false;
  std::uint32_t moving_ = 0;
  std::uint64_t moves_ = 0;
};

}  // namespace heliostat
