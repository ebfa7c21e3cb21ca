// Reads a TOML file into typed fields, refusing what was not asked for.
//
//   const TomlFile file = HELIO_TRY(TomlFile::load(path));
//   for (const TomlValue& entry : file.root()["fault"].items()) {
//     entry["at_ms"].required().read(fault.at, 0ms, 24h);
//     entry["action"].required().read(fault.action);
//   }
//   HELIO_TRY(file.finish());
//
// A read that fails leaves its field alone, and finish() reports it with file and line.
#pragma once

#include <boost/algorithm/string/case_conv.hpp>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/enum_names.h"
#include "base/result.h"
#include "fabric/key_units.h"

namespace heliostat {

struct TomlDocument;

// A place in a file, where there may be no value. Reading an absent value does nothing. Valid while the file
// lives.
class TomlValue {
 public:
  [[nodiscard]] bool present() const { return node_ != nullptr; }
  [[nodiscard]] bool is_list() const;
  // A member of a table. Asking for it makes the key known.
  [[nodiscard]] TomlValue operator[](std::string_view key) const;
  // Lets a table hold this key, which nobody reads, and says whether it does.
  [[nodiscard]] bool ignore(std::string_view key) const;
  // The elements of an array, be it [1, 2] or a run of [[tables]].
  [[nodiscard]] std::vector<TomlValue> items() const;
  // Makes absence an error.
  [[nodiscard]] TomlValue required() const;

  void read(bool& field) const;
  void read(std::string& field) const;
  template <NamedEnum E>
  void read(E& field) const {
    std::string text(name_of(field));
    read(text);
    if (const Result<E> parsed = parse_enum<E>(boost::to_lower_copy(text))) {
      field = *parsed;
    } else {
      reject(parsed.error().message);
    }
  }
  // An integer, Duration, Bytes or Rate, in the unit that ends the key's name. Decimals pass if they are
  // exact.
  template <class T>
  void read(T& field, std::type_identity_t<T> lowest, std::type_identity_t<T> highest) const {
    field = T(number(raw_count(field), raw_count(lowest), raw_count(highest), key_unit<T>(name_)));
  }

  // Records the error "path:line: key: cause", at the enclosing table's line if the value is absent.
  void reject(std::string_view cause) const;

 private:
  friend class TomlFile;
  TomlValue(TomlDocument& document, const void* node, std::string name, std::size_t line);
  [[nodiscard]] std::int64_t number(std::int64_t fallback, std::int64_t lowest, std::int64_t highest,
                                    std::int64_t unit) const;

  TomlDocument* document_;
  const void* node_;  // A toml::node, whose header is slow to compile.
  std::string name_;  // With its tables, as in "rotor.slot_ns".
  std::size_t line_;
};

// Not thread-safe.
class TomlFile {
 public:
  static Result<TomlFile> load(const std::filesystem::path& path);
  // `name` stands for the file in errors.
  static Result<TomlFile> parse(std::string_view text, std::string name);

  [[nodiscard]] TomlValue root() const;
  // The first key that nobody asked for, or else the first error recorded.
  [[nodiscard]] Result<> finish() const;

 private:
  std::shared_ptr<TomlDocument> document_;
};

// `text` in quotes, escaped for a TOML file.
std::string toml_string(std::string_view text);

}  // namespace heliostat
