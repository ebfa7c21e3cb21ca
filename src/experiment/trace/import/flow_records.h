// What the formats of routers and switches share: addresses to map, and flows that were seen twice.
#pragma once

#include "experiment/trace/import/duplicates.h"
#include "experiment/trace/import/exporters.h"
#include "experiment/trace/import/prefix_map.h"

namespace heliostat {

struct FlowRecord {
  Duration start{};  // Since 1970. Zero if the record has no time.
  Duration duration{};
  Bytes bytes;                  // Multiplied by the sampling rate already.
  std::int64_t multiplier = 1;  // That rate, if the import applied it.
  IpAddress src = 0;            // Each address is 0 if the record lacks it.
  IpAddress dst = 0;
  IpAddress exporter = 0;
  std::uint64_t transport = 0;  // A hash of protocol and ports. 0 if the file has no ports.
  std::uint64_t vantage = 0;    // Tells apart one exporter's protocols, and its ingress and egress.
  std::uint64_t domain = 0;     // Tells apart the line cards or hosts that export from one address.
  Crossing crossing;
  std::optional<std::int64_t> sampling_rate;  // As the record gives it, if its format has one.
  ExporterClue clue;
  bool is_reply = false;  // Made from the reply bytes of the record before it.
};

// Never 0. Each part is a number, or the hash of a text.
std::uint64_t hash_parts(std::initializer_list<std::uint64_t> parts);
std::uint64_t hash_text(std::string_view text);

// Gathers the records of one chunk of a file, on one thread.
class RecordBatch {
 public:
  // A record with its ToRs looked up.
  struct Placed {
    Sighting sighting;
    std::uint64_t exporter = 0;
    ExporterClue clue;
    std::optional<SkipCause> skip;
    bool is_reply = false;
    bool may_be_duplicate = false;
    bool lacks_rate = false;
  };

  explicit RecordBatch(const PrefixMap& map) : map_(&map) {}

  // The record is from the line that `lines` has in hand.
  Result<> add(const FlowRecord& record, const LineReader& lines);
  void add_malformed(const Error& error) { records_.emplace_back(std::unexpected(error)); }
  [[nodiscard]] const std::vector<Result<Placed>>& records() const { return records_; }

 private:
  const PrefixMap* map_;
  std::vector<Result<Placed>> records_;
};

// Several threads call it at once, each with a chunk of its own.
using ChunkParser = std::function<Result<>(LineReader chunk, RecordBatch& batch)>;

// Reads the rest of `lines`, and hands the intake each flow once. Threads do not affect the result.
Result<> read_flow_records(LineReader& lines, const ChunkParser& parse, ImportIntake& intake);

}  // namespace heliostat
