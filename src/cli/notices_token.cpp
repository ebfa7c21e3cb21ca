#include "cli/cluster_option.h"
#include "deploy/shares.h"
#include "runtime/cluster/tokens.h"

namespace heliostat {
namespace {

class NoticesToken final : public Command {
 public:
  Usage usage() override {
    return {
        "notices token",
        "Give a cluster a token for job schedulers, if it has none",
        {{"--replace", &replace_, "Write a new one, so that the old one stops working"}, cluster_.option()},
        {"heliostat notices token --cluster larkspur"}};
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const std::filesystem::path file = token_file(cluster.credentials(), Credential::kScheduler);
    std::error_code ignored;
    if (replace_ || !exists(file, ignored))
      HELIO_TRY(issue_token(cluster.credentials(), Credential::kScheduler));
    HELIO_TRY(read_token(cluster.credentials(), Credential::kScheduler));
    if (exists(shares_folder(cluster), ignored)) HELIO_TRY(write_shares(cluster));
    fmt::print(
        "The job schedulers' token is in {}\n"
        "A controller accepts it as soon as its own credentials folder has that file.\n",
        file.string());
    return {};
  }

 private:
  ClusterOption cluster_;
  bool replace_ = false;
};

const RegisterCommand<NoticesToken> kRegisteredNoticesToken;

}  // namespace
}  // namespace heliostat
