#include "faults/nemesis.h"

#include "control/consensus/recovery.h"
#include "faults/clients.h"
#include "faults/scenario.h"

namespace heliostat::faults {
namespace {

template <class Item, std::size_t kCount>
std::vector<Item> draw_some(Random& random, std::array<Item, kCount> items) {
  random.shuffle(items);
  return {items.begin(), items.begin() + random.between(1, kCount)};
}

bool needs_a_replica(Harm harm) {
  return harm == Harm::kLoseDisk || harm == Harm::kDiskError || harm == Harm::kSlowDisk ||
         harm == Harm::kStop;
}

}  // namespace

Nemesis::Nemesis(Cluster& cluster, const LogCheck& log, Random& random, Coverage& coverage, Time heal_at)
    : cluster_(cluster),
      log_(log),
      random_(random),
      coverage_(coverage),
      heal_at_(heal_at),
      harms_(draw_some(random, all_values<Harm>())),
      roles_(draw_some(random, kClusterRoles)),
      longest_gap_(draw_from(random, std::array{12ms, 30ms, 60ms, 150ms})) {
  roles_.push_back(Role::kController);
  at(now() + random_.between(0ms, 80ms), [this] { draw_fault(); });
}

Time Nemesis::act() {
  while (!agenda_.empty() && agenda_.begin()->first <= now()) agenda_.extract(agenda_.begin()).mapped()();
  return agenda_.empty() ? kNever : agenda_.begin()->first;
}

void Nemesis::draw_fault() {
  if (now() >= heal_at_) return tripwires_.clear();
  at(now() + random_.between(0ns, longest_gap_), [this] { draw_fault(); });
  const NodeId replica = draw_replica({});
  old_disks_[replica].push_back(cluster_.simulator().disk(replica));

  const Harm harm = draw_from(random_, harms_);
  if (random_.chance(0.5)) return strike(harm, draw_victim());

  tripwires_.push_back({draw_from(random_, all_values<Point>()), harm});
}

void Nemesis::sent(Time now, Life from, NodeId to, const Message& message) {
  watch(now, from.node, to, message);
}

// The operator is not watched, so its requests are seen only as they arrive.
void Nemesis::received(Time now, Life to, NodeId from, const Message& message) {
  if (from == kOperator) watch(now, from, to.node, message);
}

void Nemesis::watch(Time now, NodeId from, NodeId to, const Message& message) {
  const auto wire =
      std::ranges::find_if(tripwires_, [&](const Tripwire& each) { return passes(message, each.point); });
  if (wire == tripwires_.end()) return;
  trip(now, *wire, from, to);
  tripwires_.erase(wire);
}

// The harm comes as the message leaves, as it arrives, or while its receiver is acting on it.
void Nemesis::trip(Time now, const Tripwire& wire, NodeId from, NodeId to) {
  const NodeId anyone = draw_from(random_, all_of(draw_from(random_, kClusterRoles)));
  NodeId victim = draw_from(random_, std::array{from, to, draw_victim(), anyone});
  if (victim.role == Role::kClient || needs_a_replica(wire.harm)) victim = draw_replica(victim);
  ++coverage_.strikes[wire.point][victim.role];
  diary_.push_back({now, from, fmt::format("PASSES {}, to {}", name_of(wire.point), to.name())});

  const RehearsalSettings& costs = cluster_.site().fabric.rehearsal;
  const Duration wait =
      draw_from(random_, std::array{0ns, 0ns, 2 * costs.hop, random_.between(0ns, 2 * costs.disk_sync)});
  if (victim == from && wait == 0ns && random_.chance(0.5))
    cluster_.afflict(
        {.from = {from}, .to = all_where([](NodeId) { return true; }), .until = now, .loss = 0.5});
  at(now + wait, [this, harm = wire.harm, victim] { strike(harm, victim); });
}

void Nemesis::strike(Harm harm, NodeId victim) {
  if (now() >= heal_at_) return;
  if (needs_a_replica(harm)) victim = draw_replica(victim);
  const Time until = draw_end();
  diary_.push_back(
      {now(), victim, fmt::format("FAULT {}, for {:.3f} ms", name_of(harm), in_ms(until - now()))});
  const NodeSet others = all_where([&](NodeId id) { return id != victim; });
  const bool hold = random_.chance(0.4);
  switch (harm) {
    case Harm::kKill:
      return kill(victim, until);
    case Harm::kLoseDisk:
      return lose_disk(victim, until);
    case Harm::kPause:
      ++coverage_.rare[Rare::kPause];
      cluster_.pause(victim);
      return at(until, [this, victim] { cluster_.resume(victim); });
    case Harm::kIsolate:
      cut({victim}, others, until, hold);
      return cut(others, {victim}, until, hold);
    case Harm::kOneWay: {
      const NodeSet some =
          random_.chance(0.5) ? others : all_where([&](NodeId) { return random_.chance(0.5); });
      return random_.chance(0.5) ? cut({victim}, some, until, hold) : cut(some, {victim}, until, hold);
    }
    case Harm::kSplit:
      return split(victim, until, hold);
    case Harm::kBadLinks:
      return spoil_links(victim, until);
    case Harm::kClockJump:
      ++coverage_.rare[Rare::kClockJump];
      return cluster_.jump_clock(victim, random_.chance(0.9) ? until - now() : 1h);
    case Harm::kDiskError:
      cluster_.afflict(victim,
                       {until, fmt::format("{}: {}", kInjectedError, hold ? "no space left" : "I/O error")});
      return at(until, [this, victim] { cluster_.revive(victim); });
    case Harm::kSlowDisk:
      return cluster_.afflict(victim, {.until = until, .slowest_sync = random_.between(2ms, 40ms)});
    case Harm::kMajority:
    case Harm::kPowerCut:
      return kill_many(harm, until);
    case Harm::kLateCommands:
      return delay_commands(log_.latest_leader().value_or(victim), until);
    case Harm::kUnseenRestart:
      return restart_unseen(victim, until);
    case Harm::kStop:
      cluster_.retire(victim);
      return at(until, [this, victim] { kill(victim, now()); });
  }
}

void Nemesis::kill(NodeId victim, Time until) {
  ++coverage_.rare[Rare::kKill];
  // A machine that loses power does not close its connections.
  if (random_.chance(0.4)) {
    cut({victim}, all_where([](NodeId) { return true; }), now(), false);
    cluster_.cut_power(victim);
  }
  cluster_.kill(victim);
  at(until, [this, victim] { cluster_.revive(victim); });
}

bool Nemesis::may_lose_data(const NodeSet& victims) {
  if (spares_disks_) return false;
  std::erase_if(amnesiacs_, [&](const auto& entry) {
    return log_.committed() >= entry.second && cluster_.is_present(entry.first) &&
           log_.has_stored(ReplicaId(entry.first.index), log_.committed()) &&
           recover(cluster_.simulator().disk(entry.first), {})->damage.empty();
  });
  NodeSet all = victims;
  for (const NodeId id : amnesiacs_ | std::views::keys) all.insert(id);
  if (all.size() > (log_.members().voters.size() - 1) / 2) return false;
  for (const NodeId id : victims) amnesiacs_[id] = log_.committed() + 1;
  return true;
}

void Nemesis::hunt_earlier_memberships() {
  for (const ReplicaId id : log_.members().voters.ids()) eras_[log_.members().voters.bits][node_of(id)] = {};
  at(now() + 1ms, [this] { hunt(); });
}

void Nemesis::cut_single_links() {
  for (std::int64_t left = random_.between(1, 3); left > 0; --left) {
    at(now() + random_.between(0ms, 150ms), [this] {
      const std::array ends{draw_from(random_, all_of(Role::kSwitch)),
                            draw_from(random_, all_of(Role::kTor))};
      const std::size_t spared = random_.below(4);
      for (const std::size_t from : {0U, 1U}) {
        if (from == spared) continue;
        diary_.push_back({now(), ends.at(from), "FAULT loses its link to " + ends.at(1 - from).name()});
        cluster_.cut_link(ends.at(from), ends.at(1 - from), heal_at_);
      }
    });
  }
}

void Nemesis::spoil_leaders_links() {
  at(now() + random_.between(30ms, 100ms), [this] {
    const NodeId leader = log_.latest_leader().value_or(draw_replica({}));
    Trouble trouble{
        .from = {leader}, .to = all_where([&](NodeId id) { return id != leader; }), .until = heal_at_};
    const NodeSet one_role = all_of(random_.chance(0.5) ? Role::kSwitch : Role::kCollector);
    const std::size_t way = random_.below(5);
    diary_.push_back(
        {now(), leader,
         fmt::format("FAULT has links that are {}",
                     std::array{"slow", "lossy", "cut", "flapping", "far, like every replica's"}.at(way))});
    if (way == 0) trouble.distance = random_.between(2ms, 25ms);
    if (way == 1) trouble.loss = 0.2;
    if (way == 2) trouble = {.from = {leader}, .to = one_role, .until = heal_at_, .loss = 1};
    if (way == 3) return flap({leader}, one_role, random_.between(10ms, 180ms), random_.chance(0.5));
    if (way == 4) {
      trouble.from = all_of(Role::kController);
      trouble.to = all_where([](NodeId id) { return id.role != Role::kController; });
      trouble.distance = cluster_.site().fabric.control.stale_after * random_.between(50, 120) / 100;
    }
    cluster_.afflict(trouble);
    std::swap(trouble.from, trouble.to);
    cluster_.afflict(trouble);
  });
}

void Nemesis::keep_stalling() {
  at(now() + random_.between(20ms, 100ms), [this] {
    const Duration longest = draw_from(random_, std::array{4ms, 15ms, 60ms});
    for (const Role role : kClusterRoles) {
      const NodeId any = draw_from(random_, all_of(role));
      const NodeId victim = role == Role::kController ? log_.latest_leader().value_or(any) : any;
      if (random_.chance(0.25)) continue;
      diary_.push_back({now(), victim, fmt::format("FAULT keeps stalling, for up to {} ms", in_ms(longest))});
      const auto pause = [this, victim](Time until) {
        cluster_.pause(victim);
        at(until, [this, victim] { cluster_.resume(victim); });
      };
      stall_in_turns(pause, longest);
    }
    NodeSet hosts = all_of(Role::kTor);
    hosts.erase(hosts.begin(), hosts.nth(random_.below(hosts.size())));
    for (const NodeId host : hosts) diary_.push_back({now(), host, "FAULT has gateways that keep stalling"});
    const auto hold = [this, hosts](Time until) {
      cut(hosts, all_of(Role::kSwitch), until, true);
      cut(all_of(Role::kSwitch), hosts, until, true);
    };
    stall_in_turns(hold, longest);
  });
}

void Nemesis::stall_in_turns(const std::function<void(Time)>& begin, Duration longest) {
  if (now() >= heal_at_) return;
  const Time until = std::min(heal_at_, now() + random_.between(longest / 12, longest));
  begin(until);
  at(until + random_.between(longest / 12, longest),
     [this, begin, longest] { stall_in_turns(begin, longest); });
}

void Nemesis::only_stall() {
  agenda_.clear();
  at(now() + random_.between(30ms, 80ms), [this] { stall_many(); });
}

// The stalls of one round begin together, so that no silence adds up to a lease.
void Nemesis::stall_many() {
  if (now() >= heal_at_) return;
  const ControlSettings& control = cluster_.site().fabric.control;
  const Duration longest = control.lease * 6 / 10;
  const double share = draw_from(random_, std::array{0.1, 0.3, 0.7});
  const auto draw_stall = [&](NodeId victim, std::string_view what) {
    const Time until = std::min(heal_at_, now() + random_.between(longest / 12, longest));
    diary_.push_back({now(), victim, fmt::format("FAULT {}, for {:.3f} ms", what, in_ms(until - now()))});
    return until;
  };
  for (const NodeId victim : all_where([&](NodeId) { return random_.chance(share); })) {
    cluster_.pause(victim);
    at(draw_stall(victim, "stalls"), [this, victim] { cluster_.resume(victim); });
  }
  for (const NodeId host : all_of(Role::kTor)) {
    if (!random_.chance(share)) continue;
    const Time until = draw_stall(host, "has gateways that stall");
    cut({host}, all_of(Role::kSwitch), until, true);
    cut(all_of(Role::kSwitch), {host}, until, true);
  }
  at(now() + longest + random_.between(2 * control.heartbeat(), control.quiet_after),
     [this] { stall_many(); });
}

void Nemesis::silence_voters() {
  if (random_.chance(0.5)) hunt_earlier_memberships();
  at(now() + random_.between(30ms, 80ms), [this] { silence_a_voter(); });
}

void Nemesis::silence_a_voter() {
  if (now() >= heal_at_) return;
  std::vector<NodeId> voters;
  for (const ReplicaId id : log_.members().voters.ids()) voters.push_back(node_of(id));
  const NodeId victim = draw_from(random_, voters);
  const Duration span = cluster_.site().fabric.consensus.replace_after + random_.between(20ms, 150ms);
  const Time until = std::min(heal_at_, now() + span);
  diary_.push_back({now(), victim, fmt::format("FAULT falls silent, for {:.3f} ms", in_ms(until - now()))});
  random_.chance(0.5) ? kill(victim, until) : lose_disk(victim, until);
  at(std::min(heal_at_, now() + random_.between(span / 2, 2 * span)), [this] { silence_a_voter(); });
}

void Nemesis::flap(const NodeSet& one, const NodeSet& other, Duration half_period, bool hold) {
  if (now() >= heal_at_) return;
  const Time until = std::min(heal_at_, now() + half_period);
  cut(one, other, until, hold);
  cut(other, one, until, hold);
  at(std::min(heal_at_, until + half_period),
     [=, this, from = one, to = other] { flap(from, to, half_period, hold); });
}

void Nemesis::hunt() {
  if (now() >= heal_at_) return;
  at(now() + random_.between(1ms, 6ms), [this] { hunt(); });
  const ReplicaSet voters = log_.members().voters;
  for (const ReplicaId id : voters.ids()) {
    if (!eras_[voters.bits].contains(node_of(id)) || random_.chance(0.3))
      eras_[voters.bits][node_of(id)] = cluster_.simulator().disk(node_of(id));
  }
  if (random_.chance(0.15))
    send_back(std::next(eras_.begin(), random_.between(0, std::ssize(eras_) - 1))->second);
}

void Nemesis::send_back(const Era& era) {
  const auto keys = era | std::views::keys;
  const NodeSet victims(keys.begin(), keys.end());
  NodeSet losers;
  for (const NodeId victim : victims) {
    if (may_lose_data({victim})) losers.insert(victim);
  }
  if (losers.empty()) return;
  ++coverage_.rare[Rare::kMembershipSentBack];
  const Time until = std::min(heal_at_, now() + random_.between(20ms, 200ms));
  // They may be cut off from nothing, from the other replicas, or from the switches too.
  const std::size_t reach = random_.below(3);
  const NodeSet beyond = all_where([&](NodeId id) {
    return !victims.contains(id) && reach > 0 && (reach > 1 || id.role == Role::kController);
  });
  cut(victims, beyond, until, false);
  cut(beyond, victims, until, false);
  for (const auto& [victim, disk] : era) {
    diary_.push_back(
        {now(), victim,
         losers.contains(victim) ? "FAULT goes back to an earlier membership" : "FAULT restarts"});
    kill(victim, now() + random_.between(0ms, 5ms));
    if (losers.contains(victim)) cluster_.simulator().replace_disk(victim, disk);
  }
}

void Nemesis::lose_disk(NodeId victim, Time until) {
  kill(victim, until);
  if (!may_lose_data({victim})) return;
  const std::vector<DiskImage>& copies = old_disks_[victim];
  const bool empty = copies.empty() || random_.chance(0.3);
  ++coverage_.rare[empty ? Rare::kEmptyDisk : Rare::kOldDisk];
  diary_.push_back({now(), victim, empty ? "gets an empty disk" : "gets an old disk"});
  cluster_.simulator().replace_disk(victim, empty ? DiskImage() : draw_from(random_, copies));
}

void Nemesis::split(NodeId victim, Time until, bool hold) {
  // Among the replicas only, the switches still hear both sides.
  const bool replicas_only = random_.chance(0.5);
  const auto takes_part = [&](NodeId id) { return !replicas_only || id.role == Role::kController; };
  const NodeSet left =
      all_where([&](NodeId id) { return takes_part(id) && (id == victim || random_.chance(0.3)); });
  const NodeSet right = all_where([&](NodeId id) { return takes_part(id) && !left.contains(id); });
  cut(left, right, until, hold);
  cut(right, left, until, hold);
}

void Nemesis::cut(const NodeSet& from, const NodeSet& to, Time until, bool hold) {
  cluster_.afflict({.from = from, .to = to, .until = until, .loss = hold ? 0.0 : 1.0, .hold = hold});
}

void Nemesis::spoil_links(NodeId victim, Time until) {
  const auto draw_chance = [&] { return draw_from(random_, std::array{0.0, 0.0, 0.03, 0.3}); };
  const bool whole_role = random_.chance(0.5);
  Trouble trouble{
      .from = all_where([&](NodeId id) { return whole_role ? id.role == victim.role : id == victim; }),
      .to = all_where([](NodeId) { return true; }),
      .until = until,
      .loss = draw_chance(),
      .repeat = draw_chance(),
      .overtake = draw_chance(),
      .delay = draw_from(random_, std::array<Duration, 4>{500us, 3ms, 15ms, 100ms})};
  if (random_.chance(0.7)) cluster_.afflict(trouble);
  std::swap(trouble.from, trouble.to);
  if (random_.chance(0.7)) cluster_.afflict(trouble);
}

void Nemesis::kill_many(Harm harm, Time until) {
  std::vector<NodeId> victims = cluster_.nodes();
  if (harm == Harm::kMajority) {
    victims.clear();
    for (const ReplicaId id : log_.members().voters.ids()) victims.push_back(node_of(id));
    random_.shuffle(victims);
    victims.resize(random_.between(std::ssize(victims) / 2 + 1, std::ssize(victims)));
  }
  ++coverage_.rare[harm == Harm::kMajority ? Rare::kMajorityLost : Rare::kPowerCut];
  for (const NodeId victim : victims) {
    // Some of a majority stay away long enough for the others to resume without them.
    const bool late = harm == Harm::kMajority && random_.chance(0.3);
    kill(victim, until + random_.between(0ms, late ? 300ms : 10ms));
    if (harm == Harm::kPowerCut) cluster_.cut_power(victim);
  }
}

// A leader's last commands reach the switches after its successor's token, and before its successor hears
// them.
void Nemesis::delay_commands(NodeId leader, Time until) {
  cut({leader}, all_of(Role::kSwitch), until, true);
  cut(all_of(Role::kSwitch), all_of(Role::kController), std::min(heal_at_, until + 1ms), true);
  at(now() + (until - now()) / 4, [this, leader, until] { kill(leader, until); });
}

// Some of the victim's peers carry on as if its old boot still ran.
void Nemesis::restart_unseen(NodeId victim, Time until) {
  cut({victim}, all_where([&](NodeId id) { return id.role != Role::kController && random_.chance(0.5); }),
      until, false);
  kill(victim, now());
}

NodeId Nemesis::draw_victim() {
  const Role role = draw_from(random_, roles_);
  if (role == Role::kController && log_.latest_leader() && random_.chance(0.6)) return *log_.latest_leader();
  const Fabric& fabric = cluster_.site().fabric;
  if (role == Role::kSwitch && random_.chance(0.5)) return node_of(SpineId(fabric.spine_count() - 1));
  return draw_from(random_, all_of(role));
}

NodeId Nemesis::draw_replica(NodeId preferred) {
  if (preferred.role == Role::kController) return preferred;
  return draw_from(random_, all_of(Role::kController));
}

Time Nemesis::draw_end() {
  const Duration longest = draw_from(random_, std::array{2ms, 2ms, 15ms, 15ms, 60ms, 60ms, 200ms, 600ms});
  return std::min(heal_at_, now() + random_.between(0ns, longest));
}

NodeSet Nemesis::all_where(const std::function<bool(NodeId)>& test) const {
  NodeSet set;
  for (const NodeId id : cluster_.nodes()) {
    if (test(id)) set.insert(id);
    if (id.role == Role::kTor && test(feeder_of(HostId(id.index)))) set.insert(feeder_of(HostId(id.index)));
  }
  return set;
}

}  // namespace heliostat::faults
