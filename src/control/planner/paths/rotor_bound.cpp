#include "control/planner/paths/rotor_bound.h"

#include <numeric>

#include "control/planner/terms/effort.h"

namespace heliostat::planning {
namespace {

constexpr std::int64_t kMeanWeight = 1024;
constexpr std::int64_t kAllowancePercent = 1;  // Of all ToRs' rotors.
// A receiver's own circuits stop going at this, so that it does not at once hold back everybody else's.
constexpr std::int64_t kFullestOwnPercent = 95;

// Each receiver's stay in order of sender.
std::vector<StaticLoads::Offer> by_receiver(std::span<const StaticLoads::Offer> offers, std::size_t tors) {
  IdVector<TorId, std::size_t> next(tors, 0);
  for (const auto& offer : offers) ++next[offer.pair.dst];
  std::exclusive_scan(next.begin(), next.end(), next.begin(), std::size_t{0});
  std::vector<StaticLoads::Offer> sorted(offers.size());
  for (const auto& offer : offers) sorted[next[offer.pair.dst]++] = offer;
  return sorted;
}

}  // namespace

RotorBound::Links RotorBound::count_links() const {
  const auto others = static_cast<std::int64_t>(fabric_.tors) - 1;
  const std::int64_t slots = paths_.turns() * static_cast<std::int64_t>(fabric_.rotors.spines);
  return {.slots = slots / others,
          .wide = slots % others,
          .peers = others - std::ssize(paths_.drained_tors()),
          .missing = slots - (paths_.turns() * paths_.fewest_rotors().value / paths_.rotor_link().value)};
}

// Where pairs have several slots, a drained rotor leaves links of many widths.
bool RotorBound::applies() const {
  if (!paths_.rotors_generated() || paths_.fewest_rotors() == Rate()) return false;
  const Links links = count_links();
  return links.peers > 2 * links.missing && (links.slots == 1 || links.missing == 0);
}

Rate RotorBound::on_each_link(Rate rate) const {
  return rate * paths_.turns() / (links_.peers - links_.missing);
}

void RotorBound::survey(Time now, std::span<const StaticLoads::Offer> offers) {
  constexpr std::int64_t kWorkPerTor = 4;
  constexpr std::int64_t kRestPerSurvey = 32;  // Times its own work.
  links_ = count_links();
  spread_ = loads_.total_remainder / (links_.peers + 1) * paths_.turns() / links_.peers;
  ByTor sent(fabric_.tors);
  ByTor transit(fabric_.tors);
  for (const auto& [pair, rate] : offers) {
    sent[pair.src] += rate;
    transit[pair.dst] += rate;
  }
  for (Rate& each : transit) each = on_each_link(each) + spread_ * links_.missing / links_.peers;
  const Rate more = paths_.fewest_rotors() * kAllowancePercent / 100;
  senders_ = find_senders(sent, transit, on_each_link(more));
  std::optional<Senders> without_transit;
  receivers_ = IdVector<TorId, Receiver>(fabric_.tors);
  transit_overfills_ = false;
  const std::vector<StaticLoads::Offer> sorted = by_receiver(offers, fabric_.tors);
  for (auto from = sorted.begin(); from != sorted.end();) {
    const TorId dst = from->pair.dst;
    const auto to = std::find_if(from, sorted.end(), [&](const auto& each) { return each.pair.dst != dst; });
    const std::span its_own(std::exchange(from, to), to);
    receivers_[dst] = add_up(its_own, senders_);
    if (transit_overfills_ || fits(receivers_[dst], 100)) continue;
    if (!without_transit) without_transit = find_senders(sent, ByTor(fabric_.tors), Rate());
    transit_overfills_ = fits(add_up(its_own, *without_transit), 100);
  }
  allowance_ = more * (links_.peers + 1);
  const std::int64_t work = std::ssize(offers) + (kWorkPerTor * std::ssize(sent));
  work_ += work;
  survey_at_ = now + std::max<Duration>(fabric_.control.report_period, kRestPerSurvey * work * kTimePerWork);
}

// Each ToR's part of all transit goes by the room on the links to it. The transit on those goes in turn by
// their senders' parts, so a few rounds find both.
IdVector<TorId, std::int64_t> RotorBound::relay_weights(const ByTor& sent, const ByTor& transit) const {
  constexpr int kRounds = 4;
  const Rate room = on_each_link(paths_.to_tors_in_service(paths_.fewest_rotors())) - spread_;
  IdVector<TorId, std::int64_t> weights(fabric_.tors, kMeanWeight);
  const Rate all_sent = std::accumulate(sent.begin(), sent.end(), Rate(1));
  std::int64_t of_senders = kMeanWeight;
  for (int round = 0; round < kRounds; ++round) {
    const auto room_toward = [&](TorId tor) {
      return paths_.is_drained(tor) ? Rate()
                                    : std::max(room - transit[tor] * of_senders / kMeanWeight, Rate());
    };
    Rate mean;
    for (const TorId tor : sent.ids()) mean += room_toward(tor);
    mean = mean / (links_.peers + 1);
    if (mean == Rate()) break;
    Rate weighted;
    for (const TorId tor : sent.ids()) {
      weights[tor] = room_toward(tor).value * kMeanWeight / mean.value;
      weighted += sent[tor] * weights[tor] / kMeanWeight;
    }
    of_senders = mul_div(weighted.value, kMeanWeight, all_sent.value);
  }
  return weights;
}

// `transit` is on the mean link to each ToR, and its mean may yet grow by `more`.
RotorBound::Senders RotorBound::find_senders(const ByTor& sent, const ByTor& transit, Rate more) const {
  const Rate slot = paths_.rotor_link();
  const auto in_service = [&](std::int64_t tor) {
    return paths_.is_drained(TorId(static_cast<std::size_t>(tor) % fabric_.tors)) ? 0 : 1;
  };
  Rate least = slot * (links_.slots + 1);
  Rate mean;
  for (const TorId tor : transit.ids()) {
    if (paths_.is_drained(tor)) continue;
    least = std::min(least, transit[tor]);
    mean += std::min(transit[tor], slot * (links_.slots + 1));
  }
  mean = mean / (links_.peers + 1) + more;
  const IdVector<TorId, std::int64_t> weights = relay_weights(sent, transit);
  Senders senders(fabric_.tors);
  std::int64_t wide = 0;
  for (std::int64_t tor = 0; tor < links_.wide; ++tor) wide += in_service(tor);
  for (const TorId src : senders.ids()) {
    wide += in_service(src.value + links_.wide) - in_service(src.value);
    const Rate spread = Rate(loads_.senders[src].remainder) * paths_.turns() / links_.peers;
    const auto room = [&](std::int64_t spare_slots, Rate taken) {
      const Rate free = std::max(slot * (links_.slots + spare_slots) - spread, Rate());
      return std::max(free - taken * weights[src] / kMeanWeight, Rate());
    };
    const std::int64_t wide_links = std::min(wide, links_.wide * (links_.peers + 1) / std::ssize(senders));
    const auto on_all_links = [&](Rate taken) {
      return room(0, taken) * (links_.peers - wide_links) + room(1, taken) * wide_links;
    };
    const Rate all = on_all_links(mean);
    // The least loaded relay may be favoured on a wide link by as large a factor as on the others.
    const Rate favoured(mul_div(room(1, mean).value, on_all_links(least).value, all.value + 1));
    // And a wide link may carry no transit at all, as when every ToR sends the same distance ahead: what it
    // would pass on comes by a narrow link, which other transit has filled.
    const Rate widest = std::max(room(1, Rate()), favoured);
    senders[src] = {.room = all * (links_.peers - (2 * links_.missing)) / (links_.peers * paths_.turns()),
                    .narrow = room(0, least),
                    .wide = links_.wide > 0 ? widest - room(0, least) : Rate()};
  }
  return senders;
}

// The senders that have a spare slot to one relay are neighbours, so a window slides over them.
RotorBound::Receiver RotorBound::add_up(std::span<const StaticLoads::Offer> offers,
                                        const Senders& senders) const {
  const auto wrapped = [&](std::size_t index) {
    return index < offers.size() ? index : index - offers.size();
  };
  const auto place = [&](std::size_t index) {
    return offers[wrapped(index)].pair.src.value + (index < offers.size() ? 0 : std::ssize(senders));
  };
  const auto by_spare_slot = [&](std::size_t index) {
    const auto& [pair, rate] = offers[wrapped(index)];
    return senders[pair.src].on(senders[pair.src].wide, rate);
  };
  Receiver receiver;
  Rate window;
  for (std::size_t first = 0, end = 0; first < offers.size(); ++first) {
    const auto& [pair, rate] = offers[first];
    receiver.received += rate;
    receiver.heaviest = std::max(receiver.heaviest, rate);
    receiver.narrow += senders[pair.src].on(senders[pair.src].narrow, rate);
    while (end == first || place(end) < place(first) + links_.wide) window += by_spare_slot(end++);
    receiver.wide = std::max(receiver.wide, window);
    window -= by_spare_slot(first);
  }
  return receiver;
}

bool RotorBound::fits(TorPair pair, Rate received) const {
  Receiver receiver = receivers_[pair.dst];
  if (const Rate more = received - receiver.received; more > Rate()) {
    const Sender& from = senders_[pair.src];
    receiver = {.received = received,
                .heaviest = std::max(receiver.heaviest, more),
                .narrow = receiver.narrow + from.on(from.narrow, more),
                .wide = receiver.wide + from.on(from.wide, more)};
  }
  // The fewer the relays, the less even their loads, so the margin grows with the share that is drained.
  const std::int64_t drained_percent = 100 * std::ssize(paths_.drained_tors()) / std::ssize(senders_);
  return fits(receiver, kFullestOwnPercent - (drained_percent * 3 / 5));
}

bool RotorBound::fits(const Receiver& receiver, std::int64_t percent) const {
  const Rate link = paths_.rotor_link() * links_.slots;
  // Spread traffic becomes transit where it has no link, or other transit has taken that.
  const Rate narrow = receiver.narrow + spread_ * links_.missing / (links_.peers - (2 * links_.missing));
  const Rate displaced = std::clamp(narrow + spread_ - link, Rate(), narrow);
  // A sender whose own slot is taken by another's transit hands as much to the relays of that one turn.
  const Rate bursts = on_each_link(std::min(receiver.received - receiver.heaviest, receiver.heaviest)) * 2 /
                      static_cast<std::int64_t>(fabric_.rotors.spines);
  return narrow + receiver.wide + displaced + bursts <= link * percent / 100;
}

}  // namespace heliostat::planning
