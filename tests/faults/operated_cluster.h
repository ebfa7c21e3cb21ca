// A cluster under the usual faults, and one operator who waits for each answer.
#pragma once

#include "control/operator/operator_call.h"
#include "control/operator/survey.h"
#include "faults/checks/circuit_check.h"
#include "faults/clients.h"
#include "faults/nemesis.h"
#include "faults/violation.h"

namespace heliostat::faults {

using RequestBody = decltype(OperatorRequest::body);

class OperatedCluster {
 public:
  static constexpr Time kFaultsEnd = Simulator::kStart + 2 * kHealing;
  static constexpr Time kEndsBy = kFaultsEnd + 10s;
  static constexpr Duration kCallPatience = 100ms;

  // `check` fails if the operator is kept waiting for long after the faults.
  OperatedCluster(Check check, Random& random, const Site& site, Devices& devices, Coverage& coverage)
      : check_(check),
        random_(random),
        site_(site),
        coverage_(coverage),
        replicas_(first_replicas(site.fabric.consensus.replicas)),
        cluster_(site, replicas_.size(), random, witnesses_, devices, coverage),
        history_(site),
        log_(replicas_.size(), history_, coverage),
        circuits_(site, devices, times_, coverage),
        nemesis_(cluster_, log_, random, coverage, kFaultsEnd) {
    for (Witness* witness : std::initializer_list<Witness*>{&times_, &circuits_, &nemesis_})
      witnesses_.join(*witness);
    devices.watch(site, history_, times_, kFaultsEnd);
    nemesis_.spare_disks();
  }

  // A trial may hide this, to change the fabric that its seed drew.
  static void adjust(Random& /*random*/, Fabric& /*fabric*/) {}

  void print_story() {
    std::vector<Note> notes = nemesis_.diary();
    std::ranges::copy(cluster_.simulator().notes(), std::back_inserter(notes));
    std::ranges::stable_sort(notes, {}, &Note::at);
    for (const Note& note : notes)
      fmt::print("{:9.3f} ms  {:<13} {}\n", in_ms(note.at - Simulator::kStart), note.node, note.text);
  }

 protected:
  Time now() { return cluster_.simulator().now(); }

  void run_while(const std::function<bool()>& goes_on) {
    while (goes_on()) {
      require(now() < kEndsBy, check_, "the operator still waits: {}", waits_for_);
      cluster_.step(std::min(nemesis_.act(), now() + 1ms));
    }
  }

  template <class Client>
  Client run_client(const Client& draft, const std::function<bool(const Client&)>& has_ended) {
    const NodeId id{Role::kClient, next_client_++};
    cluster_.simulator().add(id, [draft](const Boot&) { return std::make_unique<Client>(draft); });
    const auto& client = dynamic_cast<const Client&>(*cluster_.simulator().node(id));
    run_while([&] { return !has_ended(client); });
    Client ended = client;
    cluster_.simulator().kill(id);
    return ended;
  }
  OperatorReply call(const OperatorRequest& request) {
    const auto has_result = [](const OperatorCall& client) { return client.result().has_value(); };
    return run_client<OperatorCall>({replicas_, request, kCallPatience}, has_result).result().value();
  }
  Survey conduct(const Survey& draft) { return run_client<Survey>(draft, &Survey::finished); }

  // Repeats it until the outcome is final.
  OperatorReply finish(const OperatorRequest& request) {
    for (;;) {
      OperatorReply reply = call(request);
      if (reply.outcome == Outcome::kDone || reply.outcome == Outcome::kInvalid ||
          reply.outcome == Outcome::kReplaced ||
          (reply.outcome == Outcome::kRefused &&
           (reply.reason == Reason::kNoPort || reply.reason == Reason::kScheduleRunning)))
        return reply;
      waits_for_ = fmt::format("request {} is {}: {}", request.id, name_of(reply.outcome), reply.text);
      if (lost_ && (reply.outcome == Outcome::kCommitted || reply.text.contains("halt")))
        call({RequestId(++requests_), ClearHalt{}});
    }
  }
  std::vector<Circuit> lit_circuits() {
    Survey questions(kCallPatience);
    const auto spines = site_.fabric.spines(SpineKind::kDemandAware);
    for (const SpineId spine : spines) questions.ask(node_of(spine), ReadOptics{});
    const Survey answers = conduct(questions);
    std::set<Circuit> lit;
    for (const SpineId spine : spines) {
      if (const auto* view = answers.answer<OpticsView>(node_of(spine)))
        lit.insert(view->lit.begin(), view->lit.end());
    }
    return {lit.begin(), lit.end()};
  }

  Check check_;
  Random& random_;
  const Site& site_;
  Coverage& coverage_;
  std::vector<NodeId> replicas_;
  Witnesses witnesses_;
  TrueTimes times_;
  Cluster cluster_;
  History history_;  // These two see nothing. The nemesis takes the members from them.
  LogCheck log_;
  CircuitCheck circuits_;
  Nemesis nemesis_;
  std::string waits_for_;
  std::uint64_t requests_ = 0;
  std::uint32_t next_client_ = 1000;
  bool lost_ = false;  // Every log has been, so the controller may halt.
};

// Returns what the seed broke, or nothing.
template <class Trial>
std::string run_operated(std::string_view name, std::uint64_t seed, bool verbose, Coverage& coverage) {
  Random random(seed);
  Fabric fabric = draw_fabric(random);
  Trial::adjust(random, fabric);
  Devices devices(seed, fabric, coverage);
  Site site(fabric, draw_layout(random, fabric));
  site.virtual_time = true;
  Trial trial(random, site, devices, coverage);
  std::string broken;
  try {
    trial.run();
  } catch (const Violation& violation) {
    broken = fmt::format("{}, in the seed's trial of {}", violation.what(), name);
  }
  if (verbose) trial.print_story();
  return broken;
}

}  // namespace heliostat::faults
