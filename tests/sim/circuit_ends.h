// A cluster in virtual time of real ToRs' agents, whose interfaces and traffic a test sets.
#pragma once

#include "agents/tor/tor_agent.h"
#include "protocol/read_schedule.h"
#include "sim/carrying.h"

namespace heliostat::operating {

class CircuitEnds : public Operating {
 protected:
  static constexpr int kTors = 6;
  using End = std::pair<int, int>;  // A spine and a ToR.

  // Spines 0 and 1 are static and rotor, and the others demand-aware.
  explicit CircuitEnds(std::size_t spines = 2) : Operating(small_fabric(spines), kTors) {
    for (int tor = 0; tor < kTors; ++tor) {
      impostors_[host(tor)] = [this, tor](const Boot& boot) {
        return make_tor_agent(site_, HostId(tor), boot, [&](const TorAgentParts& agent) {
          return std::make_unique<ScriptedTor>(*this, tor, agent.arrivals);
        });
      };
      simulator_.kill(host(tor));
      simulator_.restart(host(tor));
    }
    wait(2 * site_.fabric.control.lease + 1s);
  }

  // Whether the sender has installed a circuit to the receiver, and both have carrier.
  [[nodiscard]] bool carries(int spine, int src, int dst) const {
    const auto found = installed_.find({spine, src});
    return found != installed_.end() && found->second == dst && !intakes_.contains({spine, src}) &&
           !intakes_.contains({spine, dst});
  }

  std::map<End, Intake> intakes_;  // Of the interfaces that are not well.
  std::map<int, int> traffic_;     // Half a link, by sender.

 private:
  class ScriptedTor final : public TorDriver {
   public:
    ScriptedTor(CircuitEnds& test, int tor, ArrivalListener& arrivals)
        : test_(test), tor_(tor), arrivals_(arrivals), reads_(test.site_, HostId(tor)) {}

    void extend_lease(SpineId /*spine*/, Time /*end*/, Duration /*length*/) override {}
    Time circuit_up(Time at, const Circuit& circuit, GrantId /*grant*/) override {
      test_.installed_[{circuit.spine.value, tor_}] = circuit.dst.value;
      return at;
    }
    void circuit_down(Time /*at*/, const Circuit& circuit) override {
      test_.installed_.erase({circuit.spine.value, tor_});
    }
    [[nodiscard]] bool draining(SpineId /*spine*/, TorId /*src*/) const override { return false; }
    Time advance(Time now, Outbox& /*out*/) override {
      const Time next = reads_.read_after(now);
      const Duration step = reads_.period();
      if (std::exchange(next_, next) == next) return next;
      std::vector<ArrivalRun> runs;
      if (test_.traffic_.contains(tor_))
        runs.push_back({TorId(test_.traffic_[tor_]), test_.site_.fabric.link / 2 * step});
      arrivals_.arrived(TorId(tor_), next - 2 * step, next - step, runs);
      return next;
    }
    [[nodiscard]] Intake intake(SpineId spine) const override {
      const auto found = test_.intakes_.find({spine.value, tor_});
      return found != test_.intakes_.end() ? found->second : Intake();
    }
    [[nodiscard]] bool backlogged(TorId /*tor*/) const override { return false; }
    [[nodiscard]] Bytes free_buffer(TorId /*tor*/) const override { return test_.site_.fabric.buffer; }

   private:
    CircuitEnds& test_;
    int tor_;
    ArrivalListener& arrivals_;
    ReadSchedule reads_;
    Time next_;
  };

  static Fabric small_fabric(std::size_t spines) {
    Fabric fabric = fabric_with(3, spines);
    fabric.tors = kTors;
    return fabric;
  }

  std::map<End, int> installed_;
};

}  // namespace heliostat::operating
