#include "emulation/link_model/link_classes.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr float kFewLinks = 0.002F;    // So small a share of another width is within the solver's tolerance.
constexpr std::size_t kOwnSteps = 6;   // Classes are so many to a ToR's rotors, by each measure.
constexpr float kFewestLinks = 1e-6F;  // Stands for none in a divisor.
constexpr std::size_t kRelayedSteps = 8;
constexpr std::size_t kOwnBins = kOwnSteps + 2;
constexpr std::size_t kRelayedBins = (2 * kRelayedSteps) + 1;

}  // namespace

void LinkClasses::Tors::reset(std::size_t places) {
  for (auto* each : {&count, &own, &spread, &sent, &relayed_to, &direct_to, &transit, &direct, &pool})
    each->assign(places, 0);
  for (auto* each : {&relays, &installed, &open, &to_relays, &served, &weight}) each->assign(places, 1);
}

LinkClasses::LinkClasses(const Fabric& fabric, const Topology& topology, const WorkingRotors& working,
                         const InstalledTors& installed)
    : tors_(static_cast<std::int64_t>(fabric.tors)) {
  const auto others = static_cast<float>(tors_ - 1);
  const float slot = in_mbps(fabric.rotor_link()) / static_cast<float>(topology.rotor_slots());
  const float slots = working.mean_slots();
  const float peers = working.mean_peers();
  rotors_ = slot * slots;
  spread_density_ = others / static_cast<float>(installed.ids().size() - 1);
  const auto down = std::ranges::count_if(installed.ids(), [&](TorId tor) { return working.down(tor); });
  installed_down_ = static_cast<float>(down) / static_cast<float>(tors_);
  for (const SpineId spine : topology.static_spines())
    statics_ += working.outages().down(spine) ? 0 : in_mbps(fabric.link);
  statics_ *= working.relay_count() / static_cast<float>(tors_);
  const float fewest = std::floor(slots / others);
  const float wide = (slots / others) - fewest;
  if (peers < others * (1 - kFewLinks)) {
    widths_ = {{{1 - (peers / others), 0}, {peers / others, peers > 0 ? rotors_ * others / peers : 0}}};
  } else if (wide < kFewLinks || wide > 1 - kFewLinks) {
    widths_ = {{{1, rotors_}, {0, rotors_}}};
  } else {
    widths_ = {{{1 - wide, slot * fewest * others}, {wide, slot * (fewest + 1) * others}}};
  }
}

bool LinkClasses::uneven() const {
  return narrowest() > 0 && (widths_[1].share > 0 || static_cast<float>(tors_) * kFewLinks < 1);
}

float LinkClasses::pair_room(float transit, float spread) const {
  const float link = narrowest() > 0 ? rotors_ : capacity(true);
  return std::max(link - (transit * named_density_[0]) - (spread * spread_density_), 0.0F) /
         static_cast<float>(tors_ - 1);
}

void LinkClasses::find_weights(Tors& tors) const {
  const std::size_t places = tors.count.size();
  std::ranges::fill(tors.weight, 0.0F);
  float* __restrict const weight = tors.weight.data();
  for (const Term term : terms_) {
    for (std::size_t place = 0; term.pull > 0 && place < places; ++place)
      weight[place] += term.pull * term.room(tors.relayed_to[place]);
  }
  for (std::size_t place = 0; place < places; ++place) weight[place] *= tors.open[place];
  const float all = sum_of(places, [&](std::size_t place) {
    return tors.count[place] * tors.relays[place] * tors.to_relays[place] * weight[place];
  });
  for (std::size_t place = 0; place < places; ++place)
    weight[place] = tors.relays[place] * scaled_weight(weight[place], all);
}

float LinkClasses::scaled_weight(float weight, float all) const {
  return all > 0 ? weight * static_cast<float>(tors_) / all
                 : 1 / std::max(relaying_ * mean_to_relays_, kRounding);
}

std::size_t LinkClasses::share_links(Tors& tors) {
  classify(tors);
  place_named_pairs(tors);
  balance();
  find_weights(tors);
  const std::size_t places = tors.count.size();
  for (auto* each : {&tors.transit, &tors.direct, &tors.pool}) std::ranges::fill(*each, 0.0F);
  const float* const weight = tors.weight.data();
  float* __restrict const transit = tors.transit.data();
  float* __restrict const direct = tors.direct.data();
  float* __restrict const pool = tors.pool.data();
  for (const Term term : terms_) {
    const float density = named_density_[term.drained];
    const float spread_density = spread_density_ * term.installed;
    // Returns what stays idle of the links, which are so many times as many as usual.
    const auto fill = [&](std::size_t place, float links) {
      const float relayed = std::min(term.relayed_to * weight[place], term.capacity) * links;
      const float room = (term.capacity * links) - relayed;
      const float own = std::min(
          (tors.own[place] * density) + (tors.spread[place] * ((links * spread_density) - density)), room);
      transit[place] += term.share * relayed;
      direct[place] += term.share * own;
      return term.share * (room - own);
    };
    if (term.drained) {
      // No first hop can take the room on a link to a drained ToR.
      for (std::size_t place = 0; place < places; ++place) pool[place] -= fill(place, 1);
    } else {
      for (std::size_t place = 0; place < places; ++place) fill(place, tors.to_relays[place]);
    }
  }
  const auto all_tors = static_cast<float>(tors_);
  for (std::size_t place = 0; place < places; ++place) {
    const float links = rotors_ * ((relaying_ * tors.to_relays[place]) + drained_);
    // It relays neither what it sends nor what it is sent.
    const float own_part = std::min(tors.sent[place] * weight[place], rotors_) +
                           std::min(tors.relayed_to[place] * weight[place], rotors_);
    const float others =
        (transit[place] * all_tors) - (tors.count[place] == 1 ? own_part : 2 * transit[place]);
    transit[place] = std::clamp(others / (all_tors - 2), 0.0F, links);
    const float room = links - transit[place];
    direct[place] = std::min(direct[place], room);
    pool[place] = std::max(pool[place] + room - direct[place], 0.0F);
    // Senders do not know that their links to a ToR that is down lead nowhere.
    direct[place] += installed_down_ * std::min(tors.spread[place] * spread_density_, rotors_);
  }
  return (places * (4 + terms_.size())) + (terms_.size() * terms_.size() * 16);
}

void LinkClasses::classify(const Tors& tors) {
  constexpr std::size_t kBins = kOwnBins * kRelayedBins;
  std::array<Class, 2 * kBins> bins{};  // Those of relays, and then those of drained ToRs.
  const float scale = rotors_ > 0 ? 1 / rotors_ : 0;
  const auto bin_of = [&](float rate, std::size_t steps, std::size_t count) {
    return static_cast<std::size_t>(
        std::min((rate * scale * static_cast<float>(steps)) + 0.5F, static_cast<float>(count - 1)));
  };
  for (std::size_t place = 0; place < tors.count.size(); ++place) {
    const float count = tors.count[place];
    const bool drained = tors.relays[place] == 0;
    Class& bin = bins[(drained ? kBins : 0) + (bin_of(tors.own[place], kOwnSteps, kOwnBins) * kRelayedBins) +
                      bin_of(tors.relayed_to[place], kRelayedSteps, kRelayedBins)];
    bin.drained = drained;
    bin.count += count;
    bin.open += count * tors.open[place];
    bin.installed += count * tors.installed[place];
    bin.as_relays += count * tors.relays[place] * tors.to_relays[place];
    bin.own += count * tors.own[place];
    bin.spread += count * tors.spread[place];
    bin.served += count * tors.spread[place] * tors.served[place];
    bin.sent += count * tors.sent[place];
    bin.relayed_to += count * tors.relayed_to[place];
    bin.weight += count * tors.weight[place];
  }
  classes_.clear();
  std::array<float, 2> counts{};
  float as_relays = 0;
  for (Class& bin : bins) {
    if (bin.count <= 0) continue;
    bin.served = bin.spread > 0 ? bin.served / bin.spread : 1;
    for (float* sum : {&bin.own, &bin.spread, &bin.relayed_to, &bin.weight, &bin.installed, &bin.open})
      *sum /= bin.count;
    classes_.push_back(bin);
    counts[bin.drained] += bin.count;
    as_relays += bin.as_relays;
  }
  relaying_ = counts[0] / static_cast<float>(tors_);
  drained_ = counts[1] / static_cast<float>(tors_);
  mean_to_relays_ = counts[0] > 0 ? as_relays / counts[0] : 1;
}

void LinkClasses::place_named_pairs(const Tors& tors) {
  const std::size_t places = tors.count.size();
  const float all = sum_of(places, [&](std::size_t place) { return tors.direct_to[place]; });
  const float to_relays =
      all > 0
          ? sum_of(places, [&](std::size_t place) { return tors.direct_to[place] * tors.relays[place]; }) /
                all
          : 1;
  named_density_ = {to_relays / std::max(relaying_ * linked_share(), kFewestLinks),
                    (1 - to_relays) / std::max(drained_ * linked_share(), kFewestLinks)};
}

// Sources share their first hops among relays by the room on the link to each. That room depends in turn on
// how much the source itself relays.
void LinkClasses::balance() {
  std::vector<float> weights(classes_.size());
  std::vector<float> outcome(classes_.size());
  std::vector<float> errors(classes_.size());
  std::ranges::transform(classes_, weights.begin(), &Class::weight);
  FixedPoint search;
  do {
    make_terms(weights);
    float all = 0;
    for (std::size_t index = 0; index < classes_.size(); ++index)
      all += classes_[index].as_relays *
             (outcome[index] = weight_of(classes_[index].relayed_to) * classes_[index].open);
    for (std::size_t index = 0; index < classes_.size(); ++index)
      outcome[index] = classes_[index].drained ? 0 : scaled_weight(outcome[index], all);
  } while (search.improve(weights, outcome, errors, kRounding, 0));

  never_displaces_ = never_full_ = std::numeric_limits<float>::max();
  for (const Term& term : terms_) {
    const float weight = std::max(term.weight, kRounding);
    if (term.spread > 0)
      never_displaces_ = std::min(never_displaces_, (term.capacity - term.spread) / weight);
    if (term.capacity == 0) continue;
    const float most_uneven = widths_[1].share > 0 ? std::max(wide_first_hops_ / widths_[1].share, 1.0F) : 1;
    never_full_ = std::min(never_full_, term.capacity / weight / most_uneven);
  }
}

// Relays with no link onward are not used, and so the others have more.
void LinkClasses::make_terms(std::span<const float> weights) {
  const float linked = std::max(linked_share(), kRounding);
  terms_.clear();
  for (std::size_t index = 0; index < classes_.size(); ++index) {
    const Class& tors = classes_[index];
    const float spread = tors.spread * spread_density_;
    const float own =
        tors.own + ((tors.own - tors.spread) * (named_density_[0] - 1)) + (spread - tors.spread);
    for (const Width& width : widths_) {
      if (width.share == 0) continue;
      terms_.push_back({width.share * tors.count / static_cast<float>(tors_), width.capacity, own, spread,
                        tors.served, tors.relayed_to / linked, weights[index] / linked, 0,
                        &width == &widths_[1], 0, tors.drained, tors.installed});
    }
  }
  const std::size_t widths = terms_.size() / std::max<std::size_t>(classes_.size(), 1);
  float all_sent = 0;
  float wide_sent = 0;
  for (std::size_t index = 0; index < classes_.size(); ++index) {
    const std::span from = std::span(terms_).subspan(index * widths, widths);
    std::array<float, 2> pools{};
    for (const Term& term : from) {
      for (const Class& to : classes_)
        pools[term.wide] += widths_[term.wide].share * to.as_relays * term.room(to.relayed_to);
    }
    const float pool = std::max(pools[0] + pools[1], kRounding * rotors_ * static_cast<float>(tors_));
    if (pool == 0) continue;
    for (Term& term : from) {
      term.pull = widths_[term.wide].share * classes_[index].sent / pool;
      term.on_statics = statics_ > 0 ? std::max(1 - (pool / static_cast<float>(tors_) / rotors_), 0.0F) : 0;
    }
    all_sent += classes_[index].sent * (pools[0] + pools[1]) / pool;
    wide_sent += classes_[index].sent * pools[1] / pool;
  }
  wide_first_hops_ = all_sent > 0 ? wide_sent / all_sent : widths_[1].share;
}

float LinkClasses::weight_of(float relayed_to) const {
  float weight = 0;
  for (const Term& term : terms_) weight += term.pull * term.room(relayed_to);
  return weight;
}

std::size_t LinkClasses::add_displaced(std::span<float> relayed_to, const Tors& tors) const {
  std::size_t work = 0;
  for (std::size_t place = 0; place < relayed_to.size(); ++place) {
    if (relayed_to[place] <= never_displaces_ || tors.installed[place] == 0) continue;
    relayed_to[place] = with_displaced(relayed_to[place], tors.weight[place]);
    work += 16 * terms_.size();
  }
  return work;
}

// Each byte that is displaced displaces at most one more, so there is one answer.
float LinkClasses::with_displaced(float relayed_to, float weight) const {
  constexpr int kHalvings = 12;
  const float scale = without_own(weight);
  const auto total = [&](float all) {
    float sum = relayed_to;
    for (const Term& term : terms_) sum += term.displaced(all * scale) * (1 - term.on_statics);
    return sum;
  };
  float low = relayed_to;
  float high = total(std::numeric_limits<float>::max() / 1024);
  for (int step = 0; step < kHalvings; ++step) {
    const float middle = (low + high) / 2;
    const float next = total(middle);
    if (next > middle) {
      low = std::min(next, high);
    } else {
      high = std::max(next, low);
    }
  }
  return total(low);
}

float LinkClasses::lost_on_statics(float relayed_to, float weight) const {
  float sent = 0;
  for (const Term& term : terms_) sent += term.displaced(relayed_to * without_own(weight)) * term.on_statics;
  return std::max(sent - statics_, 0.0F);
}

// Each group is overloaded by half as much as the one before.
LinkClasses::Overload LinkClasses::overload(const Inflow& inflow) const {
  const auto others = static_cast<float>(tors_ - 1);
  const float scale = without_own(inflow.weight) * crowding(inflow.from_relays);
  Overload groups{};
  float all_links = 0;
  for (const Term& term : terms_) {
    if (term.capacity == 0) continue;
    for (const Links& links : inflow.links[term.wide]) {
      const float over = (term.weight * scale * links.load) - term.capacity;
      if (over <= term.capacity * kRounding) continue;
      const int halvings = std::clamp(-std::ilogb(over / rotors_), 0, static_cast<int>(groups.size()) - 1);
      RelayQueues::Overloaded& group = groups[static_cast<std::size_t>(halvings)];
      const float share = term.share * links.share * inflow.from_relays;
      group.links += share * others;
      group.over += share * over;
      all_links += share * others;
    }
  }
  // Less than half a link is only the chance that two rare things meet at one relay.
  return all_links < 0.5F ? Overload() : groups;
}

}  // namespace heliostat
