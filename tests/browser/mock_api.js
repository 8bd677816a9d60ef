import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";

import { bundleScript } from "./bundle.js";

export const MARKUP = '<img src="/injected">';
const WEB_DIRECTORY = "../../web/dashboard";

const createRange = (length) => Array.from({ length }, (_, index) => index);
const getCallId = (index) => `call-${`${index}`.padStart(5, "0")}`;

function createCall(index) {
  return {
    call_id: getCallId(index),
    state: "active",
    controller_node: index % 600,
    participant_count: index === 0 ? 8000 : 2 + (index % 7),
    edge_count: 1,
    rendition_count: Number(index % 4 === 0),
    refused_rendition_count: 0,
    recording_id: index % 4 === 0 ? `${getCallId(index)}.1` : null,
  };
}

function createRecording({ recording_id, call_id, controller_node: nodeId }) {
  const replicas = [nodeId, (nodeId + 1) % 600, (nodeId + 2) % 600];
  return {
    recording_id,
    call_id,
    state: "recording",
    health: nodeId === 4 ? "not_saving" : "ok",
    not_saving_reason: nodeId === 4 ? "disk_full" : null,
    started_at_us: 1.8e15,
    writer_node: nodeId,
    replicas,
  };
}

function createSubscriber(index) {
  const slot = {
    source: "1:camera",
    source_identity: MARKUP,
    requested_height: 360,
    mode: "downgrade",
    reason: "encoder_budget",
    stream: null,
  };
  return {
    identity: `user-${index}`,
    name: MARKUP,
    node_id: index % 600,
    state: "connected",
    downlink_estimate_kbps: 900,
    quality: {
      duration_ms: 60_000,
      downlink_loss: 0.2,
      uplink_loss: 0,
      max_round_trip_ms: 80,
      sent_video_kbps: 700,
      received_kbps: 1500,
      freeze_count: 2,
      freeze_ms: 1500,
    },
    slots: createRange(9).map(() => slot),
  };
}

function selectPage(items, idKey, parameters) {
  const start = items.findIndex((item) => `${item[idKey]}` === parameters.get("start_after")) + 1;
  const end = start + Number(parameters.get("limit") ?? 100);
  return [items.slice(start, end), end < items.length ? `${items[end - 1][idKey]}` : null];
}

/** The dashboard's routes on loopback, for 600 nodes and 40,000 calls. */
export class MockApi {
  apiKey = "mock-key";
  requestUrls = [];
  unreachableIds = [];
  /** Listed only while `isMetadataStoreReachable`. */
  failedIds = [];
  isMetadataStoreReachable = true;
  /** Of every recording. */
  speechGaps = [];
  /** Further fields of GET /v1/cluster, and the response to GET /v1/cells. */
  clusterFields = {};
  cellList = null;
  #damagedIds = [];
  /** While true, API requests get no response. */
  isPaused = false;
  #calls = createRange(40_000).map(createCall);
  #recordings = this.#calls.filter((call) => call.recording_id).map(createRecording);
  #files = {
    "/dashboard": ["text/html", readFileSync(new URL(`${WEB_DIRECTORY}/dashboard.html`, import.meta.url))],
    "/dashboard.js": ["text/javascript", bundleScript(`${WEB_DIRECTORY}/dashboard.ts`)],
    "/dashboard.css": ["text/css", bundleScript(`${WEB_DIRECTORY}/dashboard.css`)],
  };

  static async start(testContext) {
    const mock = new MockApi();
    const server = createServer((request, response) => mock.#handleRequest(request, response));
    await once(server.listen(0, "127.0.0.1"), "listening");
    testContext.after(() => server.close().closeAllConnections());
    mock.url = `http://127.0.0.1:${server.address().port}`;
    return mock;
  }

  /** Adds `count` recordings to the call at `callIndex`, each later than the previous one. */
  addRecordings(callIndex, count) {
    const recording = createRecording(this.#calls[callIndex]);
    for (let index = 1; index <= count; ++index) {
      const started_at_us = recording.started_at_us + index * 1e6;
      this.#recordings.push({ ...recording, recording_id: `${recording.call_id}.${index}`, started_at_us });
    }
  }

  /** Returns the ID of a new recording of the call at `callIndex`, which has a segment without an intact copy. */
  addDamagedRecording(callIndex) {
    const recording = createRecording(this.#calls[callIndex]);
    const id = `${recording.call_id}-0123456789abcdef`;
    this.#recordings.push({ ...recording, recording_id: id, health: "damaged" });
    this.#damagedIds.push(id);
    return id;
  }

  #handleRequest(request, response) {
    const { pathname, searchParams } = new URL(request.url, this.url);
    const file = this.#files[pathname];
    if (file) return response.writeHead(200, { "Content-Type": file[0] }).end(file[1]);
    this.requestUrls.push(request.url);
    if (this.isPaused) return;
    if (request.headers.authorization !== `Bearer ${this.apiKey}`) return response.writeHead(401).end("{}");
    if (request.method === "DELETE")
      return response.writeHead(503).end('{"error": {"message": "no response within timeout_ms=209.363"}}');
    const body = this.#createBody(pathname, searchParams);
    const completeness = {
      is_complete: this.unreachableIds.length === 0 && this.isMetadataStoreReachable,
      is_metadata_store_reachable: this.isMetadataStoreReachable,
      unreachable_nodes: this.unreachableIds,
    };
    response
      .writeHead(body ? 200 : 404)
      .end(JSON.stringify(body ? { ...body, ...completeness } : { error: { message: `no ${MARKUP}` } }));
  }

  #listNodes() {
    const isListed = (nodeId) => this.isMetadataStoreReachable || !this.failedIds.includes(nodeId);
    return createRange(600)
      .filter(isListed)
      .map((nodeId) => {
        const isFailed = this.failedIds.includes(nodeId);
        const isReady = !isFailed && !this.unreachableIds.includes(nodeId);
        const load = {
          slots_used: (nodeId * nodeId + 3 * nodeId) % 37,
          participant_count: 330,
          call_count: 67,
          recording_writer_count: 17,
        };
        return {
          node_id: nodeId,
          zone: ["zone-a", "zone-b", MARKUP][nodeId % 3],
          public_url: nodeId % 3 === 2 ? "javascript:void(0)" : `http://127.0.0.1:${10_000 + nodeId}`,
          state: isReady ? "ready" : isFailed ? "failed" : "unreachable",
          slots_total: 40,
          load: isReady ? load : null,
        };
      });
  }

  #createBody(path, parameters) {
    const createPage = (key, items, idKey) => {
      const [page, cursor] = selectPage(items, idKey, parameters);
      return { [key]: page, next_start_after: cursor };
    };
    const [, , collection, id] = path.split("/");
    if (collection === "cells") return this.cellList;
    if (collection === "nodes") return createPage("nodes", this.#listNodes(), "node_id");
    if (collection === "cluster") {
      const load = {
        slots_used: 10_800,
        participant_count: 207_993,
        call_count: 40_000,
        recorded_call_count: 10_000,
        refused_rendition_count: 0,
        recording_writer_count: 10_000,
        unsaved_recording_count: 0,
        degraded_recording_count: this.unreachableIds.length,
      };
      return {
        answering_node: 0,
        node_count: 600,
        node_counts_by_state: {
          ready: 600 - this.unreachableIds.length,
          ...(this.unreachableIds.length > 0 && { unreachable: this.unreachableIds.length }),
        },
        failed_nodes: [],
        metadata_write_error: null,
        slots_total: 24_000,
        load,
        degraded_recordings: this.#damagedIds,
        are_monitors_reachable: true,
        ...this.clusterFields,
      };
    }
    if (collection === "recordings") {
      if (id)
        return { recording_id: id, health: "empty", segments: [], gaps: [], speech_gaps: this.speechGaps };
      const callId = parameters.get("call_id");
      return createPage(
        "recordings",
        this.#recordings.filter(
          ({ call_id, health }) =>
            (callId ?? call_id) === call_id && (parameters.get("health") ?? health).includes(health),
        ),
        "recording_id",
      );
    }
    if (!id)
      return createPage(
        "calls",
        this.#calls.filter(({ call_id }) => call_id.includes(parameters.get("search") ?? "")),
        "call_id",
      );
    const call = this.#calls.find(({ call_id }) => call_id === id);
    if (!call) return null;
    const event = {
      time_us: 1.8e15,
      type: "downgraded",
      node_id: 1,
      identity: MARKUP,
      source: null,
      source_identity: null,
      detail: MARKUP,
    };
    return {
      call,
      renditions: [],
      ended_connections: [],
      timeline: createRange(1100).map(() => event),
      ...createPage("subscribers", createRange(call.participant_count).map(createSubscriber), "identity"),
    };
  }
}
