#include "experiment/results/score/port_check.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr std::size_t kMostExamples = 5;

std::string describe(const CircuitRow& row) {
  return fmt::format("{}->{} on spine {} in epoch {} from {} to {} us", row.src, row.dst, row.spine,
                     row.epoch, row.up_us, row.down_us);
}

}  // namespace

void PortCheck::add(const CircuitRow& row) {
  const bool on_demand_aware =
      row.spine.value < fabric_.spine_count() && fabric_.kind_of(row.spine) == SpineKind::kDemandAware;
  if (row.down_us < row.up_us || row.src == row.dst || !on_demand_aware) {
    object("malformed", nullptr, row);
  } else if (!fabric_.has_port(row.spine, row.src) || !fabric_.has_port(row.spine, row.dst)) {
    object("a ToR has no port on the spine", nullptr, row);
  } else if (!cabling_.plain() && std::max(row.src, row.dst).value < fabric_.tors) {
    take_fibre(row);
  }
  follow(transmit_, row.src, 0, row);
  if (skew_us_ == 0) return follow(receive_, row.dst, 0, row);
  receive_up_to(row.up_us - skew_us_);
  recent_.push_back(row);
  std::vector<CircuitRow>& rows = recent_by_port_[{row.spine, row.dst}];
  auto place = rows.end();
  while (place != rows.begin() && place[-1].epoch > row.epoch) --place;
  rows.insert(place, row);
}

void PortCheck::finish() { receive_up_to(std::numeric_limits<std::int64_t>::max()); }

// Checks the rows that came up before then, each after the rows of earlier epochs that its port has.
void PortCheck::receive_up_to(std::int64_t up_us) {
  for (; !recent_.empty() && recent_.front().up_us < up_us; recent_.pop_front()) {
    const CircuitRow& due = recent_.front();
    std::vector<CircuitRow>& rows = recent_by_port_[{due.spine, due.dst}];
    const auto last = std::ranges::find(rows, due);
    if (last == rows.end()) continue;
    std::for_each(rows.begin(), last + 1,
                  [&](const CircuitRow& row) { follow(receive_, row.dst, skew_us_, row); });
    rows.erase(rows.begin(), last + 1);
  }
}

void PortCheck::follow(LastByPort& last, TorId port, std::int64_t slack_us, const CircuitRow& row) {
  const auto [entry, is_first] = last.try_emplace({row.spine, port}, row);
  if (is_first) return;
  CircuitRow& before = entry->second;
  const bool moved = before.src != row.src || before.dst != row.dst;
  if (row.up_us + slack_us < before.down_us + (moved ? dark_us() : 0))
    object("port reused too soon", &before, row);
  if (moved ? row.epoch <= before.epoch : row.epoch < before.epoch)
    object("epoch did not advance", &before, row);
  before = row;
}

void PortCheck::take_fibre(const CircuitRow& row) {
  const BundleId bundle = cabling_.bundle(row.spine, row.src, row.dst);
  if (cabling_.capacity(bundle) == Cabling::kNeverFull) return;
  auto& holders = fibres_[bundle];
  // A circuit that is confirmed again keeps its fibre.
  if (const auto before = transmit_.find({row.spine, row.src}); before != transmit_.end())
    holders.erase({before->second.down_us, row.src});
  holders.erase(holders.begin(), holders.upper_bound({row.up_us - dark_us() + skew_us_, kNoTor}));
  if (holders.size() >= cabling_.capacity(bundle)) object("no fibre was free", nullptr, row);
  holders.emplace(row.down_us, row.src);
}

// Clocks that differ may also run 1% off: the switch's fast, and the ToR's slow.
std::int64_t PortCheck::dark_us() const {
  const std::int64_t dark = whole_us(fabric_.demand_aware.reconfiguration);
  return skew_us_ > 0 ? dark - (dark / 50) : dark;
}

void PortCheck::object(std::string_view why, const CircuitRow* before, const CircuitRow& row) {
  ++impossible_;
  if (examples_.size() == kMostExamples) return;
  examples_.push_back(
      fmt::format("{}: {}{}", why, before != nullptr ? describe(*before) + ", then " : "", describe(row)));
}

}  // namespace heliostat
