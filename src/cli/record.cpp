#include <csignal>

#include "cli/operator_command.h"
#include "control/operator/drain_view.h"
#include "control/operator/health.h"
#include "control/operator/operator_call.h"
#include "deploy/bulk_client.h"
#include "experiment/recording/demand_follower.h"
#include "experiment/recording/live_state.h"
#include "experiment/recording/recording.h"
#include "experiment/results/distribution.h"
#include "fabric/sweep.h"
#include "formats/text/json_text.h"
#include "formats/trace_file.h"

namespace heliostat {
namespace {

// Asks questions while the follower goes on, so that the answers and the trace are of the same moment.
class BesideFollower final : public Node {
 public:
  BesideFollower(Node& asker, DemandFollower& follower) : asker_(asker), follower_(follower) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    Node& receiver = std::holds_alternative<CounterLog>(message) ? follower_ : asker_;
    receiver.receive(now, from, std::move(message), out);
  }
  void disconnected(Time now, NodeId peer) override { asker_.disconnected(now, peer); }
  void held_up(Time now, Duration span) override {
    asker_.held_up(now, span);
    follower_.held_up(now, span);
  }
  Time tick(Time now, Outbox& out) override {
    return std::min(asker_.tick(now, out), follower_.tick(now, out));
  }

 private:
  Node& asker_;
  DemandFollower& follower_;
};

std::vector<std::string> notes_on(const Json& facts) {
  std::vector notes = {
      fmt::format("{} of the trace cover {:.3f} s, from {} with {} and {}.", counted(facts.at("rows"), "row"),
                  facts.at("seconds").get<double>(), counted(facts.at("circuits"), "circuit"),
                  counted(facts.at("pins"), "pin"), counted(facts.at("drains"), "drain")),
      fmt::format(
          "{:.2f}% of its bytes go to *: they were evenly spread, or of pairs too light for a ToR to name.",
          100 * facts.at("spread_share").get<double>())};
  if (const std::size_t count = facts.at("reservations"); count > 0)
    notes.push_back(fmt::format("It starts with {}.", counted(count, "reservation")));
  if (const double share = facts.at("unheard_share"); share > 0) {
    notes.push_back(fmt::format(
        "The ToRs were not heard for {:.2f}% of their time. A silence of over {} s is left empty.",
        100 * share, DemandFollower::kLongestBridge / 1s));
  }
  if (const std::size_t count = facts.at("failed_parts"); count > 0) {
    notes.push_back(fmt::format("{} had failed, and the recording has {} of them out of service.",
                                counted(count, "part"),
                                count - facts.at("failed_parts_left_out").get<std::size_t>()));
  }
  if (facts.at("schedule_was_running") == true)
    notes.emplace_back("A schedule was running, and what it had yet to do is not recorded.");
  return notes;
}

class RecordCommand final : public OperatorCommand {
 public:
  Usage usage() override {
    return reading({.words = "record",
                    .summary = "Save a running cluster's traffic, wiring and settings, for `rehearse --from`",
                    .options = {{"--seconds",
                                 &seconds_,
                                 "How long to record; Ctrl-C ends it sooner",
                                 true,
                                 {},
                                 {{0.01, 7 * 86400}}},
                                {"--out", &out_, "Folder for the recording", true}},
                    .examples = {"heliostat record --seconds 10 --out monday"}});
  }

  Result<> run() override {
    cluster_.dials_any_host = true;
    const Cluster cluster = HELIO_TRY(cluster_.load());
    // The call waits out an election, and says why there is no leader.
    const OperatorReply led = HELIO_TRY(call_controller(cluster, ShowReservations{}, call_));
    if (led.outcome != Outcome::kDone) return present(led, "");
    const Time led_at = clock_now();
    Survey survey = status_survey(all_nodes_of(cluster));
    HELIO_TRY(conduct(cluster, survey));
    const ControllerStatus* status = best_status(*cluster.site, replicas_of(cluster), survey);
    if (status == nullptr || !status->leading) return failed("the leader has just been lost. Try again");
    DrainSet out_of_order = failed_parts(*cluster.site, *status, survey);
    Recording recording{out_, HELIO_TRY(fabric_in_force(cluster.site->fabric, status->settings))};
    HELIO_TRY(Recording::make_room(out_));
    TraceWriter trace = HELIO_TRY(TraceWriter::create(recording.trace_file()));
    if (!cluster.site->real_tors) trace.name_servers();
    DemandFollower follower(*cluster.site, clock_now(),
                            [&](const TraceRow& row) { return trace.write(row); });
    const std::set<NodeId> drained = drained_nodes(*cluster.site, status->drains);
    for (const NodeId node : survey.silent()) {
      if (node.role == Role::kTor && drained.contains(node)) follower.excuse(HostId(node.index));
    }
    const auto caught_up = [&] { return follower.caught_up(); };

    const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster, Permission::kView));
    keep_to_bulk_cores(cluster, *runtime);
    for (const int signal : {SIGINT, SIGTERM, SIGHUP})
      runtime->on_signal(signal, [&] { follower.end_at(clock_now()); });
    HELIO_TRY(runtime->run(follower, caught_up));
    if (!follower.has_heard_any()) return failed("no ToR's agent answers. See `heliostat status`");

    OperatorCall call(replicas_of(cluster), {RequestId(CallOptions::random_request_id()), ShowWiring{}}, 30s);
    BesideFollower both(call, follower);
    HELIO_TRY(runtime->run(both, [&] { return call.result().has_value(); }));
    const Time start = clock_now();
    const OperatorReply reply = call.result().value_or(OperatorReply{.outcome = Outcome::kUnknown});
    if (!reply.wiring) return present(reply, "");
    const WiringView& wiring = *reply.wiring;

    fmt::print(stderr, "Recording for {} s. Ctrl-C ends it sooner, and keeps it.\n", seconds_);
    follower.begin(start);
    follower.end_at(start + std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds_)));
    if (!out_of_order.empty()) HELIO_TRY(look_again(cluster, *runtime, follower, out_of_order));
    recording.state = state_of(*cluster.site, *status, wiring, out_of_order);
    recording.state.jobs =
        standing_jobs(recording.fabric, led.reservations, start - led_at, recording.state.circuits);
    HELIO_TRY(runtime->run(follower, caught_up));
    HELIO_TRY(follower.finish());
    HELIO_TRY(trace.commit());
    return conclude(recording, *status, wiring, out_of_order, follower, trace.totals());
  }

 private:
  // A survey that meets a silent node takes seconds, in which a stall may have passed.
  static Result<> look_again(const Cluster& cluster, Runtime& runtime, DemandFollower& follower,
                             DrainSet& out_of_order) {
    Survey survey = status_survey(all_nodes_of(cluster));
    BesideFollower both(survey, follower);
    HELIO_TRY(runtime.run(both, [&] { return survey.finished(); }));
    const ControllerStatus* status = best_status(*cluster.site, replicas_of(cluster), survey);
    if (status != nullptr && status->leading) out_of_order = failed_parts(*cluster.site, *status, survey);
    return {};
  }

  [[nodiscard]] Result<> conclude(const Recording& recording, const ControllerStatus& status,
                                  const WiringView& wiring, const DrainSet& out_of_order,
                                  const DemandFollower& follower, const TraceTotals& totals) const {
    const double spread = static_cast<double>(follower.spread_bytes().value) /
                          static_cast<double>(std::max(totals.bytes, Bytes(1)).value);
    const std::size_t fibres = count_failed_fibres(status);
    const Json facts = {{"seconds", rounded(in_ms(follower.length()) / 1000, 6)},
                        {"rows", totals.rows},
                        {"bytes", totals.bytes.value},
                        {"spread_share", rounded(spread, 6)},
                        {"unheard_share", rounded(follower.unheard_share(), 4)},
                        {"circuits", recording.state.circuits.size()},
                        {"pins", recording.state.pins.size()},
                        {"reservations", recording.state.jobs.size()},
                        {"drains", recording.state.drain_count()},
                        {"failed_parts", out_of_order.without(finished_drains(status)).parts.size() + fibres},
                        {"failed_parts_left_out", out_of_order.without(recording.state.drains).parts.size()},
                        {"schedule_was_running", status.schedule_steps_left > 0 || !wiring.target.empty()}};
    const std::vector<std::string> notes = notes_on(facts);
    HELIO_TRY(recording.save(notes));
    fmt::print("{}", json_ ? to_text(facts)
                           : fmt::format("{}\nThe recording is in {}.\n", fmt::join(notes, "\n"), out_));
    return {};
  }

  double seconds_ = 0;
  std::string out_;
};

const RegisterCommand<RecordCommand> kRegisteredRecord;

}  // namespace
}  // namespace heliostat
