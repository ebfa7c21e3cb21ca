#include "experiment/sim/rehearsed_network.h"

#include <algorithm>
#include <cmath>

#include "control/controller/state/stored_form.h"
#include "experiment/fast/circuit_costs.h"
#include "experiment/sim/digest.h"
#include "protocol/report_stream.h"
#include "protocol/row_changes.h"

namespace heliostat {
namespace {

constexpr Duration kStallSpan = 2ms;
constexpr double kLongestDelayInMeans = 100;

bool with_client(NodeId from, NodeId to) { return from.role == Role::kClient || to.role == Role::kClient; }

// Heartbeats, acknowledgements and notices between replicas. Their timing depends on what else is in the log,
// and a recorded schedule must meet the same delays as the run that wrote it.
bool is_raft_upkeep(const Message& message) {
  const auto* raft = std::get_if<RaftMessage>(&message);
  if (raft == nullptr) return std::holds_alternative<NoticeSync>(message);
  const auto* append = std::get_if<Append>(&raft->body);
  return append == nullptr || std::ranges::all_of(append->entries, [](const LogEntry& entry) {
           const auto* fragment = std::get_if<Fragment>(&entry.content);
           return fragment != nullptr && is_notice_entry(fragment->bytes);
         });
}

std::int64_t demand_rows_in(const Message& message) {
  if (const auto* reports = std::get_if<Reports>(&message)) return std::ssize(reports->rows);
  if (const auto* update = std::get_if<DemandUpdate>(&message))
    return static_cast<std::int64_t>(
        split_row_changes(update->changes, kMaxTors).transform(std::ranges::size).value_or(0));
  return 0;
}

}  // namespace

Conditions::Delays RehearsedNetwork::carry(Time now, NodeId from, NodeId to, const Message* message) {
  if (!with_client(from, to) && (isolated_.contains(from) || isolated_.contains(to))) return {};
  if (std::get_if<Reports>(message) != nullptr && unheard(now, from, to)) return {};
  return Conditions::carry(now, from, to, message);
}

Conditions::Handling RehearsedNetwork::handling(NodeId from, NodeId to, const Message& message) const {
  // A replayed schedule brings no rations, and must light its circuits at the same times all the same.
  const bool is_interest = std::holds_alternative<DemandInterest>(message);
  if (with_client(from, to) || is_raft_upkeep(message) || is_interest) return {};
  const auto whole = [](Duration span) { return std::chrono::round<std::chrono::microseconds>(span); };
  CircuitCosts circuits;
  if (const auto* prepare = std::get_if<SwitchPrepare>(&message))
    circuits = CircuitCosts::of(settings(), *prepare);
  if (const auto* command = std::get_if<SwitchCommand>(&message))
    circuits = CircuitCosts::of(settings(), *command);
  return {.sender = whole(settings().message) + circuits.leader,
          .receiver = whole(settings().message + settings().demand_row * demand_rows_in(message)),
          .first = circuits.agent};
}

Duration RehearsedNetwork::transfer(NodeId from, NodeId to, Bytes size) const {
  constexpr Bytes kHeaders{100};  // Of Ethernet, IP, TCP and TLS.
  if (settings().network == Rate() || with_client(from, to)) return 0ns;
  return std::max((size + kHeaders) / settings().network, 1ns);
}

bool RehearsedNetwork::packs_reports() const {
  return settings().network != Rate() && heliostat::packs_reports(site_);
}

Pace RehearsedNetwork::pace(NodeId from, NodeId to) const {
  return {{settings().packet_budget, site_.layout.hosts, site_.layout.collectors},
          site_.fabric,
          from.role,
          to.role};
}

// A third of it is the machine's, and is the same for all that the sender writes for a while.
Duration RehearsedNetwork::jitter(Time now, NodeId from, NodeId to) const {
  if (with_client(from, to)) return 0ns;
  const Duration third = settings().hop_jitter / 3;
  return draw_delay(third, from, from, now.time_since_epoch() / kStallSpan) +
         draw_delay(2 * third, from, to, now.time_since_epoch().count());
}

Duration RehearsedNetwork::sync_time(Time now, NodeId node) {
  return settings().disk_sync +
         draw_delay(settings().disk_jitter, node, node, now.time_since_epoch().count());
}

// A Pareto distribution of shape 2, moved to begin at zero: the median is 0.4 of the mean, p99 is 9 times it
// and p99.9 is 31 times. Square roots are exact, so every machine draws the same.
Duration RehearsedNetwork::draw_delay(Duration mean, NodeId from, NodeId to, std::int64_t moment) const {
  if (mean == 0ns) return mean;
  Digest draw;
  draw.add(seed_);
  draw.add(hash_value(from));
  draw.add(hash_value(to));
  draw.add(moment);
  const double share = static_cast<double>((draw.value() >> 11) + 1) * 0x1p-53;
  return std::chrono::round<std::chrono::microseconds>(
      mean * std::min(1 / std::sqrt(share) - 1, kLongestDelayInMeans));
}

// A hash rather than a stream of random numbers, which would depend on which thread drew first.
bool RehearsedNetwork::unheard(Time now, NodeId host, NodeId by) const {
  if (settings().lost_reports_percent == 0 || now < start_) return false;
  Digest draw;
  draw.add(seed_);
  draw.add(host.index);
  draw.add(hash_value(by));
  draw.add((now - start_) / settings().lost_reports_span);
  return std::cmp_less(draw.value() % 100, settings().lost_reports_percent);
}

}  // namespace heliostat
