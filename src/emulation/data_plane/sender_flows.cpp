// A sender's flows with no duration, and what their receivers are told of them.
#include <algorithm>

#include "base/search.h"
#include "emulation/data_plane/rotor_wait.h"
#include "emulation/data_plane/sender.h"
#include "fabric/server_link.h"

namespace heliostat {

void Sender::list_flows(std::vector<WaitingFlow>& flows) const {
  for (const SendQueue& queue : queues_) {
    if (!queue.flows) continue;
    queue.flows->for_each_group([&](ServerEnds servers, Bytes waiting) {
      flows.push_back({tor_, queue.dst, clock_, servers, waiting});
    });
  }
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
  if (!queue->flows) queue->flows = std::make_unique<PairFlows>(*flow_counts_);
  totals_.accepted += flow.bytes;
  if (queue->flows->full()) {
    drop(DropCause::kBufferOverflow, flow.bytes);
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
    const std::uint32_t number = queue.dst == kAllTors ? 0 : context_.last_batch;
    queue.batch->note = {tor_, queue.dst, number, at, at, Bytes(), ports_.usable_to(queue.dst)};
  }
  FlowNote& note = queue.batch->note;
  note.from = std::min(note.from, at);
  note.until = std::max(note.until, at);
  return *queue.batch;
}

void Sender::mark(SendQueue& queue, const FlowMark& mark) {
  FlowBatch& batch = batch_of(queue, mark.at);
  if (queue.dst != kAllTors) batch.note.marks.push_back(mark);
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
    end.at = slice.end();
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
  const Bytes detoured = allotment.sent[Path::kRotorRelayed] + allotment.sent[Path::kStatic];
  const Bytes last =
      std::min({detoured, pulled, fabric.rotor_link() * fabric.rotors.slot * queue.rotor_slots});
  take_dearest(allotment.sent, last);
  allotment.sent[Path::kRotorDirect] += last;
  return pulled;
}

void Sender::finish_flow(SendQueue& queue, FlowMark end, bool on_rotors) {
  --flows_;
  if (on_rotors) end.travel = rotor_wait(context_.site, tor_, queue.dst, end.size, end.at);
  if (queue.dst == kAllTors) context_.events.add(FlowFinished{end.flow, end.at + end.travel});
  mark(queue, end);
}

// The circuits' frames have left.
void Sender::send_batch(SendQueue& queue) {
  FlowNote& note = queue.batch->note;
  const RoundSpan rounds = Rounds(context_.site.fabric).span(note.from, note.until, true);
  for (const Path path : kOffCircuit) {
    const Bytes bytes = queue.batch->unframed[path];
    if (bytes > Bytes())
      context_.dispatcher.send(tor_, path, {queue.dst, rounds, true, false, tor_, note.batch, bytes});
  }
  note.continues = queue.flows != nullptr;
  if (queue.flows) mark_progress(queue, note.until);
  if (queue.dst != kAllTors) context_.dispatcher.send(std::move(note));
  queue.batch.reset();
}

}  // namespace heliostat
