// The searches that decide which spines jobs get. One may take seconds, so each goes in slices.
#pragma once

#include <memory>

#include "control/controller/reservations/placement.h"

namespace heliostat {

// It copies the jobs that it needs. Its result still holds after renewals and after jobs have ended, but not
// once anything else has claimed a port, or closed one.
class SpineSearch {
 public:
  virtual ~SpineSearch() = default;
  // Empty until it has ended. Then the jobs whose circuits change, and those that must end.
  virtual std::optional<Checked<ReservationBook>> advance(SearchWork& work) = 0;
};

// All of the job's circuits, in place of those that it has. Jobs of a lower priority end only if it does not
// fit beside them. `scheduled` is as for Placement, here and below.
std::unique_ptr<SpineSearch> grant_search(const LeaderView& view, const PortsUsed& scheduled,
                                          const Reserve& asked);

struct JobMove {
  Reservation job;               // As the search starts from it.
  std::vector<Circuit> held;     // All that the log has for it.
  std::vector<Circuit> leaving;  // Of Reservation::wanted(). Sorted, and naming each duplex link once.
  bool may_rearrange = true;
};

enum class MoveCause : std::uint8_t {
  kFault,    // The old circuits are of no use, so the job gives them up at once.
  kPlanned,  // It keeps them until the new ones are lit.
  kDrain,    // Likewise, and the search fails unless every one has somewhere to go.
};

// Moves circuits to parts that `closed` does not cover. Only if it `rearranges` may a job's sound circuits
// move too.
std::unique_ptr<SpineSearch> move_search(const LeaderView& view, const PortsUsed& scheduled, DrainSet closed,
                                         std::vector<JobMove> moves, MoveCause cause, bool rearranges);

}  // namespace heliostat
