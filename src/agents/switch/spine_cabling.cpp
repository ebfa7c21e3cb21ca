#include "agents/switch/spine_cabling.h"

#include <algorithm>

namespace heliostat {

SpineCabling::SpineCabling(const Cabling& cabling, std::size_t tors, SpineId spine)
    : cabling_(cabling), spine_(spine), first_bundle_(cabling.bundles(spine).front()) {
  for (const DeviceId device : cabling.devices(spine)) devices_.push_back({device});
  find_first_ports(tors);
  for (const TorId tor : id_range<TorId>(0, tors)) {
    entries_.push_back(has_ends(tor) ? plug_in(cabling.entry(spine, tor), false, {.tor = tor}) : End());
    exits_.push_back(has_ends(tor) ? plug_in(cabling.exit(spine, tor), true, {.tor = tor}) : End());
  }
  for (const BundleId bundle : cabling.bundles(spine)) {
    for (const InnerFibre& fibre : cabling.fibres(bundle)) {
      const Plug plug{.fibre = FibreId(fibres_.size())};
      fibres_.push_back({plug_in(fibre.from, true, plug), plug_in(fibre.to, false, plug), bundle});
    }
    first_fibres_.push_back(fibres_.size());
  }
}

void SpineCabling::find_first_ports(std::size_t tors) {
  const auto note = [&](DevicePort one, DevicePort other) {
    for (const DevicePort at : {one, other}) {
      if (at.port == 0) devices_[place_of(at.device)].first_port = 0;
    }
  };
  for (const TorId tor : id_range<TorId>(0, tors)) {
    if (has_ends(tor)) note(cabling_.entry(spine_, tor), cabling_.exit(spine_, tor));
  }
  for (const BundleId bundle : cabling_.bundles(spine_)) {
    for (const InnerFibre& fibre : cabling_.fibres(bundle)) note(fibre.from, fibre.to);
  }
}

SpineCabling::Place SpineCabling::place_of(DeviceId device) const {
  return Place(std::ranges::lower_bound(devices_, device, {}, &Device::id) - devices_.begin());
}

SpineCabling::End SpineCabling::plug_in(DevicePort at, bool output, Plug plug) {
  const Place place = place_of(at.device);
  Device& device = devices_[place];
  const End end{place, TorId(at.port - device.first_port)};
  const std::size_t ports = std::max<std::size_t>(device.inputs.size(), end.port.value + 1);
  device.inputs.resize(ports);
  device.outputs.resize(ports);
  (output ? device.outputs : device.inputs)[end.port] = plug;
  return end;
}

}  // namespace heliostat
