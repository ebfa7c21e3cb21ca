#include "drivers/gnmi/device_login.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <regex>
#include <utility>

#include "base/files.h"
#include "drivers/gnmi/gnmi_errors.h"
#include "formats/text/json_text.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

constexpr Duration kFirstLoginPause = 2s;
constexpr Duration kLongestLoginPause = 5min;

void hide(const std::string& password, std::string& message) {
  if (password.empty()) return;
  const std::string quoted = Json(password).dump();
  boost::replace_all(message, quoted.substr(1, quoted.size() - 2), "***");
  boost::replace_all(message, password, "***");
}

// Without the times and the ids of requests that a server may add.
GnmiError gist_of(const GnmiError& error) {
  static const std::regex kNumbered(R"([\w-]*\d[\w-]*)");
  constexpr std::size_t kMostLetters = 300;
  return {error.code, std::regex_replace(error.message.substr(0, kMostLetters), kNumbered, "0")};
}

class GuardedConnection final : public GnmiTarget {
 public:
  using Call = DeviceLogin::Call;

  GuardedConnection(std::unique_ptr<GnmiTarget> inner, std::shared_ptr<DeviceLogin> login)
      : login_(std::move(login)), inner_(std::move(inner)) {}

  void start_set(GnmiSet request, const GnmiPatience& patience, OnSetDone done) override {
    const Call kind = request.empty() ? Call::kEmptySet : Call::kSet;
    const Call call = patience.optional ? Call::kOptional : kind;
    if (const GnmiResult<> admitted = login_->admit(clock_now(), call); !admitted)
      return done(std::unexpected(admitted.error()));
    inner_->start_set(std::move(request), patience,
                      [this, call, done = std::move(done)](GnmiResult<GnmiTime> answer) {
                        done(judged(call, std::move(answer)));
                      });
  }

  std::unique_ptr<GnmiStream> subscribe(const GnmiSubscription& request, const GnmiPatience& patience,
                                        OnNotification each) override {
    if (const GnmiResult<> admitted = login_->admit(clock_now(), Call::kSubscribe); !admitted) {
      each(std::unexpected(admitted.error()));
      return std::make_unique<GnmiStream>();
    }
    // A stream that goes on says nothing of whether a new login would succeed.
    return inner_->subscribe(
        request, patience, [this, each = std::move(each)](GnmiResult<GnmiNotification> news) {
          each(news && !news->synced ? std::move(news) : judged(Call::kSubscribe, std::move(news)));
        });
  }

  GnmiResult<std::string> knock(const GnmiPatience& patience) override { return inner_->knock(patience); }

  GnmiResult<GnmiCapabilities> capabilities(const GnmiPatience& patience) override {
    HELIO_TRY(login_->admit(clock_now(), Call::kCapabilities));
    return judged(Call::kCapabilities, inner_->capabilities(patience));
  }

  GnmiResult<GnmiNotification> get(const GnmiScope& scope, const std::string& path,
                                   const GnmiPatience& patience) override {
    const Call call = patience.optional ? Call::kOptional : Call::kGet;
    HELIO_TRY(login_->admit(clock_now(), call));
    return judged(call, inner_->get(scope, path, patience));
  }

 private:
  template <class T>
  GnmiResult<T> judged(Call call, GnmiResult<T> answer) {
    if (!answer) return std::unexpected(login_->failed(clock_now(), call, std::move(answer.error())));
    login_->succeeded(call);
    return answer;
  }

  std::shared_ptr<DeviceLogin> login_;
  std::unique_ptr<GnmiTarget> inner_;
};

}  // namespace

Result<> DeviceLogin::read_password() {
  const std::scoped_lock lock(mutex_);
  return read_password_locked();
}

Result<> DeviceLogin::read_password_locked() {
  std::string password = HELIO_TRY(read_whole_file(file_));
  password.erase(password.find_last_not_of("\r\n") + 1);
  if (!is_printable_ascii(password))
    return bad_input("{}: gRPC carries only a password of printable ASCII", file_.string());
  if (password == password_) return {};
  earlier_password_ = std::exchange(password_, std::move(password));
  refusals_ = {};
  return {};
}

std::string DeviceLogin::password() const {
  const std::scoped_lock lock(mutex_);
  return password_;
}

const DeviceLogin::Refusal* DeviceLogin::holding_back(Time now, Call call) const {
  const auto* found = std::ranges::find_if(refusals_, [&](const Refusal& refusal) {
    return now < refusal.until && (refusal.of_login || &refusal == &refusals_.at(std::to_underlying(call)));
  });
  return found == refusals_.end() ? nullptr : found;
}

GnmiResult<> DeviceLogin::admit(Time now, Call call) {
  const std::scoped_lock lock(mutex_);
  const auto stands = [](const Refusal& refusal) { return refusal.pause > 0s; };
  // A file that cannot be read now leaves the password as it was.
  if (std::ranges::any_of(refusals_, stands)) std::ignore = read_password_locked();
  const auto unexplained = [](const auto& gist) {
    return (gist.first == Call::kGet || gist.first == Call::kSubscribe) &&
           gist.second.code != GnmiError::Code::kNotFound;
  };
  if (call == Call::kOptional &&
      (std::ranges::any_of(refusals_, stands) || std::ranges::any_of(gists_, unexplained)))
    return std::unexpected(GnmiError{GnmiError::Code::kUnavailable, "the login is in doubt"});
  if (const Refusal* refusal = holding_back(now, call)) return std::unexpected(refusal->error);
  return {};
}

void DeviceLogin::succeeded(Call call) {
  const std::scoped_lock lock(mutex_);
  refusals_.at(std::to_underlying(call)) = {};
  gists_.erase(call);
  if (call == Call::kCapabilities) return;  // A server may ask no login for that.
  gists_.clear();
  failed_sets_ = 0;
  for (Refusal& refusal : refusals_) {
    if (refusal.error.code != GnmiError::Code::kPermissionDenied) refusal = {};
  }
}

// Only something in front of the handlers would refuse unlike calls in the very same words. But a terse
// server may have one answer for all that it does not support, such as a Get and an empty Set. So those words
// count only if Capabilities, which asks for nothing, has had them too.
bool DeviceLogin::fails_like_another_kind(Call call, const GnmiError& error) {
  using enum GnmiError::Code;
  if (!may_be_wording(error) || error.code == kUnimplemented || error.message.empty()) return false;
  const GnmiError& gist = gists_[call] = gist_of(error);
  return std::ranges::any_of(gists_, [&](const auto& entry) {
    const auto& [other, its] = entry;
    if (other == call || its.code != gist.code || its.message != gist.message) return false;
    return other == Call::kCapabilities || (other != Call::kEmptySet && call != Call::kEmptySet &&
                                            (gist.code == kUnknown || gist.code == kInternal));
  });
}

// Whatever its words, a server that has refused a reading and every form of a claim, and has granted nothing
// since, may be refusing the password. A lock on the configuration would let the reading through.
bool DeviceLogin::fails_whatever_it_asks(Call call, const GnmiError& error) {
  constexpr int kSetsInClaim = 2;
  if (call != Call::kSet || !may_be_wording(error) || !gists_.contains(Call::kGet)) return false;
  return ++failed_sets_ > kSetsInClaim;
}

GnmiError DeviceLogin::failed(Time now, Call call, GnmiError error) {
  using enum GnmiError::Code;
  const std::scoped_lock lock(mutex_);
  for (const std::string* password : {&password_, &earlier_password_}) hide(*password, error.message);
  // An echo may be spelt in ways that we cannot foresee, and is likeliest here.
  if (error.code == kUnauthenticated)
    error.message = fmt::format("check the username and {}", file_.string());
  if (call == Call::kOptional && error.code != kUnauthenticated) return error;
  // Some servers give this code for a wrong password. To a Set that writes, it may concern only one path.
  const bool denied = error.code == kPermissionDenied && call != Call::kSet && !is_outranked(error);
  // Others give any code.
  const bool alike = fails_like_another_kind(call, error) || fails_whatever_it_asks(call, error);
  const bool of_login =
      error.code == kUnauthenticated || (alike && (call == Call::kEmptySet || call == Call::kSet));
  if (of_login || denied || alike) {
    Refusal& refusal = refusals_.at(std::to_underlying(call));
    Duration last = refusal.pause;
    for (const Refusal& other : refusals_) {
      if (other.of_login) last = std::max(last, other.pause);
    }
    const Duration pause = std::clamp(2 * last, kFirstLoginPause, kLongestLoginPause);
    refusal = {error, pause, now + pause, of_login};
    if (alike) refusals_.at(std::to_underlying(Call::kCapabilities)) = refusal;
  }
  // A new contact gets as far as a Set without these, so each further try costs one login and not three.
  if (alike && call == Call::kSet) {
    for (const Call spared : {Call::kGet, Call::kEmptySet})
      refusals_.at(std::to_underlying(spared)) = {error, kLongestLoginPause, now + 2 * kLongestLoginPause};
  }
  return error;
}

std::unique_ptr<GnmiTarget> guard_logins(std::unique_ptr<GnmiTarget> connection,
                                         std::shared_ptr<DeviceLogin> login) {
  return std::make_unique<GuardedConnection>(std::move(connection), std::move(login));
}

}  // namespace heliostat
