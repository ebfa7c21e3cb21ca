#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <vector>

#include "base/work_list.h"
#include "emulation/link_model/circuit_solver.h"
#include "emulation/link_model/packet_solver.h"
#include "emulation/link_model/rate_news.h"
#include "emulation/link_model/rotor_solver.h"
#include "emulation/link_model/source_queues.h"
#include "emulation/link_model/static_solver.h"
#include "protocol/node.h"

namespace heliostat {

// The load on the rotor, static and packet links of a whole fabric, and what its circuits relay, a little in
// the past.
//
// A real ToR sees its transit at once, but frames bring it a period or more late. So hosts report each change
// of their ToRs' rates, and this works out what every ToR relayed, could send, and lost further on. Its work
// follows the changes and the ToRs that are crowded.
class LinkModel {
 public:
  // The site outlives the model.
  explicit LinkModel(const Site& site) : LinkModel(site, make_rotor_solver(site.fabric, site.topology)) {}
  LinkModel(const Site& site, std::unique_ptr<RotorSolver> rotors);

  void set_outages(const Outages& outages);
  // A host's calls come in order of time. What is late counts from known_until() on.
  void add(HostId host, std::vector<LoadChange> changes);
  // The host's ToRs have no rates, backlogs or circuits from `at` on, and it has forgotten the news so far.
  void silence(HostId host, Time at);

  // For a caller that cannot wait for an answer. Stretches then grow only to `longest`, and one that has
  // grown runs on past the horizon.
  void keep_up(Duration longest) { longest_stretch_ = longest; }
  // Returns false if it has paused, after about a millisecond of work.
  bool run_until(Time horizon);
  // When so much changes that stretches grow long, flows do not wait for them, since a ToR's agent sees its
  // flows only once they are served. Their rates then follow a stretch late.
  [[nodiscard]] Time known_until() const { return any_flows_ ? std::max(clock_, horizon_) : clock_; }
  // The rates and losses since the last call.
  LoadAnswer take_news(HostId host) { return news_.take(host); }
  // Since the last call, as in an answer.
  Bytes take_relay_waiting();
  // Of the streams in the last solution: adds what each source cannot send, and returns what is lost on the
  // way.
  Rate add_losses(IdVector<TorId, Rate>& unsent) const;
  [[nodiscard]] Duration work_so_far() const { return Duration(earlier_work_ + work_in_slice_); }

 private:
  // Of one host.
  struct Changes {
    std::deque<std::vector<LoadChange>> reports;  // None is empty.
    std::size_t taken = 0;                        // Of the first.
    Time next = kNever;
  };

  [[nodiscard]] Duration shortest_stretch() const;
  Duration until_many_change(Duration span);
  [[nodiscard]] Time stale_at() const;
  void run_stretch(Duration shortest, Time horizon);
  // Returns the time of the first that is left.
  Time take_changes(Duration span);
  void note(TorId src, SourceQueues::Effect effect);
  void pass(Duration span);
  void solve(Duration span);
  // These return a measure of the work.
  std::size_t solve_always_on(Duration span);
  std::size_t solve_within_servers(Duration span);
  std::size_t solve_with_circuits(Duration span);
  bool losses_change_within(Duration span);
  void detail_senders_to(const IdVector<TorId, bool>& receivers);
  // Returns whether it has added any.
  bool detail_lossy_sources();
  bool redivide(bool first);
  void limit_flows_to_receivers();
  void hold_back_flows();
  [[nodiscard]] double find_flows_queued() const;
  void spend(std::size_t work);

  const Site& site_;
  Duration stale_after_;
  std::optional<Duration> longest_stretch_;
  IdVector<HostId, Changes> changes_;
  Demands demands_;
  Excesses excesses_;
  std::unique_ptr<RotorSolver> rotors_;
  StaticSolver statics_;
  PacketSolver packets_;
  IdVector<TorId, SourceQueues> sources_;
  WorkList<TorId> watched_;  // Their queues may change in the next stretch.
  WorkList<TorId> averaged_;
  Detailed detailed_;  // In the last solution.
  CircuitSolver circuits_;
  std::vector<TorId> scratch_;
  IdVector<TorId, float> room_for_flows_;  // At each of their receivers, during a solution.
  RateNews news_;

  Time clock_ = kLongAgo;
  Time horizon_ = kLongAgo;
  Time solved_at_ = kLongAgo;
  Time next_early_end_ = kLongAgo;
  Time paid_until_ = kLongAgo;  // The work so far, at the pace that is allowed.
  std::size_t work_in_slice_ = 0;
  std::size_t earlier_work_ = 0;
  double relay_waiting_ = 0;    // In bits times microseconds.
  double flows_queued_ = 0;     // In bits, at relays, in the last solution.
  bool any_flows_ = false;      // In the last solution.
  bool short_of_room_ = false;  // In it, circuits relayed, or would have if they had had room.

  bool changed_ = false;    // Since the last solution.
  bool uncrowded_ = false;  // In it, the sources that were looked at had all they offered, on rotors.
};

}  // namespace heliostat
