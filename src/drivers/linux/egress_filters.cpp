#include "drivers/linux/egress_filters.h"

#include <linux/bpf.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "drivers/linux/nft_message.h"

namespace heliostat {
namespace {

// The kernel's headers for these clash with the C library's, or are newer than those that we build with.
constexpr std::uint8_t kBridgeFamily = 7;       // NFPROTO_BRIDGE
constexpr std::uint32_t kEgressHook = 1;        // NF_NETDEV_EGRESS
constexpr std::uint32_t kBridgeOutputHook = 3;  // NF_BR_LOCAL_OUT, which only NF_BR_POST_ROUTING follows
constexpr std::uint32_t kTcxEgress = 47;        // BPF_TCX_EGRESS

// Such a program is a tc filter that netlink does not list. Kernels before 6.6 have none, and refuse to say.
bool has_tcx_program(unsigned interface) {
  struct Query {
    std::uint32_t interface;
    std::uint32_t hook = kTcxEgress;
    std::array<std::uint32_t, 4> flags_and_list{};
    std::uint32_t programs = 0;
    std::array<std::uint32_t, 9> rest{};  // The kernel writes to all of its own struct.
  };
  Query query{interface};
  return syscall(SYS_bpf, BPF_PROG_QUERY, &query, sizeof(query)) == 0 && query.programs > 0;
}

}  // namespace

Result<EgressFilters> EgressFilters::open() {
  EgressFilters filters;
  filters.route_ = HELIO_TRY(Netlink::open(NETLINK_ROUTE));
  filters.netfilter_ = HELIO_TRY(Netlink::open(NETLINK_NETFILTER));
  return filters;
}

Result<> EgressFilters::read_chains() {
  chains_.clear();
  bridge_table_.clear();
  for (const std::uint8_t family : {kNetdevFamily, kBridgeFamily}) {
    NftMessage request(nft_message_type(NFT_MSG_GETCHAIN), NLM_F_DUMP, family);
    HELIO_TRY(netfilter_.dump(*request.get(), [this](const nlmsghdr& message) { take_chain(message); }));
  }
  return {};
}

void EgressFilters::take_chain(const nlmsghdr& message) {
  const nlattr* hook = find_attribute(message, sizeof(nfgenmsg), NFTA_CHAIN_HOOK);
  const std::string table = text_in(find_attribute(message, sizeof(nfgenmsg), NFTA_CHAIN_TABLE));
  if (hook == nullptr || table.starts_with(kSteeringTablePrefix)) return;
  const auto number = [&](int type) { return be32toh(number_in(find_attribute(*hook, {type}))); };
  if (static_cast<const nfgenmsg*>(mnl_nlmsg_get_payload(&message))->nfgen_family == kBridgeFamily) {
    if (number(NFTA_HOOK_HOOKNUM) >= kBridgeOutputHook) bridge_table_ = table;
    return;
  }
  if (number(NFTA_HOOK_HOOKNUM) != kEgressHook) return;
  const auto priority = static_cast<int>(number(NFTA_HOOK_PRIORITY));
  if (const nlattr* only = find_attribute(*hook, {NFTA_HOOK_DEV}))
    chains_.push_back({table, text_in(only), false, priority});
  for_each_attribute(find_attribute(*hook, {NFTA_HOOK_DEVS}), [&](const nlattr* name) {
    chains_.push_back({table, text_in(name), mnl_attr_get_type(name) != NFTA_DEVICE_NAME, priority});
  });
}

// A filter hangs on the clsact discipline's way out, on any other discipline, or on a class.
Result<bool> EgressFilters::has_tc_filter(unsigned interface) {
  const auto list = [&](std::uint16_t type, std::uint32_t parent, const auto& each) {
    struct Request {
      nlmsghdr header;
      tcmsg filter;
    };
    const Request request{{sizeof(Request), type, NLM_F_REQUEST | NLM_F_DUMP},
                          {.tcm_ifindex = static_cast<int>(interface), .tcm_parent = parent}};
    return route_.dump(request.header, [&](const nlmsghdr& message) {
      const auto& found = *static_cast<const tcmsg*>(mnl_nlmsg_get_payload(&message));
      // Disciplines come for every interface. A filter that several share bears the index of none.
      if (type != RTM_GETQDISC || found.tcm_ifindex == request.filter.tcm_ifindex) each(found);
    });
  };
  std::set<std::uint32_t> parents{TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_EGRESS)};
  for (const std::uint16_t type : {RTM_GETQDISC, RTM_GETTCLASS}) {
    HELIO_TRY(list(type, 0, [&](const tcmsg& found) {
      if (found.tcm_parent != TC_H_CLSACT && TC_H_MAJ(found.tcm_handle) != 0)
        parents.insert(found.tcm_handle);
    }));
  }
  bool any = has_tcx_program(interface);
  for (auto parent = parents.begin(); !any && parent != parents.end(); ++parent)
    HELIO_TRY(list(RTM_GETTFILTER, *parent, [&](const tcmsg& /*filter*/) { any = true; }));
  return any;
}

Result<std::string> EgressFilters::find(const LinkState& link, bool steered) {
  for (const Chain& chain : chains_) {
    const bool named = chain.wildcard ? link.name.starts_with(chain.interface) : link.name == chain.interface;
    if (named && (!steered || chain.priority == kLastPriority)) return "the nftables table " + chain.table;
  }
  if (link.kind == "bridge" && !bridge_table_.empty()) return "the nftables table " + bridge_table_;
  return HELIO_TRY(has_tc_filter(link.index)) ? "a tc filter" : "";
}

}  // namespace heliostat
