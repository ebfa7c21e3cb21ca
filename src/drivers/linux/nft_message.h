#pragma once

#include <endian.h>
#include <libmnl/libmnl.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace heliostat {

inline constexpr std::uint8_t kNetdevFamily =
    5;  // NFPROTO_NETDEV, whose header clashes with the C library's.

// One message to nftables. Names are short, so it always fits.
class NftMessage {
 public:
  NftMessage(int type, int flags, std::uint8_t family = kNetdevFamily)
      : header_(mnl_nlmsg_put_header(bytes_.data())) {
    header_->nlmsg_type = static_cast<std::uint16_t>(type);
    header_->nlmsg_flags = static_cast<std::uint16_t>(NLM_F_REQUEST | flags);
    *static_cast<nfgenmsg*>(mnl_nlmsg_put_extra_header(header_, sizeof(nfgenmsg))) = {
        family, NFNETLINK_V0, htobe16(NFNL_SUBSYS_NFTABLES)};
  }
  NftMessage(const NftMessage&) = delete;
  NftMessage& operator=(const NftMessage&) = delete;

  nlmsghdr* get() { return header_; }
  void nest(std::uint16_t type, const auto& fill) {
    nlattr* start = mnl_attr_nest_start(header_, type);
    fill();
    mnl_attr_nest_end(header_, start);
  }
  void put_number(std::uint16_t type, std::uint32_t number) {
    mnl_attr_put_u32(header_, type, htobe32(number));
  }
  void put_name(std::uint16_t type, const char* name) { mnl_attr_put_strz(header_, type, name); }
  void put_data(std::uint16_t type, const auto& items) {
    nest(type,
         [&] { mnl_attr_put(header_, NFTA_DATA_VALUE, items.size() * sizeof(items[0]), items.data()); });
  }
  void append_to(std::vector<char>& batch) const {
    batch.insert(batch.end(), bytes_.begin(), bytes_.begin() + header_->nlmsg_len);
  }

 private:
  alignas(nlmsghdr) std::array<char, 1024> bytes_{};
  nlmsghdr* header_;
};

constexpr int nft_message_type(int type) { return (NFNL_SUBSYS_NFTABLES << 8) | type; }

}  // namespace heliostat
