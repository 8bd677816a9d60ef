import { setTimeout } from "node:timers/promises";

const TIMEOUT_MS = 60_000;
const RETRY_INTERVAL_MS = 100;

/** Calls `check` until it does not throw, and returns its value. After the timeout, throws its last error. */
export async function waitUntilPasses(check) {
  const deadline = performance.now() + TIMEOUT_MS;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (performance.now() > deadline) throw error;
    }
    await setTimeout(RETRY_INTERVAL_MS);
  }
}
