// How a sink serves its flows during a slice of time in which every rate is constant.
#include <algorithm>
#include <bit>

#include "emulation/data_plane/flow_sink.h"
#include "emulation/data_plane/rotor_wait.h"
#include "fabric/server_link.h"

namespace heliostat {
namespace {

// Changes that come closer together than this for each group are taken together, which bounds the work.
constexpr Duration kLeastSliceForGroup = 250ns;
// Where there are many groups, so are changes within this part of the age of the newest flow.
constexpr std::size_t kManyGroups = 16;
constexpr std::int64_t kSlicesInAge = 128;
// A source that is no further ahead of its receiver has chosen the paths that it would have had to.
constexpr Duration kSlightLag = 500us;

struct Claim {
  Bytes* bytes = nullptr;
  std::int64_t weight = 1;
  std::pair<Bytes, std::size_t> rank;
};

// Cuts the claims down to `pool`, max-min fairly by their weights. Reorders them.
void share_fairly(std::span<Claim> claims, Bytes pool) {
  Bytes all;
  std::int64_t weights = 0;
  for (const Claim& claim : claims) {
    all += *claim.bytes;
    weights += claim.weight;
  }
  if (all <= pool) return;
  for (std::size_t index = 0; Claim & claim : claims)
    claim.rank = {claim.weight == 1 ? *claim.bytes : *claim.bytes / claim.weight, index++};
  if (!std::ranges::is_sorted(claims, {}, &Claim::rank)) std::ranges::sort(claims, {}, &Claim::rank);
  for (const Claim& claim : claims) {
    *claim.bytes = std::min(*claim.bytes, Bytes(mul_div(pool.value, claim.weight, weights)));
    pool -= *claim.bytes;
    weights -= claim.weight;
  }
}

Bytes scaled(Bytes bytes, Duration part, Duration whole) {
  return Bytes(mul_div(bytes.value, part.count(), whole.count()));
}

// Flows yield to a relay only once a slot's worth waits there.
Bytes queued_for_full_receiver(const Fabric& fabric, TorId tor) {
  const auto rotors = static_cast<std::int64_t>(std::min(fabric.rotors.spines, fabric.tors - 1));
  const auto statics = static_cast<std::int64_t>(fabric.statics.spines);
  return fabric.tors > 2 ? (fabric.rotor_link() * rotors + fabric.link * statics + fabric.packet_speed(tor)) *
                               fabric.rotors.slot
                         : Bytes();
}

Duration time_for(Bytes part, Bytes whole, Duration span) {
  return Duration(mul_div(span.count(), part.value, std::max<std::int64_t>(whole.value, 1)));
}

}  // namespace

// A backlog asks for enough to be gone in the shortest slice, so that what it gets is a rate.
void FlowSink::serve_slice(Time latest_end, const Room& room) {
  std::size_t groups = 0;
  for (const Pair* pair : active_) groups += pair->groups.size();
  const Duration by_age =
      groups < kManyGroups || newest_begins_ == kLongAgo ? 0s : (clock_ - newest_begins_) / kSlicesInAge;
  const Duration shortest = std::min(
      std::max(kLeastSliceForGroup * static_cast<std::int64_t>(groups), by_age), latest_end - clock_);
  const Time next_turn = turns_.empty() ? kNever : turns_.top().first;
  const Duration planned = std::max(std::min(next_turn, latest_end) - clock_, shortest);
  const Bytes most = (fabric_.servers * planned) + Bytes(1);

  parts_.clear();
  parts_.reserve(groups);
  shares_.clear();
  endings_.clear();
  for (Pair* pair : active_) {
    for (auto& [servers, group] : pair->groups) {
      const Bytes sent = group.sent_until(clock_ + planned);
      const Bytes wanted = sent + scaled(std::min(group.backlog(), most), planned, shortest);
      // A flow to all ToRs is for no one server.
      parts_.push_back({&group, pair->to_all ? ServerEnds() : servers, sent, std::min(wanted, most)});
    }
    shares_.push_back({pair, std::span(parts_).last(pair->groups.size())});
  }
  share_server_links(planned);
  share_downlinks(planned, room);
  const Duration span = std::clamp(until_a_change(planned), shortest, planned);
  for (const PairPart& share : shares_) carry_out(share, planned, span, room);
  if (downlinks_full_) queueing_.add(queued_for_full_receiver(fabric_, tor_), span);
  if (next_turn < clock_ + span) space_endings(span, room);
  for (const Ending& ending : endings_) {
    const auto flow = ending.pair->flows.find(ending.id);
    if (flow == ending.pair->flows.end()) continue;
    flow->second.served_at = ending.at == kLongAgo ? kLongAgo : ending.at - ending.pair->skew;
    finish_if_done(*ending.pair, ending.id, flow->second);
  }
  clock_ += span;
}

void FlowSink::share_server_links(Duration span) {
  std::vector<Part*> named;
  for (Part& part : parts_) {
    if (part.servers.named()) named.push_back(&part);
  }
  const auto server = [](const Part* part) { return part->servers.dst; };
  std::ranges::stable_sort(named, {}, server);
  std::vector<Claim> claims;
  for (std::size_t index = 0; index < named.size(); ++index) {
    Part& part = *named[index];
    claims.push_back({&part.given, part.group->flows()});
    if (index + 1 < named.size() && server(named[index + 1]) == server(&part)) continue;
    share_fairly(claims, (server_link(fabric_, part.servers) * span) + Bytes(1));
    claims.clear();
  }
}

// Flows never get nothing, or bytes that came before the ToR's links failed would be held for ever.
void FlowSink::share_downlinks(Duration span, const Room& room) {
  const auto pool = [&](Rate rate) { return (std::max(rate, fabric_.link / 100) * span) + Bytes(1); };
  boost::container::small_vector<Claim, 8> claims;
  Bytes on_circuits;
  claims.reserve(shares_.size());
  for (PairPart& share : shares_) {
    for (const Part& part : share.parts) share.given += part.given;
    const Rate circuits =
        std::max((share.pair->circuit_rate * share.pair->lit) - share.pair->streams, Rate());
    share.on_circuits = std::min(share.given, circuits * span);
    share.given -= share.on_circuits;
    on_circuits += share.on_circuits;
    claims.push_back({&share.given});
  }
  const auto sources =
      std::ranges::count_if(shares_, [](const PairPart& share) { return share.given > Bytes(); });
  const Rate own = on_circuits / span;
  const Rate shared = room.downlinks() + std::max(room.last_hops - own, Rate()) - room.relayed_streams;
  share_fairly({claims.data(), claims.size()}, pool(shared));
  for (PairPart& share : shares_) share.given += share.on_circuits;
  share_fairly({claims.data(), claims.size()},
               pool(shared < Rate() ? std::min(room.servers, own + shared) : room.servers));
  off_circuits_ = Rate();
  for (PairPart& share : shares_) {
    share.on_circuits = std::min(share.on_circuits, share.given);
    off_circuits_ += (share.given - share.on_circuits) / span;
    claims.clear();
    Bytes asked;
    for (Part& part : share.parts) {
      asked += part.given;
      claims.push_back({&part.given, part.group->flows()});
    }
    share.crowded = share.given < asked;
    share.parts.size() == 1 ? void(share.parts.front().given = std::min(asked, share.given))
                            : share_fairly({claims.data(), claims.size()}, share.given);
  }
  downlinks_full_ = sources > 1 && off_circuits_ > Rate() && off_circuits_ >= room.downlinks() * 98 / 100;
}

// Until a flow ends or a backlog is gone. The turns tell of those that end as their sources do.
Duration FlowSink::until_a_change(Duration span) const {
  Duration first = span;
  for (const Part& part : parts_) {
    if (part.keeps_up()) continue;
    if (const Bytes needed = part.group->until_next_end(); needed < part.given)
      first = std::min(first, time_for(needed, part.given, span) + 1ns);
    if (const Bytes backlog = part.group->backlog(); backlog < part.given - part.sent)
      first = std::min(first, time_for(backlog, part.given - part.sent, span) + 1ns);
  }
  return first;
}

void FlowSink::carry_out(const PairPart& share, Duration planned, Duration span, const Room& room) {
  Pair& pair = *share.pair;
  Bytes served;
  std::int64_t ended = 0;
  bool behind = false;
  for (const Part& part : share.parts) {
    const bool keeps_up = part.keeps_up();
    pass_marks(pair, *part.group, clock_ + span);
    part.group->move_to(clock_ + span);
    Bytes before;
    const auto done = [&](FlowId id, Bytes so_far) {
      const Bytes bytes = so_far - std::exchange(before, so_far);
      if (!pair.flows.contains(id)) return;
      ++ended;
      endings_.push_back(
          {&pair, part.servers, id, bytes,
           keeps_up ? kLongAgo : clock_ + std::min(time_for(so_far, part.given, planned), span)});
    };
    served += part.group->serve(keeps_up ? part.group->backlog() : scaled(part.given, span, planned), done);
    const bool in_step = !downlinks_full_ && part.sent > Bytes() && part.sent < part.given * 5 / 4 &&
                         part.group->backlog() <= scaled(part.given, kSlightLag, planned);
    behind |= !keeps_up && !in_step;
  }
  const Bytes on_circuits(
      mul_div(served.value, share.on_circuits.value, std::max<std::int64_t>(share.given.value, 1)));
  pair.arrivals.date(Rounds(fabric_).number_at(clock_), served, on_circuits, behind);
  if (behind) {
    count_late(share, served - on_circuits, ended, span, room);
  } else {
    pair.arrivals.served(served - on_circuits);
  }
}

// A slice that takes several changes together knows only that its bytes fit into the whole of it. Flows that
// end close together in it must still pass the ToR's links one after another.
void FlowSink::space_endings(Duration span, const Room& room) {
  for (Ending& ending : endings_) {
    const auto flow = ending.pair->flows.find(ending.id);
    if (flow != ending.pair->flows.end() && flow->second.sent_at)
      ending.at = std::max(ending.at, std::min(*flow->second.sent_at + ending.pair->skew, clock_ + span));
  }
  std::ranges::stable_sort(endings_, {}, &Ending::at);
  Time tor_free_at = clock_;
  std::map<std::uint16_t, Time> server_free_at;
  for (Ending& ending : endings_) {
    const Time began = std::max(clock_, ending.id.began + ending.pair->skew);
    const auto pass = [&](Time& free_at, Rate rate) {
      const Duration needed = (ending.bytes / std::max(rate, fabric_.link / 100)) + 1ns;
      free_at = std::min(std::max(free_at, began) + needed, clock_ + span);
      ending.at = std::max(ending.at, free_at);
    };
    const Rate circuits = ending.pair->circuit_rate * ending.pair->lit;
    pass(tor_free_at, std::min(room.downlinks() + std::max(circuits, room.last_hops), room.servers));
    if (ending.servers.named())
      pass(server_free_at[ending.servers.dst], server_link(fabric_, ending.servers));
  }
}

// A source that is held back sends evenly. That takes the static spines while the rotors are dark, or full.
// On the rotors, relayed bytes take the place of direct ones. A flow's last slot's worth waits for the
// rotors.
void FlowSink::count_late(const PairPart& share, Bytes rest, std::int64_t flows_ended, Duration span,
                          const Room& room) const {
  PairArrivals& arrivals = share.pair->arrivals;
  if (room.rotors + room.statics == Rate()) return arrivals.served(rest);
  const Rate all = std::clamp(off_circuits_, Rate(1), room.rotors + room.statics);
  if (const Rate beyond = std::min(off_circuits_ - all - room.packet, room.last_hops); beyond > Rate()) {
    const Bytes relayed(mul_div(rest.value, beyond.value, off_circuits_.value));
    arrivals.served_late(Path::kCircuitRelayed, relayed);
    rest -= relayed;
  }
  if (const Rate beyond = std::min(off_circuits_ - all, room.packet); beyond > Rate()) {
    const Bytes on_packets(mul_div(rest.value, beyond.value, (all + beyond).value));
    arrivals.served_late(Path::kPacket, on_packets);
    rest -= on_packets;
  }
  const auto part = [&](Bytes bytes, Rate rate) {
    return Bytes(mul_div(bytes.value, rate.value, all.value));
  };
  const Rate beyond_rotors = std::max(all - room.rotors, Rate());
  const Bytes in_dark = while_rotors_are_dark(fabric_, part(rest, std::min(all, room.statics)));

  const auto slots = static_cast<std::int64_t>(site_.topology.rotor_slots());
  const Rate of_others = std::max(all - (rest / span), Rate());
  const Rate spare = std::max(room.rotors - of_others, Rate());
  const Rate own_links = spare * share.pair->rotor_slots /
                         std::max<std::int64_t>(slots * static_cast<std::int64_t>(fabric_.rotors.spines), 1);
  // What the ToR holds back waits at the source, and takes any uplink. What a server holds back does not.
  const Bytes may_go_direct =
      share.crowded ? (rest - in_dark) * std::min(share.pair->rotor_slots, slots) / slots : rest;
  const Bytes direct = std::min(may_go_direct, own_links * span);
  const Bytes on_statics = std::min(std::max(in_dark, part(rest, beyond_rotors)), rest - direct);
  arrivals.served_late(Path::kRotorDirect, direct);
  arrivals.served_late(Path::kStatic, on_statics);
  arrivals.served_late(fabric_.tors == 2 ? Path::kRotorDirect : Path::kRotorRelayed,
                       rest - direct - on_statics);
  if (room.rotors > Rate() && fabric_.tors > 2)
    arrivals.keep_to_rotors(part(fabric_.rotor_link() * fabric_.rotors.slot, beyond_rotors) * flows_ended);
}

}  // namespace heliostat
