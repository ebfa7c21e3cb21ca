#include "emulation/switch/cabled_light.h"

namespace heliostat {

SpineCabling::Plug CabledLight::after(End input) const {
  const TorId output = device(input).dst_of(input.port);
  return output == kNoTor ? Plug() : cabling_.devices()[input.device].outputs[output];
}

SpineCabling::Plug CabledLight::before(End output) const {
  const TorId input = device(output).src_of(output.port);
  return input == kNoTor ? Plug() : cabling_.devices()[output.device].inputs[input];
}

TorId CabledLight::sender_behind(Plug plug) const {
  return plug.fibre == SpineCabling::kNoFibre ? plug.tor : before(cabling_.fibres()[plug.fibre].from).tor;
}

TorId CabledLight::dst_of(TorId src) const {
  if (!cabling_.has_ends(src)) return kNoTor;
  const Plug next = after(cabling_.entry(src));
  return next.fibre == SpineCabling::kNoFibre ? next.tor : after(cabling_.fibres()[next.fibre].to).tor;
}

TorId CabledLight::src_of(TorId dst) const {
  return cabling_.has_ends(dst) ? sender_behind(before(cabling_.exit(dst))) : kNoTor;
}

bool CabledLight::carried(TorId src, TorId dst, Time since) const {
  if (!cabling_.has_ends(src) || !cabling_.has_ends(dst)) return false;
  const End entry = cabling_.entry(src);
  const End exit = cabling_.exit(dst);
  const Plug next = after(entry);
  if (next.fibre == SpineCabling::kNoFibre)
    return next.tor == dst && device(entry).carried(entry.port, exit.port, since);
  const SpineCabling::Inner& fibre = cabling_.fibres()[next.fibre];
  return fibre.to.device == exit.device && device(entry).carried(entry.port, fibre.from.port, since) &&
         device(exit).carried(fibre.to.port, exit.port, since);
}

// If a fibre's first mirror has moved too, its earlier sender is among that device's own.
void CabledLight::catch_up() {
  for (const SpineCabling::Place place : cabling_.devices().ids()) {
    devices_[place.value]->take_darkened([&](TorId port, Cause cause) {
      const TorId src = sender_behind(cabling_.devices()[place].inputs[port]);
      if (src != kNoTor) went_dark(src, cause);
    });
  }
}

}  // namespace heliostat
