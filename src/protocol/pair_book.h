// What emulated ToRs tell of each pair's bytes.
#pragma once

#include <optional>

#include "protocol/ledger.h"

namespace heliostat {

struct Record;
struct RecordRequest;

// Some of one pair's bytes. A row to all ToRs is the pair whose `dst` is kAllTors.
struct PairBytes {
  __extension__ using Wide = __int128;

  TorId src;
  TorId dst;
  EnumArray<Path, Bytes> by_path;
  Bytes dropped;
  Bytes crowded;  // The part of `by_path` that passed a full relay or receiver.
  Wide waited_byte_nanos = 0;
};

// Any thread may call it. What it makes of the calls does not depend on their order.
class PairBook {
 public:
  virtual ~PairBook() = default;

  // Streams that left their source at a nearly even rate between the two times.
  virtual void sent(const PairBytes& bytes, Time from, Time until) = 0;
  // Frames of streams name no source, so a loss on the way is known only by where its bytes were bound, and
  // when they were sent. With no path, it hit all but the pairs' own circuits, or for kAllTors, the frames
  // that are for no one ToR.
  virtual void lost(TorId dst, std::optional<Path> path, Bytes bytes, Time from, Time until) = 0;
  // A circuit's frames do name their pair.
  virtual void lost_by(TorId src, TorId dst, Path path, Bytes bytes, Time at) = 0;
  // Flows, which their receiver counts.
  virtual void delivered(const PairBytes& bytes, Time at) = 0;
  // A node calls this for each record that it sends. Only a book in another process than the observer's has
  // anything to add.
  virtual void answer(NodeId /*observer*/, const RecordRequest& /*request*/, Record& /*record*/) {}
};

}  // namespace heliostat
