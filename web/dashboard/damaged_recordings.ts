import type { ApiClient, RecordingPage } from "./api";

/**
 * Returns the IDs of the damaged recordings in the calls of `degradedIds`. A listing without a call would examine
 * the whole catalog.
 */
export async function findDamagedRecordings(api: ApiClient, degradedIds: string[]): Promise<string[]> {
  const callIds = new Set(degradedIds.map((id) => id.slice(0, id.lastIndexOf("-"))));
  const listings = await Promise.all(
    [...callIds].map((callId) =>
      api.fetchAllPages<RecordingPage>("/v1/recordings", { call_id: callId, health: "damaged" }),
    ),
  );
  return listings.flat().flatMap((page) => page.recordings.map((recording) => recording.recording_id));
}
