#include "experiment/results/record/completeness.h"

#include <algorithm>

#include "experiment/results/figures.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostNodesNamed = 8;
// A busy machine keeps a process waiting for less than this, and that belongs in a live run's figures.
constexpr Duration kStoppedAfter = 500ms;

}  // namespace

Completeness::Completeness(const Experiment& experiment)
    : experiment_(experiment), hosts_(experiment.layout.hosts) {
  for (const Fault& fault : experiment.faults) {
    if (fault.target && fault.target->role == Role::kTor) hosts_[HostId(fault.target->index)].faulted = true;
  }
}

void Completeness::note_feed(HostId host, const FeedRecord& feed, Bytes accepted) {
  Host& known = hosts_[host];
  known.fed = true;
  known.fed_twice |= feed.several_feeders;
  known.rows_digest = feed.rows_digest;
  known.feed_delay = std::max(known.feed_delay, feed.longest_delay);
  known.feed_stall = std::max(known.feed_stall, feed.longest_stall);
  fed_ += accepted;
}

std::vector<std::string> Completeness::names_of(const auto& chosen) const {
  std::vector<std::string> names;
  for (const HostId host : hosts_.ids()) {
    if (!hosts_[host].faulted && chosen(host)) names.push_back(node_of(host).name());
  }
  return names;
}

Completeness::Findings Completeness::judge(Bytes offered, Bytes accepted,
                                           const std::set<NodeId>& gone) const {
  Findings findings;
  judge_hosts(gone, findings);
  judge_timing(findings);
  judge_traffic(offered, experiment_.control_only ? fed_ : accepted, gone, findings);
  return findings;
}

void Completeness::judge_hosts(const std::set<NodeId>& gone, Findings& findings) const {
  std::uint64_t lost = 0;
  std::vector<std::string> forgetful;
  for (const HostId host : hosts_.ids()) {
    lost += hosts_[host].events_lost;
    if (hosts_[host].events_lost > 0) forgetful.push_back(node_of(host).name());
  }
  if (lost > 0) {
    findings.gaps.push_back(fmt::format("{} events of {} were overwritten before the recorder read them",
                                        count(lost), name_some(forgetful)));
  }
  if (const auto names = names_of([&](HostId host) { return hosts_[host].restarted; }); !names.empty())
    findings.gaps.push_back(name_some(names) + " restarted");
  if (const auto names = names_of([&](HostId host) { return gone.contains(node_of(host)); }); !names.empty())
    findings.gaps.push_back(name_some(names) + " stopped answering");
}

// Each host is named once, for the worst that happened to it. One that stands still holds up its feed too.
void Completeness::judge_timing(Findings& findings) const {
  std::set<HostId> named;
  const auto list = [&](Duration Host::* measure, Duration from, std::vector<std::string>& into,
                        fmt::format_string<std::string, double> text) {
    Duration longest{};
    const std::vector<std::string> names = names_of([&](HostId host) {
      if (hosts_[host].*measure < from || !named.insert(host).second) return false;
      longest = std::max(longest, hosts_[host].*measure);
      return true;
    });
    if (!names.empty()) into.push_back(fmt::format(text, name_some(names), in_ms(longest)));
  };
  list(&Host::stall, kStoppedAfter, findings.gaps, "{} did not run for up to {:.0f} ms");
  list(&Host::feed_stall, kStoppedAfter, findings.gaps, "the feed of {} stopped for up to {:.0f} ms");
  list(&Host::stall, kShortestStall, findings.cautions,
       "{} did not run for up to {:.0f} ms, which counts in retarget times");
  list(&Host::feed_delay, kShortestStall, findings.cautions,
       "traffic reached {} up to {:.0f} ms late, which counts in retarget times");
}

void Completeness::judge_traffic(Bytes offered, Bytes accepted, const std::set<NodeId>& gone,
                                 Findings& findings) const {
  if (const auto twice = names_of([&](HostId host) { return hosts_[host].fed_twice; }); !twice.empty()) {
    findings.shared = true;
    return findings.gaps.push_back("more than one replay with this --at fed " + name_some(twice));
  }
  const std::vector<std::string> misfed = names_of([&](HostId host) {
    const Layout& layout = experiment_.layout;
    const std::uint64_t played = hosts_[host].rows_digest;
    return played != 0 &&
           played != experiment_.trace.digest_of_rows(layout.first_tor(host), layout.end_tor(host));
  });
  if (!misfed.empty()) findings.gaps.push_back("another trace was replayed to " + name_some(misfed));
  const bool faulted = std::ranges::any_of(hosts_, &Host::faulted);
  // A host that died may have accepted more of this feed than it ever told.
  const bool died = std::ranges::any_of(hosts_, &Host::restarted) ||
                    std::ranges::count(gone, Role::kTor, &NodeId::role) > 0;
  findings.shared = experiment_.standing_cluster && !died && accepted > fed_;
  if (findings.shared) {
    findings.gaps.push_back(
        fmt::format("{} bytes came from another client, or from a replay with another --at",
                    count((accepted - fed_).value)));
  }
  const Bytes ours = findings.shared ? fed_ : accepted;
  if (ours == offered) return;
  std::string text = fmt::format("the ToRs accepted {} bytes, and the trace has {}", count(ours.value),
                                 count(offered.value));
  if (const auto unfed = names_of([&](HostId host) { return !hosts_[host].fed; }); !unfed.empty())
    text += "; no replay with this start fed " + name_some(unfed);
  (faulted ? findings.cautions : findings.gaps).push_back(std::move(text));
}

std::string name_some(std::span<const std::string> names) {
  const std::size_t shown = std::min(names.size(), kMostNodesNamed);
  return fmt::format("{}{}", fmt::join(names.first(shown), ", "),
                     shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "");
}

}  // namespace heliostat
