#include "runtime/http/router.h"

#include <openssl/crypto.h>

#include <boost/algorithm/string/predicate.hpp>

#include "formats/notice_file.h"
#include "runtime/cluster/token_key.h"
#include "runtime/cluster/tokens.h"
#include "runtime/http/json_body.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

constexpr std::string_view kScheme = "Bearer ";

HttpResponse with_header(HttpResponse response, std::string name, std::string value) {
  response.headers.emplace_back(std::move(name), std::move(value));
  return response;
}

bool is_cross_site(const HttpRequest& request) {
  return !request.origin.empty() && request.origin != "http://" + request.host &&
         request.origin != "https://" + request.host;
}

Result<> check_parameters(const Route& route, const HttpRequest& request) {
  for (const auto& [name, value] : request.query) {
    if (std::ranges::count(route.parameters, name) == 0) {
      return bad_input("{} has no parameter \"{}\"; it takes [{}]", route.path, name,
                       fmt::join(route.parameters, ", "));
    }
    if (request.query.count(name) > 1) return bad_input("{} is given twice", name);
  }
  return {};
}

// A schedule is JSON lines, so the label says nothing where the body is such a file.
bool has_json_parameters(const Route& route, const HttpRequest& request) {
  return request.method == "POST" && boost::istarts_with(request.content_type, "application/json") &&
         (!route.takes_body || !route.json_rows.empty()) && !request.body.empty();
}

// Some clients cannot POST without a body.
bool says_nothing(std::string_view body) {
  const std::string_view text = body.substr(0, body.find_last_not_of(" \t\r\n") + 1);
  return text.empty() || text == "{}";
}

}  // namespace

Result<std::string> job_of(const HttpRequest& request) {
  const auto job = request.query.find("job");
  if (job == request.query.end()) return bad_input("the parameter job is missing");
  HELIO_TRY(check_job_name(job->second));
  return job->second;
}

Screening Router::screen(const HttpRequest& head) {
  using enum HttpStatus;
  using std::unexpected;
  const Route* route = find(head);
  if (is_cross_site(head) && (route == nullptr || !route->for_any_site))
    return unexpected(http_error(kForbidden, "requests from other sites are refused"));
  if (route == nullptr) return unexpected(no_route(head));
  if (route->access && cannot_judge(head.authorization)) {
    return unexpected(http_error(kUnavailable,
                                 "this replica does not know the token, and hears no leader. "
                                 "Try another, or try again"));
  }
  const std::optional<NamedCredential> shown = credential_in(head.authorization);
  if (route->access && !(shown && allows(shown->holder.kind, *route->access))) {
    const std::string text =
        fmt::format("this needs the header \"Authorization: Bearer TOKEN\", with the token in {}",
                    token_file("credentials", weakest_with(*route->access)).string());
    return unexpected(shown ? http_error(kForbidden, text)
                            : with_header(http_error(kUnauthorized, text), "WWW-Authenticate", "Bearer"));
  }
  Caller caller{.credential = shown ? shown->name : "", .may_revoke_itself = route->may_revoke_caller};
  if (route->own_allowance)
    caller = {.credential = shown ? caller.credential : "(anyone)", .route = std::string(route->path)};
  if (route->access == Permission::kNotify) {
    const Result<std::string> job = job_of(head);
    if (!job) {
      // Its limits apply before the body is read.
      const char* where = head.query.contains("job") ? "" : " from the address";
      return unexpected(http_error(kBadRequest, job.error().message + where));
    }
    caller.job = *job;
  }
  if (!charge(shown ? caller.name() : "(" + head.address + ")", route->cost))
    return unexpected(too_many_requests("too many requests; slow down"));
  if (const Result<> checked = check_parameters(*route, head); !checked)
    return unexpected(http_error(kBadRequest, checked.error().message));
  return caller;
}

bool Router::still_admits(const HttpRequest& head) {
  return !find(head)->access || credential_in(head.authorization);
}

HttpResponse Router::answer(const HttpRequest& request) {
  const Route& route = *find(request);
  HttpRequest checked = request;
  if (route.access) {
    const std::optional<NamedCredential> shown =
        credential_in(request.authorization);  // A body may take long to arrive.
    if (!shown) return http_error(HttpStatus::kUnauthorized, "this token has been revoked");
    checked.by = shown->holder;
  }
  JsonBody json;
  if (has_json_parameters(route, request)) {
    Result<JsonBody> read = read_json_body(request.body, route.json_rows);
    if (!read) return http_error(HttpStatus::kBadRequest, read.error().message);
    json = *std::move(read);
    checked.query.insert(json.parameters.begin(), json.parameters.end());
    checked.body = json.csv;
    if (const Result<> known = check_parameters(route, checked); !known)
      return http_error(HttpStatus::kBadRequest, known.error().message);
  }
  if (!route.takes_body && (request.body_unread || !says_nothing(checked.body))) {
    return http_error(
        HttpStatus::kBadRequest,
        fmt::format("{} {} takes no body{}; give any of [{}] in the address, after \"?\"", route.method,
                    route.path,
                    route.method == "POST" ? " but JSON, with Content-Type: application/json" : "",
                    fmt::join(route.parameters, ", ")));
  }
  Result<HttpResponse> response = route.answer(checked);
  if (response) return *std::move(response);
  const bool bad = response.error().kind == Error::Kind::kBadInput;
  return http_error(bad ? HttpStatus::kBadRequest : HttpStatus::kUnavailable, response.error().message);
}

const Route* Router::find(const HttpRequest& request) const {
  const auto found = std::ranges::find_if(routes_, [&](const Route& route) {
    return route.path == request.path && route.method == request.method;
  });
  return found == routes_.end() ? nullptr : &*found;
}

HttpResponse Router::no_route(const HttpRequest& request) const {
  std::vector<std::string_view> methods;
  std::vector<std::string> offered;
  for (const Route& route : routes_) {
    if (route.path == request.path) methods.push_back(route.method);
    offered.push_back(fmt::format("{} {}", route.method, route.path));
  }
  const HttpResponse response =
      http_error(methods.empty() ? HttpStatus::kNotFound : HttpStatus::kMethodNotAllowed,
                 fmt::format("this node serves {}", fmt::join(offered, ", ")));
  return methods.empty() ? response
                         : with_header(response, "Allow", fmt::to_string(fmt::join(methods, ", ")));
}

// Clients take 401 as final.
bool Router::cannot_judge(std::string_view authorization) const {
  if (!is_replica_ || keyring_.confirmed() || !boost::istarts_with(authorization, kScheme) ||
      credential_in(authorization))
    return false;
  const std::string_view shown = authorization.substr(kScheme.size());
  const Result<PublicKey> key = public_key_of(shown);
  const std::shared_ptr<const Keyring> keyring = keyring_.current();
  // 0.5.0 kept no list of the tokens that it revoked. Until a later release has led, those are the unknown
  // ones, unless a token's form shows that it is newer.
  const bool may_be_newer = keyring->cluster != ClusterId() || keyring->changes_traced == keyring->changes ||
                            was_made_for_a_request(shown);
  return key && may_be_newer && !keyring->has_revoked(Requester{.key = *key}) && !kind_of_original(shown);
}

std::optional<NamedCredential> Router::credential_in(std::string_view authorization) const {
  if (!boost::istarts_with(authorization, kScheme)) return std::nullopt;
  const std::string_view shown = authorization.substr(kScheme.size());
  const std::shared_ptr<const Keyring> keyring = keyring_.current();
  // An issued token stays what it is, even in one of the folder's files.
  const PublicKey key = keyring->changes > 0 ? public_key_of(shown).value_or(PublicKey()) : PublicKey();
  if (const NamedCredential* issued = keyring->find_key(key)) return *issued;
  if (key != PublicKey() && keyring->has_revoked(Requester{.key = key})) return std::nullopt;
  const std::optional<Credential> kind = kind_of_original(shown);
  const NamedCredential* original = kind ? keyring->find({*kind}) : nullptr;
  return original != nullptr ? std::optional(*original) : std::nullopt;
}

std::optional<Credential> Router::kind_of_original(std::string_view shown) const {
  const auto matches = [shown](const std::string& token) {
    return !token.empty() && shown.size() == token.size() &&
           CRYPTO_memcmp(shown.data(), token.data(), token.size()) == 0;
  };
  std::optional<Credential> strongest;
  for (const Credential credential : kFolderCredentials) {
    if (kCredentialRules[credential].has_token && matches(read_token(credentials_, credential).value_or("")))
      strongest = credential;
  }
  return strongest;
}

bool Router::charge(const std::string& payer, Duration cost) {
  const std::scoped_lock lock(mutex_);
  const Time now = clock_now();
  std::erase_if(paid_until_, [now](const auto& account) { return account.second <= now; });
  Time& paid_until = paid_until_.try_emplace(payer, now).first->second;
  if (paid_until + cost - now > kBurst) return false;
  paid_until += cost;
  return true;
}

}  // namespace heliostat
