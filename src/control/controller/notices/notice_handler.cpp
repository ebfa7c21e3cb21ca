#include "control/controller/notices/notice_handler.h"

#include <boost/container/small_vector.hpp>

#include "base/check.h"
#include "control/controller/requests/request_fence.h"
#include "control/controller/requests/request_text.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostWaiting = 4096;
// In notices. It bounds what a stage can find ahead of it in the log, however many schedulers send.
constexpr std::size_t kMostLoggedWeight = 3 * kMaxNoticesPerMessage;
constexpr std::size_t kLeastLoggedWeight = 32;
// So the switches send a leader at most 4,000 answers a second for the sake of notices.
constexpr Duration kFenceTimePerSwitch = 250us;
constexpr Duration kLeastRoomForWrite = 10ms;
// What is logged while a snapshot is written must then be written again, within one turn. Past this much of
// it, notices go at a trickle.
constexpr std::size_t kMostBehindSnapshot = 2 << 20;
constexpr Duration kTricklePerNotice = 20us;
// Only an entry makes the ledger let go of notices that have started.
constexpr Duration kSweepAfter = 60s;
// A write of their own would hold up the next stage, for notices that light nothing. So while the planner is
// at work, those of a distrusted job wait so long for a stage's write.
constexpr Duration kLongestHold = 20ms;
constexpr Duration kPlannerAtWorkFor = 1s;
// The planner stands still while its stage is held up. So if it has work in hand, any job's notices wait so
// long after one stage for the next.
constexpr Duration kWaitForBusyPlanner = 2ms;

}  // namespace

OperatorReply answer_at_once(Time now, RequestId id, const NoticeRequest& request,
                             std::optional<Token> leads_in) {
  return {.id = id,
          .outcome = request.action == NoticeAction::kReadClock ? Outcome::kDone : Outcome::kNotLeader,
          .receipt = NoticeReceipt{request.asked_at, now, leads_in}};
}

NoticeHandler::NoticeHandler(const Fabric& fabric, Raft& raft, const CommittedState& state,
                             const SwitchLinks& switches, SwitchQuorum& quorum, NoticeKeeper& keeper,
                             Proposer& proposer)
    : raft_(raft),
      state_(state),
      switches_(switches),
      quorum_(quorum),
      keeper_(keeper),
      proposer_(proposer),
      between_fences_(kFenceTimePerSwitch * static_cast<std::int64_t>(fabric.demand_aware.spines)),
      room_for_write_(std::max(kLeastRoomForWrite, 2 * fabric.rehearsal.disk_sync)),
      wait_for_followers_(fabric.rehearsal.disk_sync) {}

bool NoticeHandler::writing(Time now) const {
  return alone_ && (logged_weight_ > 0 ||
                    (now < committed_at_ + wait_for_followers_ && !raft_.held_by_all(committed_index_)));
}

// With no room it is lost, and its sender repeats it.
void NoticeHandler::take(NodeId client, OperatorRequest request) {
  if (waiting_.size() < kMostWaiting) waiting_.push_back({client, std::move(request)});
}

void NoticeHandler::propose(Time now, bool beside_stage, Time rollout_at, bool planner_busy) {
  const std::optional<RunningSchedule>& running = state_.facts().schedule;
  const bool step_is_near = running && running->schedule.staged && rollout_at <= now + room_for_write_;
  if (beside_stage) staged_at_ = now;
  held_until_ = kNever;
  const bool stage_is_unsealed = now < staged_at_ + kPlannerAtWorkFor && raft_.awaits_seal();
  if (writing(now) || ((step_is_near || stage_is_unsealed) && !beside_stage)) return;
  if (now < trickle_at_ && raft_.bytes_behind_snapshot() > kMostBehindSnapshot) return;
  const std::optional<Duration> ahead = keeper_.lead_clock(now, raft_);
  if (!ahead || (!beside_stage && holds_for_stage(now, planner_busy))) return;
  const std::size_t weight_before = logged_weight_;
  for (; begun_ < waiting_.size() && logged_weight_ < kMostLoggedWeight; ++begun_)
    begin(now, *ahead, waiting_[begun_]);
  if (logged_weight_ > weight_before) {
    alone_ = !beside_stage;
    trickle_at_ = now + kTricklePerNotice * static_cast<std::int64_t>(logged_weight_ - weight_before);
  }
  const bool sweeps = beside_stage && now >= logged_at_ + kSweepAfter &&
                      state_.notices().first_start() < now + *ahead - kSweepAfter;
  if (sweeps || keeper_.date_has_moved(now)) {
    proposer_.propose(keeper_.entry_at(now));
    logged_at_ = now;
  }
}

bool NoticeHandler::holds_for_stage(Time now, bool planner_busy) {
  if (begun_ == waiting_.size() || now >= staged_at_ + kPlannerAtWorkFor) return false;
  if (planner_busy && now < staged_at_ + kWaitForBusyPlanner) {
    held_until_ = staged_at_ + kWaitForBusyPlanner;
    return true;
  }
  Time until = kNever;
  std::size_t weight = 0;
  for (Waiting& waiting : waiting_ | std::views::drop(begun_)) {
    if (!waiting.due) waiting.due = write_due(now, waiting.body());
    until = std::min(until, *waiting.due);
    weight += std::max(waiting.body().part.notices.size(), kLeastLoggedWeight);
    if (until <= now || weight >= kMostLoggedWeight) return false;
  }
  held_until_ = until;
  return true;
}

// A job regains trust only by notices that are in time, so none is held for over half of its lead.
Time NoticeHandler::write_due(Time now, const NoticeRequest& request) {
  const NoticePart& part = request.part;
  if (request.action != NoticeAction::kChange || part.withdraws || part.notices.size() != part.total)
    return now;
  const Forecaster* forecaster = keeper_.forecaster();
  if (forecaster == nullptr || !forecaster->distrusts(part.job)) return now;
  Time due = now + kLongestHold;
  for (const Notice& notice : part.notices) {
    if (notice.start > now) due = std::min(due, now + (notice.start - now) / 2);
  }
  return due;
}

void NoticeHandler::begin(Time now, Duration ahead, Waiting& waiting) {
  waiting.effect = objection(now, waiting);
  if (waiting.effect) return;
  NoticeRequest& request = waiting.body();
  if (request.action == NoticeAction::kAskReady) {
    waiting.effect.emplace();
    return put_behind_fence(waiting);
  }
  if (request.part.end() == request.part.total) put_behind_fence(waiting);
  // One that started earlier still is over. Unbounded, its time might be one that no replica could read back.
  for (Notice& notice : request.part.notices)
    notice.start = std::max(notice.start, now - 2 * kMaxNoticeSpan) + ahead;
  logged_weight_ += waiting.logged_weight = std::max(request.part.notices.size(), kLeastLoggedWeight);
  proposer_.propose(keeper_.entry_at(now, std::move(request.part)));
  logged_at_ = now;
}

std::optional<NoticeEffect> NoticeHandler::objection(Time now, Waiting& waiting) const {
  // The replica that let it in may not have heard of a revocation yet.
  if (const Result<> known = check_requester(state_.facts().keyring, waiting.request); !known)
    return NoticeEffect{Outcome::kRefused, known.error().message};
  const auto too_far = [now](const Notice& notice) { return notice.start > now + kMaxNoticeSpan; };
  if (std::ranges::none_of(waiting.body().part.notices, too_far)) return std::nullopt;
  return NoticeEffect{Outcome::kInvalid,
                      fmt::format("a notice may start {} hours ahead at most", kMaxNoticeSpan / 1h)};
}

void NoticeHandler::committed(Time now, LogIndex index, NoticeEffect effect) {
  committed_at_ = now;
  committed_index_ = index;
  const auto waiting = std::ranges::find_if(waiting_, [](const Waiting& each) { return !each.effect; });
  HELIO_CHECK(waiting != waiting_.end() && waiting->logged_weight > 0);
  logged_weight_ -= std::exchange(waiting->logged_weight, 0);
  if (effect.outcome == Outcome::kRefused && !waiting->fence) put_behind_fence(*waiting);
  effect.added.reset();
  waiting->effect = std::move(effect);
}

void NoticeHandler::put_behind_fence(Waiting& waiting) {
  if (!waiting.body().fenced) return;
  if (!next_fence_) next_fence_ = std::make_shared<Fence>();
  waiting.fence = next_fence_;
}

const std::optional<Result<>>& NoticeHandler::check(Time now, Fence& fence) {
  if (fence.probe && !fence.passed)
    fence.passed = confirm_leader(now, raft_, switches_, quorum_, *fence.probe, false);
  return fence.passed;
}

Time NoticeHandler::answer(Time now, Outbox& out) {
  if (next_fence_ && now >= fenced_at_ + between_fences_) {
    next_fence_->probe = OpenRequest{{}, {.body = NoticeRequest{}}, raft_.request_confirmation()};
    check(now, *std::exchange(next_fence_, nullptr));
    fenced_at_ = now;
  }
  for (; begun_ > 0; --begun_, waiting_.pop_front()) {
    std::optional<OperatorReply> reply = reply_to(now, waiting_.front());
    if (!reply) break;
    out.send(waiting_.front().client, *std::move(reply));
  }
  return std::min(held_until_, next_fence_ ? fenced_at_ + between_fences_ : kNever);
}

std::optional<OperatorReply> NoticeHandler::reply_to(Time now, Waiting& waiting) {
  const std::optional<Result<>> passed = waiting.fence ? check(now, *waiting.fence) : Result<>();
  if (!passed || !waiting.effect) return std::nullopt;
  const NoticeRequest& request = waiting.body();
  NoticeReceipt receipt{request.asked_at, now, raft_.term()};
  OperatorReply reply{.id = waiting.request.id};
  if (!*passed) {
    reply.outcome = Outcome::kUnknown;
    reply.text = passed->error().message;
  } else if (request.action == NoticeAction::kAskReady && waiting.effect->outcome == Outcome::kDone) {
    const Forecaster* forecaster = keeper_.forecaster();
    if (forecaster == nullptr) return std::nullopt;
    receipt.readiness = readiness(*forecaster, request.part.job);
  } else {
    reply.outcome = waiting.effect->outcome;
    reply.text = std::move(waiting.effect->text);
    if (reply.outcome == Outcome::kDone) reply.committed = applied_mark(raft_);
    receipt.withdrawn = waiting.effect->withdrawn;
    receipt.replicas = raft_.committed_members().voters.size() / 2 + 1;
  }
  reply.receipt = std::move(receipt);
  return reply;
}

void NoticeHandler::close(Outbox& out) {
  for (const Waiting& waiting : waiting_)
    out.send(waiting.client, OperatorReply{waiting.request.id, Outcome::kNotLeader});
}

JobReadiness NoticeHandler::readiness(const Forecaster& forecaster, std::string_view job) const {
  const std::optional<JobOutlook> outlook = forecaster.outlook(job);
  if (!outlook) return {};
  JobReadiness ready{.known = true,
                     .trusted = outlook->trusted,
                     .notices_ahead = outlook->notices_ahead,
                     .score = outlook->score};
  const Wiring& wiring = state_.wiring();
  TorId src = kNoTor;
  boost::container::small_vector<TorId, 64> lit;  // Where the circuits of `src` lead.
  for (const AwaitedPair& pair : outlook->awaited) {
    if (std::exchange(src, pair.src) != pair.src) {
      lit.clear();
      for (const SpineId spine : wiring.spines()) {
        const TorId dst = wiring[spine].dst_of(src);
        if (dst != kNoTor && switches_.carries({spine, src, dst})) lit.push_back(dst);
      }
    }
    ready.circuits_wanted += pair.circuits;
    ready.circuits_lit +=
        std::clamp<std::int64_t>(std::ranges::count(lit, pair.dst) - pair.beside, 0, pair.circuits);
  }
  return ready;
}

}  // namespace heliostat
