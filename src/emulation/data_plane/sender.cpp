// A sender's queues and frames. How they are served during a step is in sender_step.cpp, and its flows with
// no duration are in sender_flows.cpp.
#include "emulation/data_plane/sender.h"

#include <algorithm>

#include "base/check.h"
#include "base/search.h"

namespace heliostat {
namespace {

constexpr Duration kLongestCoast = 1s;  // A host that was frozen for longer does not make up for all of it.
constexpr std::size_t kMostJoinedSteps = 64;  // Keeps their sum in range.

}  // namespace

Sender::Sender(SenderContext& context, TorId tor, std::size_t index)
    : context_(context), tor_(tor), index_(index), ports_(context.site.fabric, tor, context.dispatcher) {}

void Sender::prefetch() const {
  heliostat::prefetch(std::span(queues_));
  ports_.prefetch();
  context_.links.prefetch(index_);
}

std::size_t Sender::take(Time now, const Arrivals& arrivals) {
  std::size_t work = 1 + arrivals.runs.size() / 4;
  const bool joins = context_.grain.coarse() && flows_ == 0 && arrivals.flows.empty();
  if (joined_steps_ == 0 || !joins || arrivals.start != joined_end_) {
    work += coast(arrivals.start);
    joined_start_ = arrivals.start;
  }
  ++joined_steps_;
  joined_end_ = arrivals.end;
  status().waiting_since = arrivals.continues ? now : kNever;
  admit(arrivals.runs);
  context_.new_flows = arrivals.flows;
  const bool may_grow = joins && arrivals.continues && joined_steps_ < kMostJoinedSteps &&
                        joined_end_ - joined_start_ < context_.grain.least_step();
  return may_grow ? work : work + settle_joined();
}

std::size_t Sender::coast(Time until) {
  std::size_t work = settle_joined();
  status().waiting_since = kNever;
  const Duration longest =
      std::max(context_.site.fabric.data_plane.longest_step(), context_.grain.least_step());
  while (!idle() && clock_ < until) {
    const Time start = std::max(clock_, until - kLongestCoast);
    work += step(start, std::min(until, start + longest));
  }
  return work;
}

// An idle ToR has no steps to bring it to its changes. One that then comes for an earlier time finds no
// circuits.
void Sender::change_circuit(Time at, SpineId spine, TorId dst, GrantId grant) {
  if (idle() && status().steps_to_take == 0 && ports_.next_change() <= at - kLongestCoast) {
    clock_ = std::max(clock_, at - kLongestCoast);
    change_ports(clock_);
  }
  ports_.add_change(at, spine, dst, grant);
}

void Sender::paths_changed() {
  for (SendQueue& queue : queues_) send_circuit_frames(queue, ports_.usable_to(queue.dst), clock_);
  uplinks_ = context_.paths.uplinks(tor_);
  if (uplinks_.any()) stranded_since_ = kNever;
  ports_.avoid(context_.paths.outages());
  for (SendQueue& queue : queues_) {
    const SendQueue fresh = new_queue(queue.dst);
    queue.rotor_slots = fresh.rotor_slots;
    queue.circuits = fresh.circuits;
    queue.static_links = 0;
  }
}

bool Sender::backlogged() const {
  const auto held_back = [](const SendQueue& queue) {
    return queue.flows && queue.crowded && queue.flows->waiting() > Bytes();
  };
  return queued_ > Bytes() || (flows_ > 0 && std::ranges::any_of(queues_, held_back));
}

void Sender::book_backlogged_pairs() const {
  if (context_.site.pairs == nullptr) return;
  for (const SendQueue& queue : queues_) {
    if (queue.tally && (queue.flows || queue.queued > Bytes())) queue.tally->flush();
  }
}

void Sender::book_pairs() const {
  for (const SendQueue& queue : queues_) {
    if (queue.tally) queue.tally->flush();
  }
}

void Sender::count_held(ByteCounter& held) const {
  for (const SendQueue& queue : queues_) {
    held += queue.incoming + queue.queued + queue.lost;
    for (const Bytes bytes : queue.unframed.items) held += bytes;
    if (queue.flows) held += queue.flows->waiting();
    if (!queue.batch) continue;
    for (const Path path : kOffCircuit) held += queue.batch->unframed[path];
  }
}

SendQueue Sender::new_queue(TorId dst) const {
  SendQueue queue{.dst = dst};
  if (dst == kAllTors) return queue;
  queue.rotor_slots = static_cast<std::int32_t>(context_.paths.rotor_slots(tor_, dst));
  link_circuits(queue);
  return queue;
}

SendQueue* Sender::find_queue(TorId dst) {
  const auto queue = first_from(queues_, dst, &SendQueue::dst);
  return queue != queues_.end() && queue->dst == dst ? &*queue : nullptr;
}

void Sender::link_circuits(SendQueue& queue) const {
  queue.circuits = static_cast<std::uint16_t>(ports_.usable_to(queue.dst).size());
  queue.circuit_rate = context_.site.fabric.circuit_rate(tor_, queue.dst);
}

void Sender::admit(std::span<const ArrivalRun> runs) {
  std::vector<ArrivalRun>& unknown = context_.runs;
  unknown.clear();
  Bytes total;
  auto queue = queues_.begin();
  for (const ArrivalRun& run : runs) {
    while (queue != queues_.end() && queue->dst < run.dst) ++queue;
    if (queue != queues_.end() && queue->dst == run.dst) {
      (queue++)->incoming += run.bytes;
    } else {
      unknown.push_back(run);
    }
    total += run.bytes;
  }
  totals_.accepted += total;
  if (unknown.empty()) return;

  // Merges from the back, so that no queue moves twice.
  std::size_t known = queues_.size();
  queues_.resize(known + unknown.size());
  std::size_t free = queues_.size();
  for (const ArrivalRun& run : unknown | std::views::reverse) {
    while (known > 0 && queues_[known - 1].dst > run.dst) queues_[--free] = std::move(queues_[--known]);
    queues_[--free] = new_queue(run.dst);
    queues_[free].incoming = run.bytes;
  }
}

std::size_t Sender::settle_joined() {
  return std::exchange(joined_steps_, 0) == 0 ? 0 : step(joined_start_, joined_end_);
}

std::size_t Sender::step(Time start, Time end) {
  const Duration frame = context_.grain.frame();
  if (start != clock_ || (frames_start_ != kNever && end - frames_start_ > frame))
    send_frames(start != clock_);
  frames_start_ = std::min(frames_start_, start);
  circuit_frames_start_ = std::min(circuit_frames_start_, std::max(start, clock_));

  expect_flows();
  std::vector<ArrivalRun>& runs = context_.runs;
  runs.clear();
  if (flows_ > 0) {
    for (const SendQueue& queue : queues_) runs.push_back({queue.dst});
  }
  const std::size_t work = serve(start, end);
  clock_ = std::max(clock_, end);
  drop_if_stranded(start);
  // A receiver whose servers can be too slow needs to know when a circuit's bytes came.
  if (!context_.site.fabric.servers_keep_up()) {
    for (SendQueue& queue : queues_) send_circuit_frames(queue, ports_.usable_to(queue.dst), clock_);
    circuit_frames_start_ = kNever;
  }
  std::erase_if(runs, [](const ArrivalRun& run) { return run.bytes == Bytes(); });
  if (std::exchange(shows_flows_, !runs.empty()) || !runs.empty())
    context_.flow_arrivals.arrived(tor_, start, end, runs);

  if (end - frames_start_ >= frame || std::ranges::none_of(queues_, &SendQueue::busy)) send_frames(false);
  status().backlogged = backlogged();
  if (idle()) status().buffered = Bytes();
  if (idle() || context_.answered || context_.open.empty()) context_.guess.clear(index_);
  return work;
}

void Sender::drop(SendQueue& queue, DropCause cause, Bytes bytes) {
  if (StreamTally* tally = tally_of(queue)) tally->dropped(bytes);
  totals_.dropped += bytes;
  context_.ledger.dropped[cause] += bytes;
}

// Bytes wait a lease for an uplink to come back. In a fabric of circuits alone they wait for a circuit.
void Sender::drop_if_stranded(Time start) {
  const Fabric& fabric = context_.site.fabric;
  if (uplinks_.any() || fabric.fallback_rate() == Rate()) return;
  stranded_since_ = std::min(stranded_since_, start);
  if (clock_ - stranded_since_ < fabric.control.lease) return;
  for (SendQueue& queue : queues_) {
    if (queue.circuits > 0) continue;
    queued_ -= queue.queued;
    status().buffered -= queue.queued;
    drop(queue, DropCause::kNoRoute, std::exchange(queue.queued, Bytes()));
    if (!queue.flows) continue;
    flows_ -= static_cast<std::size_t>(queue.flows->abandon());
    drop(queue, DropCause::kNoRoute, std::exchange(queue.flows, nullptr)->waiting());
  }
}

void Sender::send_frames(bool on_all_circuits) {
  if (circuit_frames_start_ == kNever && frames_start_ == kNever) return;
  const Grain& grain = context_.grain;
  on_all_circuits |= clock_ - circuit_frames_start_ + grain.frame() > grain.circuit_frame();
  const Bytes trickle = grain.trickle();
  const Time oldest_kept = clock_ + grain.frame() - grain.trickle_span();
  if (on_all_circuits && context_.site.pairs != nullptr)
    std::ranges::for_each(queues_, &SendQueue::prefetch_tally);
  bool any_done = false;
  for (SendQueue& queue : queues_) {
    const bool steady = queue.active && !queue.batch;
    if ((on_all_circuits || !steady) && queue.unframed[Path::kCircuit] > Bytes()) {
      send_circuit_frames(queue, ports_.usable_to(queue.dst), clock_);
      HELIO_CHECK(queue.unframed[Path::kCircuit] == Bytes());
    }
    if (const SendSpan& sent = queue.sent; !sent.empty()) {
      const Bytes most = std::max({queue.unframed[Path::kRotorDirect], queue.unframed[Path::kRotorRelayed],
                                   queue.unframed[Path::kStatic], queue.unframed[Path::kPacket],
                                   queue.unframed[Path::kCircuitRelayed]});
      const bool may_wait = steady && most + queue.lost <= trickle && sent.steady() && sent.end() == clock_ &&
                            sent.start() >= oldest_kept;
      if (!may_wait) send_other_frames(queue);
    }
    if (queue.batch) send_batch(queue);
    any_done |= !queue.busy();
  }
  if (any_done) {
    std::erase_if(queues_, [](const SendQueue& queue) { return !queue.busy() && queue.incoming == Bytes(); });
  }
  frames_start_ = kNever;
  if (on_all_circuits || idle()) circuit_frames_start_ = kNever;
}

void Sender::send_circuit_frames(SendQueue& queue, const PortSet& ports, Time end) {
  Bytes& bytes = queue.unframed[Path::kCircuit];
  CircuitPorts::FlowBytes of_flows;
  if (queue.batch) of_flows = {queue.batch->unframed[Path::kCircuit], queue.batch->note.batch};
  Bytes streams = bytes - of_flows.bytes;
  bytes = ports_.send_frames(ports, circuit_frames_start_, end, bytes, of_flows);
  streams -= bytes - of_flows.bytes;
  if (StreamTally* tally = streams > Bytes() ? tally_of(queue) : nullptr)
    tally->on_circuits(circuit_frames_start_, end, streams);
  if (queue.batch) queue.batch->unframed[Path::kCircuit] = of_flows.bytes;
}

// Bytes whose timing is well known leave in a frame of their own when the rate changes, or a receiver could
// not tell when they were sent. Spread bytes that go direct join their round's total at once. A pair's flows
// get the paths that its streams leave.
void Sender::gather(SendQueue& queue, const Slice& slice, const Allotment& allotment, Bytes of_flows) {
  EnumArray<Path, Bytes> sent = allotment.sent;
  queue.unframed[Path::kCircuit] += sent[Path::kCircuit];
  if (of_flows > Bytes()) {
    const EnumArray<Path, Bytes> parts = take_dearest(sent, of_flows);
    for (const Path path : all_values<Path>()) queue.batch->unframed[path] += parts[path];
    queue.batch->note.sent += of_flows;
  }
  if (context_.site.pairs != nullptr && on_all_paths(sent) > sent[Path::kCircuit])
    tally_of(queue)->off_circuits(slice.start, slice.end(), sent, allotment.share);
  if (queue.dst == kAllTors) {
    const RoundSpan rounds = Rounds(context_.site.fabric).span(slice.start, slice.end(), true);
    for (const Path path : {Path::kRotorDirect, Path::kPacket}) {
      if (const Bytes bytes = std::exchange(sent[path], {}); bytes > Bytes())
        context_.dispatcher.send(tor_, path, {.dst = kAllTors, .rounds = rounds, .bytes = bytes});
    }
  }
  const Bytes on_rotors = sent[Path::kRotorDirect] + sent[Path::kRotorRelayed];
  const Bytes on_others = sent[Path::kStatic] + sent[Path::kPacket] + sent[Path::kCircuitRelayed];
  if (on_rotors + on_others == Bytes()) return;
  const SendSpan::Sent rates{slice.start, slice.end(), on_rotors / slice.span,
                             on_others == Bytes() ? Rate() : on_others / slice.span};
  if (const SendSpan& before = queue.sent; !before.empty() && !before.continued_by(rates)) {
    const bool brief = before.end() - before.start() <= context_.site.fabric.data_plane.arrival_notice;
    if (before.steady() || brief) send_other_frames(queue);
  }
  queue.sent.add(rates);
  for (const Path path : kOffCircuit) queue.unframed[path] += sent[path];
  if (allotment.share == nullptr) return;
  const Bytes by_relays = allotment.share->relayed.lost_of(sent[Path::kRotorRelayed]);
  const Bytes by_statics = allotment.share->statics.lost_of(sent[Path::kStatic]);
  queue.unframed[Path::kRotorRelayed] -= by_relays;
  queue.unframed[Path::kStatic] -= by_statics;
  queue.lost += by_relays + by_statics;
}

void Sender::send_other_frames(SendQueue& queue) {
  const SendSpan& sent = queue.sent;
  Cargo cargo{queue.dst, Rounds(context_.site.fabric).span(sent.start(), sent.end(), sent.steady())};
  for (const Path path : kOffCircuit) {
    cargo.bytes = std::exchange(queue.unframed[path], Bytes());
    if (cargo.bytes > Bytes()) context_.dispatcher.send(tor_, path, cargo);
  }
  if (queue.lost > Bytes()) {
    context_.dispatcher.send(tor_, Path::kRotorDirect,
                             {.dst = queue.dst,
                              .rounds = cargo.rounds,
                              .lost = true,
                              .bytes = std::exchange(queue.lost, Bytes())});
  }
  queue.sent.clear();
}

}  // namespace heliostat
