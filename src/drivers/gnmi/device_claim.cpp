#include "drivers/gnmi/device_claim.h"

#include "drivers/gnmi/device_reading.h"
#include "drivers/gnmi/gnmi_errors.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

// Whether the device has answered a check, and has not refused it for its id.
bool obeys(const GnmiResult<GnmiTime>& answer) {
  return answer || may_be_wording(answer.error()) ||
         (answer.error().code == GnmiError::Code::kPermissionDenied && !is_outranked(answer.error()));
}

bool denies(const GnmiResult<GnmiTime>& answer) { return !answer && is_outranked(answer.error()); }

ElectionId just_below(ElectionId id) { return {id.high - (id.low == 0 ? 1 : 0), id.low - 1}; }

}  // namespace

void DeviceClaim::inherit(Time now, IdRange earlier) {
  last_claim_ = earlier;
  inherited_ = true;
  alone_ = true;
  last_set_at_ = now;
}

Result<> DeviceClaim::take(GnmiTarget& target, const GnmiScope& scope, ElectionId id,
                           const std::stop_token& stop, const std::function<void(Duration)>& waiting) {
  const auto send = [&](GnmiSet set) {
    set.scope = scope;
    return target.set(std::move(set), {device_.timeout, stop});
  };
  const auto check_with = [&](ElectionId election) {
    GnmiSet set = check();
    set.scope = scope;
    set.election = election;
    return target.set(std::move(set), {device_.timeout, stop, true});
  };
  if (accepted_) last_claim_ = {*accepted_, *accepted_};
  accepted_.reset();
  const bool untouched = alone_ && (!last_claim_ || is_untouched(check_with, *last_claim_));
  const bool optional = untouched && at_rest(clock_now()) && !out_of_touch_;
  const GnmiResult<> claimed = send_claim(send, id);
  // A server that implements no Set at all is of no use, and may well note ids too.
  const bool may_be_locked =
      !claimed && may_be_wording(claimed.error()) && claimed.error().code != GnmiError::Code::kUnimplemented;
  if (may_be_locked && has_noted(check_with, id)) accepted_ = id;
  if (!claimed && accepted_ != id && !(optional && alone_)) return failed("{}", explain(claimed.error()));
  if (!untouched) alone_ = false;
  inherited_ = false;
  out_of_touch_ = false;
  const Time now = clock_now();
  if (!std::exchange(alone_, true)) note_set(now, now + device_.timeout);
  if (now >= lands_by_) return {};
  waiting(lands_by_ - now);
  if (!pause(stop, lands_by_ - now)) return failed("stopped");

  const Time sent_at = clock_now();
  return take_barrier_answer(sent_at, send(barrier(id)));
}

GnmiSet DeviceClaim::barrier(ElectionId id) const {
  GnmiSet set = codec_.write_nothing();
  if (arbitrates_) set.election = id;
  return set;
}

// Any answer will do, unless it says that another agent has come meanwhile.
Result<> DeviceClaim::take_barrier_answer(Time sent_at, const GnmiResult<GnmiTime>& passed) {
  if (denies(passed)) {
    alone_ = false;
    return failed("{}", explain(passed.error()));
  }
  if (passed || clock_now() < sent_at + device_.timeout) return {};
  note_set(sent_at, clock_now() + device_.timeout);
  return failed("it has not answered a Set in {} ms", device_.timeout / 1ms);
}

// A device that has restarted takes any id, so another agent's may be below the last claim as well as above.
// If it obeys the lowest of all, nobody has claimed it since the restart. A device keeps the id of a check
// that it obeys, so the checks go upwards, and none changes what a second try would find.
bool DeviceClaim::is_untouched(const Check& check_with, IdRange last_claim) {
  constexpr ElectionId kLowest{0, 1};
  const bool none_below = obeys(check_with(kLowest)) || denies(check_with(just_below(last_claim.lowest)));
  return none_below && obeys(check_with(last_claim.highest));
}

// SONiC notes a Set's id before it looks at anything else, so a claim that it refuses has still shut others
// out. A device's highest id is ours if it denies the id just below, and not ours.
bool DeviceClaim::has_noted(const Check& check_with, ElectionId id) {
  return denies(check_with(just_below(id))) && obeys(check_with(id));
}

// Older servers refuse a Set with nothing in it, and some refuse any that has an extension. None of these
// Sets moves a circuit, so each may land late.
GnmiResult<> DeviceClaim::send_claim(const std::function<GnmiResult<GnmiTime>(GnmiSet)>& send,
                                     ElectionId id) {
  const auto try_both_forms = [&](std::optional<ElectionId> election) {
    GnmiResult<GnmiTime> answer;
    for (const bool empty : {true, false}) {
      takes_empty_sets_ = empty;
      GnmiSet set = request();
      set.election = election;
      answer = send(std::move(set));
      if (answer || !may_be_wording(answer.error())) break;
    }
    takes_empty_sets_ = takes_empty_sets_ || !answer;
    return answer;
  };
  arbitrates_ = true;
  GnmiResult<GnmiTime> answer = try_both_forms(id);
  if (!answer && may_be_wording(answer.error()) && try_both_forms(std::nullopt)) {
    // A lock may have ended just then, so the id gets another chance.
    answer = try_both_forms(id);
    arbitrates_ = answer || (answer.error().code != GnmiError::Code::kUnimplemented &&
                             answer.error().code != GnmiError::Code::kInvalidArgument);
    if (!arbitrates_) return {};
  }
  note_answer(id, answer);
  if (!answer) return std::unexpected(answer.error());
  return {};
}

void DeviceClaim::note_answer(ElectionId id, const GnmiResult<GnmiTime>& answer) {
  if (answer) accepted_ = id;
  if (denies(answer)) alone_ = false;
}

void DeviceClaim::note_set(Time now, Time lands_by) {
  last_set_at_ = std::max(last_set_at_, now);
  lands_by_ = std::max(lands_by_, lands_by);
}

}  // namespace heliostat
