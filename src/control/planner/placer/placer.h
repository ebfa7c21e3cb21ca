// Gives the needs of a burst their circuits, straight from the rows, on a small table of bit masks.
#pragma once

#include <memory>

#include "control/planner/placer/inbox.h"
#include "control/planner/room/staging.h"

namespace heliostat::planning {

// The table is a copy of the board's ports, with a cache line for each side of a ToR. A row is not stored or
// compared with the last: a circuit whose pair it does not name is spare, and a pair with too few has a need.
// A need takes spare ports, or else moves one other circuit. Nothing is evicted or disconnected, and any need
// that takes more thought is left for the board to find.
//
// The board must make no moves of its own from begin() on, but may take in the rows and the placer's stages.
// A stage gives each port one circuit at most, so the order of its changes does not matter.
class Placer {
 public:
  virtual ~Placer() = default;

  // The board must have been reviewed, and have nothing drafted.
  virtual void begin(Effort& effort) = 0;
  virtual void read(const DemandRows& rows, std::size_t from, std::size_t end, Effort& effort) = 0;
  // Both add to the stage. A need that fails is kept, but swap() soon gives up on it until much has changed.
  // The board has yet to hear of `unheard` circuits of earlier stages.
  virtual void fit(bool much_has_changed, Effort& effort) = 0;
  virtual void swap(std::int64_t unheard, Effort& effort) = 0;
  [[nodiscard]] virtual bool awaits_swaps(Time now) const = 0;
  // Ends the stage, and lists its changes in `plan`. The result is valid until the next call of any kind.
  virtual std::span<const Placed> end_stage(Plan& plan) = 0;
};

// Null for duplex links, cablings and over 64 spines, whose bursts the front places. The arguments outlive
// it.
std::unique_ptr<Placer> make_placer(const Board& board, const Ledger& ledger, Staging& staging);

}  // namespace heliostat::planning
