#pragma once

#include <string>

#include "drivers/linux/netlink.h"

namespace heliostat {

// A table of nftables' netdev family, whose rules are fixed and whose maps change. The `nft` program loads
// the rules; changes go straight over netlink. The table outlives the process. One thread at a time.
class NftTable {
 public:
  // Keys and values are marks or interface indexes.
  struct Element {
    std::vector<std::uint32_t> key;
    std::uint32_t value = 0;
    Duration timeout{};  // Zero for none.
  };

  // Replaces any table of that name, in one step. `body` is what nft takes between the table's braces.
  static Result<NftTable> create(std::string name, std::string_view body);

  // Both wait for commit(). An element that is removed must be there, and one that is added must not.
  void remove(const char* map, const Element& element);
  void add(const char* map, const Element& element);
  // Packets see all of the changes or none. At most 1,000 at a time.
  Result<> commit();

  // Passes on the name and the bytes of each named counter.
  Result<> read_counters(const std::function<void(std::string_view, ByteCounter)>& each);

 private:
  NftTable(std::string name, Netlink link) : name_(std::move(name)), link_(std::move(link)) {}
  void change(int type, const char* map, const Element& element);

  std::string name_;
  Netlink link_;
  std::vector<char> batch_;
};

}  // namespace heliostat
