// Shell completion. Each shell's script asks this program, so the commands' own Usage is the only list.
#include <algorithm>
#include <set>
#include <span>

#include "cli/command.h"
#include "formats/text/fields.h"

namespace heliostat {
namespace {

// With no candidates, each shell offers file names.
constexpr std::string_view kBash = R"(_heliostat() {
  mapfile -t COMPREPLY < <("$1" completion --line="${COMP_LINE:0:COMP_POINT}" 2>/dev/null)
}
complete -o default -F _heliostat heliostat
)";
constexpr std::string_view kZsh = R"zsh(#compdef heliostat
_heliostat() {
  local -a found=(${(f)"$(${~words[1]} completion --line="${words[1,CURRENT]}" 2>/dev/null)"})
  if (($#found)); then compadd -a found; else _files; fi
}
if [[ $funcstack[1] == _heliostat ]]; then _heliostat; else compdef _heliostat heliostat; fi
)zsh";
constexpr std::string_view kFish = R"fish(function __heliostat_words
  set -l line (commandline -cp)
  heliostat completion --line="$line" 2>/dev/null | string match -e ''
end
complete -c heliostat -n '__heliostat_words >/dev/null' -f -a '(__heliostat_words)'
)fish";

// What may follow `arguments` of one command.
std::vector<std::string> next_arguments(const Usage& usage, std::span<const std::string_view> arguments,
                                        bool dashed) {
  const auto before =
      std::ranges::find(usage.options, arguments.empty() ? "" : arguments.back(), &Option::name);
  if (before != usage.options.end() && !std::holds_alternative<bool*>(before->target)) return before->choices;
  const auto positional =
      std::ranges::find_if(usage.options, [](const Option& option) { return !option.name.starts_with('-'); });
  if (!dashed && positional != usage.options.end()) return positional->choices;
  std::vector<std::string> names{"--help"};
  for (const Option& option : usage.options) {
    if (option.name.starts_with('-')) names.push_back(option.name);
  }
  return names;
}

// The words that the last of `line` may become.
std::set<std::string> candidates(std::string_view line) {
  const std::size_t last_start = line.rfind(' ') + 1;
  const std::string_view last = line.substr(last_start);
  std::vector<std::string_view> before;
  split_words(line.substr(0, last_start), before);
  if (before.empty()) return {};
  const auto typed = std::span(before).subspan(1);

  std::set<std::string> found;
  if (typed.empty() && last.starts_with('-')) found = {"--help", "--version"};
  for (const auto& command : all_commands()) {
    const Usage usage = command->usage();
    std::vector<std::string_view> words;
    split_words(usage.words, words);
    const auto [word, argument] = std::ranges::mismatch(words, typed);
    if (word == words.end()) {
      for (std::string& next : next_arguments(usage, {argument, typed.end()}, last.starts_with('-')))
        found.insert(std::move(next));
    } else if (argument == typed.end()) {
      found.emplace(*word);
    }
  }
  std::erase_if(found, [&](const std::string& word) { return !word.starts_with(last); });
  return found;
}

class Completion final : public Command {
 public:
  Usage usage() override {
    return {"completion",
            "Print the script that makes a shell complete these commands",
            {{.name = "SHELL", .target = &shell_, .help = "The shell", .choices = {"bash", "zsh", "fish"}},
             {"--line", &line_, "Instead, list the ways to finish the last word of this command line"}},
            {"source <(heliostat completion bash)", "heliostat completion --line 'heliostat sched'"}};
  }

  Result<> run() override {
    if (!line_.empty()) {
      for (const std::string& word : candidates(line_)) fmt::print("{}\n", word);
    } else if (shell_ == "bash") {
      fmt::print("{}", kBash);
    } else {
      fmt::print("{}", shell_ == "zsh" ? kZsh : kFish);
    }
    return {};
  }

 private:
  std::string shell_ = "bash";
  std::string line_;
};

const RegisterCommand<Completion> kRegisteredCompletion;

}  // namespace
}  // namespace heliostat
