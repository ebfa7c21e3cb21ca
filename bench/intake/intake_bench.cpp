// What each demand row of a burst costs the leader's loop, from the bytes that its socket has given it.
#include <benchmark/benchmark.h>

#include "control/controller/live/demand_table.h"

namespace heliostat {
namespace {

constexpr std::size_t kHosts = 16;
constexpr std::size_t kPairs = 12;

enum class Work : std::uint8_t { kDecode, kRepeat, kFresh };

std::vector<std::string> encoded_burst(const Layout& layout) {
  std::vector<std::string> messages;
  for (const HostId host : layout.all_hosts()) {
    Reports reports{.stamp = {Incarnation(1), 1}, .urgent = true};
    for (const TorId src : layout.tors_of(host)) {
      DemandRow row{.src = src};
      for (std::size_t dst = (src.value + 1U) % 2; row.pairs.size() < kPairs; dst += 64)
        row.pairs.push_back({TorId(dst), gbps(60)});
      reports.rows.add(row.view());
    }
    encode_message(reports, messages.emplace_back());
  }
  return messages;
}

// A fresh row is also copied once more, as it is for the planner's thread.
void intake(benchmark::State& state, Work work) {
  Fabric fabric;
  fabric.tors = static_cast<std::size_t>(state.range());
  const Site site(fabric, {fabric.tors, kHosts});
  const std::vector<std::string> messages = encoded_burst(site.layout);
  DemandTable table(site);
  DemandRows for_planner;
  std::uint64_t sequence = 1;
  while (state.KeepRunningBatch(state.range())) {
    for (const HostId host : site.layout.all_hosts()) {
      Reports reports = std::get<Reports>(decode_message(messages[host.value], site.id_limits()).value());
      reports.stamp.sequence = sequence;
      if (work != Work::kDecode) table.take({}, host, reports);
      if (work != Work::kFresh) continue;
      for (const RowView row : reports.rows.views()) for_planner.add(row);
    }
    for_planner.heads.clear();
    for_planner.pairs.clear();
    sequence += work == Work::kFresh ? 1 : 0;
  }
}

BENCHMARK_CAPTURE(intake, decode, Work::kDecode)->Arg(4096)->Arg(16384);
BENCHMARK_CAPTURE(intake, repeat, Work::kRepeat)->Arg(4096)->Arg(16384);
BENCHMARK_CAPTURE(intake, fresh, Work::kFresh)->Arg(4096)->Arg(16384);

}  // namespace
}  // namespace heliostat
