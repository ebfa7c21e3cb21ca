// An operator who makes random requests, and knows from their answers what the log must hold.
#pragma once

#include "control/controller/requests/backup_format.h"
#include "emulation/feeders/feeder.h"
#include "faults/operated_cluster.h"

namespace heliostat::faults {

// What the operator has been told is done.
struct Told {
  std::set<Circuit> pins;
  DrainSet drains;
  std::set<std::string> names;  // Of the credentials that it has issued.
};

class RecordingOperator : public OperatedCluster {
 public:
  using OperatedCluster::OperatedCluster;

 protected:
  OperatorReply must(RequestBody body) {
    OperatorReply reply = finish(made_.emplace_back(RequestId(++requests_), std::move(body)));
    require(reply.outcome == Outcome::kDone, check_, "request {} was {}: {}", reply.id,
            name_of(reply.outcome), reply.text);
    return reply;
  }

  void add_feeders() {
    const Trace trace = Trace::from_rows(draw_traffic(random_, site_.fabric), site_.fabric.tors).value();
    for (const HostId host : site_.layout.all_hosts()) {
      cluster_.add_watched(feeder_of(host), [this, trace, host](const Boot& boot) {
        return std::make_unique<Feeder>(site_, host,
                                        trace.rows(site_.layout.first_tor(host), site_.layout.end_tor(host)),
                                        boot.now + kTrafficStarts);
      });
    }
  }

  void make_requests() {
    for (std::int64_t left = random_.between(1, 5); left > 0; --left) {
      const auto [src, dst] = draw_pair(random_, site_.fabric);
      const SpineId spine(site_.fabric.spine_count() - 1 - random_.below(site_.fabric.demand_aware.spines));
      random_.chance(0.3) ? change_credentials() : change_ports({spine, src, dst});
    }
  }

  // Frees whatever is in the circuit's way. If nothing is, uses its ports.
  void change_ports(const Circuit& circuit) {
    const Drain port{circuit.spine, circuit.src};
    const auto pin = std::ranges::find_if(told_.pins, [&](const Circuit& each) {
      return port.covers(site_.cabling, each) || (each.spine == circuit.spine && each.dst == circuit.dst);
    });
    if (pin != told_.pins.end()) {
      must(SetPins{.unpin = {told_.pins.extract(pin).value()}});
    } else if (const std::optional<Drain> part = told_.drains.covering(site_.cabling, circuit)) {
      must(SetDrained{*part, false});
      told_.drains.set(*part, false);
    } else if (random_.chance(0.35)) {
      must(SetDrained{port, true});
      told_.drains.set(port, true);
    } else if (random_.chance(0.5)) {
      must(SetPins{.pin = {circuit}});
      told_.pins.insert(circuit);
    } else {
      must(ApplySchedule{{.steps = {{.stage = {{{circuit.spine, circuit.src, circuit.dst}}}}}}});
    }
  }

  void change_credentials() {
    if (!told_.names.empty() && random_.chance(0.5)) return revoke_one();
    const auto key = static_cast<std::uint8_t>(made_.size());
    const std::string name = fmt::format("user{}", key);
    must(ChangeCredential{ChangeCredential::Action::kIssue, name, Credential::kOperator, {key}});
    told_.names.insert(name);
  }
  void revoke_one() {
    must(ChangeCredential{ChangeCredential::Action::kRevoke,
                          told_.names.extract(told_.names.begin()).value()});
  }

  void check_has_all_told(const Backup& backup) const {
    std::set<std::string> names;
    for (const auto& [name, holder, limits] : backup.keyring.credentials) {
      if (holder.key != PublicKey()) names.insert(name);
    }
    require(std::ranges::equal(backup.pins, told_.pins), check_, "the pins differ");
    require(backup.orders.drains == told_.drains, check_, "the drains differ");
    require(names == told_.names, check_, "the credentials are [{}], not [{}]", fmt::join(names, " "),
            fmt::join(told_.names, " "));
    for (const StoredRequest& record : backup.history) {
      require(std::ranges::count(backup.history, record.request, &StoredRequest::request) == 1, check_,
              "request {} took effect twice", record.request);
    }
  }

  Told told_;
  std::vector<OperatorRequest> made_;
};

}  // namespace heliostat::faults
