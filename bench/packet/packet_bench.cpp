// Packets a second through the packet engine, from source to destination, with every ToR sending.
#include <benchmark/benchmark.h>

#include "emulation/packet/engine.h"

namespace heliostat::packet {
namespace {

constexpr Bytes kTraceBytes = Bytes(12'000'000'000);

// Each ToR sends to all others, or to one, at `rate`. With no rate it sends a flow.
void all_tors_send(benchmark::State& state, bool spread, Rate rate) {
  const Fabric fabric{.tors = static_cast<std::size_t>(state.range(0))};
  const Bytes bytes = kTraceBytes / state.range(0);
  std::vector<TraceRow> rows;
  for (const TorId src : id_range<TorId>(0, fabric.tors)) {
    rows.push_back({.duration = rate == Rate() ? 0ns : bytes / rate,
                    .bytes = bytes,
                    .src = src,
                    .dst = spread ? kAllTors : TorId((src.value + 7) % fabric.tors)});
  }
  const Trace trace = Trace::from_rows(rows, fabric.tors).value();
  std::uint64_t packets = 0;
  while (state.KeepRunning()) packets += simulate(fabric, trace, {}).value().packets;
  state.counters["packets"] = benchmark::Counter(static_cast<double>(packets), benchmark::Counter::kIsRate);
}

void sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(32)->Arg(128)->Unit(benchmark::kSecond);
}

BENCHMARK_CAPTURE(all_tors_send, uniform, true, gbps(2000))->Apply(sizes);
BENCHMARK_CAPTURE(all_tors_send, permutation, false, gbps(1000))->Apply(sizes);
BENCHMARK_CAPTURE(all_tors_send, overload, false, gbps(6000))->Apply(sizes);
BENCHMARK_CAPTURE(all_tors_send, flows, false, Rate())->Apply(sizes);

}  // namespace
}  // namespace heliostat::packet
