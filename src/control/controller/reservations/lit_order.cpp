#include "control/controller/reservations/lit_order.h"

#include <algorithm>
#include <set>

#include "control/controller/reservations/job_links.h"
#include "control/controller/state/intents.h"

namespace heliostat {
namespace {

constexpr SearchWork kMostWorkForOrder = 300'000;
constexpr SearchWork kWorkToTryASpine = 10;
constexpr std::size_t kMostMovesInOrder = 128;  // This bounds the recursion.
constexpr std::size_t kLongestChain = 8;

// A circuit can move once those in its way have, and each of those may have to wait for others. It tries
// short chains first, and undoes earlier choices if a later circuit finds none.
class LitOrderSearch {
 public:
  LitOrderSearch(const Site& site, FibreCount& taken, const LitOrderTask& task)
      : fabric_(site.fabric),
        taken_(taken),
        task_(task),
        unmoved_(task.movable.begin(), task.movable.end()) {}

  std::optional<std::vector<Circuit>> run(SearchWork& work) {
    if (task_.leaving.size() <= kMostMovesInOrder) clear_rest();
    work -= kMostWorkForOrder - work_;
    return found_;
  }

 private:
  struct Move {
    Circuit from;
    Circuit to;

    friend auto operator<=>(const Move&, const Move&) = default;
  };

  // Each of these three returns whether the search is over, and leaves all as it found it.
  bool clear_rest() {
    const auto next = std::ranges::find_if(task_.leaving, [&](auto& old) { return unmoved_.contains(old); });
    if (next == task_.leaving.end()) {
      found_.emplace(unmoved_.begin(), unmoved_.end());
      for (const Move& move : made_) found_->push_back(move.to);
      return true;
    }
    work_ -= kWorkToTryASpine * std::ssize(made_);
    if (!tried_.emplace(made_.begin(), made_.end()).second) return false;
    const std::size_t outer = longest_;
    bool over = false;
    for (longest_ = 1; !over && longest_ <= kLongestChain; ++longest_) over = clear(*next);
    longest_ = outer;
    return over;
  }

  bool clear(const Circuit& link) {
    if (chain_.size() == longest_ || made_.size() + chain_.size() == kMostMovesInOrder) return false;
    std::vector<std::pair<Rate, Circuit>> choices;
    for (const SpineId spine : taken_.wiring().spines()) {
      const Circuit fresh{spine, link.src, link.dst};
      work_ -= kWorkToTryASpine;
      const std::optional<Rate> price = taken_.wiring().has(fresh) ? std::nullopt : task_.price(fresh);
      if (price) choices.emplace_back(*price, fresh);
    }
    std::ranges::sort(choices);
    unmoved_.erase(link);
    const bool over = work_ <= 0 || std::ranges::any_of(choices, [&](const auto& choice) {
                        chain_.push_back({link, choice.second});
                        const bool ended = advance_chain();
                        chain_.pop_back();
                        return ended;
                      });
    unmoved_.insert(link);
    return over;
  }

  bool advance_chain() {
    if (chain_.empty()) return clear_rest();
    const Move move = chain_.back();
    if (!taken_.has_room_for(move.to)) {
      return std::ranges::any_of(in_way_of(move.to),
                                 [&](const Circuit& old) { return unmoved_.contains(old) && clear(old); });
    }
    chain_.pop_back();
    made_.push_back(move);
    replace(move.from, move.to);
    const bool over = advance_chain();
    replace(move.to, move.from);
    made_.pop_back();
    chain_.push_back(move);
    return over;
  }

  // One that holds a port of the circuit, or else all that could give it a fibre.
  std::vector<Circuit> in_way_of(const Circuit& fresh) {
    std::vector<Circuit> links;
    for_each_displaced(taken_.wiring(), {fresh.spine, fresh.src, fresh.dst},
                       [&](const Circuit& old) { links = {old}; });
    if (links.empty()) {
      taken_.apply({fresh.spine, fresh.src, fresh.dst});
      if (const std::optional<BundleId> full = taken_.overfull_bundle(fresh))
        links = taken_.circuits_in(*full);
      taken_.remove(both_halves(fabric_, {fresh}));
    }
    for (Circuit& link : links) {
      if (fabric_.demand_aware.duplex && link.dst < link.src) std::swap(link.src, link.dst);
    }
    work_ -= kWorkToTryASpine + std::ssize(links);
    return links;
  }

  void replace(const Circuit& old, const Circuit& fresh) {
    taken_.remove(both_halves(fabric_, {old}));
    taken_.add(both_halves(fabric_, {fresh}));
  }

  const Fabric& fabric_;
  FibreCount& taken_;
  const LitOrderTask& task_;
  std::set<Circuit> unmoved_;  // Nor in the chain.
  std::vector<Move> chain_;    // Each waits for the next.
  std::vector<Move> made_;
  std::set<std::set<Move>> tried_;  // Each led nowhere.
  std::size_t longest_ = 0;
  SearchWork work_ = kMostWorkForOrder;
  std::optional<std::vector<Circuit>> found_;
};

}  // namespace

std::optional<std::vector<Circuit>> find_lit_order(const Site& site, FibreCount& taken,
                                                   const LitOrderTask& task, SearchWork& work) {
  return LitOrderSearch(site, taken, task).run(work);
}

}  // namespace heliostat
