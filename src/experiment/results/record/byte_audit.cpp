// Closes the books: checks every process and link, and charges to dead processes what died with them.
#include "experiment/results/record/byte_accounts.h"

namespace heliostat {

class ByteAccounts::Auditor {
 public:
  Auditor(const ByteAccounts& books, const std::set<NodeId>& gone, std::span<const FeederTotals> feeders)
      : books_(books),
        gone_(gone),
        feeders_(feeders),
        unacknowledged_room_(books.site_.layout.hosts, kUnlimited) {}

  ByteAudit run() && {
    for (const auto& [process, account] : books_.accounts_) enter_process(process, account);
    for (const auto& [ends, link] : books_.links()) enter_link(ends.first, ends.second, link);
    leave_out_earlier_losses();
    for (const HostId host : id_range<HostId>(0, feeders_.size())) enter_feeder(host, feeders_[host.value]);
    for (auto& [process, balance] : balances_) cover_deficit(process, balance);
    for (const auto& [process, balance] : balances_) charge(process, balance);
    for (const HostId host : id_range<HostId>(0, feeders_.size()))
      audit_.refused += std::max(unacknowledged_room_[host], Bytes());

    const ByteTotals& totals = audit_.totals;
    const Bytes missing = totals.accepted + audit_.queued_at_start - totals.all_delivered() -
                          totals.all_dropped() - audit_.queued;
    if (missing != Bytes())
      object("accepted bytes exceed those delivered, dropped or queued by {}", missing.value);
    return std::move(audit_);
  }

 private:
  static constexpr Bytes kUnlimited{std::numeric_limits<std::int64_t>::max()};

  // What is known of a process that is no longer running.
  struct Balance {
    Bytes remainder;        // In, less out.
    Bytes accepted_unseen;  // After its last snapshot.
    Bytes on_links;  // Sent to or by it in good time, and not seen to arrive by the snapshots of both ends.
  };

  template <class... Args>
  void object(fmt::format_string<Args...> format, Args&&... args) {
    audit_.discrepancies.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  [[nodiscard]] bool running(ProcessId process) const { return books_.running(process, gone_); }

  // A process that died before it was ever polled has an empty one.
  [[nodiscard]] const Account& account_of(ProcessId process) const {
    static const Account empty;
    const auto found = books_.accounts_.find(process);
    return found == books_.accounts_.end() ? empty : found->second;
  }

  void enter_process(ProcessId process, const Account& account) {
    if (account.imbalance != Bytes()) {
      object("{} took in {} bytes more than it sent, delivered, dropped or holds", process.node.name(),
             account.imbalance.value);
    }
    audit_.totals.add_growth(account.first.ledger, account.last.ledger);
    audit_.queued_at_start += account.first.held;
    if (running(process)) {
      audit_.queued += account.last.held;
      return;
    }
    ByteTotals own;
    own.add_growth(account.first.ledger, account.last.ledger);
    balances_[process].remainder +=
        account.first.held + own.accepted - own.all_delivered() - own.all_dropped();
  }

  void enter_live_link(ProcessId from, ProcessId to, const Link& link) {
    const Bytes on_link = link.sent - link.received;
    const Bytes at_start = on_link - (link.sent_in_run - link.received_in_run);
    (at_start > Bytes() && books_.broken(from, to, &Account::first) ? lost_earlier_
                                                                    : audit_.queued_at_start) += at_start;
    if (on_link > Bytes() && books_.broken(from, to, &Account::last)) {
      audit_.totals.dropped[DropCause::kLinkLost] += on_link;
      return;
    }
    if (on_link != Bytes())
      object("{} sent {} bytes more than {} received", from.node.name(), on_link.value, to.node.name());
    audit_.queued += on_link;
  }

  // An earlier run has counted what a broken link held at the start. It is still there, or its receiver has
  // counted it as lost, or it was only late.
  void leave_out_earlier_losses() {
    Bytes& lost = audit_.totals.dropped[DropCause::kLinkLost];
    const Bytes counted_again = std::min(lost, lost_earlier_);
    lost -= counted_again;
    audit_.queued_at_start += lost_earlier_ - counted_again;
  }

  // The end that still runs has the last word on what crossed a link.
  void enter_link(ProcessId from, ProcessId to, const Link& link) {
    if (running(from) && running(to)) return enter_live_link(from, to, link);
    const Bytes crossed = running(from) ? link.sent_in_run
                          : running(to) ? link.received_in_run
                                        : std::max(link.sent_in_run, link.received_in_run);
    if (crossed < link.received_in_run)
      object("{} received more than {} sent", to.node.name(), from.node.name());
    if (!running(from)) balances_[from].remainder -= crossed;
    if (!running(to)) balances_[to].remainder += crossed;
    const Bytes unseen = link.sent_in_run - link.received_in_run - books_.sent_late(from, to, link);
    balances_[running(to) ? from : to].on_links += std::max(unseen, Bytes());
  }

  // A host may have accepted more than its feeder knows of, but only bytes that the feeder counts as refused.
  void enter_feeder(HostId host, const FeederTotals& feeder) {
    std::map<Incarnation, Bytes> excess;  // Of the ledger over the acknowledgements.
    for (auto at = books_.accounts_.lower_bound({node_of(host), Incarnation()});
         at != books_.accounts_.end() && at->first.node == node_of(host); ++at) {
      excess[at->first.incarnation] = at->second.last.ledger.accepted - at->second.first.ledger.accepted;
    }
    for (const auto& [by, bytes] : feeder.accepted) excess[by] -= bytes;

    Bytes& room = unacknowledged_room_[host] = feeder.refused;
    for (const auto& [incarnation, bytes] : excess) {
      const ProcessId process{node_of(host), incarnation};
      if (bytes >= Bytes()) {
        room -= bytes;
      } else if (running(process)) {
        object("{} acknowledged {} bytes that are not in its ledger", process.node.name(), -bytes.value);
      } else {
        accept_unseen(balances_[process], Bytes() - bytes);
      }
    }
    if (room < Bytes())
      object("{} counts {} bytes that were never offered to it", node_of(host).name(), -room.value);
  }

  void accept_unseen(Balance& balance, Bytes bytes) {
    balance.remainder += bytes;
    balance.accepted_unseen += bytes;
    audit_.totals.accepted += bytes;
  }

  // More came out of a dead process than is known to have gone in. Either another dead process sent it the
  // bytes after both were last polled, or a host accepted them and died before its acknowledgement got out.
  void cover_deficit(ProcessId process, Balance& balance) {
    const auto share_of = [&](Bytes available) {
      return std::max(Bytes(), std::min(available, Bytes() - balance.remainder));
    };
    const bool fed_by_the_dead = std::ranges::any_of(
        balances_ | std::views::keys, [&](ProcessId other) { return other.node.role != process.node.role; });
    for (auto& [other_process, other] : balances_) {
      if (!fed_by_the_dead) break;
      const Bytes moved = share_of(other.remainder);
      other.remainder -= moved;
      balance.remainder += moved;
    }
    for (auto& [other_process, other] : balances_) {
      if (other_process.node.role != Role::kTor || (other_process != process && !fed_by_the_dead)) continue;
      Bytes& room = unacknowledged_room_[HostId(other_process.node.index)];
      const Bytes unacknowledged = share_of(room);
      room -= unacknowledged;
      accept_unseen(balance, unacknowledged);
    }
  }

  void charge(ProcessId process, const Balance& balance) {
    const std::string name = process.node.name();
    if (balance.remainder < Bytes())
      object("{} gave out {} bytes that it never took in", name, -balance.remainder.value);
    if (balance.remainder <= Bytes()) return;
    const Bytes bound = most_lost(process, balance) + balance.accepted_unseen;
    if (balance.remainder > bound) {
      object("{} bytes vanished with {}, which could have had only {}", balance.remainder.value, name,
             bound.value);
    }
    const bool is_host = process.node.role == Role::kTor;
    audit_.totals.dropped[is_host ? DropCause::kTorDown : DropCause::kSwitchDown] += balance.remainder;
    audit_.losses.push_back({process, balance.remainder, bound});
  }

  // What it last held, and what was on its links until every peer must have given up on it. That cannot be
  // more than all its ports could take.
  [[nodiscard]] Bytes most_lost(ProcessId process, const Balance& balance) const {
    const Fabric& fabric = books_.site_.fabric;
    const Account& account = account_of(process);
    const Duration window =
        account.unobserved.value_or(0s) + fabric.control.lease + fabric.control.quiet_after;
    return account.last.held + std::min(balance.on_links, books_.site_.speed_of(process.node) * window);
  }

  const ByteAccounts& books_;
  const std::set<NodeId>& gone_;
  std::span<const FeederTotals> feeders_;
  IdVector<HostId, Bytes> unacknowledged_room_;
  std::map<ProcessId, Balance> balances_;
  Bytes lost_earlier_;
  ByteAudit audit_;
};

ByteAudit ByteAccounts::audit(const std::set<NodeId>& gone, std::span<const FeederTotals> feeders) const {
  return Auditor(*this, gone, feeders).run();
}

}  // namespace heliostat
