#pragma once

#include <algorithm>
#include <optional>

#include "fabric/layout.h"

namespace heliostat {

// Gateways with consecutive numbers.
struct GatewayRange {
  std::size_t first = 0;
  std::size_t count = 0;
};

// A host's gateways in order of preference, its home first. The hosts of one gateway differ in their second.
NodeId gateway_of(HostId host, std::size_t preference, GatewayRange gateways);

// Which gateway a host uses for one switch. A move repeats all that is under way, so it leaves a gateway
// only for one that has said that it hears the switch. It returns home once home has said so for a while,
// which keeps the load even.
//
// It takes the first gateway that has heard the switch since the doubt began. But under overload every
// gateway seems silent now and then, and moves add to the load. So a move to one that answered late makes the
// host wary, until the doubts have stopped. It still takes a prompt gateway at once, but a late one only when
// the doubt has lasted several times as long as the answer took.
class GatewayChoice {
 public:
  // Silence is counted in checks, not in time, so that a host which stalls does not blame its gateway.
  static constexpr int kSilentChecks = 4;
  // After these too, a lease has passed by default. The session is then lost anyway, and any gateway will do.
  static constexpr int kMostChecksInDoubt = 12;
  static constexpr int kWaryChecks = 128;  // With no doubt in them.
  static constexpr int kChecksPerTrial = 8;
  static constexpr int kMostChecksPerTrial = 512;
  static constexpr int kChecksOfProbation = 16;
  // Gateways may start later than their hosts, which must not all crowd onto the first that answers. So for
  // this long a host tries only the next few.
  static constexpr int kChecksAtStart = 48;
  static constexpr std::size_t kTriedAtStart = 2;
  // Gateways that do not answer a new host are most likely busy with handshakes, and each trial adds one.
  static constexpr int kChecksPerTrialAtStart = 32;

  GatewayChoice(HostId host, GatewayRange gateways) : host_(host), gateways_(gateways) {}

  // The gateway has said that it hears the switch, or that it does not. `late_checks` is how much older that
  // news is than a gateway with nothing queued would have given.
  void heard(NodeId gateway, int late_checks = 0);
  void lacks(NodeId gateway);
  // It hears no switch at all, which says nothing against this one. So the next gateway is asked sooner.
  void lacks_all(NodeId gateway);
  void lost(NodeId gateway);
  // Call it at intervals in which a working gateway is heard at least once.
  void check();

  [[nodiscard]] NodeId home() const { return gateway_of(host_, 0, gateways_); }
  [[nodiscard]] NodeId current() const { return gateway_of(host_, current_, gateways_); }
  // The one to try, while the current one is in doubt.
  [[nodiscard]] std::optional<NodeId> candidate() const;

 private:
  void try_next();
  void settle_on(std::size_t preference);
  [[nodiscard]] bool doubt_has_lasted(int checks) const {
    return checks_in_doubt_ >= std::min(checks, kMostChecksInDoubt);
  }
  [[nodiscard]] bool asked_all() const { return refusals_ + 1 >= gateways_.count; }

  HostId host_;
  GatewayRange gateways_;
  std::size_t current_ = 0;  // Both are preferences, and are equal while there is no candidate.
  std::size_t candidate_ = 0;
  std::size_t refusals_ = 0;           // Trials of this search whose candidate lacked the switch.
  int checks_left_ = kChecksPerTrial;  // Until the next candidate is tried.
  int checks_in_doubt_ = 0;
  int wary_checks_ = 0;  // That are left.
  int trial_ = kChecksPerTrial;
  int checks_of_start_ = kChecksAtStart;
  int home_silent_checks_ = 0;
  int home_well_checks_ = 0;
  bool candidate_lacks_ = false;
  bool ever_heard_ = false;
};

}  // namespace heliostat
