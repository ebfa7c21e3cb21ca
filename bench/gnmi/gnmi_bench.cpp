// What gNMI adds to the dark time, and how soon an agent finds a device that is back. The device is
// `heliostat device`, which must be beside this program.
#include <benchmark/benchmark.h>
#include <unistd.h>

#include <semaphore>
#include <thread>

#include "drivers/gnmi/grpc_drivers.h"
#include "runtime/system/clock.h"
#include "runtime/system/process.h"
#include "runtime/system/sockets.h"

namespace heliostat {
namespace {

struct DrivenDevice {
  static constexpr Authority kAuthority{Epoch(1), Token(1)};

  explicit DrivenDevice(const Fabric& fabric)
      : settings{.address = fmt::format("127.0.0.1:{}", port.port), .cabling = straight_cabling(fabric.tors)},
        driver(make_gnmi_driver(
            settings, fabric, connect_by_grpc(settings, loop).value(), [this] { woken.release(); },
            std::make_shared<CleanStops>("", [](const std::string&) {}))) {
    loop->run_alone();
    driver->apply(clock_now(), kAuthority, {});
    power_on();
  }

  // Returns once the driver is in contact.
  void power_on() {
    const std::string program = std::filesystem::path(own_program()).replace_filename("heliostat");
    process.emplace(
        ChildProcess::start({program, "device", "--listen", settings.address}, STDERR_FILENO).value());
    await([](const DeviceNews& news) { return news.contents.has_value(); });
  }
  void await(const std::function<bool(const DeviceNews&)>& done) {
    for (DeviceNews news;;) {
      const Time now = clock_now();
      const Time next = driver->poll(now, news);
      if (done(news)) return;
      static_cast<void>(woken.try_acquire_for(std::clamp(next, now, now + 1s) - now));
    }
  }

  ReservedPort port = reserve_port().value();
  DeviceSettings settings;
  std::shared_ptr<GrpcLoop> loop = std::make_shared<GrpcLoop>();
  std::optional<ChildProcess> process;
  std::counting_semaphore<> woken{0};
  std::unique_ptr<SwitchDriver> driver;
};

// From the start of a device's process, after so many milliseconds without one.
void reconnect(benchmark::State& state) {
  const Fabric fabric;
  DrivenDevice device(fabric);
  while (state.KeepRunning()) {
    device.process.reset();
    std::this_thread::sleep_for(state.range(0) * 1ms);
    const Time began = clock_now();
    device.power_on();
    state.SetIterationTime(in_ms(clock_now() - began) / 1000);
  }
}
BENCHMARK(reconnect)->Arg(25)->Arg(2000)->UseManualTime()->Iterations(8)->Unit(benchmark::kMillisecond);

// For a batch of lit ports that all move.
void move_ports(benchmark::State& state) {
  const Fabric fabric;
  const auto moves = static_cast<std::size_t>(state.range(0));
  DrivenDevice device(fabric);
  for (std::size_t turn = 0; state.KeepRunning(); ++turn) {
    std::vector<PortSetting> batch;
    batch.reserve(moves);
    for (std::size_t src = 0; src < moves; ++src)
      batch.push_back({TorId(src), TorId(src + ((1 + turn % 2) * moves))});
    const Time began = clock_now();
    device.driver->apply(began, DrivenDevice::kAuthority, batch);
    device.await([&](const DeviceNews& news) { return news.ports.size() == moves; });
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
