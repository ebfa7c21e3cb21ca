#include "drivers/linux/nft_table.h"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/utsname.h>
#include <sys/wait.h>

#include <array>
#include <charconv>
#include <cstring>
#include <utility>

#include "base/files.h"
#include "drivers/linux/nft_message.h"

namespace heliostat {
namespace {

// The egress hook's `fwd` corrupts frames in earlier kernels.
constexpr std::pair kOldestKernel{5, 19};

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
  return failed("nft could not load the rules, which need CAP_NET_ADMIN: {}",
                said.substr(0, said.find('\n')));
}

}  // namespace

Result<> check_kernel(std::string_view release) {
  std::pair version{0, 0};
  const char* dot = std::from_chars(release.begin(), release.end(), version.first).ptr;
  if (dot != release.end()) std::from_chars(dot + 1, release.end(), version.second);
  if (version >= kOldestKernel) return {};
  return bad_input("steering packets needs Linux {}.{} or later, and this is {}", kOldestKernel.first,
                   kOldestKernel.second, release);
}

Result<NftTable> NftTable::create(std::string name, std::string_view body, Family family) {
  utsname system{};
  uname(&system);
  HELIO_TRY(check_kernel(system.release));
  HELIO_TRY(run_nft(fmt::format("table {2} {0}\ndelete table {2} {0}\ntable {2} {0} {{\n{1}}}\n", name, body,
                                family == Family::kInet ? "inet" : "netdev")));
  return extend(std::move(name), family);
}

Result<NftTable> NftTable::extend(std::string name, Family family) {
  NftTable table;
  table.name_ = std::move(name);
  table.family_ = std::to_underlying(family);
  table.link_ = HELIO_TRY(Netlink::open(NETLINK_NETFILTER));
  return table;
}

void NftTable::remove(const char* map, const Element& element) { change(NFT_MSG_DELSETELEM, map, element); }
void NftTable::add(const char* map, const Element& element) { change(NFT_MSG_NEWSETELEM, map, element); }

void NftTable::change(int type, const char* map, const Element& element) {
  const bool adds = type == NFT_MSG_NEWSETELEM;
  if (const auto count = expected_.elements.find(map); count != expected_.elements.end())
    adds ? ++count->second : --count->second;
  NftMessage message(nft_message_type(type), adds ? NLM_F_CREATE : 0, family_);
  message.put_name(NFTA_SET_ELEM_LIST_TABLE, name_.c_str());
  message.put_name(NFTA_SET_ELEM_LIST_SET, map);
  message.nest(NFTA_SET_ELEM_LIST_ELEMENTS, [&] {
    message.nest(NFTA_LIST_ELEM, [&] {
      message.put_data(NFTA_SET_ELEM_KEY, element.key);
      if (adds && !element.value.empty()) message.put_data(NFTA_SET_ELEM_DATA, element.value);
      if (element.timeout == Duration()) return;
      const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(element.timeout);
      mnl_attr_put_u64(message.get(), NFTA_SET_ELEM_TIMEOUT, htobe64(timeout.count()));
    });
  });
  queue(message);
}

void NftTable::add_rule(const char* chain, const std::function<void(NftMessage&)>& put_expressions) {
  ++expected_.rules[chain];
  NftMessage message(nft_message_type(NFT_MSG_NEWRULE), NLM_F_CREATE | NLM_F_APPEND, family_);
  message.put_name(NFTA_RULE_TABLE, name_.c_str());
  message.put_name(NFTA_RULE_CHAIN, chain);
  message.nest(NFTA_RULE_EXPRESSIONS, [&] { put_expressions(message); });
  queue(message);
}

void NftTable::remove_rules(const char* chain) {
  expected_.rules.erase(chain);
  NftMessage message(nft_message_type(NFT_MSG_DELRULE), 0, family_);
  message.put_name(NFTA_RULE_TABLE, name_.c_str());
  message.put_name(NFTA_RULE_CHAIN, chain);
  queue(message);
}

void NftTable::add_ingress_chain(const char* chain, const char* interface) {
  NftMessage table(nft_message_type(NFT_MSG_NEWTABLE), NLM_F_CREATE, family_);
  table.put_name(NFTA_TABLE_NAME, name_.c_str());
  queue(table);
  NftMessage message(nft_message_type(NFT_MSG_NEWCHAIN), NLM_F_CREATE, family_);
  message.put_name(NFTA_CHAIN_TABLE, name_.c_str());
  message.put_name(NFTA_CHAIN_NAME, chain);
  message.nest(NFTA_CHAIN_HOOK, [&] {
    message.put_number(NFTA_HOOK_HOOKNUM, 0);  // NF_NETDEV_INGRESS
    message.put_number(NFTA_HOOK_PRIORITY, 0);
    message.put_name(NFTA_HOOK_DEV, interface);
  });
  queue(message);
}

void NftTable::queue(const NftMessage& message) {
  if (batch_.empty()) NftMessage(NFNL_MSG_BATCH_BEGIN, 0).append_to(batch_);
  message.append_to(batch_);
}

Result<> NftTable::commit() {
  if (batch_.empty()) return {};
  NftMessage(NFNL_MSG_BATCH_END, 0).append_to(batch_);
  const Result<> told = link_.tell(std::exchange(batch_, {}));
  if (!told) return failed("nftables table {}: {}", name_, told.error().message);
  return {};
}

Result<> NftTable::watch(std::vector<std::string> sets) {
  events_ = HELIO_TRY(Netlink::open(NETLINK_NETFILTER, {NFNLGRP_NFTABLES}));
  HELIO_TRY(events_->ignore(link_));
  for (std::string& set : sets) expected_.elements.emplace(std::move(set), 0);
  expected_ = HELIO_TRY(take_census());
  return {};
}

Result<NftTable::Census> NftTable::take_census() {
  const auto attribute = [](const nlmsghdr& message, int type) {
    return find_attribute(message, sizeof(nfgenmsg), type);
  };
  const auto list = [&](int type, const std::string& set, const auto& each) {
    NftMessage request(nft_message_type(type), NLM_F_DUMP, family_);
    request.put_name(NFTA_TABLE_NAME, name_.c_str());
    if (!set.empty()) request.put_name(NFTA_SET_ELEM_LIST_SET, set.c_str());
    return link_.dump(*request.get(), [&](const nlmsghdr& message) {
      if (text_in(attribute(message, NFTA_TABLE_NAME)) == name_) each(message);
    });
  };
  Census census;
  HELIO_TRY(list(NFT_MSG_GETTABLE, "", [&](const nlmsghdr& table) {
    census.handle = mnl_attr_get_u64(attribute(table, NFTA_TABLE_HANDLE));
    census.flags = number_in(attribute(table, NFTA_TABLE_FLAGS));
  }));
  HELIO_TRY(list(NFT_MSG_GETRULE, "",
                 [&](const nlmsghdr& rule) { ++census.rules[text_in(attribute(rule, NFTA_RULE_CHAIN))]; }));
  for (const auto& [set, expected] : expected_.elements) {
    std::size_t& count = census.elements[set];
    HELIO_TRY(list(NFT_MSG_GETSETELEM, set, [&](const nlmsghdr& part) {
      for_each_attribute(attribute(part, NFTA_SET_ELEM_LIST_ELEMENTS),
                         [&](const nlattr* /*element*/) { ++count; });
    }));
  }
  return census;
}

// Every kind of object has its table's name as its first attribute. A generation has a number there.
bool NftTable::disturbed() {
  const bool whole = events_ && events_->take_events([&](const nlmsghdr& event) {
    if (event.nlmsg_type == nft_message_type(NFT_MSG_NEWGEN)) return;
    const nlattr* table = find_attribute(event, sizeof(nfgenmsg), NFTA_TABLE_NAME);
    if (table != nullptr && name_ == mnl_attr_get_str(table)) disturbed_ = true;
  });
  return disturbed_ = disturbed_ || (!whole && take_census() != expected_);
}

Result<> NftTable::read_counters(const char* set,
                                 const std::function<void(std::uint32_t, ByteCounter)>& each) {
  return read_keys(set, [&](std::string_view key, ByteCounter bytes) {
    std::uint32_t number = 0;
    std::memcpy(&number, key.data(), std::min(sizeof(number), key.size()));
    each(number, bytes);
  });
}

Result<> NftTable::read_keys(const char* set,
                             const std::function<void(std::string_view, ByteCounter)>& each) {
  NftMessage request(nft_message_type(NFT_MSG_GETSETELEM), NLM_F_DUMP, family_);
  request.put_name(NFTA_SET_ELEM_LIST_TABLE, name_.c_str());
  request.put_name(NFTA_SET_ELEM_LIST_SET, set);
  return link_.dump(*request.get(), [&](const nlmsghdr& message) {
    const nlattr* list = find_attribute(message, sizeof(nfgenmsg), NFTA_SET_ELEM_LIST_ELEMENTS);
    if (list == nullptr) return;
    const char* end = static_cast<const char*>(mnl_attr_get_payload(list)) + mnl_attr_get_payload_len(list);
    for (const auto* element = static_cast<const nlattr*>(mnl_attr_get_payload(list));
         mnl_attr_ok(element, static_cast<int>(end - reinterpret_cast<const char*>(element)));
         element = mnl_attr_next(element)) {
      const nlattr* key = find_attribute(*element, {NFTA_SET_ELEM_KEY, NFTA_DATA_VALUE});
      const nlattr* bytes =
          find_attribute(*element, {NFTA_SET_ELEM_EXPR, NFTA_EXPR_DATA, NFTA_COUNTER_BYTES});
      if (key != nullptr && bytes != nullptr) each(bytes_in(key), {be64toh(mnl_attr_get_u64(bytes))});
    }
  });
}

}  // namespace heliostat
