#include "cli/cluster_option.h"
#include "deploy/node_pool.h"
#include "deploy/seen_log.h"
#include "deploy/shares.h"
#include "runtime/clients/operator_client.h"
#include "runtime/cluster/credentials.h"
#include "runtime/cluster/token_key.h"
#include "runtime/cluster/tokens.h"

namespace heliostat {
namespace {

constexpr std::string_view kSchedulers = name_of(Credential::kScheduler);

// The leader's, or else the latest that the replicas have kept in this folder.
Result<Keyring> find_keyring(const Cluster& cluster) {
  const OperatorReply shown = HELIO_TRY(call_controller(cluster, ShowAccess{}, {}));
  if (shown.access) return shown.access->keyring;
  HeldKeyring latest;
  for (const ReplicaId replica : cluster.started_controllers().ids()) {
    const std::filesystem::path data = data_folder_of(cluster.folder, node_of(replica));
    if (std::error_code ignored; !exists(data, ignored))
      return failed("only a running cluster can tell which token the schedulers have now: {}", shown.text);
    KeptKeyring kept;
    const KeptStore store(data, HELIO_TRY(cluster_id(cluster.credentials())), nullptr);
    kept.open(store.read(cluster.site->may_have_run_0_5)[KeptPart::kKeyring]);
    latest.take(kept.held(), HeldKeyring::Trust::kGrants);
  }
  return latest.in_force();
}

// Once `scheduler` has been rotated or revoked, the file alone decides nothing.
Result<> replace_in_keyring(const Cluster& cluster, const Keyring& keyring) {
  using enum ChangeCredential::Action;
  const NamedCredential* listed = keyring.find_name(kSchedulers);
  if (listed != nullptr && listed->holder.kind != Credential::kScheduler)
    return bad_input("the credential named {} is not a scheduler's: revoke it first", kSchedulers);
  const std::string token = HELIO_TRY(fresh_token());
  const ChangeCredential change{listed != nullptr ? kRotate : kIssue, std::string(kSchedulers),
                                Credential::kScheduler, HELIO_TRY(public_key_of(token))};
  const CallOptions noting{.on_committed = std::bind_front(note_seen, cluster.folder)};
  if (const OperatorReply reply = HELIO_TRY(call_controller(cluster, change, noting));
      reply.outcome != Outcome::kDone)
    return failed("the schedulers' token may not have been replaced, so repeat the command: {}", reply.text);
  return save_token(cluster.credentials(), Credential::kScheduler, token);
}

class NoticesToken final : public Command {
 public:
  Usage usage() override {
    return {"notices token",
            "Give a cluster a token for job schedulers, if it has none",
            {{"--replace", &replace_, "Write a new one, so that the old one stops working"},
             cluster_.option(),
             cluster_.token_option()},
            {"heliostat notices token --cluster larkspur"}};
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const std::filesystem::path file = token_file(cluster.credentials(), Credential::kScheduler);
    const Result<Keyring> keyring = find_keyring(cluster);
    if (replace_ && !keyring) return failed("nothing was replaced: {}", keyring.error().message);
    const bool by_file = !keyring || keyring->find({Credential::kScheduler}) != nullptr;
    std::error_code ignored;
    if (by_file && (replace_ || !exists(file, ignored))) {
      HELIO_TRY(issue_token(cluster.credentials(), Credential::kScheduler));
    } else if (replace_) {
      HELIO_TRY(replace_in_keyring(cluster, *keyring));
    }
    const Result<std::string> token = read_token(cluster.credentials(), Credential::kScheduler);
    if (!by_file && (!token || keyring->find_key(HELIO_TRY(public_key_of(*token))) == nullptr) && !replace_)
      return bad_input("{} has been rotated or revoked, and {} holds no token that works. Give --replace",
                       kSchedulers, file.string());
    if (!token) return std::unexpected(token.error());
    if (exists(shares_folder(cluster), ignored)) HELIO_TRY(write_shares(cluster));
    fmt::print("The job schedulers' token is in {}\n", file.string());
    if (by_file) fmt::print("A controller accepts it as soon as its own credentials folder has that file.\n");
    return {};
  }

 private:
  ClusterOption cluster_;
  bool replace_ = false;
};

const RegisterCommand<NoticesToken> kRegisteredNoticesToken;

}  // namespace
}  // namespace heliostat
