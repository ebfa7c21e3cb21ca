#include "experiment/results/pairs/pair_table.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

TEST(PairTable, PastItsLimitItKeepsThePairsThatLostAndThenThoseThatSentMost) {
  PairTable table(100, 3);
  ByteAudit audit;
  for (std::int64_t dst = 1; dst < 100; ++dst) {
    PairRow row{{TorId(0), TorId(dst)}};
    audit.totals.delivered[Path::kStatic] += row.by_path[Path::kStatic] = Bytes(1000 * dst);
    audit.totals.dropped[DropCause::kBufferOverflow] += row.dropped = Bytes(dst == 2 ? 7 : 0);
    row.offered = row.delivered() + row.dropped;
    table.add(row);
  }
  table.balance(audit, 0);
  std::vector<std::pair<TorId, std::int64_t>> kept;
  for (const PairRow& row : table.rows()) kept.emplace_back(row.dst, row.offered.value);
  EXPECT_EQ(kept, (decltype(kept){
                      {TorId(2), 2007}, {TorId(98), 98'000}, {TorId(99), 99'000}, {kAllTors, 4'751'000}}));
}

TEST(PairTable, WhatADeadHostSentButNeverAcknowledgedIsNotDelivered) {
  PairTable table(2);
  table.add({{TorId(0), TorId(1), {{Bytes(900)}}}, Bytes(1000)});
  ByteAudit audit;
  audit.totals.delivered[Path::kCircuit] = Bytes(600);
  audit.totals.dropped[DropCause::kTorDown] = Bytes(50);
  table.balance(audit, 0);
  PairRow sum;
  for (const PairRow& row : table.rows()) sum.add(row);
  EXPECT_EQ(sum.by_path[Path::kCircuit], Bytes(600));
  EXPECT_EQ(sum.dropped, Bytes(50));
}

}  // namespace
}  // namespace heliostat
