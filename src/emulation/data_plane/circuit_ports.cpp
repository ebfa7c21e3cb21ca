#include "emulation/data_plane/circuit_ports.h"

namespace heliostat {

CircuitPorts::CircuitPorts(const Fabric& fabric, TorId tor, FrameOutlet& dispatcher)
    : dsts_(fabric.demand_aware.spines, kNoTor),
      ports_(fabric.demand_aware.spines),
      fabric_(fabric),
      first_spine_(fabric.first_spine(SpineKind::kDemandAware)),
      tor_(tor),
      rounds_(fabric),
      dispatcher_(dispatcher) {}

void CircuitPorts::add_change(Time at, SpineId spine, TorId dst, GrantId grant) {
  const auto port = static_cast<std::uint8_t>(spine.value - first_spine_);
  // A lease may be found to have ended some time ago, before other ports' changes.
  auto place = changes_.end();
  while (place != changes_.begin() && place[-1].at > at && place[-1].port != port) --place;
  if (place != changes_.begin()) at = std::max(at, place[-1].at);
  changes_.insert(place, {at, grant, newest(port).first, dst, port});
  next_change_ = changes_.front().at;
}

void CircuitPorts::make_next_change() {
  const Change& change = changes_.front();
  dsts_[change.port] = change.to;
  ports_[change.port] = {change.grant, change.at};
  changes_.erase(changes_.begin());
  next_change_ = changes_.empty() ? kNever : changes_.front().at;
}

void CircuitPorts::avoid(const Outages& outages) {
  broken_ = {};
  for (std::size_t index = 0; index < ports_.size(); ++index) {
    avoided_.set(index, outages.down(SpineId(first_spine_ + index)));
    for (const BrokenLinks::Run& run : outages.links.on(SpineId(first_spine_ + index))) broken_.add(run);
  }
}

bool CircuitPorts::works(std::size_t port, TorId dst) const {
  return !avoided_.has(port) && (broken_.empty() || !broken_.has(SpineId(first_spine_ + port), dst));
}

PortSet CircuitPorts::usable_to(TorId dst) const {
  PortSet ports;
  for (std::size_t index = 0; index < dsts_.size(); ++index) {
    if (dsts_[index] == dst && works(index, dst)) ports.set(index, true);
  }
  return ports;
}

Rate CircuitPorts::lit_rate() const {
  Rate sum;
  for (const TorId dst : dsts_) sum += dst == kNoTor ? Rate() : fabric_.circuit_rate(tor_, dst);
  return sum;
}

std::optional<GrantedPort> CircuitPorts::newest_to(TorId dst) const {
  for (std::size_t port = 0; port < ports_.size(); ++port) {
    if (const auto [to, grant] = newest(port); to == dst && works(port, dst))
      return GrantedPort{SpineId(first_spine_ + port), grant};
  }
  return std::nullopt;
}

std::pair<TorId, GrantId> CircuitPorts::newest(std::size_t port) const {
  for (const Change& change : changes_ | std::views::reverse) {
    if (change.port == port) return {change.to, change.grant};
  }
  return {dsts_[port], ports_[port].grant};
}

Bytes CircuitPorts::send_frames(PortSet ports, Time start, Time end, Bytes bytes, FlowBytes& of_flows) {
  ports.for_each([&](std::size_t index) {
    Port& port = ports_[index];
    const Time from = std::max(start, port.free_from);
    if (from >= end || bytes <= Bytes()) return;
    const Bytes taken = std::min(bytes, fabric_.circuit_rate(tor_, dsts_[index]) * (end - from));
    const Bytes flows(mul_div(of_flows.bytes.value, taken.value, bytes.value));
    of_flows.bytes -= flows;
    dispatcher_.send(SpineId(first_spine_ + index), {tor_, dsts_[index], port.grant, taken, from, end - from,
                                                     rounds_.span(from, end, false), flows, of_flows.batch});
    port.free_from = end;
    bytes -= taken;
  });
  return bytes;
}

}  // namespace heliostat
