import { Line, Note } from "./components.js";
import { formatCount, formatMicros, formatRate, formatTime } from "./format.js";
import { h } from "./preact.js";

/** The size of each chart's coordinates, which are stretched to its element. */
const SIZE = 1000;

/** Points further apart than this had no driver between them. */
const MAX_GAP_MILLIS = 2000;

/** The traffic on a rollout's tables, as charts with one time axis. */
export function TrafficPlot({ plot, summary }) {
  const { points } = plot;
  const heading = h("h3", null, "Traffic on its tables");
  if (points.length === 0) {
    return [heading, h(Note, null, "No router ran a statement on them, or it ended at once.")];
  }
  const shardCount = summary.groups.reduce((sum, group) => sum + group.count, 0);
  const createLatency = (group, field) => (point) =>
    point[group].count > 0 ? point[group][field] : null;
  const createRate = (field) => (point) => (1000 * point[field]) / point.observed_millis;
  return h(
    "div",
    { id: "plot" },
    heading,
    h(Chart, {
      points,
      name: "latency",
      isLogarithmic: true,
      formatValue: formatMicros,
      series: [
        ["changed shards, p50", "changed", createLatency("changed", "median_micros")],
        ["p99", "changed tail", createLatency("changed", "p99_micros")],
        ["unchanged shards, p50", "unchanged", createLatency("unchanged", "median_micros")],
        ["p99", "unchanged tail", createLatency("unchanged", "p99_micros")],
      ],
    }),
    h(Chart, {
      points,
      name: "rate",
      formatValue: formatRate,
      series: [
        ["statements a second", "total", createRate("count")],
        ["errors a second", "failed", createRate("error_count")],
      ],
    }),
    h(Chart, {
      points,
      name: "progress",
      limit: shardCount,
      formatValue: (count) => formatCount(count, "shard"),
      series: [["saved", "changed", (point) => point.saved_count]],
    }),
    h(
      "div",
      { class: "times" },
      h("span", null, formatTime(points[0].start_millis)),
      h("span", null, formatTime(points.at(-1).end_millis)),
    ),
  );
}

/** Each of `series` is a label, a class name, and a function that gives a point's value or null. */
function Chart({ points, name, series, formatValue, isLogarithmic, limit }) {
  const values = series.flatMap(([, , getValue]) => points.map(getValue)).filter((value) => value);
  const highest = limit ?? Math.max(...values, 1);
  const lowest = isLogarithmic ? Math.min(...values, highest / 10) : 0;
  const scale = isLogarithmic ? (value) => Math.log(Math.max(value, lowest)) : (value) => value;
  const getY = (value) =>
    (SIZE * (scale(highest) - scale(value))) / (scale(highest) - scale(lowest));
  return h(
    "figure",
    { class: `chart ${name}` },
    h(
      "figcaption",
      null,
      h(
        Line,
        null,
        series.map(([label, className]) => h("span", { class: `key ${className}` }, label)),
      ),
    ),
    h(
      "div",
      { class: "scale" },
      h("span", null, formatValue(highest)),
      h("span", null, isLogarithmic ? formatValue(lowest) : "0"),
    ),
    h(
      "svg",
      {
        viewBox: `0 0 ${SIZE} ${SIZE}`,
        preserveAspectRatio: "none",
        role: "img",
        "aria-label": `${name} over time, up to ${formatValue(highest)}`,
      },
      series.map(([, className, getValue]) =>
        h("path", { class: className, d: createPath(points, getValue, getY) }),
      ),
    ),
  );
}

/** Draws each point as a level over its time, and leaves gaps open. */
function createPath(points, getValue, getY) {
  const startMillis = points[0].start_millis;
  const lengthMillis = Math.max(1, points.at(-1).end_millis - startMillis);
  const getX = (millis) => Math.round((SIZE * (millis - startMillis)) / lengthMillis);
  let previousEndMillis = -Infinity;
  return points
    .filter((point) => getValue(point) !== null)
    .map((point) => {
      const command = point.start_millis - previousEndMillis > MAX_GAP_MILLIS ? "M" : "L";
      previousEndMillis = point.end_millis;
      const y = Math.round(getY(getValue(point)));
      return `${command}${getX(point.start_millis)} ${y}H${getX(point.end_millis)}`;
    })
    .join("");
}
