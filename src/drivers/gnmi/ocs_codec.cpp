#include "drivers/gnmi/ocs_codec.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <ranges>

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

// A list at the top of the tree is asked for by its name, as the root would bring all the rest.
std::string branch_to_read(const std::string& pattern) {
  const std::string branch = branch_of(pattern);
  return branch.empty() && pattern.contains('[') ? pattern.substr(0, pattern.find('[')) : branch;
}

// The branch that holds a leaf, if that is still one port's.
std::string parent_of(const std::string& pattern) {
  const std::string parent = pattern.substr(0, pattern.rfind('/'));
  return parent.contains("{port}") && !pattern.ends_with(']') ? parent : pattern;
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

// Where a cross-connect names one of its ports.
struct Side {
  LeafFinder finder;
  Affixes name;
};

// Empty if the model's value has no leaf with that placeholder.
std::optional<Side> side_of(std::string_view placeholder, const OcsModel& model) {
  // Digits make the template JSON, whether its ports are text or numbers.
  constexpr std::string_view kMark = "90817263";
  std::string text = TextTemplate(model.connection_value, placeholder).fill(kMark);
  for (const char* other : {"{a}", "{b}", "{id}"}) text = TextTemplate(text, other).fill("1");
  const Json leaves = Json::parse(text, nullptr, false).flatten();
  for (const auto& [pointer, value] : leaves.items()) {
    const auto name = Affixes::around(kMark, value.is_string() ? value.get<std::string>() : value.dump());
    if (!name) continue;
    // The template may be wrapped in the list's name and an array already.
    const std::size_t wrapping = pointer.find("/0/");
    const std::string below = wrapping == std::string::npos ? pointer : pointer.substr(wrapping + 2);
    return Side{LeafFinder(model.connection_path + below, "{id}"), *name};
  }
  return std::nullopt;
}

// The text of the one leaf that a model's value sets, wrapped or not.
std::string leaf_of(const std::string& value) {
  const Json leaves = Json::parse(value, nullptr, false).flatten();
  return leaves.front().is_string() ? leaves.front().get<std::string>() : leaves.front().dump();
}

// Text that names an identity may have a module in front, in the model or from the device.
bool says(std::string_view found, std::string_view word) {
  if (found.size() == word.size()) return found == word;
  return found.size() > word.size() ? found.ends_with(word) && local_name(found) == word
                                    : word.ends_with(found) && local_name(word) == found;
}

// Some servers leave out the path in the answer to a Get, and mean the one that was asked for.
Result<> find_in_answer(const LeafFinder& finder, const GnmiNotification& answer, const std::string& asked,
                        const LeafFinder::Found& found) {
  for (const GnmiUpdate& update : answer.updates) {
    UpdateValue value(update);
    HELIO_TRY(finder.find(update.path, value, found));
    if (update.path.size() <= 1) HELIO_TRY(finder.find(asked, value, found));
  }
  return {};
}

// Keeps only the last word on each port, so that one which is replaced does not seem to have gone meanwhile.
template <class Port, class Value>
void keep_last(std::vector<std::pair<Port, Value>>& changes) {
  std::ranges::reverse(changes);
  std::ranges::stable_sort(changes, {}, &std::pair<Port, Value>::first);
  changes.erase(std::ranges::unique(changes, {}, &std::pair<Port, Value>::first).begin(), changes.end());
}

// When a row of its database goes, SONiC deletes the whole table, and gives just that row, with no fields, as
// the table's value. The other rows are still there.
std::vector<std::string> deleted_paths(const GnmiNotification& notification, const OcsModel& model) {
  if (!model.is_sonic() || notification.atomic || notification.deletes.size() != 1 ||
      notification.updates.size() != 1)
    return notification.deletes;
  const GnmiUpdate& table = notification.updates.front();
  if (table.path != notification.deletes.front() || table.path != branch_of(model.status_path))
    return notification.deletes;
  const Json rows = Json::parse(table.value, nullptr, false);
  if (!rows.is_object() || rows.size() != 1 || rows.front() != Json::object()) return notification.deletes;
  return {table.path + '/' + rows.begin().key()};
}

// For about as many rows as the notification has room for.
void make_room(const GnmiNotification& notification, StateChanges& changes) {
  constexpr std::size_t kLettersOfRow = 56;
  std::size_t rows = notification.updates.size();
  for (const GnmiUpdate& update : notification.updates) rows += update.value.size() / kLettersOfRow;
  changes.peers.reserve(rows);
  changes.sources.reserve(rows);
  changes.statuses.reserve(rows);
}

struct NameHash : std::hash<std::string_view> {
  using is_transparent = void;
};

class Codec final : public OcsCodec {
 public:
  explicit Codec(const DeviceSettings& device)
      : model_(device.model), cabling_(device.cabling), two_way_(device.two_way) {
    for (const TorId tor : cabling_.ids()) {
      by_name_[cabling_[tor].a] = {tor, false};
      by_name_[cabling_[tor].b] = {tor, true};
    }
    by_name_.erase("");
  }

  // A database has no wildcards, but tells of every row of a table. A server may also refuse a part of a
  // branch that it sends atomically.
  [[nodiscard]] std::vector<std::vector<std::string>> state_paths() const override {
    std::vector<std::vector<std::string>> ways(3);
    for (const std::string& pattern : {model_.peer_path, model_.status_path}) {
      const std::string whole = branch_to_read(pattern);
      ways[0].push_back(pattern.contains('[') ? for_port(pattern, "*") : whole);
      ways[1].push_back(pattern.contains('[') ? for_port(parent_of(pattern), "*") : whole);
      ways[2].push_back(whole);
    }
    for (std::vector<std::string>& paths : ways) paths.erase(std::ranges::unique(paths).begin(), paths.end());
    ways.erase(std::ranges::unique(ways).begin(), ways.end());
    return ways;
  }

  [[nodiscard]] Result<StateChanges> read_state(const GnmiNotification& notification) const override {
    StateChanges changes;
    make_room(notification, changes);
    const LeafFinder::Found take_peer = [&](std::string_view name, std::string_view peer) {
      const bool cabled = for_ports_named(name, [&](SwitchPort port) {
        if (port.receives) {
          changes.sources.emplace_back(port.tor, input_named(peer));
        } else {
          changes.peers.emplace_back(port.tor, peer_named(peer));
        }
      });
      if (const auto fed = cabled ? std::nullopt : port_named(peer); fed && fed->receives && !two_way_)
        changes.feeders.emplace_back(fed->tor, connection_path_.fill(name, peer));
    };
    const LeafFinder::Found take_status = [&](std::string_view name, std::string_view status) {
      if (name.empty() || !status.empty()) changes.all_gone = name.empty();
      for_ports_named(name,
                      [&](SwitchPort port) { changes.statuses.emplace_back(port, status_named(status)); });
    };
    for (const std::string& path : deleted_paths(notification, model_)) {
      peers_.find_deleted(path, take_peer);
      statuses_.find_deleted(path, take_status);
    }
    for (const GnmiUpdate& update : notification.updates) {
      UpdateValue value(update);
      HELIO_TRY(peers_.find(update.path, value, take_peer));
      HELIO_TRY(statuses_.find(update.path, value, take_status));
    }
    if (!notification.deletes.empty()) {
      keep_last(changes.peers);
      keep_last(changes.statuses);
    }
    return changes;
  }

  [[nodiscard]] Result<> check_cabling(const DeviceState& state) const override {
    const auto absent = [](PortStatus status) { return status == PortStatus::kAbsent; };
    const bool lacks_a = std::ranges::all_of(state, absent, &PortState::status);
    if (!lacks_a && !std::ranges::all_of(state, absent, &PortState::receive_status)) return {};
    const Cable first = first_names();
    return failed("it has nothing at {}, nor for any other such port; check the cabling and the model",
                  for_port(model_.status_path, lacks_a ? first.a : first.b));
  }

  [[nodiscard]] std::string connections_branch() const override {
    return branch_to_read(model_.connection_path);
  }
  [[nodiscard]] std::string blocks_branch() const override { return branch_to_read(model_.block_path); }

  Result<> read_connections(const GnmiNotification& answer, DeviceConfig& config) const override {
    if (!side_b_) return failed("the model's connection_value is not JSON with {{b}} in a leaf");
    using Ports = std::map<std::string, std::string, std::less<>>;  // By the cross-connect's id.
    const auto ports_on = [&](const Side& side) -> Result<Ports> {
      Ports ports;
      HELIO_TRY(find_in_answer(side.finder, answer, connections_branch(),
                               [&](std::string_view id, std::string_view text) {
                                 if (const std::string_view name = side.name.inside(text); !name.empty())
                                   ports[std::string(id)] = name;
                               }));
      return ports;
    };
    Ports entered;
    if (side_a_) entered = HELIO_TRY(ports_on(*side_a_));
    const Ports left = HELIO_TRY(ports_on(*side_b_));
    for (const auto& [id, b] : left) {
      // In some models only the id names the port that light enters.
      const auto in_id =
          entered.contains(id) ? std::nullopt : Affixes::around("{a}", connection_id_.fill("{a}", b));
      add_connection(id, in_id ? in_id->inside(id) : entered[id], b, config);
    }
    return {};
  }

  Result<> read_blocks(const GnmiNotification& answer, DeviceConfig& config) const override {
    const std::string blocked = leaf_of(model_.block_value);
    const std::string open = leaf_of(model_.unblock_value);
    return find_in_answer(LeafFinder(model_.block_path, "{port}"), answer, blocks_branch(),
                          [&](std::string_view name, std::string_view text) {
                            const std::optional<SwitchPort> port = port_named(name);
                            if (!port || (!says(text, blocked) && !says(text, open))) return;
                            if (port->receives) {
                              config[port->tor].output_blocked = says(text, blocked);
                            } else {
                              config[port->tor].blocked = says(text, blocked);
                            }
                          });
  }

  [[nodiscard]] GnmiSet write(const ConfigChanges& changes) const override {
    GnmiSet set{.scope = {model_.target, model_.origin}};
    set.deletes.reserve(changes.disconnect.size());
    set.updates.reserve(changes.block.size() + changes.connect.size());
    set.deletes.insert(set.deletes.end(), changes.evict.begin(), changes.evict.end());
    for (const auto& [src, peer] : changes.disconnect) {
      const auto [from, to] = in_order(src, peer.tor);
      set.deletes.push_back(
          connection_path_.fill(cabling_[from].a, to == kNoTor ? peer.uncabled.view() : cabling_[to].b));
    }
    if (two_way_) {
      std::ranges::sort(set.deletes);
      set.deletes.erase(std::ranges::unique(set.deletes).begin(), set.deletes.end());
    }
    for (const auto& [src, blocked] : changes.block)
      set.updates.push_back({block_path_.fill(cabling_[src].a), blocked ? block_value_ : unblock_value_});
    for (const TorId dst : changes.open_outputs)
      set.updates.push_back({block_path_.fill(cabling_[dst].b), unblock_value_});
    for (const auto& [src, dst] : changes.connect) {
      if (in_order(src, dst).first != src) continue;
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

  [[nodiscard]] GnmiSet write_nothing() const override {
    const Cable first = first_names();
    // No cross-connect begins at an output, or joins a port to itself. But any two-way port may name one.
    const bool may_exist = two_way_ && !model_.connection_id.contains("{b}");
    return write({.evict = {connection_path_.fill(may_exist ? "heliostat-nothing" : first.b, first.a)}});
  }

 private:
  // Both directions between two-way ports are one cross-connect, which we make from the lower ToR's port.
  [[nodiscard]] std::pair<TorId, TorId> in_order(TorId src, TorId dst) const {
    return two_way_ && dst != kNoTor && dst < src ? std::pair(dst, src) : std::pair(src, dst);
  }
  // A two-way port is found as an output.
  [[nodiscard]] std::optional<SwitchPort> port_named(std::string_view name) const {
    const auto found = by_name_.find(name);
    return found == by_name_.end() ? std::nullopt : std::optional(found->second);
  }
  [[nodiscard]] TorId input_named(std::string_view name) const {
    const std::optional<SwitchPort> port = port_named(name);
    return port && (two_way_ || !port->receives) ? port->tor : kNoTor;
  }
  [[nodiscard]] Cable first_names() const {
    Cable first;
    for (const Cable& cable : cabling_ | std::views::reverse) {
      if (!cable.a.empty()) first.a = cable.a;
      if (!cable.b.empty()) first.b = cable.b;
    }
    return first;
  }
  // An empty name stands for every port. Returns false if the name is of none that is cabled.
  bool for_ports_named(std::string_view name, const auto& each) const {
    if (!name.empty()) {
      const std::optional<SwitchPort> port = port_named(name);
      if (port) each(*port);
      if (port && two_way_) each(SwitchPort{port->tor, false});
      return port.has_value();
    }
    for (const TorId tor : cabling_.ids()) {
      for (const bool receives : {false, true}) each(SwitchPort{tor, receives});
    }
    return true;
  }
  // A model whose ports are numbers has no empty text, and says 0.
  [[nodiscard]] Peer peer_named(std::string_view name) const {
    const std::optional<SwitchPort> port = name.empty() ? std::nullopt : port_named(name);
    if (port && port->receives) return {port->tor};
    return {.uncabled = name == "0" ? "" : name};
  }
  [[nodiscard]] PortStatus status_named(std::string_view name) const {
    if (name.empty()) return PortStatus::kAbsent;
    if (says(name, model_.tuned)) return PortStatus::kTuned;
    if (says(name, model_.tuning)) return PortStatus::kTuning;
    return says(name, model_.failed) ? PortStatus::kFailed : PortStatus::kDark;
  }

  void add_connection(std::string_view id, std::string_view a, std::string_view b,
                      DeviceConfig& config) const {
    if (two_way_) return add_link(id, a, b, config);
    const Peer peer = peer_named(b);
    if (const std::optional<SwitchPort> src = port_named(a); src && !src->receives) {
      config[src->tor].peer = peer;
      if (id != connection_id_.fill(a, b)) config[src->tor].path = path_of(id, a, b);
    } else if (peer.tor != kNoTor) {
      config[peer.tor].fed_by = path_of(id, a, b);
    }
  }

  void add_link(std::string_view id, std::string_view a, std::string_view b, DeviceConfig& config) const {
    const TorId first = input_named(a);
    const TorId second = input_named(b);
    const bool as_ours =
        id == connection_id_.fill(a, b) && first != kNoTor && in_order(first, second).first == first;
    for (const auto& [tor, other] : {std::pair{first, b}, {second, a}}) {
      if (tor == kNoTor) continue;
      config[tor].peer = peer_named(other);
      if (!as_ours) config[tor].path = path_of(id, a, b);
    }
  }

  [[nodiscard]] std::string path_of(std::string_view id, std::string_view a, std::string_view b) const {
    std::string escaped;
    for (const char letter : id) {
      if (letter == ']' || letter == '\\' || (letter == '/' && !model_.connection_path.ends_with(']')))
        escaped += '\\';
      escaped += letter;
    }
    return TextTemplate(TextTemplate(model_.connection_path, "{a}", "{b}").fill(a, b), "{id}").fill(escaped);
  }

  [[nodiscard]] TextTemplate connection_template(std::string_view text) const {
    return {TextTemplate(text, "{id}").fill(model_.connection_id), "{a}", "{b}"};
  }

  const OcsModel& model_;
  const Cables& cabling_;
  const bool two_way_;
  boost::unordered_flat_map<std::string, SwitchPort, NameHash, std::equal_to<>> by_name_;
  const LeafFinder peers_{model_.peer_path, "{port}"};
  const LeafFinder statuses_{model_.status_path, "{port}"};
  const TextTemplate connection_path_ = connection_template(model_.connection_path);
  const TextTemplate connection_value_ =
      connection_template(wrapped(model_.connection_path, model_.connection_value));
  const TextTemplate connection_id_{model_.connection_id, "{a}", "{b}"};
  const std::optional<Side> side_a_ = side_of("{a}", model_);
  const std::optional<Side> side_b_ = side_of("{b}", model_);
  const TextTemplate block_path_{model_.block_path, "{port}"};
  const std::string block_value_ = wrapped(model_.block_path, model_.block_value);
  const std::string unblock_value_ = wrapped(model_.block_path, model_.unblock_value);
};

}  // namespace

std::unique_ptr<OcsCodec> make_ocs_codec(const DeviceSettings& device) {
  return std::make_unique<Codec>(device);
}

struct SharedCodecs::Entry {
  const DeviceSettings device;
  const Codec codec{device};
};

std::shared_ptr<const OcsCodec> SharedCodecs::for_device(const DeviceSettings& device) {
  const auto terms = [](const DeviceSettings& each) {
    return std::tie(each.two_way, each.model, each.cabling);
  };
  auto found = std::ranges::find_if(entries_,
                                    [&](const auto& entry) { return terms(entry->device) == terms(device); });
  if (found == entries_.end()) found = entries_.insert(found, std::make_shared<const Entry>(device));
  return {*found, &(*found)->codec};
}

}  // namespace heliostat
