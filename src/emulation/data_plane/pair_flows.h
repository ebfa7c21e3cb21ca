#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <vector>

#include "base/recycled.h"
#include "base/server_ends.h"
#include "emulation/data_plane/flow_share.h"
#include "fabric/installed_tors.h"
#include "protocol/traffic.h"

namespace heliostat {

// Bytes of flows that a ToR has accepted and not yet sent.
struct WaitingFlow {
  TorId src;
  TorId dst;
  Time since;
  ServerEnds servers;
  Bytes bytes;
};

// The receivers of the parts of a flow from `src` to all ToRs.
inline std::vector<TorId> receivers_of_parts(const InstalledTors& installed, TorId src) {
  const std::int64_t others = installed.others(src);
  const std::int64_t parts = std::min(others, kMostPartsOfFlow);
  std::vector<TorId> receivers;
  receivers.reserve(static_cast<std::size_t>(parts));
  for (std::int64_t part = 0; part < parts; ++part)
    receivers.push_back(installed.other(src, static_cast<std::uint64_t>(part * others / parts)));
  return receivers;
}

// The flows that wait at one ToR's servers for one destination. All of a server's flows, to any destination,
// share its link equally. Where the fabric takes less than the servers offer, each gives up the same part.
class PairFlows final : public Recycled<PairFlows> {
 public:
  // How many flows each server of the ToR has.
  using FlowCounts = std::vector<std::int64_t>;

  // `counts` outlives this.
  explicit PairFlows(FlowCounts& counts) : counts_(counts) {}

  [[nodiscard]] bool full() const { return waiting_ >= kMostWaitingFlowBytes; }
  [[nodiscard]] bool empty() const { return count_ == 0; }
  [[nodiscard]] Bytes waiting() const { return waiting_; }
  // What its receiver has been told of.
  FlowRun& told() { return told_; }
  [[nodiscard]] bool any_of_whole_rack() const {
    return std::ranges::any_of(sources_, [](const Source& source) { return !source.servers.named(); });
  }
  [[nodiscard]] bool all_of_whole_rack() const { return sources_.size() == 1 && any_of_whole_rack(); }
  [[nodiscard]] Bytes served() const { return served_ - ByteCounter(); }

  // Returns what now waits between those servers.
  Bytes add(FlowId id, Bytes bytes, ServerEnds servers, Rate link) {
    auto source = std::ranges::lower_bound(sources_, servers, {}, &Source::servers);
    if (source == sources_.end() || source->servers != servers)
      source = sources_.insert(source, {.servers = servers, .link = link});
    source->flows.add(id, bytes);
    ++count_;
    waiting_ += bytes;
    if (servers.named()) {
      counts_.resize(std::max<std::size_t>(counts_.size(), servers.src + 1));
      ++counts_[servers.src];
    }
    return source->flows.waiting();
  }

  // Calls `visit(servers, waiting)` for each two servers that have flows.
  void for_each_group(auto&& visit) const {
    for (const Source& source : sources_) visit(source.servers, source.flows.waiting());
  }

  void list(std::vector<FlowLeft>& left) const {
    for (const Source& source : sources_) source.flows.list(source.servers, left);
  }

  // Before it is destroyed with flows in it. Returns how many.
  std::int64_t abandon() {
    for (const Source& source : sources_) {
      if (source.servers.named()) counts_[source.servers.src] -= source.flows.count();
    }
    return count_;
  }

  // What the servers could bring in `span`, whatever the flows' sizes. The next two divide service by it.
  Bytes offer(Duration span) {
    offered_ = Bytes();
    for (Source& source : sources_) {
      source.offered = source.link * span;
      if (source.servers.named())
        source.offered =
            Bytes(mul_div(source.offered.value, source.flows.count(), counts_[source.servers.src]));
      offered_ += source.offered;
    }
    return offered_;
  }

  // The service after which the next flow is done, or all that is offered if that is less.
  [[nodiscard]] Bytes until_next() const {
    Bytes first = offered_;
    for (const Source& source : sources_) {
      if (const Bytes needed = source.flows.until_next(); needed < source.offered)
        first = std::min(first, Bytes(mul_div(needed.value, offered_.value, source.offered.value)));
    }
    return first;
  }

  // Serves up to `bytes`, calls `done(mark)` for each flow that this finishes, and returns what it served.
  // The marks have no times.
  Bytes serve(Bytes bytes, auto&& done) {
    const Bytes waiting_before = waiting_;
    Bytes offers_left = offered_;
    for (Source& source : sources_) {
      if (source.offered == Bytes()) continue;
      const Bytes part(mul_div(bytes.value, source.offered.value, offers_left.value));
      const Bytes served = std::min(part, source.flows.waiting());
      offers_left -= source.offered;
      bytes -= part;
      waiting_ -= served;
      source.flows.serve(served, [&](FlowId id, Bytes size) {
        --count_;
        if (source.servers.named()) --counts_[source.servers.src];
        done(FlowMark{FlowMark::Kind::kEnded, source.servers, {}, source.flows.waiting(), id, size});
      });
    }
    const auto finished = std::ranges::remove_if(sources_, &FlowShare::empty, &Source::flows);
    sources_.erase(finished.begin(), finished.end());
    served_ += waiting_before - waiting_;
    return waiting_before - waiting_;
  }

 private:
  struct Source {
    ServerEnds servers;
    Rate link;
    Bytes offered;
    FlowShare flows;
  };

  FlowCounts& counts_;
  boost::container::small_vector<Source, 1> sources_;  // In order.
  std::int64_t count_ = 0;
  Bytes waiting_;
  Bytes offered_;
  ByteCounter served_;
  FlowRun told_;
};

}  // namespace heliostat
