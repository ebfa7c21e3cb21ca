#include "protocol/branches.h"

#include <algorithm>

namespace heliostat {

void Branches::start(Branch branch) {
  std::shift_right(newest_first.begin(), newest_first.end(), 1);
  newest_first.front() = branch;
}

bool Branches::lacks(const Branch& branch) const {
  return branch != Branch() && branch.first.index >= newest_first.back().value_or(Branch()).first.index &&
         std::ranges::count(newest_first, std::optional(branch)) == 0;
}

LogIndex Branches::first_lacked_by(const Branches& other) const {
  LogIndex first = kMostCount;
  for (const std::optional<Branch>& own : newest_first) {
    if (own && other.lacks(*own)) first = own->first.index;
  }
  return first;
}

bool Branches::shares_term(const Branch& branch, Token term) const {
  return !lacks(branch) && std::ranges::none_of(newest_first, [&](const std::optional<Branch>& own) {
    return own && own->first.term > branch.first.term && own->first.term <= term;
  });
}

}  // namespace heliostat
