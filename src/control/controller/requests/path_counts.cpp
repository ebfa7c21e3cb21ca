#include "control/controller/requests/path_counts.h"

#include "fabric/absent_tors.h"
#include "fabric/fabric_file.h"
#include "fabric/growth.h"

namespace heliostat {
namespace {

constexpr std::size_t kWorkOfPathSlice = 1'000'000;

Result<std::unique_ptr<const Site>> grown_site(const Site& site, const Growth& growth) {
  Fabric fabric = site.fabric;
  fabric.tors = growth.tors;
  fabric.statics.matchings.clear();
  fabric.rotors.matchings.clear();
  if (!growth.fabric_file.empty()) fabric = HELIO_TRY(parse_fabric(growth.fabric_file, "the fabric"));
  if (fabric.tors != growth.tors || fabric.statics.spines != site.fabric.statics.spines ||
      fabric.rotors.spines != site.fabric.rotors.spines)
    return bad_input("its matchings are for another fabric than its settings");
  return std::make_unique<const Site>(without_cabling(std::move(fabric), site.fabric.demand_aware.spines),
                                      grown_layout(site.layout, site.real_tors, growth.tors));
}

}  // namespace

std::uint64_t PathCounts::cut_off_by(const DrainSet& drains) {
  if (const std::optional<std::uint64_t> pairs = recall({}, drains)) return *pairs;
  return start({}, nullptr);
}

Result<std::uint64_t> PathCounts::cut_off_after(const Growth& growth, const DrainSet& drains) {
  Size size{growth.tors, growth.fabric_file};
  if (const std::optional<std::uint64_t> pairs = recall(size, drains)) return *pairs;
  std::unique_ptr<const Site> grown = HELIO_TRY(grown_site(site_, growth));
  return start(std::move(size), std::move(grown));
}

// Empty if a count must be started. One that is under way goes on, as for a client that has asked again.
std::optional<std::uint64_t> PathCounts::recall(const Size& size, const DrainSet& drains) {
  if (drains != drains_) {
    drains_ = drains;
    known_.clear();
    drop_count();
  }
  if (const auto known = known_.find(size); known != known_.end()) return known->second;
  check_is_void_ |= count_ && size == counted_;
  return check_is_void_ ? std::optional<std::uint64_t>(0) : std::nullopt;
}

std::uint64_t PathCounts::start(Size size, std::unique_ptr<const Site> grown) {
  drop_count();
  counted_ = std::move(size);
  grown_ = std::move(grown);
  const Site& site = grown_ ? *grown_ : site_;
  // The absent ToRs that a growth adds will start drained.
  DrainSet drains = absent_tors_of(site.fabric);
  std::erase_if(drains.parts, [&](const Drain& part) { return part.tor->value < site_.fabric.tors; });
  drains.add(drains_);
  if (!site.real_tors) count_.emplace(site.topology, Outages().with(site.fabric, drains));
  check_is_void_ = !advance();
  const auto known = known_.find(counted_);
  return known != known_.end() ? known->second : 0;
}

bool PathCounts::advance() {
  if (!count_) return true;
  const std::optional<std::uint64_t> pairs = count_->advance(kWorkOfPathSlice);
  if (!pairs) return false;
  known_[counted_] = *pairs;
  drop_count();
  return true;
}

bool PathCounts::end_check() {
  if (check_is_void_) return false;
  known_.clear();
  drop_count();
  return true;
}

void PathCounts::drop_count() {
  count_.reset();
  grown_.reset();
}

}  // namespace heliostat
