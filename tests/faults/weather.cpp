#include "faults/weather.h"

#include "experiment/sim/virtual_store.h"

namespace heliostat::faults {

void Weather::clear_before(Time time) {
  std::erase_if(troubles_, [&](const Trouble& trouble) { return trouble.until < time; });
  std::erase_if(disks_, [&](const auto& disk) { return disk.second.until <= time; });
}

Conditions::Delays Weather::carry(Time now, NodeId from, NodeId to, const Message* /*message*/) {
  Delays delays;
  Time leaves = now + random_.between(0ns, hop() / 2);
  for (const Trouble& trouble : troubles_) {
    if (!trouble.from.contains(from) || !trouble.to.contains(to)) continue;
    if (random_.chance(trouble.loss)) {
      ++coverage_.rare[Rare::kLost];
      return delays;
    }
    if (random_.chance(trouble.repeat)) {
      ++coverage_.rare[Rare::kRepeated];
      delays.push_back(random_.between(0ns, trouble.delay));
    }
    if (random_.chance(trouble.overtake)) {
      ++coverage_.rare[Rare::kOvertaken];
      delays.push_back(random_.between(0ns, trouble.delay));
      return delays;
    }
    leaves += trouble.distance;
    if (trouble.hold) {
      ++coverage_.rare[Rare::kHeld];
      leaves = std::max(leaves, trouble.until);
    } else if (trouble.repeat == 0 && trouble.overtake == 0) {
      leaves += random_.between(0ns, trouble.delay);
    }
  }
  Time& last = last_in_order_[{from, to}];
  last = std::max(last, leaves);
  delays.push_back(last - now);
  return delays;
}

Duration Weather::sync_time(Time now, NodeId node) {
  const Duration usual = Conditions::sync_time(now, node);
  const auto trouble = disks_.find(node);
  return random_.between(usual / 4,
                         trouble == disks_.end() ? 2 * usual : std::max(usual, trouble->second.slowest_sync));
}

std::string Weather::finish(NodeId node, const DiskOp& op, DiskImage& image) {
  if (const auto trouble = disks_.find(node); trouble != disks_.end() && !trouble->second.error.empty()) {
    ++coverage_.rare[Rare::kDiskError];
    interrupt(node, op, image);
    return trouble->second.error;
  }
  if (!VirtualStore::part_of(op.id)) witnesses_.tell(&Witness::synced, node, op);
  return Conditions::finish(node, op, image);
}

// Leaves all of the operation or none; or, of a write, any of its pieces, some of them as garbage.
void Weather::interrupt(NodeId node, const DiskOp& op, DiskImage& image) {
  if (op.kind != DiskOp::Kind::kWrite || random_.chance(0.4)) {
    if (random_.chance(0.5)) Conditions::finish(node, op, image);
    return;
  }
  ++coverage_.rare[Rare::kTornWrite];
  const std::size_t piece_bytes = 1 + random_.below(op.bytes.size() + 1);
  for (std::size_t at = 0; at < op.bytes.size(); at += piece_bytes) {
    if (random_.chance(0.5)) continue;
    DiskOp piece{.file = op.file, .offset = op.offset + at, .bytes = op.bytes.substr(at, piece_bytes)};
    if (random_.chance(0.2))
      std::ranges::generate(piece.bytes, [&] { return static_cast<char>(random_.next()); });
    Conditions::finish(node, piece, image);
  }
}

}  // namespace heliostat::faults
