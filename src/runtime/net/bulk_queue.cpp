#include "runtime/net/bulk_queue.h"

#include "runtime/net/connection.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

constexpr Duration kTimePerTurn = 100us;
// After this, bulk gets that time in every turn, however busy control is.
constexpr Duration kLongestYield = 2ms;
// Past either of these it gets all the time that it needs, so the process reads no more than it can handle.
constexpr Duration kLongestWait = 20ms;
constexpr std::size_t kMostWaitingBytes = 4 << 20;

}  // namespace

bool BulkQueue::has_any_from(NodeId peer) const {
  return std::ranges::any_of(waiting_, [&](const Waiting& each) { return each.from.id == peer; });
}

void BulkQueue::add(Time now, Sender from, std::string_view bytes) {
  waiting_.push_back({from, now, bytes.size()});
  bytes_ += bytes;
}

void BulkQueue::serve(BulkShare share, const Deliver& deliver) {
  if (waiting_.empty()) return;
  Time now = clock_now();
  const Time end =
      share == BulkShare::kLeast && now < waiting_.front().since + kLongestYield ? now : now + kTimePerTurn;
  const Time overdue = share == BulkShare::kAll ? now : now - kLongestWait;
  for (; !waiting_.empty(); now = clock_now()) {
    const Waiting next = waiting_.front();
    if (now >= end && next.since > overdue && bytes_.size() - served_bytes_ <= kMostWaitingBytes) break;
    waiting_.pop_front();
    served_bytes_ += next.size;
    deliver(next.from, std::string_view(bytes_).substr(served_bytes_ - next.size, next.size));
  }
  if (2 * served_bytes_ < bytes_.size()) return;
  bytes_.erase(0, std::exchange(served_bytes_, 0));
  if (bytes_.empty()) recycle(bytes_);
}

}  // namespace heliostat
