#include "drivers/gnmi/ocs_codec.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <regex>

#include "drivers/gnmi/leaf_finder.h"
#include "formats/text/json_text.h"

namespace heliostat {
namespace {

// The elements of a pattern that come before the one with its placeholder.
std::string branch_of(const std::string& pattern) {
  const std::size_t placeholder = pattern.find('{');
  const std::size_t bracket = pattern.rfind('[', placeholder);
  const bool in_key = bracket != std::string::npos && pattern.find(']', bracket) > placeholder;
  return pattern.substr(0, pattern.rfind('/', in_key ? bracket : placeholder));
}

// SONiC's modules take a value only inside its own name, and a list's entry inside an array as well.
std::string wrapped(const std::string& path, const std::string& value) {
  if (!path.starts_with("/sonic-")) return value;
  const std::string module = path.substr(1, path.find_first_of(":/", 1) - 1);
  std::string name =
      without_modules(path.ends_with(']') ? path.substr(0, path.find('[', branch_of(path).size())) : path);
  name.erase(0, name.rfind('/') + 1);
  if (value.contains(name + '"')) return value;
  return path.ends_with(']') ? fmt::format(R"({{"{}:{}":[{}]}})", module, name, value)
                             : fmt::format(R"({{"{}:{}":{}}})", module, name, value);
}

// The JSON lasts until the thread's next call.
Result<simdjson::dom::element> parse_value(const GnmiUpdate& update) {
  thread_local simdjson::dom::parser parser;
  simdjson::dom::element value;
  if (parser.parse(update.value.empty() ? "null" : update.value).get(value) == simdjson::SUCCESS)
    return value;
  return failed("its value of {} is not JSON", update.path);
}

// The member of a cross-connect whose value is that placeholder. Empty if the template has none.
std::string key_of(std::string_view placeholder, const std::string& connection_value) {
  const std::regex member(fmt::format(R"re("([^"]*)"\s*:\s*"\{{{}\}}")re", placeholder));
  std::smatch found;
  return std::regex_search(connection_value, found, member) ? without_modules(found.str(1)) : "";
}

struct NameHash : std::hash<std::string_view> {
  using is_transparent = void;
};

class Codec final : public OcsCodec {
 public:
  explicit Codec(const DeviceSettings& device) : model_(device.model), cabling_(device.cabling) {
    for (const TorId tor : cabling_.ids()) {
      by_name_[cabling_[tor].a] = {tor, false};
      by_name_[cabling_[tor].b] = {tor, true};
    }
  }

  // A database has no wildcards, but tells of every row of a table.
  [[nodiscard]] GnmiSubscription subscription() const override {
    GnmiSubscription request{.scope = {model_.state_target, model_.state_origin}};
    for (const std::string& pattern : {model_.peer_path, model_.status_path}) {
      std::string path = pattern.contains('[') ? for_port(pattern, "*") : branch_of(pattern);
      if (request.paths.empty() || request.paths.back() != path) request.paths.push_back(std::move(path));
    }
    return request;
  }

  [[nodiscard]] Result<StateChanges> read_state(const GnmiNotification& notification) const override {
    StateChanges changes;
    const LeafFinder::Found take_peer = [&](std::string_view name, std::string_view peer) {
      const std::optional<SwitchPort> port = port_named(name);
      if (port && !port->receives) changes.peers.emplace_back(port->tor, peer_named(peer));
      if (const auto fed = port ? std::nullopt : port_named(peer); fed && fed->receives)
        changes.feeders.emplace_back(fed->tor, connection_path_.fill(name, peer));
    };
    const LeafFinder::Found take_status = [&](std::string_view name, std::string_view status) {
      if (name.empty()) changes.all_gone = true;
      if (const auto port = port_named(name)) changes.statuses.emplace_back(*port, status_named(status));
    };
    const auto take = [&](const std::string& path, const simdjson::dom::element* value) {
      const std::string plain = without_modules(path);
      peers_.find(plain, value, take_peer);
      statuses_.find(plain, value, take_status);
    };
    for (const std::string& path : notification.deletes) take(path, nullptr);
    for (const GnmiUpdate& update : notification.updates) {
      const simdjson::dom::element value = HELIO_TRY(parse_value(update));
      take(update.path, &value);
    }
    return changes;
  }

  [[nodiscard]] Result<> check_cabling(const DeviceState& state) const override {
    const auto absent = [](PortStatus status) { return status == PortStatus::kAbsent; };
    const bool lacks_a = std::ranges::all_of(state, absent, &PortState::status);
    if (!lacks_a && !std::ranges::all_of(state, absent, &PortState::receive_status)) return {};
    const Cable& first = cabling_[TorId(0)];
    return failed("it has nothing at {}, for ToR 0, nor for the others; check the cabling and the model",
                  for_port(model_.status_path, lacks_a ? first.a : first.b));
  }

  [[nodiscard]] std::string connections_branch() const override { return branch_of(model_.connection_path); }
  [[nodiscard]] std::string blocks_branch() const override { return branch_of(model_.block_path); }

  [[nodiscard]] Result<DeviceConfig> read_config(const GnmiNotification& connections,
                                                 const GnmiNotification& blocks,
                                                 const DeviceState& state) const override {
    DeviceConfig config(cabling_.size());
    for (const GnmiUpdate& update : connections.updates)
      read_connections(HELIO_TRY(parse_value(update)), state, config);
    const LeafFinder finder(model_.block_path);
    for (const GnmiUpdate& update : blocks.updates) {
      const simdjson::dom::element value = HELIO_TRY(parse_value(update));
      finder.find(without_modules(update.path), &value, [&](std::string_view name, std::string_view text) {
        const std::optional<SwitchPort> port = port_named(name);
        if (!port || port->receives) return;
        const std::string quoted = fmt::format("\"{}\"", text);
        if (model_.block_value.contains(quoted)) config[port->tor].blocked = true;
        if (model_.unblock_value.contains(quoted)) config[port->tor].blocked = false;
      });
    }
    return config;
  }

  [[nodiscard]] GnmiSet write(const ConfigChanges& changes) const override {
    GnmiSet set{.scope = {model_.target, model_.origin}};
    set.deletes.reserve(changes.disconnect.size());
    set.updates.reserve(changes.block.size() + changes.connect.size());
    set.deletes.insert(set.deletes.end(), changes.evict.begin(), changes.evict.end());
    for (const auto& [src, peer] : changes.disconnect) {
      set.deletes.push_back(
          connection_path_.fill(cabling_[src].a, peer.tor == kNoTor ? peer.uncabled : cabling_[peer.tor].b));
    }
    for (const auto& [src, blocked] : changes.block)
      set.updates.push_back({block_path_.fill(cabling_[src].a), blocked ? block_value_ : unblock_value_});
    for (const auto& [src, dst] : changes.connect) {
      set.updates.push_back({connection_path_.fill(cabling_[src].a, cabling_[dst].b),
                             connection_value_.fill(cabling_[src].a, cabling_[dst].b)});
    }
    return set;
  }

  [[nodiscard]] std::size_t most_ports_in_set() const override {
    // A gRPC server takes 4 MiB by default. The rest is room for the encoding.
    constexpr std::size_t kMostText = std::size_t{3} << 20;
    const auto letters = [&](TorId tor) { return cabling_[tor].a.size() + cabling_[tor].b.size(); };
    const TorId tor = std::ranges::max(cabling_.ids(), {}, letters);
    const GnmiSet move =
        write({.disconnect = {{tor, Peer{tor}}}, .block = {{tor, true}}, .connect = {{tor, tor}}});
    std::size_t text = move.deletes.front().size();
    for (const GnmiUpdate& update : move.updates) text += update.path.size() + update.value.size();
    return std::max<std::size_t>(kMostText / text, 1);
  }

  [[nodiscard]] std::string label_path() const override {
    return for_port(model_.label_path, cabling_[TorId(0)].b);
  }
  [[nodiscard]] std::string labels_branch() const override { return branch_of(model_.label_path); }
  [[nodiscard]] Result<std::string> read_label(const GnmiNotification& answer) const override {
    std::string label;
    for (const GnmiUpdate& update : answer.updates) {
      const simdjson::dom::element value = HELIO_TRY(parse_value(update));
      LeafFinder(model_.label_path)
          .find(without_modules(update.path), &value, [&](std::string_view name, std::string_view text) {
            if (name == cabling_[TorId(0)].b) label = text;
          });
    }
    return label;
  }
  [[nodiscard]] GnmiSet write_label(const std::string& text) const override {
    const TextTemplate value(wrapped(model_.label_path, "{text}"), "{text}");
    return {.scope = {model_.target, model_.origin},
            .updates = {{label_path(), value.fill(Json(text).dump())}}};
  }

 private:
  [[nodiscard]] std::optional<SwitchPort> port_named(std::string_view name) const {
    const auto found = by_name_.find(name);
    return found == by_name_.end() ? std::nullopt : std::optional(found->second);
  }
  [[nodiscard]] Peer peer_named(std::string_view name) const {
    const std::optional<SwitchPort> port = name.empty() ? std::nullopt : port_named(name);
    return port && port->receives ? Peer{port->tor} : Peer{.uncabled = std::string(name)};
  }
  [[nodiscard]] PortStatus status_named(std::string_view name) const {
    if (name.empty()) return PortStatus::kAbsent;
    if (name == model_.tuning) return PortStatus::kTuning;
    if (name == model_.tuned) return PortStatus::kTuned;
    return name == model_.failed ? PortStatus::kFailed : PortStatus::kDark;
  }

  // In any model, a cross-connect is an object that names its two ports.
  // NOLINTNEXTLINE(misc-no-recursion): no deeper than the JSON, which the parser bounds.
  void read_connections(simdjson::dom::element value, const DeviceState& state, DeviceConfig& config) const {
    if (simdjson::dom::array items; value.get(items) == simdjson::SUCCESS) {
      for (const simdjson::dom::element item : items) read_connections(item, state, config);
    }
    simdjson::dom::object object;
    if (value.get(object) != simdjson::SUCCESS) return;
    TorId src = kNoTor;
    TorId dst = kNoTor;
    std::string_view side_a;
    std::string_view side_b;
    std::string_view id;
    for (const auto [key, member] : object) {
      std::string_view text;
      if (member.get(text) != simdjson::SUCCESS) read_connections(member, state, config);
      if (const auto port = port_named(text)) (port->receives ? dst : src) = port->tor;
      const std::string name = without_modules(key);
      if (name == side_a_key_) side_a = text;
      if (name == side_b_key_) side_b = text;
      if (name == id_key_) id = text;
    }
    if (src != kNoTor) {
      const Peer spare = side_b.empty() ? state[src].peer : Peer{.uncabled = std::string(side_b)};
      config[src].peer = dst == kNoTor ? spare : Peer{dst};
      const std::string_view a = cabling_[src].a;
      const std::string_view b = dst == kNoTor ? spare.uncabled : cabling_[dst].b;
      if (!id.empty() && id != connection_id_.fill(a, b)) config[src].path = path_of(id, a, b);
    } else if (dst != kNoTor && !(side_a.empty() && id.empty())) {
      config[dst].fed_by = path_of(id, side_a, cabling_[dst].b);
    }
  }

  // With no id, it is taken to be named as ours are.
  [[nodiscard]] std::string path_of(std::string_view id, std::string_view a, std::string_view b) const {
    if (id.empty()) return connection_path_.fill(a, b);
    std::string escaped;
    for (const char letter : id) {
      if (letter == ']' || letter == '\\') escaped += '\\';
      escaped += letter;
    }
    return TextTemplate(TextTemplate(model_.connection_path, "{a}", "{b}").fill(a, b), "{id}").fill(escaped);
  }

  [[nodiscard]] TextTemplate connection_template(std::string_view text) const {
    return {TextTemplate(text, "{id}").fill(model_.connection_id), "{a}", "{b}"};
  }

  const OcsModel& model_;
  const Cables& cabling_;
  boost::unordered_flat_map<std::string, SwitchPort, NameHash, std::equal_to<>> by_name_;
  const LeafFinder peers_{model_.peer_path};
  const LeafFinder statuses_{model_.status_path};
  const TextTemplate connection_path_ = connection_template(model_.connection_path);
  const TextTemplate connection_value_ =
      connection_template(wrapped(model_.connection_path, model_.connection_value));
  const TextTemplate connection_id_{model_.connection_id, "{a}", "{b}"};
  const std::string side_a_key_ = key_of("a", model_.connection_value);
  const std::string side_b_key_ = key_of("b", model_.connection_value);
  const std::string id_key_ = key_of("id", model_.connection_value);
  const TextTemplate block_path_{model_.block_path, "{port}"};
  const std::string block_value_ = wrapped(model_.block_path, model_.block_value);
  const std::string unblock_value_ = wrapped(model_.block_path, model_.unblock_value);
};

}  // namespace

std::unique_ptr<OcsCodec> make_ocs_codec(const DeviceSettings& device) {
  return std::make_unique<Codec>(device);
}

}  // namespace heliostat
