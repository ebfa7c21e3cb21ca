#include "emulation/switch/optics.h"

#include "agents/switch/spine_cabling.h"

namespace heliostat {

SpineOptics make_optics(const Site& site, SpineId spine, std::uint64_t seed) {
  const SpineCabling cabling(site.cabling, site.fabric.tors, spine);
  DemandAwareSpines settings = site.fabric.demand_aware;
  settings.port_failure_period *= std::ssize(cabling.devices());  // The setting is for the whole spine.
  SpineOptics optics;
  for (const SpineCabling::Device& device : cabling.devices())
    optics.push_back(
        std::make_shared<Optics>(settings, device.inputs.size(), seed + (optics.size() * kMaxSpines)));
  return optics;
}

Optics::Optics(DemandAwareSpines spines, std::size_t ports, std::uint64_t seed)
    : Light(ports), spines_(std::move(spines)), random_(seed), matching_(ports), ports_(ports) {}

void Optics::attach(Time now) {
  claimed_ = in_contact_ = contact_lost_ = false;
  last_start_ = busy_until_ = kLongAgo;
  next_failure_ = kNever;
  moves_.clear();
  for (; !repairs_.empty(); repairs_.pop()) set_failed(repairs_.front().second, false);
  for (const TorId src : ports_.ids()) {
    Port& port = ports_[src];
    if (port.turned_at == kNever) continue;
    port.turned_at = port.tuned ? kLongAgo : now + spines_.reconfiguration;
    if (port.unblocked_at == kNever) continue;
    port.unblocked_at = kLongAgo;
    if (!port.tuned) moves_.add(port.due(), src);
  }
}

void Optics::apply(Time now, Authority /*authority*/, std::span<const PortSetting> batch) {
  claimed_ = true;
  if (!in_contact_) return;
  for_each_ahead<kPortsAhead>(
      batch, [&](const PortSetting& setting) { prefetch_port(ports_, setting.src); },
      [&](const PortSetting& setting) { set(now, setting); });
}

void Optics::set(Time now, const PortSetting& setting) {
  const auto [src, dst, blocked] = setting;
  if (dst == kNoTor) return disconnect(src);
  Port& port = ports_[src];
  if (matching_.dst_of(src) != dst || blocked == (port.unblocked_at == kNever)) connect(now, src, dst);
  port.unblocked_at = kNever;
  darken(src, Cause::kMove);
  if (!blocked) unblock(now, src);
}

void Optics::connect(Time now, TorId src, TorId dst) {
  if (const TorId rival = matching_.connect(src, dst); rival != kNoTor) {
    darken(rival, Cause::kMove);
    ports_[rival] = {};
  }
  darken(src, Cause::kMove);
  if (spines_.overlapping_moves || now >= busy_until_) {
    last_start_ = now;
  } else if (now > last_start_) {
    last_start_ = busy_until_;
  }
  const Duration extra = spines_.move_jitter > 0s ? random_.between(0s, spines_.move_jitter) : 0s;
  const bool fails =
      spines_.failed_moves_percent > 0 && random_.between(1, 100) <= spines_.failed_moves_percent;
  ports_[src] = {.turned_at = last_start_ + spines_.reconfiguration + extra,
                 .spoiled = fails || has_failed({src, false}) || has_failed({dst, true})};
  busy_until_ = std::max(busy_until_, ports_[src].turned_at);
}

void Optics::disconnect(TorId src) {
  matching_.connect(src, kNoTor);
  darken(src, Cause::kMove);
  ports_[src] = {};
}

void Optics::unblock(Time now, TorId src) {
  ports_[src].unblocked_at = now;
  moves_.add(ports_[src].due(), src);
}

void Optics::darken(TorId src, Cause cause) {
  if (std::exchange(ports_[src].tuned, false)) went_dark(src, cause);
}

void Optics::spoil(TorId src) {
  if (src == kNoTor || matching_.dst_of(src) == kNoTor) return;
  darken(src, Cause::kFault);
  ports_[src].spoiled = true;
}

void Optics::set_failed(SwitchPort port, bool failed) {
  if (has_failed(port) == failed) return;
  failures_changed_ = true;
  const TorId src = port.receives ? matching_.src_of(port.tor) : port.tor;
  if (failed) {
    failed_.insert(port);
    return spoil(src);
  }
  failed_.erase(port);
  // The agent may never have heard of the failure, so its circuit is reported lost.
  if (src != kNoTor && ports_[src].due() != kNever) moves_.add(ports_[src].due(), src);
}

void Optics::set_reachable(bool reachable) {
  reachable_ = reachable;
  if (!reachable && std::exchange(in_contact_, false)) contact_lost_ = true;
}

void Optics::reboot() {
  set_reachable(false);
  for (const TorId src : ports_.ids()) {
    spoil(src);
    disconnect(src);
  }
}

Time Optics::poll(Time now, DeviceNews& news) {
  const Time next_fault = draw_failures(now);
  const Time next_move = finish_moves(now, news.ports);
  news.lost = std::exchange(contact_lost_, false);
  if (!in_contact_) news.ports.clear();
  if (!in_contact_ && claimed_ && reachable_) {
    in_contact_ = failures_changed_ = true;
    news.contents = contents();
  }
  if (in_contact_ && std::exchange(failures_changed_, false))
    news.failed.emplace(failed_.begin(), failed_.end());
  return std::min(next_fault, next_move);
}

Time Optics::finish_moves(Time now, std::vector<PortReport>& reports) {
  const auto runs = [&](Time at, TorId src) { return ports_[src].due() == at && !ports_[src].tuned; };
  moves_.take_due(
      now, [&](TorId src) { prefetch_port(ports_, src); },
      [&](Time at, TorId src) {
        if (!runs(at, src)) return;
        ports_[src].tuned = !ports_[src].spoiled;
        reports.push_back({src, ports_[src].tuned});
      });
  return moves_.next(runs);
}

Time Optics::draw_failures(Time now) {
  if (spines_.port_failure_period == 0s) return kNever;
  for (; !repairs_.empty() && repairs_.front().first <= now; repairs_.pop())
    set_failed(repairs_.front().second, false);
  if (now >= next_failure_) {
    const SwitchPort port{TorId(random_.below(ports_.size())), random_.below(2) == 0};
    if (!has_failed(port)) repairs_.emplace(now + spines_.port_repair, port);
    set_failed(port, true);
    next_failure_ = kNever;
  }
  if (next_failure_ == kNever) next_failure_ = now + random_.between(1us, 2 * spines_.port_failure_period);
  return repairs_.empty() ? next_failure_ : std::min(next_failure_, repairs_.front().first);
}

std::vector<PortSetting> Optics::contents() const {
  std::vector<PortSetting> held;
  for (const TorId src : ports_.ids()) {
    if (matching_.dst_of(src) != kNoTor) held.push_back({src, matching_.dst_of(src), !ports_[src].tuned});
  }
  return held;
}

}  // namespace heliostat
