#include "emulation/device/ocs_config.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/result.h"

namespace heliostat {
namespace {

std::unexpected<GnmiError> invalid(std::string message) {
  return std::unexpected(GnmiError{GnmiError::Code::kInvalidArgument, std::move(message)});
}

std::unexpected<GnmiError> no_such_path(std::string_view path) {
  return std::unexpected(GnmiError{GnmiError::Code::kNotFound, fmt::format("cannot set {}", path)});
}

}  // namespace

std::string port_name(SwitchPort port) {
  return fmt::format("{}{}", port.tor.value + 1, port.receives ? 'B' : 'A');
}

std::optional<SwitchPort> parse_port_name(std::string_view name, std::size_t ports) {
  std::size_t number = 0;
  std::from_chars(name.begin(), name.end(), number);
  const SwitchPort port{TorId(number - 1), name.ends_with('B')};
  return number >= 1 && number <= ports && port_name(port) == name ? std::optional(port) : std::nullopt;
}

OcsConfig::OcsConfig(std::size_t ports) : matching_(ports), blocked_(ports, false) {}

GnmiResult<std::vector<PortSetting>> OcsConfig::apply(const GnmiSet& set) {
  if (set.election < master_)
    return std::unexpected(
        GnmiError{GnmiError::Code::kPermissionDenied, "a higher election_id has been seen"});
  master_ = set.election;
  before_.clear();
  const auto change_all = [&]() -> GnmiResult<> {
    for (const std::string& path : set.deletes) HELIO_TRY(remove(path));
    for (const GnmiUpdate& change : set.updates) HELIO_TRY(update(change));
    return {};
  };
  if (const GnmiResult<> done = change_all(); !done) {
    for (const auto& [src, old] : before_) {
      matching_.connect(src, old.dst);
      blocked_[src] = old.blocked;
    }
    return std::unexpected(done.error());
  }
  std::vector<PortSetting> changed;
  for (const auto& [src, old] : before_) {
    if (old.dst != kNoTor && old.dst != matching_.dst_of(src)) changed.push_back({src, kNoTor});
  }
  for (const auto& [src, old] : before_) {
    if (matching_.dst_of(src) != kNoTor && old != setting(src)) changed.push_back(setting(src));
  }
  return changed;
}

GnmiResult<> OcsConfig::remove(const std::string& path) {
  const std::string plain = without_modules(path);
  const std::optional<std::string_view> id = connection_path_.match(plain);
  if (!id) return no_such_path(path);
  const PortSetting named = HELIO_TRY(parse_id(*id));
  remember(named.src);
  if (matching_.dst_of(named.src) == named.dst) matching_.connect(named.src, kNoTor);
  return {};
}

GnmiResult<> OcsConfig::update(const GnmiUpdate& change) {
  const std::string plain = without_modules(change.path);
  if (const auto id = connection_path_.match(plain)) return connect(*id, change.value);
  const std::optional<SwitchPort> port =
      parse_port_name(block_path_.match(plain).value_or(""), blocked_.size());
  if (!port || port->receives) return no_such_path(change.path);
  if (change.value != model_.block_value && change.value != model_.unblock_value)
    return invalid(fmt::format("{} must be {} or {}", change.path, model_.block_value, model_.unblock_value));
  remember(port->tor);
  blocked_[port->tor] = change.value == model_.block_value;
  return {};
}

GnmiResult<> OcsConfig::connect(std::string_view id, const std::string& value) {
  const PortSetting named = HELIO_TRY(parse_id(id));
  const auto leaves = nlohmann::json::parse(value, nullptr, false);
  const auto says = [&](const std::string& leaf, SwitchPort port) {
    const auto found = leaves.find(leaves.contains(leaf) ? leaf : "sonic-ocs:" + leaf);
    return found != leaves.end() && *found == port_name(port);
  };
  if (!says("a_side", {named.src, false}) || !says("b_side", {named.dst, true}))
    return invalid(fmt::format("{} needs an a_side and a b_side that match its name", id));
  if (matching_.dst_of(named.src) == named.dst) return {};
  if (matching_.dst_of(named.src) != kNoTor || matching_.src_of(named.dst) != kNoTor)
    return invalid(fmt::format("{} needs a port that another cross-connect has", id));
  remember(named.src);
  matching_.connect(named.src, named.dst);
  return {};
}

GnmiResult<PortSetting> OcsConfig::parse_id(std::string_view id) const {
  const std::size_t dash = id.find('-');
  const std::optional<SwitchPort> a = parse_port_name(id.substr(0, dash), blocked_.size());
  const std::optional<SwitchPort> b = parse_port_name(id.substr(dash + 1), blocked_.size());
  if (a && b && !a->receives && b->receives) return PortSetting{a->tor, b->tor};
  return invalid(fmt::format("{} is not like 1A-2B, with ports from 1 to {}", id, blocked_.size()));
}

}  // namespace heliostat
