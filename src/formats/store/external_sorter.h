// Sorts more items than should be held in memory: sorted runs go to a scratch file, and are then merged.
#pragma once

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <queue>
#include <vector>

#include "formats/store/scratch_file.h"

namespace heliostat {

// `Less` must order any two items that differ, or the result depends on the length of a run.
template <class T, class Less = std::less<>>
class ExternalSorter {
 public:
  explicit ExternalSorter(std::size_t run_items = std::size_t{1} << 19) : run_items_(run_items) {}

  Result<> add(const T& item) {
    if (pending_.size() == run_items_) HELIO_TRY(spill());
    pending_.push_back(item);
    return {};
  }

  // Calls `Result<> take(const T&)` on every item in order, up to its first error. Call it once, last.
  Result<> drain(auto&& take) {
    boost::sort::pdqsort(pending_.begin(), pending_.end(), Less());
    if (!pending_.empty()) runs_.push_back({.block = std::move(pending_)});
    const auto later = [](const Run* a, const Run* b) { return Less()(b->head(), a->head()); };
    std::priority_queue<Run*, std::vector<Run*>, decltype(later)> waiting(later);
    for (Run& run : runs_) {
      if (has_more(run)) waiting.push(&run);
    }
    while (!waiting.empty()) {
      Run* run = waiting.top();
      waiting.pop();
      // Input is often nearly in order, so stay with a run for as long as it leads.
      do {
        HELIO_TRY(take(run->block[run->taken++]));
      } while (has_more(*run) && (waiting.empty() || !later(run, waiting.top())));
      if (has_more(*run)) waiting.push(run);
    }
    return {};
  }

 private:
  static constexpr std::uint64_t kBlockItems = 512;

  struct Run {
    std::uint64_t offset_bytes = 0;  // Of the first item not yet read into `block`.
    std::uint64_t unread = 0;
    std::vector<T> block;
    std::size_t taken = 0;

    [[nodiscard]] const T& head() const { return block[taken]; }
  };

  Result<> spill() {
    boost::sort::pdqsort(pending_.begin(), pending_.end(), Less());
    runs_.push_back({.offset_bytes = file_.size_bytes(), .unread = pending_.size()});
    HELIO_TRY(file_.append(std::span(pending_)));
    pending_.clear();
    return {};
  }

  bool has_more(Run& run) const {
    if (run.taken < run.block.size()) return true;
    run.block.resize(std::min(run.unread, kBlockItems));
    file_.read(run.offset_bytes, std::span(run.block));
    run.offset_bytes += run.block.size() * sizeof(T);
    run.unread -= run.block.size();
    run.taken = 0;
    return !run.block.empty();
  }

  std::size_t run_items_;
  std::vector<T> pending_;
  std::vector<Run> runs_;
  ScratchFile file_;
};

}  // namespace heliostat
