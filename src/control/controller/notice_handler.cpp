#include "control/controller/notice_handler.h"

#include <boost/container/small_vector.hpp>

namespace heliostat {
namespace {

constexpr Duration kAskPeriod = 100ms;
constexpr std::size_t kWithdrawalsAJob =
    256;  // A replica that has missed more in a row cannot catch up on it.
constexpr Duration kLongestSoundRoundTrip = 1s;  // A slower answer says too little about the other's clock.

}  // namespace

NoticeHandler::NoticeHandler(const Fabric& fabric, const CommittedState& state, Forecasts& forecasts,
                             Incarnation boot)
    : state_(state), forecasts_(forecasts), boot_(boot), changed_in_(fabric.spine_count()) {
  for (const SpineId spine : state.wiring().spines()) changed_in_[spine].resize(fabric.tors);
}

OperatorReply NoticeHandler::serve(Time now, RequestId id, NoticeRequest request,
                                   const SwitchLinks* switches) {
  NoticeReceipt receipt{.asked_at = request.asked_at, .replica_time = now, .leading = switches != nullptr};
  OperatorReply reply{.id = id};
  if (request.action == NoticeAction::kAskReady) {
    if (switches != nullptr) receipt.readiness = readiness(request.job, *switches);
  } else if (request.action != NoticeAction::kReadClock) {
    const Result<std::uint64_t> withdrawn = change(now, id, std::move(request), false);
    receipt.withdrawn = withdrawn.value_or(0);
    if (!withdrawn) {
      const bool invalid = withdrawn.error().kind == Error::Kind::kBadInput;
      reply.outcome = invalid ? Outcome::kInvalid : Outcome::kRefused;
      reply.text = withdrawn.error().message;
    }
  }
  reply.receipt = std::move(receipt);
  return reply;
}

Result<std::uint64_t> NoticeHandler::change(Time now, RequestId id, NoticeRequest request, bool fetched) {
  if (const auto repeat = done_.find(id); !fetched && repeat != done_.end()) return repeat->second;
  if (!fetched && request.continues && !done_.contains(RequestId(id.value - 1)))
    return failed("the replica lacks the notices that came before these");
  std::uint64_t withdrawn = 0;
  if (request.action == NoticeAction::kWithdraw) {
    withdrawn = forecasts_.forecaster().withdraw(now, request.job);
  } else {
    const auto too_far = [now](const Notice& notice) { return notice.start > now + kMaxNoticeSpan; };
    if (std::ranges::any_of(request.notices, too_far))
      return bad_input("a notice may start {} hours ahead at most", kMaxNoticeSpan / 1h);
    HELIO_TRY(forecasts_.forecaster().announce(now, request.job, request.notices));
  }
  if (done_in_order_.size() == kRemembered) {
    const auto& [oldest, job] = done_in_order_.front();
    done_.erase(oldest);
    if (const std::span known = withdrawals_of(job); !known.empty() && known.back() == oldest)
      withdrawals_.erase(job);
    done_in_order_.pop_front();
  }
  const bool withdraws = request.action == NoticeAction::kWithdraw;
  if (done_.emplace(id, withdrawn).second) done_in_order_.emplace_back(id, withdraws ? request.job : "");
  if (withdraws) {
    std::vector<RequestId>& latest = withdrawals_[request.job];
    if (latest.size() == kWithdrawalsAJob) latest.erase(latest.begin());
    latest.push_back(id);
  }
  undone_.erase(id);
  const std::vector<RequestId> replaced = journal_.add(now, id, std::move(request));
  if (fetched) undone_.insert(replaced.begin(), replaced.end());
  return withdrawn;
}

void NoticeHandler::receive(Time now, ReplicaId from, NoticeSync message, Outbox& out) {
  if (const auto* query = std::get_if<NoticeQuery>(&message.body)) {
    NoticeList answer = journal_.list(now, boot_, *query);
    if (answer.request)
      std::ranges::copy(withdrawals_of(answer.request->job), std::back_inserter(answer.withdrawals));
    return out.send(node_of(from), NoticeSync{std::move(answer)});
  }
  auto& list = std::get<NoticeList>(message.body);
  if (from == asked_ && list.asked_at == queries_[from].asked_at &&
      now - list.asked_at <= kLongestSoundRoundTrip)
    catch_up(now, std::move(list), out);
}

void NoticeHandler::ask_next(Time now, std::span<const ReplicaId> others, Outbox& out) {
  ask_at_ = now + kAskPeriod;
  if (others.empty()) return;
  const auto next = std::ranges::find_if(others, [&](ReplicaId other) { return other > asked_; });
  asked_ = next != others.end() ? *next : others.front();
  undone_.clear();
  ask(now, false, out);
}

void NoticeHandler::ask(Time now, bool wants_request, Outbox& out) {
  NoticeQuery& query = queries_[asked_];
  query.wants_request = wants_request;
  query.asked_at = now;
  out.send(node_of(asked_), NoticeSync{query});
  ask_at_ = now + kAskPeriod;
}

bool NoticeHandler::lacks(RequestId id) const {
  return undone_.contains(id) || (!done_.contains(id) && !journal_.has(id));
}

std::span<const RequestId> NoticeHandler::withdrawals_of(const std::string& job) const {
  const auto found = withdrawals_.find(job);
  return found != withdrawals_.end() ? found->second : std::span<const RequestId>();
}

void NoticeHandler::catch_up(Time now, NoticeList list, Outbox& out) {
  NoticeQuery& query = queries_[asked_];
  if (std::exchange(query.boot, list.boot) != list.boot) query.first = 0;
  for (const auto& [number, id] : list.items) {
    query.first = number;
    std::optional<NoticeRequest> request = std::exchange(list.request, std::nullopt);
    if (lacks(id)) {
      if (!request) return ask(now, true, out);
      // Clocks that may be equal are taken to be.
      const Duration ahead =
          std::clamp(Duration(), list.replica_time - now, list.replica_time - list.asked_at);
      for (Notice& notice : request->notices) notice.start -= ahead;
      // A replica that has yet to hear of the job's last withdrawal may list what that swept away.
      if (const std::span known = withdrawals_of(request->job);
          known.empty() || std::ranges::count(list.withdrawals, known.back()) > 0)
        std::ignore = change(now, id, std::move(*request), true);  // Over a quota, it stays missed.
    }
    query.first = number + 1;
  }
  if (list.items.size() == NoticeJournal::kMostListed) ask(now, false, out);
}

void NoticeHandler::committed(Epoch epoch, const Stage& stage) {
  if (stage.blackout) return restored();
  for (const Change& each : stage.changes) changed_in_[each.spine][each.src] = epoch;
}

void NoticeHandler::restored() {
  for (const SpineId spine : state_.wiring().spines())
    std::ranges::fill(changed_in_[spine], state_.spine(spine).last.epoch);
}

// A committed circuit counts once its switch has said that it holds the epoch which set it up.
JobReadiness NoticeHandler::readiness(std::string_view job, const SwitchLinks& switches) const {
  const std::optional<JobOutlook> outlook = forecasts_.forecaster().outlook(job);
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
        if (dst != kNoTor && switches.holds(spine, changed_in_[spine][src])) lit.push_back(dst);
      }
    }
    ready.circuits_wanted += pair.circuits;
    ready.circuits_lit += std::min<std::int64_t>(pair.circuits, std::ranges::count(lit, pair.dst));
  }
  return ready;
}

}  // namespace heliostat
