import { createAlert, createElement, createFigure, formatNumber, showContent } from "../common/elements";
import { getElement } from "../page/dom";
import { type ApiClient, ApiError, type CellList, type Cluster } from "./api";
import { createCellAlerts } from "./cell_alerts";
import { findDamagedRecordings } from "./damaged_recordings";
import { formatCount, formatNodeCount, formatNodeIds, formatTime, formatZone } from "./format";
import { NodePanel, RETIRED_STATES } from "./node_panel";
import { Poller } from "./poller";

function createFigures(cluster: Cluster): HTMLElement[] {
  const { load, node_counts_by_state: counts } = cluster;
  const isComplete = cluster.is_metadata_store_reachable && !cluster.unreachable_cells?.length;
  const readyCount = counts.ready ?? 0;
  const expectedCount = cluster.node_count + cluster.failed_nodes.length;
  const otherStates = Object.entries(counts).filter(([state]) => state !== "ready");
  const isHealthy = otherStates.every(([state]) => state === "draining" || RETIRED_STATES.includes(state));
  return [
    createFigure(
      "Nodes",
      `${formatNumber(readyCount)} of ${formatNodeCount(expectedCount, isComplete)}`,
      ["ready", ...otherStates.map(([state, count]) => `${count} ${state.replace("_", " ")}`)].join("; "),
      !isHealthy ? "error" : isComplete && readyCount === expectedCount ? "ok" : "warning",
    ),
    createFigure(
      "Encoder slots",
      formatNumber(load.slots_used),
      `of ${formatNumber(cluster.slots_total)}; ${formatCount(load.refused_rendition_count, "encode")} refused`,
      load.refused_rendition_count > 0 ? "warning" : "neutral",
    ),
    createFigure(
      "Calls",
      formatNumber(load.call_count),
      formatCount(load.participant_count, "participant"),
      "neutral",
    ),
    createFigure(
      "Recorded calls",
      formatNumber(load.recorded_call_count),
      `${formatNumber(load.unsaved_recording_count)} not being saved`,
      load.unsaved_recording_count > 0 ? "error" : "neutral",
    ),
    createFigure(
      "Degraded recordings",
      formatNumber(load.degraded_recording_count),
      'lack a copy; see Recordings, "Lacks a copy"',
      load.degraded_recording_count > 0 ? "warning" : "neutral",
    ),
  ];
}

function createClusterAlerts(cluster: Cluster, damagedIds: string[]): HTMLElement[] {
  const {
    unreachable_nodes: unreachableIds,
    failed_nodes: failedIds,
    node_counts_by_state: counts,
  } = cluster;
  const texts = [
    unreachableIds.length > 0 &&
      `No answer from ${formatNodeIds(unreachableIds)}. The figures are incomplete.`,
    failedIds.length > 0 && `Failed: ${formatNodeIds(failedIds)}.`,
    "cut_off" in counts && `Nodes without a lease: ${counts.cut_off}.`,
    "detached" in counts && `Nodes that cannot reach etcd: ${counts.detached}.`,
    cluster.load.unsaved_recording_count > 0 &&
      `Recordings that are not being saved: ${cluster.load.unsaved_recording_count}.`,
    damagedIds.length > 0 &&
      `Damaged recordings, with a segment that has no intact copy: ${damagedIds.join(", ")}.`,
  ];
  return texts.filter((text) => text !== false).map((text) => createAlert("error", text));
}

/** The status line, the alerts and the sums. */
export class ClusterPanel {
  private readonly nodePanel: NodePanel;
  #updateTimeUs = Date.now() * 1000;
  #error: Error | undefined;
  #damagedIds: string[] = [];
  #cellList: CellList | null = null;

  constructor(
    api: ApiClient,
    private cluster: Cluster,
    onKeyRejected: () => void,
  ) {
    this.nodePanel = new NodePanel(api, () => this.#showCluster());
    const damagePoller = new Poller({
      intervalMs: 15_000,
      load: () => findDamagedRecordings(api, this.cluster.degraded_recordings),
      onResult: (ids) => {
        this.#damagedIds = ids;
        this.#showCluster();
      },
      // The previous result stays, and the recordings panel shows why listings fail.
      onError: () => {},
    });
    void damagePoller.runLoop();
    const showCells = (cellList: CellList | null) => {
      this.#cellList = cellList;
      this.#showCluster();
    };
    void new Poller({
      intervalMs: 2000,
      load: async () => (this.cluster.unreachable_cells ? api.fetchJson<CellList>("/v1/cells") : null),
      onResult: showCells,
      onError: () => showCells(null),
    }).runLoop();
    void new Poller({
      intervalMs: 2000,
      load: () => api.fetchJson<Cluster>("/v1/cluster"),
      onResult: (result) => {
        if (result.degraded_recordings.join() !== this.cluster.degraded_recordings.join())
          damagePoller.requestReload();
        [this.cluster, this.#updateTimeUs, this.#error] = [result, Date.now() * 1000, undefined];
        this.#showCluster();
      },
      onError: (error) => {
        if (error instanceof ApiError && error.status === 401) return onKeyRejected();
        this.#error = error;
        this.#showCluster();
      },
    }).runLoop();
  }

  /** Links to one other node of each zone. */
  #createFallbackLinks(): HTMLElement[] {
    const nodes = this.nodePanel
      .listNodes("ready")
      .filter((node) => node.node_id !== this.cluster.answering_node && /^https?:\/\//.test(node.public_url));
    return [...new Map(nodes.map((node) => [formatZone(node), node])).values()].map((node) =>
      createElement(
        "a",
        { href: `${node.public_url.replace(/\/$/, "")}/dashboard` },
        `Open node ${node.node_id}`,
      ),
    );
  }

  #showCluster(): void {
    const [nodeId, updateTime] = [this.cluster.answering_node, formatTime(this.#updateTimeUs)];
    showContent("status", `From node ${nodeId}, updated ${updateTime}`);
    showContent("figures", ...createFigures(this.cluster));
    getElement("figures").classList.toggle("stale", this.#error !== undefined);
    if (!this.#error)
      return showContent(
        "alerts",
        ...createCellAlerts(this.cluster, this.#cellList),
        ...createClusterAlerts(this.cluster, this.#damagedIds),
      );
    const text = `Lost node ${nodeId}, which serves this page (${this.#error.message}). The data is from ${updateTime}.`;
    showContent("alerts", createAlert("error", text, ...this.#createFallbackLinks()));
  }
}
