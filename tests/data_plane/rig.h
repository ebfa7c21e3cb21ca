#pragma once

#include <cstdlib>
#include <map>
#include <memory>
#include <optional>
#include <ostream>
#include <set>
#include <vector>

#include "emulation/data_plane/data_plane.h"
#include "emulation/feeders/feeder.h"
#include "emulation/feeders/pinger.h"
#include "emulation/switch/crossbar.h"
#include "fabric/random_fabric.h"

namespace heliostat {

// `dst` may be kAllTors.
TraceRow stream(int src, TorId dst, Rate rate, Duration duration, Duration start = 0ns);
inline TraceRow stream(int src, int dst, Rate rate, Duration duration, Duration start = 0ns) {
  return stream(src, TorId(dst), rate, duration, start);
}
TraceRow flow(int src, int dst, Bytes bytes, Duration start = 0ns);

// Feeders, data planes and crossbars, wired together with no delay, no sessions and no controller. Every
// message goes through the codec. The rows are numbered from 1, as their lines. Times count from the start of
// the trace, at which ToR 0 has a turn.
class Rig {
 public:
  struct Run {
    TorId src;
    TorId dst;
    Bytes bytes;
    Duration start;
    Duration end;
    Duration told_at;
  };

  Rig(const Fabric& fabric, std::vector<TraceRow> rows, std::size_t hosts = 4);
  ~Rig();

  // Feeds another trace to the same hosts, from now on. Returns when it starts.
  Duration replay(std::vector<TraceRow> rows);
  // The same, while the earlier traces play on. Its lines follow theirs.
  Duration replay_beside(std::vector<TraceRow> rows);
  void run_until(Duration until);
  // Runs until nothing is left to do, which must come about.
  void drain();
  Result<PingReply> ping(int src, int dst, ProbeVia via);

  // The circuit is lit at once. `index` counts demand-aware spines.
  void connect(int index, int src, int dst);
  void release(int index, int src, int dst);
  // Frames to a dead spine or host are dropped. The others hear of it from announce_outages().
  void kill(SpineId spine) { dead_.spines[spine] = true; }
  void kill(HostId host);
  void revive(SpineId spine) { dead_.spines[spine] = false; }
  void set_drained(const Drain& part, bool drained) { drains_.set(part, drained); }
  void announce_outages();
  // The host does nothing more, and what it held stays held.
  void halt(HostId host);
  // Before the host has had any traffic.
  void set_clock(HostId host, Duration ahead);
  // The hosts learn of it at once. A host's jump must be over 20 s. The link model's clock stays.
  void jump_clock(HostId id, Duration forward);
  void jump_spine_clocks(Duration forward);
  // Whether the link model's answers are lost from now on.
  void lose_answers(bool lose) { loses_answers_ = lose; }
  // The feeders do not run until then.
  void stall_feeders(Duration until) { stalled_until_ = trace_start_ + until; }

  [[nodiscard]] Time trace_start() const { return trace_start_; }
  [[nodiscard]] const Site& site() const { return site_; }
  [[nodiscard]] const DataPlane& plane_of(int tor) const;
  [[nodiscard]] Bytes offered() const { return offered_; }
  [[nodiscard]] Bytes accepted() const { return ledger_.accepted - ByteCounter(); }
  [[nodiscard]] Bytes delivered(Path path) const { return ledger_.delivered[path] - ByteCounter(); }
  [[nodiscard]] Bytes dropped(DropCause cause) const { return ledger_.dropped[cause] - ByteCounter(); }
  [[nodiscard]] Bytes delivered() const;
  // By the start of the frame period in which the bytes count. The start of a very long run is left out.
  std::map<Duration, Bytes> take_deliveries();
  [[nodiscard]] Bytes dropped() const;
  [[nodiscard]] Bytes held() const;
  [[nodiscard]] Bytes peak_buffer() const;  // Of any ToR.
  [[nodiscard]] std::uint64_t dark_link_packets() const { return ledger_.dark_link_packets; }
  [[nodiscard]] std::map<std::uint64_t, Duration> finish_times() const;  // By the clock of each source.
  [[nodiscard]] std::int64_t finished_flows() const;
  [[nodiscard]] const std::vector<Run>& runs() const { return runs_; }
  [[nodiscard]] std::size_t uplink_messages() const { return uplink_messages_; }
  [[nodiscard]] std::size_t load_messages() const { return load_messages_; }  // That held no frame.
  [[nodiscard]] std::size_t uplink_frames() const { return uplink_frames_; }
  // The bytes of other pairs that have entered circuits, once for each, and the ToRs that passed them on.
  [[nodiscard]] Bytes on_others_circuits() const { return on_others_circuits_; }
  [[nodiscard]] const std::set<TorId>& circuit_relays() const { return circuit_relays_; }

 private:
  struct Host;
  struct Spine;

  void feed(std::vector<TraceRow> rows, Time start);
  [[nodiscard]] Circuit circuit(int index, int src, int dst) const;
  [[nodiscard]] Time next_due() const;
  [[nodiscard]] Message through_codec(const Message& message) const;
  void tick();
  void tick(Host& host);
  void tick(Spine& spine);
  void serve_client(NodeId client, Node& node, Time& due);
  void answer(Host& host, Outbox& out);

  Site site_;
  Time trace_start_;
  Time now_ = trace_start_ - 1ms;
  Time stalled_until_;
  Duration spines_ahead_{};
  Ledger ledger_;  // One for all.
  EventLog events_;
  Outages dead_;
  DrainSet drains_;
  Outages announced_;
  Outages failures_;  // Announced, without the drains.
  bool loses_answers_ = false;
  IdVector<HostId, std::unique_ptr<Host>> hosts_;
  IdVector<SpineId, std::unique_ptr<Spine>> spines_;
  std::optional<Pinger> pinger_;
  Time pinger_due_ = kNever;
  Bytes offered_;
  std::uint64_t next_line_ = 1;
  std::set<std::uint64_t> lines_to_all_;
  std::vector<Run> runs_;
  std::size_t uplink_messages_ = 0;
  std::size_t load_messages_ = 0;
  std::size_t uplink_frames_ = 0;  // But for those of spread traffic.
  Bytes on_others_circuits_;
  std::set<TorId> circuit_relays_;
};

// How many seeds the tests of physical limits try.
inline int limit_seeds() {
  const char* const more = std::getenv("HELIOSTAT_LIMIT_SEEDS");
  return more != nullptr ? std::stoi(more) : 100;
}

// For EXPECT_NEAR.
inline double ratio(Bytes a, Bytes b) { return static_cast<double>(a.value) / static_cast<double>(b.value); }
inline double ratio(Duration a, Duration b) { return in_ms(a) / in_ms(b); }
inline void PrintTo(Bytes bytes, std::ostream* out) { *out << bytes.value; }

}  // namespace heliostat
