#include "agents/switch/mover.h"

namespace heliostat {
namespace {

constexpr std::size_t kSparsestOrdered =
    16;  // With fewer than one port in so many, order saves no cache miss.

}  // namespace

Mover::Mover(const Site& site, SpineId spine, const SwitchDrivers& drivers, HostSessions& sessions)
    : site_(site),
      spine_(spine),
      duplex_(site.fabric.demand_aware.duplex),
      sessions_(sessions),
      target_(site.fabric.tors),
      ports_(site.fabric.tors),
      to_step_(site.fabric.tors),
      awaiting_leases_(site.fabric.tors),
      awaiting_fibre_(site.fabric.tors),
      unfinished_(site.fabric.tors),
      view_(make_spine_view(site, spine, drivers, to_step_)),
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
  port.turned_ahead = device_.blocked(src) && mirrors_.dst_of(src) == dst;
  if (const TorId displaced = target_.connect(src, dst); displaced != kNoTor) unsettle(now, displaced);
  unsettle(now, src);
  step_claimants(before);
  return port.turned_ahead ? port.moved_at : now;
}

void Mover::unsettle(Time now, TorId src) {
  Port& port = ports_[src];
  port.target_epoch = last_epoch_;
  port.commanded_at = now;
  port.lacks = Way::kOpen;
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

// A transceiver also counts bad packets as its light comes and goes, so only a circuit that was lit before
// the first of them is to blame. Their report dates them, and they also came after the ToR's last report.
void Mover::note_loss(Time now, Loss loss) {
  constexpr Duration kTimeOnTheWay = 20ms;
  constexpr Duration kOneLossLasts = 100ms;
  const TorId dst = loss.tor;
  Losses& losses = losses_[dst];
  const Time since =
      std::max({now - Uplink::kOldestBadPacket, std::exchange(losses.reported_at, now) - kTimeOnTheWay,
                std::min(loss.since, now)});
  const TorId src = mirrors_.src_of(dst);
  if (src == kNoTor || !carries(since, src) || now < losses.counted_at + kOneLossLasts) return;
  losses.counted_at = now;
  device_.note_loss(now, src);
}

void Mover::session_opened(HostId host) {
  for (const TorId src : site_.layout.tors_of(host)) to_step_.add(src);
}

void Mover::session_voided(HostId host) {
  for (const TorId src : site_.layout.tors_of(host)) free_port(src);
}

void Mover::intake_changed(HostId host) {
  for (const TorId dst : site_.layout.tors_of(host)) {
    if (const TorId src = mirrors_.src_of(dst); src != kNoTor) to_step_.add(src);
  }
}

void Mover::free_port(TorId src) {
  ports_[src].grant = Grant::kNone;
  to_step_.add(src);
  if (stuck_.erase(src) > 0) news_ = true;
  step_claimants(mirrors_.dst_of(src));
  if (duplex_) step_claimants(src);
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
  rests_.expire(now);
  if (now >= moves_from_) awaiting_leases_.drain([&](TorId src) { to_step_.add(src); });
  const auto step_all = [&] {
    if (to_step_.size() > ports_.size() / kSparsestOrdered) put_steps_in_order();
    drain_ahead(to_step_, [&](TorId src) { prefetch(src); }, [&](TorId src) { step(now, src); });
  };
  do {  // An emulated device may answer at once.
    device_.poll(now);
    for (const TorId src : device_.cleared()) {
      const TorId dst = target_.dst_of(src);
      const bool waited = dst == kNoTor || dst == mirrors_.dst_of(src);
      if (waited && ports_[src].progress == Progress::kMoving) to_step_.add(src);
    }
    if (duplex_) step_far_ends();
    step_all();
    // Few wait for a fibre, and almost any step may have freed one.
    awaiting_fibre_.drain([&](TorId src) { to_step_.add(src); });
    step_all();
  } while (device_.flush(now, authority));
}

// A burst then reads each table from front to back, and so do the device and the hosts that hear of it.
void Mover::put_steps_in_order() {
  to_step_.drain([&](TorId src) { in_order_.add(src); });
  in_order_.keep_if([&](TorId src) {
    to_step_.add(src);
    return false;
  });
}

// Whatever has happened to one direction of a link concerns the other.
void Mover::step_far_ends() {
  for (std::size_t at = 0, count = to_step_.size(); at < count; ++at) {
    if (const TorId dst = mirrors_.dst_of(to_step_.ids()[at]); dst != kNoTor) to_step_.add(dst);
  }
}

Time Mover::tidy(Time now) {
  if (device_.take_failures_changed()) news_ = true;
  return std::min({prepared_.next_overdue(), rests_.lapses_at(), device_.due(), find_stuck(now),
                   awaiting_leases_.empty() ? kNever : moves_from_});
}

// The other sender whose grant depends on this one's mirror, or kNoTor.
inline TorId Mover::far_end(TorId src) const {
  const TorId dst = duplex_ ? mirrors_.dst_of(src) : kNoTor;
  return dst != kNoTor && mirrors_.dst_of(dst) == src ? dst : kNoTor;
}

// Whether what the port sends would arrive.
inline bool Mover::carries(Time now, TorId src) const {
  if (!device_.lit(now, src)) return false;
  return !duplex_ || (far_end(src) != kNoTor && device_.lit(now, far_end(src)));
}

// Whether the reverse of a committed circuit is to stay as it is, if it needs one.
inline bool Mover::wanted_both_ways(TorId src, TorId dst) const {
  return !duplex_ || (target_.dst_of(dst) == src && !ports_[dst].must_move);
}

// Whether a committed circuit cannot carry traffic until something has been repaired or committed.
bool Mover::barred(TorId src, TorId dst) const {
  const auto fails = [&](TorId from, TorId to) {
    if (mirrors_.dst_of(from) != to) return ports_[from].lacks != Way::kOpen;
    return !device_.can_light(from) && !device_.on_failed_fibre(from);
  };
  return fails(src, dst) || (duplex_ && (target_.dst_of(dst) != src || fails(dst, src)));
}

// Does the next thing that the port needs. Whatever it then waits for steps it again.
void Mover::step(Time now, TorId src) {
  Port& port = ports_[src];
  const TorId dst = target_.dst_of(src);
  const bool connected = dst == mirrors_.dst_of(src);
  const bool carrying = carries(now, src);
  if (!unreceived_.empty()) unreceived_.erase(src);
  if (!carrying) recall(now, src);  // The devices no longer vouch for it.
  const bool complete = connected && carrying && wanted_both_ways(src, dst);
  if (!complete) unfinished_.add(src);
  if (dst != kNoTor && port.progress == Progress::kSettled && unfinished_.contains(src)) news_ = true;
  if (port.progress == Progress::kBarred && !barred(src, dst)) count_as_moving(port);
  if (!device_.in_contact()) return;
  if (dst == kNoTor || !connected || port.must_move || (!carrying && device_.on_failed_fibre(src))) {
    if (now < moves_from_) return awaiting_leases_.add(src);
    return dst == kNoTor ? step_free_port(now, src) : move(now, src, dst);
  }

  if (!carrying) device_.set_blocked(src, false);
  if (port.grant == Grant::kRecalled) return;
  if (complete) return step_connected_port(now, src, dst);
  if (port.progress == Progress::kMoving && barred(src, dst) && !device_.clearing(src))
    settle(src, Progress::kBarred);
}

// The port has its committed circuit, and that carries light.
inline void Mover::step_connected_port(Time now, TorId src, TorId dst) {
  const Port& port = ports_[src];
  if (port.progress != Progress::kSettled) lit_.push_back({spine_, src, dst});
  settle(src, Progress::kSettled);
  const Intake intake = intake_of(dst);
  if (!intake.any()) unreceived_.insert(src);
  if (prepared_.evicts(src, dst) || (port.grant == Grant::kHeld && intake != port.intake)) {
    recall(now, src);  // The circuit stays lit, and may be confirmed again.
  } else if (port.grant == Grant::kNone && intake.any()) {
    confirm(now, src, dst);
  }
  if (port.grant == Grant::kHeld) tell_of_rest(src, rests_.has({spine_, src, dst}));
}

// A host whose session has closed loses the circuit anyway.
void Mover::tell_of_rest(TorId src, bool rests) {
  if (std::exchange(ports_[src].told_to_rest, rests) == rests) return;
  const HostId host = site_.layout.host_of(src);
  if (sessions_.speaks_for_circuits(host)) sessions_.pending(host).rests.push_back({src, rests});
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
  if (dst == kNoTor || target_.src_of(dst) != kNoTor || !site_.fabric.demand_aware.overlapping_moves)
    return device_.disconnect(src);

  const TorId rival = mirrors_.src_of(dst);
  if (rival == src) {
    if (!device_.blocked(src)) port.moved_at = now;
    device_.set_blocked(src, true);
  } else if ((rival == kNoTor || vacate(now, rival)) && device_.way(src, dst) == Way::kOpen) {
    turn(now, src, dst, true);
  } else {
    device_.disconnect(src);
  }
}

void Mover::move(Time now, TorId src, TorId dst) {
  if (device_.blocked(src)) device_.disconnect(src);
  const TorId rival = mirrors_.src_of(dst);
  const bool sender_free = vacate(now, src);
  const bool receiver_free = rival == kNoTor || vacate(now, rival);
  if (!receiver_free && ports_[rival].grant == Grant::kRecalled &&
      now >= ports_[rival].recalled_at + site_.fabric.control.stuck_after)
    note_stuck_behind(rival);
  if (!sender_free || !receiver_free || !make_way(src, dst)) return;

  turn(now, src, dst, false);
  ports_[src].must_move = ports_[src].turned_ahead = false;
}

// Returns whether a committed circuit, whose ports are vacant, can be connected now.
bool Mover::make_way(TorId src, TorId dst) {
  Way lacks = device_.way(src, dst);
  const bool open = lacks == Way::kOpen;
  if (lacks == Way::kNoFibre) {
    for (const TorId holder : device_.fibre_holders(src, dst)) {
      if (target_.dst_of(holder) == mirrors_.dst_of(holder)) continue;
      lacks = Way::kOpen;  // That circuit is on its way out, so this one only has to wait.
      if (!is_vacant(holder)) continue;
      device_.disconnect(holder);
      return make_way(src, dst);
    }
    awaiting_fibre_.add(src);
  }
  if (std::exchange(ports_[src].lacks, lacks) != lacks) {
    news_ = true;
    if (duplex_) to_step_.add(dst);
  }
  if (!open) device_.disconnect(src);
  if (lacks != Way::kOpen) settle(src, Progress::kBarred);
  return open;
}

void Mover::turn(Time now, TorId src, TorId dst, bool blocked) {
  device_.connect(src, dst, blocked);
  ports_[src].moved_at = now;
  ++moves_;
}

// Asks for the port's grant back, if its ToR holds one.
inline void Mover::recall(Time now, TorId src) {
  if (ports_[src].grant == Grant::kHeld) request_release(now, src);
}

void Mover::request_release(Time now, TorId src) {
  Port& port = ports_[src];
  port.grant = Grant::kRecalled;
  port.recalled_at = now;
  recalls_.add(now + site_.fabric.control.stuck_after, src);
  const HostId host = site_.layout.host_of(src);
  if (sessions_.speaks_for_circuits(host))
    sessions_.pending(host).release_requests.push_back({src, port.grant_id});
}

// Asks for every grant that depends on the port's mirror, and returns whether there is none.
inline bool Mover::vacate(Time now, TorId src) {
  recall(now, src);
  if (const TorId far = far_end(src); far != kNoTor) recall(now, far);
  return is_vacant(src);
}

inline bool Mover::is_vacant(TorId src) const {
  const TorId far = far_end(src);
  return ports_[src].grant == Grant::kNone && (far == kNoTor || ports_[far].grant == Grant::kNone);
}

void Mover::confirm(Time now, TorId src, TorId dst) {
  const HostId host = site_.layout.host_of(src);
  if (!sessions_.speaks_for_circuits(host)) return;
  Port& port = ports_[src];
  port.grant = Grant::kHeld;
  port.told_to_rest = false;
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
  const TorId dst = mirrors_.dst_of(holder);
  const TorId waiter = target_.src_of(dst);
  if (waiter == kNoTor || waiter == holder) return;
  stuck_[holder] = {spine_, waiter, dst};
  news_ = true;
}

void Mover::list_unfinished(Time now, SwitchStatus& status) {
  unfinished_.keep_if([&](TorId src) {
    const TorId dst = target_.dst_of(src);
    const TorId held = device_.blocked(src) ? kNoTor : mirrors_.dst_of(src);
    const bool dark = dst != kNoTor && (held != dst || !carries(now, src) || ports_[src].must_move ||
                                        !wanted_both_ways(src, dst));
    const bool unrouted = ports_[src].lacks == Way::kNoFibre;
    const bool uncleared = (held != kNoTor && held != dst) || device_.clearing(src);
    if (dark) status.dark.push_back(src);
    if (unrouted) status.unrouted.push_back(src);
    if (uncleared) status.uncleared.push_back(src);
    return dark || unrouted || uncleared;
  });
}

void Mover::take_news(Time now, SwitchStatus& status) {
  list_unfinished(now, status);
  // A spine that does not serve yet has lost nothing, and the leader must leave its circuits where they are.
  if (status.serving) device_.list_losses(status);
  status.device_lost =
      !device_.in_contact() && now >= moves_from_ &&
      std::ranges::none_of(ports_, [](const Port& port) { return port.grant != Grant::kNone; });
  status.settled = unsettled_.empty() ? status.applied.epoch : Epoch(unsettled_.begin()->first.value - 1);
  status.moving = moving_;
  status.moves_slowly = device_.has_slow_moves();
  status.rested = rests_.number();
  status.rest_lapsed = rests_.lapsed();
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
    const TorId dst = mirrors_.dst_of(src);
    if (carries(now, src)) view.lit.push_back({spine_, src, dst});
    if (device_.blocked(src)) view.blocked.push_back({spine_, src, dst});
  }
}

void Mover::measure_paces(Time now, std::vector<Metric>& metrics) const {
  const std::vector<MovePace> paces = device_.paces(now);
  const auto device = [&](std::size_t place) { return fmt::to_string(site_.cabling.devices(spine_)[place]); };
  for (std::size_t place = 0; place < paces.size(); ++place) {
    if (!paces[place].usual) continue;
    metrics.push_back(Metric::gauge("switch_move_seconds", "The median of a device's last timed moves",
                                    in_ms(*paces[place].usual) / 1000)
                          .with("device", device(place)));
  }
  for (std::size_t place = 0; place < paces.size(); ++place) {
    metrics.push_back(
        Metric::gauge("switch_device_slow",
                      "1 while a device's moves take three times as long as the fabric file says",
                      paces[place].slow)
            .with("device", device(place)));
  }
}

void Mover::measure(Time now, std::vector<Metric>& metrics) const {
  prepared_.measure(metrics);
  const auto lit = std::ranges::count_if(target_.tors(), [&](TorId src) { return carries(now, src); });
  metrics.push_back(Metric::gauge("switch_lit_circuits", "Circuits that the device vouches for", lit));
  metrics.push_back(Metric::gauge("switch_resting_circuits",
                                  "Lit circuits that are kept out of use, to try their removal",
                                  rests_.circuits().size()));
  metrics.push_back(Metric::counter("switch_moves_total", "Circuits moved", moves_));
  metrics.push_back(Metric::gauge("switch_moving_ports", "Ports that do not hold their target yet", moving_));
  metrics.push_back(
      Metric::gauge("switch_stuck_ports", "Ports that wait for an overdue release", stuck_.size()));
  metrics.push_back(Metric::gauge("switch_failed_ports", "Ports that the device reports as failed",
                                  device_.failed().size()));
  metrics.push_back(Metric::gauge("switch_device_reachable", "1 while the agent is in contact with a device",
                                  device_.in_contact()));
  const auto bad = [](int count) {
    return Metric::gauge("switch_bad_ports", "Ports that flap, or may be losing packets", count);
  };
  metrics.push_back(bad(0));  // So that a sum over the ports has a value when there are none.
  for (const BadPort& port : bad_ports()) metrics.push_back(bad(1).with("port", port.name));
  measure_paces(now, metrics);
  SwitchStatus losses;
  device_.list_losses(losses);
  std::size_t failed_fibres = 0;
  for (const FailedFibres fibres : losses.failed_fibres) failed_fibres += fibres.count;
  metrics.push_back(Metric::gauge("switch_lost_devices", "Devices of a cabled spine that do not answer",
                                  losses.lost_devices.size()));
  metrics.push_back(
      Metric::gauge("switch_failed_fibres", "Fibres between devices that have a failed port", failed_fibres));
  metrics.push_back(Metric::counter("switch_repeated_moves_total",
                                    "Moves made again, after a fault of the device",
                                    device_.repeated_moves()));
}

}  // namespace heliostat
