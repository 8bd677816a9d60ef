import { createAlert } from "../common/elements";
import type { Cell, CellList, Cluster, ControlPlaneHealth } from "./api";
import { simplifyErrorMessage } from "./format";

function listControlPlaneFaults(health: ControlPlaneHealth): string[] {
  const { is_metadata_store_reachable: isStoreReachable, metadata_write_error: writeError } = health;
  return [
    !health.are_monitors_reachable && "The monitors do not answer.",
    !isStoreReachable && "etcd does not answer.",
    isStoreReachable && writeError !== null && `etcd refuses writes: ${simplifyErrorMessage(writeError)}`,
    health.is_recording_catalog_complete === false &&
      'Recordings are unavailable until "ronde cluster restore" has completed.',
  ].filter((text) => text !== false);
}

function describeUnreachableCell(name: string, cell: Cell | undefined): string {
  const movement = { lost: "are moving", moved: "have moved" }[cell?.protection ?? ""];
  return movement === undefined
    ? `No answer from cell ${name}. Its nodes, calls and recordings are not shown.`
    : `No answer from cell ${name}. Its calls ${movement} to cell ${cell!.partner}. Its nodes and recordings are not shown.`;
}

/** Returns the alerts about the control hosts, the cells and the directory. `cellList` is null while it is unknown. */
export function createCellAlerts(cluster: Cluster, cellList: CellList | null): HTMLElement[] {
  const { cells = [], is_directory_reachable: isDirectoryReachable } = cellList ?? {};
  const findCell = (name: string) => cells.find((cell) => cell.name === name);
  const errors = [
    ...(isDirectoryReachable === false
      ? ["The directory does not answer. Only calls with a regional ID can start, and no cell is taken over."]
      : []),
    ...(cluster.unreachable_cells ?? []).map((name) => describeUnreachableCell(name, findCell(name))),
    ...(cluster.cells?.flatMap((health) =>
      listControlPlaneFaults(health).map((text) => `Cell ${health.name}: ${text}`),
    ) ?? listControlPlaneFaults(cluster)),
  ];
  const warnings = cells
    .filter(({ state }) => state === "draining" || state === "joining")
    .map(({ name, state }) => `Cell ${name} is ${state}.`);
  return [
    ...errors.map((text) => createAlert("error", text)),
    ...warnings.map((text) => createAlert("warning", text)),
  ];
}
