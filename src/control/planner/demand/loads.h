// The traffic that planned circuits leave to the rotors and static spines.
#pragma once

#include "base/units.h"
#include "base/work_list.h"
#include "control/planner/demand/rows.h"

namespace heliostat::planning {

struct Loads {
  struct Sender {
    ShortRate remainder;
    ShortRate bursts;  // What its pairs that keep pausing send beyond their circuits, if all send at once.
    std::int16_t heaviest_unwanted =
        0;  // The most that any circuit is worth which it lacks and does not want.
    bool congested = false;
    bool crowded = false;  // Some of its traffic meets a full link.
  };

  explicit Loads(std::size_t tors) : unplanned(2 * tors), senders(tors), changed(2 * tors) {}

  IdVector<Side, Rate> unplanned;  // Of named pairs, beyond all their circuits, lit or not.
  IdVector<TorId, Sender> senders;
  std::vector<TorPair> crowded;  // That traffic, sorted.
  Rate total_unplanned;
  Rate total_detoured;  // The part of that which the pairs' own rotor slots cannot take.
  Rate total_remainder;
  WorkList<Side> changed;  // Since the bars last looked.
};

// One account of the demand that room is judged by: the newest, or its recent peaks.
struct Offered {
  const IdVector<TorId, Row>& rows;
  const IdVector<TorId, Rate>& bound_for;  // What all rows have for each ToR.
  const Loads& loads;
};

}  // namespace heliostat::planning
