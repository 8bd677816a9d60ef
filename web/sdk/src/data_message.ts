import { RondeError } from "./error.js";
import type { Request } from "./protocol.js";

/** Of a message's text in UTF-8, in bytes. */
export const MAX_DATA_SIZE = 4096;
const MAX_TOPIC_SIZE = 64;
const MAX_IDENTITY_SIZE = 256;
const MAX_RECIPIENT_COUNT = 16;

export interface DataOptions {
  topic?: string;
  /** By default, all other participants get the message. */
  destinationIdentities?: string[];
}

function checkText(name: string, text: string, maxSize: number): string {
  if (typeof text !== "string" || /\p{Surrogate}/u.test(text))
    throw new RondeError("invalid_argument", `${name} must be a string without unpaired surrogates`);
  const size = new TextEncoder().encode(text).length;
  if (size > maxSize)
    throw new RondeError("invalid_argument", `${name} has ${size} bytes, the limit is ${maxSize}`);
  return text;
}

export function createDataRequest(
  payload: string,
  { topic = "", destinationIdentities }: DataOptions,
): Request {
  const count = destinationIdentities?.length ?? 1;
  if (count < 1 || count > MAX_RECIPIENT_COUNT)
    throw new RondeError(
      "invalid_argument",
      `destinationIdentities has ${count} entries, expected 1 to ${MAX_RECIPIENT_COUNT}`,
    );
  return {
    type: "data",
    payload: checkText("payload", payload, MAX_DATA_SIZE),
    topic: checkText("topic", topic, MAX_TOPIC_SIZE),
    recipients: destinationIdentities?.map((identity) => ({
      identity: checkText("identity", identity, MAX_IDENTITY_SIZE),
    })),
  };
}
