#include "agents/switch/agent.h"

#include <algorithm>

#include "base/overloaded.h"
#include "protocol/generation.h"
#include "protocol/report_routes.h"

namespace heliostat {
namespace {

// About 4 s of commands at the fastest pace. An observer asks within a few of its polls.
constexpr std::size_t kCommandsKept = 1 << 13;

}  // namespace

SwitchAgent::SwitchAgent(const Site& site, SpineId spine, const Boot& boot, SwitchDrivers drivers)
    : control_(site.fabric.control),
      layout_(site.layout),
      spine_(spine),
      boot_(boot.incarnation),
      booted_at_(boot.now),
      drivers_(std::move(drivers)),
      mover_(site, spine, drivers_, sessions_),
      sessions_(site, boot.incarnation, mover_),
      gate_(boot.incarnation, boot.kept[KeptPart::kGeneration], site.fabric.demand_aware.spines),
      events_(kCommandsKept) {
  for (const DeviceId device : site.cabling.devices(spine)) devices_.push_back({device});
}

void SwitchAgent::receive(Time now, NodeId from, Message message, Outbox& out) {
  std::visit(Overloaded{
                 [&](Uplink& uplink) { take(now, HostId(from.index), uplink, out); },
                 [&](SwitchCommand& command) { obey(now, from, std::move(command), out); },
                 [&](SwitchPrepare& hint) { prepare(now, hint); },
                 [&](SwitchRest& resting) { rest(now, resting); },
                 [&](Echo& echo) { out.send(from, echo.answer()); },
                 [&](ReadOptics&) { optics_readers_.push_back(from); },
                 [&](RecordRequest& request) { observers_.emplace_back(from, request); },
                 [](auto&) {},
             },
             message);
}

void SwitchAgent::disconnected(Time /*now*/, NodeId peer) {
  if (peer.role == Role::kTor && peer.index < layout_.hosts) sessions_.disconnected(HostId(peer.index));
  if (peer == leader_) mover_.end_rests();  // Nobody watches for drops any more.
}

void SwitchAgent::kept(Time /*now*/, KeptPart part, std::string_view bytes) {
  if (part != KeptPart::kGeneration) return;
  const bool remembered = gate_.remembers();
  gate_.kept(bytes);
  if (gate_.remembers() != remembered) owes_answer_ = true;
}

void SwitchAgent::take(Time now, HostId host, const Uplink& uplink, Outbox& out) {
  if (host.value >= layout_.hosts || !sessions_.admit(now, host, uplink, out)) return;
  mover_.released(host, uplink.releases);
  for (const Loss loss : uplink.lossy) {
    if (layout_.host_of(loss.tor) == host) mover_.note_loss(now, loss);
  }
}

void SwitchAgent::obey(Time now, NodeId from, SwitchCommand command, Outbox& out) {
  if (std::ranges::any_of(command.changes, [&](const Change& change) { return change.spine != spine_; }))
    return;
  const Token token_before = gate_.token();
  const EpochGate::Verdict verdict = gate_.judge(command);
  if (gate_.token() > token_before) mover_.leader_changed();
  if (auto bytes = gate_.take_bytes_to_keep()) out.keep[KeptPart::kGeneration] = std::move(bytes);
  if (verdict == EpochGate::Verdict::kFenced) {
    ++fenced_;
    out.send(from, status(now));
    return;
  }
  leader_ = from;
  if (command.boot == boot_) take_twins(command.twinned);
  // A command may have been on its way since before a drain.
  if (command.boot == boot_ && !gate_.wants_whole()) led_at_ = std::max(led_at_, std::min(command.echo, now));
  if (verdict != EpochGate::Verdict::kApply || command.whole) owes_answer_ = true;
  if (verdict != EpochGate::Verdict::kApply) return;
  if (authority_ == Authority() || generation_of(command.token) > generation_of(authority_.token))
    authority_ = {command.stamp.epoch, command.token, boot_, command.earlier_boot};
  const Duration longest_lease = std::max(control_.lease, command.earlier_lease);
  mover_.move_nothing_before(booted_at_ + ControlSettings::honoured(longest_lease));
  const Time began = mover_.retarget(now, command);
  remember(began, std::move(command));
}

void SwitchAgent::take_twins(std::span<const DeviceIdentity> twinned) {
  for (std::size_t place = 0; place < devices_.size(); ++place) {
    const auto found = std::ranges::find(twinned, devices_[place].device, &DeviceIdentity::device);
    const std::optional<DeviceId> twin = found == twinned.end() ? std::nullopt : found->twin;
    if (std::exchange(devices_[place].twin, twin) != twin) drivers_[place]->set_twin(twin);
  }
}

std::vector<DeviceIdentity> SwitchAgent::identities() const {
  std::vector<DeviceIdentity> found;
  for (std::size_t place = 0; place < devices_.size(); ++place) {
    if (const std::optional<std::uint64_t> hash = drivers_[place]->identity())
      found.push_back({devices_[place].device, *hash, devices_[place].twin});
  }
  return found;
}

void SwitchAgent::prepare(Time now, const SwitchPrepare& prepare) {
  const auto ours = [&](const Circuit& circuit) { return circuit.spine == spine_; };
  if (serving(now) && gate_.lets_through(prepare) && std::ranges::all_of(prepare.circuits, ours))
    mover_.prepare(now, prepare.circuits);
}

void SwitchAgent::rest(Time now, const SwitchRest& rest) {
  if (!gate_.admitted() || rest.token != gate_.token()) return;
  mover_.rest(now, rest);
  owes_answer_ |= !rest.renews || now >= reported_at_ + (control_.stuck_after / 2);
}

void SwitchAgent::remember(Time began, SwitchCommand command) {
  if (command.whole) {
    IdVector<TorId, bool> named(layout_.tors, false);
    for (const Change& change : command.changes) named[change.src] = true;
    for (const TorId src : named.ids()) {
      if (!named[src]) command.changes.push_back({spine_, src, kNoTor});
    }
  }
  events_.add(
      StageApplied{command.stamp, began, command.whole, {std::move(command.changes), command.blackout}});
}

Time SwitchAgent::tick(Time now, Outbox& out) {
  tell_hosts(now, out);
  out.flush();
  return finish_tick(now, out);
}

void SwitchAgent::tell_hosts(Time now, Outbox& out) {
  sessions_.sweep(now);
  if (gate_.admitted()) mover_.advance(now, authority_);
  sessions_.set_leaderless(now >= led_at_ + control_.quiet_after);
  sessions_.flush(now, out);
}

Time SwitchAgent::finish_tick(Time now, Outbox& out) {
  Time next = std::min(mover_.tidy(now), sessions_.next_sweep());
  if (now < mover_.moves_from()) next = std::min(next, mover_.moves_from());
  next = std::min(next, report(now, out));
  for (std::string& note : mover_.take_notes()) out.notes.push_back(std::move(note));
  answer_observers(now, out);
  return next;
}

void SwitchAgent::answer_observers(Time now, Outbox& out) {
  for (const auto& [observer, request] : std::exchange(observers_, {}))
    out.send(observer, record(now, request));
  for (const NodeId reader : std::exchange(optics_readers_, {})) {
    OpticsView view{applied()};
    mover_.read_optics(now, view);
    out.send(reader, std::move(view));
  }
}

Record SwitchAgent::record(Time now, const RecordRequest& request) const {
  Record record{
      .incarnation = boot_, .as_of = now, .ready = serving(now), .term = gate_.token(), .applied = applied()};
  mover_.list_troubles(now, record);
  for (const BadPort& port : mover_.bad_ports()) record.limits.push_back(port.name + " " + port.why);
  if (const std::vector<Circuit> unused = mover_.unreceived(); !unused.empty()) {
    record.limits.push_back(fmt::format("ToR {} cannot receive on its circuit from ToR {}{}", unused[0].dst,
                                        unused[0].src,
                                        unused.size() > 1 ? ", nor can others on theirs" : ""));
  }
  for (const HostId host : ends_.given_up(now))
    record.limits.push_back(fmt::format("light gave ToR {} no carrier", layout_.first_tor(host)));
  record.origin = gate_.origin();
  record.blank = gate_.blank();
  record.remembers = gate_.remembers();
  record.has_twin =
      std::ranges::any_of(identities(), [](const DeviceIdentity& each) { return each.twin.has_value(); });
  record.asked_at = request.asked_at;
  if (request.known) events_.fill(request, record);
  return record;
}

Time SwitchAgent::report(Time now, Outbox& out) {
  if (!leader_) return kNever;
  const Time news_due = mover_.has_news() ? reported_at_ + control_.batch * kBatchesPerStatus : kNever;
  const bool silent = mover_.device_silent_since() != kNever;
  if (now < news_due && !owes_answer_ && said_serving_ == serving(now) && said_silent_ == silent)
    return news_due;

  SwitchStatus news = status(now);
  news.sequence = ++reports_;
  news.round = gate_.round();
  mover_.take_news(now, news);
  ends_.report(now, mover_.target(), mover_.unreceived(), news);
  out.send(*leader_, std::move(news));
  owes_answer_ = false;
  said_serving_ = serving(now);
  said_silent_ = silent;
  reported_at_ = now;
  return kNever;
}

SwitchStatus SwitchAgent::status(Time now) const {
  return {.boot = boot_,
          .token = gate_.token(),
          .applied = gate_.applied(),
          .wants_whole = gate_.wants_whole(),
          .serving = serving(now),
          .failed = mover_.failed_ports(),
          .device_silent = mover_.device_silent_since() != kNever,
          .lease = control_.lease,
          .origin = gate_.origin(),
          .remembers = gate_.remembers(),
          .sent_at = now,
          .applied_on = gate_.applied_on(),
          .blank = gate_.blank(),
          .identities = identities()};
}

void SwitchAgent::measure(Time now, std::vector<Metric>& metrics) const {
  metrics.push_back(Metric::gauge("switch_epoch", "The last epoch applied", applied().value));
  metrics.push_back(
      Metric::counter("switch_fenced_commands_total", "Commands refused for a stale token", fenced_));
  metrics.push_back(quiet_hosts_metric(sessions_.quiet_hosts(now)));
  mover_.measure(now, metrics);
}

}  // namespace heliostat
