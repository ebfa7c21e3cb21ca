// Made-up connections whose bytes are known, and the records that exporters of every kind give of them.
#pragma once

#include <vector>

#include "base/random.h"
#include "trace/sample_files.h"

namespace heliostat {

struct KnownConnection {
  Duration start;
  Duration length;
  Duration step;
  std::vector<std::int64_t> bytes_per_ms;  // In each step.

  [[nodiscard]] std::int64_t sent_by(Duration age) const {
    std::int64_t bytes = 0;
    for (std::size_t index = 0; age > 0s; age -= step)
      bytes += bytes_per_ms.at(index++) * (std::min(age, step) / 1ms);
    return bytes;
  }
};

enum class RecordStyle : std::uint8_t { kSuccessive, kSuccessiveAndTotal, kIncrements, kTotals };
enum class CounterFault : std::uint8_t { kNone, kWraps, kRestarts };
enum class Copying : std::uint8_t { kNone, kAll, kSome, kEachInterface };

struct KnownExporter {
  Duration interval;
  Duration first_update;
  Duration clock{};  // Added to starts and ends.
  Duration lag{};    // Added to ends.
  std::int64_t seen_percent = 100;
  bool restarts = true;  // If the recording's counters do.
};

// One recording, drawn from a seed. With `on_the_edge`, connections start in the last millisecond of a
// second.
struct KnownTraffic {
  explicit KnownTraffic(std::uint64_t seed, bool on_the_edge = false) : random(seed) {
    const Duration interval = pick<Duration>({200ms, 1s, 1s, 2s, 5s, 60s});
    style = static_cast<RecordStyle>(random.below(4));
    if (style == RecordStyle::kTotals) fault = static_cast<CounterFault>(random.below(3));
    if (random.chance(0.4)) copying = static_cast<Copying>(random.below(4));
    named = random.chance(0.5);
    // Rounding leaves no way to tell brief records that follow one another, or samples, from copies.
    whole_starts = interval >= 2s && random.chance(0.4);
    whole_ends = whole_starts && interval >= 5s && copying == Copying::kNone && random.chance(0.5);
    jitter = pick<Duration>({0s, interval / 100});
    counts_follow_jitter = random.chance(0.5);
    exporters.push_back({.interval = interval, .first_update = interval});
    if (random.chance(0.6)) add_second_exporter();
    const bool steady = random.chance(0.5);
    for (std::int64_t left = random.between(1, 4); left > 0; --left) add_connection(interval, steady);
    for (std::size_t port = 0; port < connections.size(); ++port) {
      if (on_the_edge) connections[port].start += 999ms - connections[port].start % 1s;
      for (std::size_t exporter = 0; exporter < exporters.size(); ++exporter)
        export_connection(port, exporter);
    }
    random.shuffle(records);
  }

  [[nodiscard]] std::int64_t bytes() const {
    std::int64_t sum = 0;
    for (const KnownConnection& each : connections) sum += each.sent_by(each.length);
    return sum;
  }
  [[nodiscard]] bool seen_twice() const { return exporters.size() > 1 || copying != Copying::kNone; }

  // Unnamed views that differ a little cannot be told apart, so an import may take records from each.
  [[nodiscard]] bool views_blend() const {
    return !named && exporters.size() > 1 && (exporters[1].seen_percent < 100 || jitter > 0s);
  }

  // As nfdump prints it.
  [[nodiscard]] std::string text() const {
    std::string text = "ts,td,pr,sa,sp,da,dp,ibyt,ra\n";
    for (const SampleFlow& each : records) {
      text += fmt::format("{:.3f},{:.3f},6,{},{},{},443,{},{}\n", in_ms(kSampleEpoch + each.start) / 1000,
                          in_ms(each.duration) / 1000, each.src, each.src_port, each.dst, each.bytes,
                          named ? each.exporter : "");
    }
    return text;
  }

  Random random;
  RecordStyle style;
  CounterFault fault = CounterFault::kNone;
  Copying copying = Copying::kNone;
  bool named;
  bool whole_starts;
  bool whole_ends;
  Duration jitter;
  bool counts_follow_jitter;  // Or else only the times have it.
  std::vector<KnownExporter> exporters;
  std::vector<KnownConnection> connections;
  std::vector<SampleFlow> records;

 private:
  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[random.below(choices.size())];
  }
  Duration whole_ms(Duration low, Duration high) { return 1ms * random.between(low / 1ms, high / 1ms); }

  void add_second_exporter() {
    KnownExporter second = exporters.front();
    second.clock = named ? pick<Duration>({0s, 3ms, 1s}) : pick<Duration>({0s, 3ms, 17ms});
    second.lag = pick<Duration>({0s, 3ms});
    second.seen_percent = pick({100, 100, 99});
    second.restarts = random.chance(0.5);
    // Two that take turns, with one start and no names, give the same file as one that is twice as busy.
    const bool told_apart = named || style == RecordStyle::kSuccessive ||
                            style == RecordStyle::kSuccessiveAndTotal ||
                            (second.clock > 1ms && !whole_starts);
    if (random.chance(0.15) && told_apart) second.first_update /= 2;
    if (random.chance(0.15)) second.first_update = second.interval *= pick({2, 5});
    exporters.push_back(second);
  }

  void add_connection(Duration interval, bool steady) {
    const std::int64_t updates = connections.empty() ? random.between(3, 40) : random.between(0, 4);
    const Duration rest = updates == 0 && random.chance(0.5)  ? whole_ms(1ms, 20ms)
                          : updates > 0 && random.chance(0.5) ? 0s
                                                              : whole_ms(interval / 10, interval * 9 / 10);
    KnownConnection& added = connections.emplace_back(whole_ms(1s, 9s), interval * updates + rest, interval);
    const std::int64_t most =
        pick<std::int64_t>({1'000'000, 150'000'000, 3'000'000'000}) / (exporters.back().interval / 1ms);
    for (std::int64_t step = 0; step <= updates; ++step)
      added.bytes_per_ms.push_back(steady ? most : random.between(most / 4 + 1, most + 1));
  }

  void export_connection(std::size_t port, std::size_t index) {
    const KnownExporter& exporter = exporters[index];
    const KnownConnection& connection = connections[port];
    const auto seen_by = [&](Duration age) { return connection.sent_by(age) * exporter.seen_percent / 100; };
    const auto add = [&](Duration from, Duration to, std::int64_t bytes) {
      const Duration zero = connection.start + exporter.clock;
      add_record(zero + from, zero + to + exporter.lag,
                 {.bytes = bytes,
                  .exporter = fmt::format("192.0.2.{}", index + 1),
                  .src_port = static_cast<int>(port)});
    };
    const bool restarts = fault == CounterFault::kRestarts && exporter.restarts;
    Duration last{};
    std::int64_t counted = 0;
    std::int64_t forgotten = 0;
    int updates = 0;
    for (Duration due = exporter.first_update; last < connection.length; due += exporter.interval) {
      const Duration end = due >= connection.length
                               ? connection.length
                               : std::min<Duration>(due + whole_ms(-jitter, jitter), connection.length - 1ms);
      const std::int64_t total = seen_by(counts_follow_jitter ? end : std::min(due, connection.length));
      // A restart after which the count does not fall leaves no trace.
      if (++updates == 4 && restarts && total - counted < counted) forgotten = counted;
      if (style == RecordStyle::kTotals) {
        add(0s, end, fault == CounterFault::kWraps ? total % (std::int64_t{1} << 32) : total - forgotten);
      } else {
        add(style == RecordStyle::kIncrements ? 0s : last, end, total - counted);
      }
      std::tie(last, counted) = std::pair(end, total);
    }
    if (style == RecordStyle::kSuccessiveAndTotal && updates > 1) add(0s, last, counted);
  }

  void add_record(Duration start, Duration end, SampleFlow record) {
    const auto add = [&](Duration late) {
      const auto second_of = [](Duration time) { return time - time % 1s; };
      record.start = whole_starts ? second_of(start + late) : start + late;
      record.duration = whole_ends ? second_of(end + late) - record.start : end - start;
      records.push_back(record);
    };
    add(0s);
    if (copying == Copying::kAll || (copying == Copying::kSome && random.chance(0.3))) add(0s);
    if (copying == Copying::kEachInterface) add(1ms);
  }
};

}  // namespace heliostat
