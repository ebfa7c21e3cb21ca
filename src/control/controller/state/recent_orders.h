#pragma once

#include <deque>

#include "protocol/operator.h"

namespace heliostat {

// The last few changes of drains and settings that a replica has applied.
class RecentOrders {
 public:
  void add(EarlierOrders orders) {
    kept_.push_back(std::move(orders));
    if (kept_.size() > kMostKept) kept_.pop_front();
  }

  [[nodiscard]] std::vector<EarlierOrders> after(std::uint64_t count) const {
    std::vector<EarlierOrders> later;
    for (const EarlierOrders& orders : kept_) {
      if (orders.count > count) later.push_back(orders);
    }
    return later;
  }

 private:
  static constexpr std::size_t kMostKept = 64;

  std::deque<EarlierOrders> kept_;
};

}  // namespace heliostat
