#pragma once

#include <span>
#include <vector>

#include "base/work_list.h"
#include "emulation/link_model/circuit_solver.h"
#include "emulation/link_model/rotor_solver.h"
#include "emulation/link_model/source_queues.h"
#include "emulation/link_model/static_solver.h"
#include "protocol/node.h"

namespace heliostat {

// Gathers for each host what has changed for its ToRs. Every change cuts a sender's step in two, so one that
// could not matter is left out.
class RateNews {
 public:
  // The site outlives this.
  explicit RateNews(const Site& site);

  // Returns a measure of the work.
  std::size_t add_solution(Time from, const RotorSolver& rotors, const StaticSolver& statics,
                           const CircuitSolver& circuits, std::span<const TorId> detailed,
                           const IdVector<TorId, SourceQueues>& sources);
  void add_loss(TorId dst, float rate, Time from, Time until);
  // In bits, as its sender has been told.
  [[nodiscard]] float transit_queued(TorId tor) const { return queued_[tor]; }
  // The host knows no rates.
  void forget(HostId host);
  LoadAnswer take(HostId host);

 private:
  void set_standing_shares(const LeftOut& left_out);
  void find_changes(const RotorSolver& rotors, const StaticSolver& statics);
  void find_changes(const RotorSolver& rotors, const CircuitSolver& circuits);
  [[nodiscard]] bool alike(const std::vector<PairShare>& told, const std::vector<PairShare>& now) const;

  const Site& site_;
  float margin_;  // By which the transit of a ToR with room to spare may be out.
  IdVector<TorId, float> rotor_transit_;
  IdVector<TorId, float> static_transit_;
  IdVector<TorId, float> queued_;
  std::vector<float> errors_;  // Scratch.
  IdVector<TorId, std::vector<PairShare>> shares_;
  std::vector<TorId> with_shares_;
  std::vector<PairShare> standing_;  // What a ToR with no shares of its own is told.
  IdVector<TorId, bool> in_solution_;
  IdVector<TorId, CircuitSolver::Part> relaying_;
  std::vector<TorId> with_relaying_;
  WorkList<TorId> changed_;
  std::vector<PairShare> scratch_;
  IdVector<TorId, std::size_t> last_loss_;  // Its place in the draft, if that has one.
  IdVector<HostId, LoadAnswer> drafts_;
};

}  // namespace heliostat
