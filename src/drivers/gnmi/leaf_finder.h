#pragma once

#include <simdjson.h>

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "drivers/gnmi/transport.h"

namespace heliostat {

// An update's value, which is parsed only once some finder needs it. It lasts until the thread parses
// another.
class UpdateValue {
 public:
  explicit UpdateValue(const GnmiUpdate& update) : update_(update) {}

  [[nodiscard]] bool missing() const { return update_.value.empty() && !update_.opaque; }
  Result<simdjson::dom::element> json();

 private:
  const GnmiUpdate& update_;
  std::optional<simdjson::dom::element> json_;
};

// A leaf's value as text, whatever its type. Null and an empty list give empty text, and a branch gives
// nothing.
std::optional<std::string> leaf_text(simdjson::dom::element value);

// Text with one placeholder in it, such as "port-{a}".
struct Affixes {
  std::string before;
  std::string after;

  static std::optional<Affixes> around(std::string_view placeholder, std::string_view text);
  // What stands in the placeholder's place. Empty if the word does not fit.
  [[nodiscard]] std::string_view inside(std::string_view word) const;
};

// Finds one leaf of each entry of a list, such as each port's status, in whatever a gNMI server says. All
// that the driver knows of a device is read through these.
//
// A server may send the leaf, or any branch above it, or delete either. It may put a module before any name,
// leave a list's keys out of a path or give their values as elements, and wrap a value in its own name. It
// may write a list as an array, or as an object with a member for each entry. Keys and leaves may be text,
// numbers or truth values.
class LeafFinder {
 public:
  // An empty entry stands for all of them, and an empty value for a leaf that is gone.
  using Found = std::function<void(std::string_view entry, std::string_view value)>;

  // The pattern has the placeholder in one element: in its name or in a key. Keys with other placeholders may
  // have any value.
  LeafFinder(std::string_view pattern, std::string_view placeholder);

  void find_deleted(std::string_view path, const Found& found) const;
  // Fails only if the path concerns this leaf, and the value cannot be read.
  Result<> find(std::string_view path, UpdateValue& value, const Found& found) const;

 private:
  // One element of the pattern.
  struct Step {
    std::string name;                                             // Without its module.
    std::vector<std::pair<std::string, std::string>> fixed_keys;  // With their values.
    std::optional<Affixes> entry;                                 // If the placeholder is here:
    std::string key;                                              // in this key, or else in the name.
    std::set<std::string> key_names;

    [[nodiscard]] bool is_list() const { return !key.empty() || !fixed_keys.empty(); }
  };
  // How far a path leads into the pattern.
  struct Place {
    std::size_t depth = 0;
    std::string entry;
    std::string last_name;
    bool whole_list = false;  // It ends at a list, and names no entry of it.
  };

  // Whether the rest of a path, after the name of the element at `depth`, begins with the values of that
  // list's keys. Paths in gNMI's older `element` field have them so, in the order of the keys' names.
  [[nodiscard]] bool has_bare_keys(std::string_view rest, std::size_t depth) const;
  [[nodiscard]] std::optional<Place> follow(std::string_view path) const;
  // `value` is that of the element before `depth`.
  void descend(simdjson::dom::element value, std::size_t depth, std::string_view entry,
               const Found& found) const;
  void take_list(simdjson::dom::element list, std::size_t depth, std::string_view entry,
                 const Found& found) const;
  // `label` is the entry's name in a list that is written as an object.
  void take_entry(simdjson::dom::element value, std::string_view label, std::size_t depth,
                  std::string_view entry, const Found& found) const;

  std::vector<Step> steps_;
};

// Without the "module:" in front of it, if it has one.
inline std::string_view local_name(std::string_view name) { return name.substr(name.find(':') + 1); }

}  // namespace heliostat
