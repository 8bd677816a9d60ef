#include "cli/command.h"

namespace ronde {

void SetCommandHandler(CLI::App& subcommand, std::function<Result<int>()> handler) {
  subcommand.callback([handler = std::move(handler)] {
    const Result<int> exit_code = handler();
    if (!exit_code) throw std::runtime_error(exit_code.GetError().message);
    if (*exit_code != 0) throw CLI::RuntimeError(*exit_code);
  });
}

}  // namespace ronde
