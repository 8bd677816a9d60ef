import { readSecret, RondeError } from "./error.js";
import { importHmacKey } from "./hmac.js";
import type { components } from "./openapi.js";

export type WebhookEvent = components["schemas"]["WebhookEvent"];

// Bounds the replay of a recorded request. Ronde signs each attempt anew.
const MAX_AGE_SECONDS = 300;

/**
 * Returns the events of a webhook request, or rejects with the code `unauthenticated`.
 * `body` is the request's body as it was received, and `signature` its header `Ronde-Signature`.
 */
export async function verifyWebhook(
  secret: string,
  body: string | Uint8Array,
  signature: string | string[] | null | undefined,
): Promise<WebhookEvent[]> {
  const key = await importHmacKey(readSecret("the webhook secret", secret));
  if (typeof body !== "string" && !(body instanceof Uint8Array))
    throw new RondeError("invalid_argument", "body must be the request's text or bytes, not parsed JSON");
  const text = typeof body === "string" ? body : new TextDecoder().decode(body);
  const [, time, digest] = /^t=(\d+),v1=([0-9a-f]{64})$/.exec(String(signature)) ?? [];
  if (time === undefined || digest === undefined)
    throw new RondeError("unauthenticated", "expected the header Ronde-Signature: t=TIME,v1=DIGEST");
  const digestBytes = Uint8Array.from(digest.match(/../g) ?? [], (pair) => parseInt(pair, 16));
  if (!(await crypto.subtle.verify("HMAC", key, digestBytes, new TextEncoder().encode(`${time}.${text}`))))
    throw new RondeError("unauthenticated", "the signature does not match the body and the webhook secret");
  const ageSeconds = Math.round(Date.now() / 1000 - Number(time));
  if (Math.abs(ageSeconds) > MAX_AGE_SECONDS)
    throw new RondeError(
      "unauthenticated",
      `the signature's age is ${ageSeconds} s, the limit is ${MAX_AGE_SECONDS}`,
    );
  return (JSON.parse(text) as components["schemas"]["WebhookRequest"]).events;
}
