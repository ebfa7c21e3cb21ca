#include "emulation/data_plane/cut_off_check.h"

namespace heliostat {

bool CutOffCheck::ask(const DrainSet& avoided, const Outages& failures) {
  constexpr std::size_t kWorkOfSlice = 1'000'000;
  if (avoided != avoided_ || failures != failures_) {
    avoided_ = avoided;
    failures_ = failures;
    cut_off_if_avoided_ = 0;
    count_.reset();
    if (avoided.empty() || site_.real_tors) {
      answer_ = false;
    } else {
      count_.emplace(site_.topology, failures.with(site_.fabric, avoided));
    }
  }
  while (count_) {
    const std::optional<std::uint64_t> pairs = count_->advance(kWorkOfSlice);
    if (!pairs) break;
    if (cut_off_if_avoided_ == 0 && *pairs > 0) {
      cut_off_if_avoided_ = *pairs;
      count_.emplace(site_.topology, failures);
    } else {
      answer_ = cut_off_if_avoided_ > *pairs;
      count_.reset();
    }
  }
  return answer_;
}

}  // namespace heliostat
