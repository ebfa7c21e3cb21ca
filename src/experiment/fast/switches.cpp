#include "experiment/fast/switches.h"

#include "base/prefetch.h"
#include "protocol/report_routes.h"

namespace heliostat::fast {

Switches::Switches(const Site& site, std::uint64_t seed)
    : site_(site),
      costs_(site.fabric.rehearsal),
      first_spine_(site.fabric.first_spine(SpineKind::kDemandAware)),
      random_(seed),
      spines_(site.fabric.demand_aware.spines,
              {Matching(site.fabric.tors), IdVector<TorId, Port>(site.fabric.tors)}),
      changes_(site.layout.hosts),
      places_(site.layout.hosts) {}

void Switches::start(Time serve_from, bool lists_ports) {
  serve_from_ = serve_from;
  lists_ports_ = lists_ports;
  for (const SpineId spine : site_.fabric.spines(SpineKind::kDemandAware))
    set_timer(serve_from, spine, kNoTor, Timer::Kind::kAnswer);
}

void Switches::prepare(Time at, std::span<const Circuit> circuits) {
  begin_messages();
  for (const auto& [spine, src, dst] : circuits) expect_move(spine, src, dst);
  for (const auto& [spine, src, dst] : circuits) list_displaced(spine, src, dst);
  recall_displaced(at);
}

void Switches::list_displaced(SpineId spine, TorId src, TorId dst) {
  const Matching& committed = state(spine).committed;
  if (committed.dst_of(src) == dst) return;
  displaced_.emplace_back(spine, src);
  if (dst != kNoTor) displaced_.emplace_back(spine, committed.src_of(dst));
}

// A stage may name either half of a duplex link first, and its recording the other.
void Switches::recall_displaced(Time at) {
  if (site_.fabric.demand_aware.duplex) std::ranges::sort(displaced_);
  for (const auto& [spine, src] : displaced_) recall(at, spine, src);
  displaced_.clear();
}

// No message is lost and no leader dies here, so no rest has to lapse.
void Switches::rest(Time at, SpineId spine, SwitchRest rest) {
  Spine& all = state(spine);
  begin_messages();
  if (rest.renews) return set_timer(at, spine, kNoTor, Timer::Kind::kAnswer);
  for (const Circuit& circuit : all.rests.circuits)
    set_resting(at, circuit, std::ranges::binary_search(rest.circuits, circuit));
  for (const Circuit& circuit : rest.circuits) set_resting(at, circuit, true);
  all.rests = std::move(rest);
  set_timer(at, spine, kNoTor, Timer::Kind::kAnswer);
}

// It does not wait behind messages to other hosts, so that no later recall can overtake it.
void Switches::set_resting(Time at, const Circuit& circuit, bool rests) {
  Spine& all = state(circuit.spine);
  Port& port = all.ports[circuit.src];
  if (port.grant != Grant::kHeld || all.committed.dst_of(circuit.src) != circuit.dst ||
      std::exchange(port.rests, rests) == rests)
    return;
  if (rests) rested_at_ = at;
  changes_[site_.layout.host_of(circuit.src)].push_back(
      {.at = std::max(at + costs_.message + costs_.hop, port.confirm_at + port.way),
       .circuit = circuit,
       .up = !rests,
       .of_grant = false});
}

// A port has left the cache since its last move, and fetching it takes longer than the move.
void Switches::expect_move(SpineId spine, TorId src, TorId dst) {
  const Spine& all = state(spine);
  for (const TorId tor :
       {src, dst, all.committed.dst_of(src), dst == kNoTor ? kNoTor : all.committed.src_of(dst)}) {
    if (tor != kNoTor) prefetch(std::span(&all.ports[tor], 1));
  }
}

// A command that moves nothing is a question.
void Switches::command(Time at, Time prepared_at, SpineId spine, const SwitchCommand& command) {
  state(spine).commands.emplace_back(at, command.stamp);
  if (command.changes.empty()) return set_timer(at, spine, kNoTor, Timer::Kind::kAnswer);
  rewire(at, prepared_at, spine, command);
  for (const Change& change : command.changes) {
    if (const Time cleared_at = state(spine).ports[change.src].sender_free_at; change.dst == kNoTor)
      set_timer(std::max(at, cleared_at), spine, kNoTor, Timer::Kind::kCleared);
  }
}

void Switches::rewire(Time at, Time prepared_at, SpineId spine, const SwitchCommand& command) {
  Matching& committed = state(spine).committed;
  begin_messages();
  moving_.clear();
  for (const Change& change : command.changes) expect_move(spine, change.src, change.dst);
  if (site_.fabric.demand_aware.duplex) {
    for (const Change& change : command.changes) list_displaced(spine, change.src, change.dst);
    recall_displaced(at);
  }
  for (const Change& change : command.changes) {
    if (committed.dst_of(change.src) == change.dst) continue;
    vacate(at, spine, change.src);
    if (change.dst != kNoTor) {
      vacate(at, spine, committed.src_of(change.dst));
      moving_.push_back({spine, change.src, change.dst});
    }
    committed.connect(change.src, change.dst);
  }
  if (command.blackout) {
    moving_.clear();
    for (const TorId src : committed.tors()) {
      if (committed.dst_of(src) == kNoTor) continue;
      vacate(at, spine, src);
      moving_.push_back({spine, src, committed.dst_of(src)});
    }
  }
  if (site_.fabric.demand_aware.duplex) std::ranges::sort(moving_);
  begin_messages();
  for (const Circuit& circuit : moving_) {
    if (committed.dst_of(circuit.src) == circuit.dst) move(at, prepared_at, command.stamp.epoch, circuit);
  }
}

Duration Switches::way_to(TorId tor) {
  auto& [turn, place] = places_[site_.layout.host_of(tor)];
  if (std::exchange(turn, turn_) != turn_) place = ++messages_;
  return costs_.message * place + costs_.hop;
}

// A circuit that has yet to be confirmed never will be, and needs no release.
void Switches::recall(Time at, SpineId spine, TorId src) {
  if (src == kNoTor) return;
  Port& port = state(spine).ports[src];
  if (port.grant == Grant::kAwaited && port.confirm_at < at) confirm(spine, src);
  if (std::exchange(port.grant, Grant::kNone) != Grant::kHeld) return;
  const Time down_at = std::max(at + costs_.message + way_to(src), port.confirm_at + port.way);
  port.released_at = down_at + 2 * costs_.message + costs_.hop;
  changes_[site_.layout.host_of(src)].push_back({.at = down_at,
                                                 .circuit = {spine, src, state(spine).committed.dst_of(src)},
                                                 .of_traffic = !std::exchange(port.rests, false)});
}

void Switches::vacate(Time at, SpineId spine, TorId src) {
  Spine& all = state(spine);
  if (src == kNoTor || all.committed.dst_of(src) == kNoTor) return;
  unsettle(at, spine, src);
  recall(at, spine, src);
  Port& port = all.ports[src];
  Time& receiver_free_at = all.ports[all.committed.dst_of(src)].receiver_free_at;
  port.sender_free_at = std::max(at, port.released_at);
  receiver_free_at = std::max(receiver_free_at, port.sender_free_at);
  if (const std::optional<Time> from = std::exchange(port.fibre_from, std::nullopt))
    bundles_[site_.cabling.bundle(spine, src, all.committed.dst_of(src))].freed_at.push(
        std::max(*from, port.sender_free_at));
}

Time Switches::take_fibre(const Circuit& circuit) {
  const BundleId id = site_.cabling.bundle(circuit);
  if (site_.cabling.capacity(id) == Cabling::kNeverFull) return kLongAgo;
  Time& from = state(circuit.spine).ports[circuit.src].fibre_from.emplace(kLongAgo);
  Bundle& bundle = bundles_[id];
  if (bundle.ever_used < site_.cabling.capacity(id) || bundle.freed_at.empty()) {
    ++bundle.ever_used;
    return kLongAgo;
  }
  from = bundle.freed_at.top();
  bundle.freed_at.pop();
  return from;
}

void Switches::move(Time at, Time prepared_at, Epoch epoch, const Circuit& circuit) {
  const DemandAwareSpines& optics = site_.fabric.demand_aware;
  IdVector<TorId, Port>& ports = state(circuit.spine).ports;
  Port& port = ports[circuit.src];
  Port& far_end = ports[circuit.dst];
  Time turns_at = std::max({optics.overlapping_moves ? std::min(prepared_at, at) : at, port.sender_free_at,
                            far_end.receiver_free_at, take_fibre(circuit)});
  // A duplex link moves whole.
  if (optics.duplex) turns_at = std::max({turns_at, far_end.sender_free_at, port.receiver_free_at});
  const Time turned_at = turn_mirrors(turns_at, circuit);
  const bool prepared = turns_at < at;
  const Time asked_at = prepared ? prepared_at : at;
  unsettle(at, circuit.spine, circuit.src);
  port.grant = Grant::kAwaited;
  port.epoch = epoch;
  port.confirm_at = std::max(turned_at, at) + optics.lock;
  if (optics.duplex && far_end.grant == Grant::kAwaited && far_end.epoch == epoch) {
    port.confirm_at = far_end.confirm_at = std::max(port.confirm_at, far_end.confirm_at);
    far_end.times.dark = far_end.confirm_at - turns_at;
    set_timer(far_end.confirm_at, circuit.spine, circuit.dst);
  }
  port.way = way_to(circuit.src);
  port.times = {turns_at - asked_at, port.confirm_at - turns_at, asked_at, prepared};
  set_timer(port.confirm_at, circuit.spine, circuit.src);
  last_move_ends_ = std::max(last_move_ends_, port.confirm_at);
}

// Moves that wait for a busy device all begin when it is done.
Time Switches::turn_mirrors(Time ready_at, const Circuit& circuit) {
  const DemandAwareSpines& optics = site_.fabric.demand_aware;
  if (optics.overlapping_moves && optics.move_jitter == 0s) return ready_at + optics.reconfiguration;
  const auto turn_on = [&](DeviceId id) {
    const Duration span = optics.reconfiguration + random_.between(0s, optics.move_jitter);
    if (optics.overlapping_moves) return ready_at + span;
    Device& device = devices_[id];
    if (ready_at > device.began_at) device.began_at = std::max(ready_at, device.idle_at);
    device.idle_at = std::max(device.idle_at, device.began_at + span);
    return device.began_at + span;
  };
  const DeviceId first = site_.cabling.entry(circuit.spine, circuit.src).device;
  const DeviceId last = site_.cabling.exit(circuit.spine, circuit.dst).device;
  const Time first_turned_at = turn_on(first);
  return last == first ? first_turned_at : std::max(first_turned_at, turn_on(last));
}

void Switches::confirm(SpineId spine, TorId src) {
  Spine& all = state(spine);
  Port& port = all.ports[src];
  const Circuit circuit{spine, src, all.committed.dst_of(src)};
  port.grant = Grant::kHeld;
  changes_[site_.layout.host_of(src)].push_back(
      {port.confirm_at + port.way, circuit, true, port.epoch, port.times});
  all.lit.push_back(circuit);
  note_news(port.confirm_at, spine);
}

void Switches::unsettle(Time at, SpineId spine, TorId src) {
  Spine& all = state(spine);
  Port& port = all.ports[src];
  const Epoch epoch = all.commands.back().second.epoch;
  if (!port.moves(at) && std::exchange(port.unsettled_since, epoch) != epoch)
    all.unsettled.emplace_back(epoch, src);
}

void Switches::note_news(Time at, SpineId spine) {
  Spine& all = state(spine);
  if (all.news_at != kNever) return;
  all.news_at = std::max(at, all.reported_at + site_.fabric.control.batch * kBatchesPerStatus);
  set_timer(all.news_at, spine, kNoTor, Timer::Kind::kNews);
}

SwitchStatus Switches::report(Time now, SpineId spine) {
  Spine& all = state(spine);
  all.reported_at = now;
  all.news_at = kNever;
  for (; !all.commands.empty() && all.commands.front().first <= now; all.commands.pop_front())
    all.applied = all.commands.front().second;
  const auto has_settled = [&](const std::pair<Epoch, TorId>& move) {
    return !all.ports[move.second].moves(now) || all.ports[move.second].unsettled_since != move.first;
  };
  while (!all.unsettled.empty() && has_settled(all.unsettled.front())) all.unsettled.pop_front();
  SwitchStatus status{.boot = kBoot,
                      .sequence = ++all.reports,
                      .token = kTerm,
                      .applied = all.applied,
                      .settled = all.applied.epoch,
                      .serving = now >= serve_from_,
                      .lit = std::exchange(all.lit, {}),
                      .lease = site_.fabric.control.lease,
                      .rested = all.rests.number};
  if (!all.unsettled.empty())
    status.settled = std::min(status.settled, Epoch(all.unsettled.front().first.value - 1));
  if (!lists_ports_) return status;
  std::erase_if(all.unsettled, has_settled);
  for (const TorId src : all.unsettled | std::views::values) {
    if (all.ports[src].grant == Grant::kAwaited) status.dark.push_back(src);
    if (all.ports[src].sender_free_at > now) status.uncleared.push_back(src);
  }
  std::ranges::sort(status.dark);
  std::ranges::sort(status.uncleared);
  return status;
}

Time Switches::next_change() const {
  Time first = kNever;
  for (const CircuitChange& change : changes_ | std::views::join) first = std::min(first, change.at);
  return first;
}

void Switches::take_changes(Time end, HostId host, std::vector<CircuitChange>& changes) {
  changes.clear();
  std::erase_if(changes_[host], [&](const CircuitChange& change) {
    if (change.at < end) changes.push_back(change);
    return change.at < end;
  });
}

Time Switches::next_due() const {
  return timers_.next_due() == Duration::max() ? kNever : Time(timers_.next_due());
}

void Switches::step() {
  const auto expect = [&](const Timer& timer) {
    if (timer.src != kNoTor) prefetch(std::span(&state(timer.spine).ports[timer.src], 1));
  };
  for_each_ahead<8>(timers_.take_due(), expect, [&](const Timer& timer) { ring(timer); });
}

void Switches::ring(const Timer& timer) {
  const auto [due, spine, src, kind] = timer;
  const Time at(due);
  const Spine& all = state(spine);
  if (kind == Timer::Kind::kConfirm) {
    if (all.ports[src].grant == Grant::kAwaited && all.ports[src].confirm_at == at) confirm(spine, src);
  } else if (kind == Timer::Kind::kCleared) {
    note_news(at, spine);
  } else if (kind == Timer::Kind::kAnswer || all.news_at == at) {
    statuses_.push_back({at + costs_.message + costs_.hop, spine, report(at, spine)});
  }
}

}  // namespace heliostat::fast
