#include "drivers/gnmi/grpc_drivers.h"

#include "drivers/gnmi/certificate_check.h"
#include "drivers/gnmi/device_login.h"
#include "drivers/gnmi/set_beat.h"
#include "drivers/grpc/client.h"
#include "runtime/runtime.h"

namespace heliostat {

Result<> check_device_credentials(const DeviceSettings& device) {
  const GnmiEndpoint endpoint = HELIO_TRY(load_endpoint(device));
  HELIO_TRY(check_key(device, endpoint));
  if (!device.username.empty()) HELIO_TRY(DeviceLogin(device.password_file).read_password());
  return {};
}

Result<ConnectToDevice> connect_by_grpc(const DeviceSettings& device, const std::shared_ptr<GrpcLoop>& loop) {
  HELIO_TRY(load_endpoint(device));
  const auto login = std::make_shared<DeviceLogin>(device.password_file);
  if (!device.username.empty()) HELIO_TRY(login->read_password());
  return [loop, login](const DeviceSettings& settings) -> Result<std::unique_ptr<GnmiTarget>> {
    GnmiEndpoint endpoint = HELIO_TRY(load_endpoint(settings));
    HELIO_TRY(check_certificate_dates(settings, endpoint));
    HELIO_TRY(check_key(settings, endpoint));
    endpoint.renew = [settings](GnmiEndpoint& held) {
      const Result<GnmiEndpoint> present = load_endpoint(settings);
      if (!present || !check_key(settings, *present)) return;
      held.authority = present->authority;
      held.certificate = present->certificate;
      held.key = present->key;
    };
    if (settings.username.empty()) return make_gnmi_client(*loop, endpoint);
    HELIO_TRY(login->read_password());
    endpoint.password = [login] { return login->password(); };
    return guard_logins(HELIO_TRY(make_gnmi_client(*loop, endpoint)), login);
  };
}

Result<ConnectToDevice> GrpcDrivers::connect(const DeviceSettings& device) {
  if (!loop_) {
    loop_ = std::make_shared<GrpcLoop>();
    loop_->join(runtime_.loop(), [&runtime = runtime_] { runtime.tick_soon(); });
  }
  return connect_by_grpc(device, loop_);
}

std::unique_ptr<SwitchDriver> GrpcDrivers::make(DeviceSettings device, const Fabric& fabric,
                                                ConnectToDevice connection,
                                                std::shared_ptr<CleanStops> stops) {
  const auto wake = [&runtime = runtime_, loop = loop_] {
    if (!loop->wake()) runtime.post([] {});
  };
  constexpr Duration kBetweenAudits = 53ms;
  constexpr int kLeastBeatsInMove = 5;
  const Duration beat =
      std::min(devices_ * SetBeat::kPeriodForDevice, fabric.demand_aware.reconfiguration / kLeastBeatsInMove);
  DriverNeighbours neighbours{.before_leaving = [loop = loop_] { loop->run_alone(); },
                              .codec = codecs_.for_device(device),
                              .head_start = drivers_made_++ * kBetweenAudits,
                              .beat = beat};
  return make_gnmi_driver(std::move(device), fabric, std::move(connection), wake, std::move(stops),
                          std::move(neighbours));
}

}  // namespace heliostat
