// `backup` and `restore`.
#include "cli/operator_command.h"
#include "control/controller/requests/backup_format.h"
#include "runtime/clients/backup_file.h"
#include "runtime/clients/member_key.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

Result<std::string> read_backup_file(const std::string& path) {
  constexpr std::uintmax_t kMostBytes = std::uintmax_t{64} << 20;
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error) return bad_input("{}: cannot be read as a file: {}", path, error.message());
  if (size > kMostBytes) return bad_input("{}: is too large to be a backup", path);
  return read_whole_file(path);
}

class BackupCommand final : public OperatorCommand {
 public:
  Usage usage() override {
    return reading({.words = "backup",
                    .summary = "Save a running cluster's wiring, pins, credentials and history",
                    .options = {{"FILE", &path_, "A new file, or an earlier backup to replace", true}},
                    .examples = {"heliostat backup monday.backup"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    // Before the call, so that a wrong name costs the leader nothing and no huge file is read.
    if (std::error_code ignored; std::filesystem::exists(path_, ignored)) {
      const auto held = HELIO_TRY(read_backup_file(path_));
      HELIO_TRY(check_is_backup(held));
    }
    const OperatorReply reply = HELIO_TRY(call_controller(cluster, TakeBackup{}, call_));
    if (reply.outcome == Outcome::kDone) {
      HELIO_TRY(save_whole_file(path_, backup_file(reply), kPrivateFile, [&](const std::string& held) {
        return check_may_replace(held, reply.backup);
      }));
    }
    return present(reply, fmt::format("The backup is in {}.", path_));
  }

 private:
  Result<> check_is_backup(std::string_view held) const {
    if (held.empty() || held.starts_with(kBackupMark)) return {};
    return bad_input("{}: exists, and is not a backup. Name a new file", path_);
  }

  Result<> check_may_replace(std::string_view held, std::string_view replacement) const {
    HELIO_TRY(check_is_backup(held));
    const std::optional<std::string_view> body = checked_body(kBackupMark, held);
    if (!body) return {};  // Nothing can be restored from a damaged one.
    const Result<Backup> old = decode_backup(*body);
    if (!old) return bad_input("{}: {}. Name a new file", path_, old.error().message);
    const Result<> allowed = check_replacement(*old, HELIO_TRY(decode_backup(replacement)));
    if (!allowed) return bad_input("{}: {}", path_, allowed.error().message);
    return {};
  }

  std::string path_;
};

class RestoreCommand final : public OperatorCommand {
 public:
  Usage usage() override {
    return forceable(
        {.words = "restore",
         .summary = "Bring a running cluster back to what a backup holds",
         .options = {{"FILE", &path_, "From `heliostat backup`", true},
                     {"--undo-later", &undo_later_,
                      "Go ahead even if the cluster has acknowledged requests that the backup lacks"},
                     {"--other-cluster", &other_cluster_,
                      "Take another cluster's backup, without its credentials"},
                     {"--old-tokens", &old_tokens_,
                      "Take the tokens in a backup of 0.5.0, even any that it revoked later"}},
         .examples = {"heliostat restore monday.backup"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const std::string file = HELIO_TRY(read_backup_file(path_));
    Restore request = HELIO_TRY(restore_request(path_, file, undo_later_, other_cluster_, old_tokens_));
    const Result<Backup> saved = decode_backup(request.backup);
    const std::optional<Cluster> member = as_member_to_restore(cluster, saved ? saved->keyring : Keyring());
    return change(member.value_or(cluster), std::move(request), "The backup is restored.");
  }

 private:
  std::string path_;
  bool undo_later_ = false;
  bool other_cluster_ = false;
  bool old_tokens_ = false;
};

const RegisterCommand<BackupCommand> kRegisteredBackup;
const RegisterCommand<RestoreCommand> kRegisteredRestore;

}  // namespace
}  // namespace heliostat
