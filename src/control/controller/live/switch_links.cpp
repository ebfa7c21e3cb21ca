#include "control/controller/live/switch_links.h"

#include <algorithm>

#include "control/controller/live/device_twins.h"
#include "control/controller/live/stage_order.h"
#include "protocol/generation.h"

namespace heliostat {
namespace {

// More epochs than a century at the fastest pace. Clearing a halt goes on from the switch's epoch, so one
// that was believed without limit could use them all up.
constexpr std::uint64_t kMostLostEpochs = std::uint64_t{1} << 44;

}  // namespace

SwitchLinks::SwitchLinks(const Site& site, Time now, Token token, const CommittedState& state,
                         Proposer& proposer)
    : control_(site.fabric.control),
      layout_(site.layout),
      cabling_(site.cabling),
      duplex_(site.fabric.demand_aware.duplex),
      token_(token),
      state_(state),
      proposer_(proposer),
      links_(site.fabric.spine_count()),
      stalls_(site.fabric),
      cut_(site.fabric, site.layout),
      mute_(site.layout, site.cabling),
      survey_deadline_(now + control_.stuck_after) {
  for (const auto& [spine, faults] : state.faults()) {
    cut_.recall(spine, faults);
    links_[spine].logged = faults;
  }
}

void SwitchLinks::take(Time now, SpineId spine, const SwitchStatus& status) {
  const auto foreign = [&](const Circuit& circuit) { return circuit.spine != spine; };
  if (!state_.steers(spine) || std::ranges::any_of(status.lit, foreign) ||
      std::ranges::any_of(status.stuck, foreign))
    return;
  Link& link = links_[spine];
  if (status.boot == link.status.boot && status.sequence <= link.status.sequence) return;
  const SwitchStatus before = std::exchange(link.status, status);
  link.status.lit.clear();
  cut_.hear(spine, before, status);
  link.heard_at = now;
  link.broken = false;
  if (status.serving) link.served = status.boot;
  verify(spine, link);
  if (before.identities != status.identities || (before.sequence == 0 && !twins_.empty())) update_twins();
  update_usable(now, spine);
  if (before.failed != status.failed || before.deaf != status.deaf ||
      before.lost_devices != status.lost_devices || before.unrouted != status.unrouted)
    update_useless(spine);
  if (before.unreached != status.unreached || before.no_carrier != status.no_carrier) update_unreached(spine);
  if (planner_ != nullptr) pass_on_news(now, spine, before, status);
  if (status.device_silent) return;
  if (link.usable) link.moving_at = now;
  stalls_.heard();
  end_stall(spine);
}

// A leader has applied every entry that committed before its term, and a switch is sent only committed
// entries. So if a switch holds an epoch that we lack, the log has lost a commit.
void SwitchLinks::verify(SpineId spine, Link& link) {
  const EpochStamp held = link.status.applied;
  const bool in_our_term = branches_.shares_term(link.status.applied_on, held.term);
  const bool was_verified =
      std::exchange(link.verified, state_.contains({held.epoch, in_our_term ? held.term : Token()}));
  if (!believable(held.epoch)) {
    if (!std::exchange(link.doubted, true)) {
      notes_.push_back(fmt::format(
          "switch {} claims epoch {}, and is not believed; if it stays out of service, restart it", spine,
          held.epoch));
    }
    return;
  }
  if (!link.verified) {
    if (!state_.facts().halted.empty() || std::exchange(halting_, true)) return;
    proposer_.propose(HaltEntry{fmt::format("switch {} holds epoch {} of term {}, which the log has lost",
                                            spine, held.epoch, term_count(held.term))});
    return;
  }
  if (!was_verified) link.sent = held.epoch;
  const Incarnation boot = link.status.boot;
  if (boot == state_.spine(spine).boot) {
    link.admitting = Incarnation();
  } else if (std::exchange(link.admitting, boot) != boot) {
    const Incarnation latest = std::exchange(link.last_proposed, boot);
    link.earlier_boot = latest == Incarnation() ? state_.spine(spine).boot : latest;
    proposer_.propose(AdmitEntry{state_.facts().shape, spine, boot, link.status.lease, link.served});
  }
}

bool SwitchLinks::believable(Epoch epoch) const {
  return epoch <= state_.facts().epoch || epoch.value - state_.facts().epoch.value <= kMostLostEpochs;
}

void SwitchLinks::update_twins() {
  std::vector<SpineId> spines;
  std::ranges::copy(state_.wiring().spines(), std::back_inserter(spines));
  twins_ = find_twins(cabling_, spines, [&](SpineId spine) {
    return links_[spine].status.sequence == 0 ? nullptr : &links_[spine].status;
  });
}

void SwitchLinks::pass_on_news(Time /*now*/, SpineId spine, const SwitchStatus& before,
                               const SwitchStatus& status) {
  if (before.stuck != status.stuck) {
    for (const Circuit& circuit : before.stuck) {
      if (!std::ranges::binary_search(status.stuck, circuit)) planner_->observe(seen::Stuck{circuit, false});
    }
    for (const Circuit& circuit : status.stuck) {
      if (!std::ranges::binary_search(before.stuck, circuit)) planner_->observe(seen::Stuck{circuit, true});
    }
  }
  if (before.failed_fibres != status.failed_fibres) tell_failed_fibres(spine, before.failed_fibres);
  if (!status.lit.empty()) planner_->observe(seen::Lit{status.lit});

  // A lost status may have told of lit circuits, and the planner must not wait for them for ever.
  if (before.sequence == 0 || (before.boot == status.boot && status.sequence == before.sequence + 1)) return;
  const Matching& matching = state_.wiring()[spine];
  std::vector<Circuit> all;
  for (const TorId src : matching.tors()) {
    const Circuit circuit{spine, src, matching.dst_of(src)};
    if (circuit.dst != kNoTor && speaks_of(circuit) && !std::ranges::binary_search(status.dark, src))
      all.push_back(circuit);
  }
  planner_->observe(seen::Lit{all});
}

void SwitchLinks::update_unreached(SpineId spine) {
  if (!links_[spine].usable) return;
  const SwitchStatus& status = links_[spine].status;
  std::vector<TorId> tors = status.no_carrier;
  for (const HostId host : status.unreached)
    std::ranges::copy(layout_.tors_of(host), std::back_inserter(tors));
  std::ranges::sort(tors);
  set_unreached(spine, std::move(tors));
}

void SwitchLinks::set_unreached(SpineId spine, std::vector<TorId> tors) {
  if (tors == links_[spine].unreached) return;
  links_[spine].unreached = tors;
  if (planner_ != nullptr) planner_->observe(seen::Unreached{spine, std::move(tors)});
}

// A switch that the leader does not hear may serve the ToRs as before. One that is heard, and says that it
// does not serve, speaks for them all.
void SwitchLinks::hear_hosts(Time now, const std::function<bool(HostId, SpineId)>& has_lost) {
  if (now < hosts_due_) return;
  hosts_due_ = now + control_.report_period;
  for (const SpineId spine : state_.wiring().spines()) {
    const Link& link = links_[spine];
    if (link.usable) continue;
    const bool idle = !link.status.serving && now < link.heard_at + control_.quiet_after;
    std::vector<TorId> tors;
    for (const HostId host : layout_.all_hosts()) {
      if (idle || has_lost(host, spine)) std::ranges::copy(layout_.tors_of(host), std::back_inserter(tors));
    }
    set_unreached(spine, std::move(tors));
  }
}

std::optional<bool> SwitchLinks::reach(HostId host) const { return cut_.reach(host); }

bool SwitchLinks::shut(HostId host) const {
  return std::ranges::any_of(state_.wiring().spines(), [&](SpineId spine) {
    return links_[spine].usable && std::ranges::binary_search(links_[spine].status.shut, host);
  });
}

void SwitchLinks::tell_failed_fibres(SpineId spine, std::span<const FailedFibres> before) {
  std::map<BundleId, std::size_t> counts;
  for (const FailedFibres fibres : before) counts[fibres.bundle] = 0;
  for (const FailedFibres fibres : links_[spine].status.failed_fibres) counts[fibres.bundle] = fibres.count;
  for (const auto& [bundle, count] : counts) {
    if (bundle.value < cabling_.bundle_count() && cabling_.ends(bundle).spine == spine)
      planner_->observe(seen::DarkFibres{bundle, std::min(count, cabling_.capacity(bundle))});
  }
}

SpineEnds SwitchLinks::ends_at(SpineId spine) const {
  return {spine, &links_[spine].status, &state_.wiring()[spine]};
}

void SwitchLinks::find_cut_hosts(Time now, const CutHosts::IsFresh& fresh) {
  if (now < ends_due_) return;
  ends_due_ = now + control_.report_period;
  std::vector<SpineEnds> spines;
  for (const SpineId spine : state_.wiring().spines()) {
    SpineEnds& ends = spines.emplace_back(ends_at(spine));
    ends.serves = links_[spine].usable;
    ends.emptied = state_.facts().emptied.has({.spine = spine});
    ends.answers =
        ends.serves || (!links_[spine].broken && now < links_[spine].heard_at + control_.quiet_after);
  }
  std::set<SpineId> changed;
  cut_.update(now, spines, fresh, changed);
  std::erase_if(spines, [](const SpineEnds& ends) { return !ends.serves; });
  mute_.update(now, spines, state_.facts().drains, changed);
  for (const SpineId spine : changed) update_useless(spine);
}

// A circuit crosses only the device that takes its sender's light and the one that gives its receiver light.
// So the ToRs' ports on a lost device stand for all that it can no longer carry.
void SwitchLinks::add_lost_ports(SpineId spine, std::vector<SwitchPort>& ports) const {
  const SwitchStatus& status = links_[spine].status;
  for (const TorId src : status.unrouted) ports.push_back({src, false});
  if (status.lost_devices.empty()) return;
  const auto lost = [&](DevicePort at) { return std::ranges::binary_search(status.lost_devices, at.device); };
  for (const TorId tor : id_range<TorId>(0, layout_.tors)) {
    if (!cabling_.has_port(spine, tor)) continue;
    if (lost(cabling_.entry(spine, tor))) ports.push_back({tor, false});
    if (lost(cabling_.exit(spine, tor))) ports.push_back({tor, true});
  }
}

void SwitchLinks::update_useless(SpineId spine) {
  Link& link = links_[spine];
  const std::vector<SwitchPort> before = std::exchange(link.useless, link.status.failed);
  for (const TorId tor : link.status.deaf) link.useless.push_back({tor, true});
  add_lost_ports(spine, link.useless);
  cut_.add_ports(spine, link.useless);
  mute_.add_ports(spine, link.useless);
  std::ranges::sort(link.useless);
  link.useless.erase(std::ranges::unique(link.useless).begin(), link.useless.end());
  if (planner_ == nullptr) return;
  std::vector<SwitchPort> flipped;
  std::ranges::set_symmetric_difference(before, link.useless, std::back_inserter(flipped));
  for (const SwitchPort port : flipped)
    planner_->observe(seen::FailedPort{spine, port, std::ranges::binary_search(link.useless, port)});
}

void SwitchLinks::disconnected(Time now, SpineId spine) {
  if (!state_.steers(spine)) return;
  Link& link = links_[spine];
  // The silence counts from here, so that the switch has all of `quiet_after` to connect again.
  if (!std::exchange(link.broken, true) && now < link.heard_at + control_.quiet_after) link.heard_at = now;
  if (link.usable && !link.status.device_silent) link.moving_at = link.heard_at;
  update_usable(now, spine);
}

void SwitchLinks::update_usable(Time now, SpineId spine) {
  Link& link = links_[spine];
  const bool answers = !link.broken && now < link.heard_at + control_.quiet_after;
  // A drained spine's devices may be taken for another spine once its agent is gone. Its next status says
  // which it has.
  if (!answers && state_.facts().emptied.has({.spine = spine})) {
    for (DeviceIdentity& each : link.status.identities) each.hash = DeviceIdentity::kUnread;
  }
  const bool usable = link.status.serving && answers && commandable(spine);
  if (std::exchange(link.usable, usable) == usable) return;
  cut_.set_serving(spine, usable);
  update_unreached(spine);
  if (planner_ != nullptr) planner_->observe(seen::Usable{spine, usable});
}

bool SwitchLinks::commandable(SpineId spine) const {
  return links_[spine].verified && links_[spine].status.boot == state_.spine(spine).boot;
}

// A heartbeat, until changes are added.
SwitchCommand SwitchLinks::command_for(SpineId spine) const {
  if (!commandable(spine)) return {.token = token_, .origin = origin_};
  const SpineState& state = state_.spine(spine);
  std::vector<DeviceIdentity> twinned;
  for (const DeviceIdentity& each : links_[spine].status.identities) {
    if (twins_.contains(each.device)) twinned.push_back({each.device, each.hash, twins_.at(each.device)});
  }
  return {
      .token = token_,
      .boot = state.boot,
      .stamp = state.last,
      .previous = state.last.epoch,
      .earlier_lease = state.earlier_lease,
      .origin = origin_,
      .echo = links_[spine].status.sent_at,
      .earlier_boot = links_[spine].last_proposed == state.boot ? links_[spine].earlier_boot : Incarnation(),
      .twinned = std::move(twinned)};
}

void SwitchLinks::proposed(Time now, const Stage& stage, Outbox& out) {
  uncommitted_.push_back(now);
  // While commits are overdue, prepares would only take circuits from their ToRs and give them back.
  if (!control_.prepare_moves || stage.blackout || now >= uncommitted_.front() + control_.stuck_after) return;
  for_each_spine(stage, [&](SpineId spine, std::span<const Change> changes) {
    SwitchPrepare prepare{token_, state_.spine(spine).last.epoch};
    if (!commandable(spine) || links_[spine].sent != prepare.after) return;
    prepare.circuits.reserve(changes.size());
    for (const Change& change : changes) {
      if (change.dst != kNoTor) prepare.circuits.push_back({spine, change.src, change.dst});
    }
    if (!prepare.circuits.empty()) out.send(node_of(spine), std::move(prepare));
  });
}

void SwitchLinks::committed(const Stage& stage, Outbox& out) {
  if (!uncommitted_.empty()) uncommitted_.pop_front();
  for_each_spine(stage, [&](SpineId spine, std::span<const Change> changes) {
    links_[spine].changed.committed(state_.wiring()[spine].tors().size(), state_.spine(spine), changes,
                                    stage.blackout, links_[spine].status.applied.epoch);
    SwitchCommand command = command_for(spine);
    command.previous = state_.spine(spine).previous;
    // If not, advance() sends the whole matching.
    if (!commandable(spine) || links_[spine].sent != command.previous) return;
    command.blackout = stage.blackout;
    command.changes.assign(changes.begin(), changes.end());
    links_[spine].sent = command.stamp.epoch;
    out.send(node_of(spine), std::move(command));
  });
}

Time SwitchLinks::advance(Time now, Outbox& out) {
  if (!state_.facts().halted.empty()) halting_ = false;
  std::ranges::move(std::exchange(notes_, {}), std::back_inserter(out.notes));
  Time next = kNever;
  for (const SpineId spine : state_.wiring().spines()) {
    Link& link = links_[spine];
    const bool asks_again = link.status.wants_whole && link.heard_at > link.whole_at + control_.report_period;
    if (commandable(spine) && (link.sent != state_.spine(spine).last.epoch || asks_again))
      send_whole(now, spine, out);
    if (now >= next_multiple(link.probed_at, control_.heartbeat())) {
      link.probed_at = now;
      out.send(node_of(spine), command_for(spine));
      log_faults(spine);
      update_usable(now, spine);
    }
    next = std::min(
        {next, next_multiple(link.probed_at, control_.heartbeat()), watch_for_stall(now, spine, out)});
  }
  return next;
}

void SwitchLinks::log_faults(SpineId spine) {
  KnownFaults faults = cut_.faults(spine);
  if (!commandable(spine) || faults == links_[spine].logged) return;
  links_[spine].logged = faults;
  proposer_.propose(FaultsEntry{spine, std::move(faults)});
}

Time SwitchLinks::watch_for_stall(Time now, SpineId spine, Outbox& out) {
  Link& link = links_[spine];
  if (!link.usable) {
    end_stall(spine);  // To leave room for another.
    return kNever;
  }
  const bool busy = link.status.settled < link.sent;
  const StallWatch::Step step = stalls_.advance(now, spine, busy, link.status.device_silent);
  if (step.ask) out.send(node_of(spine), command_for(spine));
  if (step.stalled && busy)
    out.notes.push_back(fmt::format("{} has stalled; its moves go to other spines", node_of(spine).name()));
  const bool was_slow = std::exchange(link.slow, stalls_.slow(spine) || link.status.moves_slowly);
  const bool device_was_slow = std::exchange(link.slow_device, link.status.moves_slowly);
  if (planner_ == nullptr) return step.next;
  if (step.stalled) planner_->observe(seen::Stalled{spine, true});
  if (link.slow != was_slow || link.slow_device != device_was_slow)
    planner_->observe(seen::Slow{spine, link.slow, link.slow_device});
  return step.next;
}

void SwitchLinks::end_stall(SpineId spine) {
  if (stalls_.reset(spine) && planner_ != nullptr) planner_->observe(seen::Stalled{spine, false});
}

void SwitchLinks::send_whole(Time now, SpineId spine, Outbox& out) {
  SwitchCommand command = command_for(spine);
  command.whole = true;
  const Matching& matching = state_.wiring()[spine];
  for (const TorId src : matching.tors()) {
    if (matching.dst_of(src) != kNoTor) command.changes.push_back({spine, src, matching.dst_of(src)});
  }
  links_[spine].sent = command.stamp.epoch;
  links_[spine].whole_at = now;
  out.send(node_of(spine), std::move(command));
}

void SwitchLinks::feed(Time /*now*/, Planner* planner) {
  planner_ = planner;
  if (planner == nullptr) return;
  for (const SpineId spine : state_.wiring().spines()) {
    planner->observe(seen::Usable{spine, links_[spine].usable});
    planner->observe(seen::Stalled{spine, stalls_.stalled(spine)});
    planner->observe(seen::Slow{spine, links_[spine].slow, links_[spine].slow_device});
    planner->observe(seen::Unreached{spine, links_[spine].unreached});
    for (const Circuit& circuit : links_[spine].status.stuck) planner->observe(seen::Stuck{circuit, true});
    tell_failed_fibres(spine, {});
    for (const SwitchPort port : links_[spine].useless) planner->observe(seen::FailedPort{spine, port, true});
  }
}

bool SwitchLinks::surveyed(Time now) const {
  return now >= survey_deadline_ || std::ranges::all_of(state_.wiring().spines(), [&](SpineId spine) {
           return links_[spine].status.sequence > 0;
         });
}

bool SwitchLinks::speaks_of(const Circuit& circuit) const {
  const Link& link = links_[circuit.spine];
  return link.status.applied.epoch >= link.changed.of(state_.spine(circuit.spine), circuit);
}

bool SwitchLinks::lit(const Circuit& circuit) const {
  const Link& link = links_[circuit.spine];
  if (!link.usable || !speaks_of(circuit) || !state_.wiring().has(circuit) ||
      std::ranges::binary_search(link.status.dark, circuit.src))
    return false;
  return !std::ranges::binary_search(link.status.unusable, circuit.src) || cut_.excuses(circuit, link.status);
}

std::vector<TorId> SwitchLinks::doubtful_senders(SpineId spine) const {
  const Link& link = links_[spine];
  const Matching& matching = state_.wiring()[spine];
  std::vector<TorId> senders;
  if (!link.usable || link.status.applied.epoch < link.changed.of_all(state_.spine(spine))) {
    std::ranges::copy(matching.tors(), std::back_inserter(senders));
    return senders;
  }
  senders = link.status.dark;
  std::ranges::copy(link.status.unusable, std::back_inserter(senders));
  return senders;
}

bool SwitchLinks::failed(const Circuit& circuit) const {
  const std::vector<SwitchPort>& ports = links_[circuit.spine].useless;
  const auto fails = [&](TorId src, TorId dst) {
    return std::ranges::binary_search(ports, SwitchPort{src, false}) ||
           std::ranges::binary_search(ports, SwitchPort{dst, true});
  };
  return fails(circuit.src, circuit.dst) || (duplex_ && fails(circuit.dst, circuit.src)) ||
         ends_at(circuit.spine).stays_without_carrier(circuit.src);
}

bool SwitchLinks::finished(SpineId spine, Epoch epoch) const {
  return links_[spine].usable && links_[spine].status.settled >= epoch;
}

const std::vector<TorId>* SwitchLinks::uncleared(SpineId spine, Epoch epoch) const {
  return acts_on(spine, kLongAgo, epoch) ? &links_[spine].status.uncleared : nullptr;
}

bool SwitchLinks::acts_on(SpineId spine, Time since, Epoch epoch) const {
  const Link& link = links_[spine];
  return link.usable && !link.status.device_silent && !stalls_.stalled(spine) && link.heard_at >= since &&
         link.status.applied.epoch >= epoch;
}

Duration SwitchLinks::time_to_start(SpineId spine) const {
  const Link& link = links_[spine];
  if (link.status.boot == link.served || stopped(spine)) return 0s;
  return ControlSettings::honoured(std::max(link.status.lease, state_.spine(spine).earlier_lease));
}

bool SwitchLinks::stopped(SpineId spine) const {
  const Link& link = links_[spine];
  return link.status.device_lost && commandable(spine) &&
         link.status.applied.epoch == state_.spine(spine).last.epoch;
}

bool SwitchLinks::down(Time now, SpineId spine) const {
  return stopped(spine) || (surveyed(now) && now >= links_[spine].heard_at + control_.quiet_after);
}

Epoch SwitchLinks::highest_epoch() const {
  Epoch highest;
  for (const Link& link : links_) {
    if (believable(link.status.applied.epoch)) highest = std::max(highest, link.status.applied.epoch);
  }
  return highest;
}

std::vector<SwitchStatus> SwitchLinks::as_planned_by() const {
  std::vector<SwitchStatus> all;
  for (const SpineId spine : state_.wiring().spines()) {
    SwitchStatus& status = all.emplace_back(links_[spine].status);
    status.serving = links_[spine].usable;
    status.failed = links_[spine].useless;
  }
  return all;
}

std::vector<SwitchView> SwitchLinks::views() const {
  std::vector<SwitchView> all;
  for (const SpineId spine : state_.wiring().spines()) {
    const SwitchStatus& status = links_[spine].status;
    all.push_back({spine, links_[spine].usable, state_.spine(spine).last.epoch, status.settled, status.moving,
                   static_cast<std::uint32_t>(status.stuck.size()), status.failed, status.lost_devices,
                   status.failed_fibres, status.deaf});
    for (const HostId host : status.shut)
      std::ranges::copy(layout_.tors_of(host), std::back_inserter(all.back().closed));
  }
  return all;
}

}  // namespace heliostat
