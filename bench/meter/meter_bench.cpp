// What a host's meter takes when every hot pair of its 512 ToRs moves at once, with cold caches.
#include <benchmark/benchmark.h>

#include <chrono>

#include "base/random.h"
#include "emulation/host/emulated_driver.h"

namespace heliostat {
namespace {

constexpr std::size_t kTors = 4096;
constexpr std::size_t kHotPairs = 4;
constexpr Rate kHotRate = gbps(160);

void meter_a_shift(benchmark::State& state) {
  const Site site(Fabric{.tors = kTors}, {.tors = kTors, .hosts = 8});
  const HostId host(0);
  HostChannel channel(site, host);
  DemandMeter meter(site, host);
  StepRates steps(site, host, meter);
  EventLog events;
  const EmulatedDriver driver(TorId(0), channel, {meter, steps, events});
  std::vector<char> other_work(std::size_t{128} << 20);
  Random random(1);
  std::vector<std::pair<TorId, TorId>> hot;
  Time now(1000s);
  std::array<double, 3> took_us{};
  const auto time = [&](std::size_t part, auto&& work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    took_us.at(part) += in_ms(std::chrono::steady_clock::now() - start) * 1000;
  };
  while (state.KeepRunning()) {
    std::array<std::vector<RateChange>, 2> reads;
    const auto ramp = [&](TorId src, TorId dst, Rate from, Rate to) {
      reads[0].push_back({src, dst, from, kHotRate / 2});
      reads[1].push_back({src, dst, kHotRate / 2, to});
    };
    for (const auto& [src, dst] : std::exchange(hot, {})) ramp(src, dst, kHotRate, {});
    for (const TorId src : site.layout.tors_of(host)) {
      for (std::size_t pair = 0; pair < kHotPairs; ++pair) {
        const TorId dst(512 + (pair * 800) + (random.below(400) * 2) + (state.iterations() % 2));
        ramp(src, hot.emplace_back(src, dst).second, {}, kHotRate);
      }
    }
    for (auto& read : reads)
      std::ranges::sort(read, {}, [](const RateChange& each) { return std::pair(each.src, each.dst); });
    meter.advance(now += 300ms);
    for (char& byte : other_work) ++byte;
    const auto next_range = [&] {
      const Time next = meter.advance(now);
      DemandRows rows;
      rows.reserve(meter.changed().size());
      meter.changed().drain([&](TorId tor) { rows.add(meter.row(now, tor, driver).view()); });
      benchmark::DoNotOptimize(rows);
      return next <= now;
    };
    time(0, [&] { meter.read(now += 250us, reads[0]); });
    time(1, [&] {
      meter.read(now += 250us, reads[1]);
      next_range();
    });
    time(2, [&] {
      while (next_range()) {
      }
    });
  }
  const auto mean = [](double total) {
    return benchmark::Counter(total, benchmark::Counter::kAvgIterations);
  };
  state.counters = {{"first_read_us", mean(took_us[0])},
                    {"first_rows_us", mean(took_us[1])},
                    {"other_rows_us", mean(took_us[2])}};
}
BENCHMARK(meter_a_shift)->Iterations(40);

}  // namespace
}  // namespace heliostat
