// The books on promise 5.
#pragma once

#include <map>
#include <set>
#include <span>

#include "emulation/feeders/feeder.h"
#include "experiment/results/record/byte_totals.h"

namespace heliostat {

// One boot of a node.
struct ProcessId {
  NodeId node;
  Incarnation incarnation;

  friend auto operator<=>(const ProcessId&, const ProcessId&) = default;
};

struct ByteAudit {
  // Bytes that went into a process which then died or fell silent, and are not known to have come out.
  struct Loss {
    ProcessId process;
    Bytes bytes;
    Bytes bound;  // The most that it could have held or been sent.
  };

  ByteTotals totals;  // The losses are among its drops.
  Bytes queued_at_start;
  Bytes queued;  // In running processes, or between them.
  Bytes
      refused;  // What the feeders were never told that a host took, less what its ledger shows that it did.
  std::vector<Loss> losses;
  std::vector<std::string> discrepancies;  // Any of these breaks the promise.
};

// Keeps the first and last snapshot of every process that handles traffic, and checks them against
// themselves, each other, and what the feeders were told.
class ByteAccounts {
 public:
  // The site outlives the accounts.
  explicit ByteAccounts(const Site& site) : site_(site) {}

  // If `is_baseline`, only what the process counts from here on belongs to the run.
  void take(NodeId node, const Record& record, bool is_baseline);
  // The process has not answered a poll sent `span` after its last snapshot, and perhaps never will.
  void note_unanswered(NodeId node, Duration span);

  // All that processes have sent each other. It changes whenever a byte makes a hop.
  [[nodiscard]] ByteCounter passed_on() const;

  // In what follows, `gone` names the nodes whose latest process is dead or out of reach.

  // Whether no running process holds a byte, and none is on its way between two. Those on a broken link are
  // lost, though the receiver can count them only once it is mended.
  [[nodiscard]] bool drained(const std::set<NodeId>& gone) const;
  // `feeders` has an entry for each host, or is empty.
  [[nodiscard]] ByteAudit audit(const std::set<NodeId>& gone, std::span<const FeederTotals> feeders) const;

 private:
  struct Snapshot {
    Ledger ledger;
    Bytes held;
    std::vector<PeerBytes> peers;
    std::vector<SpineId> unusable_spines;  // To a host.
  };
  struct Account {
    Snapshot first;
    Snapshot last;
    std::optional<Duration> unobserved;  // How long it may have run on after `last`.
    Bytes imbalance;                     // The first that any snapshot showed.
  };
  // One direction between two processes, as each end last told it.
  struct Link {
    ByteCounter sent;
    ByteCounter received;
    Bytes sent_in_run;
    Bytes received_in_run;
  };
  using Links = std::map<std::pair<ProcessId, ProcessId>, Link>;
  // What one process has sent to another since that one stopped answering.
  struct Persistence {
    Time polled_at;
    ByteCounter received;
    Duration waited{};
    std::optional<ByteCounter> sent_in_time;  // Set once it should have given up.
    ByteCounter sent;
    bool gave_up = false;  // It has since sent nothing from one poll to the next.
  };
  class Auditor;

  void watch_sends_to_silent(ProcessId sender, Time now, std::span<const PeerBytes> peers);
  // What `from` sent after it should have given up on `to`.
  [[nodiscard]] Bytes sent_late(ProcessId from, ProcessId to, const Link& link) const;

  [[nodiscard]] bool running(ProcessId process, const std::set<NodeId>& gone) const;
  [[nodiscard]] Links links() const;
  // Whether the host at one end could not use the switch at the other, in that snapshot.
  [[nodiscard]] bool broken(ProcessId from, ProcessId to, Snapshot Account::* when) const;

  const Site& site_;
  std::map<ProcessId, Account> accounts_;
  std::map<NodeId, Incarnation> latest_;
  std::map<ProcessId, std::map<ProcessId, Persistence>> silent_;  // Then by sender.
};

}  // namespace heliostat
