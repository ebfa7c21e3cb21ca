#include "cli/cluster_option.h"
#include "deploy/readiness.h"
#include "experiment/results/result_files.h"
#include "runtime/cluster/credentials.h"
#include "runtime/cluster/tokens.h"
#include "runtime/http/endpoint.h"

namespace heliostat {
namespace {

// In the form of Prometheus's static_configs, which is also that of its file-based discovery.
Json targets_of(const Cluster& cluster) {
  Json targets = Json::array();
  const std::vector<NodeId> serving = serving_nodes(cluster).value_or(cluster.working_nodes());
  for (const Member& member : cluster.members) {
    if (member.http_port == 0) continue;
    // A spare may be added later, and lead. Its role keeps it from counting as a node that is down.
    const std::string_view role =
        std::ranges::count(serving, member.id) > 0 ? name_of(member.id.role) : "spare";
    targets.push_back({{"targets", {http_address(cluster, member).text()}},
                       {"labels", {{"role", role}, {"instance", member.id.name()}}}});
  }
  return targets;
}

class ClusterPrometheus final : public Command {
 public:
  Usage usage() override {
    return {"cluster prometheus",
            "Print a Prometheus configuration that scrapes every process",
            {cluster_.option(),
             {.name = "--interval",
              .target = &interval_s_,
              .help = "Seconds between scrapes",
              .range = {{1, 3600}}},
             {"--rules", &rules_, "A file of alert rules for it to load"},
             {"--token-file", &token_path_,
              "The token that it scrapes with; by default the folder's viewer.token"},
             {"--targets", &targets_only_, "Print only the targets, for file_sd_configs"}},
            {"heliostat cluster prometheus --rules /usr/share/heliostat/alerts.yml > prometheus.yml",
             "heliostat cluster prometheus --targets > /etc/prometheus/heliostat.json"}};
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    if (!rules_.empty() && !std::filesystem::is_regular_file(rules_))
      return bad_input("{}: no such file", rules_);
    const Json printed = targets_only_ ? targets_of(cluster) : HELIO_TRY(configuration(cluster));
    fmt::print("{}", to_text(printed, 2));
    return {};
  }

 private:
  // HELIOSTAT_TOKEN_FILE is no default, as it may name an operator's token. Prometheus may be the only user
  // who can read the file.
  [[nodiscard]] Result<std::filesystem::path> scraping_token(const Cluster& cluster) const {
    std::filesystem::path path = token_path_.empty() ? token_file(cluster.credentials(), Credential::kViewer)
                                                     : std::filesystem::absolute(token_path_);
    if (std::error_code denied; exists(path, denied) || denied) return path;
    return bad_input("{}: no such file. Name a viewer's token with --token-file", path.string());
  }

  // JSON is a form of YAML.
  [[nodiscard]] Result<Json> configuration(const Cluster& cluster) const {
    const std::filesystem::path token = HELIO_TRY(scraping_token(cluster));
    const std::string interval = fmt::format("{}s", interval_s_);
    Json job = {{"job_name", "heliostat"},
                {"scheme", uses_https(cluster) ? "https" : "http"},
                {"authorization", {{"credentials_file", token}}}};
    // Every certificate has this name, but only the host that its process was first placed on.
    if (uses_https(cluster))
      job["tls_config"] = {{"ca_file", authority_file(cluster.credentials())}, {"server_name", "localhost"}};
    job["static_configs"] = targets_of(cluster);
    Json all = {{"global", {{"scrape_interval", interval}, {"evaluation_interval", interval}}}};
    if (!rules_.empty()) all["rule_files"].push_back(std::filesystem::absolute(rules_));
    all["scrape_configs"].push_back(std::move(job));
    return all;
  }

  ClusterOption cluster_;
  std::int64_t interval_s_ = 5;
  std::string rules_;
  std::string token_path_;
  bool targets_only_ = false;
};

const RegisterCommand<ClusterPrometheus> kRegisteredClusterPrometheus;

}  // namespace
}  // namespace heliostat
