// The fast engine's model of a whole cluster. docs/internals/fast-engine.md describes it.
#pragma once

#include "base/thread_pool.h"
#include "emulation/link_model/link_model.h"
#include "experiment/fast/calm.h"
#include "experiment/fast/host.h"
#include "experiment/fast/leader.h"
#include "experiment/results/experiment.h"
#include "experiment/results/record/time_series.h"

namespace heliostat::fast {

// What the nodes would answer if they were polled at that time.
struct Records {
  Time at;
  Record leader;
  std::vector<Record> hosts;
};

// Moves through time in windows. Each passes through six phases: the hosts meter the trace, the leader plans,
// the hosts follow its circuits, the link model finds the transit, the hosts send, and they receive. Only
// what the queues tell the meters goes the other way, and so waits for a later window, as it waits for the
// link model in a real host.
//
// The windows depend only on the inputs, and jobs that run side by side share nothing. So the threads make no
// difference to the results.
class Cluster {
 public:
  // The references outlive this. `others` are as for Requests.
  Cluster(const Site& site, const Experiment& experiment, std::uint64_t seed, std::size_t threads,
          std::span<const TimedRequest> others = {});

  [[nodiscard]] Time now() const { return now_; }
  // Takes one window, which ends by `latest`, through all phases. It ends with the link model's period in
  // which something first happens, and covers any length of time before that at no cost.
  Result<> advance(Time latest);
  // Runs for as long as the fabric is calm and busy, which may be no time. Windows are then long, and go in
  // batches, and every phase works on a batch of its own at once. They end at the clock's times, among
  // others. `take` gets the records of each, and returns whether to go on.
  Result<> run_ahead(SampleClock samples, const std::function<bool(Records)>& take);
  // Whether the whole trace has been offered, and no ToR has more to do about it.
  [[nodiscard]] bool drained() const;
  [[nodiscard]] bool has_many_events() const;

  [[nodiscard]] const Requests& requests() const { return leader_.requests(); }
  [[nodiscard]] Time last_move_ends() const { return switches_.last_move_ends(); }
  Leader& leader() { return leader_; }
  // For jobs, which offer rows and look at their flows between windows.
  Host& host(HostId id) { return *hosts_[id]; }
  LinkModel& links() { return links_; }
  // The ledgers of the last ones have the bytes that were counted only in fractions.
  Records records(bool are_last);

 private:
  // While rates stay, relays' queues can still fill. The link model follows that over no longer a time.
  static constexpr Duration kLongestWindowWithTraffic = 160ms;

  enum Phase : std::uint8_t { kMeter, kPlan, kFollow, kSolve, kSend, kReceive, kPhases };
  using Batch = std::vector<Window>;
  using Batches = std::array<Batch, kPhases>;

  // cluster.cpp.
  [[nodiscard]] Time end_of_window(Time latest);
  // `weight` is about how many changes the hosts will handle. Few are not worth sharing among threads.
  void on_hosts(std::size_t weight, const std::function<void(HostId, Host&)>& work);
  // Call it when the hosts have metered until `end`.
  Result<> note_metered(Time end);
  Result<> plan(Window& window);
  void solve_links(Window& window);
  void receive();
  static Records take_records(Window& window);
  void add_fractions(Ledger& ledger) const;

  // cluster_ahead.cpp.
  // Leaves it empty unless the fabric is calm and busy.
  void fill(Batch& batch, SampleClock& samples);
  Result<> plan(Batch& batch);
  Result<> run_phases(Batches& batches);
  static Result<> run_phases(Batches& batches, Host& host, Time read_until);

  const Site& site_;
  Time trace_end_;
  Time warm_up_end_;  // kNever if there is no warm-up.
  Duration period_;
  Rounds rounds_;
  ThreadPool threads_;
  IdVector<HostId, std::unique_ptr<Host>> hosts_;
  Switches switches_;
  Leader leader_;
  LinkModel links_;
  Calm calm_;
  Window window_;  // That advance() uses. Its records gather events until they are taken.
  std::vector<Window> spare_windows_;
  IdVector<HostId, Result<>> metered_;
  Time now_ = kTraceStart;
  Time received_until_ = kTraceStart;
  std::size_t weight_ = 0;  // Of the last window.
};

}  // namespace heliostat::fast
