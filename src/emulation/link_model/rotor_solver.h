#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/work_list.h"
#include "emulation/link_model/relay_queues.h"
#include "fabric/installed_tors.h"
#include "fabric/topology.h"

namespace heliostat {

// The sources whose demands a solution looks at one by one. Only those have any.
struct Detailed {
  WorkList<TorId> tors;
  std::function<void(TorId)> unfold;
  std::function<void(const IdVector<TorId, bool>& receivers)> add_senders_to;

  void add(TorId tor) {
    unfold(tor);
    tors.add(tor);
  }
  [[nodiscard]] const std::vector<TorId>& ids() const { return tors.ids(); }
};

// The rates on a fabric's rotor links, where a link is all the slots from one ToR to another. A link takes
// transit first, then what is for its own end, and last first hops. A relay drops what it cannot pass on.
class RotorSolver {
 public:
  virtual ~RotorSolver() = default;

  // Whether it follows each link and pair by itself.
  [[nodiscard]] virtual bool exact() const = 0;
  virtual void set_outages(const Outages& outages) = 0;

  // Told of each change of what a queue offers.
  void offer_changed(TorId src, TorId dst, bool elastic, float from, float to) {
    if (!elastic) (dst == kAllTors ? spread_ : streams_to_[dst]) += static_cast<double>(to) - from;
    note_offer(src, dst, elastic, from, to);
  }
  [[nodiscard]] float streams_to(TorId dst) const { return static_cast<float>(streams_to_[dst]); }
  [[nodiscard]] float spread_to_each() const {
    return static_cast<float>(spread_) / static_cast<float>(installed_.ids().size());
  }
  [[nodiscard]] const InstalledTors& installed() const { return installed_; }
  // Whether no link can have filled since the last solution.
  [[nodiscard]] virtual bool far_from_full() const = 0;
  // While that holds: whether a solution might find some ToR's transit to be noticeably different.
  [[nodiscard]] virtual bool has_drifted() const { return true; }

  // Adds to `detailed` the sources that may not get all they want. Fills in what the demands of all those
  // get during `span`, and leaves the rest in `left`. Returns a measure of the work.
  virtual std::size_t solve(Demands& demands, Duration span, Detailed& detailed, Excesses& left) = 0;
  RelayQueues& queues() { return queues_; }

  // On all of each ToR's uplinks.
  [[nodiscard]] const IdVector<TorId, float>& transit() const { return tor_transit_; }
  [[nodiscard]] const IdVector<TorId, float>& spare() const { return tor_spare_; }
  // In bits, the transit that waits at each ToR.
  [[nodiscard]] const IdVector<TorId, float>& queued() const { return tor_queued_; }
  // By destination, the bits of flows that stay queued at relays which have refused more.
  [[nodiscard]] const IdVector<TorId, float>& flows_queued() const { return flows_queued_; }
  UnsharedLosses& unshared_losses() { return unshared_losses_; }
  [[nodiscard]] const LeftOut& left_out() const { return left_out_; }

 protected:
  RotorSolver(const Fabric& fabric, std::size_t queues)
      : installed_(fabric.tors),
        queues_(queues, fabric.relay_queue()),
        tor_transit_(fabric.tors),
        tor_spare_(fabric.tors),
        tor_queued_(fabric.tors),
        flows_queued_(fabric.tors),
        streams_to_(fabric.tors) {}

  virtual void note_offer(TorId src, TorId dst, bool elastic, float from, float to) = 0;

  InstalledTors installed_;  // It follows the outages.
  RelayQueues queues_;
  IdVector<TorId, float> tor_transit_;
  IdVector<TorId, float> tor_spare_;
  IdVector<TorId, float> tor_queued_;
  IdVector<TorId, float> flows_queued_;
  UnsharedLosses unshared_losses_;
  LeftOut left_out_;

 private:
  IdVector<TorId, double> streams_to_;
  double spread_ = 0;  // Of all streams to all ToRs.
};

// The arguments outlive the solver.
std::unique_ptr<RotorSolver> make_rotor_solver(const Fabric& fabric, const Topology& topology);

}  // namespace heliostat
