#include "faults/checks/byte_check.h"

#include "faults/violation.h"

namespace heliostat::faults {
namespace {

Bytes amount(ByteCounter counter) { return counter - ByteCounter(); }

template <class Key>
Bytes total(const EnumArray<Key, ByteCounter>& counters) {
  Bytes sum;
  for (const ByteCounter counter : counters.items) sum += amount(counter);
  return sum;
}

// Of the frames whose destination `counts` accepts, and all evenly spread traffic.
Bytes carried_by(const Traffic& traffic, const auto& counts) {
  Bytes sum;
  for (const CircuitFrame& frame : traffic.circuit_frames) sum += counts(frame.dst) ? frame.bytes : Bytes();
  for (const RotorFrame& frame : traffic.rotor_frames)
    sum += counts(frame.cargo.dst) ? frame.cargo.bytes : Bytes();
  for (const StaticFrame& frame : traffic.static_frames)
    sum += counts(frame.cargo.dst) ? frame.cargo.bytes : Bytes();
  for (const SpreadFrame& frame : traffic.spread_frames) sum += frame.bytes;
  return sum;
}

struct Load {
  const Frames* frames = nullptr;
  Bytes bytes;
};

Load load_of(const Message& message) {
  const auto any = [](TorId /*dst*/) { return true; };
  const auto* frames = std::get_if<Frames>(&message);
  return {frames, frames == nullptr ? Bytes() : carried_by(frames->traffic, any)};
}

}  // namespace

void ByteCheck::booted(Time /*now*/, Life life, const DiskImage& /*disk*/) {
  if (life.node.role == Role::kTor || life.node.role == Role::kSwitch) books_[life] = {};
}

void ByteCheck::died(Time /*now*/, Life life, const Record& last) {
  books_.at(life).alive = false;
  if (last.held > Bytes()) ++coverage_.rare[Rare::kBytesDiedWithProcess];
}

void ByteCheck::sent(Time /*now*/, Life from, NodeId to, const Message& message) {
  if (const Load load = load_of(message); load.bytes > Bytes()) {
    links_[{from, {to, load.frames->receiver}}].sent += load.bytes;
  } else if (const auto* reply = std::get_if<IngressReply>(&message)) {
    if (const auto* ack = std::get_if<ArrivalAck>(&reply->body); ack != nullptr && ack->known)
      books_.at(from).acknowledged = ack->accepted;
    if (const auto* welcome = std::get_if<IngressWelcome>(&reply->body))
      books_.at(from).acknowledged = welcome->accepted;
  } else if (const auto* record = std::get_if<Record>(&message); record != nullptr && books_.contains(from)) {
    audit(from, *record);
  }
}

void ByteCheck::received(Time /*now*/, Life to, NodeId from, const Message& message) {
  if (const Load load = load_of(message); load.bytes > Bytes() && load.frames->receiver == to.incarnation) {
    links_[{{from, load.frames->sender}, to}].arrived += load.bytes;
    if (to.node.role == Role::kTor) {
      const auto is_here = [&](TorId dst) {
        return dst == kAllTors || node_of(layout_.host_of(dst)) == to.node;
      };
      books_.at(to).at_destination += carried_by(load.frames->traffic, is_here);
    }
  } else if (const auto* request = std::get_if<IngressRequest>(&message)) {
    if (const auto* batch = std::get_if<ArrivalBatch>(&request->body))
      books_.at(to).offered += batch->bytes();
  }
}

void ByteCheck::audit(Life life, const Record& record) {
  Books& books = books_.at(life);
  const Ledger& ledger = record.ledger;
  require(ledger.accepted - books.acknowledged >= Bytes() && books.offered - ledger.accepted >= Bytes(),
          Check::kBytes, "{} counts {} bytes as accepted, but acknowledged {} of {}", life.node,
          ledger.accepted.value, books.acknowledged.value, books.offered.value);

  require(total(ledger.delivered) <= amount(books.at_destination), Check::kBytes,
          "{} has delivered more bytes than came for its ToRs", life.node);

  Bytes came = amount(ledger.accepted);
  Bytes never_arrived;
  for (const PeerBytes& peer : record.peers) {
    came += amount(peer.received);
    if (peer.incarnation == Incarnation()) continue;
    Link& link = links_[{{peer.peer, peer.incarnation}, life}];
    require(link.sent - peer.received >= Bytes(), Check::kBytes,
            "{} counts more bytes from {} than were sent", life.node, peer.peer);
    link.claimed = peer.received;
    never_arrived += std::max(peer.received - link.arrived, Bytes());
  }
  require(never_arrived <= amount(ledger.dropped[DropCause::kLinkLost]), Check::kBytes,
          "{} counts bytes that never reached it as received", life.node);

  Bytes went = total(ledger.delivered) + total(ledger.dropped);
  for (auto link = links_.lower_bound({life, {{Role::kController, 0}}});
       link != links_.end() && link->first.first == life; ++link)
    went += amount(link->second.sent);
  require(came == went + record.held && record.held >= Bytes(), Check::kBytes,
          "{} took in {} bytes, but has sent, delivered or dropped {} and holds {}", life.node, came.value,
          went.value, record.held.value);
  books.record = record;
}

std::string ByteCheck::unsettled() const {
  for (const auto& [life, books] : books_) {
    if (books.alive && (!books.record || books.record->held != Bytes()))
      return fmt::format("{} still holds bytes", life.node);
    if (books.alive && books.record->ledger.accepted != books.acknowledged)
      return fmt::format("{} has accepted bytes that it has not acknowledged", life.node);
  }
  for (const auto& [ends, link] : links_) {
    if (books_.at(ends.first).alive && books_.at(ends.second).alive && link.sent != link.claimed)
      return fmt::format("bytes from {} to {} are neither received nor reported lost", ends.first.node,
                         ends.second.node);
  }
  return {};
}

void ByteCheck::require_only_overflows() const {
  for (const auto& [life, books] : books_) {
    for (const DropCause cause : all_values<DropCause>()) {
      const ByteCounter dropped = books.record->ledger.dropped[cause];
      require(cause == DropCause::kBufferOverflow || dropped == ByteCounter(), Check::kBytes,
              "{} dropped {} bytes as {}, though nodes only stalled", life.node, dropped.value,
              name_of(cause));
    }
  }
}

void ByteCheck::count_drop_causes() {
  const auto count_if_any = [&](Rare what, DropCause cause) {
    if (std::ranges::any_of(books_, [&](const auto& entry) {
          return entry.second.record->ledger.dropped[cause] != ByteCounter();
        }))
      ++coverage_.rare[what];
  };
  count_if_any(Rare::kBytesOverflowed, DropCause::kBufferOverflow);
  count_if_any(Rare::kBytesLostOnLink, DropCause::kLinkLost);
  count_if_any(Rare::kBytesOnClosedSession, DropCause::kLeaseExpired);
}

}  // namespace heliostat::faults
