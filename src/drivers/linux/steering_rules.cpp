#include "drivers/linux/steering_rules.h"

#include <linux/if_ether.h>
#include <net/if_arp.h>

#include <bit>

#include "drivers/linux/nft_message.h"

namespace heliostat {
namespace {

constexpr std::size_t kRecentEntriesPerTor = 64;  // Those that have expired count until they are collected.
constexpr std::int64_t kLeastBurst = 16;  // nft saves neither 0 nor 5, and cannot load a limit without one.
constexpr std::uint32_t kTransitMark = 0x4865'6c69;
constexpr std::uint64_t kAnyDate = ~std::uint64_t{0};
constexpr std::uint64_t kAnyTimeInSlot = kLeaseSlot.count() - 1;

std::array<std::uint32_t, 2> date_words(std::uint64_t date) {
  return std::bit_cast<std::array<std::uint32_t, 2>>(date);
}

std::string nft_map(std::string_view name, std::string_view declaration, const std::string& elements) {
  return fmt::format("map {} {{ {}; {} }}\n", name, declaration,
                     elements.empty() ? "" : "elements = { " + elements + "}");
}

// From an address to its ToR. `family` is "ip" or "ip6".
std::string address_map(const RealTors& tors, TorId self, const std::string& family) {
  const bool six = family == "ip6";
  std::string elements;
  for (const TorId tor : tors.ids()) {
    for (const std::string& prefix : tors[tor].prefixes) {
      if (tor != self && prefix.contains(':') == six) elements += fmt::format("{} : {}, ", prefix, tor);
    }
  }
  return nft_map(family + "_tors", fmt::format("type ipv{}_addr : mark; flags interval", six ? 6 : 4),
                 elements);
}

// A limit that hardly refills serves as a quota, which nft could not load again from saved rules. Looking a
// destination up among the counters counts the packet, but does not keep the counter alive.
std::string counting_rules(std::size_t tors, CounterRule counting) {
  return fmt::format(R"(
set {0} {{ type mark; flags dynamic, timeout; timeout {1}ms; gc-interval 100ms; }}
set recent {{ type mark; size {2}; flags dynamic, timeout; timeout {1}ms; gc-interval 100ms; }}
chain count {{
  add @recent {{ meta mark limit rate over 1 bytes/second burst {3} bytes }} \
    update @{0} {{ meta mark counter }} goto borrow
  meta mark @{0} goto borrow
  update @{0} {{ meta mark & 0 | {4} counter }}
  goto borrow
}}
)",
                     kCountersSet, counting.life / 1ms, kRecentEntriesPerTor * tors,
                     std::max(counting.least.value, kLeastBurst), kAllTors.value);
}

// The packet's mark carries each lookup's result to the next, and a lookup that fails ends the rule.
//
// A circuit runs one way, so no neighbour can be resolved over it. Frames go to the broadcast address, and
// the receiver takes them as its own. The multicast of an interface with IPv6 on would enter dark links.
// A VLAN tag would cross the circuit too, and the receiver would discard its frame.
// A packet takes no relay if it can hardly spare the hop, or if its limit of 255 is to prove that it had
// none.
std::string fixed_rules(const RealTors& tors, TorId self, const std::map<std::string, LinkState>& links,
                        CounterRule counting) {
  std::string text = fmt::format(
      "map {} {{ typeof meta time . meta mark . symhash mod {} : meta mark; }}\n"
      "set {} {{ typeof meta time . meta mark; flags timeout; }}\n"
      "chain divert {{ }}\nchain leased {{ }}\n"
      "chain borrow {{ ip ttl != 8-254 goto divert; ip6 hoplimit != 8-254 goto divert; }}\n",
      kCircuitsMap, kFlowBuckets, kLeasesSet);
  text += counting_rules(tors.size(), counting);
  std::string uplinks;
  for (std::size_t uplink = 0; uplink < tors[self].circuit_interfaces.size(); ++uplink) {
    if (const auto link = links.find(tors[self].circuit_interfaces[uplink]); link != links.end())
      uplinks += fmt::format("{} : \"{}\", ", uplink, link->second.name);
  }
  text += nft_map("uplinks", "type mark : iface_index", uplinks);
  std::string rules =
      fmt::format("meta oiftype ether @ll,96,16 {{ {}, {} }} accept\n", ETH_P_8021Q, ETH_P_8021AD);
  std::string receiving = "meta pkttype set host\n";
  for (const std::string family : {"ip", "ip6"}) {
    text += address_map(tors, self, family);
    if (tors[self].relay) {
      receiving +=
          fmt::format("meta mark set {0} daddr map @{0}_tors meta mark set {1}\n", family, kTransitMark);
      rules += fmt::format("meta mark {1} meta mark set {0} daddr map @{0}_tors goto divert\n", family,
                           kTransitMark);
    }
    rules += fmt::format("meta mark set {0} daddr map @{0}_tors goto count\n", family);
  }
  const auto hook = [&](const std::vector<std::string>& names, std::string_view job, std::string_view kind,
                        std::string_view body) {
    for (std::size_t index = 0; index < names.size(); ++index) {
      if (!links.contains(names[index])) continue;
      text += fmt::format("chain {}_{} {{ type filter hook {} device \"{}\" priority 0;\n{}}}\n", job, index,
                          kind, links.at(names[index]).name, body);
    }
  };
  hook(tors[self].circuit_interfaces, "receive", "ingress", receiving);
  hook(tors[self].circuit_interfaces, "hush", "egress", "ip6 daddr ff00::/8 drop\n");
  hook(tors[self].static_interfaces, "send", "egress", rules);
  return text;
}

using Numbers = std::initializer_list<std::pair<std::uint16_t, std::uint32_t>>;

void put_step(
    NftMessage& rule, const char* name, Numbers numbers, const std::function<void()>& put_more = [] {}) {
  rule.nest(NFTA_LIST_ELEM, [&] {
    rule.put_name(NFTA_EXPR_NAME, name);
    rule.nest(NFTA_EXPR_DATA, [&] {
      for (const auto& [type, number] : numbers) rule.put_number(type, number);
      put_more();
    });
  });
}

void load_date_and_mark(NftMessage& rule, std::uint64_t set_bits) {
  put_step(rule, "meta", {{NFTA_META_KEY, NFT_META_TIME_NS}, {NFTA_META_DREG, NFT_REG_1}});
  put_step(rule, "bitwise",
           {{NFTA_BITWISE_SREG, NFT_REG_1}, {NFTA_BITWISE_DREG, NFT_REG_1}, {NFTA_BITWISE_LEN, 8}}, [&] {
             rule.put_data(NFTA_BITWISE_MASK, date_words(~set_bits));
             rule.put_data(NFTA_BITWISE_XOR, date_words(set_bits));
           });
  put_step(rule, "meta", {{NFTA_META_KEY, NFT_META_MARK}, {NFTA_META_DREG, NFT_REG32_02}});
}

void look_up(NftMessage& rule, const char* map) {
  put_step(rule, "lookup", {{NFTA_LOOKUP_SREG, NFT_REG_1}, {NFTA_LOOKUP_DREG, NFT_REG_1}},
           [&] { rule.put_name(NFTA_LOOKUP_SET, map); });
}

void put_verdict(NftMessage& rule, int verdict, const char* chain = nullptr) {
  put_step(rule, "immediate", {{NFTA_IMMEDIATE_DREG, NFT_REG_VERDICT}}, [&] {
    rule.nest(NFTA_IMMEDIATE_DATA, [&] {
      rule.nest(NFTA_DATA_VERDICT, [&] {
        rule.put_number(NFTA_VERDICT_CODE, static_cast<std::uint32_t>(verdict));
        if (chain != nullptr) rule.put_name(NFTA_VERDICT_CHAIN, chain);
      });
    });
  });
}

// The kernel compares bytes, so only a number in network order can be found greater.
void compare_meta(NftMessage& rule, nft_meta_keys key, nft_cmp_ops test, auto value) {
  put_step(rule, "meta", {{NFTA_META_KEY, key}, {NFTA_META_DREG, NFT_REG_1}});
  if (test == NFT_CMP_GT) {
    put_step(rule, "byteorder",
             {{NFTA_BYTEORDER_SREG, NFT_REG_1},
              {NFTA_BYTEORDER_DREG, NFT_REG_1},
              {NFTA_BYTEORDER_OP, NFT_BYTEORDER_HTON},
              {NFTA_BYTEORDER_LEN, sizeof(value)},
              {NFTA_BYTEORDER_SIZE, sizeof(value)}});
  }
  put_step(rule, "cmp", {{NFTA_CMP_SREG, NFT_REG_1}, {NFTA_CMP_OP, test}},
           [&] { rule.put_data(NFTA_CMP_DATA, std::array{value}); });
}

// nft cannot write a fraction of a second, so these are the kernel's form of the rules
//
//   meta mark set meta time | kAnyDate . meta mark . BUCKET map @circuits goto leased
//
// where BUCKET is `symhash mod BUCKETS offset FIRST`, and
//
//   meta oiftype ether LEASED @ll,0,48 set 0xffffffffffff fwd to meta mark map @uplinks
//   meta oiftype != ether ip ttl 3-254 LEASED fwd ip to 224.0.0.1 device meta mark map @uplinks
//
// where LEASED is `meta time | kAnyTimeInSlot . meta mark @leases`. The last has a twin for IPv6.
void put_choice_rule(NftMessage& rule, std::uint32_t first, std::uint32_t buckets) {
  load_date_and_mark(rule, kAnyDate);
  put_step(rule, "hash",
           {{NFTA_HASH_TYPE, NFT_HASH_SYM},
            {NFTA_HASH_MODULUS, buckets},
            {NFTA_HASH_OFFSET, first},
            {NFTA_HASH_DREG, NFT_REG32_03}});
  look_up(rule, kCircuitsMap);
  put_step(rule, "meta", {{NFTA_META_KEY, NFT_META_MARK}, {NFTA_META_SREG, NFT_REG_1}});
  put_verdict(rule, NFT_GOTO, "leased");
}

void require_framing(NftMessage& rule, bool ethernet) {
  compare_meta(rule, NFT_META_OIFTYPE, ethernet ? NFT_CMP_EQ : NFT_CMP_NEQ, std::uint16_t{ARPHRD_ETHER});
}

void require_lease(NftMessage& rule) {
  load_date_and_mark(rule, kAnyTimeInSlot);
  put_step(rule, "lookup", {{NFTA_LOOKUP_SREG, NFT_REG_1}},
           [&] { rule.put_name(NFTA_LOOKUP_SET, kLeasesSet); });
}

void load_uplink(NftMessage& rule) {
  put_step(rule, "meta", {{NFTA_META_KEY, NFT_META_MARK}, {NFTA_META_DREG, NFT_REG_1}});
  look_up(rule, "uplinks");
}

void put_forwarding_rule(NftMessage& rule) {
  require_framing(rule, true);
  require_lease(rule);
  constexpr std::array<std::uint8_t, 6> kBroadcast{0xff, 0xff, 0xff, 0xff, 0xff, 0xff};
  put_step(rule, "immediate", {{NFTA_IMMEDIATE_DREG, NFT_REG_1}},
           [&] { rule.put_data(NFTA_IMMEDIATE_DATA, kBroadcast); });
  put_step(rule, "payload",
           {{NFTA_PAYLOAD_SREG, NFT_REG_1},
            {NFTA_PAYLOAD_BASE, NFT_PAYLOAD_LL_HEADER},
            {NFTA_PAYLOAD_OFFSET, 0},
            {NFTA_PAYLOAD_LEN, kBroadcast.size()}});
  load_uplink(rule);
  put_step(rule, "fwd", {{NFTA_FWD_SREG_DEV, NFT_REG_1}});
}

// A tunnel's packet has no Ethernet header. The kernel adds one when it forwards to a neighbour, and the
// group of all hosts is a neighbour that needs no resolving. That takes one from the hop limit. So a packet
// stays in the tunnel if it would then die at the receiver, or if its limit of 255 is to prove that it was
// not routed.
void put_tunnel_rule(NftMessage& rule, bool six) {
  constexpr std::array<std::uint8_t, 4> kAllHosts{224, 0, 0, 1};
  constexpr std::array<std::uint8_t, 16> kAllNodes{0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  constexpr std::uint32_t kIpv4 =
      2;  // NFPROTO_IPV4 and NFPROTO_IPV6, whose header clashes with the C library's.
  constexpr std::uint32_t kIpv6 = 10;
  require_framing(rule, false);
  compare_meta(rule, NFT_META_PROTOCOL, NFT_CMP_EQ, htobe16(six ? ETH_P_IPV6 : ETH_P_IP));
  put_step(rule, "payload",
           {{NFTA_PAYLOAD_DREG, NFT_REG_1},
            {NFTA_PAYLOAD_BASE, NFT_PAYLOAD_NETWORK_HEADER},
            {NFTA_PAYLOAD_OFFSET, six ? 7 : 8},
            {NFTA_PAYLOAD_LEN, 1}});
  put_step(rule, "range", {{NFTA_RANGE_SREG, NFT_REG_1}, {NFTA_RANGE_OP, NFT_RANGE_EQ}}, [&] {
    rule.put_data(NFTA_RANGE_FROM_DATA, std::array<std::uint8_t, 1>{3});
    rule.put_data(NFTA_RANGE_TO_DATA, std::array<std::uint8_t, 1>{254});
  });
  require_lease(rule);
  load_uplink(rule);
  put_step(rule, "immediate", {{NFTA_IMMEDIATE_DREG, NFT_REG_2}}, [&] {
    rule.put_data(NFTA_IMMEDIATE_DATA, six ? std::span<const std::uint8_t>(kAllNodes) : kAllHosts);
  });
  put_step(rule, "fwd",
           {{NFTA_FWD_SREG_DEV, NFT_REG_1},
            {NFTA_FWD_SREG_ADDR, NFT_REG_2},
            {NFTA_FWD_NFPROTO, six ? kIpv6 : kIpv4}});
}

}  // namespace

NftTable::Element circuit_element(TorId dst, std::uint32_t bucket, std::uint32_t uplink) {
  const auto date = date_words(kAnyDate);
  return {{date[0], date[1], dst.value, bucket}, uplink};
}

NftTable::Element lease_element(std::int64_t slot, std::uint32_t uplink, Duration timeout) {
  const auto date = date_words(static_cast<std::uint64_t>((slot * kLeaseSlot).count()) | kAnyTimeInSlot);
  return {{date[0], date[1], uplink}, std::nullopt, timeout};
}

// Each limit is a rule such as `meta mark 1 meta length > 1514 return`. A packet that has yet to be cut into
// segments counts with its whole length, since nftables cannot see theirs.
void limit_uplinks(NftTable& table, std::span<const Intake> limits) {
  table.remove_rules("leased");
  for (std::uint32_t uplink = 0; uplink < limits.size(); ++uplink) {
    const auto refuse = [&](nft_meta_keys key, nft_cmp_ops test, auto value, bool in_tunnels_only = false) {
      table.add_rule("leased", [&](NftMessage& rule) {
        compare_meta(rule, NFT_META_MARK, NFT_CMP_EQ, uplink);
        if (in_tunnels_only) require_framing(rule, false);
        compare_meta(rule, key, test, value);
        put_verdict(rule, NFT_RETURN);
      });
    };
    const auto [mtu, ipv4, ipv6, interface, transit] = limits[uplink];
    if (!ipv4) refuse(NFT_META_PROTOCOL, NFT_CMP_EQ, htobe16(ETH_P_IP));
    if (!ipv6) refuse(NFT_META_PROTOCOL, NFT_CMP_EQ, htobe16(ETH_P_IPV6));
    if (mtu == Intake::kAnySize) continue;
    refuse(NFT_META_LEN, NFT_CMP_GT, htobe32(mtu + ETH_HLEN));
    refuse(NFT_META_LEN, NFT_CMP_GT, htobe32(mtu), true);
  }
  table.add_rule("leased", put_forwarding_rule);
  for (const bool six : {false, true})
    table.add_rule("leased", [&](NftMessage& rule) { put_tunnel_rule(rule, six); });
}

Result<NftTable> load_steering_rules(const RealTors& tors, TorId self,
                                     const std::map<std::string, LinkState>& links, CounterRule counting) {
  NftTable table = HELIO_TRY(
      NftTable::create(fmt::format("heliostat_tor{}", self), fixed_rules(tors, self, links, counting)));
  HELIO_TRY(table.watch());
  if (tors[self].relay)
    table.add_rule("borrow", [](NftMessage& rule) { put_choice_rule(rule, kFirstLentBucket, kFlowBuckets); });
  table.add_rule("borrow", [](NftMessage& rule) { put_verdict(rule, NFT_GOTO, "divert"); });
  table.add_rule("divert", [](NftMessage& rule) { put_choice_rule(rule, kAllFlows, 1); });
  table.add_rule("divert", [](NftMessage& rule) { put_choice_rule(rule, 0, kFlowBuckets); });
  limit_uplinks(table, {});
  HELIO_TRY(table.commit());
  return table;
}

}  // namespace heliostat
