// Parses the command line and runs the command that it names.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <map>

#include "base/cluster_version.h"
#include "base/files.h"
#include "cli/command.h"
#include "runtime/system/first_process.h"
#include "runtime/system/log.h"
#include "runtime/system/process.h"

namespace heliostat {
namespace {

// CLI11's own lets NaN through, and its message gives whole numbers six decimals.
CLI::Validator in_range(double least, double most) {
  const auto check = [=](std::string& text) {
    double number = 0;
    const bool within = CLI::detail::lexical_cast(text, number) && number >= least && number <= most;
    return within ? "" : fmt::format("{} is not a number from {} to {}", text, least, most);
  };
  return {check, ""};
}

// An unset shell variable must not pass for an option that was left out.
std::string refuse_empty(std::string& text) { return text.empty() ? "the value is empty" : ""; }

// CLI11 would read 010 as eight.
std::string rewrite_as_decimal(std::string& text) {
  std::int64_t number = 0;
  const char* const end = text.data() + text.size();
  const auto [stop, status] = std::from_chars(text.data(), end, number);
  if (status == std::errc::result_out_of_range) return fmt::format("{} is too large", text);
  if (status != std::errc() || stop != end) return fmt::format("{:?} is not a whole number", text);
  text = fmt::to_string(number);
  return "";
}

template <class T>
constexpr bool kHoldsIntegers =
    std::is_same_v<T, std::int64_t> || std::is_same_v<T, std::optional<std::int64_t>> ||
    std::is_same_v<T, std::vector<std::int64_t>>;

template <class T>
CLI::Option* add_target(CLI::App& app, const Option& option, T& target) {
  CLI::Option* added =
      app.add_option(option.name, target, option.help)->check(CLI::Validator(refuse_empty, ""));
  if constexpr (kHoldsIntegers<T>) added->transform(CLI::Validator(rewrite_as_decimal, ""));
  const bool has_default = !option.required && (std::is_arithmetic_v<T> || std::is_same_v<T, std::string>);
  return has_default ? added->capture_default_str() : added;
}

CLI::Option* add_target(CLI::App& app, const Option& option, bool& target) {
  return app.add_flag(option.name, target, option.help);
}

void add_option(CLI::App& app, const Option& option) {
  CLI::Option* added =
      std::visit([&](auto* target) { return add_target(app, option, *target); }, option.target);
  added->required(option.required);
  if (!option.choices.empty()) added->check(CLI::IsMember(option.choices));
  if (option.range) added->check(in_range(option.range->first, option.range->second));
}

CLI::App* add_command(CLI::App& root, const Usage& usage) {
  CLI::App* parent = &root;
  std::string word = usage.words;
  if (const auto space = word.find(' '); space != std::string::npos) {
    const std::string group = word.substr(0, space);
    word.erase(0, space + 1);
    const auto existing = root.get_subcommands([&](CLI::App* app) { return app->get_name() == group; });
    parent = existing.empty() ? root.add_subcommand(group) : existing.front();
    parent->description(existing.empty() ? "Commands: " + word : parent->get_description() + ", " + word);
  }
  CLI::App* app = parent->add_subcommand(word, usage.summary);
  for (const Option& option : usage.options) add_option(*app, option);
  std::string footer = "Examples:";
  for (const std::string& example : usage.examples) footer += "\n  " + example;
  if (!usage.examples.empty()) app->footer(footer);
  return app;
}

Result<> dispatch(int argc, char** argv) {
  CLI::App root("Rewires optical circuit switches to follow traffic, live or in rehearsal.", "heliostat");
  root.set_version_flag("--version", fmt::format("heliostat {}", release_name()));
  root.require_subcommand(0, 1);
  std::map<std::string, Command*> by_words;
  for (const auto& command : all_commands()) by_words[command->usage().words] = command.get();
  std::vector<std::pair<CLI::App*, Command*>> apps;
  apps.reserve(by_words.size());
  for (const auto& [words, command] : by_words)
    apps.emplace_back(add_command(root, command->usage()), command);

  try {
    root.parse(argc, argv);
  } catch (const CLI::Success& help) {
    root.exit(help);
    return {};
  } catch (const CLI::ParseError& error) {
    return bad_input("{}\nRun with --help for usage.", error.what());
  }
  for (const auto& [app, command] : apps) {
    if (app->parsed()) return command->run();
  }
  return bad_input("name a command\n\n{}", root.help());
}

// A message may quote a user's file, which must not drive the terminal.
std::string printable(std::string_view message) {
  std::string text;
  for (const unsigned char letter : message) {
    const bool control = std::iscntrl(letter) != 0 && letter != '\n';
    text += control ? fmt::format("\\x{:02x}", letter) : std::string(1, static_cast<char>(letter));
  }
  return text;
}

// Output that is still buffered can fail, as on a full disk.
Result<> flush_output() {
  if (std::fflush(stdout) != 0) return failed("cannot write the output: {}", std::strerror(errno));
  return std::ferror(stdout) == 0 ? Result<>() : failed("cannot write the output");
}

}  // namespace
}  // namespace heliostat

int main(int argc, char** argv) {
  heliostat::reserve_standard_streams();
  heliostat::block_real_time_signals();
  heliostat::Result<> outcome;
  try {
    outcome = heliostat::leave_first_process();
    if (outcome) outcome = heliostat::dispatch(argc, argv);
    if (outcome) outcome = heliostat::flush_output();
  } catch (const std::exception& error) {
    outcome = std::unexpected(heliostat::Error{.message = error.what()});
  }
  if (outcome) return 0;
  heliostat::flush_log();
  // In one piece, since nodes share a log.
  std::cerr << "heliostat: " + heliostat::printable(outcome.error().message) + '\n';
  return static_cast<int>(outcome.error().kind);
}
