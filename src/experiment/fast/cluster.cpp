#include "experiment/fast/cluster.h"

namespace heliostat::fast {
namespace {

// While rates stay, relays' queues can still fill. The link model follows that over no longer a time.
constexpr Duration kLongestWindowWithTraffic = 160ms;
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

Cluster::Cluster(const Site& site, const Experiment& experiment, std::uint64_t seed, std::size_t threads)
    : site_(site),
      period_(load_report_period(site)),
      rounds_(site.fabric),
      threads_(std::min(threads, site.layout.hosts), kThreadsWaitFor),
      hosts_(site.layout.hosts),
      switches_(site, seed),
      leader_(site, experiment.notices, switches_),
      links_(site),
      played_(hosts_.size()),
      loads_(hosts_.size()),
      answers_(hosts_.size()),
      received_until_(rounds_.start_of(rounds_.number_at(kTraceStart))) {
  threads_.run(hosts_.size(), [&](std::size_t index) {
    hosts_[HostId(index)] = std::make_unique<Host>(site, HostId(index), experiment.trace);
  });
}

Time Cluster::end_of_window(Time latest) {
  Time first = leader_.next_due();
  for (const HostId id : hosts_.ids()) {
    Host& host = *hosts_[id];
    first = std::min({first, host.next_play(), host.senders().next_due()});
    for (const CircuitChange& change : switches_.changes_at(id) | std::views::take(1))
      first = std::min(first, change.at);
    if (host.rows().any_under_way()) latest = std::min(latest, now_ + kLongestWindowWithTraffic);
    if (!host.receivers().idle() || last_sent_at_ >= received_until_)
      latest = std::min(latest, next_multiple(now_, rounds_.length()));
  }
  return first >= latest ? latest
                         : std::min(latest, next_multiple(std::max(first, now_), period_,
                                                          -site_.fabric.data_plane.counter_period()));
}

Result<> Cluster::advance(Time latest) {
  const Time end = end_of_window(latest);
  on_hosts(weight_, [&](HostId id, Host& host) { played_[id] = host.play(end); });
  for (const HostId id : hosts_.ids()) {
    HELIO_TRY(played_[id]);
    leader_.expect(hosts_[id]->reports());
  }
  leader_.run_until(end);
  on_hosts(weight_, [&](HostId id, Host& host) { loads_[id] = host.follow(end, switches_.changes_at(id)); });
  weight_ = 0;
  for (const HostId id : hosts_.ids()) weight_ += loads_[id].size() + hosts_[id]->senders().stepped();
  const Time known = solve_links(end);
  on_hosts(weight_, [&](HostId id, Host& host) { host.send(end, std::move(answers_[id])); });
  now_ = end;
  receive(known);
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

Time Cluster::solve_links(Time end) {
  for (const HostId id : hosts_.ids()) links_.add(id, std::move(loads_[id]));
  while (!links_.run_until(end)) continue;
  const Time known = std::min(links_.known_until(), end);
  for (const HostId id : hosts_.ids()) {
    answers_[id] = links_.take_news(id);
    answers_[id].until = known;
  }
  answers_.front().queued_for_a_ms = links_.take_relay_waiting();
  return known;
}

void Cluster::receive(Time sent_until) {
  Time stepped_until = kLongAgo;
  for (const auto& host : hosts_) {
    if (host->senders().outlet().take_news()) last_sent_at_ = sent_until - 1ns;
    stepped_until = std::max(stepped_until, host->senders().stepped_until());
  }
  const Time until = rounds_.start_of(rounds_.number_at(sent_until));
  if (until <= received_until_) return;
  const bool any_sent = last_sent_at_ >= std::exchange(received_until_, until);
  const bool any_busy =
      std::ranges::any_of(hosts_, [](const auto& host) { return host->receivers().keeps_books(); });
  on_hosts(weight_ + (any_busy ? site_.fabric.tors / 8 : 0), [&](HostId id, Host& host) {
    if (any_sent) {
      for (const auto& from : hosts_)
        host.receivers().collect(until, from->senders().outlet().delivery_to(id));
    }
    host.receivers().run_until(now_, until, stepped_until);
  });
}

bool Cluster::drained() const {
  return last_sent_at_ < received_until_ && std::ranges::all_of(
                                                hosts_,
                                                [](const auto& host) {
                                                  return host->rows().next_due() == kNever &&
                                                         host->senders().idle() && host->receivers().idle();
                                                });
}

bool Cluster::has_many_events() const {
  return std::ranges::any_of(hosts_, [](const auto& host) { return host->events_waiting() >= kManyEvents; });
}

std::vector<Record> Cluster::records(bool are_last) {
  std::vector<Record> records(hosts_.size());
  on_hosts(weight_, [&](HostId id, Host& host) { records[id.value] = host.record(now_, are_last); });
  if (!are_last) return records;
  add_fractions(records.front().ledger);
  for (const auto& from : hosts_) {
    for (const HostId id : hosts_.ids())
      records.front().held += from->senders().outlet().delivery_to(id).frames.bytes();
  }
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
    delivered.add(host->receivers().delivered_fraction());
  }
  ledger.accepted += accepted.take_whole();
  ledger.delivered[path_of_trickles(site_.fabric)] += delivered.take_whole();
}

}  // namespace heliostat::fast
