// Between a ToR host and the clients that feed it traffic or send probes. See docs/internals/data-plane.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/enum_names.h"
#include "protocol/traffic.h"

namespace heliostat {

inline constexpr Bytes kMaxRunBytes{std::int64_t{1} << 46};
inline constexpr Duration kMaxTraceTime = 24h * 365 * 20;

// Opens a feed, or finds out what became of one.
struct IngressHello {
  std::uint64_t feed = 0;    // Names the replay, for its recorder.
  std::uint64_t feeder = 0;  // Drawn at random, since two replays may have one name.
  // What the feeder knows, for a host that has forgotten it meanwhile.
  Incarnation host;
  std::uint64_t sequence = 0;
  ByteCounter accepted;
  Time asked_at;                  // By the client's clock.
  std::uint64_t rows_digest = 0;  // Of the rows that it has for this host.
};
struct IngressWelcome {
  Incarnation host;
  Time asked_at;         // From the hello.
  Time host_time;        // When the host answered.
  ByteCounter accepted;  // As in an acknowledgement.

  [[nodiscard]] bool well_formed() const { return is_plausible(asked_at) && is_plausible(host_time); }
};

// Bytes that reached a ToR for one destination, evenly over a step.
struct ArrivalRun {
  TorId dst;  // May be kAllTors.
  Bytes bytes;

  [[nodiscard]] bool well_formed() const { return dst != kNoTor && in_range(bytes, kMaxRunBytes); }
};

// Adds `runs` to `sums`, up to kMaxRunBytes each. Both are in order of destination.
void add_runs(std::vector<ArrivalRun>& sums, std::span<const ArrivalRun> runs,
              std::vector<ArrivalRun>& scratch);

// What a run had beyond kMaxRunBytes. No buffer or link comes near that, so it is dropped as it is accepted.
struct ArrivalExcess {
  TorId src;
  Bytes bytes;

  [[nodiscard]] bool well_formed() const { return is_tor(src) && bytes > Bytes(); }
};

// A flow with no duration, which begins to wait at its servers during its step.
struct ArrivalFlow {
  std::uint64_t flow = 0;
  TorId dst;  // May be kAllTors.
  Bytes bytes;
  ServerEnds servers;
  Duration delay{};  // From the start of the step. It does not fall from one of a step's flows to the next.

  [[nodiscard]] bool well_formed() const { return dst != kNoTor && in_range(bytes, kMaxFlowBytes); }
};

// All that reached one ToR in a stretch of time. Times count from the start
// of the trace, which may lie within the first step.
struct ArrivalStep {
  TorId src;
  bool continues = false;  // Another step will follow without a gap, so the ToR should wait for it.
  Duration start{};
  Duration end{};
  std::uint32_t runs = 0;  // How many of the batch's runs are this step's. They rise by destination.
  std::uint32_t flows = 0;

  [[nodiscard]] bool well_formed() const {
    return is_tor(src) && start >= -kMaxFrameSpan && start < end && end <= kMaxTraceTime;
  }
};

// A change in a pair's rate, which steps blur. It comes with the read that it falls in, and so no later than
// its step. The emulated counters and links use it: no ToR agent sees it.
struct ArrivalEdge {
  TorId src;
  TorId dst;  // May be kAllTors.
  Duration at{};
  ShortRate change;

  [[nodiscard]] std::uint32_t key() const { return (std::uint32_t{src.value} << 16U) | dst.value; }
  static std::pair<TorId, TorId> pair_of(std::uint32_t key) {
    return {TorId(key >> 16U), TorId(key & 0xffffU)};
  }
  [[nodiscard]] bool well_formed() const {
    return is_tor(src) && dst != kNoTor && at >= 0ns && at <= kMaxTraceTime;
  }
};

struct ArrivalBatch {
  std::uint64_t feed = 0;
  std::uint64_t feeder = 0;
  Incarnation host;            // Any other incarnation refuses the batch.
  std::uint64_t sequence = 0;  // Rises within a feed. A host ignores a batch that does not.
  bool wants_answer = true;
  Time trace_start;  // By the host's clock.
  std::vector<ArrivalStep> steps;
  std::vector<ArrivalRun> runs;  // In the order of the steps.
  std::vector<ArrivalFlow> flows;
  std::vector<ArrivalExcess> excess;
  std::vector<ArrivalEdge> edges;
  // The read of the counters that it leads up to. A host holds the batch until then.
  std::optional<Duration> read_at;
  bool restates = false;  // Its edges start from silence, whatever earlier ones said.

  [[nodiscard]] std::size_t items() const { return steps.size() + runs.size() + flows.size() + edges.size(); }
  // Keeps the memory.
  void clear();
  [[nodiscard]] Bytes bytes() const;
  // The steps share out exactly the runs and flows, and none of them is from a ToR to itself.
  [[nodiscard]] bool well_formed() const;
};

// Answers a batch that wants an answer, or is from a feed that the host does not know.
struct ArrivalAck {
  Incarnation host;
  bool known = false;          // If not, the feed must say hello again.
  std::uint64_t sequence = 0;  // The highest seen.
  ByteCounter accepted;        // All that this incarnation has taken from the feed.
};

// A batch before this one never came, so the feeder should restate its rates.
struct EdgesLost {
  std::uint64_t sequence = 0;
};

enum class ProbeVia : std::uint8_t { kStatic, kRotor, kDirect, kPacket };
constexpr auto enum_names(ProbeVia) {
  return std::to_array<std::string_view>({"static", "rotor", "direct", "packet"});
}

// To the destination's host, which answers with ProbeAwaited, and with ProbeArrived when the probe comes.
struct AwaitProbe {
  std::uint64_t id = 0;
};
struct ProbeAwaited {
  std::uint64_t id = 0;
};
struct ProbeArrived {
  Probe probe;
};

// To the source's host, which answers only if it has no such path.
struct SendProbe {
  std::uint64_t id = 0;
  TorId src;
  TorId dst;
  ProbeVia via = ProbeVia::kStatic;
  bool detour = false;  // Take some other path than the best, if there is one.
  std::string payload;

  [[nodiscard]] bool well_formed() const {
    return is_tor(src) && is_tor(dst) && src != dst && payload.size() <= kMaxProbePayload;
  }
};
struct ProbeRefused {
  std::uint64_t id = 0;
};

// From a client to a host, and back.
struct IngressRequest {
  std::variant<IngressHello, ArrivalBatch, AwaitProbe, SendProbe> body;
};
struct IngressReply {
  std::variant<IngressWelcome, ArrivalAck, ProbeAwaited, ProbeArrived, ProbeRefused, EdgesLost> body;
};

}  // namespace heliostat
