#include "drivers/gnmi/leaf_finder.h"

#include <fmt/format.h>

#include <algorithm>

#include "formats/text/json_text.h"

namespace heliostat {
namespace {

using simdjson::SUCCESS;
using Element = simdjson::dom::element;

// Takes text up to either letter, and undoes its escapes.
std::string take_word(std::string_view& path, char end, char other_end) {
  std::string word;
  for (; !path.empty() && path.front() != end && path.front() != other_end; path.remove_prefix(1)) {
    if (path.front() == '\\' && path.size() > 1) path.remove_prefix(1);
    word += path.front();
  }
  return word;
}

bool take_letter(std::string_view& path, char letter) {
  if (!path.starts_with(letter)) return false;
  path.remove_prefix(1);
  return true;
}

// Takes each "[key=value]" off the front.
void take_keys(std::string_view& path, const auto& each) {
  while (take_letter(path, '[')) {
    const std::string_view key = path.substr(0, path.find('='));
    path.remove_prefix(key.size());
    take_letter(path, '=');
    each(local_name(key), take_word(path, ']', ']'));
    take_letter(path, ']');
  }
}

std::optional<Element> member_named(Element value, std::string_view name) {
  simdjson::dom::object object;
  if (value.get(object) != SUCCESS) return std::nullopt;
  for (const auto [key, member] : object) {
    if (key.ends_with(name) && (key.size() == name.size() || key[key.size() - name.size() - 1] == ':'))
      return member;
  }
  return std::nullopt;
}

// OpenConfig's models repeat a key in these two branches, and some servers give only that copy.
std::optional<std::string> key_of_entry(Element entry, std::string_view key) {
  std::optional<Element> member = member_named(entry, key);
  for (const char* copy : {"config", "state"}) {
    if (const auto branch = member ? std::nullopt : member_named(entry, copy))
      member = member_named(*branch, key);
  }
  return member ? leaf_text(*member) : std::nullopt;
}

// Text that names an identity may have a module in front.
bool same_key(std::string_view found, std::string_view wanted) {
  return found == "*" || found == wanted || local_name(found) == wanted;
}

}  // namespace

Result<Element> UpdateValue::json() {
  thread_local simdjson::dom::parser parser;
  if (json_) return *json_;
  if (update_.opaque) return failed("its value of {} is a message of its maker's own", update_.path);
  Element value;
  // Some servers leave the quotes off a leaf's text.
  if (parser.parse(update_.value).get(value) != SUCCESS &&
      (update_.value.find_first_of("{[\"") != std::string::npos ||
       parser.parse(to_text(Json(update_.value))).get(value) != SUCCESS))
    return failed("its value of {} is not JSON", update_.path);
  return json_.emplace(value);
}

// NOLINTNEXTLINE(misc-no-recursion): no deeper than the JSON, which the parser bounds.
std::optional<std::string> leaf_text(Element value) {
  using enum simdjson::dom::element_type;
  switch (value.type()) {
    case STRING:
      return std::string(value.get_string().value_unsafe());
    case DOUBLE:
      return fmt::to_string(value.get_double().value_unsafe());
    case NULL_VALUE:
      return "";
    case ARRAY: {
      Element first;
      return value.at(0).get(first) == SUCCESS ? leaf_text(first) : "";
    }
    case OBJECT:
      return std::nullopt;
    default:
      return simdjson::minify(value);
  }
}

std::optional<Affixes> Affixes::around(std::string_view placeholder, std::string_view text) {
  const std::size_t at = text.find(placeholder);
  if (at == std::string_view::npos) return std::nullopt;
  return Affixes{std::string(text.substr(0, at)), std::string(text.substr(at + placeholder.size()))};
}

std::string_view Affixes::inside(std::string_view word) const {
  const std::size_t fixed = before.size() + after.size();
  if (word.size() <= fixed || !word.starts_with(before) || !word.ends_with(after)) return {};
  return word.substr(before.size(), word.size() - fixed);
}

LeafFinder::LeafFinder(std::string_view pattern, std::string_view placeholder) {
  while (take_letter(pattern, '/')) {
    const std::string name = take_word(pattern, '/', '[');
    Step step{.name = std::string(local_name(name)), .entry = Affixes::around(placeholder, name)};
    take_keys(pattern, [&](std::string_view key, const std::string& value) {
      step.key_names.emplace(key);
      if (value.contains(placeholder)) {
        step.key = key;
        step.entry = Affixes::around(placeholder, value);
      } else {
        step.fixed_keys.emplace_back(key, value.contains('{') ? "*" : value);
      }
    });
    steps_.push_back(std::move(step));
  }
}

bool LeafFinder::has_bare_keys(std::string_view rest, std::size_t depth) const {
  if (!steps_[depth].is_list() || !take_letter(rest, '/') || rest.empty()) return false;
  if (depth + 1 == steps_.size()) return true;
  const Step& next = steps_[depth + 1];
  const bool takes_any_name = next.entry && next.key.empty();
  return !takes_any_name && local_name(take_word(rest, '/', '[')) != next.name;
}

std::optional<LeafFinder::Place> LeafFinder::follow(std::string_view path) const {
  Place place;
  for (; take_letter(path, '/') && !path.empty(); ++place.depth) {
    if (place.depth == steps_.size()) return std::nullopt;
    const Step& step = steps_[place.depth];
    place.last_name = take_word(path, '/', '[');
    bool fits = true;
    const auto take_entry_name = [&](std::string_view word) {
      if (word == "*") return;
      place.entry = step.entry->inside(word);
      fits = fits && !place.entry.empty();
    };
    if (step.entry && step.key.empty()) {
      take_entry_name(place.last_name);
    } else if (place.last_name != "*" && local_name(place.last_name) != step.name) {
      return std::nullopt;
    }
    place.whole_list = step.is_list();
    const auto take_key = [&](std::string_view key, const std::string& value) {
      place.whole_list = place.whole_list && value == "*";
      if (key == step.key) take_entry_name(value);
      for (const auto& [fixed, wanted] : step.fixed_keys)
        fits = fits && (key != fixed || wanted == "*" || same_key(value, wanted));
    };
    if (has_bare_keys(path, place.depth)) {
      for (const std::string& key : step.key_names) {
        if (take_letter(path, '/')) take_key(key, take_word(path, '/', '/'));
      }
    }
    take_keys(path, take_key);
    if (!fits) return std::nullopt;
  }
  return place;
}

void LeafFinder::find_deleted(std::string_view path, const Found& found) const {
  if (const std::optional<Place> place = follow(path)) found(place->entry, {});
}

Result<> LeafFinder::find(std::string_view path, UpdateValue& value, const Found& found) const {
  const std::optional<Place> place = follow(path);
  if (!place || value.missing()) return {};
  Element bare = HELIO_TRY(value.json());
  const std::size_t depth = place->depth;
  if (const auto inner = depth == 0 ? std::nullopt : member_named(bare, local_name(place->last_name))) {
    // A child may have its parent's name, and is then no wrapping.
    const bool namesake = depth < steps_.size() && steps_[depth].name == steps_[depth - 1].name;
    if (!namesake || member_named(*inner, steps_[depth].name)) bare = *inner;
  }
  const bool is_list = depth > 0 && (place->whole_list || (bare.is_array() && steps_[depth - 1].is_list()));
  is_list ? take_list(bare, depth, place->entry, found) : descend(bare, depth, place->entry, found);
  return {};
}

// NOLINTBEGIN(misc-no-recursion): no deeper than the pattern.
void LeafFinder::descend(Element value, std::size_t depth, std::string_view entry, const Found& found) const {
  if (depth == steps_.size()) {
    if (std::string_view text; !entry.empty() && value.get(text) == SUCCESS)
      return found(entry, text);  // Spares a copy.
    if (const std::optional<std::string> text = leaf_text(value); text && !entry.empty()) found(entry, *text);
    return;
  }
  const Step& step = steps_[depth];
  if (value.is_array() && step.is_list()) return take_list(value, depth + 1, entry, found);
  simdjson::dom::object object;
  if (value.get(object) != SUCCESS) return;
  if (object.size() == 0) return found(entry, {});  // So SONiC's databases say that a row is gone.
  if (step.entry && step.key.empty()) {
    for (const auto [name, row] : object) {
      if (const std::string_view own = step.entry->inside(name); !own.empty())
        descend(row, depth + 1, own, found);
    }
  } else if (const std::optional<Element> member = member_named(value, step.name)) {
    step.is_list() ? take_list(*member, depth + 1, entry, found) : descend(*member, depth + 1, entry, found);
  }
}

void LeafFinder::take_list(Element list, std::size_t depth, std::string_view entry,
                           const Found& found) const {
  const Step& step = steps_[depth - 1];
  simdjson::dom::object by_name;
  if (simdjson::dom::array entries; list.get(entries) == SUCCESS) {
    for (const Element each : entries) take_entry(each, {}, depth, entry, found);
  } else if (key_of_entry(list, step.key.empty() ? step.fixed_keys.front().first : step.key)) {
    take_entry(list, {}, depth, entry, found);
  } else if (list.get(by_name) == SUCCESS) {
    for (const auto [label, each] : by_name) take_entry(each, label, depth, entry, found);
  }
}

void LeafFinder::take_entry(Element value, std::string_view label, std::size_t depth, std::string_view entry,
                            const Found& found) const {
  const Step& step = steps_[depth - 1];
  for (const auto& [key, wanted] : step.fixed_keys) {
    const std::string own = key_of_entry(value, key).value_or(std::string(step.key.empty() ? label : ""));
    if (!own.empty() && wanted != "*" && !same_key(own, wanted)) return;
  }
  const std::string word = step.key.empty() ? "" : key_of_entry(value, step.key).value_or(std::string(label));
  if (!word.empty()) entry = step.entry->inside(word);
  if (step.key.empty() || !entry.empty()) descend(value, depth, entry, found);
}
// NOLINTEND(misc-no-recursion)

}  // namespace heliostat
