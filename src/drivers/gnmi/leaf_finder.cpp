#include "drivers/gnmi/leaf_finder.h"

#include "drivers/gnmi/ocs_model.h"

namespace heliostat {
namespace {

constexpr std::string_view kPortPlaceholder = "{port}";

// Takes "/name[key=a/b]" off the front, and returns it without the slash.
std::string_view take_element(std::string_view& path) {
  std::size_t end = path.find_first_of("/[", 1);
  while (end < path.size() && path[end] == '[') end = path.find_first_of("/[", path.find(']', end));
  const std::string_view element = path.substr(0, end);
  path.remove_prefix(element.size());
  return element.substr(1);
}

std::string_view key_value(std::string_view element, const std::string& key) {
  const std::size_t at = element.find('[' + key + '=');
  if (at == std::string_view::npos) return {};
  element.remove_prefix(at + key.size() + 2);
  return element.substr(0, element.find(']'));
}

bool find_member(simdjson::dom::element value, std::string_view name, simdjson::dom::element& member) {
  simdjson::dom::object object;
  if (value.get(object) != simdjson::SUCCESS) return false;
  for (const auto [key, each] : object) {
    if (key.substr(key.find(':') + 1) != name) continue;
    member = each;
    return true;
  }
  return false;
}

}  // namespace

LeafFinder::LeafFinder(std::string_view pattern) {
  const std::string plain = without_modules(pattern);
  for (std::string_view rest = plain; !rest.empty();) {
    const std::string_view text = take_element(rest);
    Step& step = steps_.emplace_back(std::string(text), std::string(text.substr(0, text.find('['))));
    const std::size_t at = text.find(kPortPlaceholder);
    if (at == std::string_view::npos) continue;
    std::string_view word = step.name;
    if (at > word.size()) {
      const std::size_t key = text.rfind('[', at) + 1;
      step.key = text.substr(key, text.find('=', key) - key);
      word = key_value(text, step.key);
    }
    const std::size_t start = std::min(word.find(kPortPlaceholder), word.size());
    step.before = word.substr(0, start);
    step.after = word.substr(std::min(start + kPortPlaceholder.size(), word.size()));
    step.has_port = true;
  }
}

std::string_view LeafFinder::Step::port_in(std::string_view word) const {
  const std::size_t fixed = before.size() + after.size();
  if (word.size() <= fixed || !word.starts_with(before) || !word.ends_with(after)) return {};
  return word.substr(before.size(), word.size() - fixed);
}

void LeafFinder::find(std::string_view path, const simdjson::dom::element* value, const Found& found) const {
  std::string_view port;
  std::size_t depth = 0;
  for (; !path.empty(); ++depth) {
    if (depth == steps_.size()) return;
    const Step& step = steps_[depth];
    const std::string_view element = take_element(path);
    if (element == step.name || element == step.text) continue;
    if (!step.has_port || (!step.key.empty() && element.substr(0, element.find('[')) != step.name)) return;
    const std::string_view word = step.key.empty() ? element : key_value(element, step.key);
    if (word == "*") continue;
    port = step.port_in(word);
    if (port.empty()) return;
  }
  if (value == nullptr) return found(port, {});
  simdjson::dom::element bare = *value;
  if (depth > 0) find_member(*value, steps_[depth - 1].name, bare);
  descend(bare, depth, port, found);
}

// NOLINTNEXTLINE(misc-no-recursion): no deeper than the JSON, which the parser bounds.
void LeafFinder::descend(simdjson::dom::element value, std::size_t depth, std::string_view port,
                         const Found& found) const {
  simdjson::dom::element member;
  if (simdjson::dom::array entries; depth > 0 && value.get(entries) == simdjson::SUCCESS) {
    const Step& list = steps_[depth - 1];
    for (const simdjson::dom::element entry : entries) {
      std::string_view word;
      const bool keyed = find_member(entry, list.key, member) && member.get(word) == simdjson::SUCCESS;
      if (!keyed || !list.port_in(word).empty())
        descend(entry, depth, keyed ? list.port_in(word) : port, found);
    }
    return;
  }
  if (std::string_view text; depth == steps_.size()) {
    if (!port.empty() && value.get(text) == simdjson::SUCCESS) found(port, text);
    return;
  }
  simdjson::dom::object object;
  if (value.get(object) != simdjson::SUCCESS) return;
  if (object.size() == 0) return found(port, {});  // So SONiC's databases say that a row is gone.
  const Step& step = steps_[depth];
  if (!step.has_port || !step.key.empty()) {
    if (find_member(value, step.name, member)) descend(member, depth + 1, port, found);
    return;
  }
  for (const auto [name, row] : object) {
    if (!step.port_in(name).empty()) descend(row, depth + 1, step.port_in(name), found);
  }
}

}  // namespace heliostat
