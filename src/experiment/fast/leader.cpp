#include "experiment/fast/leader.h"

#include "base/check.h"
#include "base/sorting.h"
#include "control/consensus/log.h"
#include "control/controller/cluster/link_rounds.h"
#include "control/controller/state/stored_form.h"

namespace heliostat::fast {
namespace {

// While no stage comes, older reports are forgotten. They only date the hops of needs.
constexpr std::size_t kMostReportsHeard = 1 << 12;
// About when a full rehearsal's first leader takes office, and its switches begin to serve. The first sets
// the phase of a policy that plans in rounds.
constexpr Time kElectedAt = kTraceStart - 1055ms;
constexpr Duration kUntilSwitchesServe = 1031ms;
constexpr std::int64_t kIdleFlights = 32;
constexpr Duration kTimeToSetState = 10min;
constexpr Duration kLinksTriedEvery = link_rounds::kUsualPause * link_rounds::kLeastRound;
constexpr Duration kHurryLasts = link_rounds::kHurriedRounds * link_rounds::kLeastRound;

Duration idle_turn_phase(const RehearsalSettings& costs) { return costs.message + costs.hop; }

// Whole seconds keep the phase of the rounds.
Duration time_to_set_up(const Experiment& experiment) {
  return experiment.from ? kTimeToSetState
                         : std::chrono::ceil<std::chrono::seconds>(experiment.time_to_fill());
}

std::size_t fragments_of(const Entry& entry) {
  const auto* staged = std::get_if<StageEntry>(&entry);
  if (staged == nullptr || staged->stage.changes.size() * sizeof(Change) < kFragmentBytes) return 1;
  return 1 + (encode_entry(entry).size() / kFragmentBytes);
}

}  // namespace

Leader::Leader(const Site& site, const Experiment& experiment, Switches& switches,
               std::span<const TimedRequest> others)
    : site_(site),
      costs_(site.fabric.rehearsal),
      switches_(switches),
      elected_at_(kElectedAt - time_to_set_up(experiment)),
      state_(site.fabric),
      demand_(site),
      links_(site, elected_at_, kTerm, state_, *this),
      core_(site, state_, demand_, links_, *this, planners_,
            {.now = elected_at_, .progress_at = elected_at_}),
      requests_(core_, experiment, elected_at_ + kUntilSwitchesServe, others),
      orders_(site, state_, core_.drains(), demand_),
      notices_(costs_, experiment.notices),
      disk_(costs_.disk_sync, site.fabric.consensus.replicas == 1) {
  switches_.start(elected_at_ + kUntilSwitchesServe, requests_.any());
  take_office(elected_at_);
}

// The table trusts a host once it has had a row of each of its ToRs, and is never asked to doubt it again.
void Leader::take_office(Time now) {
  for (const HostId host : site_.layout.all_hosts()) {
    Reports idle{.stamp = {kBoot, 1, now}};
    for (const TorId tor : site_.layout.tors_of(host))
      idle.rows.add({.src = tor, .free_buffer = site_.fabric.buffer});
    demand_.take(now, host, idle);
  }
  core_.take_office(now, out_);
}

void Leader::expect(std::vector<ReportOnItsWay>& reports) {
  std::ranges::move(reports, std::back_inserter(expected_));
  reports.clear();
}

void Leader::deliver_reports(Time end) {
  const std::size_t known = inbox_.size();
  if (expected_.size() > 1) std::ranges::stable_sort(expected_, {}, &ReportOnItsWay::arrives);
  for (ReportOnItsWay& report : expected_) {
    if (report.collected > 0) {
      collectors_.take(std::move(report), inbox_);
    } else {
      inbox_.push_back(std::move(report));
    }
  }
  expected_.clear();
  collectors_.run_until(end, inbox_);
  if (inbox_.size() > known && !std::ranges::is_sorted(inbox_, {}, &ReportOnItsWay::arrives))
    std::ranges::stable_sort(inbox_, {}, &ReportOnItsWay::arrives);
}

Time Leader::report_due() const {
  if (inbox_.empty()) return kNever;
  const Duration reading = costs_.message + costs_.demand_row * inbox_.front().rows_read;
  return std::max(read_until_, inbox_.front().arrives) +
         std::chrono::round<std::chrono::microseconds>(reading);
}

Time Leader::input_due() const {
  const std::deque<Switches::Status>& statuses = switches_.statuses();
  return std::max(free_at_,
                  std::min({forecast_due_, links_due_, look_due_, notices_.next_due(), report_due(),
                            statuses.empty() ? kNever : statuses.front().arrives, disk_.next_due()}));
}

bool Leader::rests() const {
  constexpr std::int64_t kIdleRounds = 4;
  const Fabric& fabric = site_.fabric;
  const Duration longest_wait = fabric.flight_time() + fabric.planner.blackout_period;
  return fabric.planner.plans_in_rounds() && round_ > 0s && !requests_.any_open() &&
         free_at_ > active_at_ + kIdleRounds * (round_ + longest_wait);
}

Result<> Leader::run_until(Time end) {
  deliver_reports(end);
  // The last of the rounds that are passed over keeps the later ones in step.
  if (const Time until = std::min(end, input_due()); rests() && plan_due_ < until)
    plan_due_ += (until - plan_due_) / round_ * round_;
  for (Time now = next_turn(); std::min(now, switches_.next_due()) < end; now = next_turn()) {
    if (switches_.next_due() <= now) {
      switches_.step();
    } else {
      HELIO_TRY(tick(now));
    }
  }
  clock_ = end;
  return {};
}

// In the order of a real controller's turn.
Result<> Leader::tick(Time now) {
  const Time idle_since = std::exchange(free_at_, now);
  take_messages(now);
  for (const std::uint64_t committed = disk_.advance(now); applied_ < committed; ++applied_) {
    apply(now, std::move(proposals_.front()));
    proposals_.pop_front();
  }
  if (free_at_ > now) active_at_ = now;
  links_due_ = watch_switches(now);
  const Time due = whole_tick(std::max(now, core_.plan(now)));
  if (due != kNever && now == plan_due_ && due > now) round_ = due - now;
  plan_due_ = due;
  send_proposals(now);
  const Time rests_due = core_.watch(now, rests_);
  orders_.advance(now, core_.rollout().is_trying() ? switches_.rested_at() : kNever);
  HELIO_TRY(requests_.advance(now));
  send_proposals(now);
  send_to_switches();
  send_rests();
  try_links(now, idle_since);
  look_due_ = std::min(rests_due, requests_.turn_due());
  if (requests_.any_open() || orders_.any_in_use())
    look_due_ = std::min(look_due_, next_multiple(now, site_.fabric.control.report_period));
  idle_turn_due_ = next_idle_turn(now);
  if (notices_.next_due() <= now) notices_.announce(now, demand_.forecasts().forecaster());
  forecast_due_ = demand_.look_ahead(now, site_.fabric.planner.policy);
  return {};
}

// Collectors tell a real leader of their hosts twice a period, and its planner takes up what it has put off.
// That soon leads to nothing more.
Time Leader::next_idle_turn(Time now) const {
  const Fabric& fabric = site_.fabric;
  if (now < idle_turn_due_ && idle_turn_due_ != kNever) return idle_turn_due_;
  if (fabric.planner.plans_in_rounds() || now > active_at_ + kIdleFlights * fabric.flight_time())
    return kNever;
  return next_multiple(now, fabric.control.report_period / 2, idle_turn_phase(costs_));
}

// Of the idle turns that are passed over, it takes the last, from which the planner counts its pauses.
Time Leader::next_turn() const {
  const Time due = own_due();
  Time idle = std::max(free_at_, idle_turn_due_);
  if (idle == kNever && due != kNever && !site_.fabric.planner.plans_in_rounds()) {
    const Duration period = site_.fabric.control.report_period / 2;
    const Time last = next_multiple(due, period, idle_turn_phase(costs_)) - period;
    if (last > std::max(free_at_, clock_)) idle = last;
  }
  return whole_tick(std::min(due, idle));
}

// Other cores have written them, long ago.
void Leader::expect_reports() const {
  const auto ahead = [&](std::size_t by) { return by < inbox_.size() ? inbox_[by].reports.get() : nullptr; };
  if (const Reports* later = ahead(6)) prefetch(std::span(later, 1));
  if (const Reports* later = ahead(4)) {
    prefetch(std::span(later->rows.heads));
    prefetch(std::span(later->rows.pairs));
  }
  if (const Reports* next = ahead(2)) {
    for (const DemandRows::Head& head : next->rows.heads | std::views::take(4)) demand_.expect(head.src);
  }
}

void Leader::take_messages(Time now) {
  for (Time due = report_due(); due <= now; inbox_.pop_front(), due = report_due()) {
    read_until_ = due;
    active_at_ = now;
    expect_reports();
    const auto& [arrives, host, rows_read, reports, collected] = inbox_.front();
    if (!reports) continue;
    demand_.take(now, host, *reports);
    demand_.note_row_age(now, now - reports->stamp.sent_at);
    if (heard_.size() == kMostReportsHeard) heard_.clear();
    heard_.push_back({host, reports->stamp.sent_at, now});
  }
  for (auto& statuses = switches_.statuses(); !statuses.empty() && statuses.front().arrives <= now;
       statuses.pop_front()) {
    free_at_ += costs_.message;
    links_have_news_ = true;
    links_.take(now, statuses.front().spine, statuses.front().status);
  }
}

// Heartbeats stop while nothing moves and no request is open, so that quiet time is free. A switch that has
// been silent for that reason is heard again before anything could take it for dead.
Time Leader::watch_switches(Time now) {
  if (now > elected_at_ + kUntilSwitchesServe && !switches_.busy() && !requests_.any_open()) return kNever;
  if (links_due_ != kNever && now < links_due_ && !std::exchange(links_have_news_, false)) return links_due_;
  if (links_due_ == kNever) {
    for (const SpineId spine : state_.wiring().spines()) {
      if (switches_.reported_at(spine) < now - site_.fabric.control.heartbeat())
        links_.take(now, spine, switches_.report(now, spine));
    }
    // The heartbeats that are overdue would have left on time, and must not hold up this turn.
    links_.advance(now, out_);
    out_.messages.clear();
  }
  const Time due = links_.advance(now, out_);
  queue_commands({});
  return due;
}

// A real leader trades an echo with each follower and switch in every round, and hurries when its own long
// turns make the answers late. What fell into idle time has cost nothing.
void Leader::try_links(Time now, Time idle_since) {
  if (now < links_tried_next_) return;
  const Time due = now - ((now - links_tried_next_) % kLinksTriedEvery);
  const Time began = std::max(due, idle_since);
  const Fabric& fabric = site_.fabric;
  const Duration each_way =
      costs_.message * static_cast<std::int64_t>(fabric.demand_aware.spines + fabric.consensus.replicas - 1);
  if (free_at_ + each_way > now + link_rounds::kLeastMargin) hurries_until_ = now + kHurryLasts;
  links_tried_next_ = began + (now < hurries_until_ ? link_rounds::kLeastRound : kLinksTriedEvery);
  free_at_ += std::max<Duration>(began + 2 * each_way - now, 0s);
}

void Leader::propose(const Entry& entry) { proposals_.push_back({entry}); }

// The follower that completes a majority decides. Its times count here as when its answer would be back.
void Leader::send_proposals(Time now) {
  const auto fresh = proposals_ | std::views::drop(appended_ - applied_);
  if (fresh.empty()) return;
  active_at_ = now;
  const std::size_t followers = site_.fabric.consensus.replicas - 1;
  Time written_at = free_at_;
  std::size_t messages = 1;
  for (const Proposal& proposal : fresh) messages += fragments_of(proposal.entry) - 1;
  for (std::size_t follower = 1; follower <= followers; ++follower) {
    for (std::size_t message = 1; message <= messages; ++message) {
      const Time arrives = send();
      if (follower != (followers + 1) / 2) continue;
      written_at = arrives + costs_.message + costs_.hop;
      // A large stage comes in fragments. The first starts a sync, and the rest wait for the next.
      if (message < messages) disk_.write(written_at, appended_);
    }
  }
  disk_.write(written_at, appended_ = applied_ + proposals_.size());
  for (Proposal& proposal : fresh) {
    const auto* staged = std::get_if<StageEntry>(&proposal.entry);
    if (staged == nullptr) continue;
    proposal.reports = std::exchange(heard_, {});
    links_.proposed(now, staged->stage, out_);
    for (auto& [to, message] : out_.messages)
      prepares_.push_back({SpineId(to.index), std::get<SwitchPrepare>(std::move(message)), &proposal});
    out_.messages.clear();
  }
}

void Leader::apply(Time now, Proposal proposal) {
  const Epoch before = state_.facts().epoch;
  if (!state_.admits(proposal.entry)) return;
  HELIO_CHECK(state_.apply(kTerm, proposal.entry));
  links_have_news_ = true;
  core_.committed(now, proposal.entry, out_);
  if (state_.facts().epoch == before) return;
  StageCommitted event{state_.facts().epoch, now, now, now, {}, kTerm};
  if (auto* staged = std::get_if<StageEntry>(&proposal.entry)) {
    queue_commands(proposal.prepares);
    event.planned_at = staged->planned_at;
    event.proposed_at = staged->proposed_at;
    event.stage = std::move(staged->stage);
    event.sync = costs_.disk_sync;
    event.reports = std::move(proposal.reports);
    event.guesses = demand_.count_lit(event.stage);
    event.unneeded = core_.rollout().take_unneeded(event.planned_at);
  }
  events_.emplace_back(std::move(event));
}

// Both the commands and the prepares are in order of spine.
void Leader::queue_commands(std::span<const std::pair<SpineId, Time>> prepares) {
  for (auto& [to, message] : out_.messages) {
    const SpineId spine(to.index);
    const bool prepared = !prepares.empty() && prepares.front().first == spine;
    commands_.push_back(
        {spine, std::get<SwitchCommand>(std::move(message)), prepared ? prepares.front().second : kNever});
    if (prepared) prepares = prepares.subspan(1);
  }
  out_.messages.clear();
  out_.notes.clear();
}

// A process sends at the end of its turn, to one peer after another, and so to the followers first.
void Leader::send_to_switches() {
  sort_if_needed(commands_, &Command::spine);
  sort_if_needed(prepares_, &Prepare::spine);
  auto command = commands_.begin();
  const auto send_commands_through = [&](SpineId last) {
    for (; command != commands_.end() && command->spine <= last; ++command)
      switches_.command(send(command->spine, CircuitCosts::of(costs_, command->message)),
                        command->prepared_at, command->spine, command->message);
  };
  for (const Prepare& prepare : prepares_) {
    send_commands_through(prepare.spine);
    const Time acts_at = send(prepare.spine, CircuitCosts::of(costs_, prepare.message));
    prepare.of->prepares.emplace_back(prepare.spine, acts_at);
    switches_.prepare(acts_at, prepare.message.circuits);
  }
  if (!commands_.empty()) send_commands_through(commands_.back().spine);
  commands_.clear();
  prepares_.clear();
}

void Leader::send_rests() {
  for (auto& [to, message] : rests_.messages)
    switches_.rest(send(SpineId(to.index), {}), SpineId(to.index), std::get<SwitchRest>(std::move(message)));
  rests_.messages.clear();
}

Time Leader::send() { return (free_at_ += costs_.message) + costs_.hop; }

Time Leader::send(SpineId spine, CircuitCosts circuits) {
  free_at_ += circuits.leader;
  return switch_free_at_[spine] = std::max(switch_free_at_[spine], send()) + circuits.agent;
}

Record Leader::record(Time now) {
  return {.incarnation = kBoot,
          .as_of = now,
          .leading = true,
          .planning_paused = state_.facts().paused,
          .term = kTerm,
          .guesses = demand_.guess_totals(),
          .events = std::exchange(events_, {})};
}

}  // namespace heliostat::fast
