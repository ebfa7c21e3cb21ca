#include "experiment/results/record/byte_accounts.h"

#include "protocol/frame_batcher.h"

namespace heliostat {
namespace {

// What went in, less what is known to have come out or to be held. Sums wrap, as the counters do.
Bytes imbalance_of(const Record& record) {
  ByteCounter in = record.ledger.accepted;
  ByteCounter out;
  out += record.held;
  for (const ByteCounter delivered : record.ledger.delivered.items) out.value += delivered.value;
  for (const ByteCounter dropped : record.ledger.dropped.items) out.value += dropped.value;
  for (const PeerBytes& peer : record.peers) {
    in.value += peer.received.value;
    out.value += peer.sent.value;
  }
  return in - out;
}

// A node lumps the oldest incarnations of a peer together as incarnation 0. This parts those seen `before`.
std::vector<PeerBytes> unmerged(std::vector<PeerBytes> peers, const std::vector<PeerBytes>& before) {
  if (std::ranges::count(peers, Incarnation(), &PeerBytes::incarnation) == 0) return peers;
  std::map<ProcessId, std::size_t> listed;
  for (std::size_t i = 0; i < peers.size(); ++i) listed[{peers[i].peer, peers[i].incarnation}] = i;
  for (const PeerBytes& old : before) {
    const auto lump = listed.find({old.peer, Incarnation()});
    if (lump == listed.end() || listed.contains({old.peer, old.incarnation})) continue;
    peers[lump->second].sent.value -= old.sent.value;
    peers[lump->second].received.value -= old.received.value;
    peers.push_back(old);
  }
  return peers;
}

// How long a peer may go on sending to a silent process. Hosts avoid a switch once it is quiet, and may take
// as long again to notice, if they were stalled. Circuits to a host carry on until its lease has ended.
Duration longest_persistence(const Site& site, Role silent) {
  const ControlSettings& control = site.fabric.control;
  const Duration to_notice = 2 * (control.quiet_after + message_period(site, SpineKind::kRotor));
  return silent == Role::kTor ? to_notice + control.lease_at_switch() : to_notice;
}

}  // namespace

void ByteAccounts::take(NodeId node, const Record& record, bool is_baseline) {
  latest_[node] = record.incarnation;
  Account& account = accounts_[{node, record.incarnation}];
  account.last = {record.ledger, record.held, unmerged(record.peers, account.last.peers)};
  if (record.host) account.last.unusable_spines = record.host->unusable_spines;
  account.unobserved.reset();
  if (is_baseline) account.first = account.last;
  if (account.imbalance == Bytes()) account.imbalance = imbalance_of(record);
  silent_.erase({node, record.incarnation});
  watch_sends_to_silent({node, record.incarnation}, record.as_of, account.last.peers);
}

void ByteAccounts::watch_sends_to_silent(ProcessId sender, Time now, std::span<const PeerBytes> peers) {
  for (const PeerBytes& peer : peers) {
    const auto silent = silent_.find({peer.peer, peer.incarnation});
    if (silent == silent_.end()) continue;
    const Persistence fresh{now, peer.received};
    Persistence& link = silent->second.try_emplace(sender, fresh).first->second;
    // It has heard from the peer, which was still running, or woke, out of our reach.
    if (peer.received != link.received || (link.gave_up && peer.sent != link.sent)) link = fresh;
    link.gave_up = link.sent_in_time && peer.sent == link.sent;
    link.sent = peer.sent;
    // A longer gap may be a stall, in which the sender could notice nothing.
    link.waited += std::min(now - std::exchange(link.polled_at, now), site_.fabric.control.quiet_after / 2);
    if (!link.sent_in_time && link.waited >= longest_persistence(site_, peer.peer.role))
      link.sent_in_time = peer.sent;
  }
}

Bytes ByteAccounts::sent_late(ProcessId from, ProcessId to, const Link& link) const {
  const auto silent = silent_.find(to);
  if (silent == silent_.end()) return {};
  const auto sender = silent->second.find(from);
  return sender == silent->second.end() ? Bytes()
                                        : link.sent - sender->second.sent_in_time.value_or(link.sent);
}

void ByteAccounts::note_unanswered(NodeId node, Duration span) {
  const auto latest = latest_.find(node);
  if (latest == latest_.end()) return;
  std::optional<Duration>& unobserved = accounts_[{node, latest->second}].unobserved;
  unobserved = unobserved.value_or(span);
  silent_.try_emplace({node, latest->second});
}

bool ByteAccounts::running(ProcessId process, const std::set<NodeId>& gone) const {
  const auto latest = latest_.find(process.node);
  return latest != latest_.end() && latest->second == process.incarnation && !gone.contains(process.node);
}

ByteAccounts::Links ByteAccounts::links() const {
  Links links;
  const auto enter = [&](ProcessId process, const PeerBytes& peer, bool is_first) {
    Link& out = links[{process, {peer.peer, peer.incarnation}}];
    Link& in = links[{{peer.peer, peer.incarnation}, process}];
    out.sent_in_run = is_first ? Bytes() : peer.sent - out.sent;
    out.sent = peer.sent;
    in.received_in_run = is_first ? Bytes() : peer.received - in.received;
    in.received = peer.received;
  };
  for (const auto& [process, account] : accounts_) {
    for (const PeerBytes& peer : account.first.peers) enter(process, peer, true);
    for (const PeerBytes& peer : account.last.peers) enter(process, peer, false);
  }
  return links;
}

bool ByteAccounts::broken(ProcessId from, ProcessId to, Snapshot Account::* when) const {
  const auto [host, spine] = from.node.role == Role::kTor ? std::pair(from, to) : std::pair(to, from);
  const auto account = accounts_.find(host);
  return account != accounts_.end() &&
         std::ranges::count((account->second.*when).unusable_spines, SpineId(spine.node.index)) > 0;
}

ByteCounter ByteAccounts::passed_on() const {
  ByteCounter all;
  for (const auto& [process, account] : accounts_) {
    for (const PeerBytes& peer : account.last.peers) all.value += peer.sent.value;
  }
  return all;
}

bool ByteAccounts::drained(const std::set<NodeId>& gone) const {
  const auto holds_bytes = [&](const auto& entry) {
    return entry.second.last.held != Bytes() && running(entry.first, gone);
  };
  const auto carries_bytes = [&](const auto& entry) {
    const auto& [ends, link] = entry;
    return link.sent != link.received && running(ends.first, gone) && running(ends.second, gone) &&
           !broken(ends.first, ends.second, &Account::last);
  };
  return std::ranges::none_of(accounts_, holds_bytes) && std::ranges::none_of(links(), carries_bytes);
}

}  // namespace heliostat
