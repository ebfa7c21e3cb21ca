#include "agents/switch/device_view.h"

#include <algorithm>
#include <utility>

namespace heliostat {

DeviceView::DeviceView(const Fabric& fabric, std::size_t ports, SwitchDriver& driver,
                       WorkList<TorId>& changed, const SpineCabling::Device* cabled)
    : fabric_(fabric),
      spines_(fabric.demand_aware),
      driver_(driver),
      changed_(changed),
      cabled_(cabled),
      matching_(ports),
      ports_(ports) {}

void DeviceView::connect(TorId src, TorId dst, bool blocked) {
  if (const TorId rival = matching_.src_of(dst); rival != kNoTor) disconnect(rival);
  matching_.connect(src, dst);
  ports_[src].blocked = blocked;
  timer_.turning(src);
  send(src);
}

void DeviceView::disconnect(TorId src) {
  if (matching_.dst_of(src) == kNoTor) return;
  matching_.connect(src, kNoTor);
  send(src);
}

void DeviceView::set_blocked(TorId src, bool blocked) {
  if (std::exchange(ports_[src].blocked, blocked) != blocked) send(src);
}

// A device may refuse a whole batch that names a failed port.
void DeviceView::send(TorId src) {
  ports_[src].lit_at = kNever;
  send_setting(can_light(src) ? PortSetting{src, matching_.dst_of(src), ports_[src].blocked}
                              : PortSetting{src, kNoTor});
}

void DeviceView::send_setting(const PortSetting& setting) {
  if (!std::exchange(ports_[setting.src].clearing, true)) clearing_.push_back(setting.src);
  ports_[setting.src].unsent = true;
  batch_.push_back(setting);
}

void DeviceView::find_cleared() {
  cleared_.clear();
  if (!in_contact_) return;
  // Most polls are for the news of another device.
  if (!std::exchange(sent_since_poll_, false) && news_.clearing == said_clearing_) return;
  for (const TorId src : said_clearing_) ports_[src].said_clearing = false;
  said_clearing_ = news_.clearing;
  for (const TorId src : said_clearing_) ports_[src].said_clearing = true;
  std::erase_if(clearing_, [&](TorId src) {
    Port& port = ports_[src];
    if (port.unsent || port.said_clearing) return false;
    port.clearing = false;
    if (port.blocked || !can_light(src)) cleared_.push_back(src);
    return true;
  });
}

bool DeviceView::can_light(TorId src) const {
  const TorId dst = matching_.dst_of(src);
  if (dst == kNoTor || failed_.empty()) return dst != kNoTor;
  return !std::ranges::binary_search(failed_, SwitchPort{src, false}) &&
         !std::ranges::binary_search(failed_, SwitchPort{dst, true});
}

bool DeviceView::flush(Time now, Authority authority) {
  const bool claims = std::exchange(authority_, authority) != authority;
  if (batch_.empty() || busy(now)) {
    if (claims) driver_.apply(now, authority, {});
    return claims;
  }
  if (!spines_.overlapping_moves && in_contact_) start_moves(now);
  timer_.sent(now, batch_);
  driver_.apply(now, authority, batch_);
  end_batch();
  return true;
}

void DeviceView::end_batch() {
  for (const PortSetting& setting : batch_) ports_[setting.src].unsent = false;
  batch_.clear();
  sent_since_poll_ = true;
}

// A move that has been replaced or has failed is never reported lit, so only the time says that it is over.
bool DeviceView::busy(Time now) {
  while (!under_way_.empty() && ports_[under_way_.back()].lit_at != kNever) under_way_.pop_back();
  return now < busy_until_ && !under_way_.empty() && !news_.gathers;
}

void DeviceView::start_moves(Time now) {
  under_way_.clear();
  for (const PortSetting& setting : batch_) {
    if (setting.dst != kNoTor) under_way_.push_back(setting.src);
  }
  busy_until_ = now + spines_.reconfiguration + spines_.move_jitter;
}

// The device's contents will show what is left to do.
void DeviceView::lose_contact() {
  in_contact_ = false;
  end_batch();
  under_way_.clear();
  timer_.forget();
  for (const TorId src : ports_.ids()) darken(src);
}

Time DeviceView::watch_for_life(Time now) {
  const bool waits = in_contact_ && news_.unheard_since != kNever;
  const Time limit = waits ? news_.unheard_since + fabric_.control.quiet_after : kNever;
  const bool was_unheard = std::exchange(unheard_, now >= limit);
  if (unheard_ != was_unheard) {
    for (const TorId src : ports_.ids()) changed_.add(src);
  }
  return unheard_ ? kNever : limit;
}

void DeviceView::poll(Time now) {
  const Time next = driver_.poll(now, news_);
  if (std::exchange(news_.lost, false)) lose_contact();
  if (const auto failed = std::exchange(news_.failed, std::nullopt); failed || now >= flaps_.next_review()) {
    failed ? flaps_.take(now, *failed) : flaps_.review(now);
    take_failed(flaps_.unusable());
  }
  if (const auto contents = std::exchange(news_.contents, std::nullopt)) take_contents(now, *contents);
  for_each_ahead<kPortsAhead>(
      news_.ports, [&](PortReport report) { prefetch(report.src); },
      [&](PortReport report) {
        timer_.take_report(std::min(now, poll_due_), report);  // If we are late, the device is not to blame.
        if (!ports_[report.src].unsent) take_report(now, report);
      });
  news_.ports.clear();
  find_cleared();
  failures_changed_ |= std::exchange(slow_, timer_.slow(now)) != timer_.slow(now);
  locking_.take_due(now, [](TorId /*src*/) {}, [&](Time /*at*/, TorId src) { changed_.add(src); });
  poll_due_ = std::min({next, watch_for_life(now), flaps_.next_review(), slow_ ? timer_.slow_until() : kNever,
                        locking_.next([](Time /*at*/, TorId /*src*/) { return true; })});
}

// An earlier agent may have confirmed any circuit that is tuned, so those stay. Nobody can be using the
// others.
void DeviceView::take_contents(Time now, std::span<const PortSetting> contents) {
  in_contact_ = true;
  const bool adopting = !std::exchange(adopted_, true);
  IdVector<TorId, bool> tuned(ports_.size(), false);
  for (const PortSetting& held : contents) {
    if (adopting && !held.blocked) matching_.connect(held.src, held.dst);
    tuned[held.src] = !held.blocked && !blocked(held.src) && matching_.dst_of(held.src) == held.dst;
    if (!tuned[held.src]) send_setting({held.src, kNoTor});
  }
  for (const TorId src : ports_.ids()) {
    darken(src);
    if (can_light(src)) take_report(now, {src, tuned[src]});
  }
}

void DeviceView::take_failed(std::vector<SwitchPort> failed) {
  std::vector<SwitchPort> flipped;
  std::ranges::set_symmetric_difference(failed_, failed, std::back_inserter(flipped));
  failed_ = std::move(failed);
  // Once each, though both ports of a circuit may have flipped: a second setting would move it again.
  WorkList<TorId> senders(ports_.size());
  for (const SwitchPort port : flipped) {
    failures_changed_ = true;
    news_.notes.push_back(port_name(port) +
                          (std::ranges::binary_search(failed_, port) ? " has failed" : " works again"));
    const TorId src = port.receives ? matching_.src_of(port.tor) : port.tor;
    if (src != kNoTor) senders.add(src);
  }
  senders.drain([&](TorId src) {
    darken(src);
    if (in_contact_ && can_light(src)) send(src);
  });
}

std::string DeviceView::port_name(SwitchPort port) const {
  if (cabled_ != nullptr)
    return fmt::format("{} {}", port.receives ? "output" : "input", port.tor.value + cabled_->first_port);
  return fmt::format("the port that ToR {} {}", port.tor, port.receives ? "receives from" : "transmits to");
}

void DeviceView::take_report(Time now, PortReport report) {
  if (!in_contact_ || !can_light(report.src)) return;
  if (report.tuned) {
    ports_[report.src].lit_at = now + spines_.lock;
    locking_.add(now + spines_.lock, report.src);
  } else {
    ++repeated_moves_;
    darken(report.src);
    send(report.src);
  }
}

void DeviceView::darken(TorId src) {
  ports_[src].lit_at = kNever;
  changed_.add(src);
}

void DeviceView::list_troubles(Time now, Record& record) const {
  const auto silence = [&] {
    return fmt::format("has not answered for {:.1f} s", in_ms(now - silent_since()) / 1000);
  };
  const auto slowness = [&] {
    return fmt::format("takes {:.0f} ms or more a move, where the fabric file says {:g}",
                       in_ms(*timer_.pace(now).usual), in_ms(spines_.reconfiguration + spines_.move_jitter));
  };
  if (quiet(now)) record.has_slow_device = true;
  if (cabled_ == nullptr) {
    if (!news_.trouble.empty()) record.faults.push_back("it " + news_.trouble);
    if (quiet(now)) record.faults.push_back("its device " + silence());
    if (timer_.slow(now)) record.faults.push_back("its device " + slowness());
    return;
  }
  const auto add = [&, id = cabled_->id](const std::string& clause) {
    record.device_troubles.push_back({id, fmt::format("device {}{}", id, clause)});
  };
  if (!news_.trouble.empty()) {
    add(": the agent " + news_.trouble);
  } else if (adopted_ && !in_contact_) {
    add(" does not answer");
  }
  if (quiet(now)) add(" " + silence());
  if (timer_.slow(now)) add(" " + slowness());
}

void DeviceView::note_loss(Time now, TorId src) {
  flaps_.take_loss(now, {src, false});
  flaps_.take_loss(now, {matching_.dst_of(src), true});
}

std::vector<BadPort> DeviceView::bad_ports() const {
  std::vector<BadPort> all;
  for (const auto& [port, failures, losses, set_aside] : flaps_.suspects()) {
    all.push_back({port_name(port) + (cabled_ != nullptr ? fmt::format(" of device {}", cabled_->id) : ""),
                   losses == 0 ? fmt::format("is flapping, and is set aside after {} failures", failures)
                               : fmt::format("may be losing packets, and {} set aside; reports of that: {}",
                                             set_aside ? "is" : "was", losses)});
  }
  return all;
}

std::vector<std::string> DeviceView::take_notes() {
  if (cabled_ != nullptr) {
    for (std::string& note : news_.notes) note = fmt::format("device {}: {}", cabled_->id, note);
  }
  return std::exchange(news_.notes, {});
}

}  // namespace heliostat
