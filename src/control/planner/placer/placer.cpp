#include "control/planner/placer/placer.h"

#include <numeric>

#include "control/planner/placer/mask_placer.h"

namespace heliostat::planning {

// Needs go in the order of their rows. That is as good as any while there are ports for all, and where there
// are not, the board puts the heaviest first.
template <class Mask>
void MaskPlacer<Mask>::fit(bool much_has_changed, Effort& effort) {
  Lack* const lacks = lacks_.data();
  const std::size_t end = needs_;
  const std::size_t staged = staged_;
  std::size_t kept = 0;
  for (std::size_t at = 0; at < end; ++at) {
    const TorPair later = lacks[std::min(at + kAhead, end - 1)].pair;
    prefetch_line(sides_[sender(later.src)]);
    prefetch_line(sides_[receiver(later.dst)]);
    Lack& lack = lacks[at];
    if (much_has_changed) lack.swaps_tried = 0;
    if (lack.row != sides_[sender(lack.pair.src)].rows_read) {
      add_to_receiver(lack, -1);
    } else if (looks_contested(lack.pair) || fit(lack)) {
      lacks[kept++] = lack;
    }
  }
  needs_ = kept;
  effort.work += static_cast<std::int64_t>(end + staged_ - staged) / kItemsPerWork;
}

// A counting sort by spine.
template <class Mask>
std::span<const Placed> MaskPlacer<Mask>::end_stage(Plan& plan) {
  const std::span<const Placed> stage(stage_.data(), std::exchange(staged_, 0));
  if (stage.empty()) return stage;
  ++stage_number_;
  std::array<std::uint32_t, Ports::kSpines + 1> starts{};
  for (const Placed& placed : stage) ++starts[placed.circuit.spine + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  plan.stage.changes.resize(stage.size());
  const std::span<Change> changes = plan.stage.changes;
  const SpineId first_spine = board_.draft().id_of(0);
  for (const Placed& placed : stage) {
    Change& change = changes[starts[placed.circuit.spine]++];
    change.spine = SpineId(first_spine.value + placed.circuit.spine);
    change.src = placed.circuit.src;
    change.dst = placed.circuit.dst;
    if (placed.worth < scale_.full_circuit(placed.circuit.pair()) / 2)
      plan.unneeded.push_back(board_.draft().circuit_of(placed.circuit));
  }
  return stage;
}

std::unique_ptr<Placer> make_placer(const Board& board, const Ledger& ledger, Staging& staging) {
  if (!board.ports().plain() || board.spines() == 0) return nullptr;
  if (board.spines() <= SideMasks<std::uint16_t>::kSpines)
    return std::make_unique<MaskPlacer<std::uint16_t>>(board, ledger, staging);
  if (board.spines() <= SideMasks<std::uint64_t>::kSpines)
    return std::make_unique<MaskPlacer<std::uint64_t>>(board, ledger, staging);
  return nullptr;
}

}  // namespace heliostat::planning
