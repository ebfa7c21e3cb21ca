#include "agents/switch/cabled_view.h"

#include <algorithm>

#include "base/check.h"

namespace heliostat {

CabledView::CabledView(const Site& site, SpineId spine, const SwitchDrivers& drivers,
                       WorkList<TorId>& changed)
    : cabling_(site.cabling, site.fabric.tors, spine),
      changed_(changed),
      matching_(site.fabric.tors),
      fibre_of_(site.fabric.tors, kNoFibre),
      fibres_(cabling_.fibres().size()),
      last_taken_(cabling_.bundle_count(), kNoFibre) {
  for (const Place place : cabling_.devices().ids())
    devices_.push_back(
        std::make_unique<Device>(site.fabric, cabling_.devices()[place], *drivers[place.value]));
}

bool CabledView::all_hops(TorId src, auto&& holds) const {
  return matching_.dst_of(src) != kNoTor && holds(cabling_.entry(src)) &&
         (fibre_of_[src] == kNoFibre || holds(cabling_.fibres()[fibre_of_[src]].to));
}

SpineView::Way CabledView::way(TorId src, TorId dst) const {
  if (!cabling_.has_ends(src) || !cabling_.has_ends(dst)) return Way::kNoFibre;
  const Place first = cabling_.entry(src).device;
  const Place last = cabling_.exit(dst).device;
  if (!view(first).in_contact() || !view(last).in_contact()) return Way::kNoContact;
  return first == last || find_fibre(src, dst) != kNoFibre ? Way::kOpen : Way::kNoFibre;
}

// One that works, and that is free or that the circuit would free by taking its ToRs' ports.
CabledView::FibreId CabledView::find_fibre(TorId src, TorId dst) const {
  const std::size_t bundle = cabling_.bundle(src, dst);
  const auto fibres = cabling_.fibres_in(bundle);
  const auto fits = [&, rival = matching_.src_of(dst)](FibreId fibre) {
    const auto [holder, failed] = fibres_[fibre];
    return !failed && (holder == kNoTor || holder == src || holder == rival);
  };
  const auto next = std::ranges::upper_bound(fibres, last_taken_[bundle]);
  if (const auto found = std::ranges::find_if(next, fibres.end(), fits); found != fibres.end()) return *found;
  const auto found = std::ranges::find_if(fibres.begin(), next, fits);
  return found == next ? kNoFibre : *found;
}

std::vector<TorId> CabledView::fibre_holders(TorId src, TorId dst) const {
  std::vector<TorId> holders;
  if (!cabling_.has_ends(src) || !cabling_.has_ends(dst)) return holders;
  for (const FibreId fibre : cabling_.fibres_in(cabling_.bundle(src, dst))) {
    if (const auto [holder, failed] = fibres_[fibre]; holder != kNoTor && !failed) holders.push_back(holder);
  }
  return holders;
}

void CabledView::connect(TorId src, TorId dst, bool blocked) {
  disconnect(src);
  if (const TorId rival = matching_.src_of(dst); rival != kNoTor) disconnect(rival);
  const End entry = cabling_.entry(src);
  const End exit = cabling_.exit(dst);
  if (entry.device == exit.device) {
    view(entry.device).connect(entry.port, exit.port, blocked);
    return record(src, dst, kNoFibre);
  }
  const FibreId fibre = find_fibre(src, dst);
  HELIO_CHECK(fibre != kNoFibre);
  last_taken_[cabling_.bundle(src, dst)] = fibre;
  view(entry.device).connect(entry.port, cabling_.fibres()[fibre].from.port, blocked);
  view(exit.device).connect(cabling_.fibres()[fibre].to.port, exit.port, blocked);
  record(src, dst, fibre);
}

void CabledView::record(TorId src, TorId dst, FibreId fibre) {
  matching_.connect(src, dst);
  fibre_of_[src] = fibre;
  if (fibre != kNoFibre) fibres_[fibre].holder = src;
}

void CabledView::disconnect(TorId src) {
  const bool had_circuit = all_hops(src, [&](End input) {
    view(input.device).disconnect(input.port);
    return true;
  });
  if (!had_circuit) return;
  if (fibre_of_[src] != kNoFibre) fibres_[fibre_of_[src]].holder = kNoTor;
  record(src, kNoTor, kNoFibre);
}

void CabledView::set_blocked(TorId src, bool blocked) {
  std::ignore = all_hops(src, [&](End input) {
    view(input.device).set_blocked(input.port, blocked);
    return true;
  });
}

bool CabledView::blocked(TorId src) const {
  const End entry = cabling_.entry(src);
  return matching_.dst_of(src) != kNoTor && view(entry.device).blocked(entry.port);
}

bool CabledView::lit(Time now, TorId src) const {
  return all_hops(src, [&](End input) { return view(input.device).lit(now, input.port); });
}

bool CabledView::can_light(TorId src) const {
  return all_hops(src, [&](End input) {
    return view(input.device).in_contact() && view(input.device).can_light(input.port);
  });
}

bool CabledView::on_failed_fibre(TorId src) const {
  return fibre_of_[src] != kNoFibre && fibres_[fibre_of_[src]].failed;
}

// A circuit has ended once its first cross-connect has. Nothing waits for a device that is out of contact: no
// ToR can send through it, and it is put right before it is used again.
bool CabledView::clearing(TorId src) const {
  const End entry = cabling_.entry(src);
  return cabling_.has_ends(src) && view(entry.device).in_contact() && view(entry.device).clearing(entry.port);
}

void CabledView::poll(Time now) {
  cleared_.clear();
  bool first_read = false;
  bool contact_changed = false;
  bool ports_changed = false;
  in_contact_ = 0;
  for (const Place place : devices_.ids()) {
    DeviceView& device = view(place);
    const bool was_read = device.has_been_read();
    const bool was_in_contact = device.in_contact();
    device.poll(now);
    in_contact_ += device.in_contact() ? 1 : 0;
    first_read |= device.has_been_read() != was_read;
    contact_changed |= device.in_contact() != was_in_contact;
    ports_changed |= device.take_failures_changed();
    const bool lost = !device.in_contact() || device.quiet(now);
    failures_changed_ |= std::exchange(devices_[place]->lost, lost) != lost;
    pass_on_news(place);
  }
  if (first_read) find_circuits();
  if (ports_changed) sort_failures();
  if (!contact_changed) return;
  for (const TorId src : matching_.tors()) changed_.add(src);
}

TorId CabledView::sender_at(End input) const {
  const SpineCabling::Plug plug = cabling_.devices()[input.device].inputs[input.port];
  return plug.fibre == kNoFibre ? plug.tor : fibres_[plug.fibre].holder;
}

void CabledView::pass_on_news(Place place) {
  devices_[place]->changed.drain([&](TorId port) {
    if (const TorId src = sender_at({place, port}); src != kNoTor) changed_.add(src);
  });
  for (const TorId port : view(place).cleared()) {
    if (const TorId src = cabling_.devices()[place].inputs[port].tor; src != kNoTor) cleared_.push_back(src);
  }
}

// What is left over is dark from end to end, so nobody can be using it.
void CabledView::find_circuits() {
  for (const TorId src : matching_.tors()) {
    if (matching_.dst_of(src) == kNoTor && cabling_.has_ends(src)) trace(src);
  }
  for (const Place place : devices_.ids()) {
    const auto& inputs = cabling_.devices()[place].inputs;
    for (const TorId port : inputs.ids()) {
      if (!inputs[port].cabled() || view(place).matching().dst_of(port) == kNoTor) continue;
      const TorId src = sender_at({place, port});
      const bool in_circuit = src != kNoTor && matching_.dst_of(src) != kNoTor;
      if (!in_circuit && !may_be_half_of_a_circuit({place, port})) view(place).disconnect(port);
    }
  }
}

void CabledView::trace(TorId src) {
  const auto beyond = [&](End input) {
    const TorId output = view(input.device).matching().dst_of(input.port);
    return output == kNoTor ? SpineCabling::Plug() : cabling_.devices()[input.device].outputs[output];
  };
  const SpineCabling::Plug first = beyond(cabling_.entry(src));
  const TorId dst = first.fibre == kNoFibre ? first.tor : beyond(cabling_.fibres()[first.fibre].to).tor;
  if (dst != kNoTor && dst != src) record(src, dst, first.fibre);
}

bool CabledView::may_be_half_of_a_circuit(End input) const {
  const SpineCabling::Device& device = cabling_.devices()[input.device];
  const FibreId in = device.inputs[input.port].fibre;
  const FibreId out = device.outputs[view(input.device).matching().dst_of(input.port)].fibre;
  if ((in == kNoFibre) == (out == kNoFibre)) return false;
  const End far = in == kNoFibre ? cabling_.fibres()[out].to : cabling_.fibres()[in].from;
  return !view(far.device).has_been_read();
}

// A failed port is that of a ToR, or else an end of a fibre.
void CabledView::sort_failures() {
  failures_changed_ = true;
  failed_.clear();
  failed_fibres_.clear();
  for (FibreUse& fibre : fibres_) fibre.failed = false;
  for (const Place place : devices_.ids()) {
    const SpineCabling::Device& device = cabling_.devices()[place];
    for (const auto [port, is_output] : view(place).failed()) {
      const SpineCabling::Plug plug = (is_output ? device.outputs : device.inputs)[port];
      if (plug.tor != kNoTor) failed_.push_back({plug.tor, is_output});
      if (plug.fibre != kNoFibre) fibres_[plug.fibre].failed = true;
    }
  }
  std::ranges::sort(failed_);
  for (const FibreId fibre : fibres_.ids()) {
    if (!fibres_[fibre].failed) continue;
    const BundleId bundle = cabling_.fibres()[fibre].bundle;
    if (failed_fibres_.empty() || failed_fibres_.back().bundle != bundle) failed_fibres_.push_back({bundle});
    ++failed_fibres_.back().count;
  }
}

bool CabledView::flush(Time now, Authority authority) {
  bool sent = false;
  for (const auto& device : devices_) sent |= device->view.flush(now, authority);
  return sent;
}

Time CabledView::due() const {
  Time next = kNever;
  for (const auto& device : devices_) next = std::min(next, device->view.due());
  return next;
}

Time CabledView::silent_since() const {
  Time latest = kLongAgo;
  for (const auto& device : devices_) {
    if (device->view.in_contact()) latest = std::max(latest, device->view.silent_since());
  }
  return in_contact() ? latest : kNever;
}

void CabledView::list_losses(SwitchStatus& status) const {
  for (const Place place : devices_.ids()) {
    if (devices_[place]->lost) status.lost_devices.push_back(cabling_.devices()[place].id);
  }
  status.failed_fibres = failed_fibres_;
}

std::vector<MovePace> CabledView::paces(Time now) const {
  std::vector<MovePace> all;
  for (const auto& device : devices_) all.push_back(device->view.paces(now).front());
  return all;
}

bool CabledView::has_slow_moves() const {
  return std::ranges::any_of(devices_, [](const auto& device) { return device->view.has_slow_moves(); });
}

void CabledView::list_troubles(Time now, Record& record) const {
  for (const auto& device : devices_) device->view.list_troubles(now, record);
}

void CabledView::note_loss(Time now, TorId src) {
  std::ignore = all_hops(src, [&](End input) {
    view(input.device).note_loss(now, input.port);
    return true;
  });
}

std::vector<BadPort> CabledView::bad_ports() const {
  std::vector<BadPort> all;
  for (const auto& device : devices_) std::ranges::move(device->view.bad_ports(), std::back_inserter(all));
  return all;
}

std::uint64_t CabledView::repeated_moves() const {
  std::uint64_t moves = 0;
  for (const auto& device : devices_) moves += device->view.repeated_moves();
  return moves;
}

std::vector<std::string> CabledView::take_notes() {
  std::vector<std::string> all;
  for (const auto& device : devices_) std::ranges::move(device->view.take_notes(), std::back_inserter(all));
  return all;
}

}  // namespace heliostat
