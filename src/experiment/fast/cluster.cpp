#include "experiment/fast/cluster.h"

namespace heliostat::fast {
namespace {

constexpr std::size_t kLeastWeightToShare = 64;
constexpr std::size_t kManyEvents = 4096;  // Of one host.
// Enough for the hosts to finish together. Through the leader's part of a window, their threads sleep.
constexpr Duration kThreadsWaitFor = 50us;

// Bytes that are too few to make a whole one anywhere count for the path that such trickles take.
Path path_of_trickles(const Fabric& fabric) {
  if (fabric.rotors.spines > 0) return Path::kRotorDirect;
  return fabric.statics.spines > 0 ? Path::kStatic : Path::kPacket;
}

}  // namespace

Cluster::Cluster(const Site& site, const Experiment& experiment, std::uint64_t seed, std::size_t threads,
                 std::span<const TimedRequest> others)
    : site_(site),
      trace_end_(kTraceStart + experiment.trace.length()),
      warm_up_end_(experiment.warm_up > 0s ? kTraceStart + experiment.warm_up : kNever),
      period_(load_report_period(site)),
      rounds_(site.fabric),
      threads_(std::min(threads, site.layout.hosts + 2), kThreadsWaitFor),
      hosts_(site.layout.hosts),
      switches_(site, seed),
      leader_(site, experiment, switches_, others),
      links_(site),
      calm_(site.fabric, leader_.requests().judged_at()),
      window_(hosts_.size()),
      metered_(hosts_.size()),
      received_until_(rounds_.start_of(rounds_.number_at(kTraceStart))) {
  threads_.run(hosts_.size(), [&](std::size_t index) {
    hosts_[HostId(index)] = std::make_unique<Host>(site, HostId(index), experiment.trace);
  });
}

Time Cluster::end_of_window(Time latest) {
  Time first = std::min(leader_.next_due(), switches_.next_change());
  for (const auto& host : hosts_) {
    first = std::min(first, host->next_due());
    if (host->outlook().any_under_way()) latest = std::min(latest, now_ + kLongestWindowWithTraffic);
    if (!host->receivers().idle() || host->senders().outlet().has_news())
      latest = std::min(latest, next_multiple(now_, rounds_.length()));
  }
  return first >= latest ? latest
                         : std::min(latest, next_multiple(std::max(first, now_), period_,
                                                          -site_.fabric.data_plane.counter_period()));
}

Result<> Cluster::advance(Time latest) {
  now_ = window_.end = end_of_window(latest);
  on_hosts(weight_, [&](HostId id, Host& host) { metered_[id] = host.meter(window_); });
  HELIO_TRY(note_metered(now_));
  HELIO_TRY(plan(window_));
  weight_ = 0;
  for (const Window::OfHost& host : window_.hosts) weight_ += host.traffic.size() + host.circuits.size();
  on_hosts(weight_, [&](HostId /*id*/, Host& host) { host.follow(window_); });
  solve_links(window_);
  window_.all_hosts_busy = std::ranges::all_of(hosts_.ids(), [&](HostId id) {
    return hosts_[id]->outlook().any_under_way() || !hosts_[id]->senders().idle() ||
           !window_.hosts[id].traffic.empty();
  });
  for (const auto& host : hosts_) weight_ += host->senders().stepped();
  on_hosts(weight_, [&](HostId /*id*/, Host& host) {
    host.send(window_);
    host.hear_of_losses(window_);
  });
  receive();
  if (leader_.may_try()) {
    for (const HostId id : hosts_.ids()) leader_.hear_overflow(id, hosts_[id]->overflow());
  }
  return {};
}

void Cluster::on_hosts(std::size_t weight, const std::function<void(HostId, Host&)>& work) {
  const auto job = [&](std::size_t index) { work(HostId(index), *hosts_[HostId(index)]); };
  if (weight >= kLeastWeightToShare) {
    threads_.run(hosts_.size(), job);
  } else {
    std::ranges::for_each(std::views::iota(std::size_t{0}, hosts_.size()), job);
  }
}

Result<> Cluster::note_metered(Time end) {
  for (const HostId id : hosts_.ids()) {
    HELIO_TRY(metered_[id]);
    calm_.hear_news(hosts_[id]->last_news_of_queues());
  }
  calm_.pass_requests(end);
  for (const auto& host : hosts_) calm_.pass(end, host->outlook().pressures());
  return {};
}

Result<> Cluster::plan(Window& window) {
  for (Window::OfHost& host : window.hosts) leader_.expect(host.reports);
  HELIO_TRY(leader_.run_until(window.end));
  leader_.orders().take(window.end, window.orders);
  window.ration = leader_.ration();
  for (const HostId id : hosts_.ids()) switches_.take_changes(window.end, id, window.hosts[id].circuits);
  return {};
}

void Cluster::solve_links(Window& window) {
  for (const HostId id : hosts_.ids()) {
    if (const auto from = std::exchange(window.hosts[id].restated_from, {})) links_.silence(id, *from);
    if (!window.hosts[id].loads.empty()) links_.add(id, std::exchange(window.hosts[id].loads, {}));
  }
  for (const Orders& orders : window.orders) {
    while (!links_.run_until(orders.at)) continue;
    links_.set_outages(Outages().with(site_.fabric, orders.drains));
  }
  while (!links_.run_until(window.end)) continue;
  window.sent_until = std::min(links_.known_until(), window.end);
  for (const HostId id : hosts_.ids()) {
    window.hosts[id].answer = links_.take_news(id);
    window.hosts[id].answer.until = window.sent_until;
  }
  window.hosts.front().answer.queued_for_a_ms = links_.take_relay_waiting();
}

// Receivers move by whole rounds.
void Cluster::receive() {
  const Time until = rounds_.start_of(rounds_.number_at(window_.sent_until));
  if (until <= received_until_) return;
  received_until_ = until;
  for (const auto& host : hosts_) host->hand_over(window_);
  const bool any_busy =
      std::ranges::any_of(hosts_, [](const auto& host) { return host->receivers().keeps_books(); });
  on_hosts(weight_ + (any_busy ? site_.fabric.tors / 8 : 0),
           [&](HostId /*id*/, Host& host) { host.receive(window_); });
}

bool Cluster::drained() const {
  return std::ranges::all_of(hosts_, [](const auto& host) {
    return host->outlook().next_due() == kNever && host->senders().idle() &&
           !host->senders().outlet().has_news() && host->receivers().idle();
  });
}

bool Cluster::has_many_events() const {
  return std::ranges::any_of(
      window_.hosts, [](const Window::OfHost& host) { return host.record.events.size() >= kManyEvents; });
}

Records Cluster::records(bool are_last) {
  window_.end = now_;
  window_.ends_warm_up = now_ == warm_up_end_;
  window_.leader = leader_.record(now_);
  on_hosts(weight_, [&](HostId /*id*/, Host& host) {
    host.record_sent(window_, are_last);
    host.record_received(window_, are_last);
  });
  Records records = take_records(window_);
  if (!are_last) return records;
  Record& first = records.hosts.front();
  add_fractions(first.ledger);
  for (const auto& from : hosts_) {
    for (const HostId id : hosts_.ids())
      first.held += from->senders().outlet().delivery_to(id).frames.bytes();
  }
  return records;
}

Records Cluster::take_records(Window& window) {
  Records records{window.end, std::move(window.leader)};
  records.hosts.reserve(window.hosts.size());
  for (Window::OfHost& host : window.hosts) records.hosts.push_back(std::exchange(host.record, {}));
  return records;
}

// The two sums are made apart, so the audit finds any fraction that has gone astray.
void Cluster::add_fractions(Ledger& ledger) const {
  Volume accepted;
  Volume delivered;
  for (const auto& host : hosts_) {
    for (const Volume& trickle : {host->rows().rounded_off(), host->senders().left_out_of_steps()}) {
      accepted.add(trickle);
      delivered.add(trickle);
    }
    accepted.add(host->senders().accepted_fraction());
    delivered.add(host->senders().delivered_fraction());
    delivered.add(host->receivers().delivered_fraction());
  }
  ledger.accepted += accepted.take_whole();
  ledger.delivered[path_of_trickles(site_.fabric)] += delivered.take_whole();
}

}  // namespace heliostat::fast
