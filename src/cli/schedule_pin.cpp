// `schedule pin` and `schedule unpin`.
#include "cli/operator_command.h"
#include "control/operator/requests.h"

namespace heliostat {
namespace {

template <bool kPin>
class SchedulePin final : public OperatorCommand {
 public:
  Usage usage() override {
    const std::string words = kPin ? "schedule pin" : "schedule unpin";
    Usage usage{.words = words,
                .summary = kPin ? "Set up a circuit that neither the planner nor a schedule may move"
                                : "Let a pinned circuit be moved again",
                .options = {{"SPINE", &spine_, "A demand-aware spine", true},
                            {"SRC", &src_, "Sending ToR", true},
                            {"DST", &dst_, "Receiving ToR", true}},
                .examples = {"heliostat " + words + " 48 3 17"}};
    return kPin ? with_dry_run(std::move(usage)) : changing(std::move(usage));
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const SetPins request = HELIO_TRY(pin_request(cluster.site->fabric, kPin, spine_, src_, dst_));
    return change(cluster, request, kPin ? "Pinned, and lit." : "Unpinned.");
  }

 private:
  std::int64_t spine_ = 0;
  std::int64_t src_ = 0;
  std::int64_t dst_ = 0;
};

const RegisterCommand<SchedulePin<true>> kPinRegistered;
const RegisterCommand<SchedulePin<false>> kUnpinRegistered;

}  // namespace
}  // namespace heliostat
