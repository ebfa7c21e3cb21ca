#include "control/controller/cluster/switch_quorum.h"

#include <algorithm>
#include <functional>

#include "protocol/generation.h"

namespace heliostat {
namespace {

constexpr Duration kLeastPatience = 400ms;  // A client that hears nothing for 500 ms asks again.

Token first_token_of(Generation generation) { return Token(std::uint64_t{generation.value} << kTermBits); }

}  // namespace

SwitchQuorum::SwitchQuorum(const Fabric& fabric, Time now, Token token)
    : token_(token),
      heartbeat_(fabric.control.heartbeat()),
      patience_(std::max(kLeastPatience, fabric.control.quiet_after)) {
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware)) answers_[spine].at = now;
}

void SwitchQuorum::take(Time now, SpineId spine, const SwitchStatus& status) {
  Answer& answer = answers_.at(spine);
  const Incarnation blank = status.blank ? status.boot : Incarnation();
  if (status.blank && blank != answer.blank) {
    inquiry_.reset();
    doubted_at_ = ask_at_ = now;
  }
  answer = {status.token, status.round,   now,         status.origin, status.remembers,
            blank,        answer.vouched, answer.added};
}

std::size_t SwitchQuorum::witnesses_needed() const {
  return current_ || answers_.empty() ? (answers_.size() + 1) / 2 : answers_.size() / 2 + 1;
}

bool SwitchQuorum::lacks_only_currency(std::size_t accepting) const {
  return accepting < needed() && accepting >= switches_needed(answers_.size(), token_);
}

// A resume that only half of the switches know of has kept one of the first voters. Later voters may have
// been chosen out of its sight, so it proves nothing if all of those follow.
void SwitchQuorum::review_currency(Raft& raft) {
  if (!raft.known_current() && !vetoed()) {
    auto voters = origin_.voters.ids();
    const auto follows = [&](ReplicaId id) { return raft.leader() == id || raft.is_followed_by(id); };
    const std::size_t accepting = count([&](const Answer& answer) { return accepts(answer); });
    if (2 * accepting > answers_.size() ||
        (origin_.voter_changes == 0 && std::ranges::all_of(voters, follows)))
      raft.note_current();
  }
  current_ = raft.known_current();
}

void SwitchQuorum::vouch(Time now, Raft& raft, const CommittedState& state) {
  review_currency(raft);
  if (count(std::mem_fn(&Answer::in_doubt)) == 0 || vetoed()) return;
  if (!inquiry_) inquiry_ = Inquiry{start_round(now).number, raft.request_confirmation()};
  const auto obeys = [&, round = inquiry_->round](const Answer& answer) {
    return answer.token == token_ && answer.round >= round && !outranks(answer);
  };
  const std::size_t witnesses =
      count([&](const Answer& answer) { return obeys(answer) && !answer.in_doubt(); });
  const bool unopposed = outranked_by() == Token();
  // A later generation needs more than half of the switches, and keeps a member unless it gives up the
  // whole log.
  const bool witnessed = witnesses >= witnesses_needed();
  const bool all_follow =
      unopposed && 2 * count(obeys) > answers_.size() && raft.confirmed_by_all(inquiry_->ticket);
  std::size_t before = 0;
  std::size_t accepting_before = 0;
  for (auto& [spine, answer] : answers_) {
    answer.added = state.was_added(spine);
    const bool is_new = unopposed && state.spine(spine).boot == Incarnation();
    const bool may_count = witnessed || (answer.added ? 2 * accepting_before > before : all_follow || is_new);
    if (answer.in_doubt() && may_count) {
      answer.vouched = answer.blank;
      ask_at_ = now;
    }
    ++before;
    accepting_before += obeys(answer) && accepts(answer) ? 1 : 0;
  }
}

bool SwitchQuorum::vouch_for_operator(Time now, Raft& raft) {
  if (accepted(now) || outranked_by() != Token()) return false;
  const auto has_accepted = [&](const Answer& answer) {
    return accepts(answer) && now < answer.at + patience_;
  };
  if (count(std::mem_fn(&Answer::in_doubt)) == 0 && !lacks_only_currency(count(has_accepted))) return false;
  raft.note_current();
  current_ = true;
  for (Answer& answer : answers_ | std::views::values) answer.vouched = answer.blank;
  ask_at_ = now;
  return true;
}

SwitchQuorum::Round SwitchQuorum::start_round(Time now) {
  ask_at_ = now;
  return last_ = {last_.number + 1, now + patience_};
}

bool SwitchQuorum::has_missed_resumes(Time now, const Answer& answer) const {
  return generation_of(answer.token) < generation_of(token_) && outranks(answer) &&
         origin_.has_replaced(answer.origin) && now < answer.at + patience_;
}

// A resume lists only so many generations, so a switch that was off for long takes it for a rival. A leader
// that the other switches have just accepted serves with or without that one, and so may add to the list.
void SwitchQuorum::take_over(Time now, Outbox& out) {
  const auto missed = [&](const Answer& answer) { return has_missed_resumes(now, answer); };
  if (!before_taking_over_) {
    if (now >= take_over_at_ && count(missed) > 0 && accepted(now)) before_taking_over_ = start_round(now);
    return;
  }
  const Round round = *before_taking_over_;
  const std::optional<Result<>> stands = outcome(now, round);
  if (!stands) return;
  before_taking_over_.reset();
  take_over_at_ = now + heartbeat_;
  if (!*stands || now >= round.deadline) return;
  for (const auto& [spine, answer] : answers_) {
    if (!missed(answer)) continue;
    SwitchCommand command{.token = token_, .round = last_.number, .origin = origin_};
    command.origin.resume.hear_of(generation_of(answer.token));
    out.send(node_of(spine), std::move(command));
  }
}

void SwitchQuorum::advance(Time now, Outbox& out) {
  if (generation_of(token_) != Generation()) take_over(now, out);
  if (now < ask_at_) return;
  ask_at_ = kNever;
  const auto is_blank = [](const Answer& answer) { return answer.blank != Incarnation(); };
  if (outcome(now, last_) && count(is_blank) == 0) return;
  ask_at_ = now + heartbeat_;
  for (const auto& [spine, answer] : answers_) {
    if (!accepts(answer) || answer.round < last_.number || is_blank(answer))
      out.send(node_of(spine),
               SwitchCommand{
                   .token = token_, .round = last_.number, .origin = origin_, .vouched = answer.vouched});
  }
}

std::optional<Result<>> SwitchQuorum::outcome(Time now, Round round) const {
  if (vetoed()) return Result<>(failed("{}", refusal(now)));
  std::size_t accepting = 0;
  std::size_t possible = 0;
  for (const Answer& answer : answers_ | std::views::values) {
    accepting += accepts(answer) && answer.round >= round.number ? 1 : 0;
    possible += outranks(answer) ? 0 : 1;
  }
  if (accepting >= needed()) return Result<>();
  if (possible >= needed() && now < round.deadline) return std::nullopt;
  return Result<>(failed("{}", why_too_few(possible < needed() ? possible : accepting)));
}

std::string SwitchQuorum::refusal(Time now) const {
  const auto would_accept = [&](const Answer& answer) {
    return !outranks(answer) && answer.remembers &&
           now < (answer.in_doubt() ? std::min(answer.at, doubted_at_) : answer.at) + patience_;
  };
  const std::size_t accepting = count(would_accept);
  return accepting >= needed() && !vetoed() ? "" : why_too_few(accepting);
}

bool SwitchQuorum::accepted(Time now) const {
  const auto has_accepted = [&](const Answer& answer) {
    return accepts(answer) && now < answer.at + patience_;
  };
  return count(has_accepted) >= needed() && !vetoed();
}

bool SwitchQuorum::later_generation_has_served() const { return known_.generation > generation_of(token_); }

bool SwitchQuorum::has_successor() const {
  return known_.generation != generation_of(token_) && known_.resumed_at > origin_.resumed_at &&
         is_credible(first_token_of(known_.generation), token_);
}

bool SwitchQuorum::vetoed() const {
  if (has_successor()) return true;
  return std::ranges::any_of(answers_ | std::views::values, [&](const Answer& answer) {
    return answer.origin.has_superseded(answer.token, origin_, token_) && is_credible(answer.token, token_);
  });
}

bool SwitchQuorum::accepts(const Answer& answer) const {
  return answer.token == token_ && answer.remembers && !answer.in_doubt() && !outranks(answer);
}

bool SwitchQuorum::outranks(const Answer& answer) const {
  return generation_of(answer.token) > generation_of(token_) ||
         answer.origin.rules_out(answer.token, origin_, token_);
}

Token SwitchQuorum::outranked_by() const {
  Token highest;
  const auto outrank = [&](Token token) {
    const bool later = generation_of(token) > generation_of(token_);
    highest = std::max(highest, later ? token : start_generation(token_, ReplicaId(), 0));
  };
  if (has_successor()) outrank(first_token_of(known_.generation));
  for (const Answer& answer : answers_ | std::views::values) {
    if (outranks(answer) && is_credible(answer.token, token_)) outrank(answer.token);
  }
  return highest;
}

bool SwitchQuorum::refused_only_for_replaced_logs() const {
  if (has_successor()) return false;
  return std::ranges::all_of(answers_ | std::views::values, [&](const Answer& answer) {
    const ReplicaSet voters = answer.origin.voters;
    return !outranks(answer) || (answer.origin.log != origin_.log && origin_.has_replaced(answer.origin) &&
                                 (voters.empty() || (voters & origin_.voters).size() >= voters.majority()));
  });
}

Time SwitchQuorum::last_resume() const {
  Time last = has_successor() ? known_.resumed_at : Time();
  for (const Answer& answer : answers_ | std::views::values) last = std::max(last, answer.origin.resumed_at);
  return last;
}

Resume SwitchQuorum::heard_by(Resume resume) const {
  for (const Answer& answer : answers_ | std::views::values) resume.hear_of(generation_of(answer.token));
  return resume;
}

std::string SwitchQuorum::why_too_few(std::size_t accepting) const {
  const auto any = [&](const auto& test) { return std::ranges::any_of(answers_ | std::views::values, test); };
  std::string_view remedy = "Start or reconnect the others";
  if (any([](const Answer& answer) { return !answer.remembers; }))
    remedy =
        "Start or reconnect the others, and see that each can write to its data folder, and has not gone "
        "back to a fabric file with fewer spines";
  if (lacks_only_currency(accepting)) {
    remedy =
        "These replicas have all restarted, and may have missed a forced resume meanwhile. Start or "
        "reconnect "
        "another switch. If that cannot be done, and no resume was forced without these replicas, run "
        "`heliostat replica force-resume` with no numbers";
  }
  if (any(std::mem_fn(&Answer::in_doubt))) {
    remedy =
        "A switch that has lost its data folder, or has a copy of it, may have forgotten a forced resume, "
        "and does not count "
        "yet. Start or reconnect the other switches and every replica. If that cannot be done, and no "
        "resume was forced without these replicas, run `heliostat replica force-resume` with no numbers";
  }
  if (any([](const Answer& answer) { return answer.added && answer.in_doubt(); })) {
    remedy =
        "A switch that a growth has added counts only once more than half of those before it accept the "
        "leader. "
        "Start or reconnect those, with the new files. If that cannot be done, and no resume was forced "
        "without "
        "these replicas, run `heliostat replica force-resume` with no numbers";
  }
  if (outranked_by() != Token()) {
    remedy =
        has_successor() || any([&](const Answer& answer) {
          return outranks(answer) && generation_of(answer.token) != generation_of(token_);
        })
            ? "A resume was forced without these replicas: stop them, and use those that it kept. If those "
              "are gone for good, run `heliostat replica force-resume`, which gives up what they committed"
            : "The switches have obeyed another log, or voters that replaced these: stop these replicas, and "
              "use those. If those are gone for good, as after going back to an earlier release, run "
              "`heliostat replica force-resume`. It keeps this log, and gives up what only they committed";
  }
  if (has_successor() && !any([&](const Answer& answer) { return outranks(answer); }))
    return fmt::format(
        "another process has heard the successor of this leader, which a switch forgets if it has lost its "
        "data folder or been rolled back. {}",
        remedy);
  if (vetoed() && accepting >= switches_needed(answers_.size(), token_))
    return fmt::format("a demand-aware switch refuses this leader. {}", remedy);
  return fmt::format("only {} of {} demand-aware switches accept this leader, and {} must. {}", accepting,
                     answers_.size(), needed(), remedy);
}

}  // namespace heliostat
