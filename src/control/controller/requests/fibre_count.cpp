#include "control/controller/requests/fibre_count.h"

#include "control/controller/state/intents.h"
#include "protocol/final_ports.h"

namespace heliostat {

FibreCount::FibreCount(const Site& site)
    : site_(&site),
      wiring_(site.fabric),
      bundles_(site.cabling.bundle_count()),
      neighbours_(site.cabling.plain() ? 0 : site.fabric.tors * site.fabric.demand_aware.spines) {
  for (const BundleId id : bundles_.ids()) bundles_[id].working = static_cast<int>(site.cabling.capacity(id));
}

void FibreCount::set_failed(std::span<const FailedFibres> failed) {
  for (const auto& [id, count] : failed) {
    if (id.value >= bundles_.size()) continue;  // The switch was started with another cabling.
    const std::size_t all = site_->cabling.capacity(id);
    bundles_[id].working = static_cast<int>(all - std::min<std::size_t>(count, all));
  }
}

FibreNeed FibreCount::need_of(const Circuit& circuit) const {
  const Cabling& cabling = site_->cabling;
  const auto [spine, src, dst] = circuit;
  return {cabling.bundle(circuit),
          site_->fabric.demand_aware.duplex ? std::optional(cabling.bundle(spine, dst, src)) : std::nullopt};
}

void FibreCount::connect(const Circuit& circuit) {
  const auto [spine, src, dst] = circuit;
  if (in_trial_) undo_.push_back({spine, src, kNoTor});
  wiring_.apply({spine, src, dst});
  Bundle& bundle = bundles_[site_->cabling.bundle(circuit)];
  ++bundle.taken;
  if (neighbours_.empty()) return;
  const TorId after = std::exchange(bundle.first, src);
  neighbours_[index_of(spine, src)] = {kNoTor, after};
  if (after != kNoTor) neighbours_[index_of(spine, after)].before = src;
}

void FibreCount::disconnect(const Circuit& circuit) {
  const auto [spine, src, dst] = circuit;
  if (in_trial_) undo_.push_back({spine, src, dst});
  wiring_.apply({spine, src, kNoTor});
  Bundle& bundle = bundles_[site_->cabling.bundle(circuit)];
  --bundle.taken;
  if (neighbours_.empty()) return;
  const auto [before, after] = neighbours_[index_of(spine, src)];
  (before == kNoTor ? bundle.first : neighbours_[index_of(spine, before)].after) = after;
  if (after != kNoTor) neighbours_[index_of(spine, after)].before = before;
}

void FibreCount::apply(const Change& change) {
  const std::optional<Change> other = other_half(wiring_[change.spine], change);
  apply_half(change);
  if (other && site_->fabric.demand_aware.duplex) apply_half(*other);
}

void FibreCount::apply_half(const Change& change) {
  if (wiring_[change.spine].dst_of(change.src) == change.dst) return;
  for_each_displaced(wiring_, change, [&](const Circuit& old) { disconnect(old); });
  if (change.dst != kNoTor) connect({change.spine, change.src, change.dst});
}

void FibreCount::remove(std::span<const Circuit> circuits) {
  for (const Circuit& circuit : circuits) {
    if (wiring_.has(circuit)) disconnect(circuit);
  }
}

void FibreCount::keep_trial() {
  in_trial_ = false;
  undo_.clear();
}

void FibreCount::undo_trial() {
  in_trial_ = false;
  for (; !undo_.empty(); undo_.pop_back()) apply_half(undo_.back());
}

FibreCount::Displaced FibreCount::make(std::span<const Change> changes, const FibrePrice& price) {
  Displaced gone = try_changes(changes, price);
  gone ? keep_trial() : undo_trial();
  return gone;
}

FibreCount::Displaced FibreCount::displaced_by(std::span<const Change> changes, const FibrePrice& price) {
  Displaced gone = try_changes(changes, price);
  undo_trial();
  return gone;
}

// Only the result must fit, so a fibre that one change frees may serve another.
FibreCount::Displaced FibreCount::try_changes(std::span<const Change> changes, const FibrePrice& price) {
  begin_trial();
  for (const Change& change : changes) apply(change);
  if (site_->cabling.plain()) return gone_in_trial();
  std::vector<Circuit> made;
  for (const auto& [spine, src, dst] : changes) {
    made.push_back({spine, src, dst});
    if (site_->fabric.demand_aware.duplex) made.push_back({spine, dst, src});
  }
  std::ranges::sort(made);
  const auto evict_cheapest = [&](BundleId full) {
    std::optional<std::pair<Rate, Circuit>> cheapest;
    for (const Circuit& other : circuits_in(full)) {
      const std::optional<Rate> cost = std::ranges::binary_search(made, other) ? std::nullopt : price(other);
      if (cost && (!cheapest || std::pair(*cost, other) < *cheapest)) cheapest = {*cost, other};
    }
    if (cheapest) apply({cheapest->second.spine, cheapest->second.src, kNoTor});
    return cheapest.has_value();
  };
  for (const Change& change : changes) {
    const Circuit circuit{change.spine, change.src, change.dst};
    if (change.dst == kNoTor || !wiring_.has(circuit)) continue;
    const FibreNeed own = need_of(circuit);
    if (!own.make_room([&](BundleId id) { return free_in(id) + own.fibres_in(id); }, evict_cheapest))
      return std::unexpected(change);
  }
  return gone_in_trial();
}

// A port's first entry says what it held when the trial began.
std::vector<Circuit> FibreCount::gone_in_trial() const {
  std::vector<Circuit> gone;
  gone.reserve(undo_.size());
  for (const auto& [spine, src, dst] : undo_) gone.push_back({spine, src, dst});
  const auto port_of = [](const Circuit& circuit) { return std::pair(circuit.spine, circuit.src); };
  std::ranges::stable_sort(gone, {}, port_of);
  gone.erase(std::ranges::unique(gone, {}, port_of).begin(), gone.end());
  std::erase_if(gone, [&](const Circuit& old) { return old.dst == kNoTor || wiring_.has(old); });
  return gone;
}

bool FibreCount::has_ports_for(const Circuit& circuit) const {
  const auto are_free = [&matching = wiring_[circuit.spine]](TorId src, TorId dst) {
    return matching.dst_of(src) == kNoTor && matching.src_of(dst) == kNoTor;
  };
  return site_->cabling.has_port(circuit.spine, circuit.src) &&
         site_->cabling.has_port(circuit.spine, circuit.dst) && are_free(circuit.src, circuit.dst) &&
         (!site_->fabric.demand_aware.duplex || are_free(circuit.dst, circuit.src));
}

bool FibreCount::has_room_for(const Circuit& circuit) const {
  return has_ports_for(circuit) && !need_of(circuit).first_short([&](BundleId id) { return free_in(id); });
}

std::optional<BundleId> FibreCount::overfull_bundle(const Circuit& circuit) const {
  const FibreNeed own = need_of(circuit);
  return own.first_short([&](BundleId id) { return free_in(id) + own.fibres_in(id); });
}

std::optional<BundleId> FibreCount::bundle_in_way_of(const Circuit& circuit) const {
  if (site_->cabling.plain()) return std::nullopt;
  return need_of(circuit).first_short([&](BundleId id) {
    int left = free_in(id);
    for_each_displaced(wiring_, {circuit.spine, circuit.src, circuit.dst},
                       [&](const Circuit& old) { left += need_of(old).fibres_in(id); });
    return left;
  });
}

std::vector<Circuit> FibreCount::circuits_in(BundleId bundle) const {
  const SpineId spine = site_->cabling.ends(bundle).spine;
  std::vector<Circuit> circuits;
  circuits.reserve(static_cast<std::size_t>(bundles_[bundle].taken));
  for (TorId src = bundles_[bundle].first; src != kNoTor; src = neighbours_[index_of(spine, src)].after)
    circuits.push_back({spine, src, wiring_[spine].dst_of(src)});
  return circuits;
}

}  // namespace heliostat
