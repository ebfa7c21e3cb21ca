// Requests and responses, and the service that turns one into the other.
#pragma once

#include <map>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/access.h"

namespace heliostat {

inline constexpr std::size_t kMaxHttpHeadBytes = std::size_t{16} << 10;
inline constexpr std::size_t kMaxHttpBodyBytes = std::size_t{128} << 20;
inline constexpr std::size_t kMaxJobBodyBytes = std::size_t{8} << 20;  // Many jobs may send at once.

enum class HttpStatus {
  kOk = 200,
  kAccepted = 202,
  kBadRequest = 400,
  kUnauthorized = 401,
  kForbidden = 403,
  kNotFound = 404,
  kMethodNotAllowed = 405,
  kConflict = 409,
  kTooLarge = 413,
  kTooManyRequests = 429,
  kInternalError = 500,
  kUnavailable = 503,
  kTimedOut = 504,
};

struct HttpRequest {
  std::string address;  // The client's, without its port.
  std::string method;   // HEAD is presented as GET.
  std::string path;
  std::multimap<std::string, std::string> query;
  std::string host;  // These four are headers, and empty if absent.
  std::string origin;
  std::string authorization;
  std::string content_type;
  std::string_view body;
  bool body_unread = false;     // It goes on. Only that of a POST is read whole.
  std::optional<Requester> by;  // What `authorization` shows, once the router has checked it.
  std::stop_token abandoned;    // Asked to stop when nobody waits for the answer any more.

  // Sets the path and the query from the request line's target, such as "/v1/pin?src=3".
  void set_target(std::string_view target);
};

struct HttpResponse {
  HttpStatus status = HttpStatus::kOk;
  std::string body;
  std::string content_type = "application/json";
  std::vector<std::pair<std::string, std::string>> headers;
};

// {"error": TEXT}
HttpResponse http_error(HttpStatus status, std::string_view text);
// The same, with advice on when to try again.
HttpResponse too_many_requests(std::string_view text);

struct Caller {
  std::string
      credential;     // Its name. Empty if the request showed none, and its route has no limits of its own.
  std::string job;    // For which it asks, if any. Each job has limits of its own.
  std::string route;  // If the request's has limits of its own.
  bool may_revoke_itself =
      false;  // The request may end the credential that it shows, and must still be answered.

  [[nodiscard]] std::string name() const { return job.empty() ? credential + route : credential + "/" + job; }
  [[nodiscard]] std::size_t most_body_bytes() const {
    return job.empty() ? kMaxHttpBodyBytes : kMaxJobBodyBytes;
  }
};

// Who made a request, or its refusal.
using Screening = std::expected<Caller, HttpResponse>;

// Called from many threads at once.
class HttpService {
 public:
  virtual ~HttpService() = default;

  // Sees each request before its body is read, and may turn it away. Must not block.
  virtual Screening screen(const HttpRequest& head) = 0;
  // Whether a request that has passed screen() still would, as far as its token goes. Must not block.
  virtual bool still_admits(const HttpRequest& head) = 0;
  // For a request that has passed screen(). One with a credential may block, until it is abandoned.
  virtual HttpResponse answer(const HttpRequest& request) = 0;
};

}  // namespace heliostat
