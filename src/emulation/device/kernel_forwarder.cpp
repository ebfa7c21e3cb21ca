#include "emulation/device/kernel_forwarder.h"

#include <net/if.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "drivers/gnmi/ocs_model.h"
#include "drivers/linux/nft_table.h"

namespace heliostat {
namespace {

using Interfaces = IdVector<TorId, unsigned>;  // 0 for a port that has none.

class KernelForwarder final : public Forwarder {
 public:
  KernelForwarder(NftTable table, Interfaces inputs, Interfaces outputs)
      : table_(std::move(table)),
        inputs_(std::move(inputs)),
        outputs_(std::move(outputs)),
        lit_(inputs_.size(), false) {}

  void forward(std::span<const Path> changes) override {
    for (const Path& path : changes) {
      if (lit_[path.a]) table_.remove("paths", {{inputs_[path.a]}});
      lit_[path.a] = path.b != kNoTor && inputs_[path.a] != 0 && outputs_[path.b] != 0;
      if (lit_[path.a]) table_.add("paths", {{inputs_[path.a]}, {outputs_[path.b]}});
      if (const Result<> done = table_.commit(); !done) {
        fmt::print(stderr, "heliostat: {}\n", done.error().message);
        std::_Exit(EXIT_FAILURE);  // The device would otherwise report circuits that it does not have.
      }
    }
  }

 private:
  NftTable table_;
  Interfaces inputs_;
  Interfaces outputs_;
  IdVector<TorId, bool> lit_;
};

}  // namespace

Result<std::unique_ptr<Forwarder>> make_kernel_forwarder(const std::string& pattern, const PortNames& ports) {
  const bool by_side = pattern.contains("{port}");
  Interfaces inputs;
  Interfaces outputs;
  std::string rules = "counter dark {}\nmap paths { type iface_index : iface_index; }\n";
  for (const TorId port : id_range<TorId>(0, ports.count)) {
    for (const bool output : {false, true}) {
      const std::string name = by_side ? for_port(pattern, ports.name({port, output}))
                                       : pattern + std::to_string(ports.number(port));
      const Result<unsigned> index = interface_index(name);
      if (!index && !by_side) return std::unexpected(index.error());
      (output ? outputs : inputs).push_back(index.value_or(0));
      if (output || !index) continue;
      // A hook wants the interface's own name, and this may be another.
      std::array<char, IF_NAMESIZE> own_name{};
      if_indextoname(*index, own_name.data());
      rules += fmt::format(
          "chain port_{} {{ type filter hook ingress device \"{}\" priority 0;\n"
          "fwd to meta iif map @paths\ncounter name dark drop\n}}\n",
          ports.number(port), own_name.data());
    }
  }
  if (std::ranges::max(inputs) == 0 || std::ranges::max(outputs) == 0)
    return bad_input("--forward: no input, or no output, has a network interface like {}", pattern);
  NftTable table = HELIO_TRY(NftTable::create("heliostat_" + for_port(pattern, ""), rules));
  return std::make_unique<KernelForwarder>(std::move(table), std::move(inputs), std::move(outputs));
}

}  // namespace heliostat
