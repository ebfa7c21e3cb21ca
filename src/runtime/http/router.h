#pragma once

#include <functional>
#include <mutex>

#include "base/units.h"
#include "runtime/cluster/tokens.h"
#include "runtime/http/message.h"
#include "runtime/kept_keyring.h"

namespace heliostat {

struct Route {
  std::string_view method;
  std::string_view path;
  std::optional<Permission> access = Permission::kOperate;  // Without it, anyone may ask.
  // Its share of its caller's time: 10 ms allows 100 requests a second.
  Duration cost = 10ms;
  std::vector<std::string_view> parameters;  // Any other is an error.
  // Bad input becomes status 400, and any other error 503.
  std::function<Result<HttpResponse>(const HttpRequest&)> answer;
  // A token's other requests do not count against this one's, so that they cannot starve monitoring.
  bool own_allowance = false;
  bool may_revoke_caller = false;
  bool for_any_site = false;
  bool takes_body = false;     // If not, one is an error: it may hold parameters that the caller relies on.
  std::string_view json_rows;  // If the body is CSV: the member of a JSON body that may stand for it.
};

// Every route that needs Permission::kNotify takes this parameter.
Result<std::string> job_of(const HttpRequest& request);

// Lets a request reach its route if it comes from no other site, shows a token that suffices, and is within
// the rate allowed to that token or its job, or without one, to its address.
class Router final : public HttpService {
 public:
  // How much cost a caller may run up at once.
  static constexpr Duration kBurst = 5s;

  // The folder's tokens are read from `credentials` whenever they are needed, so that they can be replaced
  // while the cluster runs. The keyring outlives the router.
  // A replica that has no leader may have missed a token, and so calls no unknown one wrong.
  Router(std::filesystem::path credentials, const KeptKeyring& keyring, bool is_replica,
         std::vector<Route> routes)
      : is_replica_(is_replica),
        credentials_(std::move(credentials)),
        keyring_(keyring),
        routes_(std::move(routes)) {}

  Screening screen(const HttpRequest& head) override;
  bool still_admits(const HttpRequest& head) override;
  HttpResponse answer(const HttpRequest& request) override;

 private:
  [[nodiscard]] const Route* find(const HttpRequest& request) const;
  [[nodiscard]] HttpResponse no_route(const HttpRequest& request) const;
  [[nodiscard]] std::optional<NamedCredential> credential_in(std::string_view authorization) const;
  [[nodiscard]] std::optional<Credential> kind_of_original(std::string_view shown) const;
  [[nodiscard]] bool cannot_judge(std::string_view authorization) const;
  bool charge(const std::string& payer, Duration cost);

  const bool is_replica_;
  const std::filesystem::path credentials_;
  const KeptKeyring& keyring_;
  const std::vector<Route> routes_;
  std::mutex mutex_;
  std::map<std::string, Time> paid_until_;  // By caller or address, while it is in debt.
};

}  // namespace heliostat
