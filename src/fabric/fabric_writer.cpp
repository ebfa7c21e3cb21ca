// The writing half of fabric_file.h.
#include <fmt/ranges.h>

#include "fabric/cabling_file.h"
#include "fabric/class_file.h"
#include "fabric/fabric_file.h"
#include "fabric/range_list.h"
#include "fabric/toml_file.h"

namespace heliostat {
namespace {

std::string port_list(const PortMap& ports) {
  const auto number = [](TorId dst) { return dst == kNoTor ? -1 : int{dst.value}; };
  return fmt::format("[{}]", fmt::join(ports | std::views::transform(number), ","));
}

class FabricWriter {
 public:
  explicit FabricWriter(bool annotate) : annotate_(annotate) {}

  std::string write(const Fabric& fabric) {
    add("version", fmt::to_string(kFabricFileVersion), "Version of this format");
    Fabric::keys(fabric, *this);
    if (annotate_ || !fabric.absent.empty()) {
      add("absent_tors", fmt::format("{}", ends_of(fabric.absent)),
          "Ranges of ToRs that are not installed yet, such as [[12, 15]]; a new cluster starts with them "
          "drained");
    }
    Fabric::sections(fabric, [&]<class Settings>(std::string_view name, const Settings& settings) {
      text_ += fmt::format("\n[{}]\n", name);
      Settings::keys(settings, *this);
      if constexpr (requires { settings.matchings; }) {
        if (!settings.matchings.empty()) text_ += "matchings = " + nested_list(settings.matchings, 0) + "\n";
      }
    });
    text_ += annotate_ && fabric.classes.empty() ? std::string(class_example()) : classes_to_toml(fabric);
    return std::move(text_);
  }

  void operator()(std::string_view name, bool field, std::string_view meaning) {
    add(name, fmt::to_string(field), meaning);
  }
  void operator()(std::string_view name, const std::string& field, std::string_view meaning) {
    add(name, toml_string(field), meaning);
  }
  void operator()(std::string_view name, NamedEnum auto field, std::string_view meaning) {
    add(name, toml_string(name_of(field)),
        fmt::format("{} ({})", meaning, fmt::join(enum_names(field), ", ")));
  }
  // Own fibres are written in place, so that the file can be copied anywhere by itself.
  void operator()(std::string_view name, const CablingChoice& field, std::string_view meaning) {
    add(name,
        field.own ? fmt::format("'''\n{}{}'''", kCablingHeader, fibre_rows(*field.own))
                  : toml_string(name_of(field.pattern)),
        fmt::format("{} ({}, or a file)", meaning, fmt::join(enum_names(field.pattern), ", ")));
  }
  template <class T>
  void operator()(std::string_view name, T field, std::type_identity_t<T> lowest,
                  std::type_identity_t<T> highest, std::string_view meaning) {
    const auto text = [&](T value) { return in_unit(raw_count(value), key_unit<T>(name)); };
    add(name, text(field), fmt::format("{} ({} to {})", meaning, text(lowest), text(highest)));
  }

 private:
  void add(std::string_view name, std::string_view value, std::string_view comment) {
    const std::string setting = fmt::format("{} = {}", name, value);
    text_ += annotate_ ? fmt::format("{:<31} # {}\n", setting, comment) : setting + "\n";
  }

  static std::string nested_list(const PortMap& ports, std::size_t /*indent*/) { return port_list(ports); }
  template <class Item>
  static std::string nested_list(const std::vector<Item>& items, std::size_t indent) {
    std::string text = "[\n";
    for (const Item& item : items)
      text += std::string(indent + 2, ' ') + nested_list(item, indent + 2) + ",\n";
    return text + std::string(indent, ' ') + "]";
  }

  bool annotate_;
  std::string text_;
};

}  // namespace

std::string to_toml(const Fabric& fabric) { return FabricWriter(false).write(fabric); }
std::string to_annotated_toml(const Fabric& fabric) { return FabricWriter(true).write(fabric); }

}  // namespace heliostat
