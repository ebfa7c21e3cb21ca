// `credential issue`, `rotate` and `revoke`.
#include <fcntl.h>
#include <unistd.h>

#include "base/files.h"
#include "cli/operator_command.h"
#include "runtime/cluster/token_key.h"
#include "runtime/cluster/tokens.h"

namespace heliostat {
namespace {

using CredentialAction = ChangeCredential::Action;

Result<> write_new_token(const std::filesystem::path& path, std::string_view purpose) {
  const std::string token = HELIO_TRY(fresh_token_for(purpose));
  const Descriptor file = HELIO_TRY(open_file(path, O_WRONLY | O_CREAT | O_EXCL));
  HELIO_TRY(write_at(file, path, 0, token + "\n"));
  HELIO_TRY(sync_data(file, path));
  return sync_folder_of(path);
}

template <CredentialAction kAction>
class CredentialChange final : public OperatorCommand {
 public:
  Usage usage() override {
    Usage usage{
        .words = fmt::format("credential {}", name_of(kAction)),
        .summary = kIssues    ? "Give a person or a program a named credential"
                   : kRevokes ? "Make every process refuse a credential, and hang up on it"
                              : "Give a credential a new token, and revoke its old one",
        .options = {{"NAME", &name_,
                     kRevokes ? "The credential's name, or a process such as tor:3" : "The credential's name",
                     true}}};
    usage.examples = {fmt::format("heliostat {} ana{}", usage.words, kRevokes ? "" : " --out ana.token")};
    if (!kRevokes) usage.options.push_back({"--out", &out_, "A new file for the token", true});
    if (kIssues) {
      usage.options.push_back(
          {"--kind", &kind_, "What it may do", false, {"operator", "reserver", "scheduler", "viewer"}});
      usage.options.push_back({.name = "--max-priority",
                               .target = &max_priority_,
                               .help = "For a reserver: the highest priority that it may ask for",
                               .range = {{0, kHighestPriority}}});
      usage.options.push_back({.name = "--max-circuits",
                               .target = &max_circuits_,
                               .help = "For a reserver: how many circuits its jobs may have in all",
                               .range = {{0, std::numeric_limits<std::int32_t>::max()}}});
    }
    usage.options.push_back(
        {.name = "--as-replica",
         .target = &as_replica_,
         .help = "If every operator's token is lost: show this replica's key, from the folder",
         .range = {{0, kMaxReplicas - 1}}});
    return changing(std::move(usage));
  }

  Result<> run() override {
    Cluster cluster = HELIO_TRY(cluster_.load());
    if (as_replica_) cluster.serving = node_of(HELIO_TRY(replica_id(cluster, *as_replica_)));
    ChangeCredential request{kAction, name_, HELIO_TRY(parse_enum<Credential>(kind_))};
    *request.limits = {max_priority_, max_circuits_};
    if (kRevokes) HELIO_TRY(cluster.check_if_process(name_));
    if (kRevokes) return change(cluster, std::move(request), fmt::format("{} is revoked.", name_));

    // The token is on disk before any replica accepts it, so that no outcome loses it.
    std::error_code ignored;
    const bool repeat = std::filesystem::exists(out_, ignored);
    call_.id_is_new = !call_.request_id;
    if (call_.id_is_new) call_.request_id = CallOptions::random_request_id();
    const std::string purpose = fmt::format("{} {} {} {}{}", name_of(kAction), name_, kind_,
                                            *call_.request_id, as_options(*request.limits));
    if (!repeat) HELIO_TRY(write_new_token(out_, purpose));
    const std::string token = repeat ? read_token_file(out_).value_or("") : HELIO_TRY(read_token_file(out_));
    if (!was_made_for(token, purpose))
      return bad_input("{}: exists already, and is not from this request. Name a new file", out_);
    request.key = HELIO_TRY(public_key_of(token));
    const Result<OperatorReply> reply =
        repeat ? call_again(cluster, request, token) : call_controller(cluster, request, call_);
    const bool no_effect =
        !reply || reply->outcome == Outcome::kInvalid || reply->outcome == Outcome::kRefused;
    if (no_effect && !repeat) unlink(out_.c_str());
    if (!reply) return std::unexpected(reply.error());
    if (reply->outcome == Outcome::kCommitted)
      fmt::print(stderr, "note: the token of {} is in {}. Keep that file\n", name_, out_);
    return present(*reply,
                   fmt::format("The token of {} is in {}. Commands take it with --token-file.", name_, out_));
  }

 private:
  // The first call may have rotated the very credential that it showed. Only the new token can then ask.
  Result<OperatorReply> call_again(Cluster cluster, const ChangeCredential& request,
                                   const std::string& new_token) const {
    Result<OperatorReply> reply = call_controller(cluster, request, call_);
    if (kIssues || (reply && reply->reason != Reason::kCredential)) return reply;
    cluster.token = new_token;
    cluster.serving.reset();
    Result<OperatorReply> as_new = call_controller(cluster, request, call_);
    return as_new && as_new->reason != Reason::kCredential ? as_new : reply;
  }

  static constexpr bool kIssues = kAction == CredentialAction::kIssue;
  static constexpr bool kRevokes = kAction == CredentialAction::kRevoke;

  std::string name_;
  std::string out_;
  std::optional<std::int64_t> as_replica_;
  std::optional<std::int64_t> max_priority_;
  std::optional<std::int64_t> max_circuits_;
  std::string kind_ = "operator";
};

const RegisterCommand<CredentialChange<CredentialAction::kIssue>> kRegisteredCredentialIssue;
const RegisterCommand<CredentialChange<CredentialAction::kRotate>> kRegisteredCredentialRotate;
const RegisterCommand<CredentialChange<CredentialAction::kRevoke>> kRegisteredCredentialRevoke;

}  // namespace
}  // namespace heliostat
