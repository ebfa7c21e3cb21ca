#pragma once

#include <memory>

#include "emulation/feeders/feeder.h"
#include "experiment/results/experiment.h"
#include "experiment/results/record/byte_totals.h"
#include "experiment/results/summary.h"
#include "protocol/node.h"

namespace heliostat {

// What a runner needs from the live runtime or the simulator. Called from within the runner's tick.
class Backend {
 public:
  virtual ~Backend() = default;

  // The cluster is ready. Starts a feeder for each host, and copies the disks for `restart-old`.
  virtual void begin_trace(Time start) = 0;
  // Does nothing if the target is already in that state. A restart kills a target that is still running.
  virtual void inject(FaultAction action, NodeId target) = 0;
  // The same for a device that is a process of its own. Returns false if it is not, and its switch emulates
  // it.
  virtual bool inject_at_device(FaultAction /*action*/, DeviceId /*device*/) { return false; }
  // One for each host, or none if the feeders run elsewhere. Asked only after the trace's length has passed.
  virtual std::vector<FeederTotals> feeder_totals() = 0;
  // Called about ten times for each second of the trace.
  virtual void show_progress(Duration done, Duration total) = 0;
};

// A client that conducts an experiment, live or in virtual time: it waits for the cluster, starts the trace,
// applies the schedule, injects the faults, records, and waits for the fabric to drain. It talks to every
// controller, collector, switch and host, and is never the target of a fault.
//
// Drive it until finished(), then call conclude(). Its failure() stays empty: conclude() gives the error.
class ExperimentRunner : public Node {
 public:
  // The arguments outlive the runner. Earlier results are removed now, or on a standing cluster by
  // conclude(). With `spare_thread`, it writes them on a thread of its own.
  static Result<std::unique_ptr<ExperimentRunner>> create(const Site& site, const Experiment& experiment,
                                                          Backend& backend, Time now,
                                                          bool spare_thread = false);

  // It has recorded everything, or has given up.
  [[nodiscard]] virtual bool finished() const = 0;
  // Since the trace began, as of the latest polls.
  virtual const ByteTotals& totals() = 0;
  // Until then it asks nothing of the backend but to show progress.
  [[nodiscard]] virtual Time needs_backend_from() const = 0;
  // Whether idle time was cut out of a flow, or a circuit was lit where the cuts expect none. It waits for
  // the work queue.
  [[nodiscard]] virtual bool cuts_were_wrong() = 0;

  // Whether no byte has moved and no host has recorded an event for a while. Bytes may stay behind only if
  // there are faults to explain it.
  [[nodiscard]] virtual bool at_rest(Time now) = 0;

  // Scores the run and writes the remaining files, summary.json last. This takes a while and needs no
  // cluster. The members of `extras`, such as {"digest": ...}, join the summary that is written and returned.
  // A broken promise is not an error here: see check_promises().
  virtual Result<Json> conclude(const Json& extras, std::size_t threads) = 0;
};

}  // namespace heliostat
