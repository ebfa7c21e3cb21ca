#include "emulation/packet/engine.h"

#include <algorithm>

#include "emulation/packet/servers.h"
#include "fabric/wiring.h"

namespace heliostat::packet {
namespace {

constexpr std::uint64_t kEventsBetweenProgress = 1 << 22;

struct CircuitChange {
  Duration at{};
  bool up = false;  // At the same instant, downs come first.
  LitCircuit lit;
};

Result<std::vector<CircuitChange>> changes_in_order(const Fabric& fabric,
                                                    const std::vector<LitCircuit>& circuits) {
  std::vector<CircuitChange> changes;
  for (LitCircuit lit : circuits) {
    lit.up = std::max(lit.up, 0ns);
    lit.down = std::min(lit.down, kMaxLength);
    if (lit.up < lit.down) changes.insert(changes.end(), {{lit.up, true, lit}, {lit.down, false, lit}});
  }
  std::ranges::stable_sort(changes, {},
                           [](const CircuitChange& change) { return std::pair(change.at, change.up); });
  Wiring wiring(fabric);
  for (const auto& [at, up, lit] : changes) {
    const auto [spine, src, dst] = lit.circuit;
    if (up && (wiring[spine].dst_of(src) != kNoTor || wiring[spine].src_of(dst) != kNoTor)) {
      return bad_input("the circuit from ToR {} to {} on spine {} comes up at {} us on a port that is in use",
                       src, dst, spine, whole_us(at));
    }
    wiring.apply({spine, src, up ? dst : kNoTor});
  }
  return changes;
}

// Plays the rows and the circuits, and hands each event to its owner.
class Engine {
 public:
  Engine(const Fabric& fabric, const Trace& trace, std::span<const CircuitChange> changes)
      : servers_(fabric, events_), rows_(trace.rows(TorId(0), TorId(fabric.tors))), changes_(changes) {}

  Outcome run(const Progress& progress) && {
    next_row_ = rows_->next();
    schedule_row();
    schedule_change();
    for (std::uint64_t count = 1; !events_.empty(); ++count) {
      handle(events_.pop());
      if (count % kEventsBetweenProgress == 0 && progress) progress(servers_.accepted());
    }
    return std::move(servers_).outcome();
  }

 private:
  void handle(const Event& event) {
    switch (event.kind) {
      case EventKind::kUplinkDone:
        return servers_.network().uplink_done(event.subject);
      case EventKind::kDownlinkDone:
        return servers_.network().downlink_done(TorId(event.subject));
      case EventKind::kLeftCore:
        return servers_.network().left_core(TorId(event.subject));
      case EventKind::kEnteredCore:
        return servers_.network().entered_core(TorId(event.subject));
      case EventKind::kCircuitChange:
        return change_circuit();
      case EventKind::kSlotLit:
        return servers_.network().slot_lit();
      case EventKind::kRowStarts:
        return start_rows();
      case EventKind::kStreamPacket:
        return servers_.send_stream_packet(event.subject);
      case EventKind::kServerPacket:
        return servers_.leave_server(event.subject);
      case EventKind::kGrantsDue:
        return servers_.deal_grants(TorId(event.subject));
      case EventKind::kServersReady:
        return servers_.send_server_packet(TorId(event.subject));
    }
  }

  // Rows that start together do so in an order that does not depend on the trace's.
  void start_rows() {
    std::vector<TraceRow> rows;
    do {
      rows.push_back(*std::exchange(next_row_, rows_->next()));
    } while (next_row_ && next_row_->start == rows.front().start);
    std::ranges::sort(rows, {}, [](const TraceRow& row) {
      return std::tuple(row.src, row.dst, row.bytes, row.duration, row.servers, row.line);
    });
    for (const TraceRow& row : rows) servers_.start(row);
    schedule_row();
  }

  void schedule_row() {
    if (next_row_) events_.add(next_row_->start, EventKind::kRowStarts);
  }

  void schedule_change() {
    if (!changes_.empty()) events_.add(changes_.front().at, EventKind::kCircuitChange);
  }

  void change_circuit() {
    if (const CircuitChange& change = changes_.front(); change.up) {
      servers_.network().circuit_up(change.lit);
    } else {
      servers_.network().circuit_down(change.lit.circuit);
    }
    changes_ = changes_.subspan(1);
    schedule_change();
  }

  EventQueue events_;
  Servers servers_;
  std::unique_ptr<TraceCursor> rows_;
  std::optional<TraceRow> next_row_;
  std::span<const CircuitChange> changes_;  // Those still to come.
};

}  // namespace

Result<> check_limits(const Fabric& fabric, const Trace& trace) {
  const Bytes packet = fabric.data_plane.packet;
  if (fabric.tors > kMaxEngineTors) {
    return bad_input("the packet engine takes at most {} ToRs, and this fabric has {}", kMaxEngineTors,
                     fabric.tors);
  }
  if (trace.tors_named() > fabric.tors) {
    return bad_input("the trace names ToR {}, and the fabric has {}", trace.tors_named() - 1, fabric.tors);
  }
  if (trace.bytes() / packet > kMaxPackets || trace.row_count() >= kNoFlow || trace.length() > kMaxLength) {
    return bad_input(
        "the packet engine takes at most {} packets and {} hours, and this trace has {} in {} ms",
        kMaxPackets, kMaxLength / 1h, trace.bytes() / packet, in_ms(trace.length()));
  }
  if (fabric.rotors.spines > 0 &&
      time_to_send(packet, fabric.link) > fabric.rotors.slot - fabric.rotors.dark) {
    return bad_input("a packet of {} bytes does not fit in the lit part of a rotor slot", packet.value);
  }
  return {};
}

Result<Outcome> simulate(const Fabric& fabric, const Trace& trace, const std::vector<LitCircuit>& circuits,
                         const Progress& progress) {
  HELIO_TRY(check_limits(fabric, trace));
  const std::vector<CircuitChange> changes = HELIO_TRY(changes_in_order(fabric, circuits));
  return Engine(fabric, trace, changes).run(progress);
}

}  // namespace heliostat::packet
