// gNMI as plain values. The driver and the emulated device know nothing else of the wire.
//
// A path is text, as in "/ports/port[name=1A]/status". A backslash makes the next letter an ordinary one. A
// value is JSON, whichever encoding it has on the wire.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <expected>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

namespace heliostat {

struct GnmiError {
  // The values are gRPC's. Others may occur.
  enum class Code : std::uint8_t {
    kCancelled = 1,
    kUnknown = 2,
    kInvalidArgument = 3,
    kDeadlineExceeded = 4,
    kNotFound = 5,
    kAlreadyExists = 6,
    kPermissionDenied = 7,
    kResourceExhausted = 8,
    kFailedPrecondition = 9,
    kAborted = 10,
    kOutOfRange = 11,
    kUnimplemented = 12,
    kInternal = 13,
    kUnavailable = 14,
    kUnauthenticated = 16
  };
  Code code = Code::kUnavailable;
  std::string message;
  bool absent = false;  // Nothing took the connection, so another try is no burden to the device.
};

template <class T = void>
using GnmiResult = std::expected<T, GnmiError>;

struct ElectionId {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  friend auto operator<=>(const ElectionId&, const ElectionId&) = default;
};

struct GnmiUpdate {
  std::string path;
  std::string value;
  bool opaque = false;  // The value is a message of the maker's own, which we cannot read.

  [[nodiscard]] bool is_bare_leaf() const { return !value.starts_with('{') && !value.starts_with('['); }
  friend bool operator==(const GnmiUpdate&, const GnmiUpdate&) = default;
};

// The values are gNMI's.
enum class GnmiEncoding : std::uint8_t { kJson = 0, kProto = 2, kJsonIetf = 4 };
enum class GnmiMode : std::uint8_t { kTargetDefined = 0, kOnChange = 1, kSample = 2 };

struct GnmiCapabilities {
  std::vector<GnmiEncoding> encodings;
  bool old_fields =
      false;  // It is older than gNMI 0.4.0, which replaced the fields for paths, values and errors.
};

// Which of a server's trees the paths of a request are in, and how the request is worded. Either name may be
// empty.
struct GnmiScope {
  std::string target;
  std::string origin;
  GnmiEncoding encoding = GnmiEncoding::kJsonIetf;
  bool old_fields = false;
  bool typed_leaves = false;  // A Set gives a bare leaf as text, a number or a truth value, and not as JSON.
};

// When a client gives up on a call.
struct GnmiPatience {
  std::chrono::nanoseconds timeout = std::chrono::nanoseconds::max();
  std::stop_token stop;
  bool optional = false;  // The call may well be refused, and is not worth a failed login.
};

// To every value at or below the paths, and then to their changes.
struct GnmiSubscription {
  GnmiScope scope;
  std::vector<std::string> paths;
  bool updates_only = false;
  std::string connection;  // A server names the one that the request came by.
  GnmiMode mode = GnmiMode::kOnChange;
  std::chrono::nanoseconds sample_interval{};
};

struct GnmiSet {
  GnmiScope scope;
  std::optional<ElectionId> election;
  std::vector<std::string> deletes;
  std::vector<GnmiUpdate> updates;

  [[nodiscard]] bool empty() const { return deletes.empty() && updates.empty(); }
};

using GnmiTime = std::int64_t;  // Nanoseconds, by the device's clock.

struct GnmiNotification {
  GnmiTime time = 0;
  std::vector<std::string> deletes;
  std::vector<GnmiUpdate> updates;
  bool synced = false;  // Every value has now been sent once. Such a notification has nothing else.
  // From a server, this says that the updates are all that there is below that path. A client gives the same
  // as a delete.
  std::optional<std::string> atomic;
};

using OnSetDone = std::function<void(GnmiResult<GnmiTime>)>;  // With the device's timestamp, which may be 0.
using OnNotification = std::function<void(GnmiResult<GnmiNotification>)>;  // In order. An error is the last.

// Once this is destroyed, its subscription calls back no more. A callback must not destroy it.
class GnmiStream {
 public:
  virtual ~GnmiStream() = default;
};

// A device, as its own server or as a client's connection to one. Any thread may call it, and it must outlive
// its calls. A client calls back on its loop's thread, which may start a Set. A device calls back from
// anywhere, even at once, and must not be called from there.
class GnmiTarget {
 public:
  virtual ~GnmiTarget() = default;

  virtual void start_set(GnmiSet request, const GnmiPatience& patience, OnSetDone done) = 0;
  virtual std::unique_ptr<GnmiStream> subscribe(const GnmiSubscription& request, const GnmiPatience& patience,
                                                OnNotification each) = 0;

  // These four wait. The first only draws some answer from a server, with no login.
  virtual GnmiResult<std::string> knock(const GnmiPatience& /*patience*/) { return {}; }
  virtual GnmiResult<GnmiCapabilities> capabilities(const GnmiPatience& patience) = 0;
  virtual GnmiResult<GnmiNotification> get(const GnmiScope& scope, const std::string& path,
                                           const GnmiPatience& patience) = 0;
  GnmiResult<GnmiTime> set(GnmiSet request, const GnmiPatience& patience) {
    const auto answer = std::make_shared<std::promise<GnmiResult<GnmiTime>>>();
    start_set(std::move(request), patience,
              [answer](GnmiResult<GnmiTime> done) { answer->set_value(std::move(done)); });
    return answer->get_future().get();
  }
};

// Where a device listens, and one end's credentials. Certificates and keys are PEM text.
struct GnmiEndpoint {
  std::string address;
  bool tls = false;
  std::string authority;  // Signs the other end. A server that has one demands a certificate of its clients.
  std::string certificate;
  std::string key;
  std::string
      server_name;  // The rest is for clients. The device's certificate must bear this, if not the address.
  std::string username;
  std::function<std::string()> password;    // Asked before each call, from any thread.
  std::chrono::milliseconds timeout{5000};  // Of a keepalive, and the longest that a call should take.
  // Puts the present certificates and key in its argument. Asked before a client connects again, from
  // any thread.
  std::function<void(GnmiEndpoint&)> renew;
};

}  // namespace heliostat
