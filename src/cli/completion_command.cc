#include <fmt/format.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <map>

#include "cli/command.h"

namespace ronde {
namespace {

// Each script passes the command line before the cursor to `ronde complete`, and completes file names if no
// candidate matches.
const std::map<std::string, std::string_view> kScripts = {
    {"bash", R"script(_ronde() {
  mapfile -t COMPREPLY < <(compgen -W "$("$1" complete "${COMP_LINE:0:COMP_POINT}")" -- "$2")
}
complete -o default -F _ronde ronde
)script"},
    {"zsh", R"script(#compdef ronde
compadd -- $($words[1] complete "${words[1,CURRENT]}") || _files
)script"},
    {"fish", R"script(complete -c ronde -a '(ronde complete (commandline -pc))'
)script"},
};

void PrintCandidates(const CLI::App& app, const std::string& command_line) {
  // The first word is the program, and the last one, which may be empty, is under the cursor.
  std::vector<std::string> words;
  boost::split(words, command_line, boost::is_space());
  const auto is_visible = [](const auto* item) { return !item->get_group().empty(); };
  const CLI::App* command = &app;
  for (size_t index = 1; index + 1 < words.size(); ++index) {
    for (const CLI::App* subcommand : command->get_subcommands(is_visible)) {
      if (subcommand->check_name(words[index])) command = subcommand;
    }
  }
  if (!words.back().starts_with('-')) {
    for (const CLI::App* subcommand : command->get_subcommands(is_visible))
      fmt::print("{}\n", subcommand->get_name());
    return;
  }
  for (const CLI::Option* option : command->get_options(is_visible)) {
    for (const std::string& name : option->get_lnames()) fmt::print("--{}\n", name);
  }
}

}  // namespace

void AddCompletionCommand(CLI::App& app) {
  CLI::App& completion = *app.add_subcommand("completion", "Print the completion script of a shell");
  const auto shell = std::make_shared<std::string>();
  completion.add_option("shell", *shell, "The shell")->required()->check(CLI::IsMember(kScripts));
  completion.callback([shell] { fmt::print("{}", kScripts.at(*shell)); });

  // An empty group hides the subcommand.
  CLI::App& complete = *app.add_subcommand("complete")->group("");
  const auto command_line = std::make_shared<std::string>();
  complete.add_option("command_line", *command_line);
  complete.callback([&app, command_line] { PrintCandidates(app, *command_line); });
}

}  // namespace ronde
