// Exact maximum-weight matching in a sparse bipartite graph.
#pragma once

#include <limits>
#include <vector>

#include "control/planner/board/ledger.h"
#include "fabric/matching.h"

namespace heliostat::planning {

// The receivers that each sender may be matched with, and what each match is worth.
using Candidates = IdVector<TorId, std::vector<Waiter>>;

// Adds one sender at a time along a shortest augmenting path. Keeps a profit for each sender and a price for
// each receiver, such that no match is worth more than their sum, chosen matches are worth exactly that, and
// whoever is unmatched has zero. That proves optimality.
class Assignment {
 public:
  // A sender's candidates must not change once it has been added.
  explicit Assignment(const Candidates& candidates)
      : candidates_(candidates),
        matching_(candidates.size()),
        profit_(candidates.size()),
        receivers_(candidates.size()) {}

  // Returns the work done.
  std::int64_t add(TorId root);
  // The best for the senders added so far.
  [[nodiscard]] const Matching& matching() const { return matching_; }

 private:
  static constexpr Worth kFar = std::numeric_limits<Worth>::max();

  struct Receiver {
    Worth price = 0;
    Worth distance = kFar;
    TorId reached_from;
  };
  // Where the best path so far ends: `src` takes the free receiver `dst`, or goes without if that is kNoTor.
  struct Exit {
    Worth distance = 0;
    TorId src;
    TorId dst;
  };

  void scan(TorId src, Worth distance);
  void reprice(TorId root);
  void augment(TorId root);

  const Candidates& candidates_;
  Matching matching_;
  IdVector<TorId, Worth> profit_;
  IdVector<TorId, Receiver> receivers_;
  std::vector<std::pair<Worth, TorId>> heap_;
  std::vector<TorId> reached_;
  Exit exit_;
  std::int64_t steps_ = 0;
};

}  // namespace heliostat::planning
