#include "agents/tor/order_keeper.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "protocol/generation.h"
#include "support/driver.h"

namespace heliostat {
namespace {

class KeptOrders : public testing::Test {
 protected:
  bool offer(const HostOrders& orders, bool cut_off = false) {
    return keeper_.take(now_, {.cut_off = cut_off, .orders = orders, .has_orders = true}, out_);
  }
  // Returns whether the orders were taken.
  bool insist_on(const HostOrders& orders, Duration span, bool cut_off = false) {
    for (const Time end = now_ + span; now_ < end; now_ += 10ms) {
      if (offer(orders, cut_off)) return true;
    }
    return false;
  }
  OrderKeeper restarted(KeptRecord record) {
    Boot boot{.now = now_};
    boot.kept[KeptPart::kDrains] = std::move(record);
    return {site_, boot};
  }

  Site site_{tiny_fabric(), kTinyLayout};
  Time now_ = kStart;
  Outbox out_;
  OrderKeeper keeper_{site_, {.now = now_}};
  HostOrders earlier_{RequestId(7), Token(2), 1};
  HostOrders later_{RequestId(8), Token(3), 2, {{{.spine = SpineId(1)}}}};
};

class OrdersWithATrial : public KeptOrders {
 protected:
  OrdersWithATrial() {
    tried_.on_trial = {{{.spine = SpineId(2)}}};
    tried_.drains.add(tried_.on_trial);
    EXPECT_TRUE(offer(tried_));
    keeper_.kept(out_.keep[KeptPart::kDrains].value());
  }

  HostOrders tried_{RequestId(9), Token(3), 3, later_.drains};
};

TEST_F(OrdersWithATrial, ItLastsWhileALeaderRepeatsItAndIsNeverCalledClear) {
  for (const Time end = now_ + 5s; now_ < end; now_ += 10ms) {
    keeper_.take(now_, {.has_orders = true}, out_);
    ASSERT_FALSE(keeper_.expire(now_));
  }
  EXPECT_EQ(keeper_.closed(), tried_.drains);
  EXPECT_EQ(keeper_.unkept(), drain_bit(1));
  EXPECT_FALSE(keeper_.unwritten());
}

TEST_F(OrdersWithATrial, ItLapsesForGoodIfOnlyACollectorRepeatsIt) {
  for (const Time end = now_ + 300ms; now_ < end; now_ += 10ms)
    keeper_.take(now_, {.has_orders = true, .old_orders = true}, out_);
  EXPECT_TRUE(keeper_.expire(now_));
  EXPECT_EQ(keeper_.orders().id, HostOrders::lapsed(tried_.id));
  EXPECT_FALSE(insist_on(tried_, 5s));
  EXPECT_EQ(keeper_.closed(), later_.drains);
}

TEST_F(OrdersWithATrial, ARestartEndsItAndKeepsTheOtherDrains) {
  const OrderKeeper next = restarted({out_.keep[KeptPart::kDrains].value()});
  EXPECT_EQ(next.orders().id, HostOrders::lapsed(tried_.id));
  EXPECT_EQ(next.closed(), later_.drains);
}

TEST_F(KeptOrders, WhatAnEarlierReleaseWroteIsRead) {
  struct Orders {
    RequestId id;
    Token term;
    std::uint64_t count = 0;
    DrainSet drains;
    std::optional<bool> in_rounds;
    DrainSet waiting;
  };
  struct Stored {
    std::uint8_t format = 1;
    Orders orders;
  };
  const OrderKeeper next = restarted({encode(Stored{.orders = {later_.id, later_.term, 2, later_.drains}})});
  EXPECT_TRUE(next.known());
  EXPECT_EQ(next.closed(), later_.drains);
}

TEST_F(KeptOrders, EarlierOnesAreRefusedHoweverOldOursAre) {
  ASSERT_TRUE(offer(later_));
  for (int wakes = 0; wakes < 5; ++wakes) {
    now_ += 10s;
    EXPECT_FALSE(insist_on(earlier_, 1s));
  }
  EXPECT_FALSE(insist_on(earlier_, 1min, true));
}

TEST_F(KeptOrders, ABlankFolderTakesOnlyThoseThatALeaderHasJustGiven) {
  EXPECT_FALSE(insist_on(earlier_, 1min, true));
  EXPECT_FALSE(keeper_.take(now_, {.orders = earlier_, .has_orders = true, .old_orders = true}, out_));
  EXPECT_FALSE(keeper_.take(now_, {.has_orders = true, .old_orders = true}, out_));
  EXPECT_TRUE(keeper_.blank());
  EXPECT_TRUE(offer(earlier_));
  EXPECT_TRUE(offer(later_, true));
}

TEST_F(KeptOrders, ALeaderThatGoesOnGivingEarlierOnesIsObeyed) {
  ASSERT_TRUE(offer(later_));
  EXPECT_TRUE(insist_on(earlier_, 2s));
  EXPECT_TRUE(keeper_.orders().drains.empty());
}

TEST_F(KeptOrders, ACollectorThatNoLeaderGivesOrdersCannotInsistOnItsLastOnes) {
  ASSERT_TRUE(offer(later_));
  for (const Time end = now_ + 1min; now_ < end; now_ += 10ms)
    ASSERT_FALSE(keeper_.take(now_, {.orders = earlier_, .has_orders = true, .old_orders = true}, out_));
  EXPECT_FALSE(insist_on(earlier_, 1s));
}

TEST_F(KeptOrders, TheyOutlastARestartWithTheirRank) {
  ASSERT_TRUE(offer(later_));
  OrderKeeper next = restarted({out_.keep[KeptPart::kDrains].value()});
  EXPECT_EQ(next.orders().drains, later_.drains);
  EXPECT_EQ(next.unkept(), DrainBits());
  EXPECT_FALSE(next.take(now_, {.orders = earlier_, .has_orders = true}, out_));
}

TEST_F(KeptOrders, ADrainThatHasClosedNeverWaitsAgain) {
  HostOrders waiting = later_;
  waiting.waiting = later_.drains;
  ASSERT_TRUE(offer(waiting));
  keeper_.kept(out_.keep[KeptPart::kDrains].value());
  EXPECT_TRUE(keeper_.closed().empty());
  EXPECT_EQ(keeper_.unkept(), drain_bit(0));
  EXPECT_FALSE(keeper_.long_unkept(now_ + 1min));

  ASSERT_TRUE(offer(later_));
  EXPECT_EQ(keeper_.unkept(), drain_bit(0));
  keeper_.kept(out_.keep[KeptPart::kDrains].value());
  EXPECT_EQ(keeper_.unkept(), DrainBits());
  EXPECT_FALSE(insist_on(waiting, 2s));
  EXPECT_EQ(restarted({out_.keep[KeptPart::kDrains].value()}).closed(), later_.drains);
}

TEST_F(KeptOrders, UnreadableOnesAreUnknownUntilALeaderHasSpoken) {
  for (const KeptRecord& record : {KeptRecord{.damaged = true}, KeptRecord{"nonsense"}}) {
    OrderKeeper next = restarted(record);
    EXPECT_FALSE(next.take(now_, {}, out_));
    EXPECT_FALSE(next.known());
    EXPECT_TRUE(next.take(now_, {.has_orders = true}, out_));
    EXPECT_TRUE(next.known());
  }
}

TEST_F(KeptOrders, ALeaderThatNoSwitchConfirmsEndsOnlyDrainsOfItsOwnGeneration) {
  ASSERT_TRUE(offer(later_));
  const auto takes = [&](Token term) {
    return keeper_.take(
        now_, {.orders = HostOrders{RequestId(9), term, 3}, .has_orders = true, .unconfirmed = true}, out_);
  };
  EXPECT_FALSE(takes(start_generation(later_.term, ReplicaId(0), 1)));
  EXPECT_TRUE(takes(later_.term));
}

}  // namespace
}  // namespace heliostat
