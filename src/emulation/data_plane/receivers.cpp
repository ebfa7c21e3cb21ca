#include "emulation/data_plane/receivers.h"

#include <algorithm>
#include <iterator>

#include "emulation/data_plane/stream_tally.h"
#include "protocol/frame_batcher.h"

namespace heliostat {
namespace {

constexpr std::int64_t kRoundsOfLongestRoute = 1 << 14;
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

CapacityBook packet_book(const Site& site, HostId host) {
  const Fabric& fabric = site.fabric;
  const auto tors = site.layout.tors_of(host);
  CapacityBook book = book_of(fabric, tors.size(), fabric.fastest_packet_speed(), fabric.buffer);
  for (std::size_t index = 0; const TorId tor : tors)
    book.set_first_size(index++, fabric.packet_speed(tor) * Rounds(fabric).length());
  return book;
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

Receivers::Receivers(const Site& site, HostId host, Bytes piece, FrameOutlet& dispatcher, Ledger& ledger,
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
      at_relays_(2 * CapacityBook::kRounds),
      dropped_early_(2 * CapacityBook::kRounds),
      lost_by_spread_(2 * CapacityBook::kRounds),
      on_long_routes_(kRoundsOfLongestRoute),
      rotors_(rotor_book(site.fabric, dropped_.size())),
      statics_(static_book(site.fabric, dropped_.size(), piece)),
      downlinks_(rotors_ + statics_),
      packets_(packet_book(site, host)),
      servers_(server_book(site.fabric, dropped_.size())),
      relayed_(book_of(site.fabric, dropped_.size(), site.fabric.all_links(), Bytes())),
      to_servers_(site.fabric, dropped_.size(), timeline) {
  sink_of_.resize(dropped_.size());
  std::ranges::copy(site.layout.tors_of(host), std::back_inserter(spread_over_));
}

void Receivers::arrive(Time now, SpineKind kind, const ClockOffset& clock, Traffic& traffic) {
  now_ = now;
  round_ = rounds_.number_at(now);
  prefetch(traffic);
  for (DatedLosses* losses : {&at_relays_, &dropped_early_, &lost_by_spread_, &on_long_routes_})
    losses->forget_old(round_);
  for (const RouteNote& note : traffic.route_notes) take(note);
  for (const SpreadFrame& frame : traffic.spread_frames)
    spread_[{Rounds::number_of(frame.round, round_), kind}] += frame.bytes;
  for (const CircuitFrame& frame : traffic.circuit_frames) take(frame);
  for (const RotorFrame& frame : traffic.rotor_frames)
    kind == SpineKind::kPacket ? take_from_packets(frame.cargo) : take(frame);
  for (StaticFrame& frame : traffic.static_frames) take(std::move(frame));
  const auto skew_of = [&](Duration source_ahead, Time at) {
    return std::clamp(clock.offset_for(now, at - source_ahead), -kMostClockAhead, kMostClockAhead) -
           source_ahead;
  };
  for (const FlowNote& note : traffic.flow_notes) {
    if (!ours(note.dst, Bytes()) || is_dead(note.dst) || (notes_ && !notes_->is_first(now, note))) continue;
    const Duration skew = skew_of(note.clock_ahead, note.until);
    note_delay_ = std::max({note_delay(site_), note_delay_ - note_delay_ / 16,
                            std::min(now - (note.from + skew), FlowSink::kLatestNote)});
    sink(note.dst).flows.note(now, skew, note);
  }
  for (const CircuitNote& note : traffic.circuit_notes) {
    if (ours(note.dst, Bytes())) sink(note.dst).flows.note(now, skew_of(note.clock_ahead, note.at), note);
  }
}

void Receivers::paths_changed(Time now, const Paths& paths, bool awaits_links) {
  paths_ = &paths;
  any_dead_ = std::ranges::any_of(
      site_.dead_tors, [&](TorId tor) { return index_of(tor) < dropped_.size() && paths.is_dead(tor); });
  // A sender may know before this host that its racks have been brought in.
  if (const std::span own = paths.installed().between(first_, TorId(first_.value + dropped_.size()));
      !own.empty())
    spread_over_.assign(own.begin(), own.end());
  without_transit_.assign(dropped_.size(), std::nullopt);
  const Duration on_route =
      message_period(site_, SpineKind::kStatic) * 2 * (paths.static_hops() - 1000) / 1000;
  static_delay_ = std::min(note_delay(site_) + on_route, FlowSink::kLatestNote);
  for (std::size_t index = 0; index < dropped_.size(); ++index) {
    const Paths::Downlinks downlinks = paths.downlinks(TorId(first_.value + index));
    const auto resize = [&, round = rounds_.number_at(now)](CapacityBook& book, Rate rate) {
      const Bytes each_round = rate * rounds_.length();
      if (!awaits_links || each_round > book.size(index, round)) book.resize(index, round, each_round);
    };
    resize(rotors_, downlinks.rotors);
    resize(statics_, downlinks.statics);
    resize(packets_, downlinks.packet);
    resize(downlinks_, downlinks.rotors + downlinks.statics);
  }
}

void Receivers::lose(Time now, const RelayLoss& loss) {
  if (!ours(loss.dst, Bytes())) return;
  at_relays_.forget_old(rounds_.number_at(now));
  const std::int64_t round = rounds_.number_at(std::min(loss.at, now));
  at_relays_.add(loss.dst, round, loss.bytes - dropped_early_.take(loss.dst, round, loss.bytes));
}

void Receivers::hear(Time now, std::span<const TorRates> rates) {
  for (const TorRates& news : rates) {
    if (news.last_hops.value == 0 && !last_hops_.contains(news.tor)) continue;
    std::map<Time, Rate>& known = last_hops_[news.tor];
    if (known.empty() || known.rbegin()->second != Rate(news.last_hops)) {
      const Time from = std::min(news.from, now);
      known[known.empty() ? from : std::max(from, known.rbegin()->first)] = news.last_hops;
    }
    while (known.size() > 1 && std::next(known.begin())->first < now - 2 * FlowSink::kLatestNote)
      known.erase(known.begin());
    if (known.size() == 1 && known.begin()->second == Rate()) last_hops_.erase(news.tor);
  }
}

Time Receivers::advance(Time now, UplinkPorts::Stall stall) {
  const Time deal_at = deal_spread(now);
  return std::min({deal_at, to_servers_.advance(now), settle_flows(now, stall)});
}

Time Receivers::settle_flows(Time now, UplinkPorts::Stall stall) {
  if (settle_at_ > now) return settle_at_;
  settle_at_ = kNever;
  const Time until = now - std::max(note_delay_, static_delay_);
  for (auto& entry : sinks_) {
    Sink& sink = entry.second;
    if (!sink.busy) continue;
    sink.busy =
        sink.flows.settle(now, until, stall, [&](Time at) { return room_for_flows(entry.first, sink, at); });
    if (sink.busy) settle_at_ = now + rounds_.length();
  }
  std::erase_if(sinks_, [&](const auto& entry) {
    if (entry.second.flows.empty()) sink_of_[index_of(entry.first)] = nullptr;
    return entry.second.flows.empty();
  });
  return settle_at_;
}

// The streams of the present round have not been booked yet, so the last round's stand for them.
void Receivers::serve_flows_now(Time now, TorId tor, std::vector<FlowLeft>& left) {
  if (sink_of_[index_of(tor)] == nullptr) return;
  Sink& sink = *sink_of_[index_of(tor)];
  sink.flows.settle(now, now, {}, [&](Time at) {
    return room_for_flows(tor, sink, std::min(rounds_.number_at(at), rounds_.number_at(now) - 1));
  });
  sink.flows.list_unserved(left);
}

Queueing Receivers::queueing() const {
  Queueing queueing = of_flows_;
  queueing.add(servers_.waited() + packets_.waited(), rounds_.length());
  return queueing;
}

void Receivers::count_held(ByteCounter& held) const {
  for (const auto& [tor, sink] : sinks_) held += sink.flows.held();
  to_servers_.count_held(held);
  for (const auto& [round, bytes] : spread_) held += bytes;
}

bool Receivers::ours(TorId tor, Bytes bytes) {
  if (index_of(tor) < dropped_.size()) return true;
  ledger_.dropped[DropCause::kNoRoute] += bytes;
  return false;
}

Receivers::Sink& Receivers::sink(TorId tor) {
  settle_at_ = std::min(settle_at_, rounds_.start_of(round_ + 1));
  Sink*& found = sink_of_[index_of(tor)];
  if (found == nullptr)
    found = &sinks_.emplace(tor, Sink{{site_, tor, ledger_, timeline_, events_, of_flows_}}).first->second;
  found->busy = true;
  return *found;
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
  if (const CircuitTransit& transit = frame.transit; transit.exists()) {
    return take_over_circuits(frame.dst, {transit.dst, frame.rounds, transit.to_all, false, transit.src,
                                          frame.batch, frame.bytes, transit.receiver});
  }
  if (frame.of_flows > Bytes())
    sink(frame.dst).flows.hold(now_, {frame.src}, frame.batch, Path::kCircuit, frame.of_flows);
  if (Sink* found = sink_of_[index_of(frame.dst)]; found != nullptr && found->busy)
    found->flows.note_streams(frame);
  deliver(Path::kCircuit, {.dst = frame.dst, .rounds = frame.rounds, .bytes = frame.bytes - frame.of_flows});
}

// The link model has found room for these bytes on all their links, so only the servers can drop them.
void Receivers::take_over_circuits(TorId here, Cargo cargo) {
  if (here != cargo.receiver) return dispatcher_.relay(here, cargo);
  cargo.dst = here;
  if (!cargo.of_flows()) charge(here, relayed_, cargo);
  deliver(Path::kCircuitRelayed, cargo);
}

void Receivers::for_each_round(const Cargo& cargo, auto&& take) {
  cargo.rounds.divide(cargo.bytes, [&](Round label, Bytes bytes) {
    take(Rounds::number_of(label, round_), Cargo{.dst = cargo.dst, .rounds = {label}, .bytes = bytes});
  });
}

void Receivers::take(RotorFrame frame) {
  const Cargo& cargo = frame.cargo;
  if (!ours(frame.to, cargo.bytes)) return;
  // A first hop takes only slots that are spare, so it crowds nothing out of the downlinks.
  if (frame.to != cargo.dst) return dispatcher_.relay(frame);
  if (cargo.over_circuits()) return take_over_circuits(frame.to, cargo);
  const Path path = frame.relayed ? Path::kRotorRelayed : Path::kRotorDirect;
  if (cargo.of_flows()) return deliver(path, cargo);
  if (cargo.lost) return drop(path, frame.cargo, cargo.bytes);
  const std::int64_t first = Rounds::number_of(cargo.rounds.first, round_);
  const std::int64_t last = first + cargo.rounds.further_rounds();
  if (!at_relays_.any(cargo.dst, first, last) && !lost_by_spread_.any(cargo.dst, first, last))
    return take_from_rotors(path, cargo);
  for_each_round(cargo, [&](std::int64_t round, Cargo part) {
    drop(path, part, at_relays_.take(part.dst, round, part.bytes));
    take_from_rotors(path, part);
  });
}

void Receivers::take_from_rotors(Path path, Cargo cargo) {
  const Bytes before = cargo.bytes;
  if (const Bytes excess = charge(cargo.dst, rotors_, cargo); excess > Bytes()) {
    const std::int64_t round = Rounds::number_of(cargo.rounds.first, round_);
    drop(path, cargo, excess - lost_by_spread_.take(cargo.dst, round, excess));
  }
  drop(path, cargo, charge_downlinks(cargo));
  if (cargo.bytes < before) {
    for_each_round(
        {.dst = cargo.dst, .rounds = cargo.rounds, .bytes = before - cargo.bytes},
        [&](std::int64_t round, const Cargo& part) { dropped_early_.add(part.dst, round, part.bytes); });
  }
  deliver(path, cargo);
}

void Receivers::take(StaticFrame frame) {
  Cargo& cargo = frame.cargo;
  if (!ours(frame.to, cargo.bytes)) return;
  if (frame.to != cargo.dst) return dispatcher_.relay(std::move(frame));
  if (cargo.over_circuits()) return take_over_circuits(frame.to, cargo);
  if (frame.announced && !is_dead(cargo.dst)) {
    for_each_round(cargo, [&](std::int64_t round, Cargo part) {
      drop(Path::kStatic, part, on_long_routes_.take(part.dst, round, part.bytes));
      enter(Path::kStatic, part);
    });
    return;
  }
  squeeze(Path::kStatic, statics_, cargo);
  if (!cargo.of_flows()) drop(Path::kStatic, cargo, charge_downlinks(cargo));
  deliver(Path::kStatic, cargo);
}

void Receivers::take_from_packets(Cargo cargo) {
  if (!ours(cargo.dst, cargo.bytes)) return;
  if (cargo.over_circuits()) return take_over_circuits(cargo.dst, cargo);
  squeeze(Path::kPacket, packets_, cargo);
  deliver(Path::kPacket, cargo);
}

// The frame is charged now, and loses what finds no room when it comes.
void Receivers::take(const RouteNote& note) {
  Cargo fitting = note.cargo;
  if (!ours(fitting.dst, Bytes())) return;
  fitting.bytes -= charge(fitting.dst, statics_, fitting);
  fitting.bytes -= charge_downlinks(fitting);
  if (!servers_keep_up_) fitting.bytes -= charge(fitting.dst, servers_, fitting);
  for_each_round(
      {.dst = fitting.dst, .rounds = fitting.rounds, .bytes = note.cargo.bytes - fitting.bytes},
      [&](std::int64_t round, const Cargo& part) { on_long_routes_.add(part.dst, round, part.bytes); });
}

// Once a round, and before flows are given what is left.
Time Receivers::deal_spread(Time now) {
  if (spread_.empty()) return kNever;
  if (now < std::min(deal_at_, settle_at_)) return deal_at_;
  round_ = rounds_.number_at(now);
  for (const auto& [key, bytes] : std::exchange(spread_, {}))
    key.second == SpineKind::kPacket ? take_spread_from_packets(key.first, bytes)
                                     : take_spread(key.first, bytes);
  deal_at_ = now + rounds_.length();
  return kNever;
}

void Receivers::take_spread(std::int64_t round, Bytes bytes) {
  const Bytes each = bytes / std::ssize(spread_over_);
  Bytes rest = bytes;
  for (const TorId tor : spread_over_) {
    Cargo part{.dst = tor, .rounds = {Round(round)}, .bytes = each};
    const Bytes lost = at_relays_.take(tor, round, each);
    lost_by_spread_.add(tor, round, lost);
    drop(Path::kRotorDirect, part, lost);
    const Bytes excess = charge_downlinks(part);
    dropped_early_.add(tor, round, excess);
    drop(Path::kRotorDirect, part, excess);
    if (!servers_keep_up_ || is_dead(tor)) {
      deliver(Path::kRotorDirect, part);
      part.bytes = Bytes();
    }
    rest -= each - part.bytes;
  }
  timeline_.deliver(round, Path::kRotorDirect, rest);
}

void Receivers::take_spread_from_packets(std::int64_t round, Bytes bytes) {
  for (Bytes rounding; const TorId tor : spread_over_) {
    take_from_packets(
        {.dst = tor, .rounds = {Round(round)}, .bytes = (bytes + rounding) / std::ssize(spread_over_)});
    rounding += Bytes(1);
  }
}

// In a small fabric the link model has had the sources keep back what is too much for a ToR. Spread frames
// do not show for which, so there the book only tells what is left for flows.
Bytes Receivers::charge_downlinks(const Cargo& cargo) {
  const Bytes excess = charge(cargo.dst, downlinks_, cargo);
  return site_.fabric.tors > kMostExactTors ? excess : Bytes();
}

void Receivers::squeeze(Path path, CapacityBook& book, Cargo& cargo) {
  if (!cargo.of_flows()) drop(path, cargo, cargo.lost ? cargo.bytes : charge(cargo.dst, book, cargo));
}

Bytes Receivers::charge(TorId tor, CapacityBook& book, const Cargo& cargo) {
  ++work_;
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

void Receivers::drop(Path path, Cargo& cargo, Bytes bytes) {
  if (bytes == Bytes()) return;
  cargo.bytes -= bytes;
  book_loss(site_, path, cargo, bytes, round_);
  dropped_[index_of(cargo.dst)] += bytes;
  ledger_.dropped[is_dead(cargo.dst) ? DropCause::kTorDown : DropCause::kBufferOverflow] += bytes;
}

void Receivers::deliver(Path path, Cargo cargo) {
  if (is_dead(cargo.dst)) return drop(path, cargo, cargo.bytes);
  if (cargo.of_flows()) {
    sink(cargo.dst).flows.hold(now_, {cargo.src, cargo.to_all}, cargo.batch, path, cargo.bytes);
    return;
  }
  if (!servers_keep_up_) squeeze(path, servers_, cargo);
  enter(path, cargo);
}

void Receivers::enter(Path path, const Cargo& cargo) {
  cargo.rounds.divide(cargo.bytes, [&](Round label, Bytes part) {
    const std::int64_t round = Rounds::number_of(label, round_);
    if (servers_keep_up_) return timeline_.deliver(round, path, part);
    to_servers_.deliver(index_of(cargo.dst), round, round_, path, part);
  });
}

FlowSink::Room Receivers::room_for_flows(TorId tor, Sink& sink, Time at) const {
  FlowSink::Room room = room_for_flows(tor, sink, rounds_.number_at(at));
  const auto known = last_hops_.find(tor);
  if (known == last_hops_.end()) return room;
  const auto next = known->second.upper_bound(at);
  if (next != known->second.begin()) room.last_hops = std::prev(next)->second;
  if (next != known->second.end()) room.until = next->first;
  return room;
}

// A link from a ToR that relays for nobody is of use only to that ToR's own flows.
Paths::Downlinks Receivers::closed_to_flows(TorId tor, const Sink& sink) const {
  if (paths_ == nullptr) return {};
  std::optional<Paths::Downlinks>& closed = without_transit_[index_of(tor)];
  if (!closed) closed = paths_->downlinks_without_transit(tor);
  if (closed->rotors + closed->statics == Rate()) return {};
  Paths::Downlinks used;
  sink.flows.for_each_source([&](TorId src) {
    if (paths_->outages().drains.has({.tor = src})) used.add(paths_->downlinks_from(src, tor));
  });
  return {closed->rotors - used.rotors, closed->statics - used.statics};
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
  Taken left{downlinks_.size(index, round), statics_.size(index, round), servers_.size(index, round),
             packets_.size(index, round)};
  for (std::int64_t past = std::max(sink.first_round, round - Sink::kRounds + 1); past <= round; ++past) {
    const Taken taken{downlinks_.used(index, past), statics_.used(index, past), servers_.used(index, past),
                      packets_.used(index, past), relayed_.used(index, past)};
    for (std::size_t kind = 0; kind < taken.size(); ++kind)
      left[kind] -= std::max(taken[kind] - std::exchange(counted_in(past)[kind], taken[kind]), Bytes());
  }
  const auto rate = [&](std::size_t kind) {
    const Bytes room = left[kind] - sink.overdrawn[kind];
    sink.overdrawn[kind] = std::max(Bytes() - room, Bytes());
    return std::max(room, Bytes()) / rounds_.length();
  };
  const Paths::Downlinks closed = closed_to_flows(tor, sink);
  const Rate downlinks = std::max(rate(0) - closed.rotors - closed.statics, Rate());
  const Rate statics = std::clamp(rate(1) - closed.statics, Rate(), downlinks);
  sink.room = {downlinks - statics, statics, rate(2), rate(3)};
  sink.room.relayed_streams = (Bytes() - left.back()) / rounds_.length();
  return sink.room;
}

}  // namespace heliostat
