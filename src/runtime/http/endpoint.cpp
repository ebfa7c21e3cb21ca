#include "runtime/http/endpoint.h"

#include <boost/algorithm/string/replace.hpp>

#include "formats/text/json_text.h"
#include "runtime/cluster/credentials.h"
#include "runtime/http/api.h"
#include "runtime/http/metrics.h"
#include "runtime/http/proof.h"
#include "runtime/http/server.h"
#include "runtime/system/log.h"

namespace heliostat {

// web/live.html, with its style, its script and the charting library in place. The build defines it.
extern const std::string_view kLivePage;
extern const std::string_view kLauncherPage;  // web/launcher.html, likewise.

namespace {

std::string with_data(std::string_view page, const Json& data) {
  return boost::replace_last_copy(std::string(page), "PAGE_DATA",
                                  boost::replace_all_copy(data.dump(), "<", "\\u003c"));
}

// The page holds no figures of the cluster: its script fetches those with a token.
// It may reach other hosts, to find a replica that still answers.
Route page_route(const Cluster& cluster, NodeId self) {
  const auto page = [&cluster, self](const HttpRequest& /*request*/) -> Result<HttpResponse> {
    const Json trust = HELIO_TRY(page_keys(cluster));
    return HttpResponse{
        .body = with_data(kLivePage, {{"replica", self.index}, {"trust", trust}}),
        .content_type = "text/html; charset=utf-8",
        .headers = {
            {"Content-Security-Policy",
             "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; img-src data:; "
             "connect-src http: https:; form-action 'none'; frame-ancestors 'none'"}}};
  };
  return {.method = "GET", .path = "/", .access = std::nullopt, .answer = page};
}

// For monitors that hold no token and read only the code, so it says no more than that.
Route health_route(std::string_view method, std::shared_ptr<Observer> observer) {
  auto verdict = [observer = std::move(observer)](const HttpRequest& /*request*/) {
    const bool healthy = observer->healthy();
    return HttpResponse{healthy ? HttpStatus::kOk : HttpStatus::kUnavailable,
                        to_text({{"healthy", healthy}}, -1)};
  };
  return {.method = method,
          .path = "/healthz",
          .access = std::nullopt,
          .answer = std::move(verdict),
          .own_allowance = true};
}

Result<std::unique_ptr<HttpServer>> start_server(const Cluster& cluster, const Member& self, Runtime& runtime,
                                                 SteadyModel model) {
  for (const Credential kind : kFolderCredentials) {
    const Result<std::string> token = read_token(cluster.credentials(), kind);
    if (std::error_code ignored; !token && exists(token_file(cluster.credentials(), kind), ignored))
      log_line(self.id.name(), "ignores a token: " + token.error().message);
  }
  std::vector<Route> routes;
  std::shared_ptr<Observer> observer;
  if (self.id.role == Role::kController) {
    observer = std::make_shared<Observer>(cluster);
    routes = api_routes(cluster, runtime.keyring(), observer, model);
    routes.push_back(page_route(cluster, self.id));
    routes.push_back(proof_route(cluster, self.id));
    // HAProxy asks with OPTIONS unless it is told otherwise.
    for (const std::string_view method : {"GET", "OPTIONS"}) routes.push_back(health_route(method, observer));
  }
  routes.push_back(metrics_route(runtime, observer));
  return HttpServer::start(
      {cluster.listen_address(self).host, self.http_port},
      uses_https(cluster) ? std::optional(identity_file(cluster.credentials(), self.id)) : std::nullopt,
      std::make_unique<Router>(cluster.credentials(), runtime.keyring(), self.id.role == Role::kController,
                               std::move(routes)));
}

}  // namespace

Result<> run_with_http(const Cluster& cluster, NodeId id, Runtime& runtime, Node& node, SteadyModel model) {
  const Member& self = *cluster.find(id);
  if (self.http_port == 0) return runtime.run(node);
  // With the replica's own key, the API outlives the revocation of any operator's.
  Cluster as_replica = cluster;
  as_replica.serving = id;
  const Result<std::unique_ptr<HttpServer>> server = start_server(as_replica, self, runtime, model);
  if (!server) log_line(id.name(), "serves no HTTP: " + server.error().message);
  return runtime.run(node);
}

bool uses_https(const Cluster& cluster) {
  return !cluster.listen.empty() && !Address{cluster.listen}.is_loopback();
}

Address http_address(const Cluster& cluster, const Member& member) {
  return {uses_https(cluster) ? cluster.present_address(member.id).host : cluster.listen_address(member).host,
          member.http_port};
}

std::string http_url(const Cluster& cluster, const Member& member) {
  return fmt::format("{}://{}", uses_https(cluster) ? "https" : "http", http_address(cluster, member).text());
}

Result<std::string> offer_live_page(const Cluster& cluster) {
  Json replicas = Json::array();
  for (const Member& member : cluster.members) {
    if (member.id.role == Role::kController && member.http_port != 0 && !member.spare)
      replicas.push_back({{"id", member.id.index}, {"url", http_url(cluster, member)}});
  }
  if (replicas.empty()) return failed("the cluster file gives no controller an http_port");
  const Json trust = HELIO_TRY(page_keys(cluster));
  const std::string page = with_data(
      kLauncherPage, {{"replicas", replicas},
                      {"token", read_token(cluster.credentials(), Credential::kViewer).value_or("")},
                      {"trust", trust}});
  const std::filesystem::path launcher = cluster.folder / kLauncherFileName;
  HELIO_TRY(replace_whole_file(launcher, page, kPrivateFile));
  return fmt::format("The live page and the API are at {}\nTo see the page signed in, open {}\n",
                     replicas.front().at("url").get<std::string>(), launcher.string());
}

}  // namespace heliostat
