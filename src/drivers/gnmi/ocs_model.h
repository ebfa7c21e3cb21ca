#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace heliostat {

// Where a device keeps its cross-connects and the state of its ports. The defaults are SONiC's OCS model;
// another is a [model] table in the devices file. {a} is the port that light enters, {b} the one that it
// leaves, {id} the connection's name and {port} any port.
struct OcsModel {
  std::string connection_id = "{a}-{b}";
  std::string connection_path =
      "/sonic-ocs:sonic-ocs/OCS_CROSS_CONNECT/OCS_CROSS_CONNECT_LIST[cross_connect_id={id}]";
  std::string connection_value =
      R"({"sonic-ocs:cross_connect_id":"{id}","sonic-ocs:a_side":"{a}","sonic-ocs:b_side":"{b}"})";
  // Empty if the device cannot block a port. Its mirrors then wait for the commit.
  std::string block_path =
      "/sonic-ocs:sonic-ocs/OCS_PORT/OCS_PORT_LIST[simplex_port_id={port}]/config_status";
  std::string block_value = R"("force_blocked")";
  std::string unblock_value = R"("normal")";
  // SONiC cannot subscribe to its own YANG modules, so the state is read from its database.
  std::string status_path = "/OCS_PORT_TABLE/{port}/oper_status";
  std::string peer_path = "/OCS_PORT_TABLE/{port}/target_simplex_port_id";
  std::string state_target = "STATE_DB";
  std::string state_origin;
  std::string target;  // These two are for the configuration.
  std::string origin = "openconfig";
  std::string tuning = "tuning";
  std::string tuned = "connected";
  std::string failed = "failed";
  // A leaf that no other device has the same value in. Empty if there is none.
  std::string identity_path = "/DEVICE_METADATA/localhost/mac";
  std::string identity_target = "CONFIG_DB";
  std::string identity_origin;

  // The same leaves in the YANG model.
  static constexpr const char* kYangStatusPath =
      "/sonic-ocs:sonic-ocs/OCS_PORT_TABLE/OCS_PORT_LIST[simplex_port_id={port}]/oper_status";
  static constexpr const char* kYangPeerPath =
      "/sonic-ocs:sonic-ocs/OCS_PORT_TABLE/OCS_PORT_LIST[simplex_port_id={port}]/target_simplex_port_id";

  friend bool operator==(const OcsModel&, const OcsModel&) = default;
  [[nodiscard]] bool is_sonic() const { return status_path.contains("/OCS_PORT"); }

  // Calls `key` with each name, its field, and what the field must contain.
  static void keys(auto& self, auto&& key) {
    key("connection_id", self.connection_id, "{a}");
    key("connection_path", self.connection_path, "{id}");
    key("connection_value", self.connection_value, "{b}");
    key("block_path", self.block_path, self.block_path.empty() ? "" : "{port}");
    key("block_value", self.block_value, "");
    key("unblock_value", self.unblock_value, "");
    key("status_path", self.status_path, "{port}");
    key("peer_path", self.peer_path, "{port}");
    key("state_target", self.state_target, "");
    key("state_origin", self.state_origin, "");
    key("target", self.target, "");
    key("origin", self.origin, "");
    key("tuning", self.tuning, "");
    key("tuned", self.tuned, "");
    key("failed", self.failed, "");
    key("identity_path", self.identity_path, "");
    key("identity_target", self.identity_target, "");
    key("identity_origin", self.identity_origin, "");
  }
};

// Text with placeholders, read once and filled in often.
class TextTemplate {
 public:
  // `first` and `second` are the placeholders, with their braces.
  TextTemplate(std::string_view text, std::string_view first, std::string_view second = {});

  [[nodiscard]] std::string fill(std::string_view first, std::string_view second = {}) const;

 private:
  std::vector<std::pair<std::string, bool>>
      pieces_;  // Each is followed by a placeholder: the second, or not.
  std::string rest_;
  std::size_t letters_;
};

std::string for_port(std::string_view pattern, std::string_view port);

// Devices differ in whether they write "module:name" or "name" for the elements of a path.
std::string without_modules(std::string_view path);

// Recognises the paths that a pattern with one {placeholder} stands for.
class PathPattern {
 public:
  explicit PathPattern(std::string_view pattern);

  // What takes the place of the placeholder. The path may name modules or not.
  [[nodiscard]] std::optional<std::string> match(std::string_view path) const;

 private:
  // The text on each side of the placeholder.
  using Ends = std::pair<std::string, std::string>;

  Ends as_given_;
  Ends plain_;  // Without modules.
};

}  // namespace heliostat
