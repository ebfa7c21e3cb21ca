#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "agents/switch/host_sessions.h"
#include "agents/switch/ordered_ports.h"
#include "agents/switch/prepared.h"
#include "agents/switch/rests.h"
#include "agents/switch/spine_view.h"
#include "base/work_list.h"
#include "protocol/switch_control.h"

namespace heliostat {

// Brings each port of a demand-aware spine to its newest target: has the circuits in the way released,
// moves the optics, and confirms while they are lit and the receiver can take traffic. Ports proceed
// independently. A prepared circuit goes as far as it can without lighting or darkening anything.
//
// On a duplex spine, the stages name both directions of a link, and each has its own grant. Two more rules
// make the link whole: a grant is held only while both directions are lit, and no mirror of a link moves
// until both of its grants have ended.
//
// A circuit between two devices also needs a fibre. A prepare takes only a free one. A committed circuit may
// take that of any circuit which is not committed, once it has been released.
class Mover : public SessionListener {
 public:
  // The arguments outlive this.
  Mover(const Site& site, SpineId spine, const SwitchDrivers& drivers, HostSessions& sessions);

  // Until then, it only confirms the committed circuits that the device already holds.
  void move_nothing_before(Time at) { moves_from_ = std::max(moves_from_, at); }
  [[nodiscard]] Time moves_from() const { return moves_from_; }

  // Takes a command that has passed the epoch gate. Returns when the first mirror began to turn for it, or
  // `now`.
  Time retarget(Time now, const SwitchCommand& command);
  // Takes a prepare that has passed it too.
  void prepare(Time now, std::span<const Circuit> circuits);
  void rest(Time now, const SwitchRest& rest) { rests_.take(now, rest); }
  void end_rests() { rests_.expire(kNever); }
  // Undoes all that the last leader asked for and did not commit.
  void leader_changed() {
    prepared_.undo_all();
    rests_.leader_changed();
  }
  void released(HostId host, std::span<const PortGrant> releases);
  // The ToR has had too many bad packets from this spine.
  void note_loss(Time now, Loss loss);
  void session_opened(HostId host) override;
  void session_voided(HostId host) override;
  void intake_changed(HostId host) override;

  // Does all that a host or the device waits for.
  void advance(Time now, Authority authority);
  // Does the rest, and returns when to advance next.
  Time tidy(Time now);

  [[nodiscard]] bool can_move(Time now) const { return now >= moves_from_ && device_.in_contact(); }
  [[nodiscard]] Time device_silent_since() const { return device_.silent_since(); }
  void list_troubles(Time now, Record& record) const { device_.list_troubles(now, record); }
  [[nodiscard]] std::vector<BadPort> bad_ports() const { return device_.bad_ports(); }
  std::vector<std::string> take_notes() { return device_.take_notes(); }
  [[nodiscard]] const std::vector<SwitchPort>& failed_ports() const { return device_.failed(); }
  [[nodiscard]] const Matching& target() const { return target_; }
  // The lit circuits that are not confirmed because their receivers take nothing.
  [[nodiscard]] std::vector<Circuit> unreceived() const;
  // Whether the next status would tell of a circuit newly lit, dark, gone, stuck or freed, or of a failed
  // port.
  [[nodiscard]] bool has_news() const { return !lit_.empty() || news_; }
  // Sets the fields that concern ports. `status.applied` and `status.serving` must be set.
  void take_news(Time now, SwitchStatus& status);
  // Sets the fields that list circuits.
  void read_optics(Time now, OpticsView& view) const;
  void measure(Time now, std::vector<Metric>& metrics) const;

 private:
  // What the port's ToR may believe.
  enum class Grant : std::uint8_t { kNone, kHeld, kRecalled };
  // A circuit that is barred waits for a repair, and holds up no epoch.
  enum class Progress : std::uint8_t { kMoving, kBarred, kSettled };
  using Way = SpineView::Way;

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
    Way lacks = Way::kOpen;     // What its target cannot be connected without, if waiting will not bring it.
    bool turned_ahead = false;  // The mirror was on its way when the command came.
    bool must_move = false;     // Even if it already points at its target.
    bool told_to_rest = false;  // Under its present grant.
  };

  struct Losses {
    Time reported_at = kLongAgo;
    Time counted_at = kLongAgo;
  };

  void prefetch(TorId src) const;
  Time aim(Time now, TorId src, TorId dst);
  void unsettle(Time now, TorId src);
  void count_as_moving(Port& port);
  void settle(TorId src, Progress progress);
  void list_unfinished(Time now, SwitchStatus& status);
  void step(Time now, TorId src);
  void put_steps_in_order();
  void step_far_ends();
  void step_connected_port(Time now, TorId src, TorId dst);
  void step_free_port(Time now, TorId src);
  void prepare_port(Time now, TorId src);
  void move(Time now, TorId src, TorId dst);
  bool make_way(TorId src, TorId dst);
  void turn(Time now, TorId src, TorId dst, bool blocked);
  void confirm(Time now, TorId src, TorId dst);
  [[nodiscard]] Intake intake_of(TorId dst) const { return sessions_.intake(site_.layout.host_of(dst)); }
  [[nodiscard]] TorId far_end(TorId src) const;
  [[nodiscard]] bool carries(Time now, TorId src) const;
  [[nodiscard]] bool wanted_both_ways(TorId src, TorId dst) const;
  [[nodiscard]] bool barred(TorId src, TorId dst) const;
  void tell_of_rest(TorId src, bool rests);
  void recall(Time now, TorId src);
  void request_release(Time now, TorId src);
  bool vacate(Time now, TorId src);
  [[nodiscard]] bool is_vacant(TorId src) const;
  void free_port(TorId src);
  void step_claimants(TorId dst);
  Time find_stuck(Time now);
  void note_stuck_behind(TorId holder);
  void measure_paces(Time now, std::vector<Metric>& metrics) const;

  const Site& site_;
  SpineId spine_;
  bool duplex_;
  Time moves_from_ = kLongAgo;
  HostSessions& sessions_;
  Matching target_;
  Epoch first_epoch_;  // The epochs that the last command covered.
  Epoch last_epoch_;
  IdVector<TorId, Port> ports_;
  WorkList<TorId> to_step_;
  WorkList<TorId> awaiting_leases_;  // Those of earlier boots.
  WorkList<TorId> awaiting_fibre_;
  OrderedPorts unfinished_;               // Has every port that the next status must list.
  OrderedPorts in_order_{ports_.size()};  // Empty between calls.
  std::unique_ptr<SpineView> view_;
  SpineView& device_ = *view_;
  const Matching& mirrors_ = view_->matching();
  PreparedCircuits prepared_;
  RestingCircuits rests_{site_.fabric.control, to_step_};
  PortTimers recalls_;
  boost::container::flat_map<Epoch, std::uint32_t> unsettled_;  // Ports by `unsettled_since`.
  boost::container::flat_map<TorId, Circuit> stuck_;            // By the ToR that owes a release.
  boost::container::flat_set<TorId> unreceived_;                // By sender.
  boost::container::flat_map<TorId, Losses> losses_;            // By receiver.
  std::vector<Circuit> lit_;
  bool news_ = false;
  std::uint32_t moving_ = 0;
  std::uint64_t moves_ = 0;
};

}  // namespace heliostat
