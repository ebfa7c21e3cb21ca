#include "emulation/data_plane/receivers.h"

#include <algorithm>

#include "protocol/frame_batcher.h"

namespace heliostat {
namespace {

constexpr Duration kLatestFrame = 250ms;
constexpr std::int64_t kPiecesOfSlack = 4;  // A piece stands for packets that took many routes.

// The ends of a frame's span are rounded, which must not cost it bytes.
CapacityBook book_of(const Fabric& fabric, std::size_t tors, Rate rate, Bytes queue) {
  const Bytes each_round = rate * Rounds(fabric).length();
  return {tors, each_round, queue + each_round / RoundSpan::kParts};
}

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

// How long after a flow begins its note has come, unless the network is slow.
Duration note_delay(const Site& site) {
  const Fabric& fabric = site.fabric;
  const Duration period =
      message_period(site, fabric.statics.spines > 0 ? SpineKind::kStatic : SpineKind::kRotor);
  return 2 * (period + load_report_period(site) + fabric.data_plane.longest_step()) +
         fabric.data_plane.frame_period + 3 * fabric.data_plane.arrival_notice;
}

}  // namespace

Receivers::Receivers(const Site& site, HostId host, Bytes piece, Dispatcher& dispatcher, Ledger& ledger,
                     ByteTimeline& timeline, EventLog& events)
    : site_(site),
      first_(site.layout.first_tor(host)),
      dispatcher_(dispatcher),
      ledger_(ledger),
      timeline_(timeline),
      events_(events),
      rounds_(site.fabric),
      note_delay_(note_delay(site)),
      servers_keep_up_(site.fabric.servers_keep_up()),
      dropped_(site.layout.tors_of(host).size()),
      losses_(dropped_.size()),
      rotors_(rotor_book(site.fabric, dropped_.size())),
      statics_(static_book(site.fabric, dropped_.size(), piece)),
      downlinks_(rotors_ + statics_),
      servers_(server_book(site.fabric, dropped_.size())) {}

void Receivers::arrive(Time now, Duration clock_ahead, Traffic& traffic) {
  now_ = now;
  round_ = rounds_.number_at(now);
  prefetch(traffic);
  for (const SpreadFrame& frame : traffic.spread_frames) take(frame);
  for (const CircuitFrame& frame : traffic.circuit_frames) take(frame);
  for (const RotorFrame& frame : traffic.rotor_frames) take(frame);
  for (StaticFrame& frame : traffic.static_frames) take(std::move(frame));
  for (const FlowNote& note : traffic.flow_notes) {
    if (!ours(note.dst, Bytes()) || !notes_.is_first(now, note)) continue;
    const Duration skew = clock_ahead - note.clock_ahead;
    note_delay_ = std::max({note_delay(site_), note_delay_ - note_delay_ / 16,
                            std::min(now - (note.from + skew), FlowSink::kLatestNote)});
    sink(note.dst).flows.note(now, skew, note);
  }
  for (const CircuitNote& note : traffic.circuit_notes) {
    if (ours(note.dst, Bytes())) sink(note.dst).flows.note(now, clock_ahead - note.clock_ahead, note);
  }
}

void Receivers::paths_changed(Time now, const Paths& paths) {
  const Duration on_route =
      message_period(site_, SpineKind::kStatic) * 2 * (paths.static_hops() - 1000) / 1000;
  static_delay_ = std::min(note_delay(site_) + on_route, FlowSink::kLatestNote);
  for (std::size_t index = 0; index < dropped_.size(); ++index) {
    const Paths::Downlinks downlinks = paths.downlinks(TorId(first_.value + index));
    rotors_.resize(index, rounds_.number_at(now), downlinks.rotors * rounds_.length());
    statics_.resize(index, rounds_.number_at(now), downlinks.statics * rounds_.length());
    downlinks_.resize(index, rounds_.number_at(now),
                      (downlinks.rotors + downlinks.statics) * rounds_.length());
  }
}

void Receivers::lose(Time now, const RelayLoss& loss) {
  if (!ours(loss.dst, Bytes())) return;
  Losses& losses = losses_[index_of(loss.dst)];
  if (rounds_.number_at(now) > losses.until_round) losses = {};
  losses.owed = std::min(losses.owed + loss.bytes, kMaxFlowBytes);
  losses.until_round = rounds_.number_at(now + kLatestFrame) + (4 * steady_periods(site_));
}

Time Receivers::advance(Time now, UplinkPorts::Stall stall) {
  if (settle_at_ > now) return settle_at_;
  settle_at_ = kNever;
  const Time until = now - std::max(note_delay_, static_delay_);
  for (auto& entry : sinks_) {
    Sink& sink = entry.second;
    if (!sink.busy) continue;
    sink.busy = sink.flows.settle(
        now, until, stall, [&](Time at) { return room_for_flows(entry.first, sink, rounds_.number_at(at)); });
    if (sink.busy) settle_at_ = now + rounds_.length();
  }
  std::erase_if(sinks_, [](const auto& entry) { return entry.second.flows.empty(); });
  return settle_at_;
}

Queueing Receivers::queueing() const {
  Queueing queueing;
  queueing.add(servers_.waited(), rounds_.length());
  return queueing;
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
  settle_at_ = std::min(settle_at_, rounds_.start_of(round_ + 1));
  auto found = sinks_.find(tor);
  if (found == sinks_.end())
    found = sinks_.emplace(tor, Sink{{site_, tor, ledger_, timeline_, events_}}).first;
  found->second.busy = true;
  return found->second;
}

void Receivers::prefetch(const Traffic& traffic) const {
  for (const RotorFrame& frame : traffic.rotor_frames) {
    const std::size_t index = index_of(frame.to);
    if (index >= dropped_.size() || frame.to != frame.cargo.dst) continue;
    const std::int64_t first = Rounds::number_of(frame.cargo.rounds.first, round_);
    rotors_.prefetch(index, first, first + frame.cargo.rounds.further_rounds());
    downlinks_.prefetch(index, first, first + frame.cargo.rounds.further_rounds());
  }
}

void Receivers::take(const CircuitFrame& frame) {
  if (!ours(frame.dst, frame.bytes)) return;
  if (frame.of_flows > Bytes())
    sink(frame.dst).flows.hold(now_, {frame.src}, frame.batch, Path::kCircuit, frame.of_flows);
  if (const auto found = sinks_.find(frame.dst); found != sinks_.end() && found->second.busy)
    found->second.flows.note_streams(frame);
  deliver(Path::kCircuit, {.dst = frame.dst, .rounds = frame.rounds, .bytes = frame.bytes - frame.of_flows});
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
    if (!frame.cargo.of_flows())
      drop(frame.to, frame.cargo, with_losses(frame.to, frame.cargo.bytes, charge_downlinks(frame.cargo)));
    deliver(Path::kStatic, frame.cargo);
    return;
  }
  dispatcher_.relay(std::move(frame));
}

void Receivers::take(const SpreadFrame& frame) {
  const std::int64_t round = Rounds::number_of(frame.round, round_);
  const Bytes each = frame.bytes / std::ssize(dropped_);
  Bytes delivered = frame.bytes;
  for (const TorId tor : id_range<TorId>(first_.value, first_.value + dropped_.size())) {
    Cargo part{.dst = tor, .rounds = {frame.round}, .bytes = each};
    drop(tor, part, with_losses(tor, each, charge_downlinks(part)));
    if (!servers_keep_up_) squeeze(tor, servers_, part);
    delivered -= each - part.bytes;
  }
  timeline_.deliver(round, Path::kRotorDirect, delivered);
}

void Receivers::squeeze_rotors(Cargo& cargo) {
  if (cargo.of_flows() || cargo.lost) return squeeze(cargo.dst, rotors_, cargo);
  Cargo fitting = cargo;
  fitting.bytes -= charge(cargo.dst, rotors_, cargo);
  fitting.bytes -= charge_downlinks(fitting);
  drop(cargo.dst, cargo, with_losses(cargo.dst, cargo.bytes, cargo.bytes - fitting.bytes));
}

// In a small fabric the link model has had the sources keep back what is too much for a ToR. Spread frames
// do not show for which, so there the book only tells what is left for flows.
Bytes Receivers::charge_downlinks(const Cargo& cargo) {
  const Bytes excess = charge(cargo.dst, downlinks_, cargo);
  return site_.fabric.tors > kMostExactTors ? excess : Bytes();
}

Bytes Receivers::with_losses(TorId tor, Bytes bytes, Bytes excess) {
  Losses& losses = losses_[index_of(tor)];
  if (round_ > losses.until_round) return excess;
  const Bytes lost = std::max(std::min(losses.owed, bytes), excess - losses.paid);
  losses.paid += lost - excess;
  losses.owed = std::max(losses.owed - lost, Bytes());
  return lost;
}

void Receivers::squeeze(TorId tor, CapacityBook& book, Cargo& cargo) {
  if (!cargo.of_flows()) drop(tor, cargo, cargo.lost ? cargo.bytes : charge(tor, book, cargo));
}

Bytes Receivers::charge(TorId tor, CapacityBook& book, const Cargo& cargo) {
  Bytes excess;
  const auto admit = [&](Round label, Bytes bytes, std::int64_t further_rounds) {
    const std::int64_t first = Rounds::number_of(label, round_);
    excess += book.admit(index_of(tor), first, std::min(first + further_rounds, round_), bytes);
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
  if (cargo.of_flows()) {
    sink(cargo.dst).flows.hold(now_, {cargo.src, cargo.to_all}, cargo.batch, path, cargo.bytes);
    return;
  }
  if (!servers_keep_up_) squeeze(cargo.dst, servers_, cargo);
  cargo.rounds.divide(cargo.bytes, [&](Round label, Bytes part) {
    timeline_.deliver(Rounds::number_of(label, round_), path, part);
  });
}

// Flows get what other traffic left in `round`. What has come too late for its own round takes room in this,
// and in the next if this has too little.
FlowSink::Room Receivers::room_for_flows(TorId tor, Sink& sink, std::int64_t round) const {
  if (round == sink.round && !sink.counted.empty()) return sink.room;
  if (std::exchange(sink.round, round) != round - 1) {
    sink.first_round = round;
    sink.overdrawn = {};
  }
  sink.counted.resize(Sink::kRounds);
  const auto counted_in = [&](std::int64_t number) -> Taken& {
    return sink.counted[static_cast<std::size_t>(number) % Sink::kRounds];
  };
  counted_in(round) = {};
  const std::size_t index = index_of(tor);
  Taken left{downlinks_.size(index, round), statics_.size(index, round), servers_.size(index, round)};
  for (std::int64_t past = std::max(sink.first_round, round - Sink::kRounds + 1); past <= round; ++past) {
    const Taken taken{downlinks_.used(index, past), statics_.used(index, past), servers_.used(index, past)};
    for (std::size_t kind = 0; kind < taken.size(); ++kind)
      left[kind] -= std::max(taken[kind] - std::exchange(counted_in(past)[kind], taken[kind]), Bytes());
  }
  const auto rate = [&](std::size_t kind) {
    const Bytes room = left[kind] - sink.overdrawn[kind];
    sink.overdrawn[kind] = std::max(Bytes() - room, Bytes());
    return std::max(room, Bytes()) / rounds_.length();
  };
  const Rate downlinks = rate(0);
  const Rate statics = std::min(rate(1), downlinks);
  return sink.room = {downlinks - statics, statics, rate(2)};
}

}  // namespace heliostat
