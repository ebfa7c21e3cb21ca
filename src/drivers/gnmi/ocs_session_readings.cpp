// The part of OcsSession that reads the configuration back: after a failed Set or one that did nothing, and
// before it deletes a cross-connect of someone else's.
#include <algorithm>
#include <utility>

#include "drivers/gnmi/ocs_session.h"

namespace heliostat {
namespace {

// A block that either side does not know counts as the same.
bool agrees(const PortConfig& found, const PortConfig& expected) {
  return found.peer == expected.peer &&
         (!found.blocked || !expected.blocked || found.blocked == expected.blocked);
}

}  // namespace

std::optional<TorId> OcsSession::set_failed(Time now, Time lands_by, bool blames) {
  FailedSet& set = failed_sets_.emplace_back(std::exchange(before_set_, {}), now, lands_by, blames);
  if (blames && is_one_change(set.before)) {
    const auto& [src, before] = set.before.front();
    const TorId dst = ports_[src].config.peer.tor;
    const bool connects = dst != kNoTor && dst != before.config.peer.tor;
    set.culprit = connects ? blame_.refused(src, dst) : SwitchPort{src, false};
    ports_[src].refused_with = connects ? dst : kNoTor;
  }
  for (const auto& [src, before] : set.before) {
    ports_[src].awaits_reading = true;
    ports_[src].sent_at = kLongAgo;  // The device owes no report on it, and is not silent for lack of one.
    // The port may turn out to have its old receiver still, so no other may take that.
    if (const TorId old = before.config.peer.tor; old != kNoTor && sender_to_[old] == kNoTor)
      sender_to_[old] = src;
  }
  reading_due_ = kLongAgo;
  return is_one_change(set.before) ? std::optional(set.before.front().first) : std::nullopt;
}

Result<> OcsSession::take_config(Time now, const ConfigReading& reading) {
  for (const TorId dst : outputs_.ids()) outputs_[dst].blocked = reading.ports[dst].output_blocked;
  if (reading.as_of >= thaws_from_) HELIO_TRY(thaw(now, reading.ports));
  std::erase_if(failed_sets_, [&](const FailedSet& set) { return judge(now, set, reading); });
  for (const PortCheck& check : std::exchange(checks_, {})) {
    if (reading.began >= check.since) {
      HELIO_TRY(take_check(now, check, reading.ports));
    } else {
      checks_.push_back(check);
    }
  }
  reading_due_ = checks_.empty() ? kNever : kLongAgo;
  if (thaws_from_ != kNever)
    reading_due_ = std::min(reading_due_, thaws_from_ + (reading.began - reading.as_of));
  for (const FailedSet& set : failed_sets_) {
    const Time wanted = reading.as_of < set.failed_at ? set.failed_at : set.lands_by;
    reading_due_ = std::min(reading_due_, wanted + (reading.began - reading.as_of));
  }
  end_refusals(now);
  held_.drain([&](TorId src) { to_send_.add(src); });
  return {};
}

void OcsSession::check_port(Time now, TorId src, bool stuck) {
  if (std::exchange(ports_[src].awaits_reading, true)) return;
  checks_.push_back({src, now, stuck});
  reading_due_ = kLongAgo;
}

// A device may answer a Set and leave a part of it out. A port that has stayed lit is then taken as a new
// contact would take it: from what the device holds.
Result<> OcsSession::take_check(Time now, const PortCheck& check, const DeviceConfig& config) {
  const TorId src = check.src;
  Port& port = ports_[src];
  const Peer& found = config[src].peer;
  const bool taken = found.tor != kNoTor && sender_to_[found.tor] != kNoTor && sender_to_[found.tor] != src;
  if (found != port.config.peer && !found.none() && (!check.stuck || taken))
    return failed("it has moved {} unasked", settings_.numbering.describe({src}));
  if (found != port.config.peer) note_disconnected(now, src);
  if (check.stuck) {
    port.config.peer = found;
    port.config.blocked = config[src].blocked;
    port.shown = state_[src].peer == found;
    port.alone = true;
    if (found.tor != kNoTor) sender_to_[found.tor] = src;
    if (port.unanswered()) note_sent(now, src);
    queue(src);
  }
  take_names(src, config);
  port.awaits_reading = false;
  port.just_read = !check.stuck;
  return {};
}

bool OcsSession::judge(Time now, const FailedSet& set, const ConfigReading& reading) {
  if (reading.as_of < set.failed_at) return false;
  const auto landed = [&](const auto& entry) {
    return has_landed(entry.first, entry.second, reading.ports[entry.first]);
  };
  const bool one_port = is_one_change(set.before);
  // A Set that has landed whole cannot land again.
  if (reading.as_of < set.lands_by && !std::ranges::all_of(set.before, landed)) {
    if (one_port && set.blames) refuse(now, set.culprit);
    return false;
  }
  for (const auto& [src, before] : set.before) {
    for (const TorId dst : {before.config.peer.tor, ports_[src].config.peer.tor}) {
      if (dst != kNoTor) sender_to_[dst] = kNoTor;
    }
  }
  for (const auto& entry : set.before) {
    const auto& [src, before] = entry;
    Port& port = ports_[src];
    if (landed(entry)) {
      keep_change(now, src, before);
    } else {
      port.just_read = undo_change(now, src, before, reading.ports) || !one_port || !set.blames;
      // Halving would take a wait for each half of a Set that may land late.
      port.alone = port.alone || set.lands_by > set.failed_at || !port.just_read;
      if (!before.alone) most_in_set_ = std::max<std::size_t>(set.before.size() / 2, 1);
    }
    port.awaits_reading = false;
    if (port.progress == Progress::kQueued && port.alone && !port.just_read) {
      refuse(now, set.culprit);
    } else if (port.refused_until != kLongAgo) {
      port.refused_until = now;
    }
    if (port.unanswered()) note_sent(now, src);
  }
  for (const auto& [src, before] : set.before) {
    if (const TorId dst = ports_[src].config.peer.tor; dst != kNoTor) sender_to_[dst] = src;
  }
  return true;
}

// A reading may not give the blocks. Light at the new peer then shows that one was lifted, but nothing shows
// that one was put on.
bool OcsSession::has_landed(TorId src, const Port& before, const PortConfig& found) const {
  const Port& port = ports_[src];
  if (port.progress == Progress::kTuned) return true;
  if (!found.blocked && port.config.blocked == true && before.config.blocked != true) return false;
  return agrees(found, port.config) && !agrees(found, before.config);
}

void OcsSession::keep_change(Time now, TorId src, const Port& before) {
  Port& port = ports_[src];
  if (const TorId dst = port.config.peer.tor; dst != kNoTor) {
    fed_by_[dst].clear();
    blame_.connected(src, dst);
  }
  if (port.rests_until != before.rests_until) port.rests_until = rests_until_ = now + settings_.patience;
  port.alone = false;
}

bool OcsSession::undo_change(Time now, TorId src, const Port& before, const DeviceConfig& config) {
  Port& port = ports_[src];
  const PortConfig& found = config[src];
  const Port asked = std::exchange(port, before);
  port.wanted = asked.wanted;
  port.refused_until = asked.refused_until;
  port.refused_with = asked.refused_with;
  port.reportable = false;
  queue(src);
  observe(now, src);
  if (found.blocked || asked.config.blocked != before.config.blocked) port.config.blocked = found.blocked;
  const bool may_have_opened =
      !found.peer.none() && before.config.blocked == true && port.config.blocked != true;
  if (found.peer != before.config.peer || may_have_opened) {
    if (found.peer.none() && port.shown) {
      if (!port.config.peer.none()) note_disconnected(now, src);
    } else {
      // Nobody can say which reports are to come, so it is treated as a move that was given up.
      port.config.peer = found.peer;
      port.shown = true;
      port.doubted = !found.peer.none();
      if (!port.doubted) port.rests_until = rests_until_ = now + settings_.patience;
    }
  }
  return take_names(src, config) || found.peer != before.config.peer;
}

bool OcsSession::take_names(TorId src, const DeviceConfig& config) {
  Port& port = ports_[src];
  const bool renamed = std::exchange(port.config.path, config[src].path) != config[src].path;
  const TorId dst = port.wanted.dst;
  return (dst != kNoTor && std::exchange(fed_by_[dst], config[dst].fed_by) != config[dst].fed_by) || renamed;
}

void OcsSession::refuse(Time now, SwitchPort port) {
  Time& until = port.receives ? outputs_[port.tor].refused_until : ports_[port.tor].refused_until;
  if (until != kLongAgo) return;
  until = now + settings_.patience - sampling_lag_;
  // The inputs that were blamed for this output's fault work after all.
  for (const SwitchPort other : refused_) {
    if (port.receives && !other.receives && ports_[other.tor].refused_with == port.tor)
      ports_[other.tor].refused_until = now;
  }
  refused_.push_back(port);
  failures_changed_ = true;
}

}  // namespace heliostat
