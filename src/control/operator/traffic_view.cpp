#include "control/operator/traffic_view.h"

#include "control/operator/path_view.h"

namespace heliostat {
namespace {

using Json = nlohmann::ordered_json;

// Ledgers summed over nodes, in floating point, as a fabric's totals outgrow any integer.
class LedgerSum {
 public:
  void add(const Ledger& ledger, const Ledger& since, double scale) {
    const auto growth = [&](ByteCounter to, ByteCounter from) {
      return scale * static_cast<double>(to.value - from.value);
    };
    accepted_ += growth(ledger.accepted, since.accepted);
    for (const Path path : all_values<Path>())
      delivered_[path] += growth(ledger.delivered[path], since.delivered[path]);
    for (const DropCause cause : all_values<DropCause>())
      dropped_[cause] += growth(ledger.dropped[cause], since.dropped[cause]);
  }

  [[nodiscard]] Json json() const {
    Json sum = {{"accepted", accepted_}};
    for (const Path path : all_values<Path>()) sum["delivered"][name_of(path)] = delivered_[path];
    for (const DropCause cause : all_values<DropCause>()) sum["dropped"][name_of(cause)] = dropped_[cause];
    return sum;
  }

 private:
  double accepted_ = 0;
  EnumArray<Path, double> delivered_;
  EnumArray<DropCause, double> dropped_;
};

void add_growth(const RetargetHistogram& to, const RetargetHistogram& from, RetargetHistogram& sum) {
  for (std::size_t i = 0; i < sum.counts.size(); ++i) sum.counts[i] += to.counts[i] - from.counts[i];
  sum.never_met += to.never_met - from.never_met;
}

void add_growth(const RetargetStepTotals& to, const RetargetStepTotals& from, RetargetStepTotals& sum) {
  sum.needs += to.needs - from.needs;
  for (const RetargetStep step : all_values<RetargetStep>())
    sum.sums[step] += to.sums[step] - from.sums[step];
}

}  // namespace

Json TrafficView::take(Time now, const Survey& survey) {
  const bool continues = now - taken_at_ <= kWindow;
  const std::map<NodeId, Record> before = std::exchange(last_, {});
  Interval interval{std::exchange(taken_at_, now)};
  LedgerSum bytes;
  LedgerSum gbps;
  Bytes held;
  for (const NodeId node : switches_and_hosts(site_)) {
    const auto* record = survey.answer<Record>(node);
    if (record == nullptr) continue;
    Ledger ledger = record->ledger;
    ledger.dropped = record->shown_drops;
    last_[node] = {
        .incarnation = record->incarnation, .as_of = record->as_of, .ledger = ledger, .host = record->host};
    bytes.add(ledger, {}, 1);
    held += record->held;
    const auto found = before.find(node);
    if (!continues || found == before.end()) continue;
    const Record& old = found->second;
    if (old.incarnation != record->incarnation || old.as_of >= record->as_of) continue;
    gbps.add(ledger, old.ledger, 8 / static_cast<double>((record->as_of - old.as_of).count()));
    if (!record->host || !old.host) continue;
    add_growth(record->host->retargets, old.host->retargets, interval.retargets);
    add_growth(record->host->steps, old.host->steps, interval.steps);
  }
  intervals_.push_back(interval);
  std::erase_if(intervals_, [&](const Interval& old) { return now - old.start > kWindow; });

  Json totals = bytes.json();
  totals["held"] = held.value;
  return {{"bytes", std::move(totals)},
          {"gbps", continues ? gbps.json() : Json()},
          {"retargets", retargets_json(now)}};
}

Json TrafficView::retargets_json(Time now) const {
  const Duration dark = site_.fabric.demand_aware.shortest_dark();
  RetargetHistogram recent;
  RetargetStepTotals steps;
  for (const Interval& interval : intervals_) {
    add_growth(interval.retargets, {}, recent);
    add_growth(interval.steps, {}, steps);
  }
  Json means;
  for (const RetargetStep step : all_values<RetargetStep>())
    means[name_of(step)] =
        steps.needs == 0 ? Json() : Json(in_ms(steps.sums[step]) / static_cast<double>(steps.needs));
  const auto quantile_ms = [&](double share) {
    const std::optional<Duration> time = recent.quantile(share, dark);
    return time ? Json(in_ms(*time)) : Json();
  };
  return {{"window_ms", intervals_.empty() ? 0 : in_ms(now - intervals_.front().start)},
          {"count", recent.count()},
          {"never_met", recent.never_met},
          {"p50_ms", quantile_ms(0.5)},
          {"p99_ms", quantile_ms(0.99)},
          {"dark_ms", in_ms(dark)},
          {"steps_ms", std::move(means)}};
}

}  // namespace heliostat
