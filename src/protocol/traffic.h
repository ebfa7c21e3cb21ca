// The frames that cross a link between a ToR host and a switch. See docs/internals/data-plane.md.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/id_limits.h"
#include "base/server_ends.h"
#include "base/units.h"
#include "fabric/port_set.h"
#include "fabric/tor_range.h"
#include "protocol/flow_id.h"
#include "protocol/grant.h"
#include "protocol/host_orders.h"
#include "protocol/ledger.h"
#include "protocol/link_loads.h"

namespace heliostat {

inline constexpr Bytes kMaxFrameBytes{std::int64_t{1} << 37};  // Three times what the fastest link needs.
inline constexpr Bytes kMostWaitingFlowBytes{std::int64_t{1} << 60};  // Of one pair, so that sums fit.
inline constexpr Duration kMaxFrameSpan = 1s;
inline constexpr Duration kMostClockAhead = 24h * 365;
inline constexpr std::size_t kMaxProbePayload = 4096;

constexpr bool in_range(Bytes bytes, Bytes most) { return bytes >= Bytes() && bytes <= most; }

// The low bits of the number of the frame period in which bytes left their source. Receivers charge their
// capacity by round, so a frame that a slow process held up is not mistaken for a burst.
using Round = Id<struct RoundTag, std::uint16_t>;

// The rounds over which a frame's bytes were sent. Its ends count parts from the start of the first.
struct RoundSpan {
  static constexpr std::int64_t kParts = 256;  // In a round.
  static constexpr std::int64_t kMostParts = 64 * kParts;

  Round first;
  std::uint16_t end = 0;
  std::uint8_t start = 0;
  bool steady = true;  // They were sent evenly. If not, they were sent at unknown times in the span.

  [[nodiscard]] bool well_formed() const { return start <= end && end <= kMostParts; }
  // How many rounds after the first it ends.
  [[nodiscard]] std::int64_t further_rounds() const { return end == 0 ? 0 : (end - 1) / kParts; }

  // Calls `take(round, part)` for each round, with parts that add up to `bytes`.
  void divide(Bytes bytes, auto&& take) const {
    Round round = first;
    Bytes taken;
    for (std::int64_t edge = kParts; edge < end; edge += kParts, round = round.next()) {
      const Bytes so_far(mul_div(bytes.value, edge - start, end - start));
      take(round, so_far - std::exchange(taken, so_far));
    }
    take(round, bytes - taken);
  }
};

// Whose the bytes on a circuit are, if not its own pair's. The fields are those of their Cargo.
struct CircuitTransit {
  TorId src;
  TorId dst;
  TorId receiver = kNoTor;
  bool to_all = false;

  [[nodiscard]] bool exists() const { return receiver != kNoTor; }
  [[nodiscard]] bool well_formed() const { return is_tor(src) && is_tor(dst) && receiver != kAllTors; }
};

// A run of packets on one demand-aware circuit.
struct CircuitFrame {
  TorId src;
  TorId dst;
  GrantId grant;
  Bytes bytes;
  Time start;  // By the sender's clock.
  Duration span{};
  RoundSpan rounds;
  Bytes of_flows;           // With no duration, which wait where other bytes would be dropped.
  std::uint32_t batch = 0;  // That those are in, by its FlowNote.
  CircuitTransit transit;
  std::uint32_t bad_packets = 0;  // They were damaged on the way, and are not among the bytes.

  [[nodiscard]] bool well_formed() const {
    return is_tor(src) && is_tor(dst) && in_range(bytes, kMaxFrameBytes) && is_plausible(start) &&
           span >= 0ns && span <= kMaxFrameSpan && in_range(of_flows, bytes);
  }
};

// Bytes of one pair that travel together over rotor or static spines.
struct Cargo {
  TorId dst;
  RoundSpan rounds;
  bool to_all = false;  // With `src` and `batch`, the FlowNote that tells of them.
  bool lost = false;    // Found a full relay. It travels on only to be counted against its destination.
  TorId src;
  std::uint32_t batch = 0;
  Bytes bytes;
  // Where bytes whose route has another pair's circuit are bound. If that is not `dst`, then `dst` is the
  // relay whose circuit is their last hop.
  TorId receiver = kNoTor;

  [[nodiscard]] bool of_flows() const { return batch != 0; }  // With no duration.
  [[nodiscard]] bool over_circuits() const { return receiver != kNoTor; }
  [[nodiscard]] TorId bound_for() const { return over_circuits() ? receiver : dst; }
  [[nodiscard]] bool well_formed() const {
    return is_tor(dst) && is_tor(src) && receiver != kAllTors && in_range(bytes, kMaxFrameBytes);
  }
};

// One hop on a rotor spine, or across the packet network. Unless `to` is the destination, it relays the
// cargo.
struct RotorFrame {
  TorId from;
  TorId to;
  bool relayed = false;  // This is the second hop.
  Cargo cargo;

  [[nodiscard]] bool well_formed() const {
    return is_tor(from) && is_tor(to) && (!relayed || to == cargo.dst);
  }
};

// One hop on a static spine.
struct StaticFrame {
  TorId from;
  TorId to;
  bool rerouted = false;  // A relay has replaced its route, which happens at most once.
  Cargo cargo;
  std::vector<SpineId> onward;  // The rest of the route, last hop first.
  bool announced = false;       // By a RouteNote.

  [[nodiscard]] bool well_formed() const { return is_tor(from) && is_tor(to); }
};

// Evenly spread traffic on a rotor spine or the packet network. Going up, from a host's ToRs to all others;
// going down, from all ToRs to a host's.
struct SpreadFrame {
  Round round;
  Bytes bytes;

  [[nodiscard]] bool well_formed() const { return in_range(bytes, kMaxFrameBytes); }
};

// How far a source had got at one time with its flows between two servers, or between whole racks.
struct FlowMark {
  enum class Kind : std::uint8_t { kProgress, kBegan, kEnded };

  Kind kind = Kind::kProgress;
  ServerEnds servers;
  Time at;
  Bytes waiting;  // Of all those flows, just after.
  FlowId flow;    // That began, or whose last byte left.
  Bytes size;
  Duration travel{};  // How long that byte takes to arrive.

  [[nodiscard]] Bytes waiting_before() const { return kind == Kind::kBegan ? waiting - size : waiting; }
  [[nodiscard]] bool well_formed() const {
    return is_plausible(at) && is_plausible(flow.began) && in_range(size, kMaxFlowBytes) &&
           in_range(waiting, kMostWaitingFlowBytes + kMaxFlowBytes) && waiting_before() >= Bytes() &&
           travel >= 0ns && travel <= 1h;
  }
};
constexpr auto enum_names(FlowMark::Kind) {
  return std::to_array<std::string_view>({"progress", "began", "ended"});
}

// The batches that a pair has sent since it last had no flows.
struct FlowRun {
  std::uint32_t first_batch = 0;
  ByteCounter sent;
};

// Tells the receiver what a source did with its flows with no duration during one frame period. Notes are
// bookkeeping, not traffic: any spine passes them to any host, and each goes by two. Their times are by the
// source's clock.
struct FlowNote {
  TorId src;
  TorId dst;
  std::uint32_t batch = 0;  // Names the bytes in frames. Never 0 from a host.
  Time from;
  Time until;
  Bytes sent;
  PortSet circuits;  // That the pair had at the start.
  bool continues = false;
  std::vector<FlowMark> marks;  // In order of time.
  bool to_all =
      false;       // It tells of this receiver's part of the flows to all ToRs, and not of the pair's own.
  FlowRun before;  // So that a receiver can tell what the notes that it missed told of.
  Duration clock_ahead{};  // Of the source, against the spine that carries the note.
  std::uint8_t parts = 1;  // That each of its flows is cut into.

  [[nodiscard]] bool well_formed() const {
    const auto within = [&](const FlowMark& mark) { return mark.at >= from && mark.at <= until; };
    return is_tor(src) && is_tor(dst) && is_plausible(from) && is_plausible(until) && from <= until &&
           until - from <= 24h && clock_ahead >= -kMostClockAhead && clock_ahead <= kMostClockAhead &&
           in_range(sent, kMaxFlowBytes) && std::ranges::all_of(marks, within);
  }
};

// A flow to all ToRs is cut into parts, each for one receiver, and is finished when all of them are.
// In a large fabric, some evenly spaced receivers stand for all.
inline constexpr std::int64_t kMostPartsOfFlow = 128;

// From a source that has had flows, since their receiver may serve them for longer than it sends them.
struct CircuitNote {
  TorId src;
  TorId dst;
  Time at;
  std::uint8_t port = 0;  // Counts demand-aware spines.
  bool lit = false;
  Duration clock_ahead{};  // As in a FlowNote.

  [[nodiscard]] bool well_formed() const {
    return is_tor(src) && is_tor(dst) && is_plausible(at) && clock_ahead >= -kMostClockAhead &&
           clock_ahead <= kMostClockAhead;
  }
};

// Each hop takes a frame a period or two, so one on a long static route comes after its receiver has given
// the room of those rounds to others. This goes ahead of it, in one hop.
struct RouteNote {
  Cargo cargo;
};

struct ProbeHop {
  SpineId spine;
  TorId to;

  [[nodiscard]] bool well_formed() const { return is_tor(to); }
  friend bool operator==(const ProbeHop&, const ProbeHop&) = default;
};

// One real packet. It is in no ledger.
struct Probe {
  std::uint64_t id = 0;
  TorId src;
  std::vector<ProbeHop> route;
  std::uint32_t hop = 0;  // The one that it is crossing.
  std::string payload;
  GrantId grant;  // If its first hop is a circuit.
  Time sent_at;   // By the clock of its source.

  [[nodiscard]] TorId from() const { return hop == 0 ? src : route[hop - 1].to; }
  [[nodiscard]] bool well_formed() const {
    return is_tor(src) && is_plausible(sent_at) && hop < route.size() && route.size() <= kMaxTors &&
           payload.size() <= kMaxProbePayload;
  }
};

struct Traffic {
  std::vector<CircuitFrame> circuit_frames;
  std::vector<RotorFrame> rotor_frames;
  std::vector<StaticFrame> static_frames;
  std::vector<SpreadFrame> spread_frames;
  std::vector<FlowNote> flow_notes;
  std::vector<CircuitNote> circuit_notes;
  std::vector<RouteNote> route_notes;
  std::vector<Probe> probes;
  std::vector<LoadReport> load_reports;
  std::vector<LoadAnswer> load_answers;
  std::vector<TorRange> absent_tors;  // Going up, those that get no part of the spread frames.

  [[nodiscard]] bool empty() const;
  // Of every kind of frame.
  [[nodiscard]] Bytes bytes() const;
  // Whether it holds something, such as a probe, that should not wait to share a packet.
  [[nodiscard]] bool urgent() const { return !probes.empty(); }

  // Adds to the frame of that round, as far as it has room.
  void add_spread(Round round, Bytes amount);
  // Appends all of `other`, and leaves it empty.
  void take(Traffic& other);
};

// Between the emulated ToRs of a host and an emulated spine, either way. It keeps no order with respect to
// the agents' messages, and may lag far behind them.
struct Frames {
  Incarnation sender;
  Incarnation receiver;        // 0 if the sender knows of none, and so asks for an answer.
  std::uint64_t sequence = 0;  // Rises from 1 with each message of `sender` to this node.
  ByteCounter bytes_before;    // All traffic that `sender` has sent to `receiver` before.
  Traffic traffic;
  std::vector<HostId> quiet_hosts;  // From a spine: those that it cannot reach.
  bool unheard = false;             // The receiver's messages are not arriving.
  ByteCounter passed_on;    // The part of `receiver`'s traffic that `sender` has had and no longer holds.
  ByteCounter written_off;  // How far `sender` had got in its traffic when it last took the link for lost.
  Time sent_at;
  // Sorted. From a host: those that it cannot use. From a spine: those that no host which it reaches can use.
  std::vector<SpineId> silent_spines;
  DrainNews drain_news;
  // Parts whose process is about to restart, and which traffic is to avoid as if they were drained. A host
  // names its ToRs. A spine names itself, and what its hosts have named.
  DrainSet leaving;
  std::uint64_t heard = 0;   // The `sequence` of the last message that `sender` took from `receiver`.
  bool asks_answer = false;  // `sender` has news that `receiver` has yet to show that it has heard.
  // From a spine, it numbers the present list of quiet hosts. From a host, it numbers the list that it holds.
  std::uint64_t quiet_version = 0;
  bool omits_quiet_hosts = false;  // The host has said that it holds them.
  // Sorted. The quiet hosts whose links have yet to close, and so may only be stalled. They come with that
  // list.
  std::vector<HostId> awaited_hosts;
  std::uint32_t gaps = 0;  // How often `sender` has found that messages from this node were lost.

  [[nodiscard]] bool well_formed() const {
    return sender != Incarnation() && is_plausible(sent_at) && std::ranges::is_sorted(silent_spines) &&
           std::ranges::is_sorted(awaited_hosts);
  }
};

// Takes the place of Frames on a link whose sender has nothing to say that the receiver has not acknowledged.
// It has no content, so that a transport can send the beats of many links as one list of peers.
struct LinkBeat {};

}  // namespace heliostat
