#pragma once

#include <simdjson.h>

#include <functional>
#include <string>
#include <vector>

namespace heliostat {

// Finds one leaf of each port in what a gNMI server says. A server may send the leaf or any branch above it,
// wrap a value in its own name, and delete a whole branch.
class LeafFinder {
 public:
  // An empty port stands for all of them, and an empty value for a leaf that is gone.
  using Found = std::function<void(std::string_view port, std::string_view value)>;

  // The pattern has {port} in one element: in its name or in a key.
  explicit LeafFinder(std::string_view pattern);

  // `path` names no modules. With no value, it has been deleted.
  void find(std::string_view path, const simdjson::dom::element* value, const Found& found) const;

 private:
  struct Step {
    std::string text;    // As in a path.
    std::string name;    // Without keys.
    std::string key;     // The one that holds the port, if any.
    std::string before;  // What stands around the port in the name or in that key.
    std::string after;
    bool has_port = false;

    [[nodiscard]] std::string_view port_in(std::string_view word) const;
  };

  void descend(simdjson::dom::element value, std::size_t depth, std::string_view port,
               const Found& found) const;

  std::vector<Step> steps_;
};

}  // namespace heliostat
