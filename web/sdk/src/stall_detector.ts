type Stats = RTCIceCandidatePairStats & RTCTransportStats & RTCSentRtpStreamStats & { selected?: boolean };

function listEntries(report: RTCStatsReport): Stats[] {
  const entries: Stats[] = [];
  report.forEach((entry: Stats) => entries.push(entry));
  return entries;
}

export function findSelectedPair(report: RTCStatsReport): RTCIceCandidatePairStats | undefined {
  const entries = listEntries(report);
  const pairId = entries.find(({ type }) => type === "transport")?.selectedCandidatePairId;
  // Firefox marks the pair itself.
  return entries.find(({ id, selected }) => id === pairId || selected);
}

/**
 * Detects a blocked media path seconds before the browser's ICE agent does. The node answers each ICE check, and
 * reports on the RTP that it receives once per second.
 */
export class StallDetector {
  private receivedCount = 0;
  private sentCount = 0;
  private unansweredPollCount = 0;

  /** A packet that was sent before the previous poll is unanswered, and nothing else has arrived. */
  get isStalled(): boolean {
    return this.unansweredPollCount > 1;
  }

  /** Call at intervals of at least a second. */
  handleStats(report: RTCStatsReport): void {
    const entries = listEntries(report);
    const pair = findSelectedPair(report);
    const receivedCount = (pair?.bytesReceived ?? 0) + (pair?.responsesReceived ?? 0);
    const sentCount = entries
      .filter(({ type }) => type === "outbound-rtp")
      .reduce((sum, { packetsSent = 0 }) => sum + packetsSent, pair?.requestsSent ?? 0);
    if (!pair || receivedCount !== this.receivedCount) this.unansweredPollCount = 0;
    else if (this.unansweredPollCount > 0 || sentCount !== this.sentCount) ++this.unansweredPollCount;
    this.receivedCount = receivedCount;
    this.sentCount = sentCount;
  }
}
