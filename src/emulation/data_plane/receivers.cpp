#include "emulation/data_plane/receivers.h"

#include <bit>

#include "protocol/frame_batcher.h"

namespace heliostat {
namespace {

constexpr Duration kLatestNote = 400ms;
constexpr Duration kLatestFrame = 250ms;
constexpr std::int64_t kPiecesOfSlack = 4;  // A piece stands for packets that took many routes.

// The ends of a frame's span are rounded, which must not cost it bytes.
CapacityBook book_of(const Fabric& fabric, std::size_t tors, Rate rate, Bytes queue) {
  const Bytes each_round = rate * Rounds(fabric).length();
  return {tors, each_round, queue + each_round / RoundSpan::kParts};
}

Bytes nothing_reserved(std::int64_t /*round*/) { return {}; }

// The rotor bytes for a busy receiver queue at all the other ToRs, not at the receiver.
CapacityBook rotor_book(const Fabric& fabric, std::size_t tors) {
  const RotorSpines& rotors = fabric.rotors;
  const Rate downlinks = fabric.rotor_link() * static_cast<std::int64_t>(rotors.spines);
  return book_of(fabric, tors, downlinks, fabric.relay_queue() * static_cast<std::int64_t>(fabric.tors - 1));
}

CapacityBook static_book(const Fabric& fabric, std::size_t tors, Bytes piece) {
  const Rate links = fabric.link * static_cast<std::int64_t>(fabric.statics.spines);
  return book_of(fabric, tors, links, fabric.buffer + (piece * kPiecesOfSlack));
}

CapacityBook server_book(const Fabric& fabric, std::size_t tors) {
  return book_of(fabric, tors, fabric.servers, fabric.buffer);
}

// How long after a flow begins its first note has come, unless the network is slow.
Duration note_delay(const Site& site) {
  const Fabric& fabric = site.fabric;
  const Duration period =
      message_period(site, fabric.statics.spines > 0 ? SpineKind::kStatic : SpineKind::kRotor);
  return 2 * (period + load_report_period(site)) + 3 * fabric.data_plane.arrival_notice;
}

}  // namespace

Receivers::Receivers(const Site& site, HostId host, Bytes piece, Dispatcher& dispatcher, Ledger& ledger,
                     EventLog& events)
    : site_(site),
      first_(site.layout.first_tor(host)),
      dispatcher_(dispatcher),
      ledger_(ledger),
      events_(events),
      rounds_(site.fabric),
      note_delay_(note_delay(site)),
      servers_keep_up_(site.fabric.servers_keep_up()),
      dropped_(site.layout.tors_of(host).size()),
      losses_(dropped_.size()),
      rotors_(rotor_book(site.fabric, dropped_.size())),
      statics_(static_book(site.fabric, dropped_.size(), piece)),
      servers_(server_book(site.fabric, dropped_.size())),
      spread_(server_book(site.fabric, 1)) {}

void Receivers::arrive(Time now, SpineId spine, Traffic& traffic) {
  round_ = rounds_.number_at(now);
  prefetch(traffic);
  for (const SpreadFrame& frame : traffic.spread_frames) take(frame);
  for (const CircuitFrame& frame : traffic.circuit_frames) take(spine, frame);
  for (const RotorFrame& frame : traffic.rotor_frames) take(frame);
  for (StaticFrame& frame : traffic.static_frames) take(std::move(frame));
  for (FlowNote& note : traffic.flow_notes) {
    // Its time is by the source's clock. Were that ahead of ours, the flow's bytes would wait here for it.
    if (!note.ended) {
      note.at = std::min(note.at, now);
      note_delay_ =
          std::max({note_delay(site_), note_delay_ - note_delay_ / 16, std::min(now - note.at, kLatestNote)});
    }
    if (ours(note.dst, Bytes())) sink(note.dst).flows.note(note);
  }
}

void Receivers::lose(Time now, const RelayLoss& loss) {
  if (!ours(loss.dst, Bytes())) return;
  Losses& losses = losses_[index_of(loss.dst)];
  if (rounds_.number_at(now) > losses.until_round) losses = {};
  losses.owed = std::min(losses.owed + loss.bytes, kMaxFlowBytes);
  losses.until_round = rounds_.number_at(now + kLatestFrame) + (4 * steady_periods(site_));
}

Time Receivers::advance(Time now) {
  if (settle_at_ > now) return settle_at_;
  settle_at_ = kNever;
  const Time until = now - note_delay_;
  for (auto& [tor, sink] : sinks_) {
    if (sink.flows.idle()) continue;
    if (sink.new_circuits != 0) sink.circuits = std::exchange(sink.new_circuits, 0);
    sink.flows.settle(until, capacity_for_flows(tor, sink, rounds_.number_at(until) - 1));

    if (!sink.flows.idle()) settle_at_ = now + rounds_.length();
  }
  std::erase_if(sinks_, [](const auto& entry) { return entry.second.flows.forgettable(); });
  return settle_at_;
}

void Receivers::count_held(ByteCounter& held) const {
  for (const auto& [tor, sink] : sinks_) held += sink.flows.held();
}

bool Receivers::ours(TorId tor, Bytes bytes) {
  if (index_of(tor) < dropped_.size()) return true;
  ledger_.dropped[DropCause::kNoRoute] += bytes;
  return false;
}

Receivers::Sink& Receivers::sink(TorId tor) {
  settle_at_ = std::min(settle_at_, Time((round_ + 1) * rounds_.length()));
  const auto found = sinks_.find(tor);
  return (found != sinks_.end() ? found : sinks_.emplace(tor, Sink{{site_.fabric, ledger_, events_}}).first)
      ->second;
}

void Receivers::prefetch(const Traffic& traffic) const {
  for (const RotorFrame& frame : traffic.rotor_frames) {
    const std::size_t index = index_of(frame.to);
    if (index >= dropped_.size() || frame.to != frame.cargo.dst) continue;
    const std::int64_t first = Rounds::number_of(frame.cargo.rounds.first, round_);
    rotors_.prefetch(index, first, first + frame.cargo.rounds.further_rounds());
  }
}

void Receivers::take(SpineId spine, const CircuitFrame& frame) {
  if (!ours(frame.dst, frame.bytes)) return;
  if (frame.patient)
    sink(frame.dst).new_circuits |= std::uint64_t{1} << (spine.value % kMaxDemandAwareSpines);
  deliver(Path::kCircuit, {frame.dst, frame.rounds, frame.patient, false, frame.bytes});
}

void Receivers::take(RotorFrame frame) {
  if (!ours(frame.to, frame.cargo.bytes)) return;
  if (frame.to == frame.cargo.dst) {
    squeeze_rotors(frame.cargo);
    deliver(frame.relayed ? Path::kRotorRelayed : Path::kRotorDirect, frame.cargo);
    return;
  }
  // A first hop takes only slots that are spare, so it crowds nothing out of the downlinks.
  dispatcher_.relay(frame);
}

void Receivers::take(StaticFrame frame) {
  if (!ours(frame.to, frame.cargo.bytes)) return;
  if (frame.to == frame.cargo.dst) {
    squeeze(frame.to, statics_, frame.cargo);
    deliver(Path::kStatic, frame.cargo);
    return;
  }
  dispatcher_.relay(std::move(frame));
}

// Senders keep spread traffic within the rotors' capacity, so only the servers can be too slow for it.
void Receivers::take(const SpreadFrame& frame) {
  const std::int64_t tors = std::ssize(dropped_);
  const std::int64_t round = Rounds::number_of(frame.round, round_);
  const Bytes excess = spread_.admit(0, round, round, frame.bytes / tors, nothing_reserved) * tors;
  ledger_.dropped[DropCause::kBufferOverflow] += excess;
  ledger_.delivered[Path::kRotorDirect] += frame.bytes - excess;
}

void Receivers::squeeze_rotors(Cargo& cargo) {
  Losses& losses = losses_[index_of(cargo.dst)];
  if (round_ > losses.until_round || cargo.patient || cargo.lost) return squeeze(cargo.dst, rotors_, cargo);
  const Bytes paid = std::min(losses.owed, cargo.bytes);
  drop(cargo.dst, cargo, paid);
  const Bytes excess = charge(cargo.dst, rotors_, cargo);
  const Bytes forgiven = std::min(excess, losses.paid + paid);
  losses.paid += paid - forgiven;
  losses.owed = std::max(losses.owed - paid - (excess - forgiven), Bytes());
  drop(cargo.dst, cargo, excess - forgiven);
}

void Receivers::squeeze(TorId tor, CapacityBook& book, Cargo& cargo) {
  if (!cargo.patient) drop(tor, cargo, cargo.lost ? cargo.bytes : charge(tor, book, cargo));
}

Bytes Receivers::charge(TorId tor, CapacityBook& book, const Cargo& cargo) {
  const auto spread = [&](std::int64_t round) {
    return &book == &servers_ ? spread_.used(0, round) : Bytes();
  };
  Bytes excess;
  const auto admit = [&](Round label, Bytes bytes, std::int64_t further_rounds) {
    const std::int64_t first = Rounds::number_of(label, round_);
    excess += book.admit(index_of(tor), first, std::min(first + further_rounds, round_), bytes, spread);
  };
  if (cargo.rounds.steady) {
    cargo.rounds.divide(cargo.bytes, [&](Round label, Bytes bytes) { admit(label, bytes, 0); });
  } else {
    admit(cargo.rounds.first, cargo.bytes, cargo.rounds.further_rounds());
  }
  return excess;
}

void Receivers::drop(TorId tor, Cargo& cargo, Bytes bytes) {
  if (bytes == Bytes()) return;
  cargo.bytes -= bytes;
  dropped_[index_of(tor)] += bytes;
  ledger_.dropped[DropCause::kBufferOverflow] += bytes;
}

void Receivers::deliver(Path path, Cargo cargo) {
  if (cargo.patient) {
    sink(cargo.dst).flows.hold(path, cargo.bytes);
    return;
  }
  if (!servers_keep_up_) squeeze(cargo.dst, servers_, cargo);
  ledger_.delivered[path] += cargo.bytes;
}

// Flows get what other traffic left in `round`. They never get nothing, and the circuits that have brought
// them no frame yet are taken to be one.
Rate Receivers::capacity_for_flows(TorId tor, const Sink& sink, std::int64_t round) const {
  const std::size_t index = index_of(tor);
  const Bytes spread = spread_.used(0, round);
  const Bytes downlinks = std::max(rotors_.spare(index, round) - spread, Bytes()) +
                          statics_.spare(index, round) +
                          site_.fabric.link * std::popcount(sink.circuits) * rounds_.length();
  const Bytes servers = servers_.spare(index, round) - spread;
  const Rate link = site_.fabric.link;
  return std::min(std::max(downlinks / rounds_.length(), link),
                  std::max(servers / rounds_.length(), link / 100));
}

}  // namespace heliostat
