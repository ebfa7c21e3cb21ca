#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "experiment/results/experiment.h"
#include "protocol/record.h"

namespace heliostat {

// Decides whether the record holds all of one run and nothing else. If it does not, a score would blame
// the controller for circuits that nobody reported, or for traffic that never came.
class Completeness {
 public:
  struct Findings {
    std::vector<std::string> gaps;      // Any of these makes the record incomplete.
    std::vector<std::string> cautions;  // The record is whole, but its figures include a delay.
    bool shared = false;                // Another client fed the cluster too.
  };

  // The experiment outlives this. What its faults do to the hosts that they name is no gap.
  explicit Completeness(const Experiment& experiment);

  void note_events_lost(HostId host, std::uint64_t count) { hosts_[host].events_lost += count; }
  void note_restart(HostId host) { hosts_[host].restarted = true; }
  void note_stall(HostId host, Duration span) { hosts_[host].stall = std::max(hosts_[host].stall, span); }
  // `accepted` is what the host has taken from the feed since it last said.
  void note_feed(HostId host, const FeedRecord& feed, Bytes accepted);

  // `accepted` is from all clients, and `gone` names the nodes that did not answer at the end. `offered` is
  // of the trace as it was played, which lacks the rows that waited for one that never ended.
  [[nodiscard]] Findings judge(Bytes offered, Bytes accepted, const std::set<NodeId>& gone) const;

 private:
  struct Host {
    bool faulted = false;
    bool fed = false;
    bool fed_twice = false;
    std::uint64_t rows_digest = 0;  // 0 if its feeder named none, or has no rows.
    bool restarted = false;
    std::uint64_t events_lost = 0;
    Duration stall{};
    Duration feed_delay{};
    Duration feed_stall{};
  };

  void judge_hosts(const std::set<NodeId>& gone, Findings& findings) const;
  void judge_timing(Findings& findings) const;
  void judge_traffic(Bytes offered, Bytes accepted, const std::set<NodeId>& gone, Findings& findings) const;
  // Of the hosts that no fault names.
  [[nodiscard]] std::vector<std::string> names_of(const auto& chosen) const;

  const Experiment& experiment_;
  IdVector<HostId, Host> hosts_;
  Bytes fed_;
};

// "tor:0, tor:1", or the first few and "and 20 more".
std::string name_some(std::span<const std::string> names);

}  // namespace heliostat
