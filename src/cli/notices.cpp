// `notices send`, `notices withdraw` and `notices ready`.
#include <thread>

#include "cli/cluster_option.h"
#include "deploy/seen_log.h"
#include "runtime/clients/notice_client.h"
#include "runtime/clients/operator_client.h"
#include "runtime/clients/revocation_probe.h"
#include "runtime/clients/token_permission.h"

namespace heliostat {
namespace {

class NoticeCommand : public Command {
 public:
  Result<> run() final {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    NoticeClient client(cluster);
    const NoticeAnswer answer = HELIO_TRY(ask(client));
    note_seen(cluster.folder, answer.committed);
    if (json_) fmt::print("{}\n", answer.json.dump());
    if (answer.outcome != Outcome::kDone) {
      HELIO_TRY(check_not_revoked(cluster, Permission::kNotify, replicas_of(cluster)));
      HELIO_TRY(check_token_allows(cluster, Permission::kNotify));
    }
    if (answer.outcome == Outcome::kInvalid) return bad_input("refused: {}", answer.text);
    if (answer.outcome == Outcome::kRefused) return failed("refused: {}", answer.text);
    if (answer.outcome != Outcome::kDone || !answer.json.value("ready", true))
      return failed("{}", answer.text);
    if (!json_) fmt::print("{}\n", answer.text);
    return {};
  }

 protected:
  Usage with_common_options(Usage usage) {
    usage.options.push_back({"--job", &job_, "The job's name", true});
    usage.options.push_back(cluster_.option());
    usage.options.push_back(cluster_.token_option());
    usage.options.push_back({"--json", &json_, "Print JSON"});
    return usage;
  }
  Option request_id_option() {
    return {.name = "--request-id",
            .target = &options_.request_id,
            .help = "Names the request, so that a repeat takes effect once only",
            .range = {{1, CallOptions::kMostRequestId}}};
  }
  virtual Result<NoticeAnswer> ask(NoticeClient& client) = 0;

  std::string job_;
  NoticeOptions options_;

 private:
  ClusterOption cluster_;
  bool json_ = false;
};

class NoticesSend final : public NoticeCommand {
 public:
  Usage usage() override {
    return with_common_options(
        {"notices send",
         "Tell a running cluster of traffic that a job is about to send",
         {{"FILE", &file_, "The rows to expect (CSV)", true},
          {.name = "--at",
           .target = &options_.at,
           .help = "The Unix time in seconds from which start_us counts; without it, now",
           .range = {{0, NoticeOptions::kLatestAt}}},
          {"--replace", &options_.replace, "Withdraw the job's earlier notices first"},
          request_id_option()},
         {"heliostat notices send phase.csv --job train-7"}});
  }

 private:
  Result<NoticeAnswer> ask(NoticeClient& client) override {
    return client.send(job_, HELIO_TRY(LineReader::open(file_)), options_);
  }

  std::string file_;
};

class NoticesWithdraw final : public NoticeCommand {
 public:
  Usage usage() override {
    return with_common_options({"notices withdraw",
                                "Take back all of a job's notices",
                                {request_id_option()},
                                {"heliostat notices withdraw --job train-7"}});
  }

 private:
  Result<NoticeAnswer> ask(NoticeClient& client) override { return client.withdraw(job_, options_); }
};

class NoticesReady final : public NoticeCommand {
 public:
  Usage usage() override {
    return with_common_options(
        {"notices ready",
         "Say whether the circuits for a job's next traffic are lit, and fail if they are not",
         {{.name = "--wait",
           .target = &wait_s_,
           .help = "Seconds to go on asking while they may yet be lit",
           .range = {{0, CallOptions::kMostTimeoutSeconds}}}},
         {"heliostat notices ready --job train-7 --wait 5"}});
  }

 private:
  static constexpr Duration kAskEvery = 5ms;

  Result<NoticeAnswer> ask(NoticeClient& client) override {
    const auto deadline = clock_now() + std::chrono::duration<double>(wait_s_);
    while (true) {
      NoticeAnswer answer = HELIO_TRY(client.ask_ready(job_));
      const std::string state = answer.json.value("state", "");
      const bool may_change = answer.outcome != Outcome::kDone || state == "early" || state == "waiting";
      if (!may_change || clock_now() >= deadline) return answer;
      std::this_thread::sleep_for(kAskEvery);
    }
  }

  double wait_s_ = 0;
};

const RegisterCommand<NoticesSend> kRegisteredNoticesSend;
const RegisterCommand<NoticesWithdraw> kRegisteredNoticesWithdraw;
const RegisterCommand<NoticesReady> kRegisteredNoticesReady;

}  // namespace
}  // namespace heliostat
