// What a process costs. Any client may ask, below the level of its node's protocol.
#pragma once

#include <string>
#include <vector>

#include "protocol/node.h"
#include "runtime/net/counters.h"

namespace heliostat {

struct ProcessUsage {
  Time asked_at;    // By the asker's clock.
  Time as_of;       // By the process's own, as is `started_at`.
  Time started_at;  // Tells one boot from another.
  Duration cpu{};
  Bytes peak_memory;
  NetCounters net;
};

// Of the calling process.
ProcessUsage own_usage(Time started_at, const NetCounters& net);
void add_metrics(const ProcessUsage& usage, std::vector<Metric>& metrics);

std::string encode_usage(const ProcessUsage& usage, ClusterVersion version);
Result<ProcessUsage> decode_usage(std::string_view bytes);

}  // namespace heliostat
