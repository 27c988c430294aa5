// Draws the rows that the controller laid out: newest first, with the head's history on the left.

import { createBadge, createElement, createMutedText } from "./dom.js";
import { formatCount, formatNumber } from "./format.js";

const LANE_WIDTH = 18;
/** The height of `.graph-row` in style.css. */
const ROW_HEIGHT = 32;
const MIDDLE = ROW_HEIGHT / 2;
const BOUND_PREFIXES = { exact: "", at_least: "at least ", at_most: "at most " };

/** @param {LineageGraph} graph */
export function createLineageGraph({ rows, replicas }) {
  const laneCount = rows.reduce((count, row) => Math.max(count, row.lane + 1), 1);
  const verdicts = new Map(replicas.map((replica) => [replica.node, replica.verdict]));
  /** @param {string} node */
  const createNodeBadge = (node) => createBadge(verdicts.get(node) ?? "", node);
  const elements = rows.flatMap((row, index) => [
    index > 0 &&
      row.lane === 0 &&
      row.is_tip &&
      createElement(
        "p",
        { class: "muted" },
        "No reachable replica holds the generations that link these histories.",
      ),
    createElement(
      "div",
      { class: "graph-row" },
      drawLanes(row, laneCount),
      ...describeEntry(row.entry, createNodeBadge),
    ),
  ]);
  return createElement(
    "div",
    { class: "graph" },
    ...elements,
    rows.length === 0 && createMutedText("No generation yet."),
  );
}

/**
 * @param {CountBound} bound
 * @param {number | null} writeCount
 */
function describeForkWrites(bound, writeCount) {
  return (
    writeCount !== null &&
    createElement(
      "strong",
      {},
      `${BOUND_PREFIXES[bound]}${formatCount(writeCount, "write")} since the fork`,
    )
  );
}

/** @param {number} lane */
function getLaneX(lane) {
  return (lane + 0.5) * LANE_WIDTH;
}

/**
 * @param {GraphRow} row
 * @param {number} laneCount
 */
function drawLanes({ lane, is_tip, is_base, entry }, laneCount) {
  const x = getLaneX(lane);
  /** @param {number} index */
  const getState = (index) => (index === 0 ? "current" : "diverged");
  const passingLines = Array.from({ length: lane }, (_, index) =>
    createElement("path", {
      "data-state": getState(index),
      d: `M${getLaneX(index)} 0 V${ROW_HEIGHT}`,
    }),
  );
  const above = is_tip ? `M${x} ${MIDDLE}` : `M${x} 0 V${MIDDLE}`;
  const join = lane > 0 ? `q0 ${MIDDLE} ${-LANE_WIDTH} ${ROW_HEIGHT - 4}` : "";
  return createElement(
    "svg",
    { width: laneCount * LANE_WIDTH, height: ROW_HEIGHT, "data-state": getState(lane) },
    ...passingLines,
    createElement("path", { d: `${above} ${is_base ? join : `V${ROW_HEIGHT}`}` }),
    createElement("circle", { cx: x, cy: MIDDLE, r: 4, class: entry.kind }),
  );
}

/**
 * @param {GraphEntry} entry
 * @param {(node: string) => Element} createNodeBadge
 */
function describeEntry(entry, createNodeBadge) {
  switch (entry.kind) {
    case "omitted":
      return [
        createMutedText(
          `generations ${formatNumber(entry.first_number)} to ${formatNumber(entry.last_number)} omitted`,
        ),
      ];
    case "diverged_writes":
      return [
        describeForkWrites(entry.count_bound, entry.last_sequence - entry.first_sequence + 1),
        createMutedText(
          `${formatNumber(entry.first_sequence)} to ${formatNumber(entry.last_sequence)}`,
        ),
        createNodeBadge(entry.node),
      ];
    case "unreachable_branch":
      return [
        describeForkWrites(entry.count_bound, entry.writes_since_fork),
        createBadge("quarantined", "quarantined and unreachable"),
        createNodeBadge(entry.node),
      ];
    case "generation": {
      const { id, number, reason, start_sequence, members } = entry.generation;
      return [
        createElement("strong", {}, String(number)),
        createElement("code", { class: "muted", title: id }, id.slice(0, 8)),
        createElement("span", { title: `members: ${members.join(", ")}` }, reason),
        createMutedText(`began after write ${formatNumber(start_sequence)}`),
        describeForkWrites(entry.count_bound, entry.writes_since_fork),
        entry.is_head && createBadge("resyncing", "head"),
        entry.is_fork && createBadge("diverged", "fork"),
        ...entry.nodes.map(createNodeBadge),
      ];
    }
  }
}
