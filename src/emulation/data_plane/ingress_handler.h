#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "emulation/data_plane/byte_timeline.h"
#include "emulation/data_plane/sender.h"
#include "protocol/node.h"

namespace heliostat {

// Tells a batch's feed from others that play at the same time.
inline std::uint64_t feed_key(const ArrivalBatch& batch) {
  return batch.feed ^ (batch.feeder * 0x9e3779b97f4a7c15U);
}

// A host's end of its feeds: accepts and acknowledges batches, and hands out their steps one at a time.
class IngressHandler {
 public:
  struct Step {
    TorId src;
    std::uint64_t feed = 0;
    Time due;  // When its batch would have come, had nothing held it up.
    Time came;
    Sender::Arrivals arrivals;
    std::span<const ArrivalStep> upcoming;  // The steps that follow it in its batch.
  };

  IngressHandler(const Site& site, HostId host, Incarnation incarnation, Ledger& ledger,
                 ByteTimeline& timeline);

  IngressWelcome greet(Time now, const IngressHello& hello);
  // Calls `taken` with a batch that it accepts, by the host's clock.
  ArrivalAck accept(
      Time now, ArrivalBatch batch, const std::function<void(const ArrivalBatch&)>& taken = [](auto&) {});

  // How far the links must be known for the next step, or kNever if none waits. A step in which flows begin
  // waits for the read after it, or an agent would take a flow that is over by then to go on.
  [[nodiscard]] Time next_end();
  // Hands that step out. Its spans are valid until the next call of either.
  Step next();
  // Steps, runs and flows in the batches that have not been handed out in full.
  [[nodiscard]] std::size_t waiting() const { return waiting_items_; }
  [[nodiscard]] std::optional<FeedRecord> feed(std::uint64_t id) const;
  // Of the excess that came for one ToR.
  [[nodiscard]] Bytes dropped(TorId tor) const;
  void count_held(ByteCounter& held) const;
  void list_flows(std::vector<WaitingFlow>& flows) const;

 private:
  struct Feed {
    Time heard_at;
    std::uint64_t sequence = 0;
    ByteCounter accepted;
    Duration ahead{};                        // How far its clock has been seen to run ahead of ours.
    Duration least_delay = Duration::max();  // From the end of a batch's steps until it came.
    Duration last_delay{};
    Duration longest_delay{};
    Duration longest_stall{};
    std::optional<Time> trace_start;
    std::uint64_t rows_digest = 0;

    void note_delay(Duration delay);
  };
  struct Waiting {
    ArrivalBatch batch;
    Bytes bytes;
    Time due;
    Time came;
  };
  // How much of a batch has been handed out.
  struct Cursor {
    std::size_t steps = 0;
    std::size_t runs = 0;
    std::size_t flows = 0;
  };

  [[nodiscard]] bool can_take(Time now, const ArrivalBatch& batch) const;
  // Enters the bytes of its steps as accepted, and returns their sum.
  Bytes enter_steps(const ArrivalBatch& batch);

  const Site& site_;
  HostId host_;
  Incarnation incarnation_;
  Ledger& ledger_;
  ByteTimeline& timeline_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, Feed> feeds_;  // By feed and feeder.
  std::deque<Waiting> waiting_;                                    // None is without steps.
  Cursor settled_;                                                 // In the first batch.
  std::size_t waiting_items_ = 0;
  std::map<TorId, ByteCounter> excess_;
};

}  // namespace heliostat
