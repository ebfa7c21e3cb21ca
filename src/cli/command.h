// How a command describes itself. CLI11 is slow to compile, so only main.cpp sees it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"

namespace heliostat {

struct Option {
  using Target = std::variant<bool*, std::string*, std::int64_t*, double*, std::optional<std::int64_t>*,
                              std::optional<double>*, std::vector<std::string>*, std::vector<std::int64_t>*>;

  std::string name;  // "--trace", or "FILE" for a positional argument.
  Target target;     // A member of the command. Its value beforehand is the default.
  std::string help;
  bool required = false;
  std::vector<std::string> choices;
  std::optional<std::pair<double, double>> range;
};

struct Usage {
  std::string words;  // "run", or "trace import".
  std::string summary;
  std::vector<Option> options;
  std::vector<std::string> examples;
};

class Command {
 public:
  virtual ~Command() = default;
  virtual Usage usage() = 0;
  // An error is printed to standard error, and its kind becomes the exit status.
  virtual Result<> run() = 0;
};

inline std::vector<std::unique_ptr<Command>>& all_commands() {
  static std::vector<std::unique_ptr<Command>> commands;
  return commands;
}

// Each command's file defines one of these at namespace scope, under a name of its own.
template <class C>
struct RegisterCommand {
  RegisterCommand() { all_commands().push_back(std::make_unique<C>()); }
};

}  // namespace heliostat
