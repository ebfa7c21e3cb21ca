#include "drivers/linux/nft_table.h"

#include <endian.h>
#include <libmnl/libmnl.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <array>
#include <cstring>

#include "base/files.h"

namespace heliostat {
namespace {

constexpr std::uint8_t kNetdevFamily = 5;  // NFPROTO_NETDEV, whose header clashes with the C library's.

// One message to nftables. Names are short, so it always fits.
class NftMessage {
 public:
  NftMessage(int type, int flags) : header_(mnl_nlmsg_put_header(bytes_.data())) {
    header_->nlmsg_type = static_cast<std::uint16_t>(type);
    header_->nlmsg_flags = static_cast<std::uint16_t>(NLM_F_REQUEST | flags);
    *static_cast<nfgenmsg*>(mnl_nlmsg_put_extra_header(header_, sizeof(nfgenmsg))) = {
        kNetdevFamily, NFNETLINK_V0, htobe16(NFNL_SUBSYS_NFTABLES)};
  }
  NftMessage(const NftMessage&) = delete;
  NftMessage& operator=(const NftMessage&) = delete;

  nlmsghdr* get() { return header_; }
  void nest(std::uint16_t type, const auto& fill) {
    nlattr* start = mnl_attr_nest_start(header_, type);
    fill();
    mnl_attr_nest_end(header_, start);
  }
  void put_data(std::uint16_t type, std::span<const std::uint32_t> words) {
    nest(type, [&] { mnl_attr_put(header_, NFTA_DATA_VALUE, words.size_bytes(), words.data()); });
  }
  void append_to(std::vector<char>& batch) const {
    batch.insert(batch.end(), bytes_.begin(), bytes_.begin() + header_->nlmsg_len);
  }

 private:
  alignas(nlmsghdr) std::array<char, 512> bytes_{};
  nlmsghdr* header_;
};

constexpr int nft_message_type(int type) { return (NFNL_SUBSYS_NFTABLES << 8) | type; }

Result<> run_nft(std::string_view script) {
  const Descriptor input(memfd_create("rules", MFD_CLOEXEC));
  const Descriptor output(memfd_create("errors", MFD_CLOEXEC));
  if (input.get() < 0 || output.get() < 0) return system_failure("create", "a file in memory");
  HELIO_TRY(write_at(input, "the rules", 0, script));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDERR_FILENO);
  const std::array<const char*, 4> words{"nft", "-f", "-", nullptr};
  pid_t pid = 0;
  errno = posix_spawnp(&pid, words[0], &actions, nullptr, const_cast<char* const*>(words.data()), environ);
  const Result<> started = errno == 0 ? Result<>() : system_failure("run", "nft, of the nftables package");
  posix_spawn_file_actions_destroy(&actions);
  HELIO_TRY(Result<>(started));
  int status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) < 0) return system_failure("wait for", "nft");
  if (status == 0) return {};
  const std::string said = read_whole_file(fmt::format("/proc/self/fd/{}", output.get())).value_or("");
  return failed("nft could not load the rules, which need CAP_NET_ADMIN and Linux 5.17: {}",
                said.substr(0, said.find('\n')));
}

}  // namespace

Result<NftTable> NftTable::create(std::string name, std::string_view body) {
  HELIO_TRY(run_nft(
      fmt::format("table netdev {0}\ndelete table netdev {0}\ntable netdev {0} {{\n{1}}}\n", name, body)));
  Netlink link = HELIO_TRY(Netlink::open(NETLINK_NETFILTER));
  return NftTable(std::move(name), std::move(link));
}

void NftTable::remove(const char* map, const Element& element) { change(NFT_MSG_DELSETELEM, map, element); }
void NftTable::add(const char* map, const Element& element) { change(NFT_MSG_NEWSETELEM, map, element); }

void NftTable::change(int type, const char* map, const Element& element) {
  if (batch_.empty()) NftMessage(NFNL_MSG_BATCH_BEGIN, 0).append_to(batch_);
  const bool adds = type == NFT_MSG_NEWSETELEM;
  NftMessage message(nft_message_type(type), adds ? NLM_F_CREATE | NLM_F_EXCL : 0);
  mnl_attr_put_strz(message.get(), NFTA_SET_ELEM_LIST_TABLE, name_.c_str());
  mnl_attr_put_strz(message.get(), NFTA_SET_ELEM_LIST_SET, map);
  message.nest(NFTA_SET_ELEM_LIST_ELEMENTS, [&] {
    message.nest(NFTA_LIST_ELEM, [&] {
      message.put_data(NFTA_SET_ELEM_KEY, element.key);
      if (adds) message.put_data(NFTA_SET_ELEM_DATA, std::span(&element.value, 1));
      if (element.timeout == Duration()) return;
      const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(element.timeout);
      mnl_attr_put_u64(message.get(), NFTA_SET_ELEM_TIMEOUT, htobe64(timeout.count()));
    });
  });
  message.append_to(batch_);
}

Result<> NftTable::commit() {
  if (batch_.empty()) return {};
  NftMessage(NFNL_MSG_BATCH_END, 0).append_to(batch_);
  const Result<> told = link_.tell(std::exchange(batch_, {}));
  if (!told) return failed("nftables table {}: {}", name_, told.error().message);
  return {};
}

Result<> NftTable::read_counters(const std::function<void(std::string_view, ByteCounter)>& each) {
  NftMessage request(nft_message_type(NFT_MSG_GETOBJ), NLM_F_DUMP);
  mnl_attr_put_strz(request.get(), NFTA_OBJ_TABLE, name_.c_str());
  mnl_attr_put_u32(request.get(), NFTA_OBJ_TYPE, htobe32(NFT_OBJECT_COUNTER));
  return link_.dump(*request.get(), [&](const nlmsghdr& message) {
    const nlattr* name = find_attribute(message, sizeof(nfgenmsg), NFTA_OBJ_NAME);
    const nlattr* data = find_attribute(message, sizeof(nfgenmsg), NFTA_OBJ_DATA);
    const nlattr* bytes = data != nullptr ? find_attribute(*data, NFTA_COUNTER_BYTES) : nullptr;
    if (name != nullptr && bytes != nullptr) each(mnl_attr_get_str(name), {be64toh(mnl_attr_get_u64(bytes))});
  });
}

}  // namespace heliostat
