// How a sender serves its queues during a step.
#include <algorithm>

#include "emulation/data_plane/rotor_wait.h"
#include "emulation/data_plane/sender.h"
#include "emulation/data_plane/uplink_use.h"

namespace heliostat {

std::size_t Sender::serve(Time start, Time end) {
  change_ports(start);
  open_queues(start, end);
  std::size_t work = queues_.size() / 4;
  Duration shortest = 20ns;
  for (Time at = start; at < end; work += 1 + context_.open.size()) {
    change_ports(at);
    const auto [rates, rates_end, answered] = context_.links.at(index_, at);
    context_.rates = rates;
    context_.answered = answered;
    Slice slice{at, std::min({ports_.next_change(), begin_flows(start, at), rates_end, end}) - at, end - at};
    plan(slice);
    const Duration span = std::max(std::min(until_flows_end(slice), until_backlog_clears(slice)), shortest);
    const bool cut = span < slice.span;
    if (cut || !context_.sends_for.empty()) {
      slice.span = std::min(slice.span, span);
      plan(slice);
    }
    const std::size_t flows_before = flows_;
    carry_out(slice);
    context_.sends_for.clear();
    if (cut && flows_ == flows_before) shortest *= 2;  // Rounding must not keep a remnant alive.
    at = slice.end();
  }
  return work;
}

void Sender::change_ports(Time at) {
  while (ports_.next_change() <= at) {
    const CircuitPorts::Change change = ports_.changes().front();
    SendQueue* losing = find_queue(change.from);
    if (losing != nullptr) {
      send_circuit_frames(*losing, ports_.usable_to(change.from) & PortSet::only(change.port),
                          std::max(at, clock_));
    }
    ports_.make_next_change();
    for (SendQueue* queue : {losing, find_queue(change.to)}) {
      if (queue == nullptr) continue;
      if (queue->flows) mark_progress(*queue, at);
      link_circuits(*queue);
    }
  }
}

// Of the queue's circuits together. They have none in time that an earlier step has covered.
Bytes Sender::circuit_capacity(const SendQueue& queue, Time start, Time end) const {
  return Rate(queue.circuit_rate) * std::max(end - std::max(start, clock_), 0ns) * queue.circuits;
}

// A queue that its circuits carry whole affects no other, and is done with here. Which do is close to random,
// so the loop does not branch on it. Flows, and streams that are too much for the servers, open all queues.
void Sender::open_queues(Time start, Time end) {
  for (const CircuitPorts::Change& change :
       ports_.next_change() < end ? ports_.changes() : std::span<const CircuitPorts::Change>()) {
    if (SendQueue* queue = find_queue(change.from)) queue->loses_circuit = true;
  }
  if (const Fabric& fabric = context_.site.fabric; !fabric.servers_keep_up()) {
    Bytes streams = queued_;
    for (const SendQueue& queue : queues_) streams += queue.incoming;
    beyond_servers_ = streams > fabric.servers * (end - start);
  }
  const auto open_all = static_cast<std::int64_t>(flows_) | std::int64_t{beyond_servers_};
  std::vector<SendQueue*>& open = context_.open;
  open.resize(queues_.size());
  std::size_t opened = 0;
  Bytes closed;
  for (SendQueue& queue : queues_) {
    const std::int64_t unfit = std::max(queue.incoming - circuit_capacity(queue, start, end), Bytes()).value;
    const bool opens = (unfit | queue.queued.value | open_all |
                        std::int64_t{std::exchange(queue.loses_circuit, false)}) != 0;
    const Bytes carried = queue.incoming * std::int64_t{!opens};
    queue.active = queue.incoming > Bytes();
    queue.incoming -= carried;
    closed += carried;
    queue.unframed[Path::kCircuit] += carried;
    open[opened] = &queue;
    opened += std::size_t{opens};
  }
  context_.on_circuits_alone = closed / std::max(end - start, 1ns);
  open.resize(opened);
  context_.allotments.resize(opened);
  for (const SendQueue* queue : open) queue->prefetch_tally();
}

UplinkBudget Sender::budget(Duration span) const {
  UplinkBudget links = uplink_budget(context_.site.fabric, uplinks_, *context_.rates, span);
  if (context_.answered) return links;
  const TransitGuess::Parts own = context_.guess.own_parts(context_.paths.static_hops());
  links.statics = uplinks_.statics * own.statics / TransitGuess::kWhole * span;
  links.relayed_thousandths = own.relayed;
  return links;
}

// Flows ask for all that the servers could bring, so that what they get is a rate, whatever their size.
// Streams that are too much for the servers wait in the buffer, as they do at a receiver.
void Sender::plan(const Slice& slice) {
  const auto waiting = [&](const SendQueue& queue) { return queue.queued + slice.part_of(queue.incoming); };
  Bytes level;
  if (beyond_servers_) {
    std::vector<Bytes> amounts(queues_.size());
    std::ranges::transform(queues_, amounts.begin(), waiting);
    level = queue_level(std::move(amounts), context_.site.fabric.servers * slice.span);
  }
  auto allotment = context_.allotments.begin();
  std::span shares = context_.rates->shares;
  for (const SendQueue* queue : context_.open) {
    const Bytes streams = beyond_servers_ ? cut_to(level, *queue, waiting(*queue)) : waiting(*queue);
    Bytes wanted = streams;
    if (queue->flows) wanted += queue->flows->offer(slice.span);
    Bytes carried = std::min(wanted, circuit_capacity(*queue, slice.start, slice.end()));
    if (const Time end = end_for(*queue, slice); end < slice.end()) {
      wanted = queue->flows->waiting();
      carried = std::min(wanted, circuit_capacity(*queue, slice.start, end));
    }
    while (!shares.empty() && shares.front().dst < queue->dst) shares = shares.subspan(1);
    *allotment = {.unserved = wanted - carried,
                  .rotor_slots = queue->rotor_slots,
                  .static_links = queue->static_links,
                  .spread = queue->dst == kAllTors,
                  .share = !shares.empty() && shares.front().dst == queue->dst ? shares.data() : nullptr,
                  .sent = {{carried}},
                  .streams = streams};
    ++allotment;
  }
  UplinkBudget links = budget(slice.span);
  if (!context_.rates->routes.empty()) links.lent_thousandths = room_for_first_hops(slice);
  allot(context_.allotments, links);
  if (flows_ > 0 && limit_to_servers(slice)) allot_again_for_streams(context_.allotments, links);
  for (std::size_t index = 0; beyond_servers_ && index < queues_.size(); ++index)
    context_.allotments[index].unserved += waiting(queues_[index]) - context_.allotments[index].streams;
  if (flows_ > 0) bridge_dark_time(slice.span);
}

// In thousandths of what the link model has placed. It knows only roughly when a pair's flows or backlog
// leave their circuits.
std::int64_t Sender::room_for_first_hops(const Slice& slice) const {
  const TorRates& rates = *context_.rates;
  Rate placed;
  for (const PairShare& share : rates.shares) {
    if (share.over_circuits.value == 0) continue;
    const auto routes = std::ranges::equal_range(rates.routes, share.dst, {}, &CircuitRoute::dst);
    const std::int64_t first_hops =
        std::ssize(routes) - std::ranges::count(routes, tor_, &CircuitRoute::first);
    if (first_hops > 0) placed += Rate(share.over_circuits) * first_hops / std::ssize(routes);
  }
  Rate room = ports_.lit_rate() - context_.on_circuits_alone;
  for (const Allotment& allotment : context_.allotments) {
    if (const Bytes own = allotment.sent[Path::kCircuit]; own > Bytes()) room -= own / slice.span;
  }
  room = std::max(room, Rate());
  return room + (room / 100) >= placed ? 1000 : room * 1000 / placed;
}

// Flows get what the links from the servers have left after the traffic that cannot wait. Returns
// whether that is less than their paths would take.
bool Sender::limit_to_servers(const Slice& slice) {
  Bytes room = context_.site.fabric.servers * slice.span;
  Bytes pulled;
  const auto pull = [](const Allotment& each) {
    return std::max(on_all_paths(each.sent) - each.streams, Bytes());
  };
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    const Allotment& allotment = context_.allotments[index];
    const Bytes sent = on_all_paths(allotment.sent);
    room -= std::max(slice.part_of(queues_[index].incoming), std::min(sent, allotment.streams));
    pulled += pull(allotment);
  }
  if (pulled <= room) return false;
  std::vector<Bytes> pulls(queues_.size());
  std::ranges::transform(context_.allotments, pulls.begin(), pull);
  const Bytes level = fair_level(pulls, std::max(room, Bytes()));
  for (Allotment& allotment : context_.allotments)
    take_dearest(allotment.sent, std::max(pull(allotment) - level, Bytes()));
  return true;
}

// Flows that the rotors could carry in the mean still take the static spines while the rotors are dark, if
// more waits than their own slots hold. A whole rack's flow has all its bytes waiting. Those of named servers
// come at their links' pace, and wait only if they overflow.
void Sender::bridge_dark_time(Duration span) {
  const Fabric& fabric = context_.site.fabric;
  const UplinkBudget links = budget(span);
  Bytes room = while_rotors_are_dark(fabric, links.statics);
  for (const Allotment& allotment : context_.allotments) room -= allotment.sent[Path::kStatic];
  for (std::size_t index = 0; room > Bytes() && index < queues_.size(); ++index) {
    const SendQueue& queue = queues_[index];
    const std::int64_t own_slots = queue.dst == kAllTors ? uplinks_.spread_reach.slots : queue.rotor_slots;
    if (!queue.flows || queue.flows->waiting() <= fabric.rotor_link() * fabric.rotors.slot * own_slots)
      continue;
    Allotment& allotment = context_.allotments[index];
    const Bytes all = on_all_paths(allotment.sent);
    const Bytes of_flows = all - std::max(allotment.streams, allotment.sent[Path::kCircuit]);
    Bytes wanted = while_rotors_are_dark(fabric, std::clamp(of_flows, Bytes(), links.pair_statics));
    wanted = std::min(wanted - allotment.sent[Path::kStatic], room);
    for (const Path path : {Path::kRotorRelayed, Path::kRotorDirect}) {
      const Bytes moved = std::clamp(wanted, Bytes(), allotment.sent[path]);
      allotment.sent[path] -= moved;
      allotment.sent[Path::kStatic] += moved;
      wanted -= moved;
      room -= moved;
      if (!queue.flows->any_of_whole_rack()) break;
    }
  }
}

// Each end changes what the other queues get, but by little if there are many. So an eighth of them may run
// empty within one slice, each at its own time, and the others share what that leaves. The work for a ToR's
// flows then follows their number, and not its square.
Duration Sender::until_flows_end(const Slice& slice) {
  constexpr std::size_t kManyQueues = 16;
  constexpr std::size_t kQueuesForEachEnd = 8;
  const std::size_t with_flows =
      flows_ < kManyQueues
          ? 0
          : std::ranges::count_if(queues_, [](const SendQueue& queue) { return queue.flows != nullptr; });
  std::vector<Duration>& ends = context_.sorted_ends;
  ends.clear();
  Duration first = slice.span;
  for (std::size_t index = 0; flows_ > 0 && index < queues_.size(); ++index) {
    const SendQueue& queue = queues_[index];
    if (!queue.flows) continue;
    const Bytes needed = queue.queued + queue.flows->until_next();
    const Bytes given = on_all_paths(context_.allotments[index].sent) - slice.part_of(queue.incoming);
    if (given <= needed) continue;
    const Duration end(mul_div(slice.span.count(), needed.value, given.value) + 1);
    if (with_flows >= kManyQueues && queue.queued + queue.incoming == Bytes() &&
        queue.flows->all_of_whole_rack() && needed == queue.flows->waiting()) {
      context_.sends_for.resize(queues_.size(), slice.span);
      context_.sends_for[index] = ends.emplace_back(end);
    } else {
      first = std::min(first, end);
    }
  }
  if (ends.empty()) return first;
  const auto last = ends.begin() + std::ptrdiff_t(std::min(with_flows / kQueuesForEachEnd, ends.size()) - 1);
  std::ranges::nth_element(ends, last);
  return std::min(first, *last);
}

// A backlog leaves by every path at once. Spread over a longer slice, it would seem to need only the best.
Duration Sender::until_backlog_clears(const Slice& slice) const {
  if (queued_ == Bytes()) return slice.span;
  const UplinkBudget all = budget(slice.span);
  Bytes spare = all.rotor + all.statics + all.packet;
  for (const Allotment& allotment : context_.allotments) {
    if (allotment.unserved > Bytes()) return slice.span;
    spare -= on_all_paths(allotment.sent) - allotment.sent[Path::kCircuit];
    if (allotment.share != nullptr) spare += Rate(allotment.share->over_circuits) * slice.span;
  }
  return Duration(mul_div(slice.span.count(), queued_.value, (queued_ + spare).value) + 1);
}

void Sender::carry_out(const Slice& slice) {
  EnumArray<Path, Bytes> sent;
  Bytes queued;
  for (std::size_t index = 0; index < context_.open.size(); ++index) {
    SendQueue& queue = *context_.open[index];
    Allotment& allotment = context_.allotments[index];
    if (!queue.flows && queue.incoming + queue.queued == Bytes()) continue;
    const Bytes fresh = slice.part_of(queue.incoming);
    queue.incoming -= fresh;
    queue.queued += fresh;
    Bytes of_flows;
    if (queue.flows) context_.runs[index].bytes += of_flows = pull_flows(queue, allotment, slice);
#pragma GCC unroll 8
    for (std::size_t path = 0; path < sent.items.size(); ++path) {
      const Bytes bytes = allotment.sent.items[path];
      queue.queued -= bytes;
      sent.items[path] += bytes;
    }
    gather(queue, slice, allotment, of_flows);
    queued += queue.queued;
  }
  fit_buffer(slice.span, sent[Path::kRotorDirect], queued);
  count_slot_waits(slice.span);
  if (context_.answered) return;
  context_.guessed += on_all_paths(sent) - sent[Path::kCircuit];
  const auto load = [&](Bytes bytes, std::int64_t hops, Rate uplinks) {
    return mul_div(bytes.value, hops, std::max<std::int64_t>((uplinks * slice.span).value, 1));
  };
  const Rate beside_direct = std::max(uplinks_.rotor - (sent[Path::kRotorDirect] / slice.span), Rate());
  context_.guess.note(index_, {load(sent[Path::kRotorRelayed], 2 * TransitGuess::kWhole, beside_direct),
                               load(sent[Path::kStatic], context_.paths.static_hops(), uplinks_.statics)});
}

void Sender::count_slot_waits(Duration span) {
  SlotWaits waits(context_.site, context_.paths, tor_, queueing_);
  for (std::size_t index = 0; index < context_.open.size(); ++index)
    waits.add(context_.allotments[index], context_.open[index]->dst, context_.open[index]->relay_wait);
  waits.finish(uplinks_, span, context_.rates->rotor_transit, flows_ > 0);
  for (std::size_t index = 0; context_.site.pairs != nullptr && index < context_.open.size(); ++index) {
    SendQueue& queue = *context_.open[index];
    const double part = waits.byte_nanos_of(index) + byte_nanos_in(queue.queued, span);
    if (part > 0) tally_of(queue)->waited(part);
  }
}

// Spread traffic has a queue for each of its receivers.
Bytes Sender::queue_level(std::vector<Bytes> amounts, Bytes room) const {
  const std::int64_t others = uplinks_.spread_over;
  const Bytes spread = queues_.back().dst == kAllTors ? std::exchange(amounts.back(), {}) : Bytes();
  return fair_level(amounts, room, (spread + Bytes(others - 1)) / others, others);
}

Bytes Sender::cut_to(Bytes level, const SendQueue& queue, Bytes amount) const {
  return std::min(amount, level * (queue.dst == kAllTors ? uplinks_.spread_over : 1));
}

// Bytes that wait for a rotor slot hold their room: half a cycle's worth, once that much has come. What else
// does not fit is cut from the longest queues.
void Sender::fit_buffer(Duration span, Bytes sent_direct, Bytes queued) {
  const Bytes buffer = context_.site.fabric.buffer;
  const Rate transit = context_.rates->rotor_transit;
  const Bytes at_this_rate = held_for_slots(context_.site, sent_direct / span + transit);
  const Bytes awaiting_slots =
      std::min(at_this_rate, status().buffered - queued_ + sent_direct + transit * span);
  if (const Bytes room = std::max(buffer - awaiting_slots - context_.rates->transit_queued, Bytes());
      queued > room) {
    std::vector<Bytes> lengths(queues_.size());
    std::ranges::transform(queues_, lengths.begin(), &SendQueue::queued);
    const Bytes level = queue_level(std::move(lengths), room);
    for (SendQueue& queue : queues_) {
      const Bytes cut = queue.queued - cut_to(level, queue, queue.queued);
      queue.queued -= cut;
      queued -= cut;
      drop(queue, DropCause::kBufferOverflow, cut);
    }
  }
  queued_ = queued;
  status().buffered = awaiting_slots + queued;
  totals_.peak_buffer = std::max(totals_.peak_buffer, status().buffered);
  queueing_.add(queued, span);
}

}  // namespace heliostat
