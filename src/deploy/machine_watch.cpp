#include "deploy/machine_watch.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "control/operator/views.h"
#include "deploy/readiness.h"
#include "runtime/clients/member_key.h"
#include "runtime/clients/operator_client.h"
#include "runtime/system/clock.h"
#include "runtime/system/files.h"
#include "runtime/system/log.h"

namespace heliostat {
namespace {

constexpr Duration kAskMachineEvery = 500ms;
constexpr Duration kVerdictLasts = 5s;
constexpr Duration kAskLeaderEvery = 5s;  // A thousand machines may be starting together.

// Returns whether to go on.
bool pause_between_rounds(const std::stop_token& stop) {
  std::mutex unshared;
  std::unique_lock lock(unshared);
  return !std::condition_variable_any().wait_for(lock, stop, kAskMachineEvery,
                                                 [&] { return stop.stop_requested(); });
}

// Those that the survey shows to be ready, by the rules of `cluster wait`.
Boots ready_in(const Site& site, const std::vector<NodeId>& nodes, const Survey& statuses,
               const Survey& records) {
  ReadinessProbe probe(site, {}, any_boot(nodes));
  Outbox unused;
  for (const Survey* survey : {&statuses, &records}) {
    for (const auto& [id, answer] : survey->answers()) probe.receive(clock_now(), id, answer, unused);
  }
  return probe.ready();
}

}  // namespace

MachineWatch::MachineWatch(std::filesystem::path folder, std::string host)
    : folder_(std::move(folder)),
      host_(std::move(host)),
      thread_([this](const std::stop_token& stop) { watch(stop); }) {}

bool MachineWatch::ready() const { return clock_now() < ready_until_.load(); }

void MachineWatch::watch(const std::stop_token& stop) {
  for (std::string last_error; pause_between_rounds(stop);) {
    const Result<> asked = ask_until_files_change(stop);
    const std::string error = asked ? "" : asked.error().message;
    if (std::exchange(last_error, error) != error && !asked)
      log_line("supervisor", "cannot tell whether this machine is ready: " + error);
  }
}

Result<> MachineWatch::ask_until_files_change(const std::stop_token& stop) {
  const auto roster_text = [&] { return read_whole_file(folder_ / Cluster::kFileName).value_or(""); };
  const std::string text = roster_text();
  const Cluster cluster = HELIO_TRY(load_cluster(folder_));
  const std::vector<NodeId> nodes = cluster.working_nodes(host_);
  // The folder's credentials may have been revoked, and a replica's key outlasts them.
  const Cluster asker = with_member_key(cluster).value_or(cluster);
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(asker, Permission::kView));
  const std::stop_callback on_stop(stop, [&] { runtime->stop(); });
  Time ask_leader_at = clock_now() + kAskLeaderEvery;
  do {
    Survey records;
    for (const NodeId id : nodes) records.ask(id, RecordRequest{.events = false});
    HELIO_TRY(conduct(asker, records, *runtime));
    for (const NodeId id : records.silent()) {
      if (records.was_turned_away_by(id)) return failed("{}: {}", id.name(), records.why_silent(id));
    }
    const auto serves = [&](NodeId id) {
      const auto* record = records.answer<Record>(id);
      return record != nullptr && were_ready_[id] == record->incarnation;
    };
    const auto note_ready = [&](const Survey& statuses) {
      for (const auto& [id, boot] : ready_in(*cluster.site, nodes, statuses, records)) were_ready_[id] = boot;
    };
    note_ready(Survey());
    // Only the leader knows what is drained, and so need not be waited for.
    if (!std::ranges::all_of(nodes, serves) && records.silent().empty() && clock_now() >= ask_leader_at) {
      Survey statuses = status_survey(replicas_of(cluster));
      HELIO_TRY(conduct(asker, statuses, *runtime));
      note_ready(statuses);
      ask_leader_at = clock_now() + kAskLeaderEvery;
    }
    ready_until_ = std::ranges::all_of(nodes, serves) ? clock_now() + kVerdictLasts : kLongAgo;
  } while (pause_between_rounds(stop) && roster_text() == text);
  return {};
}

}  // namespace heliostat
