#include "emulation/device/kernel_forwarder.h"

#include <cstdio>

#include "drivers/linux/nft_table.h"

namespace heliostat {
namespace {

class KernelForwarder final : public Forwarder {
 public:
  KernelForwarder(NftTable table, IdVector<TorId, unsigned> interfaces)
      : table_(std::move(table)), interfaces_(std::move(interfaces)), lit_(interfaces_.size(), false) {}

  void forward(std::span<const Path> changes) override {
    for (const Path& path : changes) {
      if (lit_[path.a]) table_.remove("paths", {{interfaces_[path.a]}});
      lit_[path.a] = path.b != kNoTor;
      if (lit_[path.a]) table_.add("paths", {{interfaces_[path.a]}, interfaces_[path.b]});
      if (const Result<> done = table_.commit(); !done) {
        fmt::print(stderr, "heliostat: {}\n", done.error().message);
        std::_Exit(EXIT_FAILURE);  // The device would otherwise report circuits that it does not have.
      }
    }
  }

 private:
  NftTable table_;
  IdVector<TorId, unsigned> interfaces_;
  IdVector<TorId, bool> lit_;
};

}  // namespace

Result<std::unique_ptr<Forwarder>> make_kernel_forwarder(const std::string& prefix, std::size_t ports) {
  IdVector<TorId, unsigned> interfaces;
  std::string rules = "counter dark {}\nmap paths { type iface_index : iface_index; }\n";
  for (std::size_t port = 1; port <= ports; ++port) {
    const std::string name = prefix + std::to_string(port);
    interfaces.push_back(HELIO_TRY(interface_index(name)));
    rules += fmt::format(
        "chain port_{} {{ type filter hook ingress device \"{}\" priority 0;\n"
        "fwd to meta iif map @paths\ncounter name dark drop\n}}\n",
        port, name);
  }
  NftTable table = HELIO_TRY(NftTable::create("heliostat_" + prefix, rules));
  return std::make_unique<KernelForwarder>(std::move(table), std::move(interfaces));
}

}  // namespace heliostat
