// `backup` and `restore`.
#include "cli/operator_command.h"
#include "runtime/clients/backup_file.h"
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
    if (std::error_code ignored; std::filesystem::exists(path_, ignored)) {
      const std::string held = HELIO_TRY(read_backup_file(path_));
      if (!held.empty() && !held.starts_with(kBackupMark))
        return bad_input("{}: exists, and is not a backup. Name a new file", path_);
    }
    const OperatorReply reply = HELIO_TRY(call_controller(cluster, TakeBackup{}, call_));
    if (reply.outcome == Outcome::kDone) HELIO_TRY(save_whole_file(path_, backup_file(reply), kPrivateFile));
    return present(reply, fmt::format("The backup is in {}.", path_));
  }

 private:
  std::string path_;
};

class RestoreCommand final : public OperatorCommand {
 public:
  Usage usage() override {
    return changing(
        {.words = "restore",
         .summary = "Bring a running cluster back to what a backup holds",
         .options = {{"FILE", &path_, "From `heliostat backup`", true},
                     {"--undo-later", &undo_later_,
                      "Go ahead even if the cluster has acknowledged requests that the backup lacks"}},
         .examples = {"heliostat restore monday.backup"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const std::string file = HELIO_TRY(read_backup_file(path_));
    return change(cluster, HELIO_TRY(restore_request(path_, file, undo_later_)), "The backup is restored.");
  }

 private:
  std::string path_;
  bool undo_later_ = false;
};

const RegisterCommand<BackupCommand> kRegisteredBackup;
const RegisterCommand<RestoreCommand> kRegisteredRestore;

}  // namespace
}  // namespace heliostat
