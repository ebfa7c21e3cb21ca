#include "faults/request_trial.h"

#include "control/controller/requests/request_text.h"
#include "faults/operated_cluster.h"
#include "faults/request_model.h"

namespace heliostat::faults {
namespace {

constexpr int kRequestsOfATrial = 30;
constexpr int kRequestsAfterFaults = 20;
// Beyond all that the jumps of a clock add up to, each of which may be an hour.
constexpr Duration kFarOff = 24h * 300;

std::string listed(const auto& circuits) {
  std::string text;
  for (const auto& [spine, src, dst] : circuits) text += fmt::format(" {}:{}->{}", spine, src, dst);
  return text;
}

class RequestTrial : public OperatedCluster {
 public:
  RequestTrial(Random& random, const Site& site, Devices& devices, Coverage& coverage)
      : OperatedCluster(Check::kRequests, random, site, devices, coverage) {}

  static void adjust(Random& random, Fabric& fabric) { fabric.demand_aware.duplex = random.chance(0.4); }

  void run() {
    cluster_.boot();
    expect(true, SetPaused{true});
    for (int request = 0; request < kRequestsOfATrial; ++request) {
      make_request();
      compare();
    }
    run_while([&] { return now() < kFaultsEnd; });
    compare();
    waits_for_ = "the switches have not lit the wiring";
    while (!std::ranges::equal(lit_circuits(), model_.wiring())) continue;
    // What a reservation is given depends on the faults, so the model can judge one only now.
    run_while([&, until = now() + 4 * site_.fabric.control.lease] { return now() < until; });
    for (int request = 0; request < kRequestsAfterFaults; ++request) {
      random_.chance(0.5) ? change_reservation() : make_request();
      compare_reservations();
      compare();
    }
  }

 private:
  struct Wires {
    std::string name;
    Schedule schedule;
    std::string backup;  // If it is a restore.
    RequestModel::Saved saved;
  };

  // Few ports are used, so that requests often meet.
  Circuit draw_circuit() {
    const std::size_t spines = std::min<std::size_t>(site_.fabric.demand_aware.spines, 2);
    const std::uint64_t src = random_.below(4);
    return {SpineId(site_.fabric.spine_count() - 1 - random_.below(spines)), TorId(src),
            TorId((src + 1 + random_.below(3)) % 4)};
  }
  Schedule draw_schedule(Duration start) {
    Schedule schedule{.staged = random_.chance(0.25)};
    for (std::int64_t left = random_.between(1, 3); left > 0; --left, start += 1ms * random_.between(0, 3)) {
      const auto [spine, src, dst] = draw_circuit();
      schedule.steps.push_back({start, {{{spine, src, random_.chance(0.25) ? kNoTor : dst}}}});
    }
    return schedule;
  }

  void make_request() {
    const std::uint64_t kind = random_.below(22);
    if (kind < 4) return wire(draw_new_schedule());
    if (kind < 6 && last_) return wire(Wires(*last_));
    if (kind < 10) return roll_back(kind == 9);
    if (kind < 12) return change_pin();
    if (kind < 14) return change_drain();
    if (kind == 14) return apply_for_later();
    if (kind >= 20) return apply_in_part();
    if (kind == 15) return expect(model_.cancel(), ApplySchedule{});
    if (kind == 16 || backups_.empty()) return take_backup();
    if (kind < 19) return wire(draw_from(random_, backups_));
    story_ += " a late repeat;";
    call(draw_from(random_, made_));
  }

  Wires draw_new_schedule() {
    Wires wires{.schedule = draw_schedule(0s)};
    wires.name = wires.schedule.staged ? "staged" : "";
    for (const ScheduleStep& step : wires.schedule.steps)
      wires.name += fmt::format(" at {}{}", in_ms(step.at), listed(step.stage.changes));
    return wires;
  }

  void wire(const Wires& wires) {
    story_ += " [" + wires.name + "]";
    last_ = wires;
    if (wires.backup.empty())
      return expect(model_.apply(wires.name, wires.schedule), ApplySchedule{wires.schedule});
    expect(model_.restore(wires.name, wires.saved), Restore{wires.backup, true});
  }

  void apply_for_later() {
    const Schedule schedule = draw_schedule(kFarOff);
    story_ += " a schedule for later;";
    begin(model_.apply_for_later(schedule), schedule);
  }

  // The first step must change the wiring, or the operator could not see that it has begun.
  void apply_in_part() {
    const Circuit first = draw_circuit();
    if (model_.wiring().contains(first)) return;
    Schedule schedule = draw_schedule(kFarOff + 1ms * requests_);
    schedule.steps = {{0s, {{{first.spine, first.src, first.dst}}}}, schedule.steps.front()};
    const std::string name = fmt::format("only{} of request {}", listed(std::array{first}), requests_);
    story_ += " [" + name + "];";
    begin(model_.apply_all_but_last(name, schedule), schedule);
    waits_for_ = "its first step has not been carried out:" + story_;
    while (!std::ranges::equal(read_wiring().committed, model_.wiring())) continue;
  }

  // Returns once it has committed.
  void begin(bool valid, const Schedule& schedule) {
    const OperatorRequest request{RequestId(++requests_), ApplySchedule{schedule}};
    OperatorReply reply = call(request);
    while (reply.outcome == Outcome::kRefused || reply.outcome == Outcome::kUnknown) reply = call(request);
    judge(reply, valid ? Outcome::kCommitted : Outcome::kInvalid);
  }

  WiringView read_wiring() { return finish({RequestId(++requests_), ShowWiring{}}).wiring.value(); }

  // The controller keeps at least the last few.
  void roll_back(bool numbered) {
    const std::vector<std::uint64_t> numbers = model_.numbers();
    if (!numbered || numbers.empty()) return expect(model_.roll_back(), RollBack{});
    const std::uint64_t number =
        numbers.rbegin()[random_.between(0, std::min<std::int64_t>(std::ssize(numbers), 6) - 1)];
    expect(model_.roll_back_before(number), RollBack{number});
  }

  void change_pin() {
    const Circuit circuit =
        model_.pins().empty() || random_.chance(0.3) ? draw_circuit() : *model_.pins().begin();
    if (model_.pins().contains(circuit) || random_.chance(0.1))
      return expect(model_.unpin(circuit), SetPins{.unpin = {circuit}});
    expect(model_.pin(circuit), SetPins{.pin = {circuit}});
  }

  void change_drain() {
    const Circuit circuit = draw_circuit();
    const bool drains = model_.drains().empty() || random_.chance(0.2);
    const Drain part = drains ? Drain{circuit.spine, circuit.src} : model_.drains().parts.front();
    expect(model_.set_drained(part, drains), SetDrained{part, drains});
  }

  void change_reservation() {
    const auto [spine, src, dst] = draw_circuit();
    const std::string name = fmt::format("job{}", random_.below(3));
    RequestModel::Job job{src, dst, random_.below(site_.fabric.demand_aware.spines + 1)};
    if (model_.jobs().contains(name) && random_.chance(0.3)) job = model_.jobs().at(name);
    job.priority = static_cast<std::uint32_t>(random_.below(3));
    Reserve asked{name, {}, job.priority, kFarOff};
    if (job.count > 0)
      asked.pairs.push_back({job.src, job.dst, site_.fabric.link * static_cast<std::int64_t>(job.count)});
    story_ += fmt::format(" [{} of {}->{}]", job.count, job.src, job.dst);
    expect(model_.reserve(name, job), asked, Outcome::kRefused);
  }

  void compare_reservations() {
    std::map<std::string, RequestModel::Circuits> chosen;
    std::string text;
    for (const ReservationView& view : finish({RequestId(++requests_), ShowReservations{}}).reservations) {
      if (view.ended.empty())
        text += " " + view.job + listed(chosen[view.job] = {view.placed.begin(), view.placed.end()});
    }
    require(model_.take_choice(chosen), Check::kRequests, "the reservations cannot be{}, after:{}", text,
            story_);
  }

  // Two backups with no request between them are one, and so a restore of either repeats the other's.
  void take_backup() {
    const std::string bytes = finish({RequestId(++requests_), TakeBackup{}}).backup;
    if (std::ranges::count(backups_, bytes, &Wires::backup) > 0) return;
    backups_.push_back({fmt::format("backup {}", backups_.size()),
                        {},
                        bytes,
                        {model_.wiring(), model_.pins(), model_.jobs()}});
    story_ += " take " + backups_.back().name + ";";
  }

  void expect(bool valid, RequestBody body, Outcome otherwise = Outcome::kInvalid) {
    const OperatorRequest request{RequestId(++requests_), std::move(body)};
    story_ += fmt::format(" {}{};", describe(request), valid ? "" : " (invalid)");
    judge(finish(request), valid ? Outcome::kDone : otherwise);
    if (valid) made_.push_back(request);
  }

  void judge(const OperatorReply& reply, Outcome expected) const {
    require(reply.outcome == expected, Check::kRequests, "the last request was {} ({}), not {}:{}",
            name_of(reply.outcome), reply.text, name_of(expected), story_);
  }

  void compare() {
    const WiringView view = read_wiring();
    require(std::ranges::equal(view.committed, model_.wiring()) && view.target.empty(), Check::kRequests,
            "the wiring is{}, not{}, after:{}", listed(view.committed), listed(model_.wiring()), story_);
    require(std::ranges::equal(view.pins, model_.pins()), Check::kRequests, "the pins are{}, not{}, after:{}",
            listed(view.pins), listed(model_.pins()), story_);
  }

  RequestModel model_{site_.cabling, site_.fabric};
  std::optional<Wires> last_;
  std::vector<Wires> backups_;
  std::vector<OperatorRequest> made_;  // Those that took effect.
  std::string story_;
};

}  // namespace

std::string run_request_trial(std::uint64_t seed, bool verbose, Coverage& coverage) {
  return run_operated<RequestTrial>("requests", seed, verbose, coverage);
}

}  // namespace heliostat::faults
