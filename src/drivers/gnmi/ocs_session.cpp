#include "drivers/gnmi/ocs_session.h"

#include <algorithm>
#include <utility>

namespace heliostat {

OcsSession::OcsSession(const DeviceSettings& device, Duration patience)
    : model_(device.model),
      cabling_(device.cabling),
      patience_(patience),
      status_path_(model_.status_path),
      peer_path_(model_.peer_path),
      ports_(cabling_.size()),
      to_send_(cabling_.size()),
      to_judge_(cabling_.size()) {
  for (const TorId tor : cabling_.ids()) {
    by_name_[cabling_[tor].a] = {tor, false};
    by_name_[cabling_[tor].b] = {tor, true};
    unheard_.insert({{tor, false}, {tor, true}});
  }
}

std::vector<std::string> OcsSession::subscription() const {
  return {for_port(model_.peer_path, "*"), for_port(model_.status_path, "*")};
}

Result<> OcsSession::take(const GnmiNotification& notification) {
  std::vector<std::pair<SwitchPort, Status>> statuses;  // They wait for the peers that came with them.
  for (const std::string& path : notification.deletes) take_leaf(without_modules(path), "", statuses);
  for (const auto& [path, value] : notification.updates) take_leaf(without_modules(path), value, statuses);
  for (const auto& [port, status] : statuses) take_status(port, status, notification.time);
  if (!notification.synced) return {};
  HELIO_TRY(check_cabling());
  synced_ = true;
  return {};
}

void OcsSession::take_leaf(std::string_view path, std::string_view value,
                           std::vector<std::pair<SwitchPort, Status>>& statuses) {
  if (value.size() >= 2 && value.starts_with('"')) value = value.substr(1, value.size() - 2);
  const std::optional<std::string_view> status_of = status_path_.match(path);
  const auto found = by_name_.find(status_of ? *status_of : peer_path_.match(path).value_or(""));
  if (found == by_name_.end()) return;
  const SwitchPort port = found->second;
  if (status_of) {
    Status status = Status::kDark;
    if (value == model_.tuning) status = Status::kTuning;
    if (value == model_.tuned) status = Status::kTuned;
    if (value == model_.failed) status = Status::kFailed;
    statuses.emplace_back(port, status);
  } else if (!port.receives) {
    ports_[port.tor].peer = value;
    to_judge_.add(port.tor);
  }
}

void OcsSession::take_status(SwitchPort which, Status status, GnmiTime time) {
  unheard_.erase(which);
  if (status == Status::kFailed ? failed_.insert(which).second : failed_.erase(which) > 0)
    failures_changed_ = true;
  Port& port = ports_[which.tor];
  if (which.receives || port.status == status) return;
  port.gave_up = std::exchange(port.status, status) == Status::kTuning && status != Status::kTuned;
  port.changed_at = time;
  port.changed_peer = port.peer;
  to_judge_.add(which.tor);
}

Result<> OcsSession::check_cabling() const {
  if (unheard_.empty()) return {};
  const auto [tor, receives] = *unheard_.begin();
  return failed("it has nothing at {}, for ToR {}; check the cabling and the model",
                for_port(model_.status_path, receives ? cabling_[tor].b : cabling_[tor].a), tor);
}

std::vector<PortSetting> OcsSession::adopt() {
  std::vector<PortSetting> held;
  for (const TorId src : ports_.ids()) {
    Port& port = ports_[src];
    port.set_peer = port.peer;
    port.last_set_at = port.changed_at;
    if (port.peer.empty()) continue;
    const auto peer = by_name_.find(port.peer);
    const TorId dst = peer != by_name_.end() && peer->second.receives ? peer->second.tor : kNoTor;
    const bool tuned = port.status == Status::kTuned && dst != kNoTor && dst != src;
    port.wanted = held.emplace_back(src, dst, !tuned);
    if (!tuned) continue;
    port.set_blocked = false;
    port.progress = Progress::kTuned;
  }
  return held;
}

void OcsSession::apply(Time now, std::span<const PortSetting> batch) {
  if (!announced_) return;
  for (const PortSetting& setting : batch) {
    Port& port = ports_[setting.src];
    port.wanted = setting.blocked && model_.block_path.empty() ? PortSetting{setting.src, kNoTor} : setting;
    port.progress = Progress::kQueued;
    port.overdue_at = now + patience_;
    to_send_.add(setting.src);
    if (setting.dst != kNoTor && !setting.blocked) deadlines_.emplace_back(port.overdue_at, setting.src);
  }
}

Time OcsSession::poll(Time now, DeviceNews& news) {
  if (!synced_) return kNever;
  if (!std::exchange(announced_, true)) {
    news.contents = adopt();
    failures_changed_ = true;
  }
  if (std::exchange(failures_changed_, false)) news.failed.emplace(failed_.begin(), failed_.end());
  to_judge_.drain([&](TorId src) { judge(src, news.ports); });
  for (; !deadlines_.empty(); deadlines_.pop_front()) {
    const auto [due, src] = deadlines_.front();
    Port& port = ports_[src];
    if (port.overdue_at != due || port.progress == Progress::kTuned || port.progress == Progress::kIdle)
      continue;
    if (now < due) return due;
    if (port.progress == Progress::kAwaited) port.progress = Progress::kIdle;
    news.ports.push_back({src, false});
  }
  return kNever;
}

void OcsSession::judge(TorId src, std::vector<PortReport>& reports) {
  Port& port = ports_[src];
  const bool tuned = port.status == Status::kTuned && port.peer == port.set_peer;
  const bool fresh = port.progress == Progress::kAwaited && port.changed_at > port.news_after &&
                     port.changed_peer == port.set_peer;
  if (fresh && tuned) {
    port.progress = Progress::kTuned;
    reports.push_back({src, true});
  } else if ((fresh && port.gave_up) || (port.progress == Progress::kTuned && !tuned)) {
    port.progress = Progress::kIdle;
    reports.push_back({src, false});
  }
}

GnmiSet OcsSession::next_set() {
  GnmiSet set;
  std::vector<TorId> unfinished;
  in_last_set_ = to_send_.ids();
  to_send_.drain([&](TorId src) {
    if (!add_to_set(src, set)) unfinished.push_back(src);
  });
  for (const TorId src : unfinished) to_send_.add(src);
  return set;
}

bool OcsSession::add_to_set(TorId src, GnmiSet& set) {
  Port& port = ports_[src];
  const auto [_, dst, blocked] = port.wanted;
  const std::string& a = cabling_[src].a;
  const std::string_view b = dst == kNoTor ? std::string_view() : cabling_[dst].b;
  // A device takes a transaction that deletes and adds the same connection for no change.
  const bool again = !b.empty() && port.set_peer == b && port.set_blocked.value_or(blocked) == blocked;
  if (!port.set_peer.empty() && (port.set_peer != b || again))
    set.deletes.push_back(model_.for_connection(model_.connection_path, a, std::exchange(port.set_peer, {})));
  if (again) return false;
  port.progress = b.empty() || blocked ? Progress::kIdle : Progress::kAwaited;
  port.news_after = std::max(port.last_set_at, port.changed_at);
  if (b.empty()) return true;
  if (std::exchange(port.set_blocked, blocked) != blocked && !model_.block_path.empty())
    set.updates.push_back(
        {for_port(model_.block_path, a), blocked ? model_.block_value : model_.unblock_value});
  if (std::exchange(port.set_peer, b).empty()) {
    set.updates.push_back({model_.for_connection(model_.connection_path, a, b),
                           model_.for_connection(model_.connection_value, a, b)});
  }
  return true;
}

void OcsSession::set_done(GnmiTime time) {
  for (const TorId src : std::exchange(in_last_set_, {})) ports_[src].last_set_at = time;
}

}  // namespace heliostat
