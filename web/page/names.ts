import { getBreakoutName } from "../sdk/src/index.js";

/** Returns how the page names `callId` to somebody who has been moved. */
export function formatCallName(callId: string): string {
  const breakoutName = getBreakoutName(callId);
  return breakoutName === undefined ? "the main call" : `breakout ${breakoutName}`;
}

/** The page calls its own user "You". */
export function formatRemoteName(name: string): string {
  return name.trim().toLowerCase() === "you" ? `${name} (another participant)` : name;
}
