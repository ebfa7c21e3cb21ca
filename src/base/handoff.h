#pragma once

#include <algorithm>
#include <atomic>
#include <iterator>
#include <memory>
#include <utility>
#include <vector>

namespace heliostat {

// Items on their way from one thread to another, in order. It has no lock, since a thread that lost its core
// while it held one would hold up the other for milliseconds.
template <class T>
class Handoff {
 public:
  Handoff() = default;
  Handoff(const Handoff&) = delete;
  Handoff& operator=(const Handoff&) = delete;
  ~Handoff() { take(); }

  void put(T item) {
    std::vector<T> items;
    items.push_back(std::move(item));
    put_all(items);
  }
  // Leaves `items` empty.
  void put_all(std::vector<T>& items) {
    if (items.empty()) return;
    auto* parcel = new Parcel{std::exchange(items, {}), newest_.load()};
    while (!newest_.compare_exchange_weak(parcel->next, parcel)) {
    }
  }
  std::vector<T> take() {
    if (newest_.load() == nullptr) return {};
    Parcel* oldest = nullptr;
    for (Parcel* parcel = newest_.exchange(nullptr); parcel != nullptr;)
      parcel = std::exchange(parcel->next, std::exchange(oldest, parcel));
    std::vector<T> all;
    while (oldest != nullptr) {
      const std::unique_ptr<Parcel> parcel(std::exchange(oldest, oldest->next));
      if (all.empty()) all.swap(parcel->items);
      std::ranges::move(parcel->items, std::back_inserter(all));
    }
    return all;
  }

 private:
  struct Parcel {
    std::vector<T> items;
    Parcel* next = nullptr;
  };

  std::atomic<Parcel*> newest_ = nullptr;
};

}  // namespace heliostat
