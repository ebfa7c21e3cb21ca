#include "fabric/cabling_checks.h"

#include <utility>

#include "fabric/rack_classes.h"

namespace heliostat {

CablingChecks::CablingChecks(const Fabric& fabric, std::string name)
    : fabric_(fabric), name_(std::move(name)), spines_(fabric.spine_count()) {}

Result<> CablingChecks::add(const Fibre& fibre, std::uint64_t line) {
  const auto& [spine, from, to] = fibre;
  if (from.is_tor() && to.is_tor()) return bad_input("a fibre between two ToRs crosses no device");
  if (!from.is_tor() && !to.is_tor() && from.at.device == to.at.device)
    return bad_input("the fibre leads from device {} back to it", from.at.device);
  spines_[spine].tors.resize(fabric_.tors);
  spines_[spine].last_line = line;
  HELIO_TRY(add_end(fibre, true, line));
  return add_end(fibre, false, line);
}

Result<> CablingChecks::add_end(const Fibre& fibre, bool start, std::uint64_t line) {
  const auto side = start ? &Lines::from : &Lines::to;
  const auto& [tor, at] = start ? fibre.from : fibre.to;
  Spine& spine = spines_[fibre.spine];
  if (tor != kNoTor) {
    HELIO_TRY(check_has_port(fabric_, fibre.spine, tor));
    if (const std::uint64_t earlier = std::exchange(spine.tors[tor].*side, line); earlier != 0) {
      return bad_input("ToR {} already has a fibre {} spine {}, on line {}", tor, start ? "to" : "from",
                       fibre.spine, earlier);
    }
    return {};
  }

  const auto [entry, is_new] = devices_.try_emplace(at.device, Device{fibre.spine, line});
  Device& device = entry->second;
  if (device.spine != fibre.spine) {
    return bad_input("device {} is part of spine {}, on line {}, and a device serves only one spine",
                     at.device, device.spine, device.first_line);
  }
  if (is_new && ++spine.devices > kMaxDevicesInSpine)
    return bad_input("spine {} has more than the limit of {} devices", fibre.spine, kMaxDevicesInSpine);
  const std::string_view kind = start ? "output" : "input";
  if (const std::uint64_t earlier = std::exchange(ports_[{at.device, at.port}].*side, line); earlier != 0)
    return bad_input("{} port {} of device {} is used twice, first on line {}", kind, at.port, at.device,
                     earlier);
  // Ports may count from 0 or from 1, so their numbers alone allow one too many.
  if (const std::size_t ports = fabric_.demand_aware.ports;
      ++(start ? device.outputs : device.inputs) > ports && ports > 0)
    return bad_input("device {} needs more than {} {}s, which is demand_aware.ports", at.device, ports, kind);
  const bool with_tor = (start ? fibre.to : fibre.from).is_tor();
  Lines& lines = with_tor ? device.with_tors : device.with_devices;
  lines.*side = line;
  return {};
}

Result<> CablingChecks::check_tors_of(SpineId spine, std::uint64_t last_line) const {
  const Spine& own = spines_[spine];
  if (own.tors.empty())
    return bad_input("{}:{}: the list ends with no fibre of spine {}", name_, last_line, spine);
  for (const TorId tor : tors_on(fabric_, spine)) {
    const auto [sends, receives] = own.tors[tor];
    if (sends == 0 && receives == 0) {
      return bad_input("{}:{}: the fibres of spine {} end here, with none for ToR {}", name_, own.last_line,
                       spine, tor);
    }
    if (sends == 0 || receives == 0) {
      return bad_input("{}:{}: ToR {} has this fibre {} spine {}, but the one {} it is missing", name_,
                       sends + receives, tor, sends != 0 ? "to" : "from", spine, sends != 0 ? "from" : "to");
    }
  }
  return {};
}

Result<> CablingChecks::finish(std::uint64_t last_line) const {
  for (const SpineId spine : fabric_.spines(SpineKind::kDemandAware))
    HELIO_TRY(check_tors_of(spine, last_line));
  for (const auto& [id, device] : devices_) {
    const auto useless = [&](std::uint64_t line, std::string_view lack) {
      return bad_input("{}:{}: no circuit can use this fibre, as device {} {}", name_, line, id, lack);
    };
    const Lines& tors = device.with_tors;
    const Lines& others = device.with_devices;
    if (others.from != 0 && tors.to == 0)
      return useless(others.from, "takes no ToR's light, and a circuit crosses at most two devices");
    if (others.to != 0 && tors.from == 0)
      return useless(others.to, "gives light to no ToR, and a circuit crosses at most two devices");
    if (device.outputs == 0) return useless(tors.to, "has no fibre out");
    if (device.inputs == 0) return useless(tors.from, "has no fibre in");
  }
  return {};
}

}  // namespace heliostat
