#pragma once

#include "emulation/data_plane/receivers.h"
#include "experiment/fast/outlet.h"

namespace heliostat::fast {

// The receiving side of one host's ToRs. Frames of stepped ToRs go to the real Receivers. So does what the
// steady ToRs send, made into a frame for each round and path, in any round in which a receiver could lack
// room or have flows to serve. At other times those bytes are delivered as sums, whatever the time's length.
class ReceivingTors {
 public:
  // The references outlive this.
  ReceivingTors(const Site& site, HostId host, const Paths& paths, Bytes piece, Outlet& outlet,
                Ledger& ledger);

  void paths_changed(Time at, const Paths& paths);
  void hear(Time now, const LoadAnswer& answer);
  // Takes what one host has sent. The frames stay in their place until run_until().
  void collect(Delivery& delivery);
  // Goes through the rounds that end by `sent_until`. Some ToR of any host was stepped until `stepped_until`.
  void run_until(Time now, Time sent_until, Time stepped_until);
  // These two are for flows whose end cannot wait for that of the round.
  void take_now(Time now, LastHops& frames);
  void serve_flows_now(Time now, TorId tor, std::vector<FlowLeft>& left, std::vector<FlowFinished>& finished);

  // Whether it holds nothing, and has nothing to do until more comes.
  [[nodiscard]] bool idle() const { return receivers_due_ == kNever && later_changes_.empty(); }
  [[nodiscard]] bool keeps_books() const { return crowded_until_ >= clock_; }
  // Enters in the ledger what has been delivered, and adds the events since the last call.
  void take_events(std::vector<Event>& events);
  // The fractions of bytes that the ledger lacks.
  [[nodiscard]] Volume delivered_fraction() const;
  void count_held(ByteCounter& held) const { receivers_.count_held(held); }
  // The record has the senders' totals for each ToR.
  void add_totals(HostRecord& record, Queueing& queueing) const;

 private:
  using Inflow = EnumArray<Path, RunningVolume>;
  // What each of the host's ToRs can take at least, or is sent at most.
  struct Load {
    BitRate rotors;
    BitRate statics;
    BitRate packets;
    BitRate all;

    static Load of(const Inflow& inflow);
    void add_rise(const EnumArray<Path, BitRate>& change);
    void raise_to(const Load& other);
    Load operator+(const Load& other) const {
      return {rotors + other.rotors, statics + other.statics, packets + other.packets, all + other.all};
    }
  };

  [[nodiscard]] std::size_t index_of(TorId tor) const { return tor.value - first_.value; }
  // What a ToR is sent by name, less what its packet link takes beyond the slowest, which `room_` holds.
  [[nodiscard]] Load load_at(std::size_t index) const;
  bool may_lack_room();
  void apply(const InflowChange& change);
  // Returns the changes that come later.
  std::span<const InflowChange> book_rounds(Time until);
  void begin_booking();
  // The one that has just ended.
  void book_round();
  // Returns false if no receiver can lack room for such bytes.
  bool add_frame(Path path, const Cargo& cargo);
  void tell_losses(Time before);
  EnumArray<Path, Bytes> take_sums();
  void deliver_sums(const EnumArray<Path, Bytes>& sums);

  const Site& site_;
  TorId first_;
  Ledger& ledger_;
  Rounds rounds_;
  ByteTimeline timeline_;
  EventLog events_{std::numeric_limits<std::size_t>::max()};
  Receivers receivers_;
  Queueing at_relays_;  // Of any host, as far as the link model has told this one.
  Load room_;

  std::vector<Inflow> by_tor_;  // Of named pairs.
  Inflow named_;                // The sum of those.
  Inflow spread_;
  Load peak_;                // Of named pairs. It may be too high.
  std::vector<Load> rises_;  // Scratch.
  std::vector<BitRate> spare_packet_rate_;
  std::vector<RelayLoss> losses_;
  std::vector<InflowChange> changes_;
  std::vector<InflowChange> later_changes_;  // Of the round that has yet to end.
  std::vector<LastHops*> frames_;
  LastHops steady_frames_;
  Time clock_ = rounds_.start_of(rounds_.number_at(kTraceStart));
  Time now_ = kTraceStart;  // As the receivers were last told.
  Time advanced_at_ = kLongAgo;
  Time booked_until_ = kLongAgo;
  Time crowded_until_ = kLongAgo;
  Time receivers_due_ = kNever;
  Time counted_until_ = clock_;
  std::vector<BytesMoved> moved_;
  std::vector<Event> seen_events_;  // Out of the log, and not yet taken.
};

}  // namespace heliostat::fast
