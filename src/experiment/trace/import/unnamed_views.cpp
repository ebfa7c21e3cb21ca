#include "experiment/trace/import/unnamed_views.h"

#include <ranges>

namespace heliostat {
namespace {

// Whether a view ends in two records that may be one, seen by exporters that rounded it to different seconds.
// If a third is as near to them, they are a stream.
bool ends_in_near_copies(std::span<const Sighting> view) {
  boost::container::small_vector<const Sighting*, 3> last;  // The latest first.
  for (const Sighting& each : view | std::views::reverse) {
    if (each.row.bytes > Bytes(0) && last.size() < 3) last.push_back(&each);
  }
  const auto near = [&](std::size_t i) {
    return i + 1 < last.size() && end_together(last[i]->end() - last[i + 1]->end() - 1s, 0s);
  };
  return near(0) && !near(1) && alike(last[0]->row.bytes, last[1]->row.bytes);
}

// Whether a view is three records, of which one may be the other two as another exporter saw them.
bool is_a_whole_and_its_parts(const Account& view) {
  return view.sightings.size() == 3 &&
         view.sightings.back().row.start - view.sightings.front().row.start <= kClockSlack &&
         std::ranges::any_of(view.sightings, [&](const Sighting& each) {
           return each.row.bytes == view.bytes - each.row.bytes;
         });
}

// Records that start within one second may have run side by side as well as in turn.
bool shares_a_start(const Account& view) {
  auto counted =
      view.sightings | std::views::filter([](const Sighting& each) { return each.row.bytes > Bytes(0); });
  return std::ranges::adjacent_find(counted, {}, [](const Sighting& each) { return each.row.start; }) !=
         counted.end();
}

// Whether a record of the other view lies in a pause of this one, by more than their clocks can differ. Two
// exporters' records may be identical by chance, and one view then has both.
bool has_a_hole(const Account& view, const Account& other) {
  return std::ranges::any_of(other.sightings, [&](const Sighting& each) {
    const Duration middle = each.row.start + each.row.duration / 2;
    const auto next = std::ranges::lower_bound(view.sightings, middle, {}, &Sighting::end);
    return each.row.bytes > Bytes(0) && next != view.sightings.begin() && next != view.sightings.end() &&
           !end_together(std::min(middle - std::prev(next)->end(), next->row.start - middle), 0s);
  });
}

std::vector<Bytes> counts_of(const Account& view) {
  std::vector<Bytes> counts;
  for (const Sighting& each : view.sightings) {
    if (each.row.bytes > Bytes(0)) counts.push_back(each.row.bytes);
  }
  return counts;
}

// Two views of a steady flow also add up alike if each was given half of the other's records.
bool hold_the_same_counts_in_another_order(const Account& one, const Account& other) {
  std::vector<Bytes> own = counts_of(one);
  std::vector<Bytes> others = counts_of(other);
  if (own == others) return false;
  std::ranges::sort(own);
  std::ranges::sort(others);
  return own == others && alike(own.front(), own.back());
}

}  // namespace

bool is_rounded(const Sighting& record) { return record.row.start % 1s == 0s; }

const Sighting* misfit_among_unnamed(std::span<Sighting> by_observer, bool rounded) {
  const Accounts views = accounts_of(by_observer);
  const bool agree = bytes_that_count(by_observer) == views.front().bytes &&
                     nearly_equal(views.front().bytes, views.back().bytes);
  const bool confirmed = views.size() > 1 && are_plainly_copies(views, false);
  // Views that agree do not rule out near copies, as each may hold the same ones.
  const bool blurred = rounded && (ends_in_near_copies(views.front().sightings) ||
                                   (!confirmed && shares_a_start(views.front())) ||
                                   (views.size() == 1 && is_a_whole_and_its_parts(views.front())));
  if (agree && !blurred) return nullptr;
  return &views.back().sightings.back();
}

const Sighting* may_be_misplaced(std::span<Sighting> by_observer) {
  const Accounts views = accounts_of(by_observer);
  const auto record = std::ranges::find_if(views.front().sightings, [&](const Sighting& each) {
    return each.row.bytes > Bytes(0) && each.row.bytes <= views.front().bytes - views.back().bytes;
  });
  return record == views.front().sightings.end() ? nullptr : &*record;
}

const Sighting* may_be_mixed(std::span<Sighting> by_observer) {
  const Accounts views = accounts_of(by_observer);
  if (views.size() == 1) return nullptr;
  if (bytes_that_count(by_observer) == views.back().bytes &&
      !hold_the_same_counts_in_another_order(views.front(), views.back()) &&
      (is_rounded(by_observer.front()) || !has_a_hole(views.front(), views.back())))
    return nullptr;
  const auto record = std::ranges::find_if(by_observer, [&](const Sighting& each) {
    return std::ranges::any_of(views, [&](const Account& view) {
      const auto before =
          std::ranges::lower_bound(view.sightings, each.row.start - kClockSlack, {}, &Sighting::end);
      return before != view.sightings.end() && before->observer != each.observer &&
             before->end() <= each.row.start + kClockSlack;
    });
  });
  return record == by_observer.end() ? nullptr : &*record;
}

}  // namespace heliostat
