#include "experiment/fast/outlet.h"

#include "base/check.h"
#include "emulation/data_plane/allotment.h"

namespace heliostat::fast {

Outlet::Outlet(const Site& site, HostId host, const Grain& grain, Paths& paths)
    : site_(site), host_(host), grain_(grain), paths_(paths), deliveries_(site.layout.hosts) {}

LastHops& Outlet::frames_for(TorId dst) {
  has_news_ = true;
  return deliveries_[site_.layout.host_of(dst)].frames;
}

void Outlet::send(TorId src, Path path, Cargo cargo) {
  if (cargo.dst != kAllTors) return frames_for(cargo.dst).add(src, path, cargo);
  if (LastHops::spreads(path) && !cargo.lost) return spread_.add(src, path, cargo);
  // The link model has chosen the receivers of these bytes, and has left room for them only there.
  if (const auto routes = relays_.routes(src, kAllTors); path == Path::kCircuitRelayed && !routes.empty()) {
    const Bytes all = cargo.bytes;
    for (std::int64_t index = 0; const RelayPorts::Route& known : routes) {
      cargo.bytes = (all + Bytes(index++)) / std::ssize(routes);
      cargo.dst = known.route.receiver;
      if (cargo.bytes > Bytes()) frames_for(cargo.dst).add(src, path, cargo);
    }
    return;
  }
  for (Bytes left = cargo.bytes; left > Bytes(); left -= cargo.bytes) {
    cargo.bytes = std::min(left, grain_.piece());
    cargo.dst = paths_.any_tor_but(src);
    frames_for(cargo.dst).add(src, path, cargo);
  }
}

void Outlet::send(SpineId /*spine*/, const CircuitFrame& frame) {
  frames_for(frame.dst).by_spines.circuit_frames.push_back(frame);
}

void Outlet::send(FlowNote note) { frames_for(note.dst).by_spines.flow_notes.push_back(std::move(note)); }

// The shares are of the whole rate, since those of its changes would not add up to nothing in the end.
void Outlet::send(const InflowChange& change) {
  has_news_ = true;
  if (change.dst != kAllTors) return deliveries_[site_.layout.host_of(change.dst)].inflow.push_back(change);
  for (const Path path : all_values<Path>()) spread_rates_[path] += change.by[path];
  for (const HostId host : deliveries_.ids()) {
    InflowChange& part = deliveries_[host].inflow.emplace_back(change.at, kAllTors);
    for (const Path path : all_values<Path>()) {
      const BitRate share(spread_rates_[path] == BitRate() ? 0 : share_of(host, spread_rates_[path].value));
      part.by[path] = share - std::exchange(spread_to_[host][path], share);
    }
  }
}

void Outlet::flush() {
  for (const auto kind : {&LastHops::by_spines, &LastHops::by_packets}) {
    for (const auto& [round, bytes] : std::exchange((spread_.*kind).spread_frames, {})) {
      has_news_ = true;
      for (const HostId host : deliveries_.ids())
        (deliveries_[host].frames.*kind).add_spread(round, Bytes(share_of(host, bytes.value)));
    }
  }
}

std::int64_t Outlet::share_of(HostId host, std::int64_t amount) const {
  const Layout& layout = site_.layout;
  const InstalledTors& installed = paths_.installed();
  const std::int64_t sender =
      installed.between(layout.first_tor(host_), layout.end_tor(host_)).empty() ? 0 : 1;
  const auto for_hosts_before = [&](HostId end) {
    const auto before = static_cast<std::int64_t>(installed.before(layout.first_tor(end)));
    return mul_div(amount, before - (end > host_ ? sender : 0), std::ssize(installed.ids()) - sender);
  };
  return for_hosts_before(host.next()) - for_hosts_before(host);
}

// Every frame goes to its destination, so no ToR is given one to pass on.
void Outlet::relay(const RotorFrame& frame) { HELIO_CHECK(frame.to == frame.cargo.dst); }
void Outlet::relay(TorId here, Cargo cargo) { HELIO_CHECK(here == cargo.receiver); }
void Outlet::relay(StaticFrame frame) { HELIO_CHECK(frame.to == frame.cargo.dst); }

}  // namespace heliostat::fast
