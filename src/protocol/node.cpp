#include "protocol/node.h"

namespace heliostat {
namespace {

Outages outages_without(const Site& site, std::span<const NodeId> down, const BrokenLinks& broken) {
  Outages outages{IdVector<SpineId, bool>(site.fabric.switch_count()),
                  IdVector<TorId, bool>(site.fabric.tors),
                  {},
                  broken};
  for (const NodeId node : down) {
    if (node.role == Role::kSwitch) outages.spines[SpineId(node.index)] = true;
    if (node.role != Role::kTor) continue;
    for (const TorId tor : site.layout.tors_of(HostId(node.index))) outages.tors[tor] = true;
  }
  return outages;
}

}  // namespace

void Outbox::send(NodeId to, Message message) { messages.push_back({to, std::move(message)}); }

Rate Site::speed_of(NodeId node) const {
  if (node.role == Role::kTor) return fabric.all_links() * std::ssize(layout.tors_of(HostId(node.index)));
  const EnumArray<SpineKind, Rate> ports{
      {fabric.link, fabric.link, fabric.fastest_circuit(), fabric.fastest_packet_speed()}};
  return ports[fabric.kind_of(SpineId(node.index))] * static_cast<std::int64_t>(fabric.tors);
}

std::uint64_t Site::unreachable_pairs(std::span<const NodeId> down, const BrokenLinks& broken) const {
  return pairs_cut_off_by({}, outages_without(*this, down, broken));
}

bool Site::needs_for_paths(std::span<const NodeId> nodes) const {
  Outages outages = outages_without(*this, nodes, {});
  for (const TorRange& range : fabric.absent) {
    for (const TorId tor : range.tors()) outages.tors[tor] = true;
  }
  return pairs_cut_off_by({}, outages) > 0;
}

std::uint64_t Site::pairs_cut_off_by(const DrainSet& drains, const Outages& failures) const {
  return real_tors ? 0 : topology.unreachable_pairs(failures.with(fabric, drains));
}

}  // namespace heliostat
