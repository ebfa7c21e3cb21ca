#include "emulation/switch/host_links.h"

namespace heliostat {
namespace {

// Hosts that start together are announced together.
constexpr Duration kWaitForMoreHosts = 10ms;
// Between two announcements. Each goes to every host, so under overload they would make more hosts fall
// silent. Meanwhile bad news rides on heartbeats. That a host has come waits for the next announcement: while
// a cluster starts there is always one, and every heartbeat would carry the list and draw an answer.
constexpr Duration kPausePerHost = 500us;

// Whether some host has fallen quiet, or is no longer awaited.
bool has_bad_news(const QuietHosts& before, const QuietHosts& now) {
  const auto is_given_up = [&](HostId host) {
    return std::ranges::binary_search(now.all, host) && !std::ranges::binary_search(now.awaited, host);
  };
  return !std::ranges::includes(before.all, now.all) || std::ranges::any_of(before.awaited, is_given_up);
}

}  // namespace

bool HostLinks::admit(Time now, HostId host, Frames& frames) {
  if (!links_.admit(now, FrameLinks::Peer(host.value), frames)) return false;
  links_.relay().hear(host.value, frames.drain_news);
  if (!leaving_.empty() && frames.traffic.bytes() > Bytes()) carried_at_ = now;
  const bool news = frames.leaving.empty() ? leaving_hosts_.erase(host) > 0
                                           : leaving_hosts_.try_emplace(host, frames.leaving).second;
  if (news) tell_who_leaves();
  silent_to_[host] = std::move(frames.silent_spines);
  const bool was_deaf = deaf_[host];
  deaf_[host] = frames.unheard;
  hung_up_[host] = frames.receiver == Incarnation();
  if (frames.unheard && !was_deaf && !std::ranges::binary_search(quiet_.all, host)) next_sweep_ = kLongAgo;
  note_heard(now, host);
  return true;
}

void HostLinks::note_heard(Time now, HostId host) {
  heard_at_[host] = now;
  if (deaf_[host] || !std::ranges::binary_search(quiet_.all, host)) return;
  std::erase(quiet_.all, host);
  std::erase(quiet_.awaited, host);
  quiet_changed_ = true;
  next_sweep_ = std::min(next_sweep_, now + kWaitForMoreHosts);
}

void HostLinks::disconnected(HostId host) {
  links_.close(FrameLinks::Peer(host.value));
  next_sweep_ = kLongAgo;
}

void HostLinks::leave(Time now, SpineId spine) {
  leaving_.set({.spine = spine}, true);
  carried_at_ = now;
  tell_who_leaves();
}

bool HostLinks::has_left() const {
  return std::ranges::all_of(layout_.all_hosts(), [&](HostId host) {
    return !links_.is_open(FrameLinks::Peer(host.value)) || heard_at_[host] >= carried_at_ + quiet_after_;
  });
}

// A host that has gone stays on the list until its next boot speaks, as nothing can be relayed through it.
void HostLinks::tell_who_leaves() {
  DrainSet all = leaving_;
  for (const auto& [host, tors] : leaving_hosts_) all.add(tors);
  links_.set_leaving(std::move(all));
}

void HostLinks::sweep(Time now) {
  links_.excuse_stall(now, periodic_sweep_);
  next_sweep_ = periodic_sweep_ = next_multiple(now, links_.sweep_period());
  QuietHosts quiet;
  for (const HostId host : layout_.all_hosts()) {
    const FrameLinks::Peer peer(host.value);
    links_.sweep(now, peer);
    if (!deaf_[host] && !links_.is_quiet(now, peer)) continue;
    quiet.all.push_back(host);
    if (links_.is_open(peer) && !hung_up_[host]) quiet.awaited.push_back(host);
  }
  silent_to_all_ = silent_to_all_but(quiet.all);
  quiet_changed_ |= quiet != quiet_;
  quiet_ = std::move(quiet);
  if (!quiet_changed_) return;
  if (has_bad_news(listed_, quiet_)) listed_ = quiet_;
  const Time due = told_at_ + kPausePerHost * static_cast<std::int64_t>(layout_.hosts);
  if (now < due) return void(next_sweep_ = std::min(next_sweep_, due));
  quiet_changed_ = false;
  told_at_ = now;
  listed_ = quiet_;
  for (const HostId host : layout_.all_hosts()) traffic_for(host);
}

std::vector<SpineId> HostLinks::silent_to_all_but(std::span<const HostId> quiet) const {
  std::optional<std::vector<SpineId>> silent;
  for (const HostId host : layout_.all_hosts()) {
    if (std::ranges::binary_search(quiet, host)) continue;
    if (!silent) silent = silent_to_[host];
    std::erase_if(*silent,
                  [&](SpineId spine) { return !std::ranges::binary_search(silent_to_[host], spine); });
  }
  return silent.value_or(std::vector<SpineId>());
}

Time HostLinks::flush(Time now, Outbox& out) {
  if (now >= next_sweep_) sweep(now);
  links_.flush(now, listed_, silent_to_all_, out);
  return next_sweep_;
}

}  // namespace heliostat
