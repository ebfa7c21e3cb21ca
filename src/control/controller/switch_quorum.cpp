#include "control/controller/switch_quorum.h"

#include <algorithm>

#include "protocol/generation.h"

namespace heliostat {
namespace {

constexpr Duration kLeastPatience = 400ms;  // A client that hears nothing for 500 ms asks again.
// So that a faulty switch cannot have an operator use up the generations.
constexpr std::uint32_t kMostUnheardResumes = 64;

std::size_t switches_needed(std::size_t switches, Token token) {
  return generation_of(token) == Generation() || switches == 0 ? (switches + 1) / 2 : switches / 2 + 1;
}

}  // namespace

SwitchQuorum::SwitchQuorum(const Fabric& fabric, Time now, Token token)
    : token_(token),
      heartbeat_(fabric.control.heartbeat()),
      patience_(std::max(kLeastPatience, fabric.control.quiet_after)),
      needed_(switches_needed(fabric.demand_aware.spines, token)),
      first_{0, now + patience_} {
  for (const SpineId spine :
       id_range<SpineId>(fabric.spine_count() - fabric.demand_aware.spines, fabric.spine_count()))
    answers_[spine].at = now;
}

void SwitchQuorum::take(Time now, SpineId spine, const SwitchStatus& status) {
  answers_.at(spine) = {status.token, status.round, now};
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
    if (answer.token != token_ || answer.round < last_.number)
      out.send(node_of(spine), SwitchCommand{.token = token_, .round = last_.number});
  }
}

std::optional<Result<>> SwitchQuorum::outcome(Time now, Round round) const {
  std::size_t accepting = 0;
  std::size_t possible = 0;
  for (const Answer& answer : answers_ | std::views::values) {
    accepting += answer.token == token_ && answer.round >= round.number ? 1 : 0;
    possible += outranks(answer) ? 0 : 1;
  }
  if (accepting >= needed_) return Result<>();
  if (possible >= needed_ && now < round.deadline) return std::nullopt;
  return Result<>(failed("{}", why_too_few(possible < needed_ ? possible : accepting)));
}

std::string SwitchQuorum::refusal(Time now) const {
  const auto accepts = [&](const Answer& answer) { return !outranks(answer) && now < answer.at + patience_; };
  const auto accepting =
      static_cast<std::size_t>(std::ranges::count_if(answers_ | std::views::values, accepts));
  return accepting >= needed_ ? "" : why_too_few(accepting);
}

bool SwitchQuorum::may_be_superseded(Time now) const {
  if (now >= first_.deadline && outranked_by() == Token()) return false;
  const std::optional<Result<>> accepted = outcome(now, first_);
  return !accepted || !*accepted;
}

bool SwitchQuorum::outranks(const Answer& answer) const {
  return generation_of(answer.token) > generation_of(token_);
}

Token SwitchQuorum::outranked_by() const {
  Token highest;
  for (const Answer& answer : answers_ | std::views::values) {
    if (outranks(answer) && forced_resumes(answer.token) <= forced_resumes(token_) + kMostUnheardResumes)
      highest = std::max(highest, answer.token);
  }
  return highest;
}

std::string SwitchQuorum::why_too_few(std::size_t accepting) const {
  return fmt::format(
      "only {} of {} demand-aware switches accept this leader, and {} must. {}", accepting, answers_.size(),
      needed_,
      outranked_by() == Token()
          ? "Start or reconnect the others"
          : "A resume was forced without these replicas: stop them, and use those that it kept. If those are "
            "gone "
            "for good, run `heliostat replica force-resume`, which gives up what they committed");
}

}  // namespace heliostat
