#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <string>

#include "drivers/linux/netlink.h"

namespace heliostat {

class NftMessage;

// Refuses a kernel that is too old. `release` is as `uname -r` prints it.
Result<> check_kernel(std::string_view release);

// A table of nftables, whose maps change often. The `nft` program loads it;
// changes go straight over netlink. The table outlives the process. One thread at a time.
class NftTable {
 public:
  enum class Family : std::uint8_t { kInet = 1, kNetdev = 5 };  // The values are the kernel's.
  struct Element {
    boost::container::static_vector<std::uint32_t, 4> key;
    boost::container::static_vector<std::uint32_t, 2> value;  // In a map.
    Duration timeout{};                                       // Zero for none.
  };

  // Replaces any table of that name, in one step. `body` is what nft takes between the table's braces.
  static Result<NftTable> create(std::string name, std::string_view body, Family family = Family::kNetdev);

  // Adds to the table of that name as it is. If there is none, adding a chain makes it.
  static Result<NftTable> extend(std::string name, Family family = Family::kNetdev);

  // These five wait for commit(). An element that is removed must be there, and one that is added must not
  // be there with another value.
  void remove(const char* map, const Element& element);
  void add(const char* map, const Element& element);
  void add_rule(const char* chain, const std::function<void(NftMessage&)>& put_expressions);
  void remove_rules(const char* chain);
  void add_ingress_chain(const char* chain, const char* interface);
  // Packets see all of the changes or none. At most 1,100 at a time.
  Result<> commit();

  // Whether anyone else has changed the table since watch(). A large change to any table makes the kernel
  // drop events. The table's rules are then counted instead, and so are the elements of `sets`, which must
  // not expire.
  Result<> watch(std::vector<std::string> sets);
  bool disturbed();

  // Passes on the key and the bytes of each element of a set whose elements have counters.
  Result<> read_counters(const char* set, const std::function<void(std::uint32_t, ByteCounter)>& each);
  // The same for keys of any size.
  Result<> read_keys(const char* set, const std::function<void(std::string_view, ByteCounter)>& each);

 private:
  struct Census {
    std::uint64_t handle = 0;  // A table that is made anew has another.
    std::uint32_t flags = 0;
    std::map<std::string, std::size_t> rules;                  // By chain, if it has any.
    std::map<std::string, std::size_t, std::less<>> elements;  // By set.

    friend bool operator==(const Census&, const Census&) = default;
  };

  Result<Census> take_census();
  void change(int type, const char* map, const Element& element);
  void queue(const NftMessage& message);

  std::string name_;
  std::uint8_t family_ = 0;
  Netlink link_;
  std::optional<Netlink> events_;
  Census expected_;
  bool disturbed_ = false;
  std::vector<char> batch_;
};

}  // namespace heliostat
