#include "emulation/link_model/link_classes.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr float kFewLinks = 0.002F;   // So small a share of another width is within the solver's tolerance.
constexpr std::size_t kOwnSteps = 6;  // Classes are so many to a ToR's rotors, by each measure.
constexpr std::size_t kRelayedSteps = 8;
constexpr std::size_t kOwnBins = kOwnSteps + 2;
constexpr std::size_t kRelayedBins = (2 * kRelayedSteps) + 1;

// What a ToR has on its working rotors, in the mean over a few ToRs.
struct SlotCounts {
  float slots = 0;
  float peers = 0;
};

SlotCounts count_slots(const Topology& topology, const Outages& outages) {
  const std::size_t samples = topology.rotors_generated() ? 1 : std::min<std::size_t>(topology.tors(), 16);
  SlotCounts counts;
  for (std::size_t sample = 0; sample < samples; ++sample) {
    IdVector<TorId, bool> reached(topology.tors());
    for (const SpineId spine : topology.rotor_spines()) {
      for (std::size_t slot = 0; slot < topology.rotor_slots() && !outages.down(spine); ++slot) {
        const TorId dst = topology.rotor_dst(spine, slot, TorId(sample * topology.tors() / samples));
        if (dst == kNoTor) continue;
        ++counts.slots;
        reached[dst] = true;
      }
    }
    counts.peers += static_cast<float>(std::ranges::count(reached, true));
  }
  return {counts.slots / static_cast<float>(samples), counts.peers / static_cast<float>(samples)};
}

}  // namespace

void LinkClasses::Tors::reset(std::size_t places) {
  for (auto* each : {&count, &own, &spread, &sent, &relayed_to, &transit, &direct, &pool})
    each->assign(places, 0);
  for (auto* each : {&served, &weight}) each->assign(places, 1);
}

LinkClasses::LinkClasses(const Fabric& fabric, const Topology& topology, const Outages& outages)
    : tors_(static_cast<std::int64_t>(fabric.tors)),
      working_tors_(static_cast<float>(tors_ - std::ranges::count(outages.tors, true))) {
  const auto others = static_cast<float>(tors_ - 1);
  const float slot = in_mbps(fabric.rotor_link()) / static_cast<float>(topology.rotor_slots());
  const auto [slots, peers] = count_slots(topology, outages);
  rotors_ = slot * slots;
  for (const SpineId spine : topology.static_spines())
    statics_ += outages.down(spine) ? 0 : in_mbps(fabric.link);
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

std::size_t LinkClasses::share_links(Tors& tors) {
  classify(tors);
  balance();
  const std::size_t places = tors.count.size();
  for (auto* each : {&tors.weight, &tors.transit, &tors.direct}) std::ranges::fill(*each, 0.0F);
  float* __restrict const weight = tors.weight.data();
  float* __restrict const transit = tors.transit.data();
  float* __restrict const direct = tors.direct.data();
  for (const Term term : terms_) {
    for (std::size_t place = 0; term.pull > 0 && place < places; ++place)
      weight[place] += term.pull * term.room(tors.relayed_to[place]);
  }
  const float all = sum_of(places, [&](std::size_t place) { return tors.count[place] * weight[place]; });
  for (float& each : tors.weight) each = all > 0 ? each * static_cast<float>(tors_) / all : 1;
  for (const Term term : terms_) {
    for (std::size_t place = 0; place < places; ++place) {
      const float relayed = std::min(term.relayed_to * weight[place], term.capacity);
      transit[place] += term.share * relayed;
      direct[place] += term.share * std::min(tors.own[place], term.capacity - relayed);
    }
  }
  // Senders do not know that their links to a ToR that is down lead nowhere.
  const auto all_tors = static_cast<float>(tors_);
  const float down = 1 - (working_tors_ / all_tors);
  for (std::size_t place = 0; place < places; ++place) {
    // It relays neither what it sends nor what it is sent.
    const float own_part = std::min(tors.sent[place] * weight[place], rotors_) +
                           std::min(tors.relayed_to[place] * weight[place], rotors_);
    const float others =
        (transit[place] * all_tors) - (tors.count[place] == 1 ? own_part : 2 * transit[place]);
    transit[place] = std::clamp(others / (all_tors - 2), 0.0F, rotors_);
    const float room = std::max((rotors_ * (1 - down)) - transit[place], 0.0F);
    direct[place] = std::min(direct[place], room);
    tors.pool[place] = room - direct[place];
    direct[place] += down * std::min(tors.own[place], rotors_);
  }
  return (places * (4 + terms_.size())) + (terms_.size() * terms_.size() * 16);
}

void LinkClasses::classify(const Tors& tors) {
  std::array<Class, kOwnBins * kRelayedBins> bins{};
  const float scale = rotors_ > 0 ? 1 / rotors_ : 0;
  const auto bin_of = [&](float rate, std::size_t steps, std::size_t count) {
    return static_cast<std::size_t>(
        std::min((rate * scale * static_cast<float>(steps)) + 0.5F, static_cast<float>(count - 1)));
  };
  for (std::size_t place = 0; place < tors.count.size(); ++place) {
    const float count = tors.count[place];
    Class& bin = bins[(bin_of(tors.own[place], kOwnSteps, kOwnBins) * kRelayedBins) +
                      bin_of(tors.relayed_to[place], kRelayedSteps, kRelayedBins)];
    bin.count += count;
    bin.own += count * tors.own[place];
    bin.spread += count * tors.spread[place];
    bin.served += count * tors.spread[place] * tors.served[place];
    bin.sent += count * tors.sent[place];
    bin.relayed_to += count * tors.relayed_to[place];
    bin.weight += count * tors.weight[place];
  }
  classes_.clear();
  for (Class& bin : bins) {
    if (bin.count <= 0) continue;
    bin.served = bin.spread > 0 ? bin.served / bin.spread : 1;
    for (float* sum : {&bin.own, &bin.spread, &bin.relayed_to, &bin.weight}) *sum /= bin.count;
    classes_.push_back(bin);
  }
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
      all += classes_[index].count * (outcome[index] = weight_of(classes_[index].relayed_to));
    for (float& weight : outcome) weight = all > 0 ? weight * static_cast<float>(tors_) / all : 1;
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
    for (const Width& width : widths_) {
      if (width.share == 0) continue;
      terms_.push_back({width.share * tors.count / static_cast<float>(tors_), width.capacity, tors.own,
                        tors.spread, tors.served, tors.relayed_to / linked, weights[index] / linked, 0,
                        &width == &widths_[1]});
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
        pools[term.wide] += widths_[term.wide].share * to.count * term.room(to.relayed_to);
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

std::size_t LinkClasses::add_displaced(std::span<float> relayed_to, std::span<const float> weights) const {
  std::size_t work = 0;
  for (std::size_t place = 0; place < relayed_to.size(); ++place) {
    if (relayed_to[place] <= never_displaces_) continue;
    relayed_to[place] = with_displaced(relayed_to[place], weights[place]);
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
  Overload groups{};
  float all_links = 0;
  for (const Term& term : terms_) {
    if (term.capacity == 0) continue;
    for (const Links& links : inflow.links[term.wide]) {
      const float over = (term.weight * without_own(inflow.weight) * links.load) - term.capacity;
      if (over <= term.capacity * kRounding) continue;
      const int halvings = std::clamp(-std::ilogb(over / rotors_), 0, static_cast<int>(groups.size()) - 1);
      RelayQueues::Overloaded& group = groups[static_cast<std::size_t>(halvings)];
      group.links += term.share * links.share * others;
      group.over += term.share * links.share * over;
      all_links += term.share * links.share * others;
    }
  }
  // Less than half a link is only the chance that two rare things meet at one relay.
  return all_links < 0.5F ? Overload() : groups;
}

}  // namespace heliostat
