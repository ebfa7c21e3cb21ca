#include "emulation/device/ocs_config.h"

#include <fmt/format.h>

#include "base/result.h"
#include "emulation/device/state_view.h"

namespace heliostat {
namespace {

constexpr std::string_view kConnections = "/sonic-ocs/OCS_CROSS_CONNECT/OCS_CROSS_CONNECT_LIST";
constexpr std::string_view kPortSettings = "/sonic-ocs/OCS_PORT/OCS_PORT_LIST";

simdjson::simdjson_result<simdjson::dom::element> member_of(simdjson::dom::element value,
                                                            std::string_view name) {
  simdjson::dom::object object;
  if (value.get(object) != simdjson::SUCCESS) return simdjson::NO_SUCH_FIELD;
  for (auto [key, member] : object) {
    if (key.substr(key.find(':') + 1) == name) return simdjson::dom::element(member);
  }
  return simdjson::NO_SUCH_FIELD;
}

std::unexpected<GnmiError> invalid(std::string message) {
  return std::unexpected(GnmiError{GnmiError::Code::kInvalidArgument, std::move(message)});
}

std::unexpected<GnmiError> no_such_path(std::string_view path) {
  return std::unexpected(
      GnmiError{GnmiError::Code::kNotFound, fmt::format("there is no configuration at {}", path)});
}

}  // namespace

GnmiResult<> check_model_scope(const GnmiScope& scope) {
  if (!scope.target.ends_with("_DB") && (scope.origin.empty() || scope.origin == OcsModel().origin))
    return {};
  return std::unexpected(GnmiError{
      GnmiError::Code::kUnimplemented,
      fmt::format("cannot do that in the target \"{}\" and the origin \"{}\"", scope.target, scope.origin)});
}

OcsConfig::OcsConfig(PortNames ports, const Habits& habits, std::vector<SwitchPort> refused)
    : names_(ports),
      habits_(habits),
      refused_(std::move(refused)),
      matching_(ports.count),
      blocked_(ports.count, false),
      output_blocked_(ports.count, false),
      touched_(ports.count, false) {}

GnmiResult<> OcsConfig::arbitrate(const GnmiSet& set) {
  if (set.election < master_)
    return std::unexpected(
        GnmiError{GnmiError::Code::kPermissionDenied, "a higher election_id has been seen"});
  master_ = set.election;
  return {};
}

GnmiResult<> OcsConfig::admit(const GnmiSet& set) {
  HELIO_TRY(arbitrate(set));
  // SONiC looks for a path's module before it waits for its turn to write.
  if (set.deletes.size() == 1 && !connection_path_.match(set.deletes.front()) &&
      !without_modules(set.deletes.front()).starts_with("/sonic-ocs"))
    return no_such_path(set.deletes.front());
  return check_model_scope(set.scope);
}

void OcsConfig::remember(TorId src) {
  if (!touched_[src]) before_.push_back(setting(src));
  touched_[src] = true;
}

OcsConfig::Outcome OcsConfig::apply(const GnmiSet& set) {
  for (const PortSetting& old : before_) touched_[old.src] = false;
  before_.clear();
  const auto change_all = [&]() -> GnmiResult<> {
    for (const std::string& path : set.deletes) HELIO_TRY(remove(path));
    for (const GnmiUpdate& change : set.updates) HELIO_TRY(update(change));
    return {};
  };
  const GnmiResult<> done = change_all();
  if (!done && !habits_.partial_sets) {
    for (const auto& [src, dst, blocked] : before_) {
      matching_.connect(src, dst);
      blocked_[src] = blocked;
    }
    output_blocks_.clear();
  }
  for (const auto& [dst, blocked] : output_blocks_) output_blocked_[dst] = blocked;
  std::vector<PortSetting> changed;
  changed.reserve(2 * before_.size());
  for (const PortSetting& old : before_) {
    const TorId src = old.src;
    if (old.dst != kNoTor && old.dst != matching_.dst_of(src)) changed.push_back({src, kNoTor});
  }
  for (const PortSetting& old : before_) {
    const TorId src = old.src;
    if (matching_.dst_of(src) != kNoTor && old != setting(src)) changed.push_back(setting(src));
  }
  return {std::move(changed), done ? std::nullopt : std::optional(done.error()),
          std::exchange(output_blocks_, {})};
}

GnmiResult<> OcsConfig::remove(const std::string& path) {
  const std::optional<std::string> id = connection_path_.match(path);
  if (!id && !is_under(kConnections, without_modules(path))) return no_such_path(path);
  if (!id) {
    for (const TorId src : matching_.tors()) {
      remember(src);
      matching_.connect(src, kNoTor);
    }
    return {};
  }
  const GnmiResult<PortSetting> named = parse_id(*id);
  if (!named || matching_.dst_of(named->src) != named->dst)
    return {};  // gNMI lets anyone delete what is not there.
  remember(named->src);
  matching_.connect(named->src, kNoTor);
  return {};
}

GnmiResult<> OcsConfig::update(const GnmiUpdate& change) {
  if (const auto id = connection_path_.match(change.path)) return connect(*id, change);
  const std::optional<SwitchPort> port = port_in(block_path_, change.path);
  if (!port) return no_such_path(change.path);
  const simdjson::dom::element value = HELIO_TRY(unwrap(change, "config_status"));
  std::string_view word;
  if (value.get(word) != simdjson::SUCCESS || (word != "force_blocked" && word != "normal"))
    return invalid(fmt::format("{} must be {} or {}", change.path, model_.block_value, model_.unblock_value));
  if (port->receives) {
    output_blocks_.emplace_back(port->tor, word != "normal");
    return {};
  }
  remember(port->tor);
  blocked_[port->tor] = word != "normal";
  return {};
}

std::optional<SwitchPort> OcsConfig::port_in(const PathPattern& pattern, std::string_view path) const {
  const std::optional<std::string> name = pattern.match(path);
  return name ? names_.parse(*name) : std::nullopt;
}

GnmiResult<simdjson::dom::element> OcsConfig::unwrap(const GnmiUpdate& change, std::string_view name) const {
  thread_local simdjson::dom::parser
      parser;  // One for all of a thread's devices, so that it stays in the cache.
  simdjson::dom::element value;
  if (parser.parse(change.value).get(value) != simdjson::SUCCESS)
    return invalid(fmt::format("the value of {} is not JSON", change.path));
  simdjson::dom::element inner;
  if (member_of(value, name).get(inner) != simdjson::SUCCESS) {
    if (habits_.needs_wrapping)
      return invalid(fmt::format("the value of {} must be inside \"{}\"", change.path, name));
    return value;
  }
  if (!change.path.ends_with(']')) return inner;
  if (inner.at(0).get(value) == simdjson::SUCCESS) return value;
  return invalid(fmt::format("{} must be an array", name));
}

GnmiResult<GnmiUpdate> OcsConfig::get(const std::string& path) const {
  const std::string plain = without_modules(path);
  const bool connections = is_under(kConnections, plain);
  if (connections == is_under(kPortSettings, plain)) return no_such_path(path);
  std::vector<std::string> entries;
  for (const TorId src : matching_.tors()) {
    const std::string a = names_.name({src, false});
    if (!connections) {
      for (const bool output : {false, true}) {
        const bool blocked = output ? output_blocked_[src] : blocked_[src];
        entries.push_back(fmt::format(R"({{"simplex_port_id":"{}","config_status":{}}})",
                                      names_.name({src, output}),
                                      blocked ? model_.block_value : model_.unblock_value));
      }
    } else if (const TorId dst = matching_.dst_of(src); dst != kNoTor) {
      entries.push_back(fmt::format(R"({{"cross_connect_id":"{0}-{1}","a_side":"{0}","b_side":"{1}"}})", a,
                                    names_.name({dst, true})));
    }
  }
  if (entries.empty() && habits_.empty_not_found) return no_such_path(path);
  const std::string_view table = connections ? "OCS_CROSS_CONNECT" : "OCS_PORT";
  const std::string list = fmt::format("{}_LIST\":[{}]", table, fmt::join(entries, ","));
  return GnmiUpdate{path, plain.ends_with("_LIST")
                              ? fmt::format(R"({{"sonic-ocs:{}}})", list)
                              : fmt::format(R"({{"sonic-ocs:{}":{{"{}}}}})", table, list)};
}

GnmiResult<> OcsConfig::connect(std::string_view id, const GnmiUpdate& change) {
  const PortSetting named = HELIO_TRY(parse_id(id));
  const simdjson::dom::element leaves = HELIO_TRY(unwrap(change, "OCS_CROSS_CONNECT_LIST"));
  const auto says = [&](std::string_view leaf, SwitchPort port) {
    std::string_view text;
    return member_of(leaves, leaf).get(text) == simdjson::SUCCESS && names_.parse(text) == port;
  };
  if (!says("a_side", {named.src, false}) || !says("b_side", {named.dst, true}))
    return invalid(fmt::format("{} needs an a_side and a b_side that match its name", id));
  if (matching_.dst_of(named.src) == named.dst) return {};
  for (const SwitchPort port : {SwitchPort{named.src, false}, {named.dst, true}}) {
    if (std::ranges::count(refused_, port) > 0)
      return invalid(fmt::format("port {} is not licensed", names_.name(port)));
  }
  if (matching_.dst_of(named.src) != kNoTor || matching_.src_of(named.dst) != kNoTor)
    return invalid(fmt::format("{} needs a port that another cross-connect has", id));
  remember(named.src);
  matching_.connect(named.src, named.dst);
  return {};
}

GnmiResult<PortSetting> OcsConfig::parse_id(std::string_view id) const {
  const std::size_t dash = id.find('-');
  const std::optional<SwitchPort> a = names_.parse(id.substr(0, dash));
  const std::optional<SwitchPort> b = names_.parse(id.substr(dash + 1));
  if (a && b && !a->receives && b->receives) return PortSetting{a->tor, b->tor};
  return invalid(
      fmt::format("{} is not like 1A-2B, with ports from {} to {}", id, names_.first, names_.last()));
}

}  // namespace heliostat
