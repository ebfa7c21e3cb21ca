#include "runtime/clients/notice_client.h"

#include <xxhash.h>

#include <future>

#include "base/check.h"
#include "base/codec.h"
#include "control/forecast/notice_book.h"
#include "formats/notice_file.h"
#include "runtime/clients/operator_client.h"

namespace heliostat {
namespace {

RequestId random_call_id() { return RequestId(fresh_incarnation().value); }

// Another job, or other rows, under a used id must not pass for a repeat.
RequestId call_id(const std::string& job, const std::vector<NoticeRow>& rows, const NoticeOptions& options) {
  if (!options.request_id) return random_call_id();
  const std::string bytes =
      fmt::format("{} {} {} {}", job, *options.request_id, options.replace, options.at.value_or(-1)) +
      encode(rows);
  return RequestId(XXH3_64bits(bytes.data(), bytes.size()));
}

// This process's clock does not follow the date when that is set.
Time origin_of(const NoticeOptions& options) {
  if (!options.at) return clock_now();
  const auto at = std::chrono::round<Duration>(std::chrono::duration<double>(*options.at));
  return clock_now() + (at - std::chrono::system_clock::now().time_since_epoch());
}

NoticeAnswer answer_of(const std::string& job, const NoticeResult& result, const std::string& done,
                       const nlohmann::ordered_json& facts) {
  NoticeAnswer answer{result.outcome, result.outcome == Outcome::kDone ? done : result.text};
  answer.json = {{"outcome", name_of(answer.outcome)}, {"job", job}};
  answer.json.update(facts);
  answer.json["text"] = answer.text;
  return answer;
}

// Its name, and its meaning.
std::pair<std::string_view, std::string> state_of(const JobReadiness& job) {
  if (!job.known) return {"unknown", "the leader has had no notices from this job"};
  if (job.circuits_wanted == 0 && job.notices_ahead == 0)
    return {"idle", "no notice is waiting for circuits"};
  if (job.circuits_wanted == 0)
    return {"early",
            fmt::format("{} notices start too far ahead to be given circuits yet", job.notices_ahead)};
  std::string lit = fmt::format("{} of {} circuits are lit", job.circuits_lit, job.circuits_wanted);
  if (job.circuits_lit == job.circuits_wanted) return {"ready", std::move(lit)};
  if (job.trusted) return {"waiting", std::move(lit)};
  return {"distrusted", lit + ", and too many of this job's notices were wrong for more to be set up"};
}

}  // namespace

NoticeClient::NoticeClient(const Cluster& cluster) : cluster_(cluster), sender_(replicas_of(cluster)) {}

Result<NoticeAnswer> NoticeClient::send(const std::string& job, LineReader csv,
                                        const NoticeOptions& options) {
  HELIO_TRY(check_job_name(job));
  const Time origin = origin_of(options);
  const JobNotices read =
      HELIO_TRY(read_job_notices(std::move(csv), cluster_.site->fabric.tors, job, kMaxJobNotices));
  NoticeCall call{
      .id = call_id(job, read.rows, options), .job = job, .replace = options.replace, .by = options.by};
  call.notices.reserve(read.rows.size());
  const Time now = clock_now();
  for (const NoticeRow& row : read.rows) {
    if (std::chrono::abs(call.notices.emplace_back(row.counted_from(origin)).start - now) > kMaxNoticeSpan) {
      return bad_input("a notice would start more than {} hours from now; `at` is Unix time in seconds",
                       kMaxNoticeSpan / 1h);
    }
  }
  NoticeResult result = HELIO_TRY(carry_out(std::move(call)));
  if (result.accepted > 0) result.text += fmt::format("; the first {} notices were taken", result.accepted);
  std::string done = fmt::format("{} replicas took {} notices", result.replicas, result.accepted);
  if (read.ignored > 0) done += fmt::format("; {} more rows name no circuit", read.ignored);
  return answer_of(job, result, done,
                   {{"accepted", result.accepted},
                    {"ignored", read.ignored},
                    {"withdrawn", result.withdrawn},
                    {"replicas", result.replicas}});
}

Result<NoticeAnswer> NoticeClient::withdraw(const std::string& job, const NoticeOptions& options) {
  HELIO_TRY(check_job_name(job));
  const NoticeResult result = HELIO_TRY(carry_out({.id = call_id("withdraw " + job, {}, options),
                                                   .action = NoticeAction::kWithdraw,
                                                   .job = job,
                                                   .by = options.by}));
  return answer_of(job, result,
                   fmt::format("{} replicas withdrew {} notices", result.replicas, result.withdrawn),
                   {{"withdrawn", result.withdrawn}, {"replicas", result.replicas}});
}

Result<NoticeAnswer> NoticeClient::ask_ready(const std::string& job, const std::optional<Requester>& by) {
  HELIO_TRY(check_job_name(job));
  const NoticeResult result =
      HELIO_TRY(carry_out({.id = random_call_id(), .action = NoticeAction::kAskReady, .job = job, .by = by}));
  if (!result.readiness) {
    return answer_of(job, {.text = result.replicas > 0 ? "no controller replica leads" : result.text}, "",
                     {{"ready", false}});
  }
  const JobReadiness& view = *result.readiness;
  const auto [state, meaning] = state_of(view);
  return answer_of(job, result, fmt::format("{}: {}", state, meaning),
                   {{"ready", state == "ready"},
                    {"state", state},
                    {"circuits_wanted", view.circuits_wanted},
                    {"circuits_lit", view.circuits_lit},
                    {"notices_ahead", view.notices_ahead},
                    {"confidence_percent", view.score.confidence_percent},
                    {"right", view.score.right},
                    {"wrong", view.score.wrong},
                    {"late", view.score.late}});
}

Result<NoticeResult> NoticeClient::carry_out(NoticeCall call) {
  {
    const std::scoped_lock lock(mutex_);
    if (!thread_) {
      std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster_, Permission::kNotify));
      thread_.emplace(std::move(runtime)).start([this](Runtime& own) {
        const Result<> ran = own.run(sender_);
        HELIO_CHECK(ran.has_value());  // A sender has no way to fail.
      });
    }
  }
  const auto promise = std::make_shared<std::promise<NoticeResult>>();
  std::future<NoticeResult> result = promise->get_future();
  thread_->post([this, &call, promise] {
    sender_.submit(clock_now(), std::move(call),
                   [promise](NoticeResult done) { promise->set_value(std::move(done)); });
  });
  return result.get();
}

}  // namespace heliostat
