#include "experiment/trace/import/accounts.h"

namespace heliostat {
namespace {

constexpr std::int64_t kMostBlend = 80;  // Readings that differ by one part in this only mix like views.

// The times for which records of an episode have been kept.
class CoveredTimes {
 public:
  void add(std::span<const Sighting* const> kept) {
    std::vector<Stretch> all = std::exchange(stretches_, {});
    for (const Sighting* sighting : kept) all.push_back({sighting->row.start, sighting->end()});
    std::ranges::sort(all, {}, &Stretch::from);
    for (const Stretch& stretch : all) {
      if (stretches_.empty() || stretch.from > stretches_.back().to + 2 * kClockSlack)
        stretches_.push_back(stretch);
      stretches_.back().to = std::max(stretches_.back().to, stretch.to);
    }
  }

  // Pauses count as covered too.
  [[nodiscard]] bool surround(Duration at) const {
    return !stretches_.empty() && at >= stretches_.front().from - kClockSlack &&
           at <= stretches_.back().to + kClockSlack;
  }

  [[nodiscard]] bool hold(Duration at) const {
    const auto next = std::ranges::lower_bound(stretches_, at - kClockSlack, {}, &Stretch::to);
    return next != stretches_.end() && at >= next->from - kClockSlack;
  }

  // Whether the record shares more with them than a difference of clocks explains.
  [[nodiscard]] bool overlap(const Sighting& record) const {
    const Duration start = record.row.start;
    for (auto each = std::ranges::lower_bound(stretches_, start, {}, &Stretch::to);
         each != stretches_.end() && each->from <= record.end(); ++each) {
      const Duration shared = std::min(each->to, record.end()) - std::max(each->from, start);
      if (shared > kClockSlack || 2 * shared >= each->to - each->from) return true;
    }
    return false;
  }

 private:
  struct Stretch {
    Duration from{};
    Duration to{};
  };

  std::vector<Stretch> stretches_;  // In order, with pauses between them.
};

}  // namespace

Accounts accounts_of(std::span<Sighting> by_observer) {
  Accounts accounts;
  for_each_observer(by_observer, [&](std::span<const Sighting> sightings) {
    Account& account = accounts.emplace_back(Account{.sightings = sightings});
    for (const Sighting& sighting : sightings) account.bytes += sighting.row.bytes;
  });
  std::ranges::sort(accounts, [](const Account& a, const Account& b) {
    return a.bytes != b.bytes ? a.bytes > b.bytes : InTimeOrder()(a.sightings[0].row, b.sightings[0].row);
  });
  return accounts;
}

Result<> judge_sightings(std::span<Sighting> by_observer, const Judgement& take) {
  CoveredTimes covered;
  boost::container::small_vector<const Sighting*, 8> kept;
  for (const Account& account : accounts_of(by_observer)) {
    covered.add({kept.data(), kept.size()});
    kept.clear();
    // An exporter on the same path may bridge a pause with one record. One on another path fills it.
    const bool on_other_path = std::ranges::all_of(account.sightings, [&](const Sighting& sighting) {
      return sighting.names_exporter() && !covered.overlap(sighting);
    });
    for (const Sighting& sighting : account.sightings) {
      const Duration middle = sighting.row.start + sighting.row.duration / 2;
      const bool fills_pauses = on_other_path && sighting.row.duration > 0s;  // Samples always leave some.
      const bool counts =
          sighting.row.bytes > Bytes(0) && !(fills_pauses ? covered.hold(middle) : covered.surround(middle));
      HELIO_TRY(take(sighting, counts));
      if (counts) kept.push_back(&sighting);
    }
  }
  return {};
}

Bytes bytes_that_count(std::span<Sighting> by_observer) {
  Bytes sum;
  std::ignore = judge_sightings(by_observer, [&](const Sighting& sighting, bool counts) -> Result<> {
    if (counts) sum = std::min(sum + sighting.row.bytes, kMaxTraceBytes);
    return {};
  });
  return sum;
}

bool are_forked(const Account& one, const Account& other) {
  const Crossing a = one.sightings.front().crossing;
  const Crossing b = other.sightings.front().crossing;
  return (a.in == b.in) != (a.out == b.out);
}

bool are_plainly_copies(const Accounts& accounts, bool by_crossing) {
  return accounts.front().bytes == accounts.back().bytes &&
         !(by_crossing &&
           std::ranges::any_of(accounts, std::bind_front(are_forked, std::cref(accounts.front()))));
}

bool nearly_equal(Bytes a, Bytes b) { return std::max(a, b) - std::min(a, b) <= a / kMostBlend; }

}  // namespace heliostat
