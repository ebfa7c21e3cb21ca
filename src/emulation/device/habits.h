#pragma once

#include <array>
#include <string_view>

#include "base/result.h"

namespace heliostat {

// What real gNMI servers do, and an emulated one does only when asked. docs/switches.md describes each.
struct Habits {
  bool needs_target = false;
  bool needs_wrapping = false;
  bool no_set_time = false;
  bool acts_late = false;
  bool slow_sets = false;
  bool polls = false;
  bool one_subscribe = false;
  bool late_sets = false;
  bool merges_updates = false;
  bool peer_first = false;
  bool stamps_in_seconds = false;
  bool stamps_backwards = false;

  // "sonic" stands for the first seven.
  Result<> add(std::string_view name);
};

inline constexpr std::size_t kSonicHabits = 7;
inline constexpr std::array<std::pair<std::string_view, bool Habits::*>, 12> kHabitNames{{
    {"needs-target", &Habits::needs_target},
    {"needs-wrapping", &Habits::needs_wrapping},
    {"no-set-time", &Habits::no_set_time},
    {"acts-late", &Habits::acts_late},
    {"slow-sets", &Habits::slow_sets},
    {"polls", &Habits::polls},
    {"one-subscribe", &Habits::one_subscribe},
    {"late-sets", &Habits::late_sets},
    {"merges-updates", &Habits::merges_updates},
    {"peer-first", &Habits::peer_first},
    {"stamps-in-seconds", &Habits::stamps_in_seconds},
    {"stamps-backwards", &Habits::stamps_backwards},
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
