#include "control/operator/notice_sender.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

// The leader's transport refuses a revoked requester by itself, and does not know who leads.
TEST(NoticeSender, ARefusalEndsTheCallEvenIfItsReceiptNamesNoTerm) {
  const NodeId leader{Role::kController, 0};
  NoticeSender sender({leader});
  std::optional<NoticeResult> result;
  Time now(1s);
  sender.submit(now, {.id = RequestId(1), .job = "j", .withdraws = true},
                [&](NoticeResult ended) { result = std::move(ended); });
  int refusals = 0;
  for (; !result; now += 1ms) {
    Outbox out;
    sender.tick(now, out);
    for (std::size_t next = 0; next < out.messages.size(); ++next) {
      const auto request = std::get<OperatorRequest>(out.messages[next].message);
      const auto& notice = std::get<NoticeRequest>(request.body);
      OperatorReply reply{.id = request.id, .receipt = NoticeReceipt{notice.asked_at, now}};
      if (notice.action == NoticeAction::kReadClock) {
        reply.receipt->leads_in = Token(1);
      } else {
        reply.outcome = Outcome::kRefused;
        reply.text = "revoked";
        ++refusals;
      }
      sender.receive(now, leader, std::move(reply), out);
    }
  }
  EXPECT_EQ(result->outcome, Outcome::kRefused);
  EXPECT_EQ(result->text, "revoked");
  EXPECT_EQ(refusals, 1);
}

}  // namespace
}  // namespace heliostat
