#pragma once

#include <vector>

#include "base/ids.h"

namespace heliostat {

// The ids that need attention, each once, in the order they were added.
template <class I>
class WorkList {
 public:
  explicit WorkList(std::size_t ids) : listed_(ids, 0) {}

  void add(I id) {
    if (listed_[id] != 0) return;
    listed_[id] = 1;
    ids_.push_back(id);
  }
  [[nodiscard]] std::size_t size() const { return ids_.size(); }
  [[nodiscard]] const std::vector<I>& ids() const { return ids_; }
  [[nodiscard]] bool contains(I id) const { return listed_[id] != 0; }
  [[nodiscard]] bool empty() const { return ids_.empty(); }

  // Removes the newest.
  I pop() {
    const I id = ids_.back();
    ids_.pop_back();
    listed_[id] = 0;
    return id;
  }

  // Visits and removes every id, those that `visit` adds included.
  void drain(auto&& visit) {
    for (std::size_t i = 0; i < ids_.size(); ++i) {
      const I id = ids_[i];
      listed_[id] = 0;
      visit(id);
    }
    ids_.clear();
  }

 private:
  IdVector<I, std::uint8_t> listed_;
  std::vector<I> ids_;
};

}  // namespace heliostat
