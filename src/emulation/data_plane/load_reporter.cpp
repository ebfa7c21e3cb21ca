#include "emulation/data_plane/load_reporter.h"

#include <algorithm>

#include "agents/tor/tor_driver.h"
#include "base/prefetch.h"
#include "base/search.h"
#include "emulation/data_plane/allotment.h"
#include "fabric/server_link.h"
#include "protocol/frame_batcher.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostFeedsWithRates = 1024;

}  // namespace

LoadReporter::LoadReporter(const Site& site, HostId host)
    : site_(site),
      first_(site.layout.first_tor(host)),
      period_(load_report_period(site)),
      rates_(site.layout.tors_of(host).size()),
      levels_(rates_.size(), kMostLoad),
      ports_(rates_.size() * site.fabric.demand_aware.spines, kNoTor) {}

void LoadReporter::note(Time now, const ArrivalBatch& batch) {
  const std::uint16_t feed = feed_index(now, batch);
  const auto time_of = [&](Duration at) { return std::min(batch.trace_start + at, now); };
  // The edges of a batch that restates have no true times.
  const Time earliest = time_of(batch.read_at.value_or(0s)) - site_.fabric.data_plane.counter_period();
  if (batch.restates) events_.push_back({.at = earliest, .kind = Event::Kind::kSilence, .index = feed});
  for (const ArrivalEdge& edge : batch.edges) {
    if (static_cast<std::size_t>(edge.src.value - first_.value) >= rates_.size() || edge.src == edge.dst)
      continue;
    events_.push_back(
        {std::max(time_of(edge.at), earliest), Event::Kind::kEdge, edge.src, edge.dst, feed, edge.change});
  }
  auto flow = batch.flows.begin();
  for (auto step = batch.steps.begin(); flow != batch.flows.end(); ++step) {
    for (const auto end = flow + step->flows; flow != end; ++flow) {
      if (flow->bytes == Bytes()) continue;
      events_.push_back({time_of(step->start + flow->delay), Event::Kind::kFlow, step->src, flow->dst, 0,
                         Rate(), flow->bytes, flow->servers});
    }
  }
}

// A feed that has been silent for long has no rates left, and gives up its place.
std::uint16_t LoadReporter::feed_index(Time now, const ArrivalBatch& batch) {
  auto feed = std::ranges::find_if(
      feeds_, [&](const Feed& each) { return each.feed == batch.feed && each.feeder == batch.feeder; });
  if (feed == feeds_.end()) {
    feed = std::ranges::min_element(feeds_, {}, &Feed::heard_at);
    const bool in_use = feed == feeds_.end() || feed->pairs > 0 || feed->heard_at >= until_;
    if (in_use && feeds_.size() < kMostFeedsWithRates) feed = feeds_.emplace(feeds_.end());
    feed->feed = batch.feed;
    feed->feeder = batch.feeder;
  }
  feed->heard_at = now;
  return static_cast<std::uint16_t>(feed - feeds_.begin());
}

void LoadReporter::change_circuit(Time at, TorId src, SpineId spine, TorId dst) {
  const auto port =
      static_cast<std::uint16_t>(spine.value - site_.fabric.first_spine(SpineKind::kDemandAware));
  // A lease may be found to have ended before its port last changed.
  last_circuit_at_ = std::max(last_circuit_at_, at);
  events_.push_back({last_circuit_at_, Event::Kind::kCircuit, src, dst, port});
}

void LoadReporter::restate(const Outages& outages) {
  if (outages.drains != outages_.drains) installed_ = InstalledTors(site_.fabric, outages.drains);
  outages_ = outages;
  restates_ = true;
  owes_report_ |= std::ranges::any_of(ports_, [](TorId dst) { return dst != kNoTor; });
}

void LoadReporter::refused(std::uint64_t report) {
  if (report >= restated_in_) restate_now();
}

// They are dated no earlier than the report, or the model would take them to have been sent meanwhile.
void LoadReporter::restate_flows(std::span<const WaitingFlow> flows) {
  std::erase_if(events_, [](const Event& event) { return event.kind == Event::Kind::kFlow; });
  for (const WaitingFlow& flow : flows) {
    if (flow.bytes == Bytes()) continue;
    events_.push_back({std::max(flow.since, until_), Event::Kind::kFlow, flow.src, flow.dst, 0, Rate(),
                       std::min(flow.bytes, kMaxFlowBytes), flow.servers});
  }
}

Rate LoadReporter::stream_rate(TorId src) const {
  Rate all;
  for (const FeedRate& pair : rates_[src.value - first_.value]) all += pair.rate;
  return all;
}

Time LoadReporter::next_report(Time now, bool busy) {
  if (due_ == kNever && (busy || owes_report_ || !events_.empty())) due_ = next_multiple(now, period_);
  return due_;
}

LoadReport LoadReporter::report(Time now, Time horizon, bool busy) {
  const Time until = told_until(now, horizon);
  std::ranges::stable_sort(events_, {}, &Event::at);
  LoadReport report{
      .sequence = ++sequence_, .from = events_.empty() ? until : events_.front().at, .sent_at = now};
  report.from = std::max(continues_ ? kLongAgo : std::min(report.from, until), until_);
  report.until = until_ = std::max(until, until_);
  if (std::exchange(restates_, false)) start_again(report);
  const auto later = std::ranges::find_if(events_, [&](const Event& event) { return event.at >= until_; });
  report.changes.reserve(static_cast<std::size_t>(later - events_.begin()));
  for (std::span rest(events_.begin(), later); !rest.empty(); rest = rest.subspan(1)) {
    if (rest.size() > 4 && rest[4].kind != Event::Kind::kSilence) {
      prefetch(std::span(rates_[rest[4].src.value - first_.value]));
      prefetch(ports_of(rest[4].src));
    }
    apply(rest.front(), report.changes);
  }
  events_.erase(events_.begin(), later);
  report.continues = continues_ =
      busy || !events_.empty() ||
      std::ranges::any_of(feeds_, [](const Feed& feed) { return feed.pairs > 0; });
  due_ = continues_ ? next_multiple(now, period_) : kNever;
  return report;
}

// A feed sends a batch in each step, so one that has not is behind. If it stays silent, it has stopped.
Time LoadReporter::told_until(Time now, Time horizon) {
  const DataPlaneSettings& settings = site_.fabric.data_plane;
  Time until = horizon - settings.counter_period();
  for (std::size_t index = 0; index < feeds_.size(); ++index) {
    const Feed& feed = feeds_[index];
    if (feed.pairs == 0) continue;
    if (now - feed.heard_at > 2 * longest_counter_gap(site_.fabric)) {
      events_.push_back(
          {.at = until_, .kind = Event::Kind::kSilence, .index = static_cast<std::uint16_t>(index)});
    } else {
      until = std::min(until, feed.heard_at + settings.longest_step());
    }
  }
  return until;
}

void LoadReporter::apply(const Event& event, std::vector<LoadChange>& changes) {
  switch (event.kind) {
    case Event::Kind::kEdge:
      return change_rate(event, changes);
    case Event::Kind::kFlow:
      return changes.push_back({event.src, event.dst, event.at, server_link(site_.fabric, event.servers), 0,
                                false, event.flow,
                                event.servers.named() ? std::optional(event.servers.src) : std::nullopt});
    case Event::Kind::kCircuit:
      return move_port(event, changes);
    case Event::Kind::kSilence:
      for (std::size_t index = 0; index < rates_.size(); ++index) {
        for (const FeedRate pair : std::vector(rates_[index])) {
          if (pair.feed != event.index) continue;
          change_rate({event.at, Event::Kind::kEdge, TorId(first_.value + index), pair.dst, pair.feed,
                       Rate() - pair.rate},
                      changes);
        }
      }
  }
}

void LoadReporter::move_port(const Event& move, std::vector<LoadChange>& changes) {
  TorId& port = ports_of(move.src)[move.index];
  if (const TorId old = std::exchange(port, kNoTor); old != kNoTor) {
    LoadChange& change = changes.emplace_back(load_of(move.at, move.src, old));
    change.same_rate = change.rate.value == 0;
  }
  port = move.dst;
  if (port != kNoTor) changes.push_back(load_of(move.at, move.src, port));
}

void LoadReporter::change_rate(const Event& edge, std::vector<LoadChange>& changes) {
  std::vector<FeedRate>& rates = rates_[edge.src.value - first_.value];
  const LoadChange before = load_of(edge.at, edge.src, edge.dst);
  auto pair = first_from(rates, edge.dst, &FeedRate::dst);
  while (pair != rates.end() && pair->dst == edge.dst && pair->feed != edge.index) ++pair;
  if (pair == rates.end() || pair->dst != edge.dst) {
    pair = rates.insert(pair, {edge.dst, edge.index});
    ++feeds_[edge.index].pairs;
  }
  pair->rate = std::clamp(Rate(pair->rate) + edge.rate, Rate(), kMostLoad);
  if (pair->rate.value == 0) {
    rates.erase(pair);
    --feeds_[edge.index].pairs;
  }
  LoadChange change = load_of(edge.at, edge.src, edge.dst);
  change.same_rate = change.rate == before.rate;
  if (!change.same_rate || change.spare != before.spare) changes.push_back(change);
  if (!servers_keep_up_) follow_servers(edge.at, edge.src, changes);
}

// Streams that are too much for a ToR's servers share them fairly, as its sender has them do.
void LoadReporter::follow_servers(Time at, TorId src, std::vector<LoadChange>& changes) {
  const std::vector<FeedRate>& rates = rates_[src.value - first_.value];
  const std::int64_t others = installed_.others(src);
  Rate level = kMostLoad;
  if (stream_rate(src) > site_.fabric.servers) {
    std::vector<Bytes> amounts;
    Bytes spread;
    for (const FeedRate& pair : rates) {
      if (&pair == rates.data() || (&pair)[-1].dst != pair.dst) amounts.emplace_back();
      (pair.dst == kAllTors ? spread : amounts.back()) += Bytes(pair.rate.value);
    }
    level = Rate(fair_level(amounts, Bytes(site_.fabric.servers.value), spread / others, others).value);
  }
  if (std::exchange(levels_[src.value - first_.value], level) == level) return;
  for (const FeedRate& pair : rates) changes.push_back(load_of(at, src, pair.dst));
}

void LoadReporter::start_again(LoadReport& report) {
  const Layout& layout = site_.layout;
  report.restates = true;
  owes_report_ = false;
  restated_in_ = report.sequence;
  report.drains = outages_.drains;
  quiet_ports_ = {};
  const std::size_t first_port = site_.fabric.first_spine(SpineKind::kDemandAware);
  for (const SpineId spine : site_.switches()) {
    if (!outages_.down(spine)) continue;
    report.down_spines.push_back(spine);
    if (site_.fabric.kind_of(spine) == SpineKind::kDemandAware)
      quiet_ports_.set(spine.value - first_port, true);
  }
  for (const HostId host : layout.all_hosts()) {
    if (outages_.down(layout.first_tor(host))) report.down_hosts.push_back(host);
  }
  for (std::size_t index = 0; index < rates_.size(); ++index) {
    const TorId src(first_.value + index);
    for (const FeedRate& pair : rates_[index]) report.changes.push_back(load_of(report.from, src, pair.dst));
    for (const TorId dst : ports_of(src)) {
      if (dst != kNoTor) report.changes.push_back(load_of(report.from, src, dst));
    }
  }
}

std::span<TorId> LoadReporter::ports_of(TorId src) {
  const std::size_t count = site_.fabric.demand_aware.spines;
  return std::span(ports_).subspan((src.value - first_.value) * count, count);
}

std::uint16_t LoadReporter::circuits(TorId src, TorId dst) {
  const std::span<const TorId> ports = ports_of(src);
  std::uint16_t leading = 0;
  const std::size_t first_port = site_.fabric.first_spine(SpineKind::kDemandAware);
  for (std::size_t port = 0; port < ports.size(); ++port) {
    if (ports[port] == dst && !quiet_ports_.has(port) && !outages_.links.has(SpineId(first_port + port), dst))
      ++leading;
  }
  return leading;
}

LoadChange LoadReporter::load_of(Time at, TorId src, TorId dst) {
  constexpr Rate kRoundedAway(2);
  const std::vector<FeedRate>& rates = rates_[src.value - first_.value];
  const std::uint16_t count = circuits(src, dst);
  const Rate each = site_.fabric.circuit_rate(src, dst);
  Rate rate;
  for (auto pair = first_from(rates, dst, &FeedRate::dst); pair != rates.end() && pair->dst == dst; ++pair)
    rate += pair->rate;
  const std::int64_t queues = dst == kAllTors ? installed_.others(src) : 1;
  rate = std::min(rate, levels_[src.value - first_.value] * queues) - (each * std::int64_t{count});
  LoadChange change{src, dst, at, rate > kRoundedAway ? std::min(rate, kMostLoad) : Rate(), count};
  if (rate < Rate() && site_.fabric.relays_over_circuits())
    change.spare = static_cast<std::uint16_t>((kRoundedAway - rate) * LoadChange::kPartsOfLink / each);
  return change;
}

}  // namespace heliostat
