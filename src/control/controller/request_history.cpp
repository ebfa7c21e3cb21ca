#include "control/controller/request_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace heliostat {
namespace {

void keep_last(auto& items, std::size_t most) {
  if (items.size() > most) items.erase(items.begin(), items.end() - static_cast<std::ptrdiff_t>(most));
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

void RequestHistory::committed(RequestId request, Epoch epoch) {
  if (!announced || announced->request != request) return;
  announced->number = records.empty() ? 1 : records.back().number + 1;
  announced->epoch = epoch;
  records.push_back(*std::exchange(announced, std::nullopt));
  keep_last(records, kMostRecords);
}

void RequestHistory::keep_wiring_before(RequestId request, const Wiring& wiring) {
  if (records.empty() || records.back().request != request) return;
  points.push_back({records.back().number, KeptPorts(port_table(wiring))});
  keep_last(points, kMostPoints);
}

void RequestHistory::recover(const std::vector<RequestRecord>& earlier) {
  const auto among = [](const std::vector<RequestRecord>& all, const RequestRecord& one) {
    return std::ranges::count(all, one.request, &RequestRecord::request) > 0;
  };
  if (earlier.empty() || records.size() == kMostRecords || among(records, earlier.back())) return;
  for (RequestRecord& own : std::exchange(records, earlier)) {
    if (among(earlier, own)) continue;
    own.number = records.back().number + 1;
    records.push_back(std::move(own));
  }
  keep_last(records, kMostRecords);
  points.clear();
}

Result<const PortTable*> RequestHistory::wiring_before(std::optional<std::uint64_t> number) const {
  if (points.empty()) return bad_input("no schedule has been applied, so no earlier wiring is kept");
  const auto found = std::ranges::find(points, number.value_or(points.back().before), &RollbackPoint::before);
  if (found != points.end()) return &found->ports.table();
  return bad_input("the wiring is kept only from before requests {}", fmt::join(point_numbers(), ", "));
}

std::vector<std::uint64_t> RequestHistory::point_numbers() const {
  std::vector<std::uint64_t> numbers;
  std::ranges::transform(points, std::back_inserter(numbers), &RollbackPoint::before);
  return numbers;
}

}  // namespace heliostat
