#include "control/planner/room/room.h"

#include "control/planner/room/relayed_loads.h"

namespace heliostat::planning {
namespace {

constexpr std::int64_t kRotorHops = 2;
constexpr std::int64_t kBufferPercent = 25;
constexpr std::int64_t kFullPercentBesideDrainedPorts = 95;  // Of a relay's link.
// Senders do not spray quite evenly, so a link drops a little before the estimate says that it is full.
constexpr std::int64_t kCrowdedPercent = 85;
// Below this, an estimate that follows only a few pairs is good enough.
constexpr std::int64_t kAmplePercent = 75;
constexpr std::size_t kFewTors = 128;
constexpr std::size_t kFewPairs = 16;
constexpr std::int64_t kTimesOverInDoubt = 3;

}  // namespace

void Room::refresh() {
  if (!pairs_.refresh()) return;
  paths_ = PacketPaths(pairs_.working());
  statics_.forget();
  rotor_bound_.forget();
  relays_.forget();
}

bool Room::admits(const Claim& claim) {
  const Case with{claim.victims, false, claim.overdue ? kFullPercent : kUsualPercent, claim.brief};
  const Case without{.once_lit = true, .percent = kFullPercent};
  for (const Victim& victim : claim.victims) rows_[victim.circuit.src].prefetch();
  const auto relieves = [&] {
    return claim.gainer && claim.overdue && (claim.gainer_loses_traffic || overflows(*claim.gainer));
  };
  if (!fits_fabric(with)) {
    if (claim.gainer && !fits_fabric(without)) return true;
    if (!relieves()) return false;
  }
  const bool fits_tors = std::ranges::all_of(claim.victims, [&](const Victim& victim) {
    const TorPair pair = victim.circuit.pair();
    const bool may_fill_src = claim.gainer && (claim.overdue || claim.gainer->src == pair.src);
    const bool may_fill_dst = claim.gainer && (claim.overdue || claim.gainer->dst == pair.dst);
    return (fits_sender(pair, with) || (may_fill_src && !fits_sender(pair, without))) &&
           (fits_receiver(pair, with) || (may_fill_dst && !fits_receiver(pair, without)));
  });
  return (fits_tors || relieves()) &&
         (!claim.ordered || claim.brief || (fits_relays(claim) && fits_static_links(claim, with.percent)));
}

bool Room::admits(TorPair victim, const Bounds& bounds) {
  const Case terms{.more_dark = bounds.more_dark};
  return fits_fabric(terms) && bounds.sent <= spare_beside(victim.src, bounds.remainder, terms) &&
         bounds.received <= spare_beside(victim.dst, mean_spread(), terms) &&
         (paths_.rotors == Rate() || bounds.received <= spare_on_rotors(victim.dst) * terms.percent / 100) &&
         fits_routes(std::min(bounds.own, bounds.received), bounds.received, victim, terms);
}

bool Room::carries(TorId src, std::span<const TorPair> crowded) {
  const Case terms{.once_lit = true, .percent = kFullPercent};
  const Row& row = rows_[src];
  work_ += 1 + std::ssize(row.pairs);
  const Rate spread = row.remainder;
  if (spread == Rate() && sent_by(src, terms) == Rate()) return true;
  // Spread traffic beyond the rotors loads the static links unevenly, which the sums here do not show.
  const bool beyond_rotors = spread > pairs_.rotors_at(src) * pairs_.even_percent() / 100;
  if (!fits_fabric(terms) || (beyond_rotors && !relays_.fits(src))) return false;
  return std::ranges::all_of(
      row.pairs, [&](const PairEntry& entry) { return carries(TorPair{src, entry.dst}, crowded); });
}

// The checks of an operator's move, but of the loads as they are, and not of what a move would add.
bool Room::carries(TorPair pair, std::span<const TorPair> crowded) {
  const Case terms{.once_lit = true, .percent = kFullPercent};
  if (uncarried(pair, rows_[pair.src].find(pair.dst), terms) == Rate()) return true;
  work_ += kWorkPerCircuit;
  if (std::ranges::binary_search(crowded, pair) || !fits_sender(pair, terms) || !fits_receiver(pair, terms) ||
      is_in_doubt(pair, terms))
    return false;
  const auto overfull = [&](RotorLoads::Assumptions assumed) {
    return rotor_loads(pair, terms, assumed).overfull_for_pair();
  };
  return !may_fill_relays(pair, terms) ||
         (!overfull({kFullPercentBesideDrainedPorts}) &&
          (paths_.statics == Rate() || !pairs_.has_few_relays() ||
           !overfull({.full_percent = kFullPercentBesideDrainedPorts, .rest_leaves = true})));
}

bool Room::may_relay(CrossConnect circuit) const {
  work_ += board_.spines();
  return RelayedLoads(board_, {rows_, bound_for_, loads_}, paths_, pairs_)
      .may_use(circuit, fits_fabric({.once_lit = true, .percent = kFullPercent}));
}

// The estimate takes the static links to be evenly loaded, so the sender's own queues are believed too.
bool Room::overflows(TorPair pair) {
  const Case whole{.once_lit = true, .percent = 100};
  return uncarried(pair, rows_[pair.src].find(pair.dst), whole) > Rate() &&
         (rows_[pair.src].congested || !fits_sender(pair, whole) || !fits_receiver(pair, whole));
}

// A relay drops what it cannot pass on, and no sender sees that in its queues.
bool Room::loses_traffic(TorPair pair) {
  const Case whole{.once_lit = true};
  if (uncarried(pair, rows_[pair.src].find(pair.dst), whole) == Rate()) return false;
  return std::ranges::binary_search(loads_.crowded, pair) || overflows(pair);
}

// Those that take so much without circuits that their relays may fill, the busiest last.
std::vector<TorId> Room::busy_receivers() const {
  const Rate room = (pairs_.to_tors_in_service(pairs_.fewest_rotors()) - mean_spread()) /
                    RotorLoads::worst_skew(board_.fabric().tors);
  std::vector<TorId> busy;
  // Where spread traffic fills the rotors, the bars have fallen already.
  if (room <= Rate()) return busy;
  std::ranges::copy_if(loads_.senders.ids(), std::back_inserter(busy),
                       [&](TorId dst) { return loads_.unplanned[receiver(dst)] > room; });
  std::ranges::stable_sort(busy, {}, [&](TorId dst) { return loads_.unplanned[receiver(dst)]; });
  return busy;
}

bool Room::may_be_crowded() const {
  constexpr std::int64_t kTorsPerWork = 4;
  work_ += std::ssize(loads_.senders) / kTorsPerWork;
  return (paths_.statics != Rate() && statics_.any(Rate())) || !busy_receivers().empty();
}

// One estimate follows some dozens of pairs, so a few are made, from the busiest receiver down. Once those
// have their circuits, others are the busiest.
Room::Survey Room::begin_survey() {
  constexpr std::size_t kTorsInAllEstimates = 2048;
  const std::size_t most = 1 + (kTorsInAllEstimates / std::max<std::size_t>(board_.fabric().tors, 128));
  Survey survey{.receivers = busy_receivers()};
  if (survey.receivers.size() > most)
    survey.receivers.erase(survey.receivers.begin(),
                           survey.receivers.end() - static_cast<std::ptrdiff_t>(most));
  if (!survey.receivers.empty() || (paths_.statics != Rate() && statics_.any(Rate())))
    survey.unread = board_.fabric().tors;
  return survey;
}

void Room::survey_next(Survey& survey) {
  constexpr std::size_t kRowsAStep = 256;
  if (survey.unread > 0) {
    for (const TorId src : loads_.senders.ids() | std::views::drop(board_.fabric().tors - survey.unread) |
                               std::views::take(kRowsAStep)) {
      add_offers(src, {.once_lit = true}, survey.offers);
      --survey.unread;
    }
    if (survey.unread == 0) find_crowded_on_static_links(survey);
  } else {
    const RotorLoads loads(pairs_, {kNoTor, survey.receivers.back()}, survey.offers, mean_spread(),
                           {kCrowdedPercent});
    survey.receivers.pop_back();
    work_ += loads.slots_followed() + std::ssize(survey.offers);
    loads.list_overfull(survey.crowded);
  }
  std::ranges::sort(survey.crowded);
}

std::vector<TorPair> Room::crowded_pairs() {
  Survey survey = begin_survey();
  while (!survey.is_done()) survey_next(survey);
  return std::move(survey.crowded);
}

void Room::find_crowded_on_static_links(Survey& survey) {
  if (paths_.statics == Rate() || !statics_.any(Rate())) return;
  std::vector<StaticLoads::Offer> detoured = survey.offers;
  for (StaticLoads::Offer& offer : detoured) offer.rate -= std::min(offer.rate, paths_.direct);
  const StaticLoads::Result loads = statics_.of(std::move(detoured));
  work_ += kWorkPerCircuit * std::ssize(loads.routed);
  for (const TorPair pair : loads.pairs) {
    if (std::ranges::any_of(pairs_.static_routes(pair.src, pair.dst).links, [&](PairPaths::Link link) {
          return loads.on(link) > board_.fabric().link * kCrowdedPercent / 100;
        }))
      survey.crowded.push_back(pair);
  }
}

// Null where it does not apply.
const RotorBound* Room::rotor_bound() {
  if (!rotor_bound_.applies()) return nullptr;
  if (rotor_bound_.needs_survey(board_.reviewed_at())) rotor_bound_.survey(board_.reviewed_at(), offers({}));
  return &rotor_bound_;
}

bool Room::is_busy(TorPair pair, Rate received) {
  const Rate usable = pairs_.fewest_rotors() * pairs_.relays(pair.src, pair.dst).usable_percent / 100;
  return (received + mean_spread()) * RotorLoads::worst_skew(board_.fabric().tors) > usable;
}

// Whether the receiver takes so much that its relays must be followed one by one.
bool Room::may_fill_relays(TorPair pair, const Case& terms) {
  if (paths_.rotors == Rate()) return false;
  const Rate received = received_by(pair.dst, terms);
  if (!is_busy(pair, received)) return false;
  const RotorBound* bound = rotor_bound();
  return bound == nullptr || !bound->fits(pair, received);
}

bool Room::fits_relays(const Claim& claim) {
  return paths_.rotors == Rate() || std::ranges::all_of(claim.victims, [&](const Victim& victim) {
           const TorPair pair = victim.circuit.pair();
           const bool fits = claim.gainer
                                 ? !may_fill_relays(pair, {claim.victims}) || fits_relays_if(pair, claim, {})
                                 : surely_fits_relays(pair, claim);
           if (fits)
             rotor_bound_.use_up(std::min(rows_[pair.src].find(pair.dst).mean(), board_.circuit_rate(pair)));
           return fits;
         });
}

// A move that gains nothing is in no hurry, and is not undone if a relay drops. So the cautious estimate of
// all pairs decides. Only where ToRs and pairs are too few for its means may the slots be followed one by one
// instead. With many pairs that comes out too low (bug 971).
bool Room::surely_fits_relays(TorPair pair, const Claim& claim) {
  const Case with{claim.victims};
  if (uncarried(pair, rows_[pair.src].find(pair.dst), with) == Rate()) return true;
  const Rate received = received_by(pair.dst, with);
  if (const RotorBound* bound = rotor_bound()) {
    if (bound->fits(pair, received) && !bound->transit_overfills()) return true;
    if (board_.fabric().tors > kFewTors || offers(with).size() > kFewPairs) return false;
  }
  if (!is_busy(pair, received)) return true;
  const std::int64_t full = pairs_.has_drained_rotor_ports() ? kFullPercentBesideDrainedPorts : 100;
  return fits_relays_if(pair, claim, {.full_percent = full, .follows_more = true}) &&
         (paths_.statics == Rate() || !pairs_.has_few_relays() ||
          fits_relays_if(pair, claim, {.full_percent = full, .rest_leaves = true, .follows_more = true}));
}

// Only the cautious estimate allows for drained ToRs, and none has followed the loads beside drained ports
// closely enough. Without its word there must be room several times over.
bool Room::is_in_doubt(TorPair pair, const Case& terms) {
  if (uncarried(pair, rows_[pair.src].find(pair.dst), terms) == Rate()) return false;
  if (doubts_rotors_left(pair, terms)) return true;
  if (pairs_.all_tors_alike()) return false;
  const RotorBound* bound = pairs_.has_drained_ports() ? nullptr : rotor_bound();
  const bool vouched = bound != nullptr && bound->fits(pair, received_by(pair.dst, terms));
  return (!vouched && doubts_relays(pair, terms)) || doubts_uplinks(pair, terms) ||
         doubts_static_links(pair, terms);
}

// Drained ToRs cut static routes, so a sender may have far less of its static uplinks than the share of ToRs
// in service. Its pairs compete for those that are left, so what its rotors cannot take must fit on the
// routes of each.
bool Room::doubts_uplinks(TorPair pair, const Case& terms) {
  const Row& row = rows_[pair.src];
  const Rate rotors = std::max(pairs_.rotors_at(pair.src) - Rate(row.remainder) * 100 / kFullPercent, Rate());
  const Rate rest = sent_by(pair.src, terms) * 100 / kFullPercent - pairs_.to_tors_in_service(rotors) -
                    pairs_.network_at(pair.src);
  return rest > Rate() && std::ranges::any_of(row.pairs, [&](const PairEntry& entry) {
           return uncarried({pair.src, entry.dst}, entry, terms) > Rate() &&
                  rest > pairs_.static_rate(pair.src, entry.dst);
         });
}

bool Room::is_in_doubt(const Claim& claim) {
  if (!claim.ordered || claim.brief || claim.gainer) return false;
  return std::ranges::any_of(claim.victims, [&](const Victim& victim) {
    return is_in_doubt(victim.circuit.pair(), {claim.victims}) ||
           (claim.removes && doubts_other_pairs(victim.circuit, {claim.victims}));
  });
}

// The estimate of the rotors follows only some dozens of pairs. So if any of the sender's receivers may fill
// its relays, the coarser estimate of all pairs must find room too.
bool Room::doubts_other_pairs(CrossConnect circuit, const Case& terms) {
  return std::ranges::any_of(rows_[circuit.src].pairs, [&](const PairEntry& entry) {
    const TorPair pair{circuit.src, entry.dst};
    return uncarried(pair, entry, terms) > Rate() && may_fill_relays(pair, terms) &&
           !relays_.fits_without(circuit, pair);
  });
}

// A sender with fewer rotor ports loads its relays harder and in bursts. A receiver with fewer has fewer
// relays, and so has every receiver while another ToR is drained, or has lost such a port.
bool Room::doubts_relays(TorPair pair, const Case& terms) {
  const Rate needed = received_by(pair.dst, terms) * kTimesOverInDoubt + mean_spread();
  const auto is_concerned = [&](TorId tor) {
    return tor == pair.dst || uncarried({tor, pair.dst}, rows_[tor].find(pair.dst), terms) > Rate();
  };
  if (std::ranges::any_of(pairs_.short_of_rotor_ports(),
                          [&](TorId tor) { return is_concerned(tor) && needed > pairs_.rotors_at(tor); }))
    return true;
  const auto was_relay = [&](TorId tor) { return tor != pair.src && tor != pair.dst; };
  const Rate usable = pairs_.rotors_at(pair.dst) * pairs_.relays(pair.src, pair.dst).usable_percent / 100;
  return usable > Rate() && needed > usable &&
         (std::ranges::any_of(pairs_.drained_tors(), was_relay) || !pairs_.short_of_rotor_ports().empty());
}

// Without some rotors, each pair has only some of the slots that are left, and pairs crowd onto the same
// ones. The error of the estimates grows with the share that is drained, so the margin does too.
bool Room::doubts_rotors_left(TorPair pair, const Case& terms) {
  if (!pairs_.has_drained_rotors() || paths_.rotors == Rate()) return false;
  const Rate all_rotors = pairs_.rotor_link() * static_cast<std::int64_t>(board_.fabric().rotors.spines);
  const Rate usable =
      (paths_.rotors - mean_spread()) * pairs_.relays(pair.src, pair.dst).usable_percent / 100;
  const Rate beside = pairs_.static_rate(pair.src, pair.dst) / kTimesOverInDoubt +
                      std::min(paths_.core_share, network_between(pair));
  return std::max(sent_by(pair.src, terms), received_by(pair.dst, terms)) >
         (std::max(usable, Rate()) + beside) * paths_.rotors.value / all_rotors.value;
}

// Spread traffic crowds onto the links that lead round a drained port or ToR. A pair with room on its rotors
// takes none of them.
bool Room::doubts_static_links(TorPair pair, const Case& terms) {
  if (paths_.statics == Rate() || !statics_.may_overflow(pair.src, board_.circuit_rate(pair))) return false;
  // The estimate reads every row, which a large schedule cannot afford for each of its changes.
  std::vector<StaticLoads::Offer> own;
  add_offers(pair.src, terms, own);
  const std::int64_t dark = std::ssize(terms.victims) + board_.draft().awaited();
  if (!statics_.may_overflow(pair, own, board_.scale().fastest_circuit() * dark)) return false;
  const Rate full = board_.fabric().link * kFullPercent / 100;
  const StaticLoads::Offer beyond_rotors = *std::ranges::find(own, pair, &StaticLoads::Offer::pair);
  if (statics_.surely_fits(board_.reviewed_at(), beyond_rotors, full, kTimesOverInDoubt)) return false;
  const StaticLoads::Result loads = statics_.of(offers(terms));
  return std::ranges::count(loads.pairs, pair) > 0 &&
         std::ranges::any_of(pairs_.static_routes(pair.src, pair.dst).links, [&](PairPaths::Link link) {
           return loads.on(link) + loads.everywhere * (kTimesOverInDoubt - 1) > full;
         });
}

bool Room::fits_relays_if(TorPair pair, const Claim& claim, RotorLoads::Assumptions assumed) {
  const RotorLoads::Assumptions rough{.full_percent = kAmplePercent, .rest_leaves = assumed.rest_leaves};
  if (assumed.follows_more && !rotor_loads(pair, {claim.victims}, rough).any_overfull()) return true;
  const RotorLoads with = rotor_loads(pair, {claim.victims}, assumed);
  if (!with.any_overfull()) return true;
  if (with.overfull_for_pair() && !claim.gainer) return false;
  const RotorLoads without = rotor_loads(pair, {}, assumed);
  if (claim.gainer && without.overfull_for_pair()) return true;
  return !with.overfull_for_pair() && !with.is_worse_than(without);
}

RotorLoads Room::rotor_loads(TorPair pair, const Case& terms, RotorLoads::Assumptions assumed) {
  RotorLoads rotors(pairs_, pair, offers(terms), mean_spread(), assumed);
  work_ += rotors.slots_followed() / kItemsPerWork;
  return rotors;
}

void Room::add_offers(TorId src, const Case& terms, std::vector<StaticLoads::Offer>& offers) {
  for (const PairEntry& entry : rows_[src].pairs) {
    const TorPair pair{src, entry.dst};
    if (const Rate rate = uncarried(pair, entry, terms); rate > Rate()) offers.push_back({pair, rate});
  }
  work_ += 1 + std::ssize(rows_[src].pairs);
}

std::vector<StaticLoads::Offer> Room::offers(const Case& terms) {
  std::vector<StaticLoads::Offer> all;
  for (const TorId src : loads_.senders.ids()) add_offers(src, terms, all);
  return all;
}

// More traffic on the rotors pushes some of other senders' onto static links. A trace of that on a link that
// is overfull anyway holds nothing back, or one such link would stop every drain.
bool Room::fits_static_links(const Claim& claim, std::int64_t percent) {
  constexpr std::int64_t kTracesInLink = 200;
  const Rate link = board_.fabric().link;
  Rate more;
  for (const Victim& victim : claim.victims) more += victim.load;
  if (!pairs_.has_drained_ports() && !statics_.any(more)) return true;
  const Time now = board_.reviewed_at();
  const auto surely_fits = [&](const Victim& victim) {
    const TorPair pair = victim.circuit.pair();
    const Rate most = std::min(rows_[pair.src].find(pair.dst).demand().mean(), board_.circuit_rate(pair));
    return statics_.surely_fits(now, {pair, most}, link * percent / 100);
  };
  if (std::ranges::all_of(claim.victims, surely_fits)) return true;
  const StaticLoads::Result with = statics_.of(offers({claim.victims}));
  if (board_.fabric().tors > RotorLoads::kTorsJudgedInFull && !pairs_.has_drained_ports())
    statics_.keep(with, now + board_.fabric().control.report_period);
  const auto ample = [&](const auto& each) { return with.everywhere + each.second <= link * percent / 100; };
  if (std::ranges::all_of(with.routed, ample)) return true;
  const StaticLoads::Result without = statics_.of(offers({}));
  bool fits = true;
  bool overfull = false;
  for (const PairPaths::Link each : with.routed | std::views::keys) {
    const Rate before = without.on(each);
    const Rate added = with.on(each) - before;
    const Rate room = std::min((link - before) * percent / 100, link * kFullPercent / 100 - before);
    overfull = overfull || room < Rate();
    fits = fits && added <= (before > link ? link / kTracesInLink : std::max(room, Rate()));
  }
  return fits || (claim.gainer && overfull);
}

// How many of a pair's circuits, which are on `spines`, carry its traffic.
inline int Room::carrying(TorPair pair, SpineSet spines, const Case& terms) const {
  const Conditions& conditions = board_.conditions();
  spines &= ~(conditions.down | conditions.restarting | board_.resting(pair.src));
  if (!terms.once_lit) spines &= board_.draft().lit(pair.src);
  if ((spines & conditions.ever_barred) != 0)
    spines &= ~conditions.failed[sender(pair.src)] & ~conditions.failed[receiver(pair.dst)];
  for (const Victim& victim : terms.victims) {
    if (victim.circuit.pair() == pair) spines &= ~only(victim.circuit.spine);
  }
  return count(spines);
}

inline Rate Room::uncarried(TorPair pair, const PairEntry& entry, const Case& terms) const {
  return entry.demand().beyond(board_.circuit_rate(pair),
                               carrying(pair, board_.ports().spines_of(pair), terms));
}

HELIO_INNER_LOOP Rate Room::sent_by(TorId src, const Case& terms) const {
  work_ += 1 + (std::ssize(rows_[src].pairs) / kItemsPerWork);
  Rate load;
  for (const PairEntry& entry : rows_[src].pairs) load += uncarried({src, entry.dst}, entry, terms);
  return load;
}

// Each sender's circuits can only lower the load, but its row is seldom in the cache. So this reads rows only
// until the load is low enough, and asks for as many as that should take before the first is needed.
HELIO_INNER_LOOP Rate Room::received_by(TorId dst, const Case& terms, Rate enough) const {
  const PortTable& ports = board_.ports();
  const Rate link = board_.fabric().link;
  Rate load = bound_for_[dst];
  SpineSet left = board_.all_spines() & ~ports.empty(receiver(dst));
  SpineSet unasked = left;
  for (Rate likely = load; likely > enough && unasked != 0;
       likely -= link / 2, unasked = but_first(unasked)) {
    const TorId src = ports.peer(receiver(dst), first(unasked));
    rows_[src].prefetch();
    board_.draft().prefetch(src);
  }
  for (; load > enough && left != 0; work_ += kWorkPerCircuit) {
    const TorPair pair{ports.peer(receiver(dst), first(left)), dst};
    const SpineSet spines = ports.spines_to(receiver(dst), pair.src);
    const Demand demand = rows_[pair.src].find(dst).demand();
    load -= demand.mean() - demand.beyond(board_.circuit_rate(pair), carrying(pair, spines, terms));
    left &= ~spines;
  }
  return load;
}

// Rows do not say where their remainders go, so a receiver is taken to get the mean.
Rate Room::mean_spread() const {
  return loads_.total_remainder / static_cast<std::int64_t>(board_.fabric().tors);
}

Rate Room::total_uncarried(const Case& terms) const {
  const std::int64_t dark = terms.once_lit ? 0 : board_.draft().awaited() + terms.more_dark;
  return loads_.total_unplanned + board_.scale().fastest_circuit() * dark;
}

// Evenly spread traffic takes one rotor hop. A pair's traffic takes two, or several static ones, and every
// hop uses some ToR's uplink. So a side has its own links, less its share of what all ToRs relay for each
// other.
Rate Room::spare_beside(TorId tor, Rate spread, const Case& terms) const {
  const Fabric& fabric = board_.fabric();
  const Rate total = total_uncarried(terms);
  const Rate relayed =
      total / static_cast<std::int64_t>(fabric.tors) * (paths_.static_hops_percent - 100) / 100;
  const Rate optical = pairs_.rotors_at(tor) + pairs_.statics_at(tor) - spread;
  const Rate electrical = pairs_.network_at(tor) + std::min(optical, Rate());
  return (std::max(pairs_.to_tors_in_service(optical) - relayed, Rate()) + std::max(electrical, Rate())) *
         terms.percent / 100;
}

bool Room::absorbs(TorId tor, Rate excess, const Case& terms) const {
  if (excess <= Rate()) return true;
  const Bytes free = std::min(rows_[tor].free_buffer, board_.fabric().buffer);
  return excess <= (terms.buffers ? free * kBufferPercent / 100 / board_.flight_time() : Rate());
}

bool Room::fits_fabric(const Case& terms) const {
  const Fabric& fabric = board_.fabric();
  const auto tors = static_cast<std::int64_t>(fabric.tors);
  Rate total = total_uncarried(terms);
  for (const Victim& victim : terms.victims) total += victim.load;
  const Rate rotor_left = paths_.rotors * tors - loads_.total_remainder;
  const Rate optical = (rotor_left > Rate() ? rotor_left / kRotorHops : rotor_left) +
                       paths_.statics * tors * 100 / paths_.static_hops_percent;
  // A hop needs a ToR in service at each end.
  const Rate spare = pairs_.to_tors_in_service(pairs_.to_tors_in_service(optical)) + paths_.core_share * tors;
  return total <= spare * terms.percent / 100;
}

bool Room::fits_sender(TorPair pair, const Case& terms) const {
  const Rate spare = spare_beside(pair.src, rows_[pair.src].remainder, terms);
  return rows_[pair.src].named_rate() <= spare || absorbs(pair.src, sent_by(pair.src, terms) - spare, terms);
}

Rate Room::spare_on_rotors(TorId dst) const {
  return std::max(pairs_.rotors_at(dst) - mean_spread(), Rate());
}

// Whatever fits with a load that is too high also fits with the true one.
bool Room::fits_receiver(TorPair pair, const Case& terms) {
  const Rate enough = spare_on_rotors(pair.dst) * terms.percent / 100;
  const Rate at_most = received_by(pair.dst, terms, enough);
  return fits_receiver_with(at_most, pair, terms) ||
         (at_most <= enough && fits_receiver_with(received_by(pair.dst, terms), pair, terms));
}

// With the routes that lead there. Relays have next to no buffer.
bool Room::fits_receiver_with(Rate received, TorPair pair, const Case& terms) {
  const Rate rotor_spare = spare_on_rotors(pair.dst);
  const Rate rotor_room = rotor_spare * terms.percent / 100;
  const Rate overflow = paths_.rotors == Rate() || received <= rotor_room
                            ? Rate()
                            : PacketPaths::rotor_overflow(received, sent_by(pair.src, terms), rotor_room);
  if (!absorbs(pair.dst, std::max(received - spare_beside(pair.dst, mean_spread(), terms), overflow), terms))
    return false;
  return fits_routes(uncarried(pair, rows_[pair.src].find(pair.dst), terms), received, pair, terms);
}

// `own` is the pair's part of what its receiver gets without circuits.
bool Room::fits_routes(Rate own, Rate received, TorPair pair, const Case& terms) {
  if (own == Rate()) return true;
  const Rate rotor_spare = spare_on_rotors(pair.dst);
  const PairPaths::Relays relays = pairs_.relays(pair.src, pair.dst);
  const Rate by_rotors =
      std::min(std::max(paths_.rotors - mean_spread(), Rate()) * relays.usable_percent / 100, rotor_spare);
  const Rate relayed = std::min(own, by_rotors);
  if (relays.skew_percent > 100 &&
      relayed * relays.skew_percent / 100 + std::min(received - own, rotor_spare - relayed) > rotor_spare)
    return false;
  const Rate rest = own - by_rotors * terms.percent / 100;
  return rest <= Rate() || absorbs(pair.src,
                                   rest - (pairs_.static_rate(pair.src, pair.dst) + network_between(pair)) *
                                              terms.percent / 100,
                                   terms);
}

}  // namespace heliostat::planning
