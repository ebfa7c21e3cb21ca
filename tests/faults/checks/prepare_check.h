#pragma once

#include <map>

#include "faults/checks/history.h"
#include "faults/coverage.h"
#include "faults/devices.h"
#include "faults/violation.h"

namespace heliostat::faults {

// Promises 2 and 4, for prepares and rests. One has an effect only until its timeout, and while its token is
// the highest that the switch has heard. It may take a committed circuit from its ToR, which gets it back
// afterwards. The other checks see to it that what is lit or confirmed has committed, and stays lit.
class PrepareCheck : public Witness {
 public:
  PrepareCheck(const Site& site, const History& history, const Devices& devices, Coverage& coverage)
      : site_(site), history_(history), devices_(devices), coverage_(coverage) {}

  void received(Time now, Life to, NodeId from, const Message& message) override;
  void sent(Time now, Life from, NodeId to, const Message& message) override;

 private:
  using Session = std::pair<Incarnation, std::uint64_t>;

  struct Prepare {
    Circuit circuit;
    Time until;
  };

  struct Port {
    Circuit circuit;  // The last that was confirmed.
    Epoch epoch;
    GrantId grant;
    Session session;
    bool released = false;
    bool rests = false;
  };

  struct Host {
    Session session;  // The last that the switch has spoken in.
    // What the switch has done wrong, unless that session has ended and so cannot vouch for a receiver.
    std::optional<std::pair<Check, std::string>> unless_ended;
  };
  struct Switch {
    std::map<HostId, Host> hosts;
    Token token;
    std::vector<Prepare> prepares;  // Under that token.
    SwitchRest rest;                // Likewise, the newest.
    Time rests_until = kLongAgo;
    bool rest_is_overdue = false;
    std::map<TorId, Port> ports;
    std::map<Session, std::uint64_t> next_uplink;

    [[nodiscard]] bool leader_needs_ports_of(const Circuit& circuit) const;
  };

  static void take_releases(Switch& state, const Uplink& uplink);
  static void note_open_session(Host& host, const Downlink& downlink);
  static void check_rests(Life from, Switch& state, const Downlink& downlink);
  void told_host(Life from, Switch& state, const Downlink& downlink);

  const Site& site_;
  const History& history_;
  const Devices& devices_;
  Coverage& coverage_;
  std::map<Life, Switch> switches_;
};

}  // namespace heliostat::faults
