// The node repeats each packet in the next two, 20 and 40 ms later. A browser's own target does not wait for
// the second repetition, and so conceals ten times as much at 10% loss.
const LOSSY_TARGET_MS = 120;
const MIN_LOSS_RATIO = 0.04;
const MIN_LOST_COUNT = 2;
const HOLD_TIME_MS = 8000;

/** Lengthens the jitter buffers of the audio slots while the downlink loses packets. */
export class AudioBufferControl {
  private previousCounts = { received: 0, lost: 0 };
  private expiryTime = 0;

  constructor(private readonly receivers: RTCRtpReceiver[]) {}

  /** Call about once a second. */
  handleStats(report: RTCStatsReport): void {
    const counts = { received: 0, lost: 0 };
    report.forEach(({ type, kind, packetsReceived = 0, packetsLost = 0 }: RTCInboundRtpStreamStats) => {
      if (type !== "inbound-rtp" || kind !== "audio") return;
      counts.received += packetsReceived;
      counts.lost += packetsLost;
    });
    const lostCount = counts.lost - this.previousCounts.lost;
    const packetCount = lostCount + counts.received - this.previousCounts.received;
    this.previousCounts = counts;
    const now = performance.now();
    if (lostCount >= Math.max(MIN_LOST_COUNT, MIN_LOSS_RATIO * packetCount))
      this.expiryTime = now + HOLD_TIME_MS;
    const target = now < this.expiryTime ? LOSSY_TARGET_MS : null;
    for (const receiver of this.receivers) {
      if (receiver.jitterBufferTarget !== target && hasRedundancy(receiver))
        receiver.jitterBufferTarget = target;
    }
  }
}

function hasRedundancy(receiver: RTCRtpReceiver): boolean {
  return receiver.getParameters().codecs.some(({ mimeType }) => mimeType.toLowerCase() === "audio/red");
}
