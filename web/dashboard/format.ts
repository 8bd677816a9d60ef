import { createElement, formatNumber } from "../common/elements";

const MAX_LISTED_NODE_COUNT = 12;

/** Returns "node 4", or "nodes 4, 5 and 200 more". */
export function formatNodeIds(nodeIds: number[]): string {
  const omittedCount = nodeIds.length - MAX_LISTED_NODE_COUNT;
  const listed = nodeIds.slice(0, MAX_LISTED_NODE_COUNT).join(", ");
  return `${nodeIds.length === 1 ? "node" : "nodes"} ${listed}${omittedCount > 0 ? ` and ${omittedCount} more` : ""}`;
}

/** Returns "1 node" or "2,000 nodes". */
export function formatCount(count: number, noun: string): string {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Omits the values of a node's timeouts. */
export function simplifyErrorMessage(message: string): string {
  return message
    .replace(/(within|after) \w*timeout_ms=[\d.]+/g, "in time")
    .replace(/ \w*timeout_ms=[\d.]+/g, "");
}

/** Returns "2027-01-08 06:31:26.038", in UTC like the logs. */
export function formatDateTime(timeUs: number): string {
  return new Date(timeUs / 1000).toISOString().replace("T", " ").slice(0, -1);
}

export function formatTime(timeUs: number): string {
  return `${formatDateTime(timeUs).slice(11, 19)} UTC`;
}

export function createCallLink(callId: string): HTMLElement {
  return createElement("a", { href: `#${new URLSearchParams({ call: callId })}` }, callId);
}

/** Without `isComplete`, `nodeCount` may lack the nodes that have left. */
export function formatNodeCount(nodeCount: number, isComplete: boolean): string {
  return `${formatNumber(nodeCount)}${isComplete ? "" : " or more"}`;
}

export function formatZone({ cell, zone }: { cell?: string; zone: string }): string {
  return cell === undefined ? zone : `${cell}, ${zone}`;
}
