#include "runtime/clients/notice_client.h"

#include <xxhash.h>

#include <future>

#include "base/check.h"
#include "base/codec.h"
#include "formats/notice_file.h"
#include "runtime/clients/operator_client.h"

namespace heliostat {
namespace {

std::int64_t request_id_of(const NoticeOptions& options) {
  return options.request_id.value_or(
      1 + static_cast<std::int64_t>(fresh_incarnation().value % CallOptions::kMostRequestId));
}

// Another job, or other rows, under a used id must not pass for a repeat.
RequestId call_id(std::int64_t request_id, const std::string& content) {
  const std::string bytes = fmt::format("{} {}", request_id, content);
  return RequestId(XXH3_64bits(bytes.data(), bytes.size()));
}

Time origin_of(const NoticeOptions& options) {
  if (!options.at) return clock_now();
  const auto at = std::chrono::round<Duration>(std::chrono::duration<double>(*options.at));
  return clock_at(Time(at));
}

NoticeAnswer answer_of(const std::string& job, const NoticeResult& result, const std::string& done,
                       const nlohmann::ordered_json& facts) {
  NoticeAnswer answer{result.outcome, result.outcome == Outcome::kDone ? done : result.text};
  answer.json = {{"outcome", name_of(answer.outcome)}, {"job", job}};
  answer.json.update(facts);
  answer.json["text"] = answer.text;
  answer.committed = result.committed;
  return answer;
}

NoticeAnswer answer_to_change(const std::string& job, std::int64_t request_id, NoticeResult result,
                              const std::string& done, nlohmann::ordered_json facts) {
  facts["withdrawn"] = result.withdrawn;
  facts["replicas"] = result.outcome == Outcome::kDone ? result.replicas : 0;
  facts["request_id"] = request_id;
  if (result.outcome == Outcome::kUnknown) {
    result.text =
        fmt::format("the outcome is unknown: {}. Repeat it with request id {}, and it takes effect once only",
                    result.text, request_id);
  } else if (result.outcome != Outcome::kDone && result.accepted > 0) {
    result.text += fmt::format("; the first {} notices were taken", result.accepted);
  }
  return answer_of(job, result, done, facts);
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
  const std::int64_t request_id = request_id_of(options);
  const std::string content =
      fmt::format("{} {} {}", job, options.replace, options.at.value_or(-1)) + encode(read.rows);
  NoticeCall call{
      .id = call_id(request_id, content), .job = job, .withdraws = options.replace, .by = options.by};
  call.notices.reserve(read.rows.size());
  const Time now = clock_now();
  for (const NoticeRow& row : read.rows) {
    if (std::chrono::abs(call.notices.emplace_back(row.counted_from(origin)).start - now) > kMaxNoticeSpan) {
      return bad_input("a notice would start more than {} hours from now; `at` is Unix time in seconds",
                       kMaxNoticeSpan / 1h);
    }
  }
  const NoticeResult result = HELIO_TRY(carry_out(std::move(call)));
  std::string done = fmt::format("{} replicas took {} notices", result.replicas, result.accepted);
  if (read.ignored > 0) done += fmt::format("; {} more rows name no circuit", read.ignored);
  return answer_to_change(job, request_id, result, done,
                          {{"accepted", result.accepted}, {"ignored", read.ignored}});
}

Result<NoticeAnswer> NoticeClient::withdraw(const std::string& job, const NoticeOptions& options) {
  HELIO_TRY(check_job_name(job));
  const std::int64_t request_id = request_id_of(options);
  const NoticeResult result =
      HELIO_TRY(carry_out({.id = call_id(request_id, job), .job = job, .withdraws = true, .by = options.by}));
  return answer_to_change(job, request_id, result,
                          fmt::format("{} replicas withdrew {} notices", result.replicas, result.withdrawn),
                          {});
}

Result<NoticeAnswer> NoticeClient::ask_ready(const std::string& job, const std::optional<Requester>& by) {
  HELIO_TRY(check_job_name(job));
  const NoticeResult result = HELIO_TRY(carry_out({.action = NoticeAction::kAskReady, .job = job, .by = by}));
  if (!result.readiness) return answer_of(job, result, "", {{"ready", false}});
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
