#include "experiment/results/record/circuit_log.h"

#include <fmt/compile.h>

namespace heliostat {
namespace {

constexpr std::size_t kRowsPerSortedRun = 1 << 15;  // Few, as a live runner polls nobody while it sorts them.
constexpr std::int64_t kLongestWaitForStageUs = 1'000'000;

}  // namespace

CircuitLog::CircuitLog(const std::filesystem::path& path, const Layout& layout, const IdleCuts& cuts,
                       bool rehearsed)
    : cuts_(cuts), rehearsed_(rehearsed), hosts_(layout.hosts), file_(path), rows_(kRowsPerSortedRun) {
  file_.write(kCircuitsHeader);
}

void CircuitLog::add(const StageCommitted& stage) {
  newest_stage_ = std::max(newest_stage_, stage.epoch);
  for (const Circuit& circuit : stage.unneeded) unneeded_.emplace(stage.epoch, port_of(circuit));
}

void CircuitLog::up(HostId host, const CircuitUp& event) {
  hosts_[host].last_event_at = event.at;
  const auto [entry, was_free] = hosts_[host].open.try_emplace(port_of(event.circuit), event);
  if (was_free) return;
  add_row(hosts_[host].origin, entry->second, event.at);
  entry->second = event;
}

void CircuitLog::down(HostId host, const CircuitDown& event) {
  hosts_[host].last_event_at = std::max(hosts_[host].last_event_at, event.at);
  auto& open = hosts_[host].open;
  const auto entry = open.find(port_of(event.circuit));
  if (entry == open.end()) return;
  add_row(hosts_[host].origin, entry->second, event.at);
  open.erase(entry);
}

void CircuitLog::adopt(HostId host, std::span<const CircuitUp> lit) {
  for (CircuitUp event : lit) {
    event.at = std::max(event.at, hosts_[host].ended_at);
    hosts_[host].open.try_emplace(port_of(event.circuit), event);
  }
}

void CircuitLog::end_all(HostId host, Time at) {
  Host& ended = hosts_[host];
  at = std::max(at, ended.last_event_at);
  for (const auto& [port, event] : ended.open) add_row(ended.origin, event, std::max(at, event.at));
  if (!ended.open.empty() && at >= ended.origin) ended.ended_at = at;
  ended.open.clear();
}

std::int64_t CircuitLog::lit_count() const {
  std::int64_t count = 0;
  for (const Host& host : hosts_) count += std::ssize(host.open);
  return count;
}

void CircuitLog::note_early(Time origin, CircuitUp event) {
  if (event.at < origin) event.epoch = Epoch();
  if (early_) early_->push_back(event);
}

std::vector<Stage> CircuitLog::inherited(Epoch first) {
  for (const Host& host : hosts_) {
    for (const auto& [port, event] : host.open) note_early(host.origin, event);
  }
  std::vector<CircuitUp> older = std::exchange(early_, std::nullopt).value_or(std::vector<CircuitUp>());
  std::erase_if(older, [&](const CircuitUp& event) { return event.epoch >= first; });
  std::ranges::stable_sort(
      older, {}, [](const CircuitUp& event) { return std::pair(event.epoch, port_of(event.circuit)); });
  std::vector<Stage> stages;
  boost::unordered_flat_map<Port, TorId> senders;  // In the last stage.
  boost::unordered_flat_set<Port> receivers;
  for (const CircuitUp& event : older) {
    const auto [spine, src, dst] = event.circuit;
    const auto sender = senders.find({spine, src});
    if (sender != senders.end() && sender->second == dst) continue;
    if (stages.empty() || sender != senders.end() || receivers.contains({spine, dst})) {
      stages.emplace_back();
      senders.clear();
      receivers.clear();
    }
    senders[{spine, src}] = dst;
    receivers.insert({spine, dst});
    stages.back().changes.push_back({spine, src, dst});
  }
  return stages;
}

Result<Score> CircuitLog::commit_and_score(const Fabric& fabric, const Trace& trace,
                                           const ScoreOptions& options) {
  const auto write = [&](std::span<const CircuitRow> rows) {
    for (const CircuitRow& row : rows) {
      std::array<char, 96> line;  // Three 64-bit numbers, a spine and two ToRs need 81.
      const char* end = fmt::format_to(line.data(), FMT_COMPILE("{},{},{},{},{},{}\n"), row.spine.value,
                                       row.src.value, row.dst.value, row.epoch.value, row.up_us, row.down_us);
      file_.write({line.data(), end});
    }
  };
  sort_rows(Distribution::kInfinite);
  Score scored = HELIO_TRY(score(fabric, trace, rows_, options, write));
  HELIO_TRY(file_.commit());
  return scored;
}

void CircuitLog::add_row(Time origin, const CircuitUp& event, Time down_at) {
  if (down_at < origin) return;
  note_early(origin, event);
  const auto [spine, src, dst] = event.circuit;
  const auto trace_us = [&](Time at) { return whole_us(cuts_.traced(at - origin)); };
  CircuitRow row{trace_us(event.at), trace_us(down_at), spine, src, dst, event.epoch};
  if (rehearsed_) row.up_us = std::max<std::int64_t>(row.up_us, -1);
  if (event.needed_at != kNever) row.needed_us = trace_us(event.needed_at);
  unsorted_.push_back(row);
  sort_rows(row.down_us - kLongestWaitForStageUs);
}

void CircuitLog::sort_rows(std::int64_t give_up_before_us) {
  for (; !unsorted_.empty(); unsorted_.pop_front()) {
    CircuitRow& row = unsorted_.front();
    if (row.epoch > newest_stage_ && row.down_us >= give_up_before_us) return;
    row.unneeded = unneeded_.erase({row.epoch, {row.spine, row.src}}) > 0;
    file_.fail_if(rows_.add(row));
  }
}

}  // namespace heliostat
