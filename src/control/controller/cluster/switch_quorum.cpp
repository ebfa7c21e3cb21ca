#include "control/controller/cluster/switch_quorum.h"

#include <algorithm>

#include "protocol/generation.h"

namespace heliostat {
namespace {

constexpr Duration kLeastPatience = 400ms;  // A client that hears nothing for 500 ms asks again.

}  // namespace

SwitchQuorum::SwitchQuorum(const Fabric& fabric, Time now, Token token)
    : token_(token),
      heartbeat_(fabric.control.heartbeat()),
      patience_(std::max(kLeastPatience, fabric.control.quiet_after)),
      needed_(switches_needed(fabric.demand_aware.spines, token)) {
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware)) answers_[spine].at = now;
}

void SwitchQuorum::take(Time now, SpineId spine, const SwitchStatus& status) {
  answers_.at(spine) = {status.token, status.round, now, status.origin, status.remembers};
}

SwitchQuorum::Round SwitchQuorum::start_round(Time now) {
  ask_at_ = now;
  return last_ = {last_.number + 1, now + patience_};
}

void SwitchQuorum::advance(Time now, Outbox& out) {
  if (now < ask_at_) return;
  ask_at_ = kNever;
  if (outcome(now, last_)) return;
  ask_at_ = now + heartbeat_;
  for (const auto& [spine, answer] : answers_) {
    if (!accepts(answer) || answer.round < last_.number)
      out.send(node_of(spine), SwitchCommand{.token = token_, .round = last_.number, .origin = origin_});
  }
}

std::optional<Result<>> SwitchQuorum::outcome(Time now, Round round) const {
  std::size_t accepting = 0;
  std::size_t possible = 0;
  for (const Answer& answer : answers_ | std::views::values) {
    accepting += accepts(answer) && answer.round >= round.number ? 1 : 0;
    possible += outranks(answer) ? 0 : 1;
  }
  if (accepting >= needed_) return Result<>();
  if (possible >= needed_ && now < round.deadline) return std::nullopt;
  return Result<>(failed("{}", why_too_few(possible < needed_ ? possible : accepting)));
}

std::string SwitchQuorum::refusal(Time now) const {
  const auto would_accept = [&](const Answer& answer) {
    return !outranks(answer) && answer.remembers && now < answer.at + patience_;
  };
  const auto accepting =
      static_cast<std::size_t>(std::ranges::count_if(answers_ | std::views::values, would_accept));
  return accepting >= needed_ ? "" : why_too_few(accepting);
}

bool SwitchQuorum::accepted(Time now) const {
  const auto has_accepted = [&](const Answer& answer) {
    return accepts(answer) && now < answer.at + patience_;
  };
  return std::cmp_greater_equal(std::ranges::count_if(answers_ | std::views::values, has_accepted), needed_);
}

bool SwitchQuorum::accepts(const Answer& answer) const {
  return answer.token == token_ && answer.remembers && !outranks(answer);
}

bool SwitchQuorum::outranks(const Answer& answer) const {
  return generation_of(answer.token) > generation_of(token_) ||
         answer.origin.rules_out(answer.token, origin_, token_);
}

Token SwitchQuorum::outranked_by() const {
  Token highest;
  for (const Answer& answer : answers_ | std::views::values) {
    if (!outranks(answer) || !is_credible(answer.token, token_)) continue;
    const bool later = generation_of(answer.token) > generation_of(token_);
    highest = std::max(highest, later ? answer.token : start_generation(token_, ReplicaId(), 0));
  }
  return highest;
}

bool SwitchQuorum::refused_only_for_replaced_logs() const {
  return std::ranges::all_of(answers_ | std::views::values, [&](const Answer& answer) {
    return !outranks(answer) || (answer.origin.log != origin_.log && origin_.has_replaced(answer.origin));
  });
}

Time SwitchQuorum::last_resume() const {
  Time last;
  for (const Answer& answer : answers_ | std::views::values) last = std::max(last, answer.origin.resumed_at);
  return last;
}

std::string SwitchQuorum::why_too_few(std::size_t accepting) const {
  const auto any = [&](const auto& test) { return std::ranges::any_of(answers_ | std::views::values, test); };
  std::string_view remedy = "Start or reconnect the others";
  if (any([](const Answer& answer) { return !answer.remembers; }))
    remedy = "Start or reconnect the others, and see that each can write to its data folder";
  if (outranked_by() != Token()) {
    remedy =
        any([&](const Answer& answer) {
          return outranks(answer) && generation_of(answer.token) != generation_of(token_);
        })
            ? "A resume was forced without these replicas: stop them, and use those that it kept. If those "
              "are gone for good, run `heliostat replica force-resume`, which gives up what they committed"
            : "The switches have obeyed another log, or voters that replaced these: stop these replicas, and "
              "use those. If those are gone for good, as after going back to an earlier release, run "
              "`heliostat replica force-resume`. It keeps this log, and gives up what only they committed";
  }
  return fmt::format("only {} of {} demand-aware switches accept this leader, and {} must. {}", accepting,
                     answers_.size(), needed_, remedy);
}

}  // namespace heliostat
