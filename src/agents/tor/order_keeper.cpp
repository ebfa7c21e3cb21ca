#include "agents/tor/order_keeper.h"

#include "base/codec.h"
#include "protocol/generation.h"

namespace heliostat {
namespace {

constexpr std::uint8_t kOrdersFormat = 1;

struct KeptOrders {
  std::uint8_t format = kOrdersFormat;
  HostOrders orders;
};

}  // namespace

OrderKeeper::OrderKeeper(const Site& site, const Boot& boot) : control_(site.fabric.control) {
  const KeptRecord& record = boot.kept[KeptPart::kDrains];
  if (record.bytes.empty() && !record.damaged) return;
  blank_ = false;
  const Result<KeptOrders> found = decode<KeptOrders>(record.bytes, site.id_limits());
  known_ = !record.damaged && found && found->format == kOrdersFormat;
  if (known_) orders_ = found->orders;
  durable_ = closed_ = orders_.closed();
}

bool OrderKeeper::take(Time now, const ReportsHeard& heard, Outbox& out) {
  // Any orders are later than none, and would end the care that a host takes while it has none.
  if ((blank_ || !known_) && (heard.cut_off || heard.old_orders)) return false;
  if (!heard.orders || heard.orders->id == orders_.id) {
    if (heard.cut_off) return false;
    offered_at_ = kLongAgo;
    const bool later = heard.orders && heard.orders->waiting.parts.size() < orders_.waiting.parts.size();
    if (!later && ((known_ && !blank_) || !heard.has_orders)) return false;
  } else if (std::pair(heard.orders->term, heard.orders->count) <= std::pair(orders_.term, orders_.count) ||
             !known_) {
    if (heard.cut_off || heard.old_orders || (known_ && heard.unconfirmed) || !insists(now)) return false;
  } else if (heard.unconfirmed && generation_of(heard.orders->term) != generation_of(orders_.term) &&
             !orders_.drains.without(heard.orders->drains).empty()) {
    return false;  // Replicas that were given up may have been forced more often (spec/orders.pml).
  }
  if (heard.orders) orders_ = *heard.orders;
  known_ = true;
  blank_ = false;
  taken_at_ = now;
  offered_at_ = kLongAgo;
  closed_ = orders_.closed();
  std::erase_if(durable_.parts, [&](const Drain& part) { return !closed_.has(part); });
  out.keep[KeptPart::kDrains] = written_ = encode(KeptOrders{.orders = orders_});
  return true;
}

// Earlier orders come from a collector that lags, or from a leader that has yet to learn of its successor.
// If a leader does go on giving them, the log that held ours has been lost. Only orders that a leader has
// lately given count, as a collector repeats its last ones for as long as it is given no others.
bool OrderKeeper::insists(Time now) {
  if (now > std::exchange(offered_at_, now) + control_.quiet_after) offered_since_ = now;
  return now >= offered_since_ + control_.lease + control_.quiet_after;
}

void OrderKeeper::kept(std::string_view bytes) {
  if (bytes == written_) durable_ = closed_;
}

DrainBits OrderKeeper::unkept() const {
  const std::vector<Drain>& parts = orders_.drains.parts;
  DrainBits bits;
  for (std::size_t index = 0; durable_.parts.size() < parts.size() && index < parts.size(); ++index) {
    if (!durable_.has(parts[index])) bits.add(index);
  }
  return bits;
}

bool OrderKeeper::long_unkept(Time now) const { return unwritten() && now > taken_at_ + control_.lease; }

}  // namespace heliostat
