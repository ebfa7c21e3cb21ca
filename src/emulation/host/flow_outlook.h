#pragma once

#include <vector>

#include "agents/tor/tor_driver.h"
#include "emulation/data_plane/pair_flows.h"

namespace heliostat {

// Shows a live host's flows to its agent on time.
//
// What a flow has sent is known only once the link model has answered and the step is settled. That takes no
// time in a rehearsal, but tens of milliseconds of a live burst, and circuits would follow as late. So for
// the time that is not yet settled, this shows an estimate: a pair keeps its last rate, gains or loses a link
// with each circuit, and ends with its bytes. No byte is ever counted by it. See journal/recording.md.
class FlowOutlook final : public ArrivalListener {
 public:
  // The site and `counters` outlive this.
  FlowOutlook(const Site& site, HostId host, ArrivalListener& counters);

  // A settled step. Only the part that no estimate has covered is passed on.
  void arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) override;
  void change_circuit(Time at, const Circuit& circuit, bool lit);
  void flows_began(Time now) { due_ = std::min(due_, now); }

  [[nodiscard]] Time due() const { return due_; }
  // Brings every ToR's counters to `until`.
  void show(Time now, Time until, std::vector<WaitingFlow> waiting);

 private:
  struct Lit {
    SpineId spine;
    TorId dst;
    Time from;
    Time until = kNever;
  };
  struct Source {
    Time start = kLongAgo;  // These three are of the last settled step.
    Time end = kLongAgo;
    std::vector<ArrivalRun> runs;
    std::vector<Lit> circuits;
    Time shown_until = kLongAgo;
    bool shows_any = false;
  };

  [[nodiscard]] Bytes on_circuits(TorId src, TorId dst, Time from, Time until) const;
  [[nodiscard]] Rate beside_circuits(TorId src, TorId dst, std::int64_t pairs) const;
  void estimate(TorId src, Time until, std::span<const WaitingFlow> flows);
  void pass_on(TorId src, Time start, Time end, std::span<const ArrivalRun> runs);

  const Fabric& fabric_;
  ArrivalListener& counters_;
  TorId first_;
  Duration period_;
  std::vector<Source> sources_;
  Time due_ = kNever;
  std::vector<ArrivalRun> runs_;  // Scratch.
};

}  // namespace heliostat
