// What a request, or a change of equipment, means for the reservations, short of choosing spines.
#pragma once

#include "control/controller/reservations/spine_search.h"

namespace heliostat {

// All three require that the request's pairs are sorted. The first is whether it asks for other circuits than
// the job has.
bool needs_spines(const Reservations& all, const Reserve& asked);
Checked<> check_reservation(const LeaderView& view, const OperatorRequest& request);
// For a request that passed the check. `found` is by its grant_search(), if it needs spines. `clock` is the
// book's, as the leader reads it now.
ReservationBook reservation_change(const CommittedState& state, Time clock, const OperatorRequest& request,
                                   ReservationBook found);

// A search's result, for the jobs that still stand and with the renewals that they have had since it began.
ReservationBook brought_up_to_date(const Reservations& all, ReservationBook found);

// The log or a backup may have been written for other equipment. This takes from each job the circuits that
// do not fit, or that its rates no longer call for, and counts those that it then lacks.
ReservationBook refitted(const LeaderView& view);

}  // namespace heliostat
