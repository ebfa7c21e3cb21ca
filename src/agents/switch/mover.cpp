#include "agents/switch/mover.h"

namespace heliostat {

Mover::Mover(const Site& site, SpineId spine, SwitchDriver& driver, HostSessions& sessions)
    : site_(site),
      spine_(spine),
      sessions_(sessions),
      target_(site.fabric.tors),
      ports_(site.fabric.tors),
      to_step_(site.fabric.tors),
      awaiting_device_(site.fabric.tors),
      unfinished_(site.fabric.tors),
      device_(site.fabric, driver, to_step_),
      prepared_(site.fabric, target_, to_step_) {}

[[gnu::always_inline]] inline void Mover::prefetch(TorId src) const {
  prefetch_port(ports_, src);
  device_.prefetch(src);
  prepared_.prefetch(src);
}

Time Mover::retarget(Time now, const SwitchCommand& command) {
  // A whole matching stands for every epoch that was missed.
  first_epoch_ = command.whole ? last_epoch_.next() : command.stamp.epoch;
  last_epoch_ = command.stamp.epoch;
  Time began = now;
  if (command.whole) {
    Matching wanted(site_.fabric.tors);
    for (const Change& change : command.changes) wanted.connect(change.src, change.dst);
    for (const TorId src : wanted.tors()) began = std::min(began, aim(now, src, wanted.dst_of(src)));
  } else {
    for_each_ahead<kPortsAhead>(
        command.changes, [&](const Change& change) { prefetch(change.src); },
        [&](const Change& change) { began = std::min(began, aim(now, change.src, change.dst)); });
  }
  if (!command.blackout) return began;
  for (const TorId src : target_.tors()) {
    if (target_.dst_of(src) == kNoTor) continue;
    ports_[src].must_move = true;
    unsettle(now, src);
  }
  return began;
}

void Mover::prepare(Time now, std::span<const Circuit> circuits) {
  const auto load = [&](const Circuit& circuit) {
    prefetch(circuit.src);
    if (const TorId rival = target_.src_of(circuit.dst); rival != kNoTor) prefetch(rival);
  };
  for_each_ahead<kPortsAhead>(circuits, load,
                              [&](const Circuit& circuit) { prepared_.add(now, circuit.src, circuit.dst); });
}

Time Mover::aim(Time now, TorId src, TorId dst) {
  const TorId before = target_.dst_of(src);
  if (before == dst) return now;
  Port& port = ports_[src];
  port.prepared_at = dst == kNoTor ? kNever : prepared_.commit(src, dst);
  port.turned_ahead = device_.blocked(src) && device_.matching().dst_of(src) == dst;
  if (const TorId displaced = target_.connect(src, dst); displaced != kNoTor) unsettle(now, displaced);
  unsettle(now, src);
  step_claimants(before);
  return port.turned_ahead ? port.moved_at : now;
}

void Mover::unsettle(Time now, TorId src) {
  Port& port = ports_[src];
  port.target_epoch = last_epoch_;
  port.commanded_at = now;
  to_step_.add(src);
  unfinished_.add(src);
  if (port.progress != Progress::kMoving) port.unsettled_since = first_epoch_;
  count_as_moving(port);
}

void Mover::count_as_moving(Port& port) {
  if (std::exchange(port.progress, Progress::kMoving) == Progress::kMoving) return;
  ++unsettled_[port.unsettled_since];
  ++moving_;
}

void Mover::settle(TorId src, Progress progress) {
  Port& port = ports_[src];
  if (std::exchange(port.progress, progress) != Progress::kMoving) return;
  const auto count = unsettled_.find(port.unsettled_since);
  if (--count->second == 0) unsettled_.erase(count);
  --moving_;
  news_ = true;
}

void Mover::released(HostId host, std::span<const PortGrant> releases) {
  if (!sessions_.speaks_for_circuits(host)) return;
  for_each_ahead<kPortsAhead>(
      releases, [&](const PortGrant& release) { prefetch(release.src); },
      [&](const PortGrant& release) {
        const Port& port = ports_[release.src];
        if (port.grant == Grant::kRecalled && port.grant_id == release.grant &&
            site_.layout.host_of(release.src) == host)
          free_port(release.src);
      });
}

void Mover::session_opened(HostId host) {
  for (const TorId src : site_.layout.tors_of(host)) to_step_.add(src);
}

void Mover::session_voided(HostId host) {
  for (const TorId src : site_.layout.tors_of(host)) free_port(src);
}

void Mover::intake_changed(HostId host) {
  for (const TorId dst : site_.layout.tors_of(host)) {
    if (const TorId src = device_.matching().src_of(dst); src != kNoTor) to_step_.add(src);
  }
}

void Mover::free_port(TorId src) {
  ports_[src].grant = Grant::kNone;
  to_step_.add(src);
  if (stuck_.erase(src) > 0) news_ = true;
  step_claimants(device_.matching().dst_of(src));
}

// Steps the ports that may have been waiting for this receive port.
void Mover::step_claimants(TorId dst) {
  if (dst == kNoTor) return;
  for (const TorId src : {target_.src_of(dst), prepared_.matching().src_of(dst)}) {
    if (src != kNoTor) to_step_.add(src);
  }
}

void Mover::advance(Time now, Authority authority) {
  prepared_.expire(now);
  const Time idle_at = std::max(moves_from_, device_.idle_at());
  if (now >= idle_at) awaiting_device_.drain([&](TorId src) { to_step_.add(src); });
  do {  // An emulated device may answer at once.
    device_due_ = device_.poll(now);
    for (const TorId src : device_.cleared()) {
      const TorId dst = target_.dst_of(src);
      const bool waited = dst == kNoTor || dst == device_.matching().dst_of(src);
      if (waited && ports_[src].progress == Progress::kMoving) to_step_.add(src);
    }
    drain_ahead(to_step_, [&](TorId src) { prefetch(src); }, [&](TorId src) { step(now, src); });
  } while (device_.flush(now, authority));
}

Time Mover::tidy(Time now) {
  if (device_.take_failures_changed()) news_ = true;
  return std::min({prepared_.next_overdue(), device_due_, find_stuck(now),
                   awaiting_device_.empty() ? kNever : std::max(moves_from_, device_.idle_at())});
}

// Does the next thing that the port needs. Whatever it then waits for steps it again.
void Mover::step(Time now, TorId src) {
  Port& port = ports_[src];
  const TorId dst = target_.dst_of(src);
  unreceived_.erase(src);
  if (!device_.lit(now, src)) vacate(now, src);  // The device no longer vouches for it.
  if (!device_.lit(now, src) || dst != device_.matching().dst_of(src)) unfinished_.add(src);
  if (dst != kNoTor && port.progress == Progress::kSettled && unfinished_.contains(src)) news_ = true;
  if (port.progress == Progress::kOnFailedPort && device_.can_light(src)) count_as_moving(port);
  if (!device_.in_contact()) return;
  if (dst == kNoTor || dst != device_.matching().dst_of(src) || port.must_move) {
    if (now < moves_from_) return awaiting_device_.add(src);
    return dst == kNoTor ? step_free_port(now, src) : move(now, src, dst);
  }

  device_.unblock(src);
  if (port.grant == Grant::kRecalled) return;
  if (port.progress == Progress::kMoving && !device_.can_light(src) && !device_.clearing(src))
    settle(src, Progress::kOnFailedPort);
  if (!device_.lit(now, src)) return;
  if (port.progress != Progress::kSettled) lit_.push_back({spine_, src, dst});
  settle(src, Progress::kSettled);
  const Intake intake = intake_of(dst);
  if (!intake.any()) unreceived_.insert(src);
  if (prepared_.evicts(src, dst) || (port.grant == Grant::kHeld && intake != port.intake)) {
    vacate(now, src);  // The circuit stays lit, and may be confirmed again.
  } else if (port.grant == Grant::kNone && intake.any()) {
    confirm(now, src, dst);
  }
}

void Mover::step_free_port(Time now, TorId src) {
  if (!vacate(now, src)) return;
  ports_[src].must_move = false;
  prepare_port(now, src);
  if (!device_.clearing(src)) settle(src, Progress::kSettled);
}

// The committed matching has no circuit on the port, so a prepare may have it.
void Mover::prepare_port(Time now, TorId src) {
  Port& port = ports_[src];
  const TorId dst = prepared_.matching().dst_of(src);
  // Where moves cannot overlap, one that is undone would hold up the committed ones.
  if (dst == kNoTor || target_.src_of(dst) != kNoTor || !device_.moves_overlap())
    return device_.disconnect(src);

  const TorId rival = device_.matching().src_of(dst);
  if (rival == src) {
    if (!device_.blocked(src)) port.moved_at = now;
    device_.block(src);
  } else if (rival == kNoTor || vacate(now, rival)) {
    turn(now, src, dst, true);
  } else {
    device_.disconnect(src);
  }
}

void Mover::move(Time now, TorId src, TorId dst) {
  if (device_.blocked(src)) device_.disconnect(src);
  const TorId rival = device_.matching().src_of(dst);
  const bool sender_free = vacate(now, src);
  const bool receiver_free = rival == kNoTor || vacate(now, rival);
  if (!receiver_free && now >= ports_[rival].recalled_at + site_.fabric.control.stuck_after)
    note_stuck_behind(rival);
  if (!sender_free || !receiver_free) return;
  if (!device_.can_move(now)) return awaiting_device_.add(src);

  turn(now, src, dst, false);
  ports_[src].must_move = ports_[src].turned_ahead = false;
}

void Mover::turn(Time now, TorId src, TorId dst, bool blocked) {
  device_.connect(now, src, dst, blocked);
  ports_[src].moved_at = now;
  ++moves_;
}

// Returns whether the ToR has no claim on the port's circuit, and asks for a release if it has.
bool Mover::vacate(Time now, TorId src) {
  Port& port = ports_[src];
  if (port.grant == Grant::kHeld) {
    port.grant = Grant::kRecalled;
    port.recalled_at = now;
    recalls_.add(now + site_.fabric.control.stuck_after, src);
    const HostId host = site_.layout.host_of(src);
    if (sessions_.speaks_for_circuits(host))
      sessions_.pending(host).release_requests.push_back({src, port.grant_id});
  }
  return port.grant == Grant::kNone;
}

void Mover::confirm(Time now, TorId src, TorId dst) {
  const HostId host = site_.layout.host_of(src);
  if (!sessions_.speaks_for_circuits(host)) return;
  Port& port = ports_[src];
  port.grant = Grant::kHeld;
  port.intake = intake_of(dst);
  port.grant_id = sessions_.new_grant();
  const bool prepared = port.turned_ahead && port.prepared_at != kNever;
  const Time asked_at = prepared ? port.prepared_at : port.commanded_at;
  const Time moved_at = port.turned_ahead ? port.moved_at : std::max(port.moved_at, asked_at);
  const MoveTimes times{.release_wait = std::max(moved_at, asked_at) - asked_at,
                        .dark = now - moved_at,
                        .asked_at = std::min(moved_at, asked_at),
                        .prepared = prepared};
  sessions_.pending(host).confirmations.push_back(
      {src, dst, port.target_epoch, port.grant_id, times, port.intake});
}

Time Mover::find_stuck(Time now) {
  const auto unanswered = [&](Time due, TorId src) {
    const Port& port = ports_[src];
    return port.grant == Grant::kRecalled && port.recalled_at + site_.fabric.control.stuck_after == due;
  };
  recalls_.take_due(
      now, [&](TorId src) { prefetch(src); },
      [&](Time due, TorId src) {
        if (unanswered(due, src)) note_stuck_behind(src);
      });
  return recalls_.next(unanswered);
}

void Mover::note_stuck_behind(TorId holder) {
  const TorId dst = device_.matching().dst_of(holder);
  const TorId waiter = target_.src_of(dst);
  if (waiter == kNoTor || waiter == holder) return;
  stuck_[holder] = {spine_, waiter, dst};
  news_ = true;
}

void Mover::list_unfinished(Time now, SwitchStatus& status) {
  unfinished_.drain([&](TorId src) {
    const TorId dst = target_.dst_of(src);
    const TorId held = device_.blocked(src) ? kNoTor : device_.matching().dst_of(src);
    if (dst != kNoTor && (held != dst || !device_.lit(now, src) || ports_[src].must_move))
      status.dark.push_back(src);
    if ((held != kNoTor && held != dst) || device_.clearing(src)) status.uncleared.push_back(src);
  });
  for (std::vector<TorId>* list : {&status.dark, &status.uncleared}) {
    std::ranges::sort(*list);
    for (const TorId src : *list) unfinished_.add(src);
  }
}

void Mover::take_news(Time now, SwitchStatus& status) {
  list_unfinished(now, status);
  status.device_lost =
      !device_.in_contact() && now >= moves_from_ &&
      std::ranges::none_of(ports_, [](const Port& port) { return port.grant != Grant::kNone; });
  status.settled = unsettled_.empty() ? status.applied.epoch : Epoch(unsettled_.begin()->first.value - 1);
  status.moving = moving_;
  status.lit = std::exchange(lit_, {});
  for (const auto& [holder, circuit] : stuck_) status.stuck.push_back(circuit);
  std::ranges::sort(status.stuck);
  news_ = false;
}

std::vector<Circuit> Mover::unreceived() const {
  std::vector<Circuit> circuits;
  circuits.reserve(unreceived_.size());
  for (const TorId src : unreceived_) circuits.push_back({spine_, src, target_.dst_of(src)});
  return circuits;
}

void Mover::read_optics(Time now, OpticsView& view) const {
  if (!device_.in_contact()) return;
  for (const TorId src : target_.tors()) {
    const TorId dst = device_.matching().dst_of(src);
    if (device_.lit(now, src)) view.lit.push_back({spine_, src, dst});
    if (device_.blocked(src)) view.blocked.push_back({spine_, src, dst});
  }
}

void Mover::measure(Time now, std::vector<Metric>& metrics) const {
  prepared_.measure(metrics);
  const auto lit = std::ranges::count_if(target_.tors(), [&](TorId src) { return device_.lit(now, src); });
  metrics.push_back(Metric::gauge("switch_lit_circuits", "Circuits that the device vouches for", lit));
  metrics.push_back(Metric::counter("switch_moves_total", "Circuits moved", moves_));
  metrics.push_back(Metric::gauge("switch_moving_ports", "Ports that do not hold their target yet", moving_));
  metrics.push_back(
      Metric::gauge("switch_stuck_ports", "Ports that wait for an overdue release", stuck_.size()));
  metrics.push_back(Metric::gauge("switch_failed_ports", "Ports that the device reports as failed",
                                  device_.failed().size()));
  metrics.push_back(Metric::gauge("switch_device_reachable",
                                  "1 while the agent is in contact with its device", device_.in_contact()));
  metrics.push_back(Metric::counter("switch_repeated_moves_total",
                                    "Moves made again, after a fault of the device",
                                    device_.repeated_moves()));
}

}  // namespace heliostat
