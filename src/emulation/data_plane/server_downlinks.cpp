#include "emulation/data_plane/server_downlinks.h"

namespace heliostat {

void ServerDownlinks::add(Time start, FlowId flow, Bytes bytes, std::uint16_t server, Rate speed) {
  if (FlowShare::full_at(std::ssize(unfinished_), waiting_)) return;
  Link& link = busy_.try_emplace(server, Link{.speed = speed, .clock = start}).first->second;
  serve(link, start);
  link.flows.add(flow, bytes);
  waiting_ += bytes;
  unfinished_.try_emplace(flow);
}

void ServerDownlinks::serve(Time until) {
  for (auto& [server, link] : busy_) serve(link, until);
  std::erase_if(busy_, [](const auto& entry) { return entry.second.flows.empty(); });
}

void ServerDownlinks::serve(Link& link, Time until) {
  while (!link.flows.empty() && link.clock < until) {
    const Bytes bytes = link.flows.next_service(link.clock, until, link.speed);
    waiting_ -= bytes;
    link.flows.serve(bytes, [&](FlowId flow, Bytes /*size*/) { part_done(flow, link.clock); });
  }
  link.clock = std::max(link.clock, until);
}

void ServerDownlinks::part_done(FlowId flow, Time at) {
  if (const auto found = unfinished_.find(flow); found != unfinished_.end()) {
    const std::optional<Time> other = std::exchange(found->second, at);
    if (!other) return;
    at = std::max(at, *other);
    unfinished_.erase(found);
  }
  events_.add(FlowFinished{flow, at});
}

}  // namespace heliostat
