#include "experiment/fast/jobs/flow_watch.h"

namespace heliostat::fast {

std::span<const FlowLeft> FlowWatch::unsent_at(TorId src) {
  auto& [at, flows] = unsent_[src];
  if (std::exchange(at, cluster_.now()) == cluster_.now()) return flows;
  flows.clear();
  caught_up(src).list_unsent(flows);
  std::ranges::sort(flows, {}, row_line);
  return flows;
}

void FlowWatch::hear_from(Sources& sources, TorId dst) {
  auto tors = sources.extract_sequence();
  const auto done =
      std::ranges::remove_if(tors, [&](TorId src) { return !caught_up(src).send_flows_now(dst); });
  tors.erase(done.begin(), done.end());
  sources.adopt_sequence(boost::container::ordered_unique_range, std::move(tors));
}

std::span<const FlowLeft> FlowWatch::unreceived_at(TorId dst, std::vector<FlowFinished>& finished) {
  auto& [at, flows] = unreceived_[dst];
  if (std::exchange(at, cluster_.now()) == cluster_.now()) return flows;
  hear_from(sources_[dst], dst);
  hear_from(sources_to_all_, kAllTors);
  const HostId host = site_.layout.host_of(dst);
  ReceivingTors& receivers = cluster_.host(host).receivers();
  for (const HostId from : site_.layout.all_hosts())
    receivers.take_now(cluster_.now(), cluster_.host(from).senders().outlet().delivery_to(host).frames);
  flows.clear();
  receivers.serve_flows_now(cluster_.now(), dst, flows, finished);
  std::ranges::sort(
      flows, {}, [](const FlowLeft& flow) { return std::tuple(row_line(flow), flow.line, -flow.own.value); });
  flows.erase(std::ranges::unique(flows, {}, &FlowLeft::line).begin(), flows.end());
  return flows;
}

}  // namespace heliostat::fast
