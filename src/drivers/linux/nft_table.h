#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <string>

#include "drivers/linux/netlink.h"

namespace heliostat {

class NftMessage;

// Refuses a kernel that is too old. `release` is as `uname -r` prints it.
Result<> check_kernel(std::string_view release);

// A table of nftables' netdev family, whose maps change often. The `nft` program loads
// it; changes go straight over netlink. The table outlives the process. One thread at a time.
class NftTable {
 public:
  struct Element {
    boost::container::static_vector<std::uint32_t, 4> key;
    std::optional<std::uint32_t> value;  // In a map.
    Duration timeout{};                  // Zero for none.
  };

  // Replaces any table of that name, in one step. `body` is what nft takes between the table's braces.
  static Result<NftTable> create(std::string name, std::string_view body);

  // These four wait for commit(). An element that is removed must be there, and one that is added must not
  // be there with another value.
  void remove(const char* map, const Element& element);
  void add(const char* map, const Element& element);
  void add_rule(const char* chain, const std::function<void(NftMessage&)>& put_expressions);
  void remove_rules(const char* chain);
  // Packets see all of the changes or none. At most 1,100 at a time.
  Result<> commit();

  // Whether anyone else may have changed the table since watch().
  Result<> watch();
  bool disturbed();

  // Passes on the key and the bytes of each element of a set whose elements have counters.
  Result<> read_counters(const char* set, const std::function<void(std::uint32_t, ByteCounter)>& each);

 private:
  void change(int type, const char* map, const Element& element);
  void queue(const NftMessage& message);

  std::string name_;
  Netlink link_;
  std::optional<Netlink> events_;
  bool disturbed_ = false;
  std::vector<char> batch_;
};

}  // namespace heliostat
