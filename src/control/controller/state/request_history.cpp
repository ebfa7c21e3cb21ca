#include "control/controller/state/request_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <ranges>
#include <utility>

namespace heliostat {
namespace {

void keep_last(auto& items, std::size_t most) {
  if (items.size() > most) items.erase(items.begin(), items.end() - static_cast<std::ptrdiff_t>(most));
}

bool rolls_back(const StoredRequest& record) { return record.asked.kind == RequestKind::kRollback; }

bool is_cancel(const StoredRequest& record) { return record.asked.kind == RequestKind::kCancel; }

// Whether it can make the planner move circuits that no schedule names, or is a rollback.
bool steers_planner(const StoredRequest& record) {
  using enum RequestKind;
  const Asked& asked = record.asked;
  return std::ranges::count(std::array{kSchedule, kCancel, kPause, kClearHalt, kFinalize}, asked.kind) == 0 &&
         !asked.is_about_credentials() && !asked.is_about_replicas();
}

// Null if all are passed over. A point that 0.5.0 kept says so only through its record.
const RollbackPoint* last_schedules_point(const RequestHistory& history) {
  for (const RollbackPoint& point : history.points | std::views::reverse) {
    const auto record = std::ranges::find(history.records, point.before, &StoredRequest::number);
    const bool undoes = record != history.records.end() && (rolls_back(*record) || is_cancel(*record));
    if (!point.passed_over && !undoes) return &point;
  }
  return nullptr;
}

// The point of the first in a run of repeats that the last record continues, or null. A planner that has run
// for long ends the run.
const RollbackPoint* point_of_repeated(const RequestHistory& history, bool pauses_planning) {
  constexpr Duration kLatestRepeatBesidePlanner = 10min;
  const std::vector<StoredRequest>& records = history.records;
  const StoredRequest& last = records.back();
  const auto repeated =
      std::find_if(records.rbegin() + 1, records.rend(), std::mem_fn(&StoredRequest::repeatable));
  if (repeated == records.rend() || repeated->asked != last.asked) return nullptr;
  for (const RollbackPoint& point : history.points | std::views::reverse) {
    if (point.passed_over || point.before > repeated->number) continue;
    const auto first = std::ranges::find(records, point.before, &StoredRequest::number);
    if (first == records.end()) return pauses_planning ? &point : nullptr;
    const bool recent = pauses_planning || last.at < first->at + kLatestRepeatBesidePlanner;
    // 0.6.0 forgot the checksum of a record that could not be repeated any more.
    const bool same = first->asked == last.asked || first->asked.checksum == 0;
    return recent && same ? &point : nullptr;
  }
  return nullptr;
}

// Whether the oldest point is the one to go back to if the last schedule turns out never to begin.
bool is_oldest_in_reserve(const RequestHistory& history) {
  const RollbackPoint* last = last_schedules_point(history);
  for (const RollbackPoint& point : history.points | std::views::reverse) {
    if (point.passed_over || &point == last) continue;
    const auto record = std::ranges::find(history.records, point.before, &StoredRequest::number);
    if (record != history.records.end() && record->repeatable) return &point == history.points.data();
  }
  return false;
}

// However many are passed over, the point that a rollback goes back to stays. One in reserve is kept besides.
void drop_old_points(RequestHistory& history) {
  std::vector<RollbackPoint>& points = history.points;
  while (points.size() > RequestHistory::kMostPoints) {
    const int first = is_oldest_in_reserve(history) ? 1 : 0;
    if (points.size() - first == RequestHistory::kMostPoints) return;
    points.erase(points.begin() + first + (last_schedules_point(history) == &points[first] ? 1 : 0));
  }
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

std::vector<Change> connections_in(const PortTable& ports, const Fabric& fabric) {
  std::vector<Change> changes = std::move(schedule_for(ports, fabric).steps.front().stage.changes);
  std::erase_if(changes, [](const Change& change) { return change.dst == kNoTor; });
  return changes;
}

bool is_among(const std::vector<StoredRequest>& records, const StoredRequest& record) {
  return std::ranges::any_of(records, [&](const StoredRequest& own) {
    return own.request == record.request && own.at == record.at;
  });
}

const StoredRequest* record_that_made(const NamedCredential& credential,
                                      std::span<const StoredRequest> history) {
  using enum RequestKind;
  bool ended = false;
  for (const StoredRequest& record : history | std::views::reverse) {
    const Asked& asked = record.asked;
    if (!asked.is_about_credentials() || asked.credential != credential.name) continue;
    if (!ended && (asked.kind == kRotate || asked.issued_as == credential.holder.kind)) return &record;
    ended = asked.kind == kRevoke || (ended && asked.kind != kIssue);
  }
  return nullptr;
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
  const StoredRequest& last = records.back();
  if (!last_has_begun && !points.empty()) {
    RollbackPoint& waiting = points.back();
    waiting.passed_over = true;
    const auto record = std::ranges::find(records, waiting.before, &StoredRequest::number);
    if (record != records.end()) {
      record->repeatable = false;
      record->never_began = true;
    }
  }
  points.push_back({last.number, KeptPorts(port_table(wiring)), rolls_back(last) || is_cancel(last)});
  if (const RollbackPoint* first = point_of_repeated(*this, pauses_planning)) {
    for (RollbackPoint& point : points) point.passed_over |= point.before > first->before;
  }
  // It is not known to differ from the one before it, nor to be the same.
  if (!points.back().passed_over && !last.repeatable) {
    for (StoredRequest& record : records) record.repeatable = false;
  }
  drop_old_points(*this);
}

void RequestHistory::circuits_moved(bool by_schedule, RequestId waiting) {
  const auto cause =
      std::find_if(records.rbegin(), records.rend(), by_schedule ? rolls_back : steers_planner);
  if (cause == records.rend()) return;
  for (StoredRequest& record : std::ranges::subrange(cause + 1, records.rend())) {
    if (record.request != waiting) record.repeatable = false;
  }
}

bool RequestHistory::is_rollback(RequestId request) const {
  const auto record = std::ranges::find(records, request, &StoredRequest::request);
  return record != records.end() && rolls_back(*record);
}

std::optional<bool> RequestHistory::was_undrained(RequestId drain) const {
  const auto record = std::ranges::find(records.rbegin(), records.rend(), drain, &StoredRequest::request);
  if (record == records.rend()) return std::nullopt;
  const Asked& made = record->asked;
  const auto last_tor = [](const Asked& asked) { return asked.last_tor ? asked.last_tor : asked.tor; };
  return std::any_of(records.rbegin(), record, [&](const StoredRequest& later) {
    const Asked& asked = later.asked;
    return asked.kind == RequestKind::kUndrain && asked.spine == made.spine && asked.device == made.device &&
           asked.tor <= last_tor(made) && made.tor <= last_tor(asked);
  });
}

void RequestHistory::renew_last_point(const Wiring& wiring) {
  if (!points.empty()) points.back().ports = KeptPorts(port_table(wiring));
}

void RequestHistory::recover(const std::vector<StoredRequest>& earlier) {
  if (earlier.empty() || records.size() == kMostRecords || is_among(records, earlier.back())) return;
  for (StoredRequest& own : std::exchange(records, earlier)) {
    if (is_among(earlier, own)) continue;
    own.number = records.back().number + 1;
    records.push_back(std::move(own));
  }
  keep_last(records, kMostRecords);
  points.clear();
}

const StoredRequest* RequestHistory::rollback_since_last_schedule() const {
  const RollbackPoint* last = last_schedules_point(*this);
  for (const StoredRequest& record : records | std::views::reverse) {
    const bool wires =
        record.asked.kind == RequestKind::kSchedule || record.asked.kind == RequestKind::kRestore;
    if ((wires && !record.never_began) || (last != nullptr && record.number <= last->before)) break;
    if (rolls_back(record)) return &record;
  }
  return nullptr;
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
