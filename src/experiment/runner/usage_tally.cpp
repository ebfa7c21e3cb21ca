#include "experiment/runner/usage_tally.h"

#include <cmath>

namespace heliostat {
namespace {

double in_seconds(Duration span) { return std::chrono::duration<double>(span).count(); }
double to_thousandths(double value) { return std::round(value * 1000) / 1000; }

}  // namespace

void UsageTally::count_from(Time start, Duration period) {
  start_ = start;
  period_ = period;
}

void UsageTally::add(NodeId node, const ProcessUsage& sample, Time now) {
  Process& process = processes_[node];
  process.round_trip = std::min(process.round_trip, now - sample.asked_at);
  process.peak_memory = std::max(process.peak_memory, sample.peak_memory);
  if (sample.asked_at < start_) return;
  process.peak_connections = std::max(process.peak_connections, sample.net.connections);
  if (process.last && process.last->started_at == sample.started_at) {
    // Samples bunch up after a pause of either side, or when an early round runs past the start. One burst of
    // packets between them would pass for a second's rate.
    if (sample.as_of - process.last->as_of < period_ / 2) return;
    add_interval(process, *process.last, sample);
  }
  process.last = sample;
}

void UsageTally::add_interval(Process& process, const ProcessUsage& before, const ProcessUsage& after) {
  const double seconds = in_seconds(after.as_of - before.as_of);
  if (seconds <= 0) return;
  const auto growth = [](std::uint64_t from, std::uint64_t to) { return static_cast<double>(to - from); };
  process.seconds += seconds;
  process.cpu_seconds += in_seconds(after.cpu - before.cpu);
  process.messages_out += growth(before.net.frames_out, after.net.frames_out);
  process.writes += growth(before.net.writes, after.net.writes);
  process.bytes_out += growth(before.net.bytes_out, after.net.bytes_out);
  process.broken += after.net.broken - before.net.broken;
  process.peak_packets_in =
      std::max(process.peak_packets_in, growth(before.net.packets.in, after.net.packets.in) / seconds);
  process.peak_packets_out =
      std::max(process.peak_packets_out, growth(before.net.packets.out, after.net.packets.out) / seconds);
}

std::string UsageTally::group_of(NodeId node) const {
  if (node.role != Role::kSwitch) return std::string(name_of(node.role));
  return fmt::format("{}_switch", name_of(fabric_.kind_of(SpineId(node.index))));
}

Json UsageTally::summarise_group(const std::vector<const Process*>& group) {
  const auto sum = [&](auto figure) {
    double total = 0;
    for (const Process* process : group) total += static_cast<double>(std::invoke(figure, *process));
    return total;
  };
  const auto most = [&](auto figure) {
    double highest = 0;
    for (const Process* process : group)
      highest = std::max(highest, static_cast<double>(std::invoke(figure, *process)));
    return highest;
  };
  const auto per_second = [](double Process::* total) {
    return [total](const Process& process) {
      return process.seconds > 0 ? process.*total / process.seconds : 0;
    };
  };
  const auto memory_mib = [](const Process& process) {
    return static_cast<double>(process.peak_memory.value) / (1 << 20);
  };
  return {{"processes", group.size()},
          {"cores", to_thousandths(sum(per_second(&Process::cpu_seconds)))},
          {"cores_of_busiest", to_thousandths(most(per_second(&Process::cpu_seconds)))},
          {"memory_mib", std::llround(sum(memory_mib))},
          {"memory_mib_of_largest", std::llround(most(memory_mib))},
          {"messages_out_per_second", std::llround(sum(per_second(&Process::messages_out)))},
          {"writes_per_second", std::llround(sum(per_second(&Process::writes)))},
          {"bytes_out_per_second", std::llround(sum(per_second(&Process::bytes_out)))},
          {"peak_packets_in_per_second", std::llround(most(&Process::peak_packets_in))},
          {"peak_packets_out_per_second", std::llround(most(&Process::peak_packets_out))},
          {"peak_connections", std::llround(most(&Process::peak_connections))},
          {"broken_connections", std::llround(sum(&Process::broken))}};
}

Duration UsageTally::median_round_trip() const {
  std::vector<Duration> round_trips;
  for (const auto& [node, process] : processes_) {
    if (node.role != Role::kClient) round_trips.push_back(process.round_trip);
  }
  std::ranges::sort(round_trips);
  return round_trips.empty() ? 0s : round_trips[round_trips.size() / 2];
}

Json UsageTally::summarise() const {
  std::map<std::string, std::vector<const Process*>> groups;
  for (const auto& [node, process] : processes_) groups[group_of(node)].push_back(&process);
  Json cost = Json::object();
  for (const auto& [name, group] : groups) cost[name] = summarise_group(group);
  return {{"cost", cost}, {"round_trip_us", whole_us(median_round_trip())}};
}

}  // namespace heliostat
