#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "emulation/data_plane/byte_timeline.h"
#include "protocol/event_log.h"
#include "protocol/pair_book.h"
#include "protocol/traffic.h"

namespace heliostat {

// The frames of one pair's flows, at their receiver. It holds their bytes until the ToR could have taken
// them, and reports a flow only when the batches that it was sent in have come.
class PairArrivals {
 public:
  // The batch's times are by its source's clock.
  void expect(const FlowNote& note);
  void take(Time now, std::uint32_t batch, Path path, Bytes bytes);

  // The ToR has served so much in that round, with a part on the circuits that were lit then. It is `late` if
  // it has held the source back. The next two say how it served the rest.
  void date(std::int64_t round, Bytes bytes, Bytes on_circuits, bool late);
  // It has served so much as it came.
  void served(Bytes bytes);
  // Or it has held the source back, which would then have used the paths that had room.
  void served_late(Path path, Bytes bytes);
  // Of the bytes that were served late, up to so many would have kept to the rotors.
  void keep_to_rotors(Bytes bytes);
  // Its source was done at `sent_at`, and it ends at `at` if its bytes come.
  void flow_served(Time now, const FlowFinished& flow, Bytes size, Time sent_at);

  // With `all_served`, nothing that the source has told of still waits for the ToR.
  void deliver(Time now, std::int64_t round, bool all_served, ByteTimeline& timeline, EventLog& events);

  // What has been delivered since the last call.
  PairBytes take_delivered(TorId src, TorId dst) {
    return {.src = src,
            .dst = dst,
            .by_path = std::exchange(delivered_, {}),
            .crowded = std::exchange(delivered_late_, {})};
  }

  [[nodiscard]] Bytes held() const;
  [[nodiscard]] bool empty() const { return held() == Bytes() && batches_.empty() && flows_.empty(); }

 private:
  struct Batch {
    bool noted = false;
    Time from;
    Time until;
    Bytes missing;  // Negative if frames have come before the note.
    Time seen_at;
    std::uint32_t first = 0;  // It also stands for the batches from this one on, if their notes were lost.
  };
  struct Flow {
    FlowFinished finished;
    Bytes size;
    Time sent_at;
    Time served_at;
  };

  struct Served {
    std::int64_t round = 0;
    Bytes bytes;
    Bytes on_circuits;       // Of those.
    Bytes late_on_circuits;  // Of those again. The source may have sent them otherwise.
  };

  void expect(std::uint32_t first, std::uint32_t last, Batch batch);
  void enter(const Served& part, ByteTimeline& timeline);
  // Takes so much of what is held, from the circuits' bytes only if there are no others.
  EnumArray<Path, Bytes> take_off_circuits(Bytes bytes);
  [[nodiscard]] bool arrived(const Flow& flow) const;
  // Returns the bytes that wait for their notes.
  Bytes sweep_batches(Time now);

  boost::container::small_flat_map<std::uint32_t, Batch, 1> batches_;  // That are not whole.
  // As of the newest note.
  FlowRun told_;
  std::uint32_t last_batch_ = 0;
  Time told_until_ = kLongAgo;
  boost::container::small_vector<Flow, 1> flows_;
  bool changed_ = false;
  EnumArray<Path, Bytes> held_;
  Bytes unserved_;
  // Served off the circuits, and not yet delivered.
  Bytes on_time_;
  EnumArray<Path, Bytes> late_;
  boost::container::small_vector<Served, 1> by_round_;  // With the circuits, oldest first.
  EnumArray<Path, Bytes> delivered_;
  Bytes delivered_late_;
};

}  // namespace heliostat
