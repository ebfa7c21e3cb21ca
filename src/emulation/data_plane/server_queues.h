#pragma once

#include <map>
#include <vector>

#include "emulation/data_plane/byte_timeline.h"
#include "emulation/data_plane/capacity_book.h"

namespace heliostat {

// Hands streams to servers that can be too slow for them, no faster than those take them. What has found room
// in a ToR's book may still have waited in its buffer, and counts in the round in which it left that.
// ToRs count from 0.
class ServerQueues {
 public:
  // The timeline outlives this.
  ServerQueues(const Fabric& fabric, std::size_t tors, ByteTimeline& timeline);

  // The bytes reached the ToR in `round`. Those that the servers have not taken by round `now` are held.
  void deliver(std::size_t tor, std::int64_t round, std::int64_t now, Path path, Bytes bytes);
  // Returns when to call it again.
  Time advance(Time now);

  void count_held(ByteCounter& held) const;

 private:
  using ByPath = EnumArray<Path, Bytes>;
  struct RoundUse {
    std::int64_t number = 0;
    Bytes taken;
  };
  struct Backlog {
    std::int64_t next_round = 0;
    ByPath bytes;
  };

  // Takes room for up to `bytes`. A round that is too old to judge has room for all.
  Bytes take_room(std::size_t tor, std::int64_t round, Bytes bytes);

  Rounds rounds_;
  Bytes each_round_;
  ByteTimeline& timeline_;
  std::vector<RoundUse> recent_;  // By ToR, then round.
  std::map<std::size_t, Backlog> backlogs_;
};

}  // namespace heliostat
