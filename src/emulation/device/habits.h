#pragma once

#include <array>
#include <string_view>

#include "base/result.h"

namespace heliostat {

// What real gNMI servers do, and an emulated one does only when asked. See docs/internals/drivers.md.
struct Habits {
  bool needs_target = false;
  bool needs_wrapping = false;
  bool no_set_time = false;
  bool acts_late = false;
  bool slow_sets = false;
  bool polls = false;
  bool one_subscribe = false;
  bool errors_unknown = false;
  bool id_first = false;
  bool late_sets = false;
  bool merges_updates = false;
  bool peer_first = false;
  bool stamps_in_seconds = false;
  bool stamps_backwards = false;
  bool errors_aborted = false;
  bool partial_sets = false;
  bool no_empty_sets = false;
  bool no_arbitration = false;
  bool empty_not_found = false;
  bool json_only = false;
  bool proto = false;
  bool old_fields = false;
  bool leaf_by_leaf = false;
  bool atomic = false;
  bool samples = false;

  // "sonic" stands for the first nine.
  Result<> add(std::string_view name);
};

inline constexpr std::size_t kSonicHabits = 9;
inline constexpr std::array<std::pair<std::string_view, bool Habits::*>, 25> kHabitNames{{
    {"needs-target", &Habits::needs_target},
    {"needs-wrapping", &Habits::needs_wrapping},
    {"no-set-time", &Habits::no_set_time},
    {"acts-late", &Habits::acts_late},
    {"slow-sets", &Habits::slow_sets},
    {"polls", &Habits::polls},
    {"one-subscribe", &Habits::one_subscribe},
    {"errors-unknown", &Habits::errors_unknown},
    {"id-first", &Habits::id_first},
    {"late-sets", &Habits::late_sets},
    {"merges-updates", &Habits::merges_updates},
    {"peer-first", &Habits::peer_first},
    {"stamps-in-seconds", &Habits::stamps_in_seconds},
    {"stamps-backwards", &Habits::stamps_backwards},
    {"errors-aborted", &Habits::errors_aborted},
    {"partial-sets", &Habits::partial_sets},
    {"no-empty-sets", &Habits::no_empty_sets},
    {"no-arbitration", &Habits::no_arbitration},
    {"empty-not-found", &Habits::empty_not_found},
    {"json-only", &Habits::json_only},
    {"proto", &Habits::proto},
    {"old-fields", &Habits::old_fields},
    {"leaf-by-leaf", &Habits::leaf_by_leaf},
    {"atomic", &Habits::atomic},
    {"samples", &Habits::samples},
}};

inline Result<> Habits::add(std::string_view name) {
  std::string known = "sonic";
  bool found = name == known;
  for (std::size_t index = 0; const auto& [each, habit] : kHabitNames) {
    if (each == name || (index < kSonicHabits && name == "sonic")) found = this->*habit = true;
    known.append(", ").append(each);
    ++index;
  }
  if (found) return {};
  return bad_input("there is no habit \"{}\"; choose from {}", name, known);
}

}  // namespace heliostat
