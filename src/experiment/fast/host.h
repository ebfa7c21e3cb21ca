#pragma once

#include "emulation/data_plane/load_reporter.h"
#include "experiment/fast/agent.h"
#include "experiment/fast/need_times.h"
#include "experiment/fast/outlook.h"
#include "experiment/fast/receiving_tors.h"
#include "experiment/fast/sending_tors.h"
#include "experiment/fast/window.h"

namespace heliostat::fast {

// One host's share of the ToRs. One thread at a time calls it, beside those that call other hosts.
class Host {
 public:
  // The site outlives this.
  Host(const Site& site, HostId id, const Trace& trace);

  // The phases, in the order in which a window meets them. Each takes the windows in order of time.
  Result<> meter(Window& window);
  void follow(Window& window);
  void send(Window& window);
  void hand_over(Window& window);
  void hear_of_losses(Window& window) { receivers_.hear(window.end, window.hosts[id_].answer); }
  // A window may skip this and hand_over(), and the next then has what was sent in both.
  void receive(Window& window);

  // Each adds to the window's record, right after its phase. Only the last record has the bytes that are
  // held. It has each ToR's totals, and so has the one that ends a warm-up.
  void record_sent(Window& window, bool is_last);
  void record_received(Window& window, bool is_last);

  [[nodiscard]] Time next_due() const {
    return std::min({outlook_.next_due(), agent_.next_due(), senders_.next_due()});
  }
  [[nodiscard]] Time last_news_of_queues() const { return agent_.last_news_of_queues(); }
  [[nodiscard]] Overflow overflow() const;
  Outlook& outlook() { return outlook_; }
  RowPlayer& rows() { return outlook_.rows(); }
  SendingTors& senders() { return senders_; }
  ReceivingTors& receivers() { return receivers_; }

 private:
  const Site& site_;
  HostId id_;
  Ledger sent_;
  Ledger received_;
  Outlook outlook_;
  FlowReads flow_reads_;
  SendingTors senders_;
  ReceivingTors receivers_;
  Agent agent_;
  NeedTimes needs_;
  LoadReporter loads_;
  DrainSet drains_;                                 // As `loads_` has them.
  ArrivalBatch batch_{.trace_start = kTraceStart};  // Scratch.
};

}  // namespace heliostat::fast
