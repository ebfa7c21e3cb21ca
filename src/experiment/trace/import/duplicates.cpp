#include "experiment/trace/import/duplicates.h"

#include <boost/container/small_vector.hpp>
#include <span>

namespace heliostat {
namespace {

constexpr Duration kClockSlack = 2s;      // Between exporters, some of which give only whole seconds.
constexpr Duration kSampleSilence = 60s;  // A flow can live this long between two samples of it.
constexpr std::size_t kMaxEpisodeSightings = std::size_t{1} << 20;
constexpr std::size_t kMaxInferredObservers = 16;

Duration end_of(const Sighting& sighting) { return sighting.row.start + sighting.row.duration; }

// Whether they are one exporter's records of the same packets at two of its interfaces. Two samples of a
// flow, or two connections whose ports are not given, can be alike by chance.
bool repeats(const Sighting& a, const Sighting& b) {
  return a.flow % 2 == 1 && a.row.duration > 0s && a.row.start == b.row.start &&
         a.row.duration == b.row.duration && a.row.bytes == b.row.bytes;
}

// What one observer saw of an episode.
struct Account {
  std::span<const Sighting> sightings;
  Bytes bytes;
};

using Accounts = boost::container::small_vector<Account, 4>;

// The fullest account first.
Accounts accounts_of(std::vector<Sighting>& episode) {
  std::ranges::sort(episode, [](const Sighting& a, const Sighting& b) {
    return a.observer != b.observer ? a.observer < b.observer : InTimeOrder()(a.row, b.row);
  });
  Accounts accounts;
  for (auto first = episode.begin(); first != episode.end();) {
    const auto end = std::ranges::upper_bound(first, episode.end(), first->observer, {}, &Sighting::observer);
    Account& account = accounts.emplace_back(Account{.sightings = std::span(first, end)});
    for (const Sighting* last = nullptr; first != end; last = &*first++) {
      if (last == nullptr || !repeats(*last, *first)) account.bytes += first->row.bytes;
    }
  }
  std::ranges::sort(accounts, [](const Account& a, const Account& b) {
    return a.bytes != b.bytes ? a.bytes > b.bytes : InTimeOrder()(a.sightings[0].row, b.sightings[0].row);
  });
  return accounts;
}

}  // namespace

Result<> DuplicateFilter::add(const Sighting& sighting) {
  const Duration silence = sighting.row.duration == 0s ? kSampleSilence : kClockSlack;
  const bool continues = !episode_.empty() && episode_.front().flow == sighting.flow &&
                         sighting.row.start - episode_end_ <= silence &&
                         episode_.size() < kMaxEpisodeSightings;
  if (!continues) HELIO_TRY(flush());
  episode_.push_back(sighting);
  episode_end_ = std::max(episode_end_, end_of(sighting));
  return {};
}

Result<> DuplicateFilter::flush() {
  if (episode_.size() == 1) {
    HELIO_TRY(intake_.keep(episode_.front().row));
  } else {
    infer_observers();
    HELIO_TRY(keep_best_observers());
  }
  episode_.clear();
  episode_end_ = 0s;
  return {};
}

// One exporter's records of a flow follow one another, so records that overlap are from different exporters.
void DuplicateFilter::infer_observers() {
  std::array<Duration, kMaxInferredObservers> busy_until{};
  for (Sighting& sighting : episode_) {
    if (sighting.observer != kUnknownObserver) continue;
    const Duration well_begun = sighting.row.start + sighting.row.duration / 4;  // Allows for rounded times.
    std::size_t observer = 0;
    while (observer + 1 < busy_until.size() && busy_until[observer] > well_begun) ++observer;
    busy_until[observer] = end_of(sighting);
    sighting.observer = 2 * observer;  // Even, unlike those of named exporters.
  }
}

Result<> DuplicateFilter::keep_best_observers() {
  Duration covered_from = Duration::max();
  Duration covered_to = Duration::min();
  for (const Account& account : accounts_of(episode_)) {
    const auto [from, to] = std::pair(covered_from, covered_to);
    const Sighting* last = nullptr;
    for (const Sighting& sighting : account.sightings) {
      const Duration middle = sighting.row.start + sighting.row.duration / 2;
      const bool repeated = last != nullptr && repeats(*last, sighting);
      last = &sighting;
      if (repeated || (middle >= from && middle <= to)) {
        intake_.skip(SkipCause::kDuplicate, sighting.row.bytes);
        continue;
      }
      HELIO_TRY(intake_.keep(sighting.row));
      covered_from = std::min(covered_from, sighting.row.start - kClockSlack);
      covered_to = std::max(covered_to, end_of(sighting) + kClockSlack);
    }
  }
  return {};
}

}  // namespace heliostat
