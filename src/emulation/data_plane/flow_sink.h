#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <map>
#include <optional>
#include <queue>

#include "base/recycled.h"
#include "emulation/data_plane/flow_group.h"
#include "emulation/data_plane/pair_arrivals.h"
#include "emulation/data_plane/queueing.h"
#include "emulation/data_plane/uplink_ports.h"
#include "protocol/node.h"

namespace heliostat {

// The flows with no duration that are bound for one ToR. A little in the past, it serves what their sources
// have sent by the links that the ToR had: a pair's circuits, a fair part of the other downlinks,
// and the links to the servers. Bytes that come sooner are held, which stands for the back-pressure that
// would have kept them at their servers. A flow is finished when its source has sent it, it has been served
// here, and its bytes have come.
class FlowSink {
 public:
  // What other traffic leaves of the ToR's links.
  struct Room {
    Rate rotors;
    Rate statics;
    Rate servers;
    Rate packet;
    // As in TorRates. Any source may have the part that the circuits' own pairs leave.
    Rate last_hops;
    Time until = kNever;   // When that changes.
    Rate relayed_streams;  // What has come over other pairs' circuits, and must be taken from all of the
                           // above.

    [[nodiscard]] Rate downlinks() const { return rotors + statics + packet; }
  };
  // A ToR's flows to all ToRs are served apart from those to this one, as if it were another source.
  struct Source {
    TorId tor;
    bool to_all = false;

    [[nodiscard]] int key() const { return (2 * tor.value) + int{to_all}; }
    friend auto operator<=>(Source a, Source b) { return a.key() <=> b.key(); }
  };
  using RoomAt = std::function<Room(Time)>;

  // No note is waited for any longer.
  static constexpr Duration kLatestNote = 400ms;

  FlowSink(const Site& site, TorId tor, Ledger& ledger, ByteTimeline& timeline, EventLog& events,
           Queueing& queueing);

  // Our clock is `skew` ahead of the source's.
  void note(Time now, Duration skew, const FlowNote& note);
  void note(Time now, Duration skew, const CircuitNote& note);
  void hold(Time now, Source src, std::uint32_t batch, Path path, Bytes bytes);
  // Of the bytes in the frame that are not of flows.
  void note_streams(const CircuitFrame& frame);
  // All flows that began before `until` should have been noted. It serves nothing during the stall. Returns
  // whether it has more to do.
  bool settle(Time now, Time until, UplinkPorts::Stall stall, const RoomAt& room_at);

  [[nodiscard]] Bytes held() const;
  // A flow may be listed twice, once with no bytes.
  void list_unserved(std::vector<FlowLeft>& left) const;
  [[nodiscard]] bool empty() const { return pairs_.empty(); }
  void for_each_source(auto&& visit) const {
    for (TorId last = kNoTor; const auto& [source, pair] : pairs_) {
      if (std::exchange(last, source.tor) != source.tor) visit(source.tor);
    }
  }

 private:
  struct Flow {
    Bytes size;
    std::optional<Time> served_at;  // Both by its source's clock.
    std::optional<Time> sent_at;
    Duration travel{};
    std::uint8_t of_parts = 1;
  };
  struct PortChange {
    PortSet ports;
    PortSet lit;  // Of those.
  };
  // Its times are by our clock.
  struct Pair final : Recycled<Pair> {
    Duration skew{};  // From its source's.
    Time heard_at;
    Time told_until = kLongAgo;
    bool continues = false;  // Another note will follow that time.
    bool active = false;
    bool to_all = false;
    std::int64_t rotor_slots = 0;  // That lead straight here.
    PortSet circuits;              // As in a note.
    int lit = 0;                   // How many those are.
    Rate circuit_rate;             // Of each.
    Rate streams;                  // On those.
    Time changes_at = kNever;      // The first in either of the next two.
    boost::container::small_flat_multimap<Time, PortChange, 1> later_circuits;
    std::map<Time, Rate> stream_changes;
    // Most pairs have one flow, and all but that then take no allocation.
    boost::container::small_flat_map<ServerEnds, FlowGroup, 1> groups;
    std::map<FlowId, Flow> flows;
    PairArrivals arrivals;

    [[nodiscard]] bool has_work() const;
    void follow_circuits(Time at);
  };
  // A group's part in one slice of time.
  struct Part {
    FlowGroup* group = nullptr;
    ServerEnds servers;
    Bytes sent;
    Bytes given;

    [[nodiscard]] bool keeps_up() const { return group->backlog() == Bytes() && given == sent; }
  };
  struct PairPart {
    Pair* pair = nullptr;
    std::span<Part> parts;
    Bytes on_circuits;
    Bytes given;
    bool crowded = false;  // The ToR's downlinks or its servers together hold it back.
  };
  // A flow whose last bytes are served in this slice.
  struct Ending {
    Pair* pair = nullptr;
    ServerEnds servers;
    FlowId id;
    Bytes bytes;  // Those.
    Time at;
  };
  using Turn = std::pair<Time, Source>;

  Pair& pair_of(Source src);
  Pair& pair_of(Time now, Source src, Duration skew, Time source_time);
  void begin_slice();
  void pass_marks(Pair& pair, FlowGroup& group, Time end);
  void serve_slice(Time latest_end, const Room& room);
  void share_server_links(Duration span);
  void share_downlinks(Duration span, const Room& room);
  [[nodiscard]] Duration until_a_change(Duration span) const;
  void carry_out(const PairPart& share, Duration planned, Duration span, const Room& room);
  void space_endings(Duration span, const Room& room);
  // `rest` is what it served off the circuits.
  void count_late(const PairPart& share, Bytes rest, std::int64_t flows_ended, Duration span,
                  const Room& room) const;
  void finish_if_done(Pair& pair, FlowId id, const Flow& flow) const;

  const Site& site_;
  const Fabric& fabric_;
  TorId tor_;
  Ledger& ledger_;
  ByteTimeline& timeline_;
  EventLog& events_;
  Queueing& queueing_;
  boost::container::flat_map<Source, std::unique_ptr<Pair>> pairs_;
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;  // When a pair's rates may change.
  std::vector<Pair*> active_;
  Time clock_ = kLongAgo;
  Time newest_begins_ = kLongAgo;  // Of the flows that have been noted.
  Time now_;
  // Of the slice in hand.
  std::vector<Part> parts_;
  std::vector<PairPart> shares_;
  std::vector<Ending> endings_;
  bool downlinks_full_ = false;  // Several sources have more for them than they take.
  Rate off_circuits_;            // What all those get.
};

}  // namespace heliostat
