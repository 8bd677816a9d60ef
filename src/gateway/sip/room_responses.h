#pragma once

#include "gateway/sip/room_record.h"

namespace ronde {

inline constexpr uint32_t kMinSessionSeconds = 90;  // RFC 4028, section 4.

// The user part of a Contact. It lets a node recognise requests for one of its earlier incarnations.
inline constexpr std::string_view kContactUserPrefix = "ronde-";
std::string FormatContactUser(Incarnation incarnation);

// Returns the text for a Warning or a Reason header. It starts with the error's `cause`, if there is one.
std::string DescribeError(const Error& error);

// Adds Allow, Accept and Supported.
void AddCapabilityHeaders(SipMessage& message);

// Returns a response that names `cause` in a Warning header.
SipMessage CreateRefusal(const SipMessage& request, int status, std::string_view cause,
                         std::string_view to_tag = {});

// Selects the status by the error's code.
SipMessage CreateRefusal(const SipMessage& request, const Error& error, std::string_view to_tag = {});

// Returns a BYE that names `cause` in a Reason header.
SipMessage CreateBye(SipDialog& dialog, std::string_view cause);

// Returns the refusal of an INVITE or UPDATE whose extensions, body type or session timer are unacceptable.
std::optional<SipMessage> CheckSessionRequest(const SipMessage& request, std::string_view to_tag = {});

// Returns the session timer that `request` asks for, and confirms it in `response` (RFC 4028, section 9).
SessionTimer AcceptSessionTimer(const SipMessage& request, SipMessage& response);

}  // namespace ronde
