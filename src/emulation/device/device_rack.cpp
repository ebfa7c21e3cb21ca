#include "emulation/device/device_rack.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include <deque>

#include "drivers/gnmi/rack_fault.h"
#include "drivers/grpc/server.h"
#include "runtime/system/log.h"
#include "runtime/system/process.h"

namespace heliostat {
namespace {

// Each has a loop of its own within the rack's, so that it can freeze alone.
class RackedDevice {
 public:
  RackedDevice(EventLoop& host, const Fabric& fabric, DeviceOptions options, GnmiEndpoint endpoint)
      : host_(host), fabric_(fabric), options_(std::move(options)), endpoint_(std::move(endpoint)) {}

  Result<> suffer(RackFault fault) {
    using enum RackFault;
    fault == kFreeze ? loop_.halt() : loop_.join(host_);
    if (fault == kPowerOn || fault == kPowerOff) server_.reset();
    if (fault == kPowerOff) device_.reset();
    if (fault != kPowerOn) return {};
    const bool had_power = device_ != nullptr;
    if (!had_power) device_ = make_gnmi_device(loop_, fabric_, options_);
    server_ = HELIO_TRY(serve_gnmi(loop_, endpoint_, *device_));
    const std::size_t ports = options_.ports.count;
    log_line("device", had_power
                           ? "its gNMI server has restarted"
                           : fmt::format("serving {} by {} ports on {}", ports, ports, endpoint_.address));
    return {};
  }

  Result<> restart_server() { return device_ ? suffer(RackFault::kPowerOn) : Result<>(); }

 private:
  EventLoop& host_;
  const Fabric& fabric_;
  const DeviceOptions options_;
  const GnmiEndpoint endpoint_;
  GrpcLoop loop_;
  std::unique_ptr<GnmiTarget> device_;
  std::unique_ptr<GnmiServer> server_;
};

Descriptor take_rack_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGUSR1, SIGUSR2, SIGRTMIN, RackFaultOrder::signal()})
    sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return Descriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
}

}  // namespace

Result<> run_device_rack(const Fabric& fabric, DeviceOptions options,
                         std::span<const GnmiEndpoint> endpoints) {
  Descriptor signals = take_rack_signals();
  set_urgency(Urgency::kControl);
  raise_descriptor_limit();
  std::atomic<bool> locked = false;
  options.locked = &locked;
  EventLoop loop;
  std::deque<RackedDevice> devices;
  for (const GnmiEndpoint& endpoint : endpoints) {
    HELIO_TRY(devices.emplace_back(loop, fabric, options, endpoint).suffer(RackFault::kPowerOn));
    ++options.seed;
  }

  const int reader = signals.get();
  bool signalled = false;
  const EventLoop::Watch watch(loop, std::move(signals), [&] { signalled = true; });
  for (;;) {
    while (!std::exchange(signalled, false)) loop.wait(kNever);
    for (signalfd_siginfo taken{}; read(reader, &taken, sizeof taken) > 0;) {
      const auto signal = static_cast<int>(taken.ssi_signo);
      if (signal == SIGINT || signal == SIGTERM) return {};
      if (signal == SIGRTMIN) {
        for (RackedDevice& device : devices) HELIO_TRY(device.restart_server());
      } else if (signal == RackFaultOrder::signal()) {
        const auto [place, fault] = RackFaultOrder::of(taken.ssi_int);
        if (place < devices.size()) HELIO_TRY(devices[place].suffer(fault));
      } else {
        locked = signal == SIGUSR1;
        log_line("device", locked ? "its configuration is locked" : "its configuration is unlocked");
      }
    }
  }
}

}  // namespace heliostat
