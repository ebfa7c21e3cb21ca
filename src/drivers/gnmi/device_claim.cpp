#include "drivers/gnmi/device_claim.h"

#include "drivers/gnmi/device_reading.h"
#include "drivers/gnmi/gnmi_errors.h"
#include "runtime/system/clock.h"

namespace heliostat {

void DeviceClaim::inherit(Time now) {
  alone_ = true;
  last_set_at_ = now;
}

Result<> DeviceClaim::take(GnmiTarget& target, const GnmiScope& scope, ElectionId id,
                           const std::stop_token& stop, const std::function<void(Duration)>& waiting) {
  const auto send = [&](GnmiSet set) {
    set.scope = scope;
    return target.set(std::move(set), {device_.timeout, stop});
  };
  accepted_.reset();
  const bool optional = at_rest(clock_now());
  if (const GnmiResult<> claimed = send_claim(send, id); !claimed && !(optional && alone_))
    return failed("{}", explain(claimed.error()));
  const Time now = clock_now();
  if (!std::exchange(alone_, true)) note_set(now, now + device_.timeout);
  if (now >= lands_by_) return {};
  waiting(lands_by_ - now);
  if (!pause(stop, lands_by_ - now)) return failed("stopped");

  // Only a Set that writes waits for one that holds the device's write lock. This guards against a Set that
  // has outlived the timeout, so any answer will do.
  GnmiSet barrier = codec_.write_nothing();
  if (arbitrates_) barrier.election = id;
  const Time sent_at = clock_now();
  if (send(std::move(barrier)) || clock_now() < sent_at + device_.timeout) return {};
  note_set(sent_at, clock_now() + device_.timeout);
  return failed("it has not answered a Set in {} ms", device_.timeout / 1ms);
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
  if (!answer && is_outranked(answer.error())) alone_ = false;
}

void DeviceClaim::note_set(Time now, Time lands_by) {
  last_set_at_ = std::max(last_set_at_, now);
  lands_by_ = std::max(lands_by_, lands_by);
}

}  // namespace heliostat
