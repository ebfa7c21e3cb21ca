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

}  // namespace

bool is_rounded(const Sighting& record) { return record.row.start % 1s == 0s; }

const Sighting* misfit_among_unnamed(std::span<Sighting> by_observer, bool rounded) {
  const Accounts views = accounts_of(by_observer);
  const bool agree = bytes_that_count(by_observer) == views.front().bytes &&
                     nearly_equal(views.front().bytes, views.back().bytes);
  const bool confirmed = views.size() > 1 && are_plainly_copies(views, false);
  const bool blurred =
      rounded && !confirmed &&
      (shares_a_start(views.front()) ||
       (views.size() == 1 && (ends_in_near_copies(by_observer) || is_a_whole_and_its_parts(views.front()))));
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
  if (bytes_that_count(by_observer) == views.back().bytes) return nullptr;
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
