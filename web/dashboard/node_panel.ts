import { createAlert, createElement, formatNumber, type Severity, showContent } from "../common/elements";
import { getElement } from "../page/dom";
import type { ApiClient, ClusterNode, Page } from "./api";
import { formatCount, formatNodeCount, formatZone } from "./format";
import { startPanel } from "./poller";

/** Above this count, the cells are too small for the node IDs. */
const MAX_LABELLED_NODE_COUNT = 60;

/** Nodes that have left the cluster on request. */
export const RETIRED_STATES = ["drained", "stopped", "decommissioned"];

interface NodePage extends Page {
  nodes: ClusterNode[];
  /** Only etcd lists the nodes that have left. The other cause of `is_complete: false` shows as a state. */
  is_metadata_store_reachable: boolean;
}

function getSeverity({ state, load }: ClusterNode): Severity {
  if (state === "ready") return "ok";
  if (RETIRED_STATES.includes(state)) return "neutral";
  return load || state === "unknown" ? "warning" : "error";
}

function describeNode(node: ClusterNode): string {
  const { node_id, state, slots_total, load } = node;
  const summary = `Node ${node_id} in ${formatZone(node)}: ${state.replace("_", " ")}`;
  if (!load) return summary;
  return (
    `${summary}, ${load.slots_used} of ${slots_total} slots, ${formatCount(load.participant_count, "participant")}, ` +
    `${formatCount(load.call_count, "call")} controlled, ${formatCount(load.recording_writer_count, "recording")} written`
  );
}

function createNodeCell(node: ClusterNode): HTMLElement {
  const attributes = {
    class: `node ${getSeverity(node)}`,
    "aria-label": `Node ${node.node_id}: ${node.state}`,
    "data-id": node.node_id,
    "data-state": node.state,
    "data-level": Math.ceil((4 * (node.load?.slots_used ?? 0)) / Math.max(node.slots_total, 1)),
  };
  return createElement("button", attributes, `${node.node_id}`);
}

function createZone(zone: string, nodes: ClusterNode[], isComplete: boolean): HTMLElement {
  const formatSum = (getValue: (node: ClusterNode) => number) =>
    formatNumber(nodes.reduce((sum, node) => sum + (node.load ? getValue(node) : 0), 0));
  const heading =
    `${zone}: ${formatSum((node) => Number(node.state === "ready"))} of ${formatNodeCount(nodes.length, isComplete)} ready, ` +
    `${formatSum((node) => node.load!.slots_used)} of ${formatSum((node) => node.slots_total)} slots`;
  return createElement(
    "div",
    {},
    createElement("h3", {}, heading),
    createElement("div", { class: "zone" }, ...nodes.map(createNodeCell)),
  );
}

/** One cell per node, those that have left included. */
export class NodePanel {
  readonly #nodes = new Map<number, ClusterNode>();
  /** The target of the Forget button. Only a click changes it, since the way to the button crosses other cells. */
  #selectedId: number | undefined;
  /** The node under the pointer or with the focus. */
  #inspectedId: number | undefined;

  constructor(
    api: ApiClient,
    private readonly onChange: () => void,
  ) {
    const poller = startPanel("nodes", {
      intervalMs: 2000,
      load: () => api.fetchAllPages<NodePage>("/v1/nodes", { limit: "1000" }),
      onResult: (pages) => {
        this.#nodes.clear();
        for (const node of pages.flatMap((page) => page.nodes)) this.#nodes.set(node.node_id, node);
        const isComplete = pages.every((page) => page.is_metadata_store_reachable);
        this.#showNodes(isComplete);
        if (!isComplete)
          showContent(
            "nodes-error",
            createAlert(
              "warning",
              "Failed, drained and stopped nodes may be missing or unknown: etcd did not answer.",
            ),
          );
      },
    });
    getElement("forget-node").onclick = () => {
      const nodeId = this.#selectedId;
      showContent("forget-error");
      api.fetchJson(`/v1/nodes/${nodeId}`, {}, "DELETE").then(
        () => poller.requestReload(),
        (error: Error) =>
          showContent("forget-error", createAlert("error", `Cannot forget node ${nodeId}: ${error.message}`)),
      );
    };
    for (const type of ["click", "mouseover", "focusin", "mouseleave", "focusout"]) {
      getElement("nodes").addEventListener(type, ({ target }) => {
        const id = (target as HTMLElement).dataset.id;
        if (type === "mouseleave" || type === "focusout") this.#inspectedId = this.#selectedId;
        else if (id !== undefined) this.#inspectedId = Number(id);
        if (id !== undefined && type === "click") {
          this.#selectedId = Number(id);
          showContent("forget-error");
        }
        this.#showDetail();
      });
    }
  }

  listNodes(state?: string): ClusterNode[] {
    return [...this.#nodes.values()]
      .filter((node) => state === undefined || node.state === state)
      .sort((first, second) => first.node_id - second.node_id);
  }

  #showDetail(): void {
    const node = this.#nodes.get(this.#inspectedId ?? -1);
    const hint = "Point at a node to see its state and load. Click one that has left to forget it.";
    showContent("node-detail", node ? describeNode(node) : hint);
    const selectedState = this.#nodes.get(this.#selectedId ?? -1)?.state ?? "";
    getElement("forget-node").hidden = ![...RETIRED_STATES, "failed"].includes(selectedState);
    showContent("forget-node", `Forget node ${this.#selectedId}`);
  }

  #showNodes(isComplete: boolean): void {
    const nodesByZone = new Map<string, ClusterNode[]>();
    for (const node of this.listNodes()) {
      const zone = formatZone(node);
      if (!nodesByZone.has(zone)) nodesByZone.set(zone, []);
      nodesByZone.get(zone)!.push(node);
    }
    const zones = [...nodesByZone.keys()].sort();
    showContent("nodes", ...zones.map((zone) => createZone(zone, nodesByZone.get(zone)!, isComplete)));
    getElement("nodes").classList.toggle("dense", this.#nodes.size > MAX_LABELLED_NODE_COUNT);
    this.#showDetail();
    this.onChange();
  }
}
