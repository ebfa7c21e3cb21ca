#include "control/collector/update_pace.h"

#include "protocol/row_life.h"

namespace heliostat {
namespace {

// Of the budget, for all collectors. A replica's other peers can slow down until they fit in the rest.
constexpr std::int64_t kRowsPercent = 45;
// A share that was not used is kept for so long, so that a burst of rows goes at once.
constexpr Duration kSavedFor = 80ms;

}  // namespace

// A longer wait would make the rows stale, and so stop the planning that the budget is there to protect.
UpdatePace::UpdatePace(const Site& site, std::size_t packet_bytes)
    : packet_bytes_(static_cast<std::int64_t>(packet_bytes)),
      longest_wait_((row_life(site) - site.fabric.control.report_period) / 2) {
  if (site.packet_budget == 0) return;
  const auto collectors = static_cast<std::int64_t>(site.layout.collectors);
  per_packet_ = Duration(1s) * collectors * 100 / (kRowsPercent * site.packet_budget);
}

bool UpdatePace::has_spare(Time now) const { return due_ <= now - kSavedFor / 2; }

bool UpdatePace::runs_short(Time now) const { return due_ > now - kSavedFor / 4; }

void UpdatePace::sent(Time now, const Message& update) {
  if (per_packet_ == 0s) return;
  std::string encoded;
  encode_message(update, encoded);
  // Small updates share packets. Those that are not full are paid for by the connection's pace.
  const Duration cost = per_packet_ * std::ssize(encoded) / packet_bytes_;
  due_ = std::min(std::max(due_, now - kSavedFor) + cost, now + longest_wait_);
}

}  // namespace heliostat
