// Every number is in LEB128. A change is its ToR, `sequence`, `since`, and the length of its body. The body
// has the steps in the remainder and the free buffer, and then each pair that differs, in rising order.
#include "protocol/row_changes.h"

#include <array>

#include "base/check.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostNumberBytes = 10;

// In the three low bits of the remainder's step.
constexpr std::uint64_t kCongested = 1;
constexpr std::uint64_t kInGrains = 2;
constexpr std::uint64_t kPartial = 4;
// In the two low bits of the distance from the last pair's receiver.
enum PairEdit : std::uint8_t { kEnds, kSendsSteadily, kSendsWithPauses };

char* put_number(char* at, std::uint64_t number) {
  for (; number >= 0x80; number >>= 7) *at++ = static_cast<char>(number | 0x80);
  *at++ = static_cast<char>(number);
  return at;
}

// Small steps of either sign become small numbers. Both wrap around, so that no input can overflow.
std::uint64_t step_between(std::int64_t from, std::int64_t to) {
  const std::uint64_t step = static_cast<std::uint64_t>(to) - static_cast<std::uint64_t>(from);
  return (step << 1) ^ (0 - (step >> 63));
}
std::int64_t after_step(std::int64_t from, std::uint64_t step, std::uint64_t unit = 1) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(from) +
                                   (unit * ((step >> 1) ^ (0 - (step & 1)))));
}

// After a failure it is empty, and reads zeros.
struct NumberReader {
  std::uint64_t next(std::uint64_t most = ~std::uint64_t{0}) {
    std::uint64_t number = 0;
    for (std::size_t at = 0; at < std::min(left.size(), kMostNumberBytes); ++at) {
      const auto byte = static_cast<std::uint8_t>(left[at]);
      number |= std::uint64_t{byte & 0x7fU} << (7 * at);
      if (byte >= 0x80) continue;
      if (number > most) break;
      left.remove_prefix(at + 1);
      return number;
    }
    good = false;
    left = {};
    return 0;
  }

  std::string_view left;
  bool good = true;
};

char* put_pair_edits(char* at, std::span<const PairDemand> before, std::span<const PairDemand> after) {
  TorId last(0);
  const auto begin = [&](TorId dst, PairEdit edit) {
    at = put_number(at, (static_cast<std::uint64_t>(dst.value - std::exchange(last, dst).value) << 2) | edit);
  };
  auto old = before.begin();
  for (const PairDemand& pair : after) {
    for (; old != before.end() && old->dst < pair.dst; ++old) begin(old->dst, kEnds);
    if (old != before.end() && old->dst == pair.dst) {
      const bool same = *old == pair;
      ++old;
      if (same) continue;
    }
    begin(pair.dst, pair.share == kAlways ? kSendsSteadily : kSendsWithPauses);
    at = put_number(at, static_cast<std::uint64_t>(pair.rate.value));
    if (pair.share != kAlways) at = put_number(at, pair.share);
  }
  for (; old != before.end(); ++old) begin(old->dst, kEnds);
  return at;
}

}  // namespace

void put_row_change(const RowView& before, std::uint64_t earlier, const RowView& after,
                    std::uint64_t sequence, std::string& out) {
  HELIO_CHECK(std::max(before.pairs.size(), after.pairs.size()) <= kMaxRowEntries);
  // One number for each old pair, and three for each new one.
  std::array<char, (2 + 4 * kMaxRowEntries) * kMostNumberBytes> body;  // NOLINT(*-member-init): too large.
  const bool in_grains = (before.free_buffer.value | after.free_buffer.value) % kBufferGrain == 0;
  const auto counted = [&](Bytes free) { return in_grains ? free.value / kBufferGrain : free.value; };
  char* end = put_number(body.data(), (step_between(before.remainder.value, after.remainder.value) << 3) |
                                          (in_grains ? kInGrains : 0) | (after.congested ? kCongested : 0) |
                                          (after.partial ? kPartial : 0));
  end = put_number(end, step_between(counted(before.free_buffer), counted(after.free_buffer)));
  end = put_pair_edits(end, before.pairs, after.pairs);
  const auto length = static_cast<std::uint64_t>(end - body.data());

  std::array<char, 4 * kMostNumberBytes> head{};
  end = head.data();
  for (const std::uint64_t number : {std::uint64_t{after.src.value}, sequence, sequence - earlier, length})
    end = put_number(end, number);
  out.append(head.data(), end).append(body.data(), length);
}

void put_whole_row(const RowView& row, std::uint64_t sequence, std::string& out) {
  put_row_change({}, sequence, row, sequence, out);
}

std::size_t whole_row_bytes(std::size_t pairs) {
  constexpr std::size_t kHeadBytes = 20;
  constexpr std::size_t kPairBytes = 5;
  return kHeadBytes + (pairs * kPairBytes);
}

std::optional<std::vector<RowPatch>> split_row_changes(std::string_view bytes, std::size_t tors) {
  constexpr std::size_t kUsualChangeBytes = 16;
  std::vector<RowPatch> changes;
  changes.reserve(bytes.size() / kUsualChangeBytes);
  for (NumberReader in{bytes}; !in.left.empty();) {
    RowPatch change{TorId(in.next(tors - 1)), in.next()};
    change.since = in.next(change.sequence);
    const std::uint64_t length = in.next();
    if (!in.good || length > in.left.size()) return std::nullopt;
    change.body = in.left.substr(0, length);
    in.left.remove_prefix(length);
    changes.push_back(change);
  }
  return changes;
}

bool apply_row_change(const RowPatch& change, const RowView& before, std::size_t tors, DemandRow& after) {
  const RowView start = change.whole() ? RowView() : before;
  NumberReader in{change.body};
  const std::uint64_t first = in.next();
  after.src = change.src;
  after.congested = (first & kCongested) != 0;
  after.partial = (first & kPartial) != 0;
  after.remainder = Rate(after_step(start.remainder.value, first >> 3));
  after.free_buffer =
      Bytes(after_step(start.free_buffer.value, in.next(), (first & kInGrains) != 0 ? kBufferGrain : 1));
  after.pairs.clear();
  auto old = start.pairs.begin();
  for (std::uint64_t dst = 0; !in.left.empty();) {
    const std::uint64_t number = in.next();
    const std::uint64_t edit = number & 3;
    dst += number >> 2;
    if (dst >= tors || edit > kSendsWithPauses || after.pairs.size() > kMaxRowEntries) return false;
    for (; old != start.pairs.end() && old->dst.value < dst; ++old) after.pairs.push_back(*old);
    if (old != start.pairs.end() && old->dst.value == dst) ++old;
    if (edit == kEnds) continue;
    const Rate rate(static_cast<std::int64_t>(in.next(static_cast<std::uint64_t>(kMaxDemand.value))));
    const auto share = static_cast<std::uint8_t>(edit == kSendsWithPauses ? in.next(kAlways) : kAlways);
    after.pairs.push_back({TorId(dst), rate, share});
  }
  after.pairs.insert(after.pairs.end(), old, start.pairs.end());
  return in.good && after.view().well_formed();
}

}  // namespace heliostat
