// How a calm cluster works on several batches of windows at once.
#include "experiment/fast/cluster.h"

namespace heliostat::fast {

Result<> Cluster::run_ahead(SampleClock samples, const std::function<bool(Records)>& take) {
  const Duration span = calm_.longest_batch(now_);
  if (span == 0s) return {};
  for (const auto& host : hosts_) HELIO_TRY(host->outlook().read_ahead(now_ + span));
  Batches batches;
  fill(batches[kMeter], samples);
  if (batches[kMeter].empty()) return {};
  bool goes_on = take(records(false));
  while (!std::ranges::all_of(batches, &Batch::empty)) {
    if (!batches[kMeter].empty()) now_ = batches[kMeter].back().end;
    HELIO_TRY(run_phases(batches));
    HELIO_TRY(note_metered(now_));
    for (Window& window : std::exchange(batches[kReceive], {})) {
      received_until_ = rounds_.start_of(rounds_.number_at(window.sent_until));
      goes_on &= take(take_records(window));
      spare_windows_.push_back(std::move(window));
    }
    goes_on &= !batches[kMeter].empty();
    std::ranges::rotate(batches, batches.end() - 1);
    if (goes_on) fill(batches[kMeter], samples);
  }
  return {};
}

void Cluster::fill(Batch& batch, SampleClock& samples) {
  if (leader_.may_try() || leader_.ration()) return;
  Time until = std::min({now_ + calm_.longest_batch(now_), calm_.next_request(), trace_end_});
  Time first_change = kNever;
  for (const auto& host : hosts_) {
    Outlook& outlook = host->outlook();
    until = std::min({until, outlook.read_until(), calm_.first_unusual(outlook.pressures())});
    first_change = std::min(first_change, outlook.next_due());
  }
  // Receivers judge frames only of the rounds that they remember.
  const Duration longest = std::min(kLongestWindowWithTraffic, CapacityBook::kRounds / 4 * rounds_.length());
  for (Time end = now_; end < until && first_change < until;) {
    const Time sample_at = kTraceStart + samples.next_at();
    end = std::min({until, sample_at, end + longest});
    if (end == sample_at) samples.sampled(end - kTraceStart);
    if (spare_windows_.empty()) spare_windows_.emplace_back(hosts_.size());
    batch.push_back(std::move(spare_windows_.back()));
    spare_windows_.pop_back();
    batch.back().end = end;
    batch.back().ends_warm_up = end == warm_up_end_;
  }
}

Result<> Cluster::plan(Batch& batch) {
  for (Window& window : batch) {
    HELIO_TRY(plan(window));
    window.leader = leader_.record(window.end);
  }
  return {};
}

// The leader's job comes first, as it is the longest.
Result<> Cluster::run_phases(Batches& batches) {
  const Time read_until = now_ + calm_.longest_batch(now_);
  Result<> planned;
  threads_.run(2 + hosts_.size(), [&](std::size_t job) {
    if (job == 0) {
      planned = plan(batches[kPlan]);
    } else if (job == 1) {
      for (Window& window : batches[kSolve]) solve_links(window);
    } else {
      const HostId id(job - 2);
      metered_[id] = run_phases(batches, *hosts_[id], read_until);
    }
  });
  return planned;
}

// The meter comes last, and so has the newest that there is of the queues and the circuits.
Result<> Cluster::run_phases(Batches& batches, Host& host, Time read_until) {
  for (Window& window : batches[kReceive]) {
    host.hear_of_losses(window);
    host.receive(window);
    host.record_received(window, false);
  }
  for (Window& window : batches[kSend]) {
    host.send(window);
    host.hand_over(window);
    host.record_sent(window, false);
  }
  for (Window& window : batches[kFollow]) host.follow(window);
  for (Window& window : batches[kMeter]) HELIO_TRY(host.meter(window));
  return host.outlook().read_ahead(read_until);
}

}  // namespace heliostat::fast
