#include "fabric/toml_file.h"

#include <toml++/toml.h>

#include <cmath>
#include <cstring>
#include <fstream>
#include <map>
#include <optional>
#include <set>
#include <sstream>

#include "fabric/toml_limits.h"

namespace heliostat {

struct TomlDocument {
  // What was asked of one table.
  struct Asked {
    std::string prefix;
    std::set<std::string, std::less<>> keys;
    std::set<std::string, std::less<>> ignored;
  };

  std::string name;
  toml::table root;
  std::map<const toml::table*, Asked> asked;
  std::optional<Error> first_error;
};

namespace {

const toml::node& as_node(const void* node) { return *static_cast<const toml::node*>(node); }

std::string member_name(std::string_view table, std::string_view key) {
  return table.empty() ? std::string(key) : fmt::format("{}.{}", table, key);
}

// A pipe has no size to ask for, so reading stops just past the limit.
Result<std::string> read_text(const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  std::string text;
  std::array<char, 1 << 16> block{};
  while (stream && text.size() <= kMaxTomlBytesWithStrings) {
    stream.read(block.data(), block.size());
    text.append(block.data(), static_cast<std::size_t>(stream.gcount()));
  }
  if (!stream && !stream.eof()) return bad_input("{}: cannot read: {}", path.string(), std::strerror(errno));
  return text;
}

template <class T>
void read_exactly(const TomlValue& value, const void* node, T& field, std::string_view expected) {
  if (node == nullptr) return;
  if (const std::optional<T> found = as_node(node).value_exact<T>()) {
    field = *found;
  } else {
    value.reject(expected);
  }
}

}  // namespace

TomlValue::TomlValue(TomlDocument& document, const void* node, std::string name, std::size_t line)
    : document_(&document),
      node_(node),
      name_(std::move(name)),
      line_(node == nullptr ? line : std::max<std::size_t>(as_node(node).source().begin.line, 1)) {}

bool TomlValue::is_list() const { return present() && as_node(node_).is_array(); }

TomlValue TomlValue::operator[](std::string_view key) const {
  const toml::node* member = nullptr;
  if (const toml::table* table = present() ? as_node(node_).as_table() : nullptr) {
    TomlDocument::Asked& asked = document_->asked[table];
    asked.prefix = name_;
    asked.keys.emplace(key);
    member = table->get(key);
  } else if (present()) {
    reject(fmt::format("must be a table, as in [{}]", name_));
  }
  return {*document_, member, member_name(name_, key), line_};
}

bool TomlValue::ignore(std::string_view key) const {
  const toml::table* table = present() ? as_node(node_).as_table() : nullptr;
  if (table == nullptr || !table->contains(key)) return false;
  document_->asked[table].ignored.emplace(key);
  return true;
}

std::vector<TomlValue> TomlValue::items() const {
  std::vector<TomlValue> values;
  if (const toml::array* array = present() ? as_node(node_).as_array() : nullptr) {
    values.reserve(array->size());
    for (const toml::node& item : *array) values.push_back({*document_, &item, name_, line_});
  } else if (present()) {
    reject(as_node(node_).is_table() ? fmt::format("must be a list; write each entry as [[{}]]", name_)
                                     : "must be a list, in square brackets");
  }
  return values;
}

TomlValue TomlValue::required() const {
  if (!present()) reject("is missing");
  return *this;
}

void TomlValue::read(bool& field) const {
  read_exactly(*this, node_, field, "must be true or false, without quotes");
}

void TomlValue::read(std::string& field) const {
  read_exactly(*this, node_, field, "must be text, in quotes");
}

std::int64_t TomlValue::number(std::int64_t fallback, std::int64_t lowest, std::int64_t highest,
                               std::int64_t unit) const {
  if (!present()) return fallback;
  const toml::node& node = as_node(node_);
  if (!node.is_number()) {
    reject("must be a number, without quotes or a unit");
    return fallback;
  }
  // A long double holds every 64-bit integer exactly.
  const long double written = node.is_integer() ? static_cast<long double>(node.as_integer()->get())
                                                : static_cast<long double>(node.as_floating_point()->get());
  const long double count = std::round(written * unit);
  const std::string text = fmt::to_string(static_cast<double>(written));
  if (!(count >= lowest && count <= highest)) {
    reject(fmt::format("{} is not between {} and {}", text, in_unit(lowest, unit), in_unit(highest, unit)));
  } else if (static_cast<double>(count) / static_cast<double>(unit) != static_cast<double>(written)) {
    reject(unit == 1 ? fmt::format("{} is not a whole number", text)
                     : fmt::format("{} is not a multiple of 1/{}", text, unit));
  } else {
    return static_cast<std::int64_t>(count);
  }
  return fallback;
}

void TomlValue::reject(std::string_view cause) const {
  if (document_->first_error) return;
  const std::string subject = name_.empty() ? "" : name_ + ": ";
  document_->first_error = bad_input("{}:{}: {}{}", document_->name, line_, subject, cause).error();
}

Result<TomlFile> TomlFile::load(const std::filesystem::path& path) {
  return parse(HELIO_TRY(read_text(path)), path.string());
}

Result<TomlFile> TomlFile::parse(std::string_view text, std::string name) {
  HELIO_TRY(check_toml_limits(text, name));
  TomlFile file;
  file.document_ = std::make_shared<TomlDocument>();
  try {
    file.document_->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return bad_input("{}:{}: not valid TOML: {}", name, error.source().begin.line, error.description());
  }
  file.document_->name = std::move(name);
  return file;
}

TomlValue TomlFile::root() const {
  return {*document_, static_cast<const toml::node*>(&document_->root), "", 1};
}

Result<> TomlFile::finish() const {
  // A misspelt key also shows as a missing one, and is the better thing to report.
  std::map<toml::source_position, std::string> unknown;
  for (const auto& [table, asked] : document_->asked) {
    for (const auto& [key, value] : *table) {
      if (asked.keys.contains(key.str()) || asked.ignored.contains(key.str())) continue;
      unknown[key.source().begin] =
          fmt::format("unknown key \"{}\"; the keys here are: {}", member_name(asked.prefix, key.str()),
                      fmt::join(asked.keys, ", "));
    }
  }
  if (!unknown.empty()) {
    const auto& [position, message] = *unknown.begin();
    return bad_input("{}:{}: {}", document_->name, position.line, message);
  }
  if (document_->first_error) return std::unexpected(*document_->first_error);
  return {};
}

std::string toml_string(std::string_view text) {
  std::ostringstream quoted;
  quoted << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return quoted.str();
}

}  // namespace heliostat
