#include <fmt/format.h>

#include "cli/api_command.h"
#include "rtc/sip/sip_credentials.h"

namespace ronde {
namespace {

struct SipOptions {
  ClusterClient client;
  JoinClaims claims{.call_id = CallId(kAnyCallId)};
  int lifetime_s = 86'400;
};

Result<int> PrintSecret(const SipOptions& options, bool is_pin) {
  const CallId& call_id = options.claims.call_id;
  if (const Status status = call_id == kAnyCallId && !is_pin ? kOk : ValidateCallId(call_id); !status)
    return status.GetError();
  const Result<ClusterKeys> keys = options.client.LoadKeys();
  if (!keys) return keys.GetError();
  JoinClaims claims = options.claims;
  claims.issue_time = std::chrono::floor<TimeDelta>(std::chrono::system_clock::now());
  claims.expiry_time = *claims.issue_time + options.lifetime_s * 1s;
  if (is_pin) {
    fmt::print("{}\n", CreateSipPin(call_id, claims.expiry_time, keys->token_key));
    return 0;
  }
  const Result<SipCredentials> credentials = CreateSipCredentials(claims, keys->token_key);
  if (!credentials) return credentials.GetError();
  fmt::print("username: {}\npassword: {}\n", credentials->username, credentials->password);
  return 0;
}

}  // namespace

void AddSipCommand(CLI::App& app) {
  CLI::App& sip =
      *app.add_subcommand("sip", "Admit and call SIP room systems and telephones (docs/integrate/sip.md)")
           ->require_subcommand(1);
  const auto options = std::make_shared<SipOptions>();
  CLI::App& pin = *sip.add_subcommand("pin", "Print the PIN with which any room dials sip:CALL*PIN@NODE");
  pin.add_option("--call", options->claims.call_id, "Call ID")->required();

  CLI::App& credentials = *sip.add_subcommand(
      "credentials", "Print the digest credentials with which one room dials sip:CALL@NODE");
  CLI::App& scope = *credentials.add_option_group("scope")->require_option(1);
  scope.add_option("--call", options->claims.call_id, "Call ID");
  scope.add_flag("--any-call")->description("Admit the room to every call");
  credentials.add_option("--identity", options->claims.identity, "Identity of the room")->required();
  credentials.add_option("--layout", options->claims.layout, "Layout of the call's composite")
      ->transform(CLI::IsMember({"grid", "speaker"}, CLI::ignore_case))
      ->capture_default_str();

  for (CLI::App* command : {&pin, &credentials}) {
    command->add_option("--lifetime", options->lifetime_s, "Seconds until the secret expires")
        ->check(CLI::Range(1, INT32_MAX))
        ->capture_default_str();
    options->client.AddOptions(*command);
    SetCommandHandler(*command,
                      [options, is_pin = command == &pin] { return PrintSecret(*options, is_pin); });
  }
  AddShortPinSubcommands(sip);
  AddDialSubcommands(sip);
  AddPinConfirmationSubcommand(sip);
}

}  // namespace ronde
