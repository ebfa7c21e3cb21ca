#include "control/controller/requests/path_counts.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

// One of 32 rotors is left. It reaches the next 128 ToRs, and 128 more through them.
class SlicedPathCounts : public testing::Test {
 protected:
  static constexpr std::size_t kTors = 4096;
  static constexpr std::uint64_t kCutOff = kTors * (kTors - 1 - 256);

  static Fabric without_statics() {
    Fabric fabric{.tors = kTors};
    fabric.statics.spines = 0;
    fabric.rotors.spines = 32;
    return fabric;
  }
  SlicedPathCounts() {
    for (const SpineId spine : id_range<SpineId>(1, 32)) drains_.set({.spine = spine}, true);
  }

  // Checks until the check stands, and returns how many were void.
  int void_checks(const std::function<void()>& check) {
    for (int checks = 0;; ++checks) {
      counts_.begin_check();
      check();
      if (counts_.end_check()) return checks;
      while (!counts_.advance()) {
      }
    }
  }

  Site site_{without_statics(), {.tors = kTors, .hosts = 2, .collectors = 2}};
  PathCounts counts_{site_};
  DrainSet drains_;
};

TEST_F(SlicedPathCounts, AShortCountVoidsNoCheck) {
  EXPECT_EQ(void_checks([&] { EXPECT_EQ(counts_.cut_off_by({}), 0); }), 0);
}

TEST_F(SlicedPathCounts, EachLongCountVoidsOneCheck) {
  std::uint64_t present = 0;
  std::uint64_t grown = 0;
  const auto check = [&] {
    present = counts_.cut_off_by(drains_);
    grown = counts_.cut_off_after({2 * kTors}, drains_).value();
  };
  EXPECT_EQ(void_checks(check), 2);
  EXPECT_EQ(present, kCutOff);
  EXPECT_EQ(grown, 2 * kTors * ((2 * kTors) - 1 - 512));
}

TEST_F(SlicedPathCounts, ACountForOtherDrainsIsNotUsed) {
  counts_.begin_check();
  counts_.cut_off_by(drains_);
  ASSERT_FALSE(counts_.end_check());
  while (!counts_.advance()) {
  }
  EXPECT_EQ(void_checks([&] { EXPECT_EQ(counts_.cut_off_by({}), 0); }), 0);
}

TEST_F(SlicedPathCounts, AskingAgainLosesNoWork) {
  std::uint64_t pairs = 0;
  for (int slice = 0; slice < 100 && pairs == 0; ++slice) {
    counts_.begin_check();
    pairs = counts_.cut_off_by(drains_);
    if (!counts_.end_check()) counts_.advance();
  }
  EXPECT_EQ(pairs, kCutOff);
}

}  // namespace
}  // namespace heliostat
