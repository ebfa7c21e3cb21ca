#include "drivers/linux/steering_rules.h"

#include <linux/if_ether.h>
#include <net/if_arp.h>
#include <netpacket/packet.h>

#include <bit>

#include "drivers/linux/neighbours.h"
#include "drivers/linux/nft_steps.h"

namespace heliostat {
namespace {

constexpr std::size_t kRecentEntriesPerTor = 64;  // Those that have expired count until they are collected.
constexpr std::int64_t kLeastBurst = 16;  // nft saves neither 0 nor 5, and cannot load a limit without one.
// Pairs of addresses in a second. The transit of any more counts as the ToR's own demand, but is never lent.
constexpr std::size_t kMostTransitPairs = 1 << 18;
constexpr std::uint64_t kAnyDate = ~std::uint64_t{0};
constexpr std::uint64_t kAnyTimeInSlot = kLeaseSlot.count() - 1;

// The registers of a rule. A circuit's key is the first three, and a lease's key the first two.
constexpr std::uint32_t kDateRegister = NFT_REG32_00;
constexpr std::uint32_t kNumberRegister = NFT_REG32_02;
constexpr std::uint32_t kBucketRegister = NFT_REG32_03;
constexpr std::uint32_t kAddressRegister = NFT_REG32_04;
constexpr std::uint32_t kUplinkRegister = NFT_REG32_09;

struct IpFamily {
  [[nodiscard]] std::string named(std::string_view thing) const { return fmt::format("{}_{}", word, thing); }
  [[nodiscard]] bool has(std::string_view address) const { return address.contains(':') == six; }

  bool six;
  std::string_view word;  // These three are nft's.
  std::string_view address_type;
  std::string_view hop_limit;
  std::uint16_t protocol;
};
constexpr std::array kIpFamilies{IpFamily{false, "ip", "ipv4_addr", "ttl", ETH_P_IP},
                                 IpFamily{true, "ip6", "ipv6_addr", "hoplimit", ETH_P_IPV6}};

std::string steering_table(TorId self) { return fmt::format("{}{}", kSteeringTablePrefix, self); }
std::string uplink_chain(std::size_t uplink) { return fmt::format("uplink_{}", uplink); }

std::array<std::uint32_t, 2> date_words(std::uint64_t date) {
  return std::bit_cast<std::array<std::uint32_t, 2>>(date);
}

std::string elements_clause(const std::string& list) {
  return list.empty() ? "" : "elements = { " + list + "}";
}

// A pair, as look_up_key() needs. Its bytes are written as addresses, since nft 1.0 lists a pair of numbers
// with their bytes reversed, and a saved copy would then clash with the table.
std::string tor_value(TorId tor) {
  return fmt::format("0.0.0.0 . {}",
                     fmt::join(std::bit_cast<std::array<std::uint8_t, 4>>(std::uint32_t{tor.value}), "."));
}

std::string address_sets(const RealTors& tors, TorId self, const IpFamily& family) {
  std::string others;
  std::string own;
  std::string cluster;
  for (const TorId tor : tors.ids()) {
    for (const std::string& prefix : tors[tor].prefixes) {
      if (family.has(prefix) && tor == self) own += prefix + ", ";
      if (family.has(prefix) && tor != self) others += fmt::format("{} : {}, ", prefix, tor_value(tor));
    }
  }
  for (const auto& [host, port] : tors[self].cluster_endpoints) {
    if (!host.empty() && family.has(host)) cluster += fmt::format("{} . {}, ", host, port);
  }
  return fmt::format(R"(
map {ip}_tors {{ type {address} : ipv4_addr . ipv4_addr; flags interval; {others} }}
set {ip}_own {{ type {address}; flags interval; {own} }}
set {ip}_cluster {{ type {address} . inet_service; {cluster} }}
set {ip}_passing {{ type {address} . {address}; size {pairs}; flags dynamic, timeout; timeout 1s; }}
set {ip}_relayed {{ type {address} . {address}; size {pairs}; flags dynamic, timeout; timeout 1s; }}
set {ip}_diverted {{ type {address}; size {pairs}; flags dynamic, timeout; timeout 1s; }}
set {ip}_servers {{ typeof {ip} saddr . {ip} {hops}; size {pairs}; flags dynamic, timeout; timeout 2s; }}
)",
                     fmt::arg("hops", family.hop_limit), fmt::arg("ip", family.word),
                     fmt::arg("address", family.address_type), fmt::arg("others", elements_clause(others)),
                     fmt::arg("own", elements_clause(own)), fmt::arg("cluster", elements_clause(cluster)),
                     fmt::arg("pairs", kMostTransitPairs));
}

// The rack's servers may enter by a static interface, as a packet does that comes back from a relay. That one
// is of a flow that has just left by a circuit, and has a slightly lower hop limit than its server gives.
// Rules cannot compare two limits, so flows are noted by which of the usual first limits theirs lies below.
//
// A packet that cannot be noted, as when a set is full, counts as a return. A return that passes for a
// server's packet has a yet lower limit the next time, so no loop lasts.
std::string return_rules(const IpFamily& family) {
  std::string sets;
  std::string leaving;
  std::string entering;
  const std::string flow = fmt::format("{0} saddr . {0} daddr . @th,0,32", family.word);
  const std::string limit = fmt::format("{} {}", family.word, family.hop_limit);
  const std::string note =
      fmt::format("update @{0}_servers {{ {0} saddr . {1} }} accept", family.word, limit);
  for (const auto& [least, most] : {std::pair{0, 64}, {65, 128}, {129, 255}}) {
    const std::string set = family.named(fmt::format("flows_{}", most));
    const std::string within = fmt::format("{} {}-{}", limit, least, most);
    sets += fmt::format("set {} {{ typeof {}; size {}; flags dynamic, timeout; timeout 1s; }}\n", set, flow,
                        kMostTransitPairs);
    leaving += fmt::format("{} update @{} {{ {} }}\n", within, set, flow);
    entering += fmt::format("{0} {1} != @{2} update @{2} {{ {1} }} {3}\n", within, flow, set, note);
  }
  return fmt::format(R"({sets}
chain {ip}_returned {{ }}
chain {ip}_leave {{
  {ip} saddr != @{ip}_own return
  update @{ip}_diverted {{ {ip} saddr }}
  {leaving}
}}
chain {ip}_own_entry {{
  {ip} saddr != @{ip}_diverted {note}
  {ip} saddr . {limit} @{ip}_servers {note}
  {entering}
  goto {ip}_returned
}}
)",
                     fmt::arg("ip", family.word), fmt::arg("sets", sets), fmt::arg("leaving", leaving),
                     fmt::arg("entering", entering), fmt::arg("note", note), fmt::arg("limit", limit));
}

// An egress hook cannot see where a packet came in. So the addresses of what other racks send through this
// one are noted as it enters, by a static interface or by a circuit.
//
// Only a packet from the rack's own networks takes a relay, since only such a one is recognised if it comes
// back. It takes none if it can hardly spare the hop, or if its limit of 255 is to prove that it had none.
std::string family_chains(const IpFamily& family) {
  return fmt::format(R"(
chain {ip}_divert {{ }}
chain {ip}_count {{ }}
chain {ip}_borrow {{
  {ip} saddr != @{ip}_own goto {ip}_divert
  {ip} {hops} != 8-254 goto {ip}_divert
}}
chain {ip}_send {{
  {ip} saddr . tcp sport @{ip}_cluster accept
  {ip} daddr . tcp dport @{ip}_cluster accept
  {ip} saddr . {ip} daddr @{ip}_relayed goto {ip}_divert
  {ip} saddr . {ip} daddr != @{ip}_passing goto {ip}_count
}}
chain {ip}_meter {{
  {ip} saddr . tcp sport @{ip}_cluster accept
  {ip} daddr . tcp dport @{ip}_cluster accept
  {ip} saddr . {ip} daddr @{ip}_relayed accept
  {ip} saddr . {ip} daddr @{ip}_passing accept
}}
chain {ip}_enter {{
  {ip} daddr @{ip}_own accept
  {ip} saddr @{ip}_own goto {ip}_own_entry
  update @{ip}_passing {{ {ip} saddr . {ip} daddr }}
}}
chain {ip}_receive {{ {ip} daddr != @{ip}_own update @{ip}_relayed {{ {ip} saddr . {ip} daddr }}; }}
)",
                     fmt::arg("ip", family.word), fmt::arg("hops", family.hop_limit));
}

// A circuit runs one way, so no neighbour can be resolved over it. Frames go to the broadcast address, and
// the receiver takes them as its own. The multicast of an interface with IPv6 on would enter dark links.
// A VLAN tag would cross the circuit too, and the receiver would discard its frame. A switch would flood a
// frame for a stand-in's address.
std::string hooks(const TorLinks& links, bool relay) {
  std::string text;
  const auto hook = [&](std::string_view job, const std::vector<std::string>& names, std::string_view kind,
                        int priority, std::string_view body) {
    for (std::size_t index = 0; index < names.size(); ++index) {
      text += fmt::format("chain {}_{} {{ type filter hook {} device \"{}\" priority {};\n{}}}\n", job, index,
                          kind, names[index], priority, body);
    }
  };
  const auto by_family = [](std::string_view job) {
    return fmt::format("meta protocol ip jump ip_{0}\nmeta protocol ip6 jump ip6_{0}\n", job);
  };
  const TorLinks::Hooks& at = links.hooks();
  hook("receive", at.circuits, "ingress", 0, "meta pkttype set host\n" + by_family("receive"));
  hook("hush", at.circuits, "egress", 0, "ip6 daddr ff00::/8 drop\n" + (relay ? by_family("leave") : ""));
  hook("enter", at.entrances, "ingress", kLastPriority,
       by_family("enter") +
           fmt::format("arp operation reply update @{} {{ arp saddr ip counter }}\n", kAnsweredSet));
  const std::string exempt = fmt::format(
      "meta oiftype ether @ll,96,16 {{ {}, {} }} accept\n"
      "tcp sport @cluster_ports accept\ntcp dport @cluster_ports accept\n",
      ETH_P_8021Q, ETH_P_8021AD);
  hook("send", at.exits, "egress", kLastPriority,
       exempt + by_family("send") +
           fmt::format("meta oiftype ether @ll,0,48 0x{:02x} drop\n", fmt::join(kStandInAddress, "")));
  hook("meter", at.guarded_exits, "egress", kLastPriority, exempt + by_family("meter"));
  return text;
}

std::string fixed_rules(const RealTors& tors, TorId self, const TorLinks& links, CounterRule counting) {
  std::string text;
  std::string uplinks;
  for (std::size_t uplink = 0; uplink < tors[self].circuit_interfaces.size(); ++uplink) {
    text += fmt::format("chain {} {{ }}\n", uplink_chain(uplink));
    uplinks += fmt::format("{} : jump {}, ", uplink, uplink_chain(uplink));
  }
  std::string ports;
  for (const auto& [host, port] : tors[self].cluster_endpoints) {
    if (host.empty()) ports += fmt::format("{}, ", port);
  }
  text += fmt::format(
      R"(
map {circuits} {{ typeof meta time . meta mark . meta mark : meta mark . meta mark; }}
set {leases} {{ typeof meta time . meta mark; flags timeout; }}
set {counters} {{ type mark; size {entries}; flags dynamic, timeout; timeout {life}ms; gc-interval 100ms; }}
set recent {{ type mark; size {entries}; flags dynamic, timeout; timeout {life}ms; gc-interval 100ms; }}
set {returned} {{ type mark; size {entries}; flags dynamic, timeout; timeout 1s; }}
set {answered} {{ type ipv4_addr; size 65535; flags dynamic, timeout; timeout 500ms; }}
map uplinks {{ type mark : verdict; {uplinks} }}
set cluster_ports {{ type inet_service; {ports} }}
)",
      fmt::arg("circuits", kCircuitsMap), fmt::arg("leases", kLeasesSet), fmt::arg("counters", kCountersSet),
      fmt::arg("returned", kReturnedSet), fmt::arg("answered", kAnsweredSet),
      fmt::arg("entries", kRecentEntriesPerTor * tors.size()), fmt::arg("life", counting.life / 1ms),
      fmt::arg("uplinks", elements_clause(uplinks)), fmt::arg("ports", elements_clause(ports)));
  for (const IpFamily& family : kIpFamilies)
    text += address_sets(tors, self, family) + return_rules(family) + family_chains(family);
  return text + hooks(links, tors[self].relay);
}

// Into kNumberRegister. The rule ends unless the packet is for another rack.
void load_destination_tor(NftMessage& rule, const IpFamily& family) {
  put_step(rule, "payload",
           {{NFTA_PAYLOAD_DREG, kAddressRegister},
            {NFTA_PAYLOAD_BASE, NFT_PAYLOAD_NETWORK_HEADER},
            {NFTA_PAYLOAD_OFFSET, family.six ? 24 : 16},
            {NFTA_PAYLOAD_LEN, family.six ? 16 : 4}});
  look_up_key(rule, kAddressRegister, family.named("tors").c_str(), kNumberRegister);
}

// nft cannot write a fraction of a second.
void load_date(NftMessage& rule, std::uint64_t set_bits) {
  load_meta(rule, NFT_META_TIME_NS, kDateRegister, ~set_bits, set_bits);
}

// Calls the chain of the uplink, if any, that has the packet's bucket of flows to its ToR.
void choose_uplink(NftMessage& rule, std::uint32_t first, std::uint32_t buckets) {
  load_date(rule, kAnyDate);
  put_step(rule, "hash",
           {{NFTA_HASH_TYPE, NFT_HASH_SYM},
            {NFTA_HASH_MODULUS, buckets},
            {NFTA_HASH_OFFSET, first},
            {NFTA_HASH_DREG, kBucketRegister}});
  look_up_key(rule, kDateRegister, kCircuitsMap, kUplinkRegister);
  look_up(rule, kUplinkRegister, "uplinks", NFT_REG_VERDICT);
}

// Each of these rules finds the packet's ToR for itself. Only the packet could carry that from one rule to
// the next, and its mark belongs to the host.
void add_rules_by_tor(NftTable& table, const IpFamily& family, bool relay, CounterRule counting) {
  const auto add = [&](std::string_view chain, const auto& put_rest) {
    table.add_rule(family.named(chain).c_str(), [&](NftMessage& rule) {
      load_destination_tor(rule, family);
      put_rest(rule);
    });
  };
  const std::string next = family.named(relay ? "borrow" : "divert");
  add("count", [&](NftMessage& rule) {
    const std::int64_t least = std::clamp<std::int64_t>(counting.least.value, kLeastBurst, UINT32_MAX);
    require_more_than(rule, static_cast<std::uint32_t>(least), kNumberRegister, "recent");
    count_in(rule, kNumberRegister, kCountersSet);
    put_verdict(rule, NFT_GOTO, next.c_str());
  });
  // Looking a destination up among the counters counts the packet, but does not keep the counter alive.
  add("count", [&](NftMessage& rule) {
    require_member(rule, kNumberRegister, kCountersSet);
    put_verdict(rule, NFT_GOTO, next.c_str());
  });
  add("count", [&](NftMessage& rule) {
    load_number(rule, kNumberRegister, kAllTors.value);
    count_in(rule, kNumberRegister, kCountersSet);
    put_verdict(rule, NFT_GOTO, next.c_str());
  });
  // What may take no circuit is counted with no destination, so that it earns none.
  add("meter", [](NftMessage& rule) {
    load_number(rule, kNumberRegister, kAllTors.value);
    count_in(rule, kNumberRegister, kCountersSet);
  });
  add("divert", [](NftMessage& rule) { choose_uplink(rule, kAllFlows, 1); });
  add("divert", [](NftMessage& rule) { choose_uplink(rule, 0, kFlowBuckets); });
  add("divert", [&](NftMessage& rule) {
    choose_uplink(rule, kFirstRefusedBucket + (family.six ? kFlowBuckets : 0), kFlowBuckets);
  });
  if (!relay) return;
  add("returned", [](NftMessage& rule) { count_in(rule, kNumberRegister, kReturnedSet); });
  add("borrow", [](NftMessage& rule) {
    require_member(rule, kNumberRegister, kReturnedSet, NFT_LOOKUP_F_INV);
    choose_uplink(rule, kFirstLentBucket, kFlowBuckets);
  });
  table.add_rule(family.named("borrow").c_str(),
                 [&](NftMessage& rule) { put_verdict(rule, NFT_GOTO, family.named("divert").c_str()); });
}

void require_framing(NftMessage& rule, bool ethernet) {
  compare_meta(rule, NFT_META_OIFTYPE, ethernet ? NFT_CMP_EQ : NFT_CMP_NEQ, std::uint16_t{ARPHRD_ETHER});
}

void load_bytes(NftMessage& rule, std::uint32_t into, const auto& items) {
  put_step(rule, "immediate", {{NFTA_IMMEDIATE_DREG, into}},
           [&] { rule.put_data(NFTA_IMMEDIATE_DATA, items); });
}

void require_lease(NftMessage& rule, std::uint32_t uplink) {
  load_date(rule, kAnyTimeInSlot);
  load_number(rule, kNumberRegister, uplink);
  require_member(rule, kDateRegister, kLeasesSet);
}

// `meta oiftype ether LEASED @ll,0,48 set 0xffffffffffff fwd to INTERFACE`.
void put_forwarding_rule(NftMessage& rule, std::uint32_t uplink, unsigned interface) {
  require_framing(rule, true);
  require_lease(rule, uplink);
  constexpr std::array<std::uint8_t, 6> kBroadcast{0xff, 0xff, 0xff, 0xff, 0xff, 0xff};
  load_bytes(rule, NFT_REG_1, kBroadcast);
  put_step(rule, "payload",
           {{NFTA_PAYLOAD_SREG, NFT_REG_1},
            {NFTA_PAYLOAD_BASE, NFT_PAYLOAD_LL_HEADER},
            {NFTA_PAYLOAD_OFFSET, 0},
            {NFTA_PAYLOAD_LEN, kBroadcast.size()}});
  load_bytes(rule, NFT_REG_1, std::array{interface});
  put_step(rule, "fwd", {{NFTA_FWD_SREG_DEV, NFT_REG_1}});
}

// A tunnel's packet has no Ethernet header. The kernel adds one when it forwards to a neighbour, and the
// group of all hosts is a neighbour that needs no resolving. That takes one from the hop limit. So a packet
// stays in the tunnel if it would then die at the receiver, or if its limit of 255 is to prove that it was
// not routed.
void put_tunnel_rule(NftMessage& rule, std::uint32_t uplink, unsigned interface, const IpFamily& family) {
  constexpr std::array<std::uint8_t, 4> kAllHosts{224, 0, 0, 1};
  constexpr std::array<std::uint8_t, 16> kAllNodes{0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  // These are NFPROTO_IPV4 and NFPROTO_IPV6, whose header clashes with the C library's.
  constexpr std::uint32_t kIpv4 = 2;
  constexpr std::uint32_t kIpv6 = 10;
  require_framing(rule, false);
  compare_meta(rule, NFT_META_PROTOCOL, NFT_CMP_EQ, htobe16(family.protocol));
  put_step(rule, "payload",
           {{NFTA_PAYLOAD_DREG, NFT_REG_1},
            {NFTA_PAYLOAD_BASE, NFT_PAYLOAD_NETWORK_HEADER},
            {NFTA_PAYLOAD_OFFSET, family.six ? 7 : 8},
            {NFTA_PAYLOAD_LEN, 1}});
  put_step(rule, "range", {{NFTA_RANGE_SREG, NFT_REG_1}, {NFTA_RANGE_OP, NFT_RANGE_EQ}}, [&] {
    rule.put_data(NFTA_RANGE_FROM_DATA, std::array<std::uint8_t, 1>{3});
    rule.put_data(NFTA_RANGE_TO_DATA, std::array<std::uint8_t, 1>{254});
  });
  require_lease(rule, uplink);
  load_bytes(rule, NFT_REG_1, std::array{interface});
  load_bytes(rule, NFT_REG_2, family.six ? std::span<const std::uint8_t>(kAllNodes) : kAllHosts);
  put_step(rule, "fwd",
           {{NFTA_FWD_SREG_DEV, NFT_REG_1},
            {NFTA_FWD_SREG_ADDR, NFT_REG_2},
            {NFTA_FWD_NFPROTO, family.six ? kIpv6 : kIpv4}});
}

}  // namespace

NftTable::Element circuit_element(TorId dst, std::uint32_t bucket, std::uint32_t uplink) {
  const auto date = date_words(kAnyDate);
  return {{date[0], date[1], dst.value, bucket}, {0, uplink}};
}

NftTable::Element lease_element(std::int64_t slot, std::uint32_t uplink, Duration timeout) {
  const auto date = date_words(static_cast<std::uint64_t>((slot * kLeaseSlot).count()) | kAnyTimeInSlot);
  return {{date[0], date[1], uplink}, {}, timeout};
}

// Each limit is a rule such as `meta length > 1514 return`. A packet that has yet to be cut into segments
// counts with its whole length, since nftables cannot see theirs.
void limit_uplink(NftTable& table, const RealTor& tor, const TorLinks& links, std::uint32_t uplink,
                  Intake limit) {
  const std::string chain = uplink_chain(uplink);
  table.remove_rules(chain.c_str());
  const unsigned interface = links.uplink(uplink).index;
  if (interface == 0) return;
  const auto refuse = [&](nft_meta_keys key, nft_cmp_ops test, auto value, bool in_tunnels_only = false) {
    table.add_rule(chain.c_str(), [&](NftMessage& rule) {
      if (in_tunnels_only) require_framing(rule, false);
      compare_meta(rule, key, test, value);
      put_verdict(rule, NFT_RETURN);
    });
  };
  if (!limit.ipv4) refuse(NFT_META_PROTOCOL, NFT_CMP_EQ, htobe16(ETH_P_IP));
  if (!limit.ipv6) refuse(NFT_META_PROTOCOL, NFT_CMP_EQ, htobe16(ETH_P_IPV6));
  if (limit.mtu != Intake::kAnySize) {
    refuse(NFT_META_LEN, NFT_CMP_GT, htobe32(limit.mtu + ETH_HLEN));
    refuse(NFT_META_LEN, NFT_CMP_GT, htobe32(limit.mtu), true);
  }
  table.add_rule(chain.c_str(), [&](NftMessage& rule) { put_forwarding_rule(rule, uplink, interface); });
  if (!tor.bypass_tunnels) return;
  for (const IpFamily& family : kIpFamilies)
    table.add_rule(chain.c_str(),
                   [&](NftMessage& rule) { put_tunnel_rule(rule, uplink, interface, family); });
}

Result<> load_receiving_rules(TorId self, const TorLinks& links) {
  NftTable table = HELIO_TRY(NftTable::extend(steering_table(self)));
  for (const std::string& interface : links.hooks().circuits) {
    const std::string chain = "meanwhile_" + interface;
    table.add_ingress_chain(chain.c_str(), interface.c_str());
    table.remove_rules(chain.c_str());
    table.add_rule(chain.c_str(), [](NftMessage& rule) {
      load_bytes(rule, NFT_REG_1, std::array<std::uint8_t, 1>{PACKET_HOST});
      put_step(rule, "meta", {{NFTA_META_KEY, NFT_META_PKTTYPE}, {NFTA_META_SREG, NFT_REG_1}});
    });
  }
  return table.commit();
}

Result<NftTable> load_steering_rules(const RealTors& tors, TorId self, const TorLinks& links,
                                     CounterRule counting) {
  NftTable table =
      HELIO_TRY(NftTable::create(steering_table(self), fixed_rules(tors, self, links, counting)));
  std::vector<std::string> lasting{kCircuitsMap, "uplinks", "cluster_ports"};
  for (const IpFamily& family : kIpFamilies)
    lasting.insert(lasting.end(), {family.named("tors"), family.named("own"), family.named("cluster")});
  HELIO_TRY(table.watch(std::move(lasting)));
  for (const IpFamily& family : kIpFamilies) add_rules_by_tor(table, family, tors[self].relay, counting);
  HELIO_TRY(table.commit());
  return table;
}

}  // namespace heliostat
