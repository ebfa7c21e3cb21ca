// The kernel's form of the steps of a rule, for the rules that nft's language cannot express.
#pragma once

#include <functional>

#include "drivers/linux/nft_message.h"

namespace heliostat {

using NftNumbers = std::initializer_list<std::pair<std::uint16_t, std::uint32_t>>;

inline void put_step(
    NftMessage& rule, const char* name, NftNumbers numbers, const std::function<void()>& put_more = [] {},
    std::uint16_t place = NFTA_LIST_ELEM) {
  rule.nest(place, [&] {
    rule.put_name(NFTA_EXPR_NAME, name);
    rule.nest(NFTA_EXPR_DATA, [&] {
      for (const auto& [type, number] : numbers) rule.put_number(type, number);
      put_more();
    });
  });
}

inline void put_verdict(NftMessage& rule, int verdict, const char* chain = nullptr) {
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

// Loads `meta KEY & kept ^ flipped`.
template <class Number>
void load_meta(NftMessage& rule, nft_meta_keys key, std::uint32_t into, Number kept, Number flipped) {
  put_step(rule, "meta", {{NFTA_META_KEY, key}, {NFTA_META_DREG, into}});
  put_step(rule, "bitwise",
           {{NFTA_BITWISE_SREG, into}, {NFTA_BITWISE_DREG, into}, {NFTA_BITWISE_LEN, sizeof(Number)}}, [&] {
             rule.put_data(NFTA_BITWISE_MASK, std::array{kept});
             rule.put_data(NFTA_BITWISE_XOR, std::array{flipped});
           });
}

// nft takes no bare number as a key, so this is `meta mark & 0 ^ number`.
inline void load_number(NftMessage& rule, std::uint32_t into, std::uint32_t number) {
  load_meta(rule, NFT_META_MARK, into, 0U, number);
}

// The rule ends unless the set has the key, or with NFT_LOOKUP_F_INV, if it has.
inline void require_member(NftMessage& rule, std::uint32_t key, const char* set, std::uint32_t flags = 0) {
  put_step(rule, "lookup", {{NFTA_LOOKUP_SREG, key}, {NFTA_LOOKUP_FLAGS, flags}},
           [&] { rule.put_name(NFTA_LOOKUP_SET, set); });
}

// The rule ends unless the map has the key.
inline void look_up(NftMessage& rule, std::uint32_t key, const char* map, std::uint32_t into) {
  put_step(rule, "lookup", {{NFTA_LOOKUP_SREG, key}, {NFTA_LOOKUP_DREG, into}},
           [&] { rule.put_name(NFTA_LOOKUP_SET, map); });
}

// Looks up a number that is to be the key of another lookup. The kernel allows that, but nft would list it in
// words that it cannot read back, and a firewall that saves all rules could then not load them.
//
// So the map's values are pairs, whose second half lands in the 32-bit register `into` and whose first half
// spoils the register before. nft lists what `into` held until then, which is a number that no set has.
inline void look_up_key(NftMessage& rule, std::uint32_t key, const char* map, std::uint32_t into) {
  load_number(rule, into, ~0U);
  look_up(rule, key, map, into - 1);
}

// `update @SET { KEY counter }`.
inline void count_in(NftMessage& rule, std::uint32_t key, const char* set) {
  put_step(rule, "dynset", {{NFTA_DYNSET_OP, NFT_DYNSET_OP_UPDATE}, {NFTA_DYNSET_SREG_KEY, key}}, [&] {
    rule.put_name(NFTA_DYNSET_SET_NAME, set);
    put_step(rule, "counter", {}, [] {}, NFTA_DYNSET_EXPR);
  });
}

// `add @SET { KEY limit rate over 1 bytes/second burst BYTES bytes }`. A limit that hardly refills serves as
// a quota, which nft could not load again from saved rules.
inline void require_more_than(NftMessage& rule, std::uint32_t bytes, std::uint32_t key, const char* set) {
  put_step(rule, "dynset", {{NFTA_DYNSET_OP, NFT_DYNSET_OP_ADD}, {NFTA_DYNSET_SREG_KEY, key}}, [&] {
    rule.put_name(NFTA_DYNSET_SET_NAME, set);
    const auto put_rate = [&] {
      for (const auto part : {NFTA_LIMIT_RATE, NFTA_LIMIT_UNIT})
        mnl_attr_put_u64(rule.get(), part, htobe64(1));
    };
    put_step(rule, "limit",
             {{NFTA_LIMIT_BURST, bytes},
              {NFTA_LIMIT_TYPE, NFT_LIMIT_PKT_BYTES},
              {NFTA_LIMIT_FLAGS, NFT_LIMIT_F_INV}},
             put_rate, NFTA_DYNSET_EXPR);
  });
}

}  // namespace heliostat
