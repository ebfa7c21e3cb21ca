#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <queue>

#include "base/prefetch.h"
#include "base/random.h"
#include "emulation/feeders/agenda.h"
#include "experiment/fast/changes.h"
#include "fabric/matching.h"
#include "protocol/node.h"

namespace heliostat::fast {

// The demand-aware switches, with delays in place of their sessions and devices. They keep the order of the
// real handshake: a prepare recalls the circuits that it would evict; a mirror turns once both of its ports
// and a fibre have been released and the committed wiring has no other use for them; and a circuit is
// confirmed once it has turned and its stage has committed.
//
// Calls come in order of the time at which the leader makes them.
class Switches {
 public:
  struct Status {
    Time arrives;  // At the leader.
    SpineId spine;
    SwitchStatus status;
  };

  // The site outlives this.
  Switches(const Site& site, std::uint64_t seed);

  // Call it first. Only requests need statuses that list the ports which are dark.
  void start(Time serve_from, bool lists_ports);

  // These take the time at which the message reaches the switch.
  void prepare(Time at, std::span<const Circuit> circuits);
  void rest(Time at, SpineId spine, SwitchRest rest);
  // When a circuit last began to rest.
  [[nodiscard]] Time rested_at() const { return rested_at_; }
  // `prepared_at` is kNever if it was not prepared.
  void command(Time at, Time prepared_at, SpineId spine, const SwitchCommand& command);

  // Whether any move or message is under way.
  [[nodiscard]] bool busy() const { return next_due() != kNever || !statuses_.empty(); }
  [[nodiscard]] Time last_move_ends() const { return last_move_ends_; }
  [[nodiscard]] Time next_due() const;
  // Does all that is due then. Every message that arrives by then must have been sent.
  void step();

  std::deque<Status>& statuses() { return statuses_; }
  // A status that the caller takes to the leader itself.
  SwitchStatus report(Time now, SpineId spine);
  [[nodiscard]] Time reported_at(SpineId spine) const {
    return spines_[spine.value - first_spine_].reported_at;
  }
  // The time of the first change of a circuit that has not been taken.
  [[nodiscard]] Time next_change() const;
  // Replaces `changes` with the host's before `end`, in no order.
  void take_changes(Time end, HostId host, std::vector<CircuitChange>& changes);

 private:
  enum class Grant : std::uint8_t { kNone, kAwaited, kHeld };

  struct alignas(kCacheLineBytes) Port {
    Grant grant = Grant::kNone;
    bool rests = false;
    std::optional<Time> fibre_from;  // When its fibre's last holder lets go. Empty if it has no fibre.
    Epoch epoch;
    Epoch unsettled_since;  // The epoch with which it last began to move.
    Time confirm_at;
    Duration way{};  // Of the confirmation.
    MoveTimes times;
    Time sender_free_at = kLongAgo;    // Of this ToR's transmit port,
    Time receiver_free_at = kLongAgo;  // and of its receive port.
    Time released_at = kLongAgo;

    [[nodiscard]] bool moves(Time now) const { return grant == Grant::kAwaited || sender_free_at > now; }
  };
  struct Spine {
    Matching committed;
    IdVector<TorId, Port> ports;
    std::vector<Circuit> lit;  // Since the last status.
    Time reported_at = kLongAgo;
    Time news_at = kNever;  // When it will next report by itself.
    std::uint64_t reports = 0;
    EpochStamp applied;
    std::deque<std::pair<Time, EpochStamp>> commands;  // That had not arrived by the last status.
    std::deque<std::pair<Epoch, TorId>> unsettled;     // Some may have settled since.
    SwitchRest rests;
  };
  // For a device that makes one batch of moves at a time.
  struct Device {
    Time began_at = kLongAgo;
    Time idle_at = kLongAgo;
  };
  struct Bundle {
    std::size_t ever_used = 0;
    std::priority_queue<Time, std::vector<Time>, std::greater<>> freed_at;  // Of those that are free again.
  };
  struct Timer {
    enum class Kind : std::uint8_t { kConfirm, kCleared, kNews, kAnswer };

    Duration at;  // Since the epoch.
    SpineId spine;
    TorId src;
    Kind kind = Kind::kConfirm;
  };

  Spine& state(SpineId spine) { return spines_[spine.value - first_spine_]; }
  void begin_messages() {
    ++turn_;
    messages_ = 0;
  }
  // How long a message of this turn takes to the ToR's host, behind those to other hosts.
  Duration way_to(TorId tor);
  void expect_move(SpineId spine, TorId src, TorId dst);
  void list_displaced(SpineId spine, TorId src, TorId dst);
  void recall_displaced(Time at);
  void recall(Time at, SpineId spine, TorId src);
  void set_resting(Time at, const Circuit& circuit, bool rests);
  void vacate(Time at, SpineId spine, TorId src);
  void rewire(Time at, Time prepared_at, SpineId spine, const SwitchCommand& command);
  void move(Time at, Time prepared_at, Epoch epoch, const Circuit& circuit);
  // Returns when the fibre is free.
  Time take_fibre(const Circuit& circuit);
  // Returns when all of them have turned.
  Time turn_mirrors(Time ready_at, const Circuit& circuit);
  void set_timer(Time at, SpineId spine, TorId src, Timer::Kind kind = Timer::Kind::kConfirm) {
    timers_.push({at.time_since_epoch(), spine, src, kind});
  }
  void ring(const Timer& timer);
  void confirm(SpineId spine, TorId src);
  void unsettle(Time at, SpineId spine, TorId src);
  void note_news(Time at, SpineId spine);

  const Site& site_;
  const RehearsalSettings& costs_;
  std::size_t first_spine_;
  Random random_;
  Time rested_at_ = kLongAgo;
  Time serve_from_;
  bool lists_ports_ = false;
  Time last_move_ends_ = kLongAgo;
  std::vector<Spine> spines_;
  boost::unordered_flat_map<DeviceId, Device> devices_;
  boost::unordered_flat_map<BundleId, Bundle> bundles_;
  Agenda<Timer> timers_;
  std::deque<Status> statuses_;
  IdVector<HostId, std::vector<CircuitChange>> changes_;
  std::vector<std::pair<SpineId, TorId>> displaced_;
  std::vector<Circuit> moving_;  // Scratch.
  // For each host, the last turn in which it was sent a message, and its place in that.
  IdVector<HostId, std::pair<std::uint64_t, std::int64_t>> places_;
  std::uint64_t turn_ = 0;
  std::int64_t messages_ = 0;
};

}  // namespace heliostat::fast
