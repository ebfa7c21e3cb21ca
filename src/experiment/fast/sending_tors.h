#pragma once

#include <deque>

#include "agents/tor/step_rates.h"
#include "base/work_list.h"
#include "emulation/data_plane/byte_timeline.h"
#include "emulation/data_plane/sender.h"
#include "emulation/feeders/agenda.h"
#include "experiment/fast/outlet.h"
#include "experiment/fast/steady_tally.h"
#include "protocol/read_schedule.h"

namespace heliostat::fast {

// The sending side of one host's ToRs. Each is in one of two states.
//
// A *steady* ToR has no flows and no backlog, and its paths take all that it is offered. So nothing about it
// changes until a rate, a circuit or its transit does. Then allot() deals its rates among the paths again,
// and the receivers are told the difference.
//
// Any other ToR is *stepped*: the real Sender serves it, in the steps that a feeder would bring, until a step
// leaves it steady again.
class SendingTors final : public TorQueues {
 public:
  // The references outlive this. The listener is told what flows bring.
  SendingTors(const Site& site, HostId host, CounterListener& flow_listener, Ledger& ledger);

  // Each comes in order of time, and before run_until() passes it.
  void expect(std::span<const TrafficChange> traffic, std::span<const CircuitChange> circuits);
  void hear(Time now, LoadAnswer& answer);

  [[nodiscard]] Time next_due() const;
  // The link model must have answered for that time.
  void run_until(Time end);
  // From the last `end` on.
  void set_outages(const Outages& outages);
  // Ends the ToR's step at the last `end`, if it is in one.
  Sender& catch_up(TorId tor);

  [[nodiscard]] bool backlogged(TorId tor) const override {
    return context_.statuses[index_of(tor)].backlogged;
  }
  [[nodiscard]] Bytes free_buffer(TorId tor) const override {
    return site_.fabric.buffer - buffered(index_of(tor));
  }

  Outlet& outlet() { return outlet_; }
  [[nodiscard]] const Paths& paths() const { return paths_; }
  [[nodiscard]] const Grain& grain() const { return grain_; }
  [[nodiscard]] std::size_t stepped() const { return stepped_; }
  [[nodiscard]] bool idle() const { return stepped_ == 0 && traffic_.empty(); }
  // The end of the last step, or kNever while a ToR is stepped.
  [[nodiscard]] Time stepped_until() const { return stepped_ > 0 ? kNever : stepped_until_; }
  [[nodiscard]] Time newest_flows_read_at() const { return newest_flows_read_at_; }
  // The ToRs that have had a step since the caller last emptied this.
  std::vector<TorId>& unsteady() { return unsteady_; }
  // Likewise, the steady ones whose buffers have changed.
  std::vector<TorId>& reallotted() { return reallotted_; }

  // Enters in the ledger what has been accepted up to the last `end`, and adds the events that tell when.
  void take_events(std::vector<Event>& events);
  // The fractions of bytes that the ledger lacks: of accepted bytes, of delivered ones, and of those that
  // took no path.
  [[nodiscard]] const Volume& accepted_fraction() const { return steady_accepted_.fraction(); }
  [[nodiscard]] const Volume& delivered_fraction() const { return on_circuits_.fraction(); }
  [[nodiscard]] const Volume& left_out_of_steps() const { return left_out_of_steps_; }
  [[nodiscard]] std::vector<WaitingFlow> waiting_flows() const;
  void count_held(ByteCounter& held) const;
  // Sets what concerns buffers, and with `details` the ToRs' totals.
  void describe(bool details, HostRecord& record) const;
  [[nodiscard]] Queueing queueing() const;

 private:
  struct Pair {
    TorId dst;
    std::uint16_t circuits = 0;
    std::int32_t rotor_slots = 0;
    BitRate circuit_rate;  // Of each.
    BitRate rate;
    BitRate tallied;  // What the tally takes it to send, or -1 if some of that is off its circuits.
    std::unique_ptr<SteadyTally> tally;
    std::optional<Duration> relay_wait;  // Once it has used relays.
  };
  // What a pair of a steady ToR sends beyond its circuits.
  struct Overflow {
    TorId dst;
    EnumArray<Path, BitRate> sent;
  };
  // Of a stepped ToR.
  struct Step {
    Time start;
    Time end;
    bool follows_up = false;  // The next read is a step of its own too.
    bool had_flows = false;   // In a part of the step that was taken early.
    std::vector<TrafficChange> changes;
    std::vector<ArrivalFlow> flows;
    std::vector<TorId> ports;  // As the sender has been told.
  };
  struct Tor {
    std::vector<Pair> pairs;          // In order of destination.
    std::vector<Overflow> overflows;  // Likewise.
    BitRate offered;
    BitRate on_circuits;  // While it is steady, and its receivers need not be told of that.
    // What its rotors could take besides. Negative unless they take all that its circuits leave.
    BitRate rotor_room{-1};
    bool stepped = false;
    bool has_had_flows = false;
    Time changed_at = kLongAgo;  // Its rates, its circuits or its state.
    Bytes peak_buffer;           // These three are of the time in which it is steady.
    double waiting = 0;          // The mean bytes that wait for its links.
    RunningVolume accepted;
    std::unique_ptr<Step> step;  // From its first on.
  };
  struct Moment {
    Duration at;  // Since kTraceStart.
    TorId tor;
  };

  [[nodiscard]] std::size_t index_of(TorId tor) const { return tor.value - first_.value; }
  Tor& state(TorId tor) { return tors_[index_of(tor)]; }
  std::span<TorId> ports_of(TorId tor);
  [[nodiscard]] Bytes buffered(std::size_t index) const;

  // sending_tors.cpp.
  void play_instant(Time at);
  void prefetch_ahead(const auto& queue, auto&& tor_of);
  void change_rate(const TrafficChange& change);
  void change_circuit(const CircuitChange& change);

  // steady_tors.cpp.
  // Returns whether the ToR can be steady. If so, keep_steady() may follow.
  bool allot_rates(Time at, TorId tor);
  void keep_steady(Time at, TorId tor);
  // Deals out the rate of one pair that had so much beyond its circuits `before`, and so much `carried` on
  // them. Returns false if that could affect the others.
  bool allot_alone(Time at, TorId tor, Pair& pair, BitRate before, BitRate carried);
  [[nodiscard]] Allotment allotment_of(const Pair& pair) const;
  [[nodiscard]] BitRate carried_of(const Pair& pair) const {
    return std::min(pair.rate, pair.circuit_rate * pair.circuits);
  }
  void leave_steady(Time at, TorId tor);
  void tally(Time at, TorId tor, Pair& pair, const EnumArray<Path, Bytes>& sent, double waited_byte_nanos);
  void tally_on_circuits(Time at, TorId tor, Pair& pair, BitRate rate);
  void set_overflows(Time at, Tor& tor);
  void change_on_circuits(Time at, Tor& tor, BitRate by);
  // Whether its circuits carry all of the pair, so that it affects no other, and no receiver.
  [[nodiscard]] bool is_apart(const Pair& pair) const {
    return pair.rate <= (circuits_fit_ ? pair.circuit_rate * pair.circuits : BitRate());
  }
  void set_steady_sums(Time at, Tor& tor, BitRate accepted, double waiting);

  // stepped_tors.cpp.
  void begin_steps(Time at, TorId tor);
  [[nodiscard]] Time usual_step_end(Time start, TorId tor);
  Time sweep_after(Time start);
  void end_step_by(Time end, TorId tor);
  void begin_flow(const TrafficChange& flow);
  void take_step(Time end, TorId tor);
  void finish_step(Time at, TorId tor);

  const Site& site_;
  TorId first_;
  // No receiver can lack room for what circuits bring, so that counts as delivered here.
  bool circuits_fit_ = site_.fabric.servers_keep_up();
  Ledger& ledger_;
  ReadSchedule reads_;
  Grain grain_;
  Paths paths_;
  Outlet outlet_;
  LinkRates links_;
  StepRates flow_rates_;
  SenderContext context_;
  std::vector<Sender> senders_;
  std::vector<Tor> tors_;
  std::vector<Bytes> steady_buffered_;  // Apart from the rest, as every report reads it.
  std::vector<TorId> ports_;            // By ToR, then demand-aware spine.

  std::deque<TrafficChange> traffic_;
  std::deque<CircuitChange> circuits_;
  std::deque<Moment> link_news_;
  Agenda<Moment> step_ends_;
  WorkList<TorId> changed_;  // In the instant in hand, by place in the host.
  Time clock_ = kTraceStart;

  std::size_t stepped_ = 0;
  Time stepped_until_ = kLongAgo;
  Time newest_flows_read_at_ = kLongAgo;
  Time sweep_at_ = kLongAgo;
  std::vector<TorId> unsteady_;
  std::vector<TorId> reallotted_;
  ByteTimeline accepted_in_steps_;
  Time counted_until_ = kTraceStart;
  Volume left_out_of_steps_;
  RunningVolume steady_accepted_;
  RunningVolume on_circuits_;
  double steady_waiting_ = 0;
  double steady_byte_nanos_ = 0;
  Time waiting_since_ = kTraceStart;

  // Scratch.
  std::vector<Allotment> allotments_;
  std::vector<Overflow> overflows_;
  const TorRates* rates_ = nullptr;
  std::vector<ArrivalRun> runs_;
};

}  // namespace heliostat::fast
