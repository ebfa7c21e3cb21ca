#include "protocol/row_changes.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace heliostat {
namespace {

constexpr std::size_t kChangedTors = 300;

DemandRow any_row(Random& random) {
  DemandRow row{TorId(0), Rate(random.between(0, kMaxDemand.value)), Bytes(random.between(0, 1 << 30))};
  row.congested = random.chance(0.5);
  row.partial = random.chance(0.5);
  for (const TorId dst : id_range<TorId>(1, kChangedTors)) {
    if (!random.chance(dst.value % 16 == 1 ? 0.8 : 0.02)) continue;
    const auto share = static_cast<std::uint8_t>(random.chance(0.8) ? kAlways : random.between(1, kAlways));
    row.pairs.push_back({dst, random.chance(0.8) ? kMaxDemand : Rate(random.between(0, 400'000)), share});
  }
  return row;
}

TEST(RowChanges, AChainOfChangesMakesEveryRowExactly) {
  Random random(1);
  DemandRow known;
  for (std::uint64_t sequence = 1; sequence < 1000; ++sequence) {
    const DemandRow next = any_row(random);
    std::string bytes;
    sequence % 10 == 1 ? put_whole_row(next.view(), sequence, bytes)
                       : put_row_change(known.view(), sequence - 1, next.view(), sequence, bytes);
    const RowPatch change = split_row_changes(bytes, kChangedTors).value_or(std::vector<RowPatch>()).at(0);
    EXPECT_EQ(change.sequence, sequence);
    DemandRow made;
    ASSERT_TRUE(apply_row_change(change, known.view(), kChangedTors, made));
    ASSERT_TRUE(
        std::tie(made.src, made.remainder, made.free_buffer, made.pairs, made.congested, made.partial) ==
        std::tie(next.src, next.remainder, next.free_buffer, next.pairs, next.congested, next.partial));
    known = made;
  }
}

TEST(RowChanges, OneNewPairTakesAFewBytesHoweverLongItsRow) {
  DemandRow before{TorId(4000), gbps(2000), mib(100)};
  for (std::size_t pair = 0; pair < 40; ++pair) before.pairs.push_back({TorId(90 * pair), gbps(80)});
  DemandRow after = before;
  after.pairs.push_back({TorId(4095), gbps(95)});
  std::string bytes;
  put_row_change(before.view(), 1'000'000, after.view(), 1'000'050, bytes);
  EXPECT_LE(bytes.size(), 14);
}

TEST(RowChanges, DamagedBytesAreRefusedOrMakeARowThatIsSafeToUse) {
  Random random(2);
  int refused = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    const DemandRow before = any_row(random);
    std::string bytes;
    put_row_change(before.view(), 1, any_row(random).view(), 2, bytes);
    bytes.replace(random.below(bytes.size()), 1, 1 + random.below(2), static_cast<char>(random.below(256)));
    for (const RowPatch& change : split_row_changes(bytes, kChangedTors).value_or(std::vector<RowPatch>())) {
      ASSERT_LT(change.src.value, kChangedTors);
      DemandRow made;
      if (!apply_row_change(change, before.view(), kChangedTors, made)) {
        ++refused;
        continue;
      }
      ASSERT_TRUE(std::ranges::is_sorted(made.pairs, std::less_equal(), &PairDemand::dst));
      for (const PairDemand& pair : made.pairs) ASSERT_LT(pair.dst.value, kChangedTors);
    }
  }
  EXPECT_GT(refused, 100);
}

}  // namespace
}  // namespace heliostat
