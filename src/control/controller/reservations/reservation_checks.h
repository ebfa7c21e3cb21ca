// What a request, a drain or a fault changes in the reservations.
#pragma once

#include "control/controller/reservations/placement.h"

namespace heliostat {

// `clock` is the book's, as the leader reads it now. The request's pairs must be sorted.
Checked<ReservationBook> reservation_change(const LeaderView& view, Time clock,
                                            const OperatorRequest& request);

// Puts the reserved circuits that `drains` cover on other spines. Fails if one has nowhere to go.
Checked<ReservationBook> moved_off(const LeaderView& view, const DrainSet& drains);

// Moves those of these reserved circuits that have somewhere to go.
ReservationBook moved_if_possible(const LeaderView& view, std::span<const Circuit> broken);

}  // namespace heliostat
