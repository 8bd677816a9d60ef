import { createAlert, createElement, createFigure, formatNumber, showContent } from "../common/elements";
import { getElement } from "../page/dom";
import { type ApiClient, ApiError, type Cluster } from "./api";
import { formatNodeIds, formatTime } from "./format";
import { NodePanel } from "./node_panel";
import { Poller } from "./poller";

function createFigures(cluster: Cluster, goneCount: number): HTMLElement[] {
  const { load, node_count: nodeCount } = cluster;
  const servingCount = nodeCount - cluster.unreachable_nodes.length - cluster.cut_off_node_count;
  return [
    createFigure(
      "Nodes",
      `${formatNumber(servingCount)} of ${formatNumber(nodeCount + goneCount)}`,
      "answer and hold a lease",
      servingCount === nodeCount + goneCount ? "ok" : "error",
    ),
    createFigure(
      "Encoder slots",
      formatNumber(load.slots_used),
      `of ${formatNumber(cluster.slots_total)}; ${formatNumber(load.refused_rendition_count)} encodes refused`,
      load.refused_rendition_count > 0 ? "warning" : "neutral",
    ),
    createFigure(
      "Calls",
      formatNumber(load.call_count),
      `${formatNumber(load.participant_count)} participants`,
      "neutral",
    ),
    createFigure(
      "Recorded calls",
      formatNumber(load.recorded_call_count),
      `${formatNumber(load.recording_writer_count)} being written`,
      load.recording_writer_count < load.recorded_call_count ? "warning" : "neutral",
    ),
    createFigure(
      "Degraded recordings",
      formatNumber(load.degraded_recording_count),
      "counted once per remaining copy",
      load.degraded_recording_count > 0 ? "warning" : "neutral",
    ),
  ];
}

function createClusterAlerts(cluster: Cluster, goneIds: number[]): HTMLElement[] {
  const { unreachable_nodes: unreachableIds, cut_off_node_count: cutOffCount } = cluster;
  const texts = [
    unreachableIds.length > 0 &&
      `No answer from ${formatNodeIds(unreachableIds)}. The figures are incomplete.`,
    goneIds.length > 0 && `Gone from the cluster since this page opened: ${formatNodeIds(goneIds)}.`,
    cutOffCount > 0 && `Nodes without a lease: ${cutOffCount}.`,
    !cluster.are_monitors_reachable && "The monitors do not answer.",
    !cluster.is_metadata_store_reachable && "etcd does not answer.",
  ];
  return texts.filter((text) => text !== false).map((text) => createAlert("error", text));
}

/** The status line, the alerts and the sums. */
export class ClusterPanel {
  readonly nodePanel: NodePanel;
  #updateTimeUs = Date.now() * 1000;
  #error: Error | undefined;

  constructor(
    api: ApiClient,
    private cluster: Cluster,
    onKeyRejected: () => void,
  ) {
    this.nodePanel = new NodePanel(api, () => this.#showCluster());
    void new Poller({
      intervalMs: 2000,
      load: () => api.fetchJson<Cluster>("/v1/cluster"),
      onResult: (result) => {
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
    return [...new Map(nodes.map((node) => [node.zone, node])).values()].map((node) =>
      createElement(
        "a",
        { href: `${node.public_url.replace(/\/$/, "")}/dashboard` },
        `Open node ${node.node_id}`,
      ),
    );
  }

  #showCluster(): void {
    const goneIds = this.nodePanel.listNodes("gone").map((node) => node.node_id);
    const [nodeId, updateTime] = [this.cluster.answering_node, formatTime(this.#updateTimeUs)];
    showContent("status", `From node ${nodeId}, updated ${updateTime}`);
    showContent("figures", ...createFigures(this.cluster, goneIds.length));
    getElement("figures").classList.toggle("stale", this.#error !== undefined);
    if (!this.#error) return showContent("alerts", ...createClusterAlerts(this.cluster, goneIds));
    const text = `Lost node ${nodeId}, which serves this page (${this.#error.message}). The data is from ${updateTime}.`;
    showContent("alerts", createAlert("error", text, ...this.#createFallbackLinks()));
  }
}
