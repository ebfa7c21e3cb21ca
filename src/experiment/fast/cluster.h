// The fast engine's model of a whole cluster. docs/internals/fast-engine.md describes it.
#pragma once

#include "base/thread_pool.h"
#include "emulation/link_model/link_model.h"
#include "experiment/fast/host.h"
#include "experiment/fast/leader.h"
#include "experiment/results/experiment.h"

namespace heliostat::fast {

// Moves through time in windows. In each, the hosts meter the trace, the leader plans, the link model finds
// the transit, and the hosts send and receive. Only what the queues tell the meters waits for the next
// window, as it waits for the link model in a real host. So a window ends with the link model's period in
// which something first happens, and covers any length of time before that at no cost.
//
// The windows depend only on the inputs, and no two hosts share anything within a phase. So the threads make
// no difference to the results.
class Cluster {
 public:
  // The references outlive this.
  Cluster(const Site& site, const Experiment& experiment, std::uint64_t seed, std::size_t threads);

  [[nodiscard]] Time now() const { return now_; }
  // Runs the next window, which ends by `latest`.
  Result<> advance(Time latest);
  // Whether the whole trace has been offered, and no ToR has more to do about it.
  [[nodiscard]] bool drained() const;
  [[nodiscard]] bool has_many_events() const;

  Leader& leader() { return leader_; }
  // For jobs, which offer rows and look at their flows between windows.
  Host& host(HostId id) { return *hosts_[id]; }
  LinkModel& links() { return links_; }
  // One for each host. The ledgers of the last ones have the bytes that were counted only in fractions.
  std::vector<Record> records(bool are_last);

 private:
  [[nodiscard]] Time end_of_window(Time latest);
  // `weight` is about how many changes the hosts will handle. Few are not worth sharing among threads.
  void on_hosts(std::size_t weight, const std::function<void(HostId, Host&)>& work);
  // Returns how far it has got.
  Time solve_links(Time end);
  void receive(Time sent_until);
  void add_fractions(Ledger& ledger) const;

  const Site& site_;
  Duration period_;
  Rounds rounds_;
  ThreadPool threads_;
  IdVector<HostId, std::unique_ptr<Host>> hosts_;
  Switches switches_;
  Leader leader_;
  LinkModel links_;
  IdVector<HostId, Result<>> played_;
  IdVector<HostId, std::vector<LoadChange>> loads_;
  IdVector<HostId, LoadAnswer> answers_;
  Time now_ = kTraceStart;
  Time received_until_ = kTraceStart;
  Time last_sent_at_ = kLongAgo;  // No receiver has anything to take from later than this.
  std::size_t weight_ = 0;        // Of the last window.
};

}  // namespace heliostat::fast
