#include "cli/command.h"
#include "drivers/gnmi/devices_file.h"
#include "emulation/device/device_rack.h"
#include "emulation/device/kernel_forwarder.h"
#include "fabric/fabric_file.h"

namespace heliostat {
namespace {

class RunDevice : public Command {
 public:
  Usage usage() override {
    return {
        "device",
        "Run an emulated optical switch that speaks gNMI",
        {{"--listen", &listen_, "HOST:PORT to serve on; repeat it for several devices in one process", true},
         {"--fabric", &fabric_,
          "Fabric file (TOML), for the number of ports and the [demand_aware] settings"},
         {"--tors", &tors_, "Number of ports on each side, in place of the fabric's ToRs"},
         {"--failed-port", &failed_, "A port that does not work, such as 3A; may be repeated"},
         {"--refused-port", &refused_,
          "A port that looks healthy, but that no Set may connect; may be repeated"},
         {"--habit", &habits_,
          "Behave as some servers do: sonic, or one in docs/internals/drivers.md; may be repeated"},
         {"--seed", &seed_, "Seed of the move times and faults; each further device takes the next"},
         {"--forward", &forward_,
          "Carry real frames between the network interfaces NAME1, NAME2 and so on. {port} in NAME "
          "stands for 1A, 1B and so on"},
         {"--cert", &certificate_, "The device's certificate (PEM), for TLS"},
         {"--key", &key_, "Its private key (PEM)"},
         {"--ca", &authority_, "The authority (PEM) that must have signed each client's certificate"},
         {"--plaintext", &plaintext_, "Serve beyond this machine without TLS, to anyone"}},
        {"heliostat device --listen 127.0.0.1:9339 --tors 64",
         "heliostat device --listen 127.0.0.1:9339 --fabric fabric.toml --failed-port 3A"}};
  }

  Result<> run() override {
    const Fabric fabric = HELIO_TRY(load_fabric(fabric_, tors_));
    const PortNames ports = tors_ ? PortNames{fabric.tors} : PortNames::for_fabric(fabric);
    DeviceOptions options{.ports = ports, .seed = static_cast<std::uint64_t>(seed_)};
    options.failed = HELIO_TRY(parse_ports("--failed-port", failed_, ports));
    options.refused = HELIO_TRY(parse_ports("--refused-port", refused_, ports));
    for (const std::string& name : habits_) HELIO_TRY(options.habits.add(name));
    if (certificate_.empty() != key_.empty() || certificate_.empty() != authority_.empty())
      return bad_input("--cert, --key and --ca go together");
    if (listen_.size() > 1 && !forward_.empty()) return bad_input("--forward goes with only one --listen");
    std::vector<GnmiEndpoint> endpoints;
    for (const std::string& address : listen_) {
      HELIO_TRY(check_device_address(address, plaintext_ || !key_.empty()));
      endpoints.push_back(
          HELIO_TRY(load_endpoint({.address = address, .tls = {authority_, certificate_, key_}})));
    }
    std::unique_ptr<Forwarder> forwarder;
    if (!forward_.empty()) forwarder = HELIO_TRY(make_kernel_forwarder(forward_, ports));
    options.forwarder = forwarder.get();
    return run_device_rack(fabric, options, endpoints);
  }

 private:
  static Result<std::vector<SwitchPort>> parse_ports(std::string_view option,
                                                     const std::vector<std::string>& names,
                                                     const PortNames& known) {
    std::vector<SwitchPort> ports;
    for (const std::string& name : names) {
      const std::optional<SwitchPort> port = known.parse(name);
      if (!port)
        return bad_input("{}: {} is not one of {}A to {}A, or {}B to {}B", option, name, known.first,
                         known.last(), known.first, known.last());
      ports.push_back(*port);
    }
    return ports;
  }

  std::vector<std::string> listen_;
  std::string fabric_;
  std::optional<std::int64_t> tors_;
  std::vector<std::string> failed_;
  std::vector<std::string> refused_;
  std::vector<std::string> habits_;
  std::int64_t seed_ = 0;
  std::string forward_;
  std::string certificate_;
  std::string key_;
  std::string authority_;
  bool plaintext_ = false;
};

const RegisterCommand<RunDevice> kRegisteredDevice;

}  // namespace
}  // namespace heliostat
