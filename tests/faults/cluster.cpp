#include "faults/cluster.h"

#include "control/controller/controller.h"
#include "emulation/roles/make_node.h"
#include "emulation/switch/switch_node.h"
#include "faults/scenario.h"

namespace heliostat::faults {
namespace {

constexpr std::int64_t kMostDriftPpm = 10'000;

// Half of all clocks are as far off in rate as leases allow for.
SkewedClock draw_clock(Random& random, Time now) {
  const Duration most_offset = draw_from(random, std::array<Duration, 4>{0ms, 1ms, 100ms, 1h});
  const std::int64_t drift_ppm = random.between(-2 * kMostDriftPpm, 2 * kMostDriftPpm);
  return {now, random.between(-most_offset, most_offset),
          std::clamp(drift_ppm, -kMostDriftPpm, kMostDriftPpm)};
}

}  // namespace

Cluster::Cluster(const Site& site, std::size_t controllers, Random& random, const Witnesses& witnesses,
                 Devices& devices, Coverage& coverage)
    : site_(site),
      controllers_(controllers),
      random_(random),
      witnesses_(witnesses),
      devices_(devices),
      weather_(site.fabric.rehearsal, random, witnesses, coverage),
      simulator_(weather_, random.next()) {}

void Cluster::boot() {
  for (const auto& [role, count] :
       {std::pair{Role::kController, controllers_}, std::pair{Role::kCollector, site_.layout.collectors},
        std::pair{Role::kSwitch, site_.fabric.switch_count()}, std::pair{Role::kTor, site_.layout.hosts}}) {
    for (std::uint32_t index = 0; index < count; ++index) {
      const NodeId id = nodes_.emplace_back(role, index);
      add_watched(id, [this, id](const Boot& boot) -> Result<std::unique_ptr<Node>> {
        // Only large fabrics have a judge, and none here is large.
        if (id.role == Role::kController && site_.fabric.tors % 2 == 1)
          return make_controller(site_, ReplicaId(id.index), boot, planners_judging_from(0));
        if (id.role != Role::kSwitch || is_path_spine(id)) return make_node(site_, id, boot);
        return make_switch(site_, SpineId(id.index), boot, devices_.optics_for(SpineId(id.index)));
      });
    }
  }
}

void Cluster::add_watched(NodeId id, NodeFactory factory) {
  simulator_.add(id, [this, id, factory = std::move(factory)](Boot boot) -> Result<std::unique_ptr<Node>> {
    const Life life{id, boot.incarnation};
    const SkewedClock clock = draw_clock(random_, boot.now);
    const Witnesses& witnesses = is_given_up(id) ? *given_up_.at(id) : witnesses_;
    witnesses.tell(&Witness::booted, boot.now, life, boot.disk);
    witnesses_.tell(&Witness::clock_set, boot.now, life, clock);
    boot.now = clock.own_time(boot.now);
    std::vector<std::string> machines(controllers_);
    for (std::size_t index = 0; index < controllers_; ++index) machines[index] = std::to_string(index);
    boot.replica_machines = [machines] { return machines; };
    const ReleaseScope scope(installed_for(id));
    return std::make_unique<WatchedNode>(site_, life, HELIO_TRY(factory(std::move(boot))), clock, witnesses);
  });
}

void Cluster::kill(NodeId id) {
  if (watched(id) == nullptr) return;
  watched(id)->take_last_words(simulator_.now());
  simulator_.kill(id);
  paused_.erase(id);
  upset(id);
}

void Cluster::cut_power(NodeId id) {
  kill(id);
  simulator_.cut_power(id);
}

void Cluster::revive(NodeId id) {
  if (watched(id) != nullptr || kept_off_.contains(id)) return;
  simulator_.restart(id);
  upset(id);
}

void Cluster::keep_off(NodeId id, bool off) {
  if (off) {
    kept_off_.insert(id);
    kill(id);
  } else {
    kept_off_.erase(id);
    revive(id);
  }
}

void Cluster::give_up(const NodeSet& replicas, const Witnesses& witnesses) {
  for (const NodeId id : replicas) given_up_[id] = &witnesses;
}

void Cluster::pause(NodeId id) {
  if (!is_present(id)) return;
  simulator_.pause(id);
  paused_.insert(id);
  upset(id);
}

void Cluster::resume(NodeId id) {
  if (paused_.erase(id) == 0) return;
  simulator_.resume(id);
  upset(id);
}

void Cluster::jump_clock(NodeId id, Duration forward) {
  if (watched(id) == nullptr) return;
  watched(id)->jump_clock(simulator_.now(), forward);
  upset(id);
}

void Cluster::afflict(Trouble trouble) {
  const auto joins = [&](const NodeSet& hosts, const NodeSet& spines) {
    return std::ranges::count(hosts, Role::kTor, &NodeId::role) > 0 &&
           std::ranges::any_of(spines, [&](NodeId id) { return is_path_spine(id); });
  };
  if (joins(trouble.from, trouble.to) || joins(trouble.to, trouble.from))
    paths_calm_since_ = std::max(paths_calm_since_, trouble.until) + trouble.delay;  // Delays add up.
  weather_.add(std::move(trouble));
}

void Cluster::cut_link(NodeId from, NodeId to, Time until) {
  weather_.add({.from = {from}, .to = {to}, .until = until, .loss = 1});
  cut_until_[std::minmax(from, to)] = until;
  upset(from.role == Role::kSwitch ? from : to);
}

bool Cluster::was_cut(NodeId one, NodeId other, Time since) const {
  const auto link = cut_until_.find(std::minmax(one, other));
  return link != cut_until_.end() && link->second >= since;
}

void Cluster::step(Time limit) {
  weather_.clear_before(simulator_.now());
  simulator_.step(limit);
}

bool Cluster::is_path_spine(NodeId id) const {
  return id.role == Role::kSwitch && site_.fabric.kind_of(SpineId(id.index)) != SpineKind::kDemandAware;
}

void Cluster::upset(NodeId id) {
  if (id.role == Role::kTor || is_path_spine(id))
    paths_calm_since_ = std::max(paths_calm_since_, simulator_.now());
}

}  // namespace heliostat::faults
