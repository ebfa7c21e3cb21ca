// The link model's exchange with the hosts, when messages are lost or hosts fall silent.
#include "emulation/link_model/link_service.h"

#include <gtest/gtest.h>

#include <map>

#include "data_plane/rig.h"

namespace heliostat {
namespace {

class LinkServiceTest : public testing::Test {
 protected:
  // ToR 0 of host 0 sends twice what its rotors carry.
  void report(int host, std::uint64_t sequence, bool restates) {
    LoadReport load{sequence, restates, true, now_ - 1ms, now_};
    load.sent_at = now_;
    if (host == 0 && restates) load.changes.push_back({TorId(0), TorId(1), now_ - 1ms, gbps(1400)});
    service_.hear(HostId(host), std::move(load));
  }

  std::map<int, LoadAnswer> answers_within(Duration span) {
    std::map<int, LoadAnswer> answers;
    const Time end = now_ + span;
    for (Time due = now_; due <= end;) {
      due = service_.advance(
          due, [&](HostId host, LoadAnswer answer) { answers[host.value] = std::move(answer); });
    }
    now_ = end;
    return answers;
  }

  Site site_{fabric_of(16, 0, 8), {16, 2}};
  LinkService service_{site_};
  Time now_{1000s};
};

TEST_F(LinkServiceTest, RefusesReportsAfterAGapUntilTheHostRestates) {
  report(0, 1, true);
  EXPECT_EQ(answers_within(1ms).at(0).refused, 0);
  report(0, 3, false);
  EXPECT_EQ(answers_within(1ms).at(0).refused, 3);
  report(0, 4, true);
  const Time until = now_;
  const LoadAnswer answer = answers_within(1ms).at(0);
  EXPECT_EQ(answer.refused, 0);
  EXPECT_EQ(answer.until, until);
  EXPECT_EQ(answer.rates.size(), 8);  // The host may have forgotten all.
}

TEST_F(LinkServiceTest, WaitsForASilentHostOnlyBrieflyAndThenForgetsItsLoad) {
  report(0, 1, true);
  report(1, 1, true);
  EXPECT_GT(Rate(answers_within(1ms).at(1).rates.back().rotor_transit), Rate());
  report(1, 2, false);
  EXPECT_FALSE(answers_within(40ms).contains(1));
  EXPECT_TRUE(answers_within(20ms).contains(1));
  answers_within(300ms);
  report(1, 3, true);
  EXPECT_EQ(Rate(answers_within(1ms).at(1).rates.back().rotor_transit), Rate());
}

}  // namespace
}  // namespace heliostat
