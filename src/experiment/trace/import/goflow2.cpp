// goflow2's JSON lines, with the key names of version 2 or 1. Its bytes are not yet scaled for sampling.
#include <boost/unordered/unordered_flat_map.hpp>

#include "experiment/trace/import/flow_records.h"
#include "experiment/trace/import/readers.h"
#include "formats/text/fields.h"
#include "formats/text/json_line.h"
#include "formats/text/timestamp.h"

namespace heliostat {
namespace {

enum class Key : std::uint8_t {
  kStart,
  kEnd,
  kReceived,
  kBytes,
  kSamplingRate,
  kSrc,
  kDst,
  kExporter,
  kProtocol,
  kSrcPort,
  kDstPort,
  kDirection,
  kType,
  kDomain,
  kPoint,
  kIn,
  kOut,
  kInVlan,
  kOutVlan,
  kInVrf,
  kTos,
  kIcmpType,
  kIcmpCode
};
constexpr auto enum_names(Key) {
  return std::to_array<std::string_view>({"time_flow_start_ns",
                                          "time_flow_end_ns",
                                          "time_received_ns",
                                          "bytes",
                                          "sampling_rate",
                                          "src_addr",
                                          "dst_addr",
                                          "sampler_address",
                                          "proto",
                                          "src_port",
                                          "dst_port",
                                          "flow_direction",
                                          "type",
                                          "observation_domain_id",
                                          "observation_point_id",
                                          "in_if",
                                          "out_if",
                                          "src_vlan",
                                          "dst_vlan",
                                          "ingress_vrf_id",
                                          "ip_tos",
                                          "icmp_type",
                                          "icmp_code"});
}

struct Spelling {
  Key key;
  Duration unit = 1ns;  // Of a time.
};

struct HashText {
  std::size_t operator()(std::string_view text) const { return hash_text(text); }
};
using Spellings = boost::unordered_flat_map<std::string_view, Spelling, HashText>;

Spellings all_spellings() {
  Spellings spellings = {{"TimeFlowStart", {Key::kStart, 1s}},
                         {"TimeFlowStartMs", {Key::kStart, 1ms}},
                         {"TimeFlowEnd", {Key::kEnd, 1s}},
                         {"TimeFlowEndMs", {Key::kEnd, 1ms}},
                         {"TimeReceived", {Key::kReceived, 1s}},
                         {"Bytes", {Key::kBytes}},
                         {"SamplingRate", {Key::kSamplingRate}},
                         {"SrcAddr", {Key::kSrc}},
                         {"DstAddr", {Key::kDst}},
                         {"SamplerAddress", {Key::kExporter}},
                         {"Proto", {Key::kProtocol}},
                         {"SrcPort", {Key::kSrcPort}},
                         {"DstPort", {Key::kDstPort}},
                         {"FlowDirection", {Key::kDirection}},
                         {"Type", {Key::kType}},
                         {"ObservationDomainId", {Key::kDomain}},
                         {"ObservationDomainID", {Key::kDomain}},
                         {"ObservationPointId", {Key::kPoint}},
                         {"ObservationPointID", {Key::kPoint}},
                         {"InIf", {Key::kIn}},
                         {"OutIf", {Key::kOut}},
                         {"SrcVlan", {Key::kInVlan}},
                         {"DstVlan", {Key::kOutVlan}},
                         {"IngressVrfId", {Key::kInVrf}},
                         {"IngressVrfID", {Key::kInVrf}},
                         {"IpTos", {Key::kTos}},
                         {"IPTos", {Key::kTos}},
                         {"IcmpType", {Key::kIcmpType}},
                         {"IcmpCode", {Key::kIcmpCode}}};
  for (const Key key : all_values<Key>()) spellings.emplace(name_of(key), Spelling{key});
  return spellings;
}

// The values that one line gives for our keys. An absent key reads as 0.
class Values {
 public:
  Values(simdjson::dom::object object, const Spellings& spellings, const LineReader& lines) : lines_(lines) {
    for (const auto [name, element] : object) {
      const auto found = spellings.find(name);
      if (found == spellings.end() || element.is_null()) continue;
      const auto [key, unit] = found->second;
      std::int64_t number = 0;
      const bool finer =
          has(key) && unit < values_[key]->unit && element.get(number) == simdjson::SUCCESS && number != 0;
      if (!has(key) || finer) values_[key] = {element, unit};
    }
  }

  [[nodiscard]] bool has(Key key) const { return values_[key].has_value(); }

  [[nodiscard]] Result<std::int64_t> number(Key key, std::int64_t highest) const {
    if (!has(key)) return 0;
    return lines_.locate(json_whole(values_[key]->element, highest), name_of(key));
  }

  [[nodiscard]] Result<Duration> time(Key key) const {
    if (!has(key)) return 0s;
    if (is_date(key)) return lines_.locate(parse_timestamp(text(key)), name_of(key));
    const Duration unit = values_[key]->unit;
    return unit * HELIO_TRY(number(key, kLatestTimestamp / unit));
  }

  [[nodiscard]] Result<IpAddress> address(Key key) const {
    if (has(key) && !values_[key]->element.is_string())
      return lines_.error("{} must be a string", name_of(key));
    if (text(key).empty() || text(key) == "<nil>") return 0;
    return lines_.locate(parse_address(text(key)), name_of(key));
  }

  // For a value that may be a name or a number, and is only compared.
  [[nodiscard]] std::uint64_t identity(Key key) const {
    std::uint64_t number = 0;
    return !has(key) || values_[key]->element.get(number) == simdjson::SUCCESS ? number
                                                                               : hash_text(text(key));
  }

  [[nodiscard]] std::uint64_t hash_of(auto... keys) const { return hash_parts({identity(keys)...}); }

 private:
  struct Value {
    simdjson::dom::element element;
    Duration unit;
  };

  // Empty unless the value is a string.
  [[nodiscard]] std::string_view text(Key key) const {
    std::string_view string;
    return has(key) && values_[key]->element.get(string) == simdjson::SUCCESS ? string : "";
  }

  // An empty string is a date that is missing.
  [[nodiscard]] bool is_date(Key key) const {
    return values_[key]->element.is_string() && (text(key).empty() || text(key).contains(':'));
  }

  const LineReader& lines_;
  EnumArray<Key, std::optional<Value>> values_;
};

Result<FlowRecord> to_record(const Values& values, const LineReader& lines, std::int64_t default_rate) {
  if (!values.has(Key::kBytes)) return lines.error("the record has no bytes key");
  FlowRecord record;
  record.start = HELIO_TRY(values.time(Key::kStart));
  const Duration end = HELIO_TRY(values.time(Key::kEnd));
  const Result<Duration> received = values.time(Key::kReceived);
  if (record.start == 0s) record.start = end > 0s ? end : HELIO_TRY(received);
  if (end > 0s && received.value_or(0s) > 0s) record.clue.lag = *received - end;
  if (end > 0s && end < record.start) return lines.error("the flow ends before it starts");
  record.duration = std::max(end, record.start) - record.start;

  record.src = HELIO_TRY(values.address(Key::kSrc));
  record.dst = HELIO_TRY(values.address(Key::kDst));
  record.exporter = HELIO_TRY(values.address(Key::kExporter));
  record.vantage = values.hash_of(Key::kDirection, Key::kType);
  record.domain = values.identity(Key::kDomain);
  record.crossing = Crossing::of(values.hash_of(Key::kPoint, Key::kIn, Key::kInVlan, Key::kInVrf, Key::kTos),
                                 values.hash_of(Key::kOut, Key::kOutVlan));
  if (values.has(Key::kSrcPort))
    record.transport =
        values.hash_of(Key::kProtocol, Key::kSrcPort, Key::kDstPort, Key::kIcmpType, Key::kIcmpCode);
  record.sampling_rate = HELIO_TRY(values.number(Key::kSamplingRate, UINT32_MAX));
  const std::int64_t rate = record.sampling_rate == 0 ? default_rate : *record.sampling_rate;
  record.bytes = Bytes(HELIO_TRY(values.number(Key::kBytes, kMaxRowBytes.value / rate))) * rate;
  record.multiplier = rate;
  return record;
}

Result<> parse_chunk(LineReader& lines, std::int64_t default_rate, RecordBatch& batch) {
  const Spellings spellings = all_spellings();
  simdjson::dom::parser parser;
  const auto parse_line = [&](std::string_view line) -> Result<FlowRecord> {
    const simdjson::dom::object object = HELIO_TRY(lines.locate(parse_json_line(parser, line)));
    return to_record(Values(object, spellings, lines), lines, default_rate);
  };
  while (const auto line = HELIO_TRY(lines.next())) {
    if (const Result<FlowRecord> record = parse_line(*line)) {
      HELIO_TRY(batch.add(*record, lines));
    } else {
      batch.add_malformed(record.error());
    }
  }
  return {};
}

}  // namespace

Result<> read_goflow2(ImportIntake& intake) {
  const std::int64_t default_rate = intake.options().sampling_rate.value_or(1);
  LineReader lines = HELIO_TRY(LineReader::open(intake.options().input));
  const auto parse = [&](LineReader chunk, RecordBatch& batch) {
    return parse_chunk(chunk, default_rate, batch);
  };
  return read_flow_records(lines, parse, intake);
}

}  // namespace heliostat
