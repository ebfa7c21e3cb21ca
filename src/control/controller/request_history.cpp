#include "control/controller/request_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "control/controller/request_text.h"

namespace heliostat {
namespace {

void keep_last(auto& items, std::size_t most) {
  if (items.size() > most) items.erase(items.begin(), items.end() - static_cast<std::ptrdiff_t>(most));
}

bool is_rollback(const RequestRecord& record) { return record.what.starts_with("schedule rollback"); }

bool is_cancel(const RequestRecord& record) { return record.what.contains("(steps: 0,"); }

// A schedule counts even if it changed nothing. `next` is the record after it.
bool moved_circuits(const RequestRecord& record, const RequestRecord& next) {
  if (is_cancel(record) || record.what == "schedule pause" || record.what.starts_with("credential ") ||
      record.what.starts_with("replica "))
    return false;
  return next.epoch != record.epoch || record.what.starts_with("schedule apply") ||
         record.what.starts_with("restore") || is_rollback(record);
}

// Null if all are passed over. A point that 0.5.0 kept says so only through its record.
const RollbackPoint* last_schedules_point(const RequestHistory& history) {
  for (const RollbackPoint& point : history.points | std::views::reverse) {
    const auto record = std::ranges::find(history.records, point.before, &RequestRecord::number);
    const bool undoes = record != history.records.end() && (is_rollback(*record) || is_cancel(*record));
    if (!point.passed_over && !undoes) return &point;
  }
  return nullptr;
}

// Whether the last asks for the same as the one that a rollback would undo, and nothing else has moved
// circuits since. The planner has, if it has run for long.
bool ends_with_repeat(const RequestHistory& history, bool pauses_planning) {
  constexpr Duration kLatestRepeatBesidePlanner = 10min;
  const std::vector<RequestRecord>& records = history.records;
  const RequestRecord& last = records.back();
  const RollbackPoint* point = last_schedules_point(history);
  if (point == nullptr || without_checksum(last.what) == last.what) return false;
  bool repeats = false;
  for (auto record = records.rbegin() + 1; record != records.rend(); ++record) {
    if (record->what != last.what && moved_circuits(*record, *(record - 1))) return false;
    repeats |= record->what == last.what;
    if (record->number == point->before)
      return pauses_planning || last.at < record->at + kLatestRepeatBesidePlanner;
  }
  return repeats && pauses_planning;  // The first has left the history.
}

}  // namespace

PortTable port_table(const Wiring& wiring) {
  PortTable ports;
  for (const SpineId spine : wiring.spines()) {
    const Matching& matching = wiring[spine];
    std::vector<TorId>& receivers = ports.emplace_back();
    for (const TorId src : matching.tors()) receivers.push_back(matching.dst_of(src));
  }
  return ports;
}

Schedule schedule_for(const PortTable& ports, const Fabric& fabric) {
  Stage stage;
  const std::size_t first = fabric.first_spine(SpineKind::kDemandAware);
  for (const bool connects : {false, true}) {
    for (std::size_t spine = 0; spine < ports.size(); ++spine) {
      for (const TorId src : id_range<TorId>(0, fabric.tors)) {
        const TorId dst = src.value < ports[spine].size() ? ports[spine][src.value] : kNoTor;
        if ((dst != kNoTor) == connects) stage.changes.push_back({SpineId(first + spine), src, dst});
      }
    }
  }
  Schedule schedule;
  schedule.steps.push_back({.stage = std::move(stage)});
  return schedule;
}

bool is_among(const std::vector<RequestRecord>& records, const RequestRecord& record) {
  return std::ranges::any_of(records, [&](const RequestRecord& own) {
    return own.request == record.request && own.at == record.at;
  });
}

void RequestHistory::committed(RequestId request, Epoch epoch) {
  if (!announced || announced->request != request) return;
  announced->number = records.empty() ? 1 : records.back().number + 1;
  announced->epoch = epoch;
  records.push_back(*std::exchange(announced, std::nullopt));
  keep_last(records, kMostRecords);
}

void RequestHistory::keep_wiring_before(RequestId request, const Wiring& wiring, bool last_has_begun,
                                        bool pauses_planning) {
  if (records.empty() || records.back().request != request) return;
  // A rollback undoes the schedule that waits, and so must its repeat.
  if (!last_has_begun && !points.empty() && !is_rollback(records.back())) points.back().passed_over = true;
  const bool passed_over =
      is_rollback(records.back()) || is_cancel(records.back()) || ends_with_repeat(*this, pauses_planning);
  points.push_back({records.back().number, KeptPorts(port_table(wiring)), passed_over});
  // However many are passed over, the point that a rollback goes back to stays.
  if (points.size() > kMostPoints)
    points.erase(points.begin() + (last_schedules_point(*this) == points.data() ? 1 : 0));
}

bool RequestHistory::is_last_rollback(RequestId request) const {
  return !records.empty() && records.back().request == request && is_rollback(records.back());
}

void RequestHistory::renew_last_point(const Wiring& wiring) {
  if (!points.empty()) points.back().ports = KeptPorts(port_table(wiring));
}

void RequestHistory::recover(const std::vector<RequestRecord>& earlier) {
  if (earlier.empty() || records.size() == kMostRecords || is_among(records, earlier.back())) return;
  for (RequestRecord& own : std::exchange(records, earlier)) {
    if (is_among(earlier, own)) continue;
    own.number = records.back().number + 1;
    records.push_back(std::move(own));
  }
  keep_last(records, kMostRecords);
  points.clear();
}

Result<const RollbackPoint*> RequestHistory::point_before(std::optional<std::uint64_t> number) const {
  if (points.empty()) return bad_input("no schedule has been applied, so no earlier wiring is kept");
  if (number) {
    const auto found = std::ranges::find(points, *number, &RollbackPoint::before);
    if (found != points.end()) return &*found;
  } else if (const RollbackPoint* last = last_schedules_point(*this)) {
    return last;
  }
  return bad_input("the wiring is kept only from before requests {}", fmt::join(point_numbers(), ", "));
}

std::vector<std::uint64_t> RequestHistory::point_numbers() const {
  std::vector<std::uint64_t> numbers;
  std::ranges::transform(points, std::back_inserter(numbers), &RollbackPoint::before);
  return numbers;
}

}  // namespace heliostat
