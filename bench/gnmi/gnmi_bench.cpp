// What gNMI adds to the dark time, for a batch of lit ports that all move. The device is `heliostat device`,
// which must be beside this program.
#include <benchmark/benchmark.h>
#include <unistd.h>

#include <semaphore>

#include "drivers/gnmi/load_grpc.h"
#include "runtime/system/clock.h"
#include "runtime/system/errands.h"
#include "runtime/system/process.h"

namespace heliostat {
namespace {

void move_ports(benchmark::State& state) {
  const Fabric fabric;
  const auto moves = static_cast<std::size_t>(state.range(0));
  const ReservedPort port = reserve_port().value();
  const DeviceSettings settings{.address = fmt::format("127.0.0.1:{}", port.port),
                                .cabling = straight_cabling(fabric.tors)};
  const std::string program = std::filesystem::path(own_program()).replace_filename("heliostat");
  const Result<ChildProcess> device =
      ChildProcess::start({program, "device", "--listen", settings.address}, STDERR_FILENO);
  std::counting_semaphore<> woken(0);
  const auto driver =
      make_gnmi_driver(settings, fabric, connect_by_grpc(settings).value(), [&] { woken.release(); });
  const auto await = [&](const auto& done) {
    for (DeviceNews news; driver->poll(clock_now(), news), !done(news);) woken.acquire();
  };
  const Authority authority{Epoch(1), Token(1)};
  driver->apply(clock_now(), authority, {});
  await([](const DeviceNews& news) { return news.contents.has_value(); });

  for (std::size_t turn = 0; state.KeepRunning(); ++turn) {
    std::vector<PortSetting> batch;
    batch.reserve(moves);
    for (std::size_t src = 0; src < moves; ++src)
      batch.push_back({TorId(src), TorId(src + ((1 + turn % 2) * moves))});
    const Time began = clock_now();
    driver->apply(began, authority, batch);
    await([&](const DeviceNews& news) { return news.ports.size() == moves; });
    state.SetIterationTime(in_ms(clock_now() - began - fabric.demand_aware.reconfiguration) / 1000);
  }
}
BENCHMARK(move_ports)
    ->Arg(1)
    ->Arg(64)
    ->Arg(256)
    ->Arg(1024)
    ->UseManualTime()
    ->Iterations(100)
    ->MeasureProcessCPUTime();

}  // namespace
}  // namespace heliostat
