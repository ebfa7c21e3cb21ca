#include "runtime/http/api.h"

#include <charconv>
#include <mutex>

#include "control/dry_run/dry_run_view.h"
#include "control/operator/access_view.h"
#include "control/operator/demand_json.h"
#include "control/operator/requests.h"
#include "control/operator/reservation_view.h"
#include "fabric/fabric_file.h"
#include "formats/reservation_file.h"
#include "formats/schedule_file.h"
#include "formats/text/json_text.h"
#include "runtime/clients/backup_file.h"
#include "runtime/clients/fabric_request.h"
#include "runtime/clients/notice_client.h"
#include "runtime/clients/operator_client.h"
#include "runtime/cluster/credentials.h"
#include "runtime/cluster/token_key.h"
#include "runtime/cluster/tokens.h"
#include "runtime/system/start_time.h"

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
  CallOptions options{.abandoned = request.abandoned, .by = request.by, .idle = &idle};
  if (request.query.contains("timeout")) {
    options.timeout_s = HELIO_TRY(
        number(request, "timeout", CallOptions::kLeastTimeoutSeconds, CallOptions::kMostTimeoutSeconds));
  }
  options.request_id = HELIO_TRY(request_id_of(request));
  options.force = HELIO_TRY(flag(request, "force"));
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
  std::optional<double> at;
  if (request.query.contains("at")) at = HELIO_TRY(number(request, "at", 0.0, kLatestUnixTime));
  ApplySchedule body{.start = start_time(at), .pause_planning = !HELIO_TRY(flag(request, "keep_planning"))};
  body.schedule =
      HELIO_TRY(load_schedule(LineReader::from_text("body", request.body), fabric, &body.whole_wiring));
  return body;
}

Result<Body> roll_back(const Fabric& /*fabric*/, const HttpRequest& request) {
  if (!request.query.contains("before")) return RollBack{};
  return RollBack{HELIO_TRY(number<std::uint64_t>(request, "before", 1, CallOptions::kMostRequestId))};
}

Result<Body> restore(const Fabric& /*fabric*/, const HttpRequest& request) {
  return restore_request("body", request.body, HELIO_TRY(flag(request, "undo_later")),
                         HELIO_TRY(flag(request, "other_cluster")), HELIO_TRY(flag(request, "old_tokens")));
}

Result<ChangeCredential> credential_change(ChangeCredential::Action action, const HttpRequest& request) {
  const auto name = request.query.find("name");
  if (name == request.query.end()) return bad_input("the parameter name is missing");
  ChangeCredential change{action, name->second};
  if (const auto kind = request.query.find("kind"); kind != request.query.end())
    change.kind = HELIO_TRY(parse_enum<Credential>(kind->second));
  auto& [priority, circuits] = *change.limits;
  if (request.query.contains("max_priority"))
    priority = HELIO_TRY(number(request, "max_priority", 0U, kHighestPriority));
  if (request.query.contains("max_circuits"))
    circuits = HELIO_TRY(number<std::uint32_t>(request, "max_circuits"));
  return change;
}

Result<OperatorReply> call_for(const Cluster& cluster, IdleRuntimes& idle, const HttpRequest& request,
                               Body body) {
  CallOptions options = HELIO_TRY(call_options(request, idle));
  options.key_may_differ = true;
  const auto turn = HELIO_TRY(idle.admit(request.by.value_or(Requester())));
  options.leaderless = turn.leaderless;
  return call_controller(cluster, std::move(body), options);
}

HttpResponse outcome_response(const OperatorReply& reply) {
  return {status_of(reply.outcome), to_text(outcome_json(reply), -1)};
}

Result<HttpResponse> dry_run_response(const Cluster& cluster, Body body, CallOptions options,
                                      SteadyModel model) {
  if (std::holds_alternative<Reserve>(body)) {
    options.dry_run = true;
    const OperatorReply reply = HELIO_TRY(call_controller(cluster, std::move(body), options));
    return HttpResponse{status_of(reply.outcome), to_text(preview_json(reply), -1)};
  }
  // Each builds a planner of its own, and may keep a core busy for seconds.
  constexpr Duration kLongestWait = 10s;
  static std::timed_mutex running;
  const std::unique_lock turn(running, std::chrono::system_clock::now() + kLongestWait);
  if (!turn) return too_many_requests("this replica is busy with other dry runs");
  OperatorReply shown = HELIO_TRY(call_controller(cluster, ShowSituation{}, options));
  const DryAnswer answer = answer_dry_run(*cluster.site, std::move(shown),
                                          {.body = std::move(body), .force = options.force}, model);
  return HttpResponse{status_of(answer.reply.outcome), to_text(answer.json(), -1)};
}

// A repeat at the same replica gets the same token, which nobody can work out without that replica's key.
Result<std::string> token_for(const Cluster& cluster, const HttpRequest& request,
                              const ChangeCredential& change) {
  const std::optional<std::int64_t> id = HELIO_TRY(request_id_of(request));
  if (!id) return fresh_token();
  const std::string secret =
      HELIO_TRY(read_whole_file(identity_file(cluster.credentials(), cluster.serving.value_or(NodeId()))));
  return token_derived_from(
      secret, fmt::format("{} {} {} {} {}{}", request.path, change.name, name_of(change.kind), *id,
                          request.authorization, as_options(*change.limits)));
}

// The leader's keyring. Returns once this replica has caught up, so that its next answer to the client
// agrees.
Result<Keyring> await_keyring(const Cluster& cluster, IdleRuntimes& idle, const KeptKeyring& keyring) {
  constexpr Duration kPatience = 2s;
  const OperatorReply shown = HELIO_TRY(call_controller(cluster, ShowAccess{}, {.idle = &idle}));
  if (!shown.access) return failed("{}", shown.text);
  const Keyring& logged = shown.access->keyring;
  keyring.await([&](const Keyring& own) { return own.term >= logged.term && own.changes >= logged.changes; },
                kPatience);
  return logged;
}

bool has_issued_token(const Keyring& keyring, std::string_view name) {
  const NamedCredential* listed = keyring.find_name(name);
  return listed != nullptr && listed->holder.key != PublicKey();
}

bool is_callers_own(const Keyring& keyring, std::string_view name, const HttpRequest& request) {
  const NamedCredential* listed = keyring.find_name(name);
  return listed != nullptr && listed->holder == request.by;
}

// A new token comes with any outcome in which it may have been accepted.
Result<HttpResponse> change_credential(const Cluster& cluster, const std::shared_ptr<IdleRuntimes>& idle,
                                       const KeptKeyring& keyring, ChangeCredential::Action action,
                                       const HttpRequest& request) {
  ChangeCredential change = HELIO_TRY(credential_change(action, request));
  HELIO_TRY(cluster.check_if_process(change.name));
  const bool revokes = action == ChangeCredential::Action::kRevoke;
  const std::string token = revokes ? "" : HELIO_TRY(token_for(cluster, request, change));
  if (!revokes) change.key = HELIO_TRY(public_key_of(token));
  OperatorReply reply = HELIO_TRY(call_for(cluster, *idle, request, change));
  const bool replaced = reply.outcome == Outcome::kReplaced;
  bool gives_token =
      !revokes && !replaced && reply.outcome != Outcome::kInvalid && reply.outcome != Outcome::kRefused;
  std::optional<Keyring> logged;
  if (reply.outcome == Outcome::kDone || replaced) {
    Result<Keyring> shown = await_keyring(cluster, *idle, keyring);
    // The leader cannot tell a repeat whose token another replica made from one that has lost its effect.
    if (!shown && replaced && !revokes)
      return outcome_response({reply.id, Outcome::kCommitted, {}, shown.error().message});
    if (shown) logged = *std::move(shown);
  }
  if (!revokes && logged && logged->find_key(change.key) == nullptr &&
      (!replaced || has_issued_token(*logged, change.name))) {
    gives_token = false;
    reply.outcome = Outcome::kDone;
    reply.text =
        "this repeats an earlier request, whose token another replica made, or is no longer in force. Repeat "
        "it at that replica, or rotate the credential";
  }
  // What has committed under this id may be another replica's token, and no leader has said.
  const std::shared_ptr<const Keyring> own = keyring.current();
  if (gives_token && reply.outcome == Outcome::kCommitted && request.query.contains("request_id") &&
      own->find_key(change.key) == nullptr) {
    // A caller that has rotated itself can repeat nothing once this replica has caught up.
    gives_token = is_callers_own(*own, change.name, request);
    if (gives_token) reply.outcome = Outcome::kUnknown;
    reply.text += gives_token
                      ? ". The token is the new one unless another replica was asked first"
                      : ". Its token may be another replica's: repeat it at the one that was asked first";
  }
  Json answer = outcome_json(reply);
  if (gives_token) answer["token"] = token;
  return HttpResponse{status_of(reply.outcome), to_text(answer, -1)};
}

Result<HttpResponse> show_access(const Cluster& cluster, const std::shared_ptr<IdleRuntimes>& idle,
                                 Json (*view)(const AccessView&), const HttpRequest& request) {
  const OperatorReply reply = HELIO_TRY(call_for(cluster, *idle, request, ShowAccess{}));
  return reply.access ? HttpResponse{.body = to_text(view(*reply.access), -1)} : outcome_response(reply);
}

Result<HttpResponse> give_backup(const Cluster& cluster, const std::shared_ptr<IdleRuntimes>& idle,
                                 const HttpRequest& request) {
  const OperatorReply reply = HELIO_TRY(call_for(cluster, *idle, request, TakeBackup{}));
  if (reply.outcome != Outcome::kDone) return outcome_response(reply);
  return HttpResponse{.body = backup_file(reply), .content_type = "application/octet-stream"};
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

template <bool kDrain>
Result<Body> drain(const Site& site, const Fabric& /*fabric*/, const HttpRequest& request) {
  std::map<std::string, std::optional<std::int64_t>> given;
  for (const char* name : {"spine", "tor", "device", "last_tor"}) {
    if (request.query.contains(name)) given[name] = HELIO_TRY(number<int>(request, name));
  }
  return drain_request(site, kDrain, given["spine"], given["tor"], given["device"], given["last_tor"]);
}

Result<Body> reserve(const Fabric& fabric, const HttpRequest& request) {
  Reserve body{HELIO_TRY(job_of(request))};
  if (request.query.contains("priority"))
    body.priority = HELIO_TRY(number(request, "priority", 0U, kHighestPriority));
  const double ttl_s = HELIO_TRY(
      number(request, "ttl", in_ms(kShortestReservation) / 1000, in_ms(kLongestReservation) / 1000));
  body.ttl = std::chrono::round<Duration>(ttl_s * 1s);
  body.pairs = HELIO_TRY(read_reserved_pairs(LineReader::from_text("body", request.body), fabric.tors));
  return body;
}

Result<Body> release(const Fabric& /*fabric*/, const HttpRequest& request) {
  return Reserve{HELIO_TRY(job_of(request))};
}

Result<HttpResponse> show_reservations(const Cluster& cluster, const std::shared_ptr<IdleRuntimes>& idle,
                                       const HttpRequest& request) {
  const OperatorReply reply = HELIO_TRY(call_for(cluster, *idle, request, ShowReservations{}));
  if (reply.outcome != Outcome::kDone) return outcome_response(reply);
  return HttpResponse{.body = to_text({{"reservations", reservations_json(reply.reservations)}}, -1)};
}

Result<Body> apply_fabric(const Cluster& cluster, const HttpRequest& request) {
  if (request.body.empty()) return bad_input("the body must be a fabric file");
  if (!request.body.contains('\n') && request.body.find('=', request.body.find('#')) != std::string::npos)
    return bad_input("the body has no line breaks, so a comment hides its settings. Give curl --data-binary");
  static std::mutex parsing;  // It can take 40 times the body's size in memory.
  const std::scoped_lock one_at_a_time(parsing);
  const NextFabric file = HELIO_TRY(parse_next_fabric(request.body, "body", cluster.site->fabric));
  ApplyFabric body = HELIO_TRY(request_for_log_alone(cluster, file));
  body.cancels_growths = HELIO_TRY(flag(request, "cancel_growth"));
  return body;
}

std::string_view at_of(const HttpRequest& request) {
  const auto at = request.query.find("at");
  return at == request.query.end() ? std::string_view() : at->second;
}

Conductor surveying_with(const Cluster& cluster, IdleRuntimes& idle) {
  return [&](Survey& survey) -> Result<> {
    std::unique_ptr<Runtime> runtime = HELIO_TRY(idle.take());
    HELIO_TRY(conduct(cluster, survey, *runtime));
    // The next survey would take a late answer for its own.
    if (survey.unanswered().empty()) idle.give_back(std::move(runtime));
    return {};
  };
}

Result<HttpResponse> explain(const Cluster& cluster, const std::shared_ptr<IdleRuntimes>& idle,
                             const HttpRequest& request) {
  CallOptions options = HELIO_TRY(call_options(request, *idle));
  const auto turn = HELIO_TRY(idle->admit(request.by.value_or(Requester())));
  options.leaderless = turn.leaderless;
  const int src = HELIO_TRY(number<int>(request, "src"));
  const int dst = HELIO_TRY(number<int>(request, "dst"));
  const Explain pair = HELIO_TRY(explain_request(cluster.site->fabric, src, dst, at_of(request), date_now()));
  const OperatorReply reply = HELIO_TRY(call_controller(cluster, pair, options));
  if (reply.outcome != Outcome::kDone) return outcome_response(reply);
  Json outcome = outcome_json(reply);
  add_pair_drops(*cluster.site, pair, date_now(), surveying_with(cluster, *idle), outcome);
  return HttpResponse{.body = to_text(outcome, -1)};
}

Result<HttpResponse> show_demand(const Cluster& cluster, const std::shared_ptr<IdleRuntimes>& idle,
                                 const HttpRequest& request) {
  std::int64_t top = DemandQuestion::kUsualPairs;
  std::optional<std::int64_t> tor;
  if (request.query.contains("top"))
    top = HELIO_TRY(number<std::int64_t>(request, "top", 1, DemandQuestion::kMostPairs));
  if (request.query.contains("tor")) tor = HELIO_TRY(number<int>(request, "tor"));
  const bool drops = HELIO_TRY(flag(request, "drops"));
  const DemandQuestion question =
      HELIO_TRY(DemandQuestion::of(cluster.site->fabric, top, tor, drops, at_of(request), date_now()));
  const auto turn = HELIO_TRY(idle->admit(request.by.value_or(Requester())));
  const Json view = HELIO_TRY(read_demand(*cluster.site, question, surveying_with(cluster, *idle)));
  return HttpResponse{.body = to_text(view, -1)};
}

Result<HttpResponse> show_wiring(const Cluster& cluster, const std::shared_ptr<IdleRuntimes>& idle,
                                 const HttpRequest& request) {
  const auto turn = HELIO_TRY(idle->admit(request.by.value_or(Requester())));
  const WiringReading reading = HELIO_TRY(read_wiring(
      cluster,
      {.abandoned = request.abandoned, .by = request.by, .idle = idle.get(), .leaderless = turn.leaderless}));
  return HttpResponse{status_of(reading.reply.outcome), to_text(reading.wiring, -1)};
}

Result<NoticeAnswer> send_notices(NoticeClient& client, const std::string& job, const HttpRequest& request) {
  NoticeOptions options{.replace = HELIO_TRY(flag(request, "replace")), .by = request.by};
  if (request.query.contains("at"))
    options.at = HELIO_TRY(number(request, "at", 0.0, NoticeOptions::kLatestAt));
  options.request_id = HELIO_TRY(request_id_of(request));
  return client.send(job, LineReader::from_text("body", request.body), options);
}

Result<NoticeAnswer> withdraw_notices(NoticeClient& client, const std::string& job,
                                      const HttpRequest& request) {
  return client.withdraw(job, {.request_id = HELIO_TRY(request_id_of(request)), .by = request.by});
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

Route revoking(Route route) {
  route.may_revoke_caller = true;
  return route;
}

Route reserving(Route route) {
  route.access = Permission::kReserve;
  return route;
}

Route with_body(Route route) {
  route.takes_body = true;
  return route;
}

Route with_rows(std::string_view name, Route route) {
  route.json_rows = name;
  return with_body(std::move(route));
}

}  // namespace

std::vector<Route> api_routes(const Cluster& cluster, const KeptKeyring& keyring,
                              const std::shared_ptr<Observer>& observer, SteadyModel model) {
  const auto idle = std::make_shared<IdleRuntimes>(cluster);
  const auto notices = std::make_shared<NoticeClient>(cluster);
  const auto calling = [&](auto read) {
    return [&cluster, idle, read, model](const HttpRequest& request) -> Result<HttpResponse> {
      CallOptions options = HELIO_TRY(call_options(request, *idle));
      const auto turn = HELIO_TRY(idle->admit(request.by.value_or(Requester())));
      options.leaderless = turn.leaderless;
      Body body = HELIO_TRY(read(cluster.site->fabric, request));
      if (HELIO_TRY(flag(request, "dry_run")))
        return dry_run_response(cluster, std::move(body), options, model);
      return outcome_response(HELIO_TRY(call_controller(cluster, std::move(body), options)));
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
  const auto bound = [&](auto answer, auto... arguments) {
    return std::bind_front(answer, std::cref(cluster), idle, arguments...);
  };
  const auto keying = [&](std::string_view path, ChangeCredential::Action action,
                          std::vector<std::string_view> parameters) {
    parameters.insert(parameters.end(), {"request_id", "timeout"});
    return revoking({"POST", path, Permission::kOperate, kCallCost, std::move(parameters),
                     bound(change_credential, std::cref(keyring), action)});
  };
  using enum ChangeCredential::Action;
  return {
      observing("/v1/status", &Observer::status),
      observing("/v1/live", &Observer::live),
      {"GET", "/v1/explain", Permission::kView, kCallCost, {"src", "dst", "at"}, bound(explain)},
      {"GET", "/v1/demand", Permission::kView, kCallCost, {"top", "tor", "drops", "at"}, bound(show_demand)},
      {"GET", "/v1/schedule", Permission::kView, kCallCost, {}, bound(show_wiring)},
      with_body(changing("/v1/schedule", apply, {"keep_planning", "at", "force", "dry_run"})),
      changing("/v1/rollback", roll_back, {"before", "force"}),
      {"GET", "/v1/history", Permission::kView, kCallCost, {}, bound(show_access, history_json)},
      {"GET", "/v1/credentials", Permission::kView, kCallCost, {}, bound(show_access, credentials_json)},
      keying("/v1/credentials/issue", kIssue, {"name", "kind", "max_priority", "max_circuits"}),
      keying("/v1/credentials/rotate", kRotate, {"name"}),
      keying("/v1/credentials/revoke", kRevoke, {"name"}),
      {"GET", "/v1/backup", Permission::kOperate, kCallCost, {}, bound(give_backup)},
      revoking(with_body(
          changing("/v1/restore", restore, {"undo_later", "other_cluster", "old_tokens", "force"}))),
      changing("/v1/pin", pin<true>, {"spine", "src", "dst", "force", "dry_run"}),
      changing("/v1/unpin", pin<false>, {"spine", "src", "dst"}),
      {"GET", "/v1/reservations", Permission::kView, kCallCost, {}, bound(show_reservations)},
      reserving(
          with_rows("pairs", changing("/v1/reservations", reserve, {"job", "ttl", "priority", "dry_run"}))),
      reserving(changing("/v1/reservations/release", release, {"job"})),
      changing("/v1/pause", pause<true>),
      changing("/v1/resume", pause<false>),
      with_body(changing(
          "/v1/fabric",
          [&cluster](const Fabric&, const HttpRequest& request) { return apply_fabric(cluster, request); },
          {"cancel_growth"})),
      changing("/v1/drain", std::bind_front(drain<true>, std::cref(*cluster.site)),
               {"spine", "tor", "last_tor", "device", "force", "dry_run"}),
      changing("/v1/undrain", std::bind_front(drain<false>, std::cref(*cluster.site)),
               {"spine", "tor", "last_tor", "device"}),
      with_rows("notices", notice_route(notices, "POST", "/v1/notices",
                                        {"job", "at", "replace", "request_id"}, send_notices)),
      notice_route(notices, "POST", "/v1/notices/withdraw", {"job", "request_id"}, withdraw_notices),
      notice_route(notices, "GET", "/v1/notices/ready", {"job"},
                   [](NoticeClient& client, const std::string& job, const HttpRequest& request) {
                     return client.ask_ready(job, request.by);
                   }),
  };
}

}  // namespace heliostat
