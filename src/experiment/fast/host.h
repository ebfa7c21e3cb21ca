#pragma once

#include "emulation/data_plane/load_reporter.h"
#include "experiment/fast/agent.h"
#include "experiment/fast/receiving_tors.h"
#include "experiment/fast/row_player.h"
#include "experiment/fast/sending_tors.h"

namespace heliostat::fast {

// One host's share of the ToRs. The engine makes the calls of a window in the order below, each on any thread
// and beside the same call to other hosts.
class Host {
 public:
  // The site outlives this.
  Host(const Site& site, HostId id, const Trace& trace);

  // Plays the trace, and meters it.
  Result<> play(Time end);
  // Takes the changes before `end` out of `circuits`. Returns what the link model must know of the window.
  std::vector<LoadChange> follow(Time end, std::vector<CircuitChange>& circuits);
  // The answer reaches as far as the link model has got, and the ToRs then send that far.
  void send(Time end, LoadAnswer answer);

  [[nodiscard]] Time next_play() const { return std::min(rows_.next_due(), agent_.next_due()); }
  [[nodiscard]] const RowPlayer& rows() const { return rows_; }
  RowPlayer& rows() { return rows_; }
  std::vector<ReportOnItsWay>& reports() { return reports_; }
  SendingTors& senders() { return senders_; }
  ReceivingTors& receivers() { return receivers_; }
  [[nodiscard]] std::size_t events_waiting() const { return events_.size(); }

  // Takes the events since the last call. Only the last record has totals, and the bytes that are held.
  Record record(Time now, bool is_last);

 private:
  const Site& site_;
  Ledger ledger_;
  RowPlayer rows_;
  FlowReads flow_reads_;
  SendingTors senders_;
  ReceivingTors receivers_;
  Agent agent_;
  LoadReporter loads_;
  std::vector<TrafficChange> traffic_;  // Of the window in hand.
  ArrivalBatch batch_{.trace_start = kTraceStart};
  std::vector<ReportOnItsWay> reports_;
  std::vector<Event> events_;
};

}  // namespace heliostat::fast
