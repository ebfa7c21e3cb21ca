#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "agents/tor/tor_driver.h"

namespace heliostat {

// Items on their way from one thread to another, in order.
template <class T>
class Mailbox {
 public:
  void put(T item) {
    const std::scoped_lock lock(mutex_);
    items_.push_back(std::move(item));
    filled_.store(true, std::memory_order_release);
  }
  // Leaves `items` empty.
  void put_all(std::vector<T>& items) {
    if (items.empty()) return;
    const std::scoped_lock lock(mutex_);
    std::ranges::move(items, std::back_inserter(items_));
    items.clear();
    filled_.store(true, std::memory_order_release);
  }
  std::vector<T> take() {
    if (!filled_.load(std::memory_order_acquire)) return {};
    const std::scoped_lock lock(mutex_);
    filled_.store(false, std::memory_order_relaxed);
    return std::exchange(items_, {});
  }

 private:
  std::atomic<bool> filled_ = false;
  std::mutex mutex_;
  std::vector<T> items_;
};

// All that passes between a host's agent and its emulator, which may have a thread each.
struct HostChannel {
  struct CircuitChange {
    Time at;
    Circuit circuit;
    std::optional<GrantId> grant;  // Empty if it goes down.
  };
  struct Read {
    Time end;
    std::vector<RateChange> changes;
  };
  struct Queues {
    std::atomic<Bytes> free_buffer;
    std::atomic<bool> backlogged;
  };

  HostChannel(const Site& site, HostId host) : queues(site.layout.tors_of(host).size()) {
    for (Queues& each : queues) each.free_buffer = site.fabric.buffer;
  }

  // From the agent. Every change up to `horizon` has been put in `circuits`, so the emulator may send until
  // then.
  Mailbox<CircuitChange> circuits;
  std::atomic<Time> horizon = kLongAgo;

  // From the emulator. Reads come ahead of their time.
  Mailbox<Read> reads;
  Mailbox<Event> events;
  std::vector<Queues> queues;  // By ToR. As old as the emulator is behind.
};

}  // namespace heliostat
