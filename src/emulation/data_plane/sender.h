#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "agents/tor/tor_driver.h"
#include "base/prefetch.h"
#include "emulation/data_plane/circuit_ports.h"
#include "emulation/data_plane/link_rates.h"
#include "emulation/data_plane/pair_flows.h"
#include "emulation/data_plane/queueing.h"
#include "emulation/data_plane/send_span.h"
#include "emulation/data_plane/stream_tally.h"
#include "emulation/data_plane/transit_guess.h"
#include "protocol/event_log.h"
#include "protocol/ingress.h"

namespace heliostat {

// What a pair has done with its flows since its last frames.
struct FlowBatch final : Recycled<FlowBatch> {
  FlowNote note;
  EnumArray<Path, Bytes> unframed;  // The circuits' part is in the queue's too.
};

// What one ToR has for one destination.
struct SendQueue {
  TorId dst;
  std::uint16_t circuits = 0;  // That are usable.
  bool crowded = false;        // The paths last took less than it had, or its servers offered.
  bool active = false;         // Bytes arrived in the last step.
  bool loses_circuit = false;  // During this step.
  std::uint8_t static_links =
      0;  // That its routes can fill. 0 unless its flows have sent enough to make it worth finding out.
  std::int32_t rotor_slots = 0;
  ShortRate circuit_rate;              // Of each.
  std::optional<Duration> relay_wait;  // Once it has used relays.
  Bytes incoming;                      // Still to arrive in this step.
  Bytes queued;
  std::unique_ptr<PairFlows> flows;  // At the servers.
  std::unique_ptr<FlowBatch> batch;
  EnumArray<Path, Bytes> unframed;  // Sent, and not yet in a frame.
  Bytes lost;                       // Besides those.
  SendSpan sent;                    // Of those bytes, but for the circuits'.
  std::unique_ptr<StreamTally> tally;

  [[nodiscard]] bool busy() const { return active || flows || queued > Bytes(); }
  void prefetch_tally() const {
    if (tally) prefetch(std::span(tally.get(), 1));
  }
};

// What a host asks of every sender far more often than the sender works. These lie together, apart from the
// senders, which have left the cache by then.
struct SenderStatus {
  Bytes buffered;
  Time waiting_since = kNever;      // When it was told to wait for more arrivals, if it is waiting.
  std::uint32_t steps_to_take = 0;  // That the host holds for it.
  bool has_had_flows = false;
  bool backlogged = false;  // Beyond what only waits for its rotor slot.

  [[nodiscard]] bool fed() const { return steps_to_take > 0 || waiting_since != kNever; }
};

// What the senders of one host have in common.
struct SenderContext {
  const Site& site;
  const Grain& grain;
  Paths& paths;
  FrameOutlet& dispatcher;
  LinkRates& links;
  ArrivalListener& flow_arrivals;  // Told what flows with no duration bring, once they are served.
  Ledger& ledger;
  TransitGuess guess;
  std::uint32_t last_batch = 0;
  std::vector<SenderStatus> statuses;
  ByteCounter guessed;                // Sent off their own circuits with no answer from the link model.
                                      // Scratch space for one step.
  std::vector<SendQueue*> open;       // The queues that need more than their circuits.
  std::vector<Allotment> allotments;  // One for each of those.
  Rate on_circuits_alone;             // Of the other queues.
  std::vector<ArrivalRun> runs;
  // Empty, unless flows end within this slice. Then how long each queue sends.
  std::vector<Duration> sends_for;
  std::vector<Duration> sorted_ends;
  const TorRates* rates = nullptr;         // From the link model, for this slice.
  bool answered = true;                    // If not, those show no load.
  std::span<const ArrivalFlow> new_flows;  // Those that have yet to begin.
};

// The sending side of one ToR: a fluid queue for each destination, in a shared buffer. It has its own clock,
// which follows the arrivals that it has been told of, a little behind the host's.
class alignas(64) Sender {
 public:
  // One step of arrivals, by the host's clock.
  struct Arrivals {
    Time start;
    Time end;
    bool continues = false;
    std::span<const ArrivalRun> runs;
    std::span<const ArrivalFlow> flows;
  };

  // `index` is the ToR's place in its host.
  Sender(SenderContext& context, TorId tor, std::size_t index);

  // A hint that a step is about to come.
  void prefetch() const;
  // Both return a measure of the work done, about one for each queue and slice of a step.
  std::size_t take(Time now, const Arrivals& arrivals);
  // Drains the queues up to `until`, with no more arrivals.
  std::size_t coast(Time until);

  [[nodiscard]] bool idle() const { return queues_.empty(); }
  [[nodiscard]] bool has_flows() const { return flows_ > 0; }
  [[nodiscard]] const CircuitPorts& ports() const { return ports_; }

  // The spine's port leads to `dst`, or to kNoTor, from `at` on.
  void change_circuit(Time at, SpineId spine, TorId dst, GrantId grant);
  void paths_changed();

  [[nodiscard]] const TorTotals& totals() const { return totals_; }
  void restart_peak() { totals_.peak_buffer = status().buffered; }
  [[nodiscard]] const Queueing& queueing() const { return queueing_; }
  // A queue tells the PairBook the last of its bytes when it ends, which one with a backlog may never do.
  void book_backlogged_pairs() const;
  void book_pairs() const;
  void count_held(ByteCounter& held) const;
  void list_flows(std::vector<WaitingFlow>& flows) const;
  void list_unsent(std::vector<FlowLeft>& left) const;
  // Sends what it has gathered of its flows to `dst`, before that is due. Returns whether it has more of
  // them.
  bool send_flows_now(TorId dst);

 private:
  // A stretch of a step in which every rate is constant.
  struct Slice {
    Time start;
    Duration span;
    Duration step_left;

    [[nodiscard]] Time end() const { return start + span; }
    [[nodiscard]] Bytes part_of(Bytes incoming) const {
      return span == step_left ? incoming : Bytes(mul_div(incoming.value, span.count(), step_left.count()));
    }
  };

  // sender.cpp: queues, steps and frames.
  [[nodiscard]] SendQueue new_queue(TorId dst) const;
  [[nodiscard]] bool backlogged() const;
  SenderStatus& status() { return context_.statuses[index_]; }
  SendQueue* find_queue(TorId dst);
  void link_circuits(SendQueue& queue) const;
  void admit(std::span<const ArrivalRun> runs);
  std::size_t settle_joined();
  std::size_t step(Time start, Time end);
  void send_frames(bool on_all_circuits);
  void send_circuit_frames(SendQueue& queue, const PortSet& ports, Time end);
  void gather(SendQueue& queue, const Slice& slice, const Allotment& allotment, Bytes of_flows);
  void send_other_frames(SendQueue& queue);
  // Null unless the site has a PairBook.
  StreamTally* tally_of(SendQueue& queue) const {
    if (context_.site.pairs != nullptr && !queue.tally)
      queue.tally = std::make_unique<StreamTally>(context_.site, tor_, queue.dst);
    return queue.tally.get();
  }
  void drop(SendQueue& queue, DropCause cause, Bytes bytes);
  void drop_if_stranded(Time start);

  // sender_flows.cpp: flows with no duration, and what their receivers are told of them.
  void expect_flows();
  // Begins the step's flows that are due `at`, and returns when the next is.
  Time begin_flows(Time step_start, Time at);
  void admit(Time start, const ArrivalFlow& flow);
  FlowBatch& batch_of(SendQueue& queue, Time at);
  void mark(SendQueue& queue, const FlowMark& mark);
  void mark_progress(SendQueue& queue, Time at);
  Bytes pull_flows(SendQueue& queue, Allotment& allotment, const Slice& slice);
  void finish_flow(SendQueue& queue, FlowMark end, bool on_rotors);
  void send_batch(SendQueue& queue);
  void send_flow_frames(FlowBatch batch);

  // sender_step.cpp: how the queues are served during a step.
  std::size_t serve(Time start, Time end);
  void change_ports(Time at);
  [[nodiscard]] Bytes circuit_capacity(const SendQueue& queue, Time start, Time end) const;
  void open_queues(Time start, Time end);
  [[nodiscard]] UplinkBudget budget(Duration span) const;
  void plan(const Slice& slice);
  [[nodiscard]] std::int64_t room_for_first_hops(const Slice& slice) const;
  bool limit_to_servers(const Slice& slice);
  void bridge_dark_time(Duration span);
  Duration until_flows_end(const Slice& slice);
  [[nodiscard]] Time end_for(const SendQueue& queue, const Slice& slice) const {
    if (context_.sends_for.empty()) return slice.end();
    return slice.start + std::min(slice.span, context_.sends_for[&queue - queues_.data()]);
  }
  [[nodiscard]] Duration until_backlog_clears(const Slice& slice) const;
  void carry_out(const Slice& slice);
  // The level to which `amounts`, one for each queue, must be cut to fit into `room`.
  [[nodiscard]] Bytes queue_level(std::vector<Bytes> amounts, Bytes room) const;
  [[nodiscard]] Bytes cut_to(Bytes level, const SendQueue& queue, Bytes amount) const;
  void fit_buffer(Duration span, Bytes sent_direct, Bytes queued);
  void count_slot_waits(Duration span);

  SenderContext& context_;
  TorId tor_;
  std::uint16_t joined_steps_ = 0;  // Taken and not yet settled.
  bool shows_flows_ = false;        // The last that the listener heard was of some bytes.
  bool beyond_servers_ = false;     // Its streams, in this step.
  std::size_t flows_ = 0;
  Bytes queued_;                   // In all queues.
  std::vector<SendQueue> queues_;  // In order of destination, so the spread queue is last.
  std::size_t index_;
  Time clock_;
  Time stranded_since_ = kNever;  // With no uplink but circuits.
  Time joined_start_;
  Time joined_end_;
  Time frames_start_ = kNever;
  Time circuit_frames_start_ = kNever;
  Paths::Uplinks uplinks_;  // A copy, which comes into the cache with the rest.
  TorTotals totals_;
  Queueing queueing_;
  CircuitPorts ports_;
  std::unique_ptr<PairFlows::FlowCounts> flow_counts_;  // From the first flow on.
  // Of its flows to all ToRs. They stay the same until it has none, as each must be sent all of its part.
  std::vector<TorId> receivers_of_parts_;
};

}  // namespace heliostat
