import type { RondeError } from "../sdk/src/index.js";
import { getElement, showText } from "./dom.js";

interface Explanation {
  title: string;
  advice: string;
  /** Absent if joining again cannot work. */
  rejoinLabel?: string;
}

function explainEnd(error: RondeError | undefined, wasWaiting = false): Explanation {
  if (!error) return { title: "You have left the call", advice: "", rejoinLabel: "Rejoin" };
  if (error.reason === "call_ended")
    return { title: "The call has ended", advice: "You can close this window." };
  if (error.reason === "removed" && wasWaiting)
    return { title: "The host has not let you in", advice: "Ask the host if you need to join." };
  if (error.reason === "removed")
    return { title: "The host has removed you from the call", advice: "Ask the host if you need to return." };
  if (error.reason === "call_locked")
    return { title: "The call is locked", advice: "Ask the host to unlock it.", rejoinLabel: "Try again" };
  if (error.reason === "call_full")
    return {
      title: "The call is full",
      advice: "Ask the host to raise its limit, or wait until somebody leaves.",
      rejoinLabel: "Try again",
    };
  if (error.reason === "tenant_participant_limit")
    return {
      title: "Your organization has reached its limit of participants",
      advice: "Wait until somebody leaves one of its calls, or ask its administrator to raise the limit.",
      rejoinLabel: "Try again",
    };
  if (error.code === "unauthenticated")
    return {
      title: "This link is invalid or has expired",
      advice: "Check that you have copied all of it, or ask the host for a new one.",
    };
  if (error.code === "conflict")
    return {
      title: "This link was opened in another window",
      advice: "A link is for one person. Everybody else needs their own.",
      rejoinLabel: "Join here instead",
    };
  return {
    title: "The connection to the call was lost",
    advice: "Check your network.",
    rejoinLabel: "Rejoin",
  };
}

/** Whether `error` says that this link cannot join, at least until a host changes the call. */
export function isFinalError(error: RondeError): boolean {
  return error.reason !== undefined || explainEnd(error).rejoinLabel === undefined;
}

/** Says why the user is not in the call. `error` is undefined if the user has left. */
export function showEndScreen(error: RondeError | undefined, wasWaiting = false): void {
  const { title, advice, rejoinLabel } = explainEnd(error, wasWaiting);
  document.body.dataset.state = "disconnected";
  showText("status", "");
  showText("error", "");
  showText("mutes", "");
  showText("warning", "");
  showText("ended-title", title);
  showText("ended-advice", advice);
  showText("rejoin", rejoinLabel ?? "");
  getElement("rejoin").hidden = !rejoinLabel;
  showText("ended-cause", error && !error.reason ? error.message : "");
  getElement("ended-details").hidden = !error || error.reason !== undefined;
}
