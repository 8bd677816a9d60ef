import { type Attributes, type Content, createElement, fillElement, formatNumber } from "../common/elements";

export interface Series {
  name: string;
  /** Time in seconds, and a value that holds for `stepS`. Null interrupts the line. */
  points: [number, number | null][];
  stepS: number;
}

export interface Marker {
  kind: "warmup" | "event" | "violation";
  label: string;
  description: string;
  startS: number;
  endS: number;
}

const [WIDTH, HEIGHT] = [700, 210];
const [LEFT, RIGHT, TOP, BOTTOM] = [56, 686, 22, 186];

function createShape(tagName: string, attributes: Attributes, ...children: Content[]): SVGElement {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tagName), attributes, children);
}

/** Returns multiples of 1, 2 or 5 times a power of ten, from zero to at least `maximum`. */
function listTicks(maximum: number, maxIntervalCount: number): number[] {
  const minStep = Math.max(maximum / maxIntervalCount, 1);
  const power = 10 ** Math.floor(Math.log10(minStep));
  const step = power * ([1, 2, 5].find((factor) => factor * power >= minStep) ?? 10);
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

export function createChart(
  title: string,
  series: Series[],
  markers: Marker[],
  durationS: number,
): HTMLElement {
  const maximum = series
    .flatMap(({ points }) => points)
    .reduce((max, [, value]) => Math.max(max, value ?? 0), 1);
  const valueTicks = listTicks(maximum, 5);
  const getX = (timeS: number) => LEFT + Math.min(Math.max(timeS / durationS, 0), 1) * (RIGHT - LEFT);
  const getY = (value: number) => BOTTOM - (value / valueTicks.at(-1)!) * (BOTTOM - TOP);

  const valueAxis = valueTicks.flatMap((value) => [
    createShape("line", { class: "grid", x1: LEFT, x2: RIGHT, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: LEFT - 8, y: getY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  const timeAxis = listTicks(durationS, 10)
    .filter((timeS) => timeS <= durationS)
    .map((timeS) =>
      createShape(
        "text",
        { x: getX(timeS), y: HEIGHT - 6, "text-anchor": "middle" },
        `${formatNumber(timeS)} s`,
      ),
    );
  const markerShapes = markers.map(({ kind, label, description, startS, endS }) => {
    const x = getX(startS);
    return createShape(
      "g",
      { class: `marker ${kind}` },
      createShape("title", {}, description),
      createShape("rect", { x, y: TOP, width: Math.max(getX(endS) - x, 3), height: BOTTOM - TOP }),
      createShape("line", { x1: x, x2: x, y1: TOP - 12, y2: BOTTOM }),
      createShape("text", { x: x + 3, y: TOP - 6 }, label),
    );
  });
  const lines = series.map(({ points, stepS }, seriesIndex) => {
    const steps = points.map(([timeS, value], index) => {
      if (value === null) return "";
      const command = (points[index - 1]?.[1] ?? null) === null ? "M" : "L";
      return `${command}${getX(timeS).toFixed(1)},${getY(value).toFixed(1)}H${getX(timeS + stepS).toFixed(1)}`;
    });
    return createShape("path", { class: `series series-${seriesIndex}`, d: steps.join("") });
  });
  const legend = series.map(({ name }, index) =>
    createElement("span", { class: `legend series-${index}` }, name),
  );
  return createElement(
    "section",
    { "data-title": title },
    createElement("header", {}, createElement("h2", {}, title), ...legend),
    createShape(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
      ...valueAxis,
      ...timeAxis,
      ...markerShapes,
      ...lines.reverse(),
    ),
  );
}
