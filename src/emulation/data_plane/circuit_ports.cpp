#include "emulation/data_plane/circuit_ports.h"

namespace heliostat {

CircuitPorts::CircuitPorts(const Fabric& fabric, TorId tor, Dispatcher& dispatcher)
    : dsts_(fabric.demand_aware.spines, kNoTor),
      ports_(fabric.demand_aware.spines),
      link_(fabric.link),
      first_spine_(fabric.first_spine(SpineKind::kDemandAware)),
      tor_(tor),
      rounds_(fabric),
      dispatcher_(dispatcher) {}

void CircuitPorts::up(Time at, const Circuit& circuit, GrantId grant) {
  dsts_[index_of(circuit.spine)] = circuit.dst;
  ports_[index_of(circuit.spine)] = {grant, at};
  rising_ |= only(circuit.spine);
  next_up_ = std::min(next_up_, at);
}

void CircuitPorts::avoid(const Outages& outages) {
  avoided_ = 0;
  for (std::size_t index = 0; index < ports_.size(); ++index) {
    avoided_ |= Set{outages.down(SpineId(first_spine_ + index))} << index;
  }
}

CircuitPorts::Set CircuitPorts::leading_to(TorId dst) const {
  Set ports = 0;
  for (std::size_t index = 0; index < dsts_.size(); ++index) ports |= Set{dsts_[index] == dst} << index;
  return ports & ~avoided_;
}

Bytes CircuitPorts::send_frames(Set ports, Time start, Time end, Bytes bytes, bool patient) {
  for (; ports != 0 && bytes > Bytes(); ports &= ports - 1) {
    const int index = std::countr_zero(ports);
    Port& port = ports_[index];
    const Time from = std::max(start, port.free_from);
    if (from >= end) continue;
    const Bytes taken = std::min(bytes, link_ * (end - from));
    dispatcher_.send(SpineId(first_spine_ + index), {tor_, dsts_[index], port.grant, taken, from, end - from,
                                                     rounds_.span(from, end, false), patient});
    port.free_from = end;
    bytes -= taken;
  }
  return bytes;
}

}  // namespace heliostat
