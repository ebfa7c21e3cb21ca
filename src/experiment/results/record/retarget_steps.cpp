#include "experiment/results/record/retarget_steps.h"

namespace heliostat {
namespace {

constexpr Duration kLongestWaitForStage = 1s;
constexpr std::size_t kReportsKept = 1 << 13;  // For each host.
constexpr Duration kBandWidth = 50us;

}  // namespace

void RetargetSteps::add(HostId host, const CircuitUp& event) {
  if (event.needed_at == kNever) return;
  waiting_.emplace_back(host, event);
  join(event.at - kLongestWaitForStage);
}

void RetargetSteps::add(const StageCommitted& event) {
  if (slot(event.epoch).epoch >= event.epoch) return;
  slot(event.epoch) = {event.epoch, event.planned_at, event.proposed_at, event.applied_at};
  if (event.sync > 0s) syncs_.add(whole_us(event.sync));
  for (const ReportHeard& report : event.reports) {
    std::deque<ReportHeard>& known = reports_[report.host];
    if (known.empty() || known.back().sent_at < report.sent_at) known.push_back(report);
    if (known.size() > kReportsKept) known.pop_front();
  }
}

void RetargetSteps::join(Time give_up_before) {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const auto& [host, circuit] = waiting_.front();
    const Stamps& stage = slot(circuit.epoch);
    if (stage.epoch < circuit.epoch && circuit.at >= give_up_before) return;
    // A circuit that was planned before its need, on a guess or for an earlier burst, took no steps for it.
    if (stage.epoch == circuit.epoch && stage.proposed_at >= circuit.needed_at) count(host, circuit, stage);
  }
}

// The host's first report since the need. A stage that was proposed without one waited for none.
ReportHeard RetargetSteps::report_of(HostId host, Time needed_at, const Stamps& stage) {
  const std::deque<ReportHeard>& known = reports_[host];
  const auto first = std::ranges::lower_bound(known, needed_at, {}, &ReportHeard::sent_at);
  if (first != known.end() && first->heard_at <= stage.proposed_at) return *first;
  return {host, needed_at, needed_at};
}

void RetargetSteps::count(HostId host, const CircuitUp& circuit, const Stamps& stage) {
  const MoveTimes& move = circuit.times;
  const ReportHeard report = report_of(host, circuit.needed_at, stage);
  Band& band = bands_[(circuit.at - circuit.needed_at) / kBandWidth];
  ++band.needs;
  Time last = circuit.needed_at;
  const auto ends = [&](Hop hop, Time at) {
    const Duration span = at - std::exchange(last, at);
    hops_[hop].add(whole_us(span));
    band.sums[hop] += span;
    return span;
  };
  ends(Hop::kMeter, report.sent_at);
  ends(Hop::kReport, report.heard_at);
  ends(Hop::kQueue, std::max(report.heard_at, stage.planned_at));
  ends(Hop::kPlan, stage.proposed_at);
  if (!move.prepared) ends(Hop::kCommit, stage.applied_at);
  const Duration to_switch = ends(move.prepared ? Hop::kPrepare : Hop::kCommand, move.asked_at);
  ends(Hop::kRelease, last + move.release_wait);
  ends(Hop::kDark, last + move.dark);
  confirm_.add(whole_us(to_switch + ends(Hop::kConfirm, circuit.at)));

  const Duration commit = stage.applied_at - stage.proposed_at;
  report_and_plan_.add(whole_us(stage.proposed_at - circuit.needed_at));
  commit_.add(whole_us(commit));
  overlap_.add(move.prepared ? whole_us(commit) : 0);
}

Json RetargetSteps::finish(const Distribution& detection) {
  join(kNever);
  return {{"detect", detection.digest()},       {"report_and_plan", report_and_plan_.digest()},
          {"commit", commit_.digest()},         {"release", hops_[Hop::kRelease].digest()},
          {"dark", hops_[Hop::kDark].digest()}, {"confirm", confirm_.digest()},
          {"overlap", overlap_.digest()}};
}

Duration RetargetSteps::p99_of_all() const {
  std::int64_t left = 0;
  for (const auto& [index, band] : bands_) left += 99 * band.needs;
  for (const auto& [index, band] : bands_) {
    left -= 100 * band.needs;
    if (left <= 0) return index * kBandWidth;
  }
  return {};
}

// Percentiles of hops do not add up, but the means of needs that took equally long do.
RetargetSteps::Band RetargetSteps::nearest(Duration time) const {
  if (bands_.empty()) return {};
  const auto distance = [&](const auto& entry) { return std::abs(entry.first - time / kBandWidth); };
  const std::int64_t reach =
      std::max<std::int64_t>(distance(*std::ranges::min_element(bands_, {}, distance)), 1);
  Band chosen;
  for (const auto& entry : bands_) {
    if (distance(entry) > reach) continue;
    chosen.needs += entry.second.needs;
    for (const Hop hop : all_values<Hop>()) chosen.sums[hop] += entry.second.sums[hop];
  }
  return chosen;
}

Json RetargetSteps::hops(std::optional<Duration> p99) const {
  const Band slow = nearest(p99.value_or(p99_of_all()));
  Json all;
  for (const Hop hop : all_values<Hop>()) {
    Json& entry = all[std::string(name_of(hop))] = hops_[hop].digest();
    entry["of_p99_ms"] = slow.needs == 0 ? Json() : Json(rounded(in_ms(slow.sums[hop] / slow.needs), 2));
  }
  return all;
}

}  // namespace heliostat
