#include "drivers/linux/ipsec_offloads.h"

#include <arpa/inet.h>
#include <libmnl/libmnl.h>
#include <linux/xfrm.h>

#include <cerrno>
#include <cstring>

#include "base/files.h"

namespace heliostat {

unsigned offloading_card(const nlmsghdr& message) {
  const std::size_t header =
      message.nlmsg_type == XFRM_MSG_NEWSA ? sizeof(xfrm_usersa_info) : sizeof(xfrm_userpolicy_info);
  const nlattr* found = find_attribute(message, header, XFRMA_OFFLOAD_DEV);
  xfrm_user_offload offload{};
  if (found != nullptr && mnl_attr_get_payload_len(found) >= sizeof(offload))
    std::memcpy(&offload, mnl_attr_get_payload(found), sizeof(offload));
  return static_cast<unsigned>(offload.ifindex);
}

Result<IpsecOffloads> IpsecOffloads::open() {
  IpsecOffloads offloads;
  const Descriptor trial(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_XFRM));
  if (trial.get() < 0 && errno == EPROTONOSUPPORT) return offloads;
  offloads.link_ = HELIO_TRY(Netlink::open(NETLINK_XFRM));
  offloads.events_ =
      HELIO_TRY(Netlink::open(NETLINK_XFRM, {XFRMNLGRP_SA, XFRMNLGRP_POLICY, XFRMNLGRP_EXPIRE}));
  offloads.cards_.reset();
  return offloads;
}

bool IpsecOffloads::changed() {
  if (events_ && events_->take_any_events()) cards_.reset();
  return !cards_;
}

Result<std::set<unsigned>> IpsecOffloads::cards() {
  changed();
  if (cards_) return *cards_;
  std::set<unsigned> found;
  for (const auto type : {XFRM_MSG_GETSA, XFRM_MSG_GETPOLICY}) {
    const nlmsghdr request{sizeof(nlmsghdr), static_cast<std::uint16_t>(type), NLM_F_REQUEST | NLM_F_DUMP};
    HELIO_TRY(link_.dump(request, [&](const nlmsghdr& message) { found.insert(offloading_card(message)); }));
  }
  found.erase(0);
  cards_ = found;
  return found;
}

}  // namespace heliostat
