#include "drivers/gnmi/load_grpc.h"

#include <dlfcn.h>

#include <filesystem>

#include "drivers/gnmi/certificate_check.h"
#include "drivers/gnmi/device_login.h"

namespace heliostat {

Result<GrpcModule> load_grpc() {
  namespace fs = std::filesystem;
  constexpr std::string_view kFile = "heliostat-grpc.so";
  const fs::path beside = fs::read_symlink("/proc/self/exe").parent_path() / kFile;
  const fs::path path =
      fs::exists(beside) ? beside : beside.parent_path().parent_path() / "lib/heliostat" / kFile;
  void* module = dlopen(path.c_str(), RTLD_NOW);
  const void* entry = module == nullptr ? nullptr : dlsym(module, GrpcModule::kSymbol);
  if (entry == nullptr) return failed("gNMI needs {}, which comes with the program: {}", kFile, dlerror());
  return *static_cast<const GrpcModule*>(entry);
}

Result<> check_device_credentials(const DeviceSettings& device) {
  const GnmiEndpoint endpoint = HELIO_TRY(load_endpoint(device));
  HELIO_TRY(check_key(device, endpoint));
  if (!device.username.empty()) HELIO_TRY(DeviceLogin(device.password_file).read_password());
  HELIO_TRY(load_grpc());
  return {};
}

Result<ConnectToDevice> connect_by_grpc(const DeviceSettings& device) {
  HELIO_TRY(load_endpoint(device));
  const auto login = std::make_shared<DeviceLogin>(device.password_file);
  if (!device.username.empty()) HELIO_TRY(login->read_password());
  const GrpcModule grpc = HELIO_TRY(load_grpc());
  return [grpc, login](const DeviceSettings& settings) -> Result<std::unique_ptr<GnmiTarget>> {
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
    if (settings.username.empty()) return grpc.connect(endpoint);
    HELIO_TRY(login->read_password());
    endpoint.password = [login] { return login->password(); };
    return guard_logins(grpc.connect(endpoint), login);
  };
}

}  // namespace heliostat
