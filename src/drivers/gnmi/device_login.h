#pragma once

#include <array>
#include <map>
#include <mutex>

#include "drivers/gnmi/devices_file.h"

namespace heliostat {

// An agent's password for one device, over all of its connections. Each call is a login, and login servers
// lock an account after a few that fail. So once one has failed, calls are held back for longer and longer,
// unless the password file changes. Any thread may call it.
class DeviceLogin {
 public:
  enum class Call : std::uint8_t { kCapabilities, kGet, kSubscribe, kEmptySet, kSet, kOptional };

  explicit DeviceLogin(std::filesystem::path password_file) : file_(std::move(password_file)) {}

  Result<> read_password();
  [[nodiscard]] std::string password() const;
  // Gives the last refusal again if the call must not be made now.
  GnmiResult<> admit(Time now, Call call);
  void succeeded(Call call);
  // Returns the error without the password, which a device may echo.
  GnmiError failed(Time now, Call call, GnmiError error);

 private:
  // There is one for each kind of call, because a server may ask no login for some kinds, or deny only some.
  struct Refusal {
    GnmiError error;
    Duration pause{};
    Time until = kLongAgo;
    bool of_login = false;  // It holds back every kind.
  };

  [[nodiscard]] const Refusal* holding_back(Time now, Call call) const;
  bool fails_like_another_kind(Call call, const GnmiError& error);
  bool fails_whatever_it_asks(Call call, const GnmiError& error);
  Result<> read_password_locked();

  const std::filesystem::path file_;
  mutable std::mutex mutex_;  // Guards all that follows.
  std::string password_;
  std::string earlier_password_;     // A call that is under way may still have it.
  std::map<Call, GnmiError> gists_;  // Of each kind's last error, since the password last worked.
  int failed_sets_ = 0;              // Likewise.
  std::array<Refusal, static_cast<std::size_t>(Call::kOptional) + 1> refusals_;
};

// The same connection, with every call put to `login`. One that is held back fails at once, on the caller's
// thread.
std::unique_ptr<GnmiTarget> guard_logins(std::unique_ptr<GnmiTarget> connection,
                                         std::shared_ptr<DeviceLogin> login);

}  // namespace heliostat
