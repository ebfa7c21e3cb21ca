// `drain` and `undrain`.
#include "cli/operator_command.h"
#include "control/operator/requests.h"
#include "protocol/request_kinds.h"

namespace heliostat {
namespace {

template <bool kDrain>
class DrainCommand final : public OperatorCommand {
 public:
  Usage usage() override {
    const std::string words = kDrain ? "drain" : "undrain";
    Usage usage{
        .words = words,
        .summary = kDrain
                       ? "Move traffic off a spine, a device, a ToR or a port, until it is safe to switch off"
                       : "Put a drained spine, device, ToR or port back in use",
        .options = {{"--spine", &spine_, "A spine of any type"},
                    {"--device", &device_,
                     "One device of a demand-aware spine, as `fabric cabling` numbers them"},
                    {"--tor", &tor_, "A ToR; with --spine, only its port on that spine"},
                    {"--last-tor", &last_tor_, "With --tor, every ToR from that one to this"}},
        .examples = {"heliostat " + words + " --spine 48", "heliostat " + words + " --spine 3 --tor 7"}};
    return kDrain ? with_dry_run(std::move(usage)) : changing(std::move(usage));
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const SetDrained request =
        HELIO_TRY(drain_request(*cluster.site, kDrain, spine_, tor_, device_, last_tor_));
    const std::string name = name_of_parts(request);
    if (!kDrain) return change(cluster, request, fmt::format("Undrained {}.", name));
    return change(
        cluster, request,
        fmt::format("Drained {}. It is safe to switch off{}.", name,
                    request.part.spine ? "" : ", once its own servers have stopped sending and receiving"));
  }

 private:
  std::optional<std::int64_t> spine_;
  std::optional<std::int64_t> tor_;
  std::optional<std::int64_t> last_tor_;
  std::optional<std::int64_t> device_;
};

const RegisterCommand<DrainCommand<true>> kDrainRegistered;
const RegisterCommand<DrainCommand<false>> kUndrainRegistered;

}  // namespace
}  // namespace heliostat
