#include "experiment/results/pairs/pair_table.h"

#include <fmt/compile.h>

#include "experiment/results/distribution.h"

namespace heliostat {
namespace {

constexpr std::size_t kWorstPairsListed = 10;
// The paths, and then the drops.
constexpr std::size_t kDropsColumn = EnumArray<Path, Bytes>().items.size();
using Columns = std::array<Bytes, kDropsColumn + 1>;

auto& cell(auto& row, std::size_t column) {
  return column == kDropsColumn ? row.dropped : row.by_path.items[column];
}

// What the rows have beyond the run's totals.
Columns surplus_of(std::span<const PairRow> rows, const ByteTotals& totals) {
  PairRow sum;
  for (const PairRow& row : rows) sum.add(row);
  const PairBytes due{.by_path = totals.delivered, .dropped = totals.all_dropped()};
  Columns surplus;
  for (std::size_t column = 0; column < surplus.size(); ++column)
    surplus[column] = cell(sum, column) - cell(due, column);
  return surplus;
}

// Calls `give(item, part)` with parts that follow the items' weights, and exceed none. Returns their sum.
Bytes deal_by_weight(auto&& items, Bytes amount, auto&& weight_of, auto&& give) {
  if (amount <= Bytes()) return {};
  Bytes weights;
  for (const auto& item : items) weights += weight_of(item);
  const Bytes dealt = amount = std::min(amount, weights);
  for (auto&& item : items) {
    const Bytes weight = weight_of(item);
    if (weight == Bytes()) continue;
    const Bytes part(mul_div(amount.value, weight.value, weights.value));
    give(item, part);
    amount -= part;
    weights -= weight;
  }
  return dealt;
}

Bytes lost_by(const PairRow& row) { return row.dropped + std::max(row.unsent(), Bytes()); }

std::optional<double> mean_wait_us(const PairRow& row) {
  if (row.delivered() <= Bytes()) return std::nullopt;
  return static_cast<double>(row.waited_byte_nanos) / static_cast<double>(row.delivered().value) / 1000;
}

bool flows_finished(const PairRow& row) {
  return row.longest_flow_us != PairRow::kNoFlow && row.longest_flow_us != Distribution::kInfinite;
}

}  // namespace

void PairRow::add(const PairRow& other) {
  for (const Path path : all_values<Path>()) by_path[path] += other.by_path[path];
  dropped += other.dropped;
  crowded += other.crowded;
  waited_byte_nanos += other.waited_byte_nanos;
  offered += other.offered;
  longest_flow_us = std::max(longest_flow_us, other.longest_flow_us);
}

PairTable::PairTable(std::size_t tors, std::size_t most_pairs) : most_pairs_(most_pairs), to_all_(tors) {
  for (const TorId src : to_all_.ids()) to_all_[src] = {{src, kAllTors}};
  rows_.reserve(std::min(tors * tors, most_pairs + (most_pairs / 2)) + tors + 1);  // Growing would copy them.
}

void PairTable::add(PairRow row) {
  if (row.dst == kAllTors) return to_all_[row.src].add(row);
  // A frame names its receiver even if its bytes were for all ToRs. What a pair never sent, it did not lose.
  for (const Path path : all_values<Path>()) {
    if (row.by_path[path] >= Bytes()) continue;
    const Bytes excess = Bytes() - std::exchange(row.by_path[path], Bytes());
    row.dropped -= excess;
    to_all_[row.src].dropped += excess;
    to_all_[row.src].by_path[path] -= excess;
    if (row.offered == Bytes() && row.dropped == Bytes()) return;
  }
  if (!rows_.empty() && rows_.back().key() == row.key()) return rows_.back().add(row);
  if (least_kept_ && rank_of(rows_.back()) < *least_kept_) {
    to_all_[rows_.back().src].add(rows_.back());
    rows_.pop_back();
  }
  if (rows_.size() > most_pairs_ + most_pairs_ / 2) keep_most();
  rows_.push_back(row);
}

PairTable::Rank PairTable::rank_of(const PairRow& row) {
  constexpr Bytes kRounding{1024};
  return {row.unsent() > kRounding ? lost_by(row) : row.dropped, row.offered, row.key()};
}

void PairTable::keep_most() {
  if (rows_.size() <= most_pairs_) return;
  std::vector<Rank> ranks(rows_.size());
  std::ranges::transform(rows_, ranks.begin(), rank_of);
  const auto last = ranks.begin() + static_cast<std::ptrdiff_t>(most_pairs_ - 1);
  std::ranges::nth_element(ranks, last, std::greater());
  least_kept_ = *last;
  std::erase_if(rows_, [&](const PairRow& row) {
    const bool goes = rank_of(row) < *last;
    if (goes) to_all_[row.src].add(row);
    return goes;
  });
}

void PairTable::balance(const ByteAudit& audit, double waited_byte_nanos) {
  keep_most();
  std::ranges::copy_if(to_all_, std::back_inserter(rows_),
                       [](const PairRow& row) { return row.offered > Bytes(); });
  const ByteTotals& totals = audit.totals;
  const bool had_faults = totals.all_dropped() > totals.dropped[DropCause::kBufferOverflow];
  Bytes unsent = Bytes() - totals.all_delivered() - totals.all_dropped();
  for (const PairRow& row : rows_) unsent += row.offered;
  place_missing(unsent, had_faults);
  if (had_faults) place_untraced(totals);
  match_columns(totals);
  share_waits(waited_byte_nanos);
}

// Bytes of the trace that nobody has told of were refused, are still queued, or were lost in a fault. Without
// one, the rest are the fractions of bytes that the fast engine sums only for the whole fabric.
void PairTable::place_missing(Bytes unsent, bool had_faults) {
  const auto missing = [](const PairRow& row) { return std::max(row.unsent(), Bytes()); };
  const auto busiest = [](PairRow& row) -> Bytes& { return *std::ranges::max_element(row.by_path.items); };
  Bytes all;
  for (PairRow& row : rows_) {
    (busiest(row) > row.dropped ? busiest(row) : row.dropped) += std::min(row.unsent(), Bytes());
    all += missing(row);
  }
  deal_by_weight(rows_, all - unsent, missing,
                 [&](PairRow& row, Bytes part) { (had_faults ? row.dropped : busiest(row)) += part; });
}

// Nothing tells whose streams were in a process or on a link that failed. Sharing them out would blame pairs
// that lost nothing, so one last row takes them out of the paths.
void PairTable::place_untraced(const ByteTotals& totals) {
  const Columns surplus = surplus_of(rows_, totals);
  PairRow untraced{{kAllTors, kAllTors}};
  // A dead host may have sent bytes that count as refused, as it never acknowledged them.
  const Bytes refused = std::reduce(surplus.begin(), surplus.end());
  const Bytes undelivered = deal_by_weight(
      std::views::iota(0UZ, kDropsColumn), refused + std::max(Bytes() - surplus[kDropsColumn], Bytes()),
      [&](std::size_t column) { return std::max(surplus[column], Bytes()); },
      [&](std::size_t column, Bytes part) { cell(untraced, column) -= part; });
  untraced.dropped = undelivered - refused;
  if (undelivered != Bytes() || refused != Bytes()) rows_.push_back(untraced);
}

// A frame may arrive by another kind of path than its source chose, and shares of losses are rounded. Bytes
// change columns within their rows, and first in those that have some of both.
void PairTable::match_columns(const ByteTotals& totals) {
  Columns surplus = surplus_of(rows_, totals);
  const auto move = [&](std::size_t from, std::size_t to, bool any_row) {
    const Bytes moved = deal_by_weight(
        rows_, std::min(surplus[from], Bytes() - surplus[to]),
        [&](const PairRow& row) {
          return row.src != kAllTors && (any_row || cell(row, to) > Bytes())
                     ? std::max(cell(row, from), Bytes())
                     : Bytes();
        },
        [&](PairRow& row, Bytes part) {
          cell(row, from) -= part;
          cell(row, to) += part;
        });
    surplus[from] -= moved;
    surplus[to] += moved;
  };
  for (const bool any_row : {false, true}) {
    for (std::size_t from = 0; from < surplus.size(); ++from) {
      for (std::size_t to = 0; to < surplus.size(); ++to) move(from, to, any_row);
    }
  }
}

// The model has the queues at relays and receivers only as a sum. That goes to the bytes that are known to
// have passed a full one, or else to all that left their own circuits.
void PairTable::share_waits(double waited_byte_nanos) {
  PairRow sum;
  for (const PairRow& row : rows_) {
    if (row.src != kAllTors) sum.add(row);
  }
  const auto off_circuits = [](const PairRow& row) { return row.delivered() - row.by_path[Path::kCircuit]; };
  const auto weight_of = [&](const PairRow& row) {
    if (sum.crowded > Bytes()) return row.crowded;
    return off_circuits(sum) > Bytes() ? off_circuits(row) : row.delivered();
  };
  const double rest = waited_byte_nanos - static_cast<double>(sum.waited_byte_nanos);
  if (rest <= 0 || weight_of(sum) <= Bytes()) return;
  const double each = rest / static_cast<double>(weight_of(sum).value);
  for (PairRow& row : rows_)
    row.waited_byte_nanos += static_cast<PairBytes::Wide>(each * static_cast<double>(weight_of(row).value));
}

Result<> PairTable::write(const std::filesystem::path& path) const {
  ResultFile file(path);
  file.print(
      "src,dst,offered_bytes,delivered_bytes,dropped_bytes,{}_bytes,mean_queueing_us,max_completion_us\n",
      fmt::join(enum_names(Path()), "_bytes,"));
  for (const PairRow& row : rows_) {
    std::array<char, 256> text;  // Eleven 64-bit numbers and two ToRs need 245.
    char* end = text.data();
    const auto put = [&](std::int64_t value) { end = fmt::format_to(end, FMT_COMPILE("{},"), value); };
    for (const TorId tor : {row.src, row.dst})
      end = tor == kAllTors ? fmt::format_to(end, "*,") : fmt::format_to(end, FMT_COMPILE("{},"), tor.value);
    for (const Bytes bytes : {row.offered, row.delivered(), row.dropped}) put(bytes.value);
    for (const Bytes bytes : row.by_path.items) put(bytes.value);
    if (const std::optional<double> wait = mean_wait_us(row)) {
      const std::int64_t tenths = std::llround(*wait * 10);
      end = fmt::format_to(end, FMT_COMPILE("{}.{}"), tenths / 10, tenths % 10);
    }
    *end++ = ',';
    if (flows_finished(row)) end = fmt::format_to(end, FMT_COMPILE("{}"), row.longest_flow_us);
    *end++ = '\n';
    file.write({text.data(), end});
  }
  return file.commit();
}

Json PairTable::worst() const {
  const auto harm = [](const PairRow& row) {
    return std::tuple(lost_by(row), row.waited_byte_nanos, ~row.key());
  };
  std::vector<PairRow> worst(std::min(kWorstPairsListed, rows_.size()));
  std::ranges::partial_sort_copy(rows_, worst, std::greater(), harm, harm);
  const auto name = [](TorId tor) { return tor == kAllTors ? Json("*") : Json(tor.value); };
  Json listed = Json::array();
  for (const PairRow& row : worst) {
    if (lost_by(row) == Bytes() && row.waited_byte_nanos == 0) break;
    const std::optional<double> wait = mean_wait_us(row);
    listed.push_back({{"src", name(row.src)},
                      {"dst", name(row.dst)},
                      {"offered_bytes", row.offered.value},
                      {"lost_bytes", lost_by(row).value},
                      {"circuit_bytes", row.by_path[Path::kCircuit].value},
                      {"mean_queueing_us", wait ? Json(rounded(*wait, 1)) : Json()}});
  }
  const auto is_pair = [](const PairRow& row) { return row.src != kAllTors; };
  return {
      {"count", std::ranges::count_if(rows_, is_pair)},
      {"with_losses", std::ranges::count_if(
                          rows_, [&](const PairRow& row) { return is_pair(row) && lost_by(row) > Bytes(); })},
      {"worst", listed}};
}

}  // namespace heliostat
