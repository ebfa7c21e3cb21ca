// `reservation make`, `release` and `list`.
#include "cli/operator_command.h"
#include "control/operator/operator_call.h"
#include "control/operator/reservation_view.h"
#include "formats/notice_file.h"
#include "formats/reservation_file.h"

namespace heliostat {
namespace {

class ReservationMake final : public OperatorCommand {
 public:
  Usage usage() override {
    return changing(
        {.words = "reservation make",
         .summary =
             "Set circuits aside for all of a job's pairs, or for none; or renew or change what it has",
         .options = {{"JOB", &job_, "A name for the job", true},
                     {"FILE", &path_, "Its pairs (CSV with src, dst and gbps)", true},
                     {.name = "--ttl",
                      .target = &ttl_s_,
                      .help = "Seconds after which it ends by itself",
                      .required = true,
                      .range = {{in_ms(kShortestReservation) / 1000, in_ms(kLongestReservation) / 1000}}},
                     {.name = "--priority",
                      .target = &priority_,
                      .help = "If it does not fit, it ends reservations of a lower one",
                      .range = {{0, kHighestPriority}}},
                     {"--dry-run", &call_.dry_run,
                      "Change nothing, but say whether it would fit, and whose reservations it would end"}},
         .examples = {"heliostat reservation make train-7 pairs.csv --ttl 3600"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    HELIO_TRY(check_job_name(job_));
    Reserve request{
        job_, {}, static_cast<std::uint32_t>(priority_), std::chrono::round<Duration>(ttl_s_ * 1s)};
    LineReader lines = HELIO_TRY(LineReader::open(path_));
    request.pairs = HELIO_TRY(read_reserved_pairs(std::move(lines), cluster.site->fabric.tors));
    if (!call_.dry_run) return change(cluster, std::move(request), "Reserved, and lit.");
    const OperatorReply reply = HELIO_TRY(call_controller(cluster, std::move(request), call_));
    if (json_) fmt::print("{}\n", preview_json(reply).dump());
    HELIO_TRY(check_outcome(reply));
    if (!json_) fmt::print("{}", preview_text(reply));
    return {};
  }

 private:
  std::string job_;
  std::string path_;
  double ttl_s_ = 0;
  std::int64_t priority_ = 0;
};

class ReservationRelease final : public OperatorCommand {
 public:
  Usage usage() override {
    return changing({.words = "reservation release",
                     .summary = "End a job's reservation, so that its circuits may be moved again",
                     .options = {{"JOB", &job_, "The job's name", true}},
                     .examples = {"heliostat reservation release train-7"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    HELIO_TRY(check_job_name(job_));
    return change(cluster, Reserve{job_}, "Released.");
  }

 private:
  std::string job_;
};

class ReservationList final : public OperatorCommand {
 public:
  Usage usage() override {
    return reading({.words = "reservation list",
                    .summary = "List the reservations that stand, and why the last ones ended",
                    .examples = {"heliostat reservation list --json"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const OperatorReply reply = HELIO_TRY(call_controller(cluster, ShowReservations{}, call_));
    if (reply.outcome != Outcome::kDone) return present(reply, "");
    const nlohmann::ordered_json answer = {{"reservations", reservations_json(reply.reservations)}};
    fmt::print("{}", json_ ? answer.dump() + "\n" : reservations_text(reply.reservations));
    return {};
  }
};

const RegisterCommand<ReservationMake> kRegisteredReservationMake;
const RegisterCommand<ReservationRelease> kRegisteredReservationRelease;
const RegisterCommand<ReservationList> kRegisteredReservationList;

}  // namespace
}  // namespace heliostat
