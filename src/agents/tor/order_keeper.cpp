#include "agents/tor/order_keeper.h"

#include "base/codec.h"
#include "protocol/generation.h"

namespace heliostat {
namespace {

constexpr std::uint8_t kOrdersFormat = 1;

// HostOrders with no trial.
struct KeptOrders {
  std::uint8_t format = kOrdersFormat;
  RequestId id;
  Token term;
  std::uint64_t count = 0;
  DrainSet drains;
  std::optional<bool> in_rounds;
  DrainSet waiting;
};

}  // namespace

OrderKeeper::OrderKeeper(const Site& site, const Boot& boot) : control_(site.fabric.control) {
  const KeptRecord& record = boot.kept[KeptPart::kDrains];
  if (record.bytes.empty() && !record.damaged) return;
  blank_ = false;
  const Result<KeptOrders> found = decode<KeptOrders>(record.bytes, site.id_limits());
  known_ = !record.damaged && found && found->format == kOrdersFormat;
  if (known_)
    orders_ = {found->id, found->term, found->count, found->drains, found->in_rounds, found->waiting};
  durable_ = lasting_ = closed_ = orders_.closed();
}

bool OrderKeeper::take(Time now, const ReportsHeard& heard, Outbox& out) {
  if (heard.orders && !heard.orders->on_trial.empty() && HostOrders::lapsed(heard.orders->id) == orders_.id) {
    ReportsHeard rest = heard;
    rest.orders = heard.orders->without_trial();
    return adopt(now, rest, out);
  }
  const RequestId before = orders_.id;
  const bool taken = adopt(now, heard, out);
  const bool is_repeated = heard.has_orders && !heard.cut_off && !heard.old_orders &&
                           (!heard.orders || heard.orders->id == orders_.id);
  if (is_repeated || orders_.id != before)
    lapses_at_ = now + control_.quiet_after + (2 * control_.report_period);
  return taken;
}

// The disk already holds what is left.
bool OrderKeeper::expire(Time now) {
  if (now < lapses_at()) return false;
  orders_ = orders_.without_trial();
  closed_ = lasting_;
  return true;
}

bool OrderKeeper::adopt(Time now, const ReportsHeard& heard, Outbox& out) {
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
  const HostOrders kept = orders_.without_trial();
  lasting_ = kept.closed();
  std::erase_if(durable_.parts, [&](const Drain& part) { return !lasting_.has(part); });
  out.keep[KeptPart::kDrains] = written_ = encode(
      KeptOrders{kOrdersFormat, kept.id, kept.term, kept.count, kept.drains, kept.in_rounds, kept.waiting});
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
  if (bytes == written_) durable_ = lasting_;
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
