// Timers for failover. Chromium runs `setTimeout` once per second in a hidden tab, but does not delay the timeout
// of `Atomics.waitAsync`. A worker's timer would need a change of the application's Content Security Policy.

// ES2024.
declare const Atomics: {
  waitAsync(array: Int32Array, index: number, value: number, timeoutMs: number): { value: unknown };
};

let sharedArray: Int32Array | undefined;
let hasWaitFailed = false;

/** Rejects in a browser without `Atomics.waitAsync` or shared memory. */
async function waitOnSharedMemory(timeoutMs: number): Promise<void> {
  // Unlike the constructor of SharedArrayBuffer, this needs no cross-origin isolation.
  sharedArray ??= new Int32Array(new WebAssembly.Memory({ initial: 1, maximum: 1, shared: true }).buffer);
  await Atomics.waitAsync(sharedArray, 0, 0, timeoutMs).value;
}

export function waitForDuration(delayMs: number): Promise<void> {
  return new Promise((resolve) => {
    setTimeout(resolve, delayMs);
    if (document.hidden) waitOnSharedMemory(delayMs).then(resolve, () => (hasWaitFailed = true));
  });
}

export function areTimersThrottled(): boolean {
  return document.hidden && hasWaitFailed;
}

/** Runs `callback` from a new task, which no browser throttles. */
export function postTask(callback: () => void): void {
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = () => {
    port1.close();
    callback();
  };
  port2.postMessage(null);
}

export class IntervalTimer {
  private isStopped = false;

  constructor(
    private readonly callback: () => void,
    private readonly intervalMs: number,
  ) {
    void this.scheduleCallback();
  }

  stop(): void {
    this.isStopped = true;
  }

  private async scheduleCallback(): Promise<void> {
    await waitForDuration(this.intervalMs);
    if (this.isStopped) return;
    void this.scheduleCallback();
    this.callback();
  }
}
