// A sender's flows with no duration, and what their receivers are told of them.
#include <algorithm>

#include "base/search.h"
#include "emulation/data_plane/rotor_wait.h"
#include "emulation/data_plane/sender.h"
#include "fabric/server_link.h"

namespace heliostat {
namespace {

// One receiver's part of a batch of flows to all ToRs. The parts' bytes add up exactly. Their marks only say
// how long the receiver takes, and are rounded up.
FlowBatch part_for(TorId dst, FlowBatch batch, std::int64_t index, std::int64_t parts) {
  FlowNote& note = batch.note;
  note.dst = dst;
  note.to_all = true;
  note.parts = static_cast<std::uint8_t>(parts);
  const auto own = [&](ByteCounter all) {
    return ByteCounter{(all.value + static_cast<std::uint64_t>(index)) / static_cast<std::uint64_t>(parts)};
  };
  ByteCounter all = std::exchange(note.before.sent, own(note.before.sent));
  for (Bytes& bytes : batch.unframed.items) {
    const ByteCounter before = own(all);
    all += bytes;
    bytes = own(all) - before;
  }
  note.sent = on_all_paths(batch.unframed);
  const auto part = [&](Bytes bytes) { return (bytes + Bytes(parts - 1)) / parts; };
  for (FlowMark& mark : note.marks) {
    const Bytes begun = mark.waiting - mark.waiting_before();
    mark.waiting = part(mark.waiting_before()) + part(begun);
    mark.size = part(mark.size);
  }
  return batch;
}

}  // namespace

void Sender::list_flows(std::vector<WaitingFlow>& flows) const {
  for (const SendQueue& queue : queues_) {
    if (!queue.flows) continue;
    queue.flows->for_each_group([&](ServerEnds servers, Bytes waiting) {
      flows.push_back({tor_, queue.dst, clock_, servers, waiting});
    });
  }
}

void Sender::list_unsent(std::vector<FlowLeft>& left) const {
  for (const SendQueue& queue : queues_) {
    if (queue.flows) queue.flows->list(left);
  }
}

bool Sender::send_flows_now(TorId dst) {
  SendQueue* queue = find_queue(dst);
  if (queue != nullptr && queue->batch) {
    if (queue->unframed[Path::kCircuit] > Bytes()) send_circuit_frames(*queue, ports_.usable_to(dst), clock_);
    send_batch(*queue);
  }
  return queue != nullptr && queue->flows;
}

// No queue may move during a step.
void Sender::expect_flows() {
  flows_ += context_.new_flows.size();
  for (const ArrivalFlow& flow : context_.new_flows) {
    const auto queue = first_from(queues_, flow.dst, &SendQueue::dst);
    if (queue == queues_.end() || queue->dst != flow.dst) queues_.insert(queue, new_queue(flow.dst));
  }
}

Time Sender::begin_flows(Time step_start, Time at) {
  for (auto& flows = context_.new_flows; !flows.empty(); flows = flows.subspan(1)) {
    const Time start = step_start + flows.front().delay;
    if (start > at) return start;
    admit(start, flows.front());
  }
  return kNever;
}

void Sender::admit(Time start, const ArrivalFlow& flow) {
  SendQueue* queue = find_queue(flow.dst);
  if (!flow_counts_) flow_counts_ = std::make_unique<PairFlows::FlowCounts>();
  if (flow.dst == kAllTors && !queue->flows && !queue->batch)
    receivers_of_parts_ = receivers_of_parts(context_.paths.installed(), tor_);
  if (!queue->flows) queue->flows = std::make_unique<PairFlows>(*flow_counts_);
  totals_.accepted += flow.bytes;
  if (queue->flows->full()) {
    drop(*queue, DropCause::kBufferOverflow, flow.bytes);
    --flows_;
    return;
  }
  const FlowId id{flow.flow, start};
  const Bytes waiting =
      queue->flows->add(id, flow.bytes, flow.servers, server_link(context_.site.fabric, flow.servers));
  mark(*queue, {FlowMark::Kind::kBegan, flow.servers, start, waiting, id, flow.bytes});
}

FlowBatch& Sender::batch_of(SendQueue& queue, Time at) {
  if (!queue.batch) {
    queue.batch = std::make_unique<FlowBatch>();
    context_.last_batch = std::max(context_.last_batch + 1, 1U);
    queue.batch->note = {tor_, queue.dst, context_.last_batch, at, at, Bytes(), ports_.usable_to(queue.dst)};
    queue.batch->note.marks.reserve(2);
    const FlowRun& told = queue.flows->told();
    queue.batch->note.before = told.first_batch != 0 ? told : FlowRun{context_.last_batch};
  }
  FlowNote& note = queue.batch->note;
  note.from = std::min(note.from, at);
  note.until = std::max(note.until, at);
  return *queue.batch;
}

void Sender::mark(SendQueue& queue, const FlowMark& mark) {
  batch_of(queue, mark.at).note.marks.push_back(mark);
}

void Sender::mark_progress(SendQueue& queue, Time at) {
  queue.flows->for_each_group([&](ServerEnds servers, Bytes waiting) {
    mark(queue, {FlowMark::Kind::kProgress, servers, at, waiting});
  });
}

// Brings in from the servers as much as can be sent at once, and returns how much that is.
Bytes Sender::pull_flows(SendQueue& queue, Allotment& allotment, const Slice& slice) {
  batch_of(queue, slice.start);
  batch_of(queue, slice.end());
  const Bytes offered = std::max(on_all_paths(allotment.sent) - queue.queued, Bytes());
  const bool on_rotors = allotment.sent[Path::kRotorDirect] + allotment.sent[Path::kRotorRelayed] > Bytes();
  const Bytes pulled = queue.flows->serve(offered, [&](FlowMark end) {
    end.at = end_for(queue, slice);
    finish_flow(queue, end, on_rotors);
  });
  take_dearest(allotment.sent, offered - pulled);
  queue.crowded = allotment.unserved > Bytes();
  queue.queued += pulled;
  queue.active |= pulled > Bytes();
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
  const Bytes detoured =
      allotment.sent[Path::kRotorRelayed] + allotment.sent[Path::kStatic] + allotment.sent[Path::kPacket];
  const Bytes last =
      std::min({detoured, pulled, fabric.rotor_link() * fabric.rotors.slot * queue.rotor_slots});
  take_dearest(allotment.sent, last);
  allotment.sent[Path::kRotorDirect] += last;
  return pulled;
}

void Sender::finish_flow(SendQueue& queue, FlowMark end, bool on_rotors) {
  --flows_;
  if (on_rotors) end.travel = rotor_wait(context_.site, tor_, queue.dst, end.size, end.at);
  mark(queue, end);
}

// The circuits' frames have left.
void Sender::send_batch(SendQueue& queue) {
  FlowBatch& batch = *queue.batch;
  batch.note.continues = queue.flows != nullptr;
  if (queue.flows) {
    mark_progress(queue, batch.note.until);
    queue.flows->told() = batch.note.before;
    queue.flows->told().sent += batch.note.sent;
  }
  if (queue.dst != kAllTors) {
    send_flow_frames(std::move(batch));
  } else {
    for (std::int64_t index = 0; const TorId dst : receivers_of_parts_)
      send_flow_frames(part_for(dst, batch, index++, std::ssize(receivers_of_parts_)));
  }
  queue.batch.reset();
}

void Sender::send_flow_frames(FlowBatch batch) {
  FlowNote& note = batch.note;
  const RoundSpan rounds = Rounds(context_.site.fabric).span(note.from, note.until, true);
  for (const Path path : kOffCircuit) {
    if (const Bytes bytes = batch.unframed[path]; bytes > Bytes())
      context_.dispatcher.send(tor_, path, {note.dst, rounds, note.to_all, false, tor_, note.batch, bytes});
  }
  context_.dispatcher.send(std::move(note));
}

}  // namespace heliostat
