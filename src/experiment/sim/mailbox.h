#pragma once

#include <oneapi/tbb/spin_mutex.h>

#include <memory>
#include <vector>

#include "base/prefetch.h"
#include "protocol/node.h"

namespace heliostat {

struct Parcel {
  Time arrives;
  NodeId from;
  std::uint64_t number = 0;          // Rises with each parcel from one sender.
  std::unique_ptr<Message> message;  // Null if the sender has closed its connections.
  Duration handling{};               // How long it keeps the receiver busy.
  Duration transfer{};               // How long it has yet to fill the receiver's network link.
  bool handled = false;              // It has waited for its handling already.
};

// The parcels on their way to one node. They come out in order of arrival, sender and number, and so in an
// order that owes nothing to which thread posted first.
class Mailbox {
 public:
  // Any thread may post. The other calls are for whichever thread is running the owner.
  void post(Parcel parcel);

  // Takes in what has been posted. The two calls below see only that.
  void gather();
  [[nodiscard]] Time next_arrival() const { return sorted_.empty() ? kNever : sorted_.front().arrives; }
  Parcel take();
  // Returns a parcel that was taken, with a later arrival.
  void put_back(Parcel parcel);

  // Of what has not been gathered. Only while nobody posts.
  [[nodiscard]] Time next_posted() const { return next_posted_; }

 private:
  std::vector<Parcel> sorted_;  // A heap.
  alignas(kCacheLineBytes) tbb::spin_mutex mutex_;
  std::vector<Parcel> posted_;
  Time next_posted_ = kNever;
};

}  // namespace heliostat
