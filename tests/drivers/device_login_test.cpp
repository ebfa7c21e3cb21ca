#include "drivers/gnmi/device_login.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "drivers/gnmi/gnmi_errors.h"

namespace heliostat {
namespace {

class DeviceLoginTest : public testing::Test {
 protected:
  using Call = DeviceLogin::Call;
  using Code = GnmiError::Code;

  void SetUp() override {
    std::ofstream(file_) << "se\"cret\r\n";
    ASSERT_TRUE(login_.read_password());
  }
  void TearDown() override { std::filesystem::remove(file_); }
  // A caller asks ten times a second. The server asks no login for its capabilities.
  int failed_logins(Duration span, Code code) {
    int failures = 0;
    for (const Time end = now_ + span; now_ < end; now_ += 100ms) {
      if (login_.admit(now_, Call::kCapabilities)) login_.succeeded(Call::kCapabilities);
      if (!login_.admit(now_, Call::kSubscribe)) continue;
      login_.failed(now_, Call::kSubscribe, {code, "no"});
      ++failures;
    }
    return failures;
  }

  const std::filesystem::path file_ = testing::TempDir() + "password-" + std::to_string(getpid());
  DeviceLogin login_{file_};
  Time now_{1h};
};

TEST_F(DeviceLoginTest, AWrongPasswordIsTriedLessAndLessOftenAndANewOneAtOnce) {
  for (const Code code : {Code::kUnauthenticated, Code::kPermissionDenied}) {
    EXPECT_EQ(failed_logins(1min, code), 5);
    failed_logins(10min, code);
    EXPECT_EQ(failed_logins(10min, code), 2);
    const std::string next = std::to_string(now_.time_since_epoch().count());
    std::ofstream(file_) << next;
    EXPECT_TRUE(login_.admit(now_, Call::kSubscribe));
    EXPECT_EQ(login_.password(), next);
  }
}

TEST_F(DeviceLoginTest, FailedLoginsOfEveryKindOfCallLengthenOnePause) {
  for (const Call call : {Call::kGet, Call::kCapabilities, Call::kSet})
    login_.failed(now_, call, {Code::kUnauthenticated, "no"});
  EXPECT_FALSE(login_.admit(now_ + 7s, Call::kSubscribe));
  EXPECT_TRUE(login_.admit(now_ + 8s, Call::kSubscribe));
  login_.succeeded(Call::kSubscribe);
  login_.failed(now_, Call::kGet, {Code::kUnauthenticated, "no"});
  EXPECT_TRUE(login_.admit(now_ + 2s, Call::kGet));
}

TEST_F(DeviceLoginTest, AnyCodeCountsAsAFailedLoginIfUnlikeCallsGetItInTheSameWords) {
  login_.failed(now_, Call::kCapabilities, {Code::kUnknown, "invalid login"});
  login_.failed(now_, Call::kSet, {Code::kUnknown, "port in use"});
  EXPECT_TRUE(login_.admit(now_, Call::kSet));
  login_.failed(now_, Call::kEmptySet, {Code::kUnknown, "invalid login"});
  for (const Call call : {Call::kCapabilities, Call::kSubscribe, Call::kSet})
    EXPECT_FALSE(login_.admit(now_, call));
}

TEST_F(DeviceLoginTest, APasswordThatIsRefusedAsUnknownBehindOpenCapabilitiesIsTriedSeldom) {
  int tries = 0;
  for (const Time end = now_ + 10min; now_ < end; now_ += 100ms) {
    if (login_.admit(now_, Call::kCapabilities)) login_.succeeded(Call::kCapabilities);
    for (const Call call : {Call::kGet, Call::kEmptySet, Call::kSet, Call::kEmptySet, Call::kSet}) {
      if (login_.admit(now_, call))
        login_.failed(now_, call, {Code::kUnknown, fmt::format("bad login, request f{}-ab", ++tries)});
    }
    if (end - now_ == 9min) {
      EXPECT_LE(tries, 10);
    }
  }
  EXPECT_LE(tries, 12);
}

TEST_F(DeviceLoginTest, SoIsOneThatEachKindOfCallRefusesInWordsOfItsOwn) {
  int tries = 0;
  for (const Time end = now_ + 10min; now_ < end; now_ += 500ms) {
    if (login_.admit(now_, Call::kCapabilities)) login_.succeeded(Call::kCapabilities);
    for (const Call call : {Call::kGet, Call::kEmptySet, Call::kSet, Call::kEmptySet, Call::kSet}) {
      if (!login_.admit(now_, call)) continue;
      login_.failed(now_, call, {Code::kUnknown, call == Call::kGet ? "cannot read" : "cannot write"});
      ++tries;
    }
  }
  EXPECT_LE(tries, 16);
}

TEST_F(DeviceLoginTest, NeitherALockNorATerseServerPassesForAWrongPassword) {
  for (int round = 0; round < 3; ++round) {
    login_.succeeded(Call::kGet);
    for (const Call call : {Call::kEmptySet, Call::kSet})
      login_.failed(now_, call, {Code::kUnknown, "locked"});
  }
  for (const Call call : {Call::kGet, Call::kEmptySet}) login_.failed(now_, call, {Code::kUnknown, "error"});
  for (const Call call : {Call::kGet, Call::kSet})
    login_.failed(now_, call, {Code::kInvalidArgument, "error"});
  for (const Call call : {Call::kGet, Call::kEmptySet, Call::kSet}) EXPECT_TRUE(login_.admit(now_, call));
}

TEST_F(DeviceLoginTest, OnlyAFailedLoginHoldsBackOtherCalls) {
  login_.failed(now_, Call::kSet, {Code::kPermissionDenied, "not this port"});
  login_.failed(now_, Call::kGet, {Code::kPermissionDenied, "not this path"});
  EXPECT_TRUE(login_.admit(now_, Call::kSet));
  login_.failed(now_, Call::kGet, {Code::kUnauthenticated, "no"});
  EXPECT_FALSE(login_.admit(now_, Call::kSet));
}

TEST(GnmiErrors, OnlyADenialThatSpeaksOfArbitrationMeansThatAnotherAgentHasTheDevice) {
  for (const char* text :
       {"a higher election_id has been seen", "Election ID is smaller than the current Master"})
    EXPECT_TRUE(is_outranked({GnmiError::Code::kPermissionDenied, text})) << text;
  for (const char* text : {"locked by user netmaster", "locked by master", "bad port selection id"})
    EXPECT_FALSE(is_outranked({GnmiError::Code::kPermissionDenied, text})) << text;
}

TEST_F(DeviceLoginTest, NoErrorShowsThePasswordOrBlamesElectionIdsForIt) {
  for (const Code code : {Code::kUnauthenticated, Code::kPermissionDenied, Code::kUnknown}) {
    const std::string shown =
        explain(login_.failed(now_, Call::kEmptySet, {code, R"(bad se"cret, or "se\"cret")"}));
    EXPECT_THAT(shown,
                testing::Not(testing::AnyOf(testing::HasSubstr("cret"), testing::HasSubstr("election"))));
  }
}

}  // namespace
}  // namespace heliostat
