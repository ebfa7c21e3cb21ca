#include "control/controller/request_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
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

// Whether it can make the planner move circuits that no schedule names, or is a rollback.
bool steers_planner(const RequestRecord& record) {
  return std::ranges::none_of(std::array{"schedule apply", "schedule pause", "credential ", "replica "},
                              [&](const char* start) { return record.what.starts_with(start); });
}

// A record keeps its checksum for as long as the same request would be a repeat of it.
bool can_be_repeated(const RequestRecord& record) { return record.what.contains(" #") && !is_cancel(record); }

void end_repeats_of(RequestRecord& record) {
  if (can_be_repeated(record)) record.what = without_checksum(record.what);
}

// Whether a rollback goes back to just before the schedule with this number, if that is the last.
bool undoes_last_schedule(const RequestRecord& record, std::uint64_t number) {
  return record.what == describe({.body = RollBack{}}) || record.what == describe({.body = RollBack{number}});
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

// The point of the first in a run of repeats that the last record continues, or null. A planner that has run
// for long ends the run.
const RollbackPoint* point_of_repeated(const RequestHistory& history, bool pauses_planning) {
  constexpr Duration kLatestRepeatBesidePlanner = 10min;
  const std::vector<RequestRecord>& records = history.records;
  const RequestRecord& last = records.back();
  const auto repeated = std::find_if(records.rbegin() + 1, records.rend(), can_be_repeated);
  if (repeated == records.rend() || repeated->what != last.what) return nullptr;
  for (const RollbackPoint& point : history.points | std::views::reverse) {
    if (point.passed_over || point.before > repeated->number) continue;
    const auto first = std::ranges::find(records, point.before, &RequestRecord::number);
    if (first == records.end()) return pauses_planning ? &point : nullptr;
    const bool recent = pauses_planning || last.at < first->at + kLatestRepeatBesidePlanner;
    return recent && last.what.starts_with(first->what) ? &point : nullptr;
  }
  return nullptr;
}

// Whether the oldest point is the one to go back to if the last schedule turns out never to begin.
bool is_oldest_in_reserve(const RequestHistory& history) {
  const RollbackPoint* last = last_schedules_point(history);
  for (const RollbackPoint& point : history.points | std::views::reverse) {
    if (point.passed_over || &point == last) continue;
    const auto record = std::ranges::find(history.records, point.before, &RequestRecord::number);
    if (record != history.records.end() && can_be_repeated(*record)) return &point == history.points.data();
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

bool is_among(const std::vector<RequestRecord>& records, const RequestRecord& record) {
  return std::ranges::any_of(records, [&](const RequestRecord& own) {
    return own.request == record.request && own.at == record.at;
  });
}

const RequestRecord* record_that_made(const NamedCredential& credential,
                                      std::span<const RequestRecord> history) {
  using enum ChangeCredential::Action;
  const auto described = [&](ChangeCredential::Action action, Credential kind = {}) {
    return describe({.body = ChangeCredential{action, credential.name, kind}});
  };
  const std::string issue = described(kIssue, credential.holder.kind);
  const std::string any_issue = issue.substr(0, issue.rfind(' ') + 1);
  const std::string rotation = described(kRotate);
  const std::string revocation = described(kRevoke);
  bool ended = false;
  for (const RequestRecord& record : history | std::views::reverse) {
    if (!ended && (record.what == issue || record.what == rotation)) return &record;
    ended = record.what == revocation || (ended && !record.what.starts_with(any_issue));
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
  const RequestRecord& last = records.back();
  if (!last_has_begun && !points.empty()) {
    RollbackPoint& waiting = points.back();
    // A rollback undoes the schedule that waits, and so must its repeat.
    waiting.passed_over |= !undoes_last_schedule(last, waiting.before);
    const auto record = std::ranges::find(records, waiting.before, &RequestRecord::number);
    if (record != records.end()) end_repeats_of(*record);
  }
  points.push_back({last.number, KeptPorts(port_table(wiring)), is_rollback(last) || is_cancel(last)});
  if (const RollbackPoint* first = point_of_repeated(*this, pauses_planning)) {
    for (RollbackPoint& point : points) point.passed_over |= point.before > first->before;
  }
  // It is not known to differ from the one before it, nor to be the same.
  if (!points.back().passed_over && !can_be_repeated(last)) std::ranges::for_each(records, end_repeats_of);
  drop_old_points(*this);
}

void RequestHistory::circuits_moved(bool by_schedule, RequestId waiting) {
  const auto cause =
      std::find_if(records.rbegin(), records.rend(), by_schedule ? is_rollback : steers_planner);
  if (cause == records.rend()) return;
  for (RequestRecord& record : std::ranges::subrange(cause + 1, records.rend())) {
    if (record.request != waiting) end_repeats_of(record);
  }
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
