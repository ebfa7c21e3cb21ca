#include "drivers/linux/steering.h"

#include <charconv>

namespace heliostat {
namespace {

constexpr std::uint32_t kFlowBuckets = 64;
static_assert(kFlowBuckets >= kMaxDemandAwareSpines);
constexpr std::string_view kCounterPrefix = "to_";

std::string nft_map(std::string_view name, std::string_view declaration, const std::string& elements = "") {
  return fmt::format("map {} {{ {}; {} }}\n", name, declaration,
                     elements.empty() ? "" : "elements = { " + elements + "}");
}

// The maps from an address to its ToR and to that ToR's counter. `family` is "ip" or "ip6".
std::string address_maps(const RealTors& tors, TorId self, const std::string& family) {
  const bool six = family == "ip6";
  std::string numbers;
  std::string counters;
  for (const TorId tor : tors.ids()) {
    for (const std::string& prefix : tors[tor].prefixes) {
      if (tor == self || prefix.contains(':') != six) continue;
      numbers += fmt::format("{} : {}, ", prefix, tor);
      counters += fmt::format("{} : \"{}{}\", ", prefix, kCounterPrefix, tor);
    }
  }
  const std::string type = six ? "type ipv6_addr" : "type ipv4_addr";
  return nft_map(family + "_tors", type + " : mark; flags interval", numbers) +
         nft_map(family + "_counters", type + " : counter; flags interval", counters);
}

// The packet's mark carries each lookup's result to the next, and a lookup that fails ends the rule.
//
// A circuit runs one way, so no neighbour can be resolved over it. Frames go to the broadcast address, and
// the receiver takes them as its own.
std::string steering_rules(const RealTors& tors, TorId self) {
  std::string text;
  for (const TorId tor : tors.ids()) text += fmt::format("counter {}{} {{}}\n", kCounterPrefix, tor);
  std::string interfaces;
  for (std::size_t uplink = 0; const std::string& name : tors[self].circuit_interfaces) {
    interfaces += fmt::format("{} : \"{}\", ", uplink, name);
    text += fmt::format(
        "chain receive_{} {{ type filter hook ingress device \"{}\" priority 0; meta pkttype set host; }}\n",
        uplink++, name);
  }
  text += nft_map("circuits", fmt::format("typeof meta mark . symhash mod {} : meta mark", kFlowBuckets)) +
          nft_map("lease_of", "type mark : mark") + nft_map("leases", "type mark : mark; flags timeout") +
          nft_map("uplinks", "type mark : iface_index", interfaces);
  std::string rules;
  for (const std::string family : {"ip", "ip6"}) {
    text += address_maps(tors, self, family);
    rules += fmt::format(
        "counter name {0} daddr map @{0}_counters\n"
        "meta mark set {0} daddr map @{0}_tors "
        "meta mark set meta mark . symhash mod {1} map @circuits "
        "meta mark set meta mark map @lease_of "
        "meta mark set meta mark map @leases "
        "@ll,0,48 set 0xffffffffffff fwd to meta mark map @uplinks\n",
        family, kFlowBuckets);
  }
  for (std::size_t index = 0; const std::string& name : tors[self].static_interfaces)
    text += fmt::format("chain send_{} {{ type filter hook egress device \"{}\" priority 0;\n{}}}\n", index++,
                        name, rules);
  return text;
}

}  // namespace

Result<Steering> Steering::create(const RealTors& tors, TorId self) {
  return Steering(
      HELIO_TRY(NftTable::create(fmt::format("heliostat_tor{}", self), steering_rules(tors, self))));
}

Result<> Steering::steer(TorId dst, std::span<const std::uint32_t> uplinks) {
  std::vector<std::uint32_t>& before = steered_[dst];
  for (std::uint32_t bucket = 0; bucket < kFlowBuckets; ++bucket) {
    if (!before.empty()) table_.remove("circuits", {{dst.value, bucket}});
    if (!uplinks.empty()) table_.add("circuits", {{dst.value, bucket}, uplinks[bucket % uplinks.size()]});
  }
  before.assign(uplinks.begin(), uplinks.end());
  return table_.commit();
}

Result<> Steering::add_lease(std::uint32_t uplink, Duration timeout) {
  table_.add("leases", {{++last_lease_}, uplink, timeout});
  return table_.commit();
}

Result<> Steering::use_last_lease(std::uint32_t uplink) {
  if (!lease_of_.insert_or_assign(uplink, last_lease_).second) table_.remove("lease_of", {{uplink}});
  table_.add("lease_of", {{uplink}, last_lease_});
  return table_.commit();
}

Result<> Steering::read_counters(IdVector<TorId, ByteCounter>& sent) {
  return table_.read_counters([&](std::string_view name, ByteCounter bytes) {
    std::size_t tor = sent.size();
    if (name.starts_with(kCounterPrefix))
      std::from_chars(name.begin() + kCounterPrefix.size(), name.end(), tor);
    if (tor < sent.size()) sent[TorId(tor)] = bytes;
  });
}

}  // namespace heliostat
