#include "drivers/gnmi/load_grpc.h"

#include <dlfcn.h>

#include <filesystem>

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

}  // namespace heliostat
