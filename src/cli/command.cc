#include "cli/command.h"

#include "platform/system_requirements.h"

namespace ronde {

void SetCommandHandler(CLI::App& subcommand, std::function<Result<int>()> handler) {
  subcommand.callback([handler = std::move(handler)] {
    const Status requirements = CheckSystemRequirements();
    const Result<int> exit_code = requirements ? handler() : requirements.GetError();
    if (!exit_code) throw std::runtime_error(exit_code.GetError().message);
    if (*exit_code != 0) throw CLI::RuntimeError(*exit_code);
  });
}

}  // namespace ronde
