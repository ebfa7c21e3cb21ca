#include "runtime/net/usage.h"

#include <fstream>

#include "base/codec.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

// getrusage() would not do: its figure starts from that of the process that started this one.
Bytes peak_resident_memory() {
  std::ifstream status("/proc/self/status");
  std::int64_t kib = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:" && status >> kib) break;
  }
  return Bytes(kib << 10);
}

}  // namespace

ProcessUsage own_usage(Time started_at, const NetCounters& net) {
  return {.as_of = clock_now(),
          .started_at = started_at,
          .cpu = process_cpu_time(),
          .peak_memory = peak_resident_memory(),
          .net = net};
}

void add_metrics(const ProcessUsage& usage, std::vector<Metric>& metrics) {
  using enum Metric::Kind;
  const auto add = [&](Metric::Kind kind, std::string_view name, std::string_view help, auto value,
                       std::string_view label = {}, std::string_view label_value = {}) {
    metrics.push_back({kind, name, help, static_cast<double>(value), label, std::string(label_value)});
  };
  const auto add_both_ways = [&](std::string_view name, std::string_view help, auto in, auto out) {
    add(kCounter, name, help, in, "direction", "in");
    add(kCounter, name, help, out, "direction", "out");
  };
  const NetCounters& net = usage.net;
  add(kCounter, "cpu_seconds_total", "Processor time used", in_ms(usage.cpu) / 1000);
  add(kGauge, "peak_memory_bytes", "Most resident memory so far", usage.peak_memory.value);
  add_both_ways("net_messages_total", "Messages, relayed ones included", net.frames_in, net.frames_out);
  add_both_ways("net_calls_total", "Reads from sockets, and writes to sockets or shared memory", net.reads,
                net.writes);
  add_both_ways("net_bytes_total", "Bytes of TLS on sockets", net.bytes_in, net.bytes_out);
  add_both_ways("net_packets_total", "TCP segments", net.packets.in, net.packets.out);
  add(kCounter, "net_key_updates_total", "TLS keys for sending that were replaced", net.key_updates);
  add(kGauge, "net_connections", "Open connections", net.connections);
  add(kGauge, "net_unreached_peers", "Peers that should be connected and are not", net.unreached);
  add(kCounter, "net_broken_total", "Connections that ended", net.broken);
  add(kCounter, "net_overflowed_total", "Connections ended because the peer fell behind", net.overflowed);
  for (const Refusal cause : all_values<Refusal>()) {
    add(kCounter, "net_refused_total", "Connections and messages refused", net.refused[cause], "cause",
        name_of(cause));
  }
}

std::string encode_usage(const ProcessUsage& usage, ClusterVersion version) {
  return encode_versioned(usage, version);
}
Result<ProcessUsage> decode_usage(std::string_view bytes) { return decode_versioned<ProcessUsage>(bytes); }

}  // namespace heliostat
