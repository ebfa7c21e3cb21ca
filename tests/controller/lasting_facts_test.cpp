#include <gmock/gmock.h>

#include "control/controller/requests/request_text.h"
#include "control/controller/state/stored_form.h"
#include "support/driver.h"

namespace heliostat {
namespace {

TEST(LastingFacts, OutlastTheHistoryAndASnapshot) {
  const Site site(tiny_fabric(), kTinyLayout);
  CommittedState state(site.fabric);
  const auto commit = [&](const OperatorRequest& request, const Entry& entry) {
    ASSERT_TRUE(state.apply(Token(1), RecordEntry{record_of(request, Time(1s * request.id.value), "ana")}));
    ASSERT_TRUE(state.apply(Token(1), entry));
  };
  const ChangeCredential issue{.name = "bo", .key = {1}};
  commit({RequestId(1), issue}, CredentialEntry{RequestId(1), issue});
  commit({RequestId(2), RollBack{}}, ScheduleEntry{RequestId(2)});
  for (const RequestId id : id_range<RequestId>(3, 3 + RequestHistory::kMostRecords))
    commit({id, SetPaused{}}, SettingEntry{id, SetPaused{}});
  ASSERT_TRUE(state.apply(Token(1), DateEntry{Time(1s), Time(61s)}));

  CommittedState later(site.fabric);
  ASSERT_TRUE(restore_snapshot(encode_snapshot(state), site.id_limits(), later));
  EXPECT_THAT(later.lasting().token_records,
              testing::ElementsAre(testing::Field(&StoredRequest::at, Time(1s))));
  EXPECT_EQ(later.lasting().rollback, 2);
  EXPECT_EQ(later.date_ahead(Token(1)), 1min);
  EXPECT_EQ(later.date_ahead(Token(2)), 0s);
}

}  // namespace
}  // namespace heliostat
