#include "runtime/http/api.h"

#include <charconv>

#include "control/operator/requests.h"
#include "formats/schedule_file.h"
#include "formats/text/json_text.h"
#include "runtime/clients/notice_client.h"
#include "runtime/clients/operator_client.h"

namespace heliostat {
namespace {

using Body = decltype(OperatorRequest::body);

// A call may have to open connections to the replicas.
constexpr Duration kCallCost = 100ms;
constexpr Duration kNoticeCost = 2ms;

template <class T>
Result<T> number(const HttpRequest& request, const std::string& name, T least = 0,
                 T most = std::numeric_limits<std::int32_t>::max()) {
  const auto found = request.query.find(name);
  if (found == request.query.end()) return bad_input("the parameter {} is missing", name);
  const std::string_view text = found->second;
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end() && value >= least && value <= most) return value;
  return bad_input("{} must be a {}number from {} to {}", name, std::is_integral_v<T> ? "whole " : "", least,
                   most);
}

Result<bool> flag(const HttpRequest& request, const std::string& name) {
  const auto found = request.query.find(name);
  if (found == request.query.end() || found->second == "false") return false;
  if (found->second == "true") return true;
  return bad_input("{} must be true or false", name);
}

Result<std::optional<std::int64_t>> request_id_of(const HttpRequest& request) {
  if (!request.query.contains("request_id")) return std::optional<std::int64_t>();
  return std::optional(
      HELIO_TRY(number<std::int64_t>(request, "request_id", 1, CallOptions::kMostRequestId)));
}

Result<CallOptions> call_options(const HttpRequest& request, IdleRuntimes& idle) {
  CallOptions options{.abandoned = request.abandoned, .idle = &idle};
  if (request.query.contains("timeout")) {
    options.timeout_s = HELIO_TRY(
        number(request, "timeout", CallOptions::kLeastTimeoutSeconds, CallOptions::kMostTimeoutSeconds));
  }
  options.request_id = HELIO_TRY(request_id_of(request));
  return options;
}

HttpStatus status_of(Outcome outcome) {
  switch (outcome) {
    case Outcome::kDone:
      return HttpStatus::kOk;
    case Outcome::kCommitted:
      return HttpStatus::kAccepted;
    case Outcome::kInvalid:
      return HttpStatus::kBadRequest;
    case Outcome::kReplaced:
      return HttpStatus::kConflict;
    case Outcome::kRefused:
    case Outcome::kNotLeader:
      return HttpStatus::kUnavailable;
    case Outcome::kUnknown:
      break;
  }
  return HttpStatus::kTimedOut;
}

Result<Body> apply(const Fabric& fabric, const HttpRequest& request) {
  return ApplySchedule{
      .schedule = HELIO_TRY(load_schedule(LineReader::from_text("body", request.body), fabric)),
      .pause_planning = !HELIO_TRY(flag(request, "keep_planning"))};
}

template <bool kPin>
Result<Body> pin(const Fabric& fabric, const HttpRequest& request) {
  return pin_request(fabric, kPin, HELIO_TRY(number<int>(request, "spine")),
                     HELIO_TRY(number<int>(request, "src")), HELIO_TRY(number<int>(request, "dst")));
}

template <bool kPause>
Result<Body> pause(const Fabric& /*fabric*/, const HttpRequest& /*request*/) {
  return SetPaused{kPause};
}

Result<Body> explain(const Fabric& fabric, const HttpRequest& request) {
  return explain_request(fabric, HELIO_TRY(number<int>(request, "src")),
                         HELIO_TRY(number<int>(request, "dst")));
}

Result<HttpResponse> show_wiring(const Cluster& cluster, const std::shared_ptr<IdleRuntimes>& idle,
                                 const HttpRequest& request) {
  const auto admitted = HELIO_TRY(idle->admit());
  const WiringReading reading =
      HELIO_TRY(read_wiring(cluster, {.abandoned = request.abandoned, .idle = idle.get()}));
  return HttpResponse{status_of(reading.reply.outcome), to_text(reading.wiring, -1)};
}

Result<NoticeAnswer> send_notices(NoticeClient& client, const std::string& job, const HttpRequest& request) {
  NoticeOptions options{.replace = HELIO_TRY(flag(request, "replace"))};
  if (request.query.contains("at"))
    options.at = HELIO_TRY(number(request, "at", 0.0, NoticeOptions::kLatestAt));
  options.request_id = HELIO_TRY(request_id_of(request));
  return client.send(job, LineReader::from_text("body", request.body), options);
}

// Here a refusal is for a quota, and an unknown outcome means that the controller is not to be had.
HttpResponse notice_response(const NoticeAnswer& answer) {
  HttpResponse response =
      answer.outcome == Outcome::kRefused ? too_many_requests("") : HttpResponse{status_of(answer.outcome)};
  if (answer.outcome == Outcome::kUnknown) response.status = HttpStatus::kUnavailable;
  response.body = to_text(answer.json, -1);
  return response;
}

Route notice_route(std::shared_ptr<NoticeClient> client, std::string_view method, std::string_view path,
                   std::vector<std::string_view> parameters, auto ask) {
  auto answer = [client = std::move(client), ask](const HttpRequest& request) -> Result<HttpResponse> {
    const std::string job = HELIO_TRY(job_of(request));
    return notice_response(HELIO_TRY(ask(*client, job, request)));
  };
  return {method, path, Permission::kNotify, kNoticeCost, std::move(parameters), std::move(answer)};
}

}  // namespace

std::vector<Route> api_routes(const Cluster& cluster, const std::shared_ptr<Observer>& observer) {
  const auto idle = std::make_shared<IdleRuntimes>(cluster);
  const auto notices = std::make_shared<NoticeClient>(cluster);
  const auto calling = [&](Result<Body> (*read)(const Fabric&, const HttpRequest&)) {
    return [&cluster, idle, read](const HttpRequest& request) -> Result<HttpResponse> {
      const CallOptions options = HELIO_TRY(call_options(request, *idle));
      const auto admitted = HELIO_TRY(idle->admit());
      Body body = HELIO_TRY(read(cluster.site->fabric, request));
      const OperatorReply reply = HELIO_TRY(call_controller(cluster, std::move(body), options));
      return HttpResponse{status_of(reply.outcome), to_text(outcome_json(reply), -1)};
    };
  };
  const auto changing = [&](std::string_view path, auto read, std::vector<std::string_view> parameters = {}) {
    parameters.insert(parameters.end(), {"request_id", "timeout"});
    return Route{"POST", path, Permission::kOperate, kCallCost, std::move(parameters), calling(read)};
  };
  const auto observing = [&observer](std::string_view path, Result<std::string> (Observer::*view)()) {
    auto look = [observer, view](const HttpRequest&) -> Result<HttpResponse> {
      return HttpResponse{.body = HELIO_TRY(std::invoke(view, *observer))};
    };
    return Route{.method = "GET",
                 .path = path,
                 .access = Permission::kView,
                 .answer = std::move(look),
                 .own_allowance = true};
  };
  return {
      observing("/v1/status", &Observer::status),
      observing("/v1/live", &Observer::live),
      {"GET", "/v1/explain", Permission::kView, kCallCost, {"src", "dst"}, calling(explain)},
      {"GET",
       "/v1/schedule",
       Permission::kView,
       kCallCost,
       {},
       std::bind_front(show_wiring, std::cref(cluster), idle)},
      changing("/v1/schedule", apply, {"keep_planning"}),
      changing("/v1/pin", pin<true>, {"spine", "src", "dst"}),
      changing("/v1/unpin", pin<false>, {"spine", "src", "dst"}),
      changing("/v1/pause", pause<true>),
      changing("/v1/resume", pause<false>),
      notice_route(notices, "POST", "/v1/notices", {"job", "at", "replace", "request_id"}, send_notices),
      notice_route(notices, "POST", "/v1/notices/withdraw", {"job"},
                   [](NoticeClient& client, const std::string& job, const HttpRequest&) {
                     return client.withdraw(job);
                   }),
      notice_route(notices, "GET", "/v1/notices/ready", {"job"},
                   [](NoticeClient& client, const std::string& job, const HttpRequest&) {
                     return client.ask_ready(job);
                   }),
  };
}

}  // namespace heliostat
