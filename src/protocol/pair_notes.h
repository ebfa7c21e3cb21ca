// The calls of a live node's PairBook, as they travel to the observer that writes pairs.csv.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "protocol/ledger.h"

namespace heliostat {

// Times are by the clock of the node.
struct PairCarried {
  TorId src;
  TorId dst;
  bool by_flows = false;  // Their receiver counted them, so no later loss is theirs.
  EnumArray<Path, Bytes> by_path;
  Bytes dropped;
  Bytes crowded;
  std::int64_t waited_byte_micros = 0;
  Time from;
  Time until;
};
struct StreamsLost {
  TorId dst;
  std::optional<Path> path;
  Bytes bytes;
  Time from;
  Time until;
  TorId src = kNoTor;  // If it is known.
};
using PairNote = std::variant<PairCarried, StreamsLost>;

// Each boot of a node numbers its notes from 0.
struct PairNotes {
  std::uint64_t first = 0;  // Above the one asked for if the node has forgotten some.
  std::vector<PairNote> notes;
};

}  // namespace heliostat
