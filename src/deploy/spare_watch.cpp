#include "deploy/spare_watch.h"

#include <condition_variable>

#include "deploy/foreign_data.h"
#include "deploy/spare_questions.h"
#include "runtime/clients/operator_client.h"
#include "runtime/cluster/credentials.h"
#include "runtime/net/tls.h"
#include "runtime/runtime.h"
#include "runtime/system/clock.h"
#include "runtime/system/files.h"
#include "runtime/system/log.h"

namespace heliostat {
namespace {

struct SpareWatcher {
  std::filesystem::path folder;
  std::filesystem::path data_folder;
  NodeId spare;
  std::optional<std::string> host;
  bool was_called;
  std::function<void(bool needed)> on_verdict;

  void operator()(const std::stop_token& stop) {
    std::string last_error;
    std::mutex unshared;
    std::unique_lock lock(unshared);
    while (!stop.stop_requested()) {
      const Result<> asked = ask_until_files_change(stop);
      const std::string error = asked ? "" : asked.error().message;
      if (std::exchange(last_error, error) != error && !asked) {
        log_line("supervisor",
                 fmt::format("the spare {} cannot be started when it is needed: {}", spare.name(), error));
      }
      std::condition_variable_any().wait_for(lock, stop, SpareQuestions::kRound, [] { return false; });
    }
  }

  // A copy may keep a file's size and date, so only its text tells whether it has changed.
  [[nodiscard]] std::string text_of_files(const Cluster& cluster) const {
    std::string text;
    for (const auto& file :
         {folder / Cluster::kFileName, folder / Cluster::kFabricFileName,
          authority_file(cluster.credentials()), identity_file(cluster.credentials(), spare)})
      text += read_whole_file(file).value_or("");
    return text;
  }

  // Says whether that is done. A spare that was called before may run, and hold the folder.
  [[nodiscard]] bool prepare_data_folder(const Cluster& cluster) const {
    const Result<> prepared = set_foreign_data_aside(cluster, data_folder);
    if (!prepared && !was_called) log_line("supervisor", prepared.error().message);
    return prepared.has_value();
  }

  Result<> ask_until_files_change(const std::stop_token& stop) {
    Cluster cluster;
    cluster.folder = folder;
    const std::string text = text_of_files(cluster);
    const Roster roster = HELIO_TRY(load_roster(folder));
    if (!roster.places(spare, host)) {
      if (std::exchange(was_called, false)) on_verdict(false);
      return {};
    }
    // Once an operator has taken the mark away, it is for them to start it.
    if (!roster.find(spare)->spare) return {};

    cluster = HELIO_TRY(load_cluster(folder));
    cluster.serving = spare;
    const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster));
    const std::stop_callback on_stop(stop, [&] { runtime->stop(); });
    const std::vector<NodeId> replicas = replicas_of(cluster);
    const auto is_revoked_at = [&](NodeId id) { return runtime->transport().trouble(id) == kRevoked; };
    SpareQuestions questions(cluster.site->fabric, replicas, spare, roster.find(spare)->address.host,
                             was_called);
    Time read_at = kLongAgo;
    bool prepared = false;  // An earlier call may have been another cluster's.
    std::ignore = runtime->run(questions, [&] {
      const std::optional<bool> needed = questions.take_verdict();
      if (!needed && clock_now() < read_at) return false;
      read_at = clock_now() + SpareQuestions::kRound;
      if (text_of_files(cluster) != text) return true;
      if (needed && std::ranges::none_of(replicas, is_revoked_at)) {
        if (*needed && !(prepared && was_called) && questions.is_no_voter())
          prepared = prepare_data_folder(cluster);
        was_called = *needed;
        on_verdict(*needed);
      }
      return false;
    });
    return {};
  }
};

}  // namespace

SpareWatch::SpareWatch(std::filesystem::path folder, std::filesystem::path data_folder, NodeId spare,
                       std::optional<std::string> host, bool was_called,
                       std::function<void(bool needed)> on_verdict)
    : thread_(SpareWatcher{std::move(folder), std::move(data_folder), spare, std::move(host), was_called,
                           std::move(on_verdict)}) {}

}  // namespace heliostat
