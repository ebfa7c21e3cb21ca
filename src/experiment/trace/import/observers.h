// Sorts out who saw which records of one connection.
//
// One exporter's records follow one another, or are updates with one start. Others that overlap, and name no
// exporter, are from different ones.
#pragma once

#include <span>

#include "experiment/trace/import/import.h"
#include "experiment/trace/import/sighting.h"

namespace heliostat {

// Which exporter an unnamed record goes to, if it could follow the last record of several.
enum class Preference : std::uint8_t { kFirst, kNearest };

// In order of observer, end, duration and bytes.
void sort_by_observer(std::span<Sighting> records);

// Gives each record an observer, and leaves them in that order. Returns the
// first doubt that `repeats` does not settle.
std::optional<RecordInDoubt> infer_observers(std::span<Sighting> records, std::optional<Repeats> repeats,
                                             Preference preference);

}  // namespace heliostat
