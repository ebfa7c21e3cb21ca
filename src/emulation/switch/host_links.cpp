#include "emulation/switch/host_links.h"

namespace heliostat {
namespace {

// Hosts that start together are announced together.
constexpr Duration kWaitForMoreHosts = 10ms;

}  // namespace

bool HostLinks::admit(Time now, HostId host, Frames& frames) {
  if (!links_.admit(now, FrameLinks::Peer(host.value), frames)) return false;
  links_.relay().hear(host.value, frames.drain_news);
  silent_to_[host] = std::move(frames.silent_spines);
  const bool was_deaf = deaf_[host];
  deaf_[host] = frames.unheard;
  if (frames.unheard) {
    if (!was_deaf && std::ranges::count(quiet_, host) == 0) next_sweep_ = kLongAgo;
  } else if (std::erase(quiet_, host) > 0) {
    quiet_changed_ = true;
    next_sweep_ = std::min(next_sweep_, now + kWaitForMoreHosts);
  }
  return true;
}

void HostLinks::disconnected(HostId host) {
  links_.close(FrameLinks::Peer(host.value));
  next_sweep_ = kLongAgo;
}

void HostLinks::sweep(Time now) {
  links_.excuse_stall(now, periodic_sweep_);
  next_sweep_ = periodic_sweep_ = next_multiple(now, links_.sweep_period());
  std::vector<HostId> quiet;
  for (const HostId host : layout_.all_hosts()) {
    links_.sweep(now, FrameLinks::Peer(host.value));
    if (deaf_[host] || links_.is_quiet(now, FrameLinks::Peer(host.value))) quiet.push_back(host);
  }
  silent_to_all_ = silent_to_all_but(quiet);
  if (!std::exchange(quiet_changed_, false) && quiet == quiet_) return;
  quiet_ = std::move(quiet);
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
  links_.flush(now, quiet_, silent_to_all_, out);
  return next_sweep_;
}

}  // namespace heliostat
