// Checks of the views that were inferred from records that name no exporter.
#pragma once

#include "experiment/trace/import/accounts.h"

namespace heliostat {

bool is_rounded(const Sighting& record);

// Exporters that go unnamed are only inferred. If that was done rightly, each one's view is the whole flow.
// Gives a record that shows otherwise.
const Sighting* misfit_among_unnamed(std::span<Sighting> by_observer, bool rounded);

// A view that exceeds another by as much as one of its own records may have been given that record wrongly.
const Sighting* may_be_misplaced(std::span<Sighting> by_observer);

// A record that begins about where one of another view ends may as well belong to that view. That matters
// unless all views count the same, and not just because each has lost as much to the other.
const Sighting* may_be_mixed(std::span<Sighting> by_observer);

}  // namespace heliostat
