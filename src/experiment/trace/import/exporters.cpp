#include "experiment/trace/import/exporters.h"

#include "experiment/trace/import/timeline.h"

namespace heliostat {

void Exporters::add(std::uint64_t exporter, const ExporterClue& clue, std::uint64_t line) {
  Seen& seen = seen_.try_emplace(exporter, Seen{.first_line = line}).first->second;
  seen.same_bytes += clue.reply == ExporterClue::Reply::kSameBytes ? 1 : 0;
  seen.other_bytes |= clue.reply == ExporterClue::Reply::kOtherBytes;
  seen.only_echoes &= clue.may_be_echo || clue.reply != ExporterClue::Reply::kSameBytes;
  if (!clue.lag) return;
  const Duration lag =
      std::clamp(*clue.lag, Duration::min() / 2, Duration::max() / 2);  // So two can be subtracted.
  seen.least_lag = std::min(lag, seen.least_lag.value_or(lag));
  constexpr Duration kLongestHonestLag = 50min;
  if (std::chrono::abs(lag) > kLongestHonestLag && far_from_receipt_++ == 0) first_far_ = {lag, line};
}

std::vector<std::string> Exporters::warnings(bool of_mirrors) const {
  std::vector<std::uint64_t> mirroring;
  std::vector<std::uint64_t> empty;
  for (const auto& [exporter, seen] : seen_) {
    if (of_mirrors && seen.mirrors()) mirroring.push_back(seen.first_line);
    if (!seen.has_traffic) empty.push_back(seen.first_line);
  }
  std::vector<std::string> found;
  if (!mirroring.empty()) {
    found.push_back(
        fmt::format("the exporter of line {} always gives out-bytes equal to its in-bytes, so they were "
                    "taken for a copy and "
                    "not for replies (exporters that do so: {}); --replies keep counts them",
                    std::ranges::min(mirroring), mirroring.size()));
  }
  if (!empty.empty()) {
    found.push_back(
        fmt::format("no record from the exporter of line {} has both bytes and addresses (such exporters: "
                    "{}); it may send them in fields that the collector does not print",
                    std::ranges::min(empty), empty.size()));
  }
  warn_of_lags(found);
  return found;
}

void Exporters::warn_of_lags(std::vector<std::string>& found) const {
  if (far_from_receipt_ > 0) {
    const auto [lag, line] = first_far_;
    found.push_back(fmt::format(
        "the record of line {} ends {} {} it was received (such records: {}). Its own times were used, which "
        "is right "
        "for a capture that was replayed to the collector; otherwise the exporter's time or time zone is "
        "wrong",
        line, rough_length(std::chrono::abs(lag)), lag > 0s ? "before" : "after", far_from_receipt_));
  }
  std::vector<std::pair<Duration, std::uint64_t>> lags;
  for (const auto& [exporter, seen] : seen_) {
    if (seen.least_lag) lags.emplace_back(*seen.least_lag, seen.first_line);
  }
  if (lags.empty()) return;
  // Only differences count, since every lag is long in a capture that was replayed to the collector. An
  // exporter may hold all its records for some minutes.
  constexpr Duration kLongestHold = std::chrono::minutes(10);
  const auto [ahead, behind] = std::ranges::minmax(lags);
  if (behind.first - ahead.first > kLongestHold) {
    found.push_back(
        fmt::format("going by when their records were received, the clock of the exporter of line {} is {} "
                    "behind that of "
                    "line {}; their traffic is shifted by as much, and a flow that both saw counts twice",
                    behind.second, rough_length(behind.first - ahead.first), ahead.second));
  }
}

}  // namespace heliostat
