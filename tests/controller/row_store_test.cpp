#include "control/controller/live/row_store.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace heliostat {
namespace {

constexpr std::size_t kStoredTors = 256;

class RowStoreTest : public testing::Test {
 protected:
  static Fabric stored_fabric() {
    Fabric fabric;
    fabric.tors = kStoredTors;
    return fabric;
  }

  DemandRow random_row(TorId src) {
    DemandRow row{src, gbps(random_.between(0, 50))};
    for (const TorId dst : id_range<TorId>(0, 8)) {
      if (dst != src && random_.between(0, 1) == 1) row.pairs.push_back({dst, gbps(random_.between(1, 400))});
    }
    return row;
  }

  // `store_` holds the rows of so many ToRs from `first` on, and `eager_` files them.
  void report(std::size_t first, std::size_t count) {
    ++version_.sequence;
    DemandRows message;
    for (const TorId src : id_range<TorId>(first, first + count)) message.add(random_row(src).view());
    std::vector<RowView> views;
    std::ranges::copy(message.views(), std::back_inserter(views));
    for (const RowView& row : views) eager_.keep(now_, version_, row);
    store_.hold(now_, version_, std::move(message), views);
  }

  void expect_same_rows() const {
    for (const TorId tor : store_.tors()) {
      ASSERT_EQ(store_.version(tor).sequence, eager_.version(tor).sequence);
      ASSERT_EQ(store_.row(tor).remainder, eager_.row(tor).remainder);
      ASSERT_TRUE(std::ranges::equal(store_.row(tor).pairs, eager_.row(tor).pairs));
    }
  }
  void expect_same_peaks(const DemandPeaks& peaks) const {
    for (const TorId tor : store_.tors()) {
      ASSERT_EQ(peaks.of(tor).pairs, eager_.peaks().of(tor).pairs);
      ASSERT_EQ(peaks.of(tor).uncarried, eager_.peaks().of(tor).uncarried);
    }
  }

  const Fabric fabric_ = stored_fabric();
  RowStore store_{fabric_};
  RowStore eager_{fabric_};
  RowStore::Version version_{Incarnation(1)};
  Random random_{1};
  Time now_;
};

TEST_F(RowStoreTest, NoAnswerDependsOnWhenRowsAreFiled) {
  for (int step = 0; step < 2000; ++step) {
    const auto tor = static_cast<std::size_t>(random_.between(0, 127));
    if (const std::int64_t what = random_.between(0, 99); what < 30) {
      report(tor, static_cast<std::size_t>(random_.between(0, 128)));
    } else if (what < 60) {
      const DemandRow row = random_row(TorId(tor));
      ++version_.sequence;
      for (RowStore* each : {&store_, &eager_}) each->keep(now_, version_, row.view());
    } else if (what < 96) {
      store_.file_some(now_ += 1ms);
    } else if (what < 98) {
      for (RowStore* each : {&store_, &eager_}) each->note_end(TorId(tor));
    } else {
      expect_same_peaks(store_.peaks());
    }
    ASSERT_NO_FATAL_FAILURE(expect_same_rows()) << "step " << step;
  }
}

TEST_F(RowStoreTest, ABurstIsFiledOnlyOnceItsStagesCanHaveLeftAndThenOverSeveralTurns) {
  report(0, kStoredTors);
  report(0, kStoredTors);
  const Time due = store_.file_some(now_);
  EXPECT_GT(due, now_ + 5ms);
  EXPECT_LT(due, now_ + fabric_.flight_time());
  EXPECT_FALSE(store_.filed_peaks().has_traffic());

  int turns = 1;
  while (store_.file_some(due) == due) ++turns;
  EXPECT_GT(turns, 2);
  expect_same_peaks(store_.filed_peaks());
}

TEST_F(RowStoreTest, FilingKeepsUpWithALoopThatIsNeverIdle) {
  for (int turn = 0; turn < 1000; ++turn, now_ += 1ms) {
    report(0, kStoredTors);
    store_.file_some(now_);
  }
  int turns = 0;
  while (store_.file_some(now_ + 1s) != kNever) ++turns;
  EXPECT_LT(turns, 30);
}

}  // namespace
}  // namespace heliostat
