// How a sender serves its queues during a step.
#include <algorithm>
#include <numeric>

#include "emulation/data_plane/rotor_wait.h"
#include "emulation/data_plane/sender.h"

namespace heliostat {
namespace {

Bytes total_sent(const Allotment& allotment) {
  return std::reduce(allotment.sent.items.begin(), allotment.sent.items.end());
}

// Takes bytes back, from the dearest path first.
void unsend(Allotment& allotment, Bytes bytes) {
  for (Bytes& sent : allotment.sent.items | std::views::reverse) {
    const Bytes back = std::min(sent, bytes);
    sent -= back;
    bytes -= back;
  }
}

}  // namespace

std::size_t Sender::serve(Time start, Time end) {
  change_ports(start);
  open_queues(start, end);
  std::size_t work = queues_.size() / 4;
  Duration shortest = 20ns;
  for (Time at = start; at < end; work += 1 + context_.open.size()) {
    change_ports(at);
    const auto [rates, rates_end] = context_.links.at(index_, at);
    context_.rates = rates;
    Slice slice{at, std::min({ports_.next_change(), begin_flows(start, at), rates_end, end}) - at, end - at};
    plan(slice);
    const Duration span = std::max(std::min(until_a_flow_ends(slice), until_backlog_clears(slice)), shortest);
    const bool cut = span < slice.span;
    if (cut) {
      slice.span = span;
      plan(slice);
    }
    const std::size_t flows_before = flows_;
    carry_out(slice);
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
      send_circuit_frames(*losing, ports_.usable_to(change.from) & CircuitPorts::Set{1} << change.port,
                          std::max(at, clock_));
    }
    ports_.make_next_change();
    for (SendQueue* queue : {losing, find_queue(change.to)}) {
      if (queue != nullptr) link_circuits(*queue);
    }
  }
}

// Of one circuit. It has none in time that an earlier step has covered.
Bytes Sender::circuit_capacity(Time start, Time end) const {
  return context_.site.fabric.link * std::max(end - std::max(start, clock_), 0ns);
}

// A queue that its circuits carry whole affects no other, and is done with here. Which do is close to random,
// so the loop does not branch on it. Flows share the servers with all queues, and so open them all.
void Sender::open_queues(Time start, Time end) {
  const Bytes each_circuit = circuit_capacity(start, end);
  for (const CircuitPorts::Change& change :
       ports_.next_change() < end ? ports_.changes() : std::span<const CircuitPorts::Change>()) {
    if (SendQueue* queue = find_queue(change.from)) queue->loses_circuit = true;
  }
  std::vector<SendQueue*>& open = context_.open;
  open.resize(queues_.size());
  std::size_t opened = 0;
  for (SendQueue& queue : queues_) {
    const std::int64_t unfit = std::max(queue.incoming - each_circuit * queue.circuits, Bytes()).value;
    const bool opens = (unfit | queue.queued.value | static_cast<std::int64_t>(flows_) |
                        std::int64_t{std::exchange(queue.loses_circuit, false)}) != 0;
    const Bytes carried = queue.incoming * std::int64_t{!opens};
    queue.active = queue.incoming > Bytes();
    queue.incoming -= carried;
    queue.unframed[Path::kCircuit] += carried;
    open[opened] = &queue;
    opened += std::size_t{opens};
  }
  open.resize(opened);
  context_.allotments.resize(opened);
}

UplinkBudget Sender::budget(Duration span) const {
  const Bytes rotor = std::max(uplinks_.rotor - context_.rates->rotor_transit, Rate()) * span;
  return {.rotor = rotor,
          .statics = std::max(uplinks_.statics - context_.rates->static_transit, Rate()) * span,
          .each_slot = std::max(uplinks_.rotor - context_.rates->even_transit, Rate()) * span /
                       std::max<std::int64_t>(uplinks_.reach.slots, 1),
          .pair_relayed = uplinks_.pair_relayed * span,
          .pair_statics = uplinks_.pair_statics * span,
          .static_link = context_.site.fabric.link * span,
          .reach = uplinks_.reach,
          .other_tors = static_cast<std::int64_t>(context_.site.fabric.tors) - 1,
          .span = span,
          .any_shares = !context_.rates->shares.empty()};
}

// Flows ask for all that the servers could bring, so that what they get is a rate, whatever their size.
void Sender::plan(const Slice& slice) {
  const Bytes each_circuit = circuit_capacity(slice.start, slice.end());
  auto allotment = context_.allotments.begin();
  for (const SendQueue* queue : context_.open) {
    Bytes wanted = queue->queued + slice.part_of(queue->incoming);
    if (queue->flows) wanted += queue->flows->offer(slice.span);
    const Bytes carried = std::min(wanted, each_circuit * queue->circuits);
    *allotment = {.unserved = wanted - carried,
                  .rotor_slots = queue->rotor_slots,
                  .static_links = queue->static_links,
                  .spread = queue->dst == kAllTors,
                  .share = context_.rates->share_of(queue->dst),
                  .sent = {{carried}}};
    ++allotment;
  }
  allot(context_.allotments, budget(slice.span));
  if (flows_ > 0) limit_to_servers(slice);
}

// Flows get what the links from the servers have left after the traffic that cannot wait.
void Sender::limit_to_servers(const Slice& slice) {
  Bytes room = context_.site.fabric.servers * slice.span;
  std::vector<Bytes> pulls;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    const Bytes fresh = slice.part_of(queues_[index].incoming);
    room -= fresh;
    pulls.push_back(
        std::max(total_sent(context_.allotments[index]) - queues_[index].queued - fresh, Bytes()));
  }
  std::vector<Bytes> sorted = pulls;
  const Bytes level = fair_level(sorted, std::max(room, Bytes()));
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    if (pulls[index] > level) unsend(context_.allotments[index], pulls[index] - level);
  }
}

Duration Sender::until_a_flow_ends(const Slice& slice) const {
  Duration first = slice.span;
  for (std::size_t index = 0; flows_ > 0 && index < queues_.size(); ++index) {
    const SendQueue& queue = queues_[index];
    if (!queue.flows) continue;
    const Bytes needed = queue.queued + queue.flows->until_next();
    const Bytes given = total_sent(context_.allotments[index]) - slice.part_of(queue.incoming);
    if (given <= needed) continue;
    first = std::min(first, Duration(mul_div(slice.span.count(), needed.value, given.value) + 1));
  }
  return first;
}

// A backlog leaves by every path at once. Spread over a longer slice, it would seem to need only the best.
Duration Sender::until_backlog_clears(const Slice& slice) const {
  if (queued_ == Bytes()) return slice.span;
  const UplinkBudget all = budget(slice.span);
  Bytes spare = all.rotor + all.statics;
  for (const Allotment& allotment : context_.allotments) {
    if (allotment.unserved > Bytes()) return slice.span;
    spare -= total_sent(allotment) - allotment.sent[Path::kCircuit];
  }
  return Duration(mul_div(slice.span.count(), queued_.value, (queued_ + spare).value) + 1);
}

void Sender::carry_out(const Slice& slice) {
  EnumArray<Path, Bytes> sent;
  Bytes queued;
  for (std::size_t index = 0; index < context_.open.size(); ++index) {
    SendQueue& queue = *context_.open[index];
    Allotment& allotment = context_.allotments[index];
    const Bytes fresh = slice.part_of(queue.incoming);
    queue.incoming -= fresh;
    queue.queued += fresh;
    if (queue.flows) context_.runs[index].bytes += pull_flows(queue, allotment, slice.end());
#pragma GCC unroll 4
    for (std::size_t path = 0; path < sent.items.size(); ++path) {
      const Bytes bytes = allotment.sent.items[path];
      queue.queued -= bytes;
      sent.items[path] += bytes;
    }
    gather(queue, slice, allotment);
    queued += queue.queued;
  }
  fit_buffer(slice.span, sent[Path::kRotorDirect], queued);
}

// Brings in from the servers as much as can be sent at once, and returns how much that is.
Bytes Sender::pull_flows(SendQueue& queue, Allotment& allotment, Time end) {
  const Bytes offered = std::max(total_sent(allotment) - queue.queued, Bytes());
  const bool on_rotors = allotment.sent[Path::kRotorDirect] + allotment.sent[Path::kRotorRelayed] > Bytes();
  const Bytes pulled = queue.flows->serve(
      offered, [&](FlowId flow, Bytes size) { finish_flow(queue.dst, flow, size, end, on_rotors); });
  unsend(allotment, offered - pulled);
  queue.crowded = allotment.unserved > Bytes();
  queue.queued += pulled;
  queue.active |= pulled > Bytes();
  queue.patient = true;
  if (!queue.flows->empty()) {
    // Going by what has been sent, and not by what waits, keeps the rate from telling a flow's size.
    if (queue.static_links == 0 && queue.dst != kAllTors && queue.flows->served() >= context_.grain.piece())
      queue.static_links = static_cast<std::uint8_t>(context_.paths.static_fan(tor_, queue.dst).downlinks);
    return pulled;
  }
  queue.flows.reset();
  if (queue.circuits != 0) return pulled;
  // The last bytes, as many as the pair's own slots hold, do not take a detour.
  const Fabric& fabric = context_.site.fabric;
  const Bytes detoured = allotment.sent[Path::kRotorRelayed] + allotment.sent[Path::kStatic];
  const Bytes last = std::min(detoured, fabric.rotor_link() * fabric.rotors.slot * queue.rotor_slots);
  unsend(allotment, last);
  allotment.sent[Path::kRotorDirect] += last;
  return pulled;
}

void Sender::finish_flow(TorId dst, FlowId flow, Bytes size, Time at, bool on_rotors) {
  --flows_;
  const Duration travel = on_rotors ? rotor_wait(context_.site, tor_, dst, size, at) : 0ns;
  if (dst == kAllTors) {
    context_.events.add(FlowFinished{flow, at + travel});
  } else {
    context_.dispatcher.send(FlowNote{.flow = flow, .dst = dst, .ended = true, .at = at, .travel = travel});
  }
}

// Bytes that wait for a rotor slot hold their room: half a cycle's worth, once that much has come. What else
// does not fit is cut from the longest queues, of which spread traffic has one for each other ToR.
void Sender::fit_buffer(Duration span, Bytes sent_direct, Bytes queued) {
  const Bytes buffer = context_.site.fabric.buffer;
  const Rate transit = context_.rates->rotor_transit;
  const Bytes at_this_rate =
      std::min(buffer, (sent_direct / span + transit) * (rotor_cycle(context_.site) / 2));
  const Bytes awaiting_slots =
      std::min(at_this_rate, status().buffered - queued_ + sent_direct + transit * span);
  if (const Bytes room = std::max(buffer - awaiting_slots - context_.rates->transit_queued, Bytes());
      queued > room) {
    const auto others = static_cast<std::int64_t>(context_.site.fabric.tors) - 1;
    std::vector<Bytes> lengths(queues_.size());
    std::ranges::transform(queues_, lengths.begin(), &SendQueue::queued);
    const Bytes spread = queues_.back().dst == kAllTors ? std::exchange(lengths.back(), {}) : Bytes();
    const Bytes level = fair_level(lengths, room, (spread + Bytes(others - 1)) / others, others);
    for (SendQueue& queue : queues_) {
      const Bytes cut = std::max(queue.queued - level * (queue.dst == kAllTors ? others : 1), Bytes());
      queue.queued -= cut;
      queued -= cut;
      totals_.dropped += cut;
      context_.ledger.dropped[DropCause::kBufferOverflow] += cut;
    }
  }
  queued_ = queued;
  status().buffered = awaiting_slots + queued;
  totals_.peak_buffer = std::max(totals_.peak_buffer, status().buffered);
  // By Little's law, the delays of all bytes add up to the area under the buffer's level. A short
  // burst still waits after its span, which is counted here too.
  const Bytes waiting = std::min(buffer, at_this_rate + queued);
  queueing_kib_us_ += static_cast<std::uint64_t>((waiting.value >> 10) * span.count() / 1000);
}

}  // namespace heliostat
