#include "emulation/packet/servers.h"

#include "fabric/server_link.h"

namespace heliostat::packet {

using std::chrono::round;

Servers::Servers(const Fabric& fabric, EventQueue& events)
    : fabric_(fabric), events_(events), network_(fabric, events, *this) {
  for (const TorId tor : id_range<TorId>(0, fabric.tors)) {
    racks_.push_back({.unsent = IdVector<TorId, std::deque<Unsent>>(fabric.tors),
                      .streams = WaitingStreams(fabric),
                      .grants = Grants(fabric, tor)});
  }
}

Outcome Servers::outcome() && {
  const Bytes delivered = total(outcome_.delivered);
  if (delivered > Bytes()) {
    outcome_.mean_delay = round<Duration>(Picos(static_cast<std::int64_t>(byte_picos_ / delivered.value)));
  }
  outcome_.peak_buffer = network_.peak_buffer();
  return std::move(outcome_);
}

void Servers::start(const TraceRow& row) {
  ++rows_started_;
  if (row.duration > 0ns) {
    start_stream(row);
  } else {
    start_flow(row);
  }
}

void Servers::start_stream(const TraceRow& row) {
  if (ended_streams_.empty()) {
    ended_streams_.push_back(streams_.size());
    streams_.emplace_back();
  }
  const std::size_t subject = ended_streams_.back();
  ended_streams_.pop_back();
  streams_[subject] = {
      .row = row, .lead = Bytes(random_.below(fabric_.data_plane.packet.value)), .turn = rows_started_};
  schedule_stream(subject);
}

// A packet is there once its last byte is, less a lead that is drawn for each stream. Streams of equal rates
// that start together would otherwise bring their packets at the same instants, and each keep to a few
// uplinks.
void Servers::schedule_stream(std::size_t subject) {
  const auto& [row, sent, lead, turn] = streams_[subject];
  const Bytes due =
      sent + fabric_.data_plane.packet < row.bytes ? sent + fabric_.data_plane.packet - lead : row.bytes;
  const Picos since_start(mul_div(Picos(row.duration).count(), due.value, row.bytes.value));
  events_.add(row.start + since_start, EventKind::kStreamPacket, subject);
}

void Servers::send_stream_packet(std::size_t subject) {
  auto& [row, sent, lead, turn] = streams_[subject];
  const bool spread = row.dst == kAllTors;
  const Packet packet =
      accept(row.src, spread ? installed_.other(row.src, turn++) : row.dst, row.bytes - sent);
  sent += packet.bytes();
  send_up(row.src, packet, spread);
  if (sent < row.bytes) {
    schedule_stream(subject);
  } else {
    ended_streams_.push_back(subject);
  }
}

void Servers::send_up(TorId src, const Packet& packet, bool spread) {
  if (fabric_.servers_keep_up()) return network_.accept(src, packet, spread);
  WaitingStreams& streams = racks_[src].streams;
  streams.add({packet, spread});
  while (const std::optional<Packet> pushed_out = streams.shed()) dropped(*pushed_out);
  pull_flows(src);
}

void Servers::start_flow(const TraceRow& row) {
  const auto flow = static_cast<std::uint32_t>(flows_.size());
  flows_.push_back({row, row.bytes, row.bytes, rows_started_});
  if (row.servers.named()) return queue_for_server_links(flow);
  if (row.dst != kAllTors) return hold(row.src, row.dst, {flow, row.bytes});
  const std::int64_t others = installed_.others(row.src);
  for (std::int64_t turn = 0; turn < std::min(others, row.bytes.value); ++turn) {
    hold(row.src, installed_.other(row.src, rows_started_ + turn),
         {flow, (row.bytes + Bytes(others - 1 - turn)) / others});
  }
}

// A flow has one packet at a time in the queue of each link, so the flows of a server take turns.
void Servers::queue_for_server_links(std::uint32_t flow) {
  const TraceRow& row = flows_[flow].row;
  const Picos needed = time_to_send(std::min(flows_[flow].at_server, fabric_.data_plane.packet),
                                    server_link(fabric_, row.servers));
  const auto take = [&](Picos& until) { return until = std::max(until, events_.now()) + needed; };
  Picos done = take(racks_[row.src].sending_until[row.servers.src]);
  if (row.dst != kAllTors) done = std::max(done, take(racks_[row.dst].receiving_until[row.servers.dst]));
  events_.add(done, EventKind::kServerPacket, flow);
}

void Servers::leave_server(std::uint32_t flow) {
  auto& [row, undelivered, at_server, first_turn] = flows_[flow];
  const Bytes bytes = std::min(at_server, fabric_.data_plane.packet);
  const std::uint64_t turn = first_turn + at_server / fabric_.data_plane.packet;
  at_server -= bytes;
  hold(row.src, row.dst == kAllTors ? installed_.other(row.src, turn) : row.dst, {flow, bytes});
  if (at_server > Bytes()) queue_for_server_links(flow);
}

void Servers::hold(TorId src, TorId dst, Unsent unsent) {
  racks_[src].unsent[dst].push_back(unsent);
  network_.expect_flows(src, dst, unsent.bytes);
  racks_[dst].grants.set_waiting(src, true);
  if (!std::exchange(racks_[dst].granting, true))
    events_.add(events_.now(), EventKind::kGrantsDue, dst.value);
}

void Servers::deal_grants(TorId dst) {
  Rack& rack = racks_[dst];
  rack.granting = !rack.grants.sources().empty();
  if (!rack.granting) return;
  const auto circuits = [&](TorId src) {
    return fabric_.circuit_rate(src, dst) * network_.tor(src).circuits_to(dst);
  };
  rack.grants.deal(network_.last_hops_into(dst), circuits, [&](TorId src) {
    if (!network_.tor(src).grant(dst)) return false;
    pull_flows(src);
    return true;
  });
  events_.add(events_.now() + time_to_send(fabric_.data_plane.packet, fabric_.link), EventKind::kGrantsDue,
              dst.value);
}

void Servers::pull_flows(TorId src) {
  if (!std::exchange(racks_[src].sending, true))
    events_.add(events_.now(), EventKind::kServersReady, src.value);
}

void Servers::send_server_packet(TorId src) {
  if (const auto waiting = racks_[src].streams.next()) {
    const auto [packet, spread] = *waiting;
    events_.add(events_.now() + time_to_send(packet.bytes(), fabric_.servers), EventKind::kServersReady,
                src.value);
    return network_.accept(src, packet, spread);
  }
  const std::optional<TorId> dst = network_.tor(src).next_flow_to_pull();
  racks_[src].sending = dst.has_value();
  if (!dst) return;
  std::deque<Unsent>& turns = racks_[src].unsent[*dst];
  const Unsent unsent = turns.front();
  turns.pop_front();
  Packet packet = accept(src, *dst, unsent.bytes);
  packet.flow = unsent.flow;
  packet.accepted = Picos::max();
  if (packet.bytes() < unsent.bytes) turns.push_back({unsent.flow, unsent.bytes - packet.bytes()});
  if (turns.empty()) racks_[*dst].grants.set_waiting(src, false);
  events_.add(events_.now() + time_to_send(packet.bytes(), fabric_.servers), EventKind::kServersReady,
              src.value);
  network_.accept(src, packet, false);
}

Packet Servers::accept(TorId src, TorId dst, Bytes unsent) {
  const Bytes bytes = std::min(unsent, fabric_.data_plane.packet);
  outcome_.accepted += bytes;
  return {.accepted = events_.now(), .src = src, .dst = dst, .size = static_cast<std::uint32_t>(bytes.value)};
}

void Servers::delivered(const Packet& packet) {
  const Picos delay = events_.now() - packet.accepted;
  ++outcome_.packets;
  outcome_.delivered[packet.crossed ? Path::kCircuitRelayed : packet.path] += packet.bytes();

  outcome_.longest_delay = std::max(outcome_.longest_delay, round<Duration>(delay));
  byte_picos_ += static_cast<__int128>(delay.count()) * packet.size;
  if (!packet.of_flow()) return racks_[packet.dst].grants.charge(packet);
  auto& [row, undelivered, at_server, first_turn] = flows_[packet.flow];
  undelivered -= packet.bytes();
  if (undelivered > Bytes()) return;
  outcome_.flows.push_back({row.line, row.bytes, round<Duration>(events_.now() - row.start)});
}

void Servers::dropped(const Packet& packet) {
  ++outcome_.packets;
  if (packet.of_flow()) {
    outcome_.accepted -= packet.bytes();
    outcome_.resent += packet.bytes();
    hold(packet.src, packet.dst, {packet.flow, packet.bytes()});
  } else {
    outcome_.dropped[DropCause::kBufferOverflow] += packet.bytes();
  }
}

}  // namespace heliostat::packet
