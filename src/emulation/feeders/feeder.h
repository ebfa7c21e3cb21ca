#pragma once

#include <memory>

#include "emulation/feeders/trace_player.h"
#include "formats/trace.h"
#include "protocol/node.h"

namespace heliostat {

// What one feeder has been told, in total.
struct FeederTotals {
  struct Accepted {
    Incarnation by;
    Bytes bytes;
  };
  std::vector<Accepted> accepted;  // Acknowledged, by each incarnation of the host.
  Bytes refused;                   // Offered while the host was down, or never acknowledged.
  Bytes unanswered;       // Of those, the ones that a host has yet to answer for. It may only be paused.
  bool finished = false;  // Every row has been offered, and answered or given up on.
};

// Every feeder of one replay, and its recorder, name it by the start that they were given.
inline std::uint64_t feed_starting_at(Time start) {
  return static_cast<std::uint64_t>(start.time_since_epoch().count());
}

// Plays the servers of one host's ToRs: a client that turns trace rows into the bytes that have arrived.
// It sends its batches ahead, many at a time, and the host holds each until its time.
class Feeder : public Node {
 public:
  static constexpr Duration kLead = 100ms;

  // The trace begins at `start`, by the feeder's clock. It greets the host before then. No other feeder of
  // the host has this `id`.
  Feeder(const Site& site, HostId host, std::unique_ptr<TraceCursor> rows, Time start, std::uint64_t id = 0,
         Duration lead = kLead)
      : Feeder(site, host, std::make_unique<TracePlayer>(site, host, std::move(rows), start), start, id,
               lead) {}
  // The same with another player, which has the same start.
  Feeder(const Site& site, HostId host, std::unique_ptr<Player> player, Time start, std::uint64_t id,
         Duration lead = kLead);

  // Lets a recorder in another process check that it has the same rows. Call it before the first tick.
  void set_rows_digest(std::uint64_t digest) { rows_digest_ = digest; }

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void disconnected(Time now, NodeId peer) override;
  Time tick(Time now, Outbox& out) override;

  [[nodiscard]] FeederTotals totals() const;

 private:
  // An incarnation of the host that has welcomed us.
  struct Session {
    Incarnation host;
    Time trace_start;  // By its clock.
  };

  // Returns when there is next something to send.
  Time play(Time now, Outbox& out);
  void lose_host(Time now);
  void play_read(std::deque<ArrivalBatch>& batches);
  void welcomed(Time now, const IngressWelcome& welcome);
  bool ask_new_boot_again(Time now, const IngressWelcome& welcome);
  void acknowledged(Time now, const ArrivalAck& ack);
  [[nodiscard]] IngressHello hello(Time now) const;
  [[nodiscard]] Bytes unacknowledged() const;
  void count_accepted(Incarnation by, ByteCounter accepted);
  void offer(Time now, ArrivalBatch batch, Outbox& out);

  const Site& site_;
  NodeId host_;
  Time start_;
  std::uint64_t id_;
  Duration lead_;
  std::uint64_t rows_digest_ = 0;
  std::unique_ptr<Player> player_;
  std::deque<std::pair<Time, std::size_t>> ahead_;  // The time and size of each batch that is not due yet.
  std::size_t items_ahead_ = 0;
  bool must_restate_ = false;
  std::uint64_t restated_in_ = 0;
  std::optional<Session> session_;
  Incarnation newest_boot_;
  Time newest_boot_heard_at_;
  bool connected_ = false;
  bool announced_ = false;  // The host has acknowledged a batch, and so knows when the trace starts.
  Time ask_at_;             // When to say hello, or ask for an answer, again.
  Time answer_wanted_at_;
  std::uint64_t sequence_ = 0;
  std::uint64_t welcomed_after_ = 0;  // The last batch before the latest welcome.
  std::uint64_t awaited_ = 0;         // An answer to this batch or a later one covers all.
  Time owed_since_ = kNever;          // Since when the host has owed us an answer, and given none.
  Bytes offered_;
  Bytes unsent_;
  Bytes declined_;  // Of those offered, what a welcome has shown that no host will take.
  std::vector<FeederTotals::Accepted> accepted_;
};

}  // namespace heliostat
