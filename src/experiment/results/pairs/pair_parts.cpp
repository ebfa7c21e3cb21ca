#include "experiment/results/pairs/pair_parts.h"

#include <bit>
#include <protozero/varint.hpp>

namespace heliostat {
namespace {

constexpr std::size_t kPackedBlockBytes = 16 << 10;

// A part is packed as its key, a bit for each of these that is not 0, and then those. The paths come first.
enum PartField : std::uint8_t {
  kDroppedField = EnumArray<Path, Bytes>().items.size(),
  kCrowdedField,
  kWaitedLowField,
  kWaitedHighField,
  kOfferedField,
  kLongestFlowField,
  kFromField,
  kLengthField,  // One more than the span's, so that 0 means that there is none.
  kPartFields
};
using PartFields = std::array<std::uint64_t, kPartFields>;

std::uint64_t as_field(std::int64_t value) { return static_cast<std::uint64_t>(value); }
std::int64_t from_field(std::uint64_t field) { return static_cast<std::int64_t>(field); }

PartFields fields_of(const PairRow& part, const std::optional<PairParts::Span>& sent) {
  PartFields fields{};
  std::ranges::transform(part.by_path.items, fields.begin(),
                         [](Bytes bytes) { return as_field(bytes.value); });
  fields[kDroppedField] = as_field(part.dropped.value);
  fields[kCrowdedField] = as_field(part.crowded.value);
  fields[kWaitedLowField] = static_cast<std::uint64_t>(part.waited_byte_nanos);
  fields[kWaitedHighField] = static_cast<std::uint64_t>(part.waited_byte_nanos >> 64U);
  fields[kOfferedField] = as_field(part.offered.value);
  fields[kLongestFlowField] = as_field(part.longest_flow_us) - as_field(PairRow::kNoFlow);
  if (sent) {
    fields[kFromField] = as_field(sent->from.time_since_epoch().count());
    fields[kLengthField] = as_field((sent->until - sent->from).count()) + 1;
  }
  return fields;
}

PairRow part_of(std::uint64_t key, const PartFields& fields) {
  PairRow part{{.src = TorId(key >> 16U),
                .dst = TorId(key % (1U << 16U)),
                .dropped = Bytes(from_field(fields[kDroppedField])),
                .crowded = Bytes(from_field(fields[kCrowdedField])),
                .waited_byte_nanos =
                    (PairBytes::Wide{from_field(fields[kWaitedHighField])} << 64U) + fields[kWaitedLowField]},
               Bytes(from_field(fields[kOfferedField])),
               from_field(fields[kLongestFlowField] + as_field(PairRow::kNoFlow))};
  for (std::size_t path = 0; path < kDroppedField; ++path)
    part.by_path.items[path] = Bytes(from_field(fields[path]));
  return part;
}

std::optional<PairParts::Span> span_in(const PartFields& fields) {
  if (fields[kLengthField] == 0) return std::nullopt;
  const Time from{Duration(from_field(fields[kFromField]))};
  return PairParts::Span{from, from + Duration(from_field(fields[kLengthField] - 1))};
}

}  // namespace

Result<> PairParts::add(const PairRow& part, std::optional<Span> sent) {
  const PartFields fields = fields_of(part, sent);
  std::uint64_t present = 0;
  for (std::size_t field = 0; field < fields.size(); ++field)
    present |= std::uint64_t{fields[field] != 0} << field;
  std::array<char, std::size_t{kPartFields + 2} * protozero::max_varint_length> packed;
  char* end = packed.data();
  const auto put = [&](std::uint64_t value) { end += protozero::add_varint_to_buffer(end, value); };
  put(part.key() - (std::uint32_t{first_.value} << 16U));
  put(present);
  for (; present != 0; present &= present - 1) put(fields[std::countr_zero(present)]);
  open_.insert(open_.end(), packed.data(), end);
  if (open_.size() + packed.size() <= kPackedBlockBytes) return {};
  const Block block{file_.size_bytes(), open_.size()};
  HELIO_TRY(file_.append(std::span(open_)));
  blocks_.push_back(block);
  open_.clear();
  return {};
}

void PairParts::unpack(std::span<const char> block, const Visitor& visit) const {
  const char* end = block.data() + block.size();
  for (const char* at = block.data(); at != end;) {
    const std::uint64_t key = protozero::decode_varint(&at, end) + (std::uint32_t{first_.value} << 16U);
    PartFields fields{};
    for (std::uint64_t present = protozero::decode_varint(&at, end); present != 0; present &= present - 1)
      fields[std::countr_zero(present)] = protozero::decode_varint(&at, end);
    visit(part_of(key, fields), span_in(fields));
  }
}

void PairParts::for_each(const Visitor& visit) const {
  const std::size_t stored = blocks_.size();
  std::vector<char> block = open_;
  unpack(block, visit);
  for (std::size_t index = 0; index < stored; ++index) {
    block.resize(blocks_[index].size_bytes);
    file_.read(blocks_[index].offset_bytes, std::span(block));
    unpack(block, visit);
  }
}

std::vector<PairRow> PairParts::sums() const {
  if (blocks_.empty() && open_.empty()) return {};
  std::vector<std::uint32_t> places(kSources * (tors_ + 1));  // In `rows`, counted from 1.
  std::vector<PairRow> rows;
  for_each([&](const PairRow& part, const std::optional<Span>& /*sent*/) {
    const std::size_t source = part.src.value - first_.value;
    std::uint32_t& place = places[(source * (tors_ + 1)) + std::min<std::size_t>(part.dst.value, tors_)];
    if (place != 0) return rows[place - 1].add(part);
    rows.push_back(part);
    place = static_cast<std::uint32_t>(rows.size());
  });
  std::vector<PairRow> in_order;
  in_order.reserve(rows.size());
  for (const std::uint32_t place : places) {
    if (place != 0) in_order.push_back(rows[place - 1]);
  }
  return in_order;
}

}  // namespace heliostat
