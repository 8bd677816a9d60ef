#pragma once

#include <cstdio>
#include <memory>
#include <string>

namespace ronde {

// Runs `command` in a shell, and returns its standard output and standard error.
inline std::string RunCommand(const std::string& command) {
  const std::unique_ptr<FILE, decltype(&pclose)> pipe(popen((command + " 2>&1").c_str(), "r"),  // NOLINT
                                                      pclose);
  std::string output;
  for (int character = 0; (character = fgetc(pipe.get())) != EOF;) output += static_cast<char>(character);
  return output;
}

}  // namespace ronde
