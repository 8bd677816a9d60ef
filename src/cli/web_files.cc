#include "cli/web_files.h"

// Defines `symbol` as the null-terminated content of a file in the assembler's include path.
#define RONDE_EMBED_FILE(symbol, file_name)                                                   \
  asm(".pushsection .rodata\n" #symbol ":\n.incbin \"" file_name "\"\n.byte 0\n.popsection"); \
  extern "C" const char symbol[]  // NOLINT(bugprone-macro-parentheses)

RONDE_EMBED_FILE(kRondeIndexHtml, "index.html");
RONDE_EMBED_FILE(kRondePageCss, "page.css");
RONDE_EMBED_FILE(kRondePageJs, "page.js");
RONDE_EMBED_FILE(kRondeOpenApi, "openapi.json");

namespace ronde {

std::map<std::string, HttpResponse> GetWebFiles() {
  return {{"/", {200, "text/html; charset=utf-8", kRondeIndexHtml}},
          {"/v1/openapi.json", {200, "application/json", kRondeOpenApi}},
          {"/page.css", {200, "text/css; charset=utf-8", kRondePageCss}},
          {"/page.js", {200, "text/javascript; charset=utf-8", kRondePageJs}}};
}

}  // namespace ronde
