#include "emulation/links/frame_links.h"

#include <algorithm>

#include "protocol/pair_book.h"

namespace heliostat {
namespace {

// Older incarnations are merged into one account, with incarnation 0.
constexpr std::size_t kIncarnationsKept = 16;
// ClockOffset needs a few messages in each of its windows.
constexpr Duration kLongestBetweenFrames = 4s;

}  // namespace

FrameLinks::FrameLinks(const Site& site, Role peer_role, Incarnation boot, Ledger& ledger)
    : pairs_(site.pairs),
      control_(site.fabric.control),
      peer_role_(peer_role),
      boot_(boot),
      ledger_(ledger),
      links_(calls() ? site.fabric.switch_count() : site.layout.hosts),
      to_send_(links_.size()),
      relay_(calls(), links_.size()) {}

FrameLinks::Account& FrameLinks::account(Peer peer, Incarnation incarnation) {
  std::vector<Account>& accounts = links_[peer].accounts;
  const auto known =
      std::ranges::find(accounts.rbegin(), accounts.rend(), incarnation, &PeerBytes::incarnation);
  if (known != accounts.rend()) return *known;
  if (accounts.size() == kIncarnationsKept) {
    accounts[0].incarnation = Incarnation();
    accounts[0].sent += accounts[1].sent - ByteCounter();
    accounts[0].received += accounts[1].received - ByteCounter();
    accounts.erase(accounts.begin() + 1);
  }
  return accounts.emplace_back(PeerBytes{{peer_role_, peer.value}, incarnation});
}

bool FrameLinks::admit(Time now, Peer peer, Frames& frames) {
  if (frames.sequence <= account(peer, frames.sender).last_sequence) return false;
  if (links_[peer].living != frames.sender) close(peer);
  Account& sender = account(peer, frames.sender);
  if (frames.receiver == boot_) {
    const Bytes lost = frames.bytes_before - sender.received;
    if (lost < Bytes()) return false;
    ledger_.dropped[DropCause::kLinkLost] += lost;
    written_off_by_peers_ += std::clamp(frames.written_off - sender.received, Bytes(), lost);
    sender.received += lost;
    sender.received += frames.traffic.bytes();
    sender.settled += std::clamp(frames.passed_on - sender.settled, Bytes(), sender.sent - sender.settled);
    if (calls()) {
      sender.passed_on = sender.received;
    } else if (sender.received != sender.passed_on) {
      arrivals_.push_back({now, peer, frames.sender, sender.received});
    }
  } else {
    frames.traffic = {};
    answer(peer);
  }
  if (!is_open(peer)) links_[peer].unsettled_at = now;
  note_heard(now, peer);
  note_acknowledgements(peer, frames);
  if (std::exchange(sender.last_sequence, frames.sequence) + 1 != frames.sequence) ++links_[peer].gaps;
  links_[peer].peer = links_[peer].living = frames.sender;
  return true;
}

bool FrameLinks::admit_beat(Time now, Peer peer) {
  if (!is_open(peer)) {
    answer(peer);
    return false;
  }
  note_heard(now, peer);
  return true;
}

void FrameLinks::answer(Peer peer) {
  links_[peer].owes_answer = true;
  to_send_.add(peer);
}

void FrameLinks::note_heard(Time now, Peer peer) {
  if (is_quiet(now, peer)) answer(peer);  // The peer waits to learn that it is heard.
  links_[peer].heard_at = now;
  links_[peer].excused.reset();
}

void FrameLinks::note_acknowledgements(Peer peer, const Frames& frames) {
  Link& link = links_[peer];
  const bool for_this_boot = frames.receiver == boot_;
  link.acknowledged = for_this_boot ? frames.heard : 0;
  link.owes_answer |= frames.asks_answer;
  if (!calls()) {
    link.quiet_version = for_this_boot ? frames.quiet_version : 0;
    return;
  }
  if (!frames.omits_quiet_hosts) link.quiet_version = frames.quiet_version;
  link.lacks_quiet_hosts = link.quiet_version != frames.quiet_version;
}

// A host that is sent nothing else hears of it soon, or it would write off a heartbeat's worth too much.
void FrameLinks::pass_on(Time until) {
  for (; !arrivals_.empty() && arrivals_.front().at <= until; arrivals_.pop_front()) {
    const Arrival& arrival = arrivals_.front();
    const Link& link = links_[arrival.peer];
    account(arrival.peer, arrival.incarnation).passed_on = arrival.received;
    if (link.sent_at <= arrival.at && link.peer == arrival.incarnation) to_send_.add(arrival.peer);
  }
}

void FrameLinks::close(Peer peer) {
  if (const Incarnation boot = std::exchange(links_[peer].living, {}); boot != Incarnation()) {
    Account& dead = account(peer, boot);
    written_off_ += dead.sent - dead.settled;
    dead.settled = dead.written_off = dead.sent;
  }
  stop_using(peer);
}

void FrameLinks::stop_using(Peer peer) {
  relay_.forget(peer.value);
  links_[peer].peer = Incarnation();
  links_[peer].heard_at = kLongAgo;
  links_[peer].quiet_version = 0;
}

void FrameLinks::sweep(Time now, Peer peer) {
  const Link& link = links_[peer];
  if (now >= link.heard_at + control_.lease) stop_using(peer);
  if (heartbeat_is_due(now, peer)) to_send_.add(peer);
}

// Links at rest beat at the same sweeps, so that their beats travel together.
bool FrameLinks::heartbeat_is_due(Time now, Peer peer) const {
  const Link& link = links_[peer];
  if (!is_open(peer)) return calls() && now >= link.sent_at + sweep_period();
  if (link.sent_at > link.told_at) return now >= next_multiple(link.sent_at, 2 * sweep_period());
  return now > link.sent_at + sweep_period();
}

// Only Frames show the peer our clock and our boot. A closed link sends them often enough that no spine takes
// its beats for those of an earlier boot for long. An open one sends them ever more seldom, since the first
// readings of a clock, at a start or after a stall, are the least exact.
bool FrameLinks::refresh_is_due(Time now, Peer peer) const {
  const Link& link = links_[peer];
  if (!is_open(peer)) return now >= link.told_at + control_.quiet_after;
  const Duration settled_for = link.told_at - std::min(link.told_at, link.unsettled_at);
  return now >= link.told_at + std::min(settled_for, kLongestBetweenFrames);
}

Duration FrameLinks::excuse_stall(Time now, Time due) {
  if (due == kLongAgo || now < due + sweep_period()) return {};
  for (Link& link : links_) {
    const Duration counted = link.excused ? std::min(now - due, control_.heartbeat()) : 0s;
    const Duration excused = link.excused.emplace(now - due - counted);
    if (link.heard_at != kLongAgo) link.heard_at = std::min(now, link.heard_at + excused);
    if (now - due >= control_.quiet_after) link.unsettled_at = now;
  }
  return now - due;
}

void FrameLinks::set_leaving(DrainSet leaving) {
  if (leaving == leaving_) return;
  leaving_ = std::move(leaving);
  for (const Peer peer : links_.ids()) {
    if (is_open(peer)) to_send_.add(peer);
  }
}

void FrameLinks::drop_pending(Time now, Link& link) {
  if (pairs_ != nullptr && !calls()) {
    for (const SpreadFrame& frame : link.pending.spread_frames)
      pairs_->lost(kAllTors, std::nullopt, frame.bytes, now, now);
  }
  const DropCause cause = calls() ? DropCause::kLeaseExpired : DropCause::kTorDown;
  ledger_.dropped[cause] += std::exchange(link.pending, {}).bytes();
}

void FrameLinks::flush(Time now, const QuietHosts& quiet_hosts, std::span<const SpineId> silent_spines,
                       Outbox& out) {
  if (!to_send_.empty() && quiet_hosts != quiet_hosts_) {
    quiet_hosts_ = quiet_hosts;
    ++quiet_version_;
  }
  to_send_.drain([&](Peer peer) { send(now, peer, silent_spines, out); });
  recent_.note(now, shown());
}

void FrameLinks::send(Time now, Peer peer, std::span<const SpineId> silent_spines, Outbox& out) {
  Link& link = links_[peer];
  const NodeId to{peer_role_, peer.value};
  Account before;
  if (is_open(peer)) {
    Account& open = account(peer, link.peer);
    before = open;
    open.sent += link.pending.bytes();
  } else {
    drop_pending(now, link);
    if (!calls() && !link.owes_answer) return;
  }
  link.sent_at = now;

  Standing standing{.receiver = link.peer,
                    .unheard = is_quiet(now, peer),
                    .passed_on = before.passed_on,
                    .written_off = before.written_off,
                    .silent_spines = {silent_spines.begin(), silent_spines.end()},
                    .drain_news = relay_.news_for(peer.value),
                    .leaving = leaving_,
                    .quiet_version = calls() ? link.quiet_version : quiet_version_};
  const bool lists_quiet_hosts = standing.quiet_version != link.quiet_version;
  if (!link.pending.empty() || standing != link.told || lists_quiet_hosts || refresh_is_due(now, peer))
    link.last_news = link.last_sequence + 1;
  const bool awaits_answer = link.last_news > (is_open(peer) ? link.acknowledged : link.last_sequence);
  if (!std::exchange(link.owes_answer, false) && !awaits_answer) return out.send(to, LinkBeat{});

  out.send(to, Frames{.sender = boot_,
                      .receiver = standing.receiver,
                      .sequence = ++link.last_sequence,
                      .bytes_before = before.sent,
                      .traffic = std::exchange(link.pending, {}),
                      .quiet_hosts = lists_quiet_hosts ? quiet_hosts_.all : std::vector<HostId>(),
                      .unheard = standing.unheard,
                      .passed_on = standing.passed_on,
                      .written_off = standing.written_off,
                      .sent_at = now,
                      .silent_spines = standing.silent_spines,
                      .drain_news = standing.drain_news,
                      .leaving = standing.leaving,
                      .heard = before.last_sequence,
                      .asks_answer = awaits_answer,
                      .quiet_version = standing.quiet_version,
                      .omits_quiet_hosts = !lists_quiet_hosts,
                      .awaited_hosts = lists_quiet_hosts ? quiet_hosts_.awaited : std::vector<HostId>(),
                      .gaps = link.gaps});
  link.told = std::move(standing);
  link.told_at = now;
}

Ledger FrameLinks::shown() const {
  Ledger ledger = ledger_;
  ledger.dropped[peer_gone()].value += written_off_.value;
  ledger.dropped[DropCause::kLinkLost].value -= written_off_by_peers_.value;
  return ledger;
}

void FrameLinks::describe(Record& record) const {
  record.ledger = ledger_;
  record.shown_drops = shown().dropped;
  record.recent = recent_.growth(shown());
  for (const Link& link : links_)
    record.peers.insert(record.peers.end(), link.accounts.begin(), link.accounts.end());
}

void FrameLinks::measure(std::vector<Metric>& metrics) const {
  metrics.push_back(
      Metric::counter("accepted_bytes_total", "Bytes taken from servers", ledger_.accepted.value));
  for (const Path path : all_values<Path>()) {
    metrics.push_back(
        Metric::counter("delivered_bytes_total", "Bytes handed to servers", ledger_.delivered[path].value)
            .with("path", name_of(path)));
  }
  const Ledger ledger = shown();
  for (const DropCause cause : all_values<DropCause>()) {
    metrics.push_back(Metric::counter("dropped_bytes_total", "Bytes dropped", ledger.dropped[cause].value)
                          .with("cause", name_of(cause)));
  }
  metrics.push_back(Metric::counter("dark_link_packets_total",
                                    "Packets sent into a dark link; any breaks a promise",
                                    ledger_.dark_link_packets));
}

}  // namespace heliostat
