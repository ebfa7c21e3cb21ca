#include "drivers/gnmi/ocs_session.h"

#include <algorithm>
#include <set>
#include <utility>

namespace heliostat {
namespace {

constexpr int kSlacksPerDarkTime = 5;

}  // namespace

OcsSession::OcsSession(const SessionSettings& settings, const DeviceConfig& config, DeviceState state,
                       std::size_t first_set)
    : settings_(settings),
      state_(std::move(state)),
      ports_(state_.size()),
      sender_to_(state_.size(), kNoTor),
      fed_by_(state_.size()),
      outputs_(state_.size()),
      contents_(std::in_place),
      to_send_(state_.size()),
      held_(state_.size()),
      to_observe_(state_.size()),
      to_report_(state_.size()),
      clearing_(state_.size()),
      most_in_set_(std::min({state_.size(), settings.most_in_set, first_set})) {
  settings_.outputs_show_light |=
      std::ranges::count(state_, PortStatus::kTuned, &PortState::receive_status) > 0;
  for (const TorId src : ports_.ids()) {
    fed_by_[src] = config[src].fed_by;
    outputs_[src].blocked = config[src].output_blocked;
    const bool tuned = adopt(src, config);
    Port& port = ports_[src];
    if (!port.config.peer.none()) port.wanted = contents_->emplace_back(src, port.config.peer.tor, !tuned);
  }
}

bool OcsSession::adopt(TorId src, const DeviceConfig& config) {
  Port& port = ports_[src];
  port.config = {.peer = config[src].peer, .blocked = config[src].blocked, .path = config[src].path};
  port.shown = state_[src].peer == port.config.peer;
  const TorId dst = port.config.peer.tor;
  const bool says_tuned = state_[src].status == PortStatus::kTuned;
  const bool loops_back = dst == src && settings_.numbering.by_tor;
  const bool tuned = port.shown && says_tuned && port.open() && dst != kNoTor && !loops_back &&
                     output_lit(src) && !config[dst].output_blocked;
  if (port.open()) port.light = Light::kAsked;
  if (state_[src].status == PortStatus::kTuning) port.light = Light::kTuning;
  if (says_tuned) port.light = Light::kOn;
  if (tuned) port.progress = Progress::kTuned;
  if (tuned) port.config.blocked = false;
  if (dst != kNoTor) sender_to_[dst] = src;
  return tuned;
}

// An entry of `ports_` lies in two lines.
[[gnu::always_inline]] inline void OcsSession::prefetch(TorId src) const {
  prefetch_port(ports_, src);
  __builtin_prefetch(&ports_[src].leaving, 1);
  prefetch_port(state_, src);
}

Result<> OcsSession::take(Time now, const StateChanges& changes) {
  if (changes.all_gone) return failed("it has dropped the state of its ports");
  heard_at_ = now;
  // A device's tables fit in the cache, but another device has had it since.
  for (const auto& [port, status] : changes.statuses)
    port.receives ? prefetch_port(state_, port.tor) : prefetch(port.tor);
  for (const auto& [src, peer] : changes.peers) {
    const Port& port = ports_[src];
    if (port.shown && now >= port.rests_until && !peer.none() && peer != port.config.peer &&
        peer != state_[src].peer)
      return failed("it has moved {} unasked", settings_.numbering.describe({src}));
  }
  absorb(now, changes);
  end_refusals(now);
  held_.drain([&](TorId src) { to_send_.add(src); });
  // The state is current, so a move that is late is its own port's fault, and no sign that the device is
  // silent.
  const Time late_before = now - settings_.dark - settings_.queueing - move_pace_.limit(settings_.grace);
  while (changes.peers.empty() && changes.statuses.empty() && oldest(sent_unblocked_) <= late_before)
    sent_unblocked_.pop_front();
  give_up_on_overdue(now);
  return {};
}

void OcsSession::absorb(Time now, const StateChanges& changes) {
  for (const auto& [src, peer] : changes.peers) to_observe_.add(src);
  for (const auto& [port, status] : changes.statuses) {
    const PortStatus before = port.receives ? state_[port.tor].receive_status : state_[port.tor].status;
    if (is_broken(before) != is_broken(status)) failures_changed_ = true;
    port.receives ? observe_output(port.tor) : to_observe_.add(port.tor);
    if (port.receives && status == PortStatus::kTuned && !std::exchange(settings_.outputs_show_light, true)) {
      for (const TorId dst : outputs_.ids()) observe_output(dst);
    }
  }
  for (const auto& [dst, source] : changes.sources) observe_output(dst);
  update_state(state_, changes);
  to_observe_.drain([&](TorId src) { observe(now, src); });
}

void OcsSession::end_refusals(Time now) {
  const std::size_t ended = std::erase_if(refused_, [&](SwitchPort port) {
    Time& until = port.receives ? outputs_[port.tor].refused_until : ports_[port.tor].refused_until;
    if (now < until) return false;
    until = kLongAgo;
    if (!port.receives) to_send_.add(port.tor);
    return failures_changed_ = true;
  });
  if (ended > 0) held_.drain([&](TorId src) { to_send_.add(src); });
}

// An output's status may be left from its last circuit, which shows in the input that it names.
bool OcsSession::output_lit(TorId src) const {
  const TorId dst = ports_[src].config.peer.tor;
  if (dst == kNoTor) return false;
  const PortState& output = state_[dst];
  if (!settings_.outputs_show_light) return output.receive_status == PortStatus::kDark;
  return output.receive_status == PortStatus::kTuned && (output.source == kNoTor || output.source == src);
}

void OcsSession::observe_output(TorId dst) {
  if (sender_to_[dst] != kNoTor) to_observe_.add(sender_to_[dst]);
}

void OcsSession::observe(Time now, TorId src) {
  Port& port = ports_[src];
  const Peer& peer = state_[src].peer;
  const PortStatus status = state_[src].status;
  const bool was_unanswered = port.unanswered();
  const bool was_clearing = clearing(port);
  port.shown = port.shown || peer == port.config.peer;
  if (status == PortStatus::kTuned) {
    port.light = Light::kOn;
  } else if (status == PortStatus::kTuning && (port.light == Light::kAsked || port.light == Light::kTuning)) {
    port.light = Light::kTuning;
  } else if (is_broken(status) || port.light != Light::kAsked) {
    port.light = Light::kOff;
  }
  const bool input_tuned = port.light == Light::kOn && peer == port.config.peer;
  const bool tuned = input_tuned && output_lit(src);
  // Someone may have blocked the output, which the move that follows would have to undo.
  if (port.progress == Progress::kTuned && input_tuned && !tuned) check_port(now, src, false);
  // The other direction of a two-way link may be in use, so one that is lit already is not made again.
  const bool stays = settings_.two_way && port.progress == Progress::kQueued && !port.doubted &&
                     port.wanted.dst == port.config.peer.tor;
  if ((port.progress == Progress::kAwaited || stays) && tuned) report(src, Progress::kTuned);
  if (port.progress == Progress::kTuned ? !tuned
                                        : port.progress == Progress::kAwaited && port.light == Light::kOff)
    report(src, Progress::kIdle);
  if (was_clearing && !clearing(port) && port.wanted.dst == kNoTor) cleared_ = true;
  if (!was_unanswered && port.unanswered()) note_sent(now, src);
  if (was_unanswered && !port.unanswered() && port.config.blocked != true && port.sent_at != kLongAgo)
    move_pace_.learn(now - port.sent_at - settings_.dark, settings_.grace);
}

// Only news from the device gets here, so a subscription that has stalled times nothing out. Nor does the
// time count that the device spends on a Set, which has a limit of its own.
void OcsSession::give_up_on_overdue(Time now) {
  while (oldest(sent_) <= std::min(now, set_sent_at_) - settings_.patience) {
    const TorId src = sent_.front().second;
    Port& port = ports_[src];
    if (port.light == Light::kOn && port.shown && port.progress == Progress::kAwaited) {
      refuse(now, {port.config.peer.tor, true});
      check_port(now, src, false);
    } else if (port.light == Light::kOn) {
      port.sent_at = kLongAgo;
      refuse(now, {src, false});
      check_port(now, src, true);
    } else {
      port.shown = true;
      if (std::exchange(port.light, Light::kOff) != Light::kOff) port.doubted = !port.config.peer.none();
    }
    if (port.progress == Progress::kAwaited) report(src, Progress::kIdle);
  }
}

Time OcsSession::oldest(SentPorts& sent) const {
  for (; !sent.empty(); sent.pop_front()) {
    const auto [at, src] = sent.front();
    if (ports_[src].sent_at == at && ports_[src].unanswered()) return at;
  }
  return kNever;
}

void OcsSession::report(TorId src, Progress progress) {
  ports_[src].progress = progress;
  ports_[src].reportable = true;
  if (progress != Progress::kTuned) ports_[src].config.blocked.reset();  // Someone else may have set it.
  to_report_.add(src);
}

void OcsSession::queue(TorId src) {
  ports_[src].progress = Progress::kQueued;
  to_send_.add(src);
  clearing_.add(src);
}

// A port is opened for its newest setting only after the light of every earlier one has ended.
bool OcsSession::clearing(const Port& port) const {
  if (port.progress == Progress::kAwaited || port.progress == Progress::kTuned) return false;
  return port.light != Light::kOff || port.doubted || heard_at_ < port.rests_until;
}

void OcsSession::apply(std::span<const PortSetting> batch) {
  if (contents_) return;
  for (const PortSetting& setting : batch) prefetch(setting.src);
  for (const PortSetting& setting : batch) {
    if (Port& port = ports_[setting.src]; std::exchange(port.stays, false) &&
                                          port.progress == Progress::kTuned &&
                                          setting == PortSetting{setting.src, port.config.peer.tor}) {
      port.wanted = setting;
      report(setting.src, Progress::kTuned);
      continue;
    }
    ports_[setting.src].wanted =
        setting.blocked && !settings_.can_block ? PortSetting{setting.src, kNoTor} : setting;
    ports_[setting.src].reportable = false;
    ports_[setting.src].just_read = false;
    queue(setting.src);
    if (settings_.two_way) to_observe_.add(setting.src);
  }
}

Time OcsSession::poll(Time now, DeviceNews& news) {
  if (contents_) {
    news.contents = std::exchange(contents_, std::nullopt);
    for (PortSetting& held : *news.contents) held.blocked = ports_[held.src].progress != Progress::kTuned;
    for (const TorId src : ports_.ids()) {
      ports_[src].reportable = false;
      if (ports_[src].unanswered()) note_sent(now, src);
    }
  }
  to_observe_.drain([&](TorId src) { observe(now, src); });
  if (std::exchange(failures_changed_, false)) {
    news.failed.emplace();
    for (const TorId tor : state_.ids()) {
      if (is_broken(state_[tor].status) || ports_[tor].refused_until != kLongAgo)
        news.failed->push_back({tor, false});
      if (is_broken(state_[tor].receive_status) || outputs_[tor].refused_until != kLongAgo)
        news.failed->push_back({tor, true});
    }
    std::ranges::sort(*news.failed);
  }
  to_report_.drain([&](TorId src) {
    if (ports_[src].reportable) news.ports.push_back({src, ports_[src].progress == Progress::kTuned});
  });
  cleared_ = false;
  news.gathers = answers_once_moved_;
  news.clearing.clear();
  clearing_.keep_if([&](TorId src) {
    const bool stays = clearing(ports_[src]);
    if (stays) news.clearing.push_back(src);
    return stays;
  });
  return watch_pace(now, news);
}

// The device is silent if it is slow to answer a Set, or says nothing at all while a move is overdue.
Time OcsSession::watch_pace(Time now, DeviceNews& news) {
  const Time move_sent = oldest(sent_unblocked_);
  const Time move_due =
      move_sent == kNever
          ? kNever
          : std::max(move_sent + settings_.dark + settings_.queueing + sampling_lag_, heard_at_);
  Time next = set_sent_at_ == kNever ? set_due() : kNever;
  news.silent_since = kNever;
  // A device that takes one command at a time may answer only when its mirrors have turned.
  const Time answer_due = set_sent_at_ == kNever ? kNever : set_sent_at_ + settings_.queueing;
  for (const auto& [since, pace] : {std::pair{answer_due, set_pace_}, {move_due, move_pace_}}) {
    if (since == kNever) continue;
    const Time late_at = since + pace.limit(settings_.grace);
    if (now >= late_at) news.silent_since = std::min(news.silent_since, since);
    if (now < late_at) next = std::min(next, late_at);
  }
  said_silent_ = news.silent_since != kNever;
  return next;
}

Time OcsSession::poll_by(Time now) const {
  return set_sent_at_ == kNever ? set_due() : now + (2 * settings_.grace) + settings_.dark;
}

// A Set costs both ends far more than an entry does. So what no light waits for, a disconnection or the
// opening of a mirror that is still turning, waits a little for the next move.
Time OcsSession::set_wanted_at() const {
  if (to_send_.empty()) return kNever;
  const Duration slack = settings_.dark / kSlacksPerDarkTime;
  Time due = last_set_at_ + slack;
  for (const TorId src : to_send_.ids()) {
    const Port& port = ports_[src];
    if (port.progress != Progress::kQueued || port.wanted.dst == kNoTor) continue;
    if (port.wanted.dst != port.config.peer.tor) return kLongAgo;
    due = std::min(due, port.sent_at + settings_.dark - (2 * slack));
  }
  return due;
}

void OcsSession::set_done(Time now) {
  const Duration taken = now - std::exchange(set_sent_at_, kNever);
  set_pace_.learn(taken, settings_.grace);
  for (const auto& [src, before] : before_set_) {
    const TorId dst = ports_[src].config.peer.tor;
    if (dst != kNoTor) fed_by_[dst].clear();
    if (dst != kNoTor && dst != before.config.peer.tor) {
      answers_once_moved_ = taken >= settings_.shortest_move;
      outputs_[dst].blocked = false;
      blame_.connected(src, dst);
    }
    ports_[src].alone = false;
  }
  if (!before_set_.empty()) most_in_set_ = std::min({2 * most_in_set_, ports_.size(), settings_.most_in_set});
  before_set_.clear();
}

void OcsSession::choose_senders(Time now) {
  before_set_.clear();
  std::vector<TorId> later;
  std::set<TorId> mates;
  bool full = false;
  for (const TorId src : to_send_.ids()) prefetch(src);
  to_send_.drain([&](TorId src) {
    if (settings_.two_way && (ports_[src].progress != Progress::kQueued || mates.contains(src))) return;
    if (full || (ports_[src].alone && !before_set_.empty())) return later.push_back(src);
    const std::optional<TorId> mate = mate_of(src);
    if (!mate || !admit(now, src, *mate)) return held_.add(src);
    before_set_.emplace_back(src, ports_[src]);
    if (*mate != kNoTor) {
      mates.insert({src, *mate});
      ports_[*mate].progress = Progress::kQueued;
      clearing_.add(*mate);
      before_set_.emplace_back(*mate, ports_[*mate]);
    }
    full = ports_[src].alone || before_set_.size() >= most_in_set_;
  });
  for (const TorId src : later) to_send_.add(src);
}

ConfigChanges OcsSession::next_set(Time now) {
  ConfigChanges changes;
  while (changes.empty() && !to_send_.empty()) {
    choose_senders(now);
    changes.disconnect.reserve(before_set_.size());
    changes.block.reserve(before_set_.size());
    changes.connect.reserve(before_set_.size());
    for (const auto& [src, before] : before_set_) clear_port(now, src, changes);
    for (const auto& [src, before] : before_set_) set_port(now, src, changes);
    std::erase_if(before_set_,
                  [&](const auto& entry) { return ports_[entry.first].config == entry.second.config; });
  }
  if (!changes.disconnect.empty() || !changes.evict.empty())
    held_.drain([&](TorId src) { to_send_.add(src); });
  return changes;
}

// A direction that has been reported lit may carry traffic until it is given another setting.
std::optional<TorId> OcsSession::mate_of(TorId src) const {
  const Port& port = ports_[src];
  if (!settings_.two_way) return kNoTor;
  if (port.config.peer.none()) {
    const TorId dst = port.wanted.dst;
    return dst == kNoTor || (may_join(src, dst) && may_join(dst, src)) ? std::optional(dst) : std::nullopt;
  }
  const TorId peer = port.config.peer.tor;
  if (peer == kNoTor || peer == src || ports_[peer].config.peer.tor != src) return kNoTor;
  const bool may_part =
      port.may_change() && ports_[peer].may_change() && ports_[peer].progress != Progress::kTuned;
  return may_part ? std::optional(peer) : std::nullopt;
}

bool OcsSession::may_join(TorId src, TorId dst) const {
  const Port& port = ports_[src];
  return port.progress == Progress::kQueued && port.wanted.dst == dst && port.config.peer.none() &&
         port.shown && !clearing(port) && sender_to_[dst] == kNoTor &&
         outputs_[dst].refused_until == kLongAgo;
}

// The reading that makes one port's name for a cross-connect current does the same for its mate.
bool OcsSession::admit(Time now, TorId src, TorId mate) {
  if (mate != kNoTor && (ports_[mate].awaits_reading || ports_[mate].refused_until != kLongAgo)) return false;
  Port& port = ports_[src];
  const bool just_read = std::exchange(port.just_read, false);
  if (port.awaits_reading || port.refused_until != kLongAgo) return false;
  const TorId dst = port.wanted.dst;
  const bool evicts = !port.config.path.empty() || (dst != kNoTor && !fed_by_[dst].empty());
  if (!evicts || just_read || port.progress != Progress::kQueued) return true;
  if (port.shown) check_port(now, src, false);
  return false;
}

void OcsSession::clear_port(Time now, TorId src, ConfigChanges& changes) {
  Port& port = ports_[src];
  if (port.progress != Progress::kQueued || port.config.peer.none() || !port.may_change()) return;
  const auto [_, dst, blocked] = port.wanted;
  if (!port.doubted && dst != kNoTor && dst == port.config.peer.tor && port.config.blocked == !blocked)
    return;
  if (port.config.path.empty()) {
    changes.disconnect.emplace_back(src, port.config.peer);
  } else {
    changes.evict.emplace_back(port.config.path.view());
  }
  port.leaving = port.config.peer.tor;
  note_disconnected(now, src);
}

void OcsSession::note_disconnected(Time now, TorId src) {
  Port& port = ports_[src];
  if (std::exchange(port.doubted, false)) port.rests_until = rests_until_ = now + settings_.patience;
  port.shown = state_[src].peer.none();  // A device that has lost the circuit has no more to say.
  if (port.config.peer.tor != kNoTor) sender_to_[port.config.peer.tor] = kNoTor;
  port.config.peer = {};
  port.config.path.clear();
  note_sent(now, src);
}

// While its last light may still show, a port turns to its new peer blocked. So the wait costs no time.
void OcsSession::set_port(Time now, TorId src, ConfigChanges& changes) {
  Port& port = ports_[src];
  if (port.progress != Progress::kQueued) return;
  const TorId dst = port.wanted.dst;
  const TorId left = std::exchange(port.leaving, kAllTors);
  const bool connects = port.config.peer.none();
  if (dst == kNoTor && connects) {
    port.progress = Progress::kIdle;
    return;
  }
  const bool blocked = port.wanted.blocked || port.light != Light::kOff;
  // A device takes a transaction that deletes and adds the same connection for no change.
  const bool ready = connects
                         ? (port.shown || left != kAllTors) && left != dst && sender_to_[dst] == kNoTor &&
                               outputs_[dst].refused_until == kLongAgo
                         : dst != kNoTor && port.config.peer.tor == dst && port.config.blocked == !blocked &&
                               blocked == port.wanted.blocked && (port.may_change() || !blocked);
  const bool rests = port.doubted || heard_at_ < port.rests_until;
  const bool has_just_parted = settings_.two_way && left != kAllTors;  // Its next mate is not in this Set.
  if (!ready || rests || has_just_parted || (blocked && !settings_.can_block)) return held_.add(src);

  if (std::exchange(port.config.blocked, blocked) != blocked && settings_.can_block)
    changes.block.emplace_back(src, blocked);
  if (connects) {
    if (!fed_by_[dst].empty()) changes.evict.emplace_back(fed_by_[dst].view());
    if (outputs_[dst].blocked) changes.open_outputs.push_back(dst);
    changes.connect.emplace_back(src, dst);
    port.config.peer = {dst};
    port.shown = false;
    sender_to_[dst] = src;
  }
  note_sent(now, src);
  if (blocked != port.wanted.blocked) return held_.add(src);
  port.progress = blocked ? Progress::kIdle : Progress::kAwaited;
  if (!blocked) port.light = Light::kAsked;
}

void OcsSession::note_sent(Time now, TorId src) {
  ports_[src].sent_at = now;
  sent_.emplace_back(now, src);
  // A port that is known to be at fault says nothing of the device's pace.
  if (!ports_[src].wanted.blocked && ports_[src].refused_until == kLongAgo)
    sent_unblocked_.emplace_back(now, src);
}

}  // namespace heliostat
