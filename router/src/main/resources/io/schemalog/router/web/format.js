const UNITS = [
  [86_400_000, "d"],
  [3_600_000, "h"],
  [60_000, "min"],
];

/** Uses the largest unit of which there are at least two. */
export function formatDuration(millis) {
  const [size, unit] = UNITS.find(([size]) => millis >= 2 * size) ?? [1000, "s"];
  return `${Math.floor(Math.max(0, millis) / size)} ${unit}`;
}

export function formatLag(millis) {
  return millis < 10_000 ? `${(millis / 1000).toFixed(1)} s` : formatDuration(millis);
}

/** Keeps two significant digits, like the commands. */
export function formatMicros(micros) {
  const millis = Number((micros / 1000).toPrecision(2));
  return millis < 1000 ? `${millis} ms` : `${millis / 1000} s`;
}

export function formatRate(perSecond) {
  return formatNumber(perSecond < 10 ? Number(perSecond.toPrecision(2)) : Math.round(perSecond));
}

/** Formats in UTC, like the commands, so that everyone in an incident reads the same time. */
export function formatTime(millis) {
  return `${new Date(millis).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

/** Omits the date if it is that of `nowMillis`. */
export function formatRecentTime(millis, nowMillis) {
  const [date, ...time] = formatTime(millis).split(" ");
  return formatTime(nowMillis).startsWith(date) ? time.join(" ") : formatTime(millis);
}

export function formatNumber(number) {
  return number.toLocaleString("en");
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Prefixes `ranges`, such as "0-17,20", with "shard" or "shards". */
export function formatShards(ranges) {
  return `${/^\d+$/.test(ranges) ? "shard" : "shards"} ${ranges}`;
}

/** Returns the shard numbers of `ranges`. */
export function parseShards(ranges) {
  return (ranges === "" ? [] : ranges.split(",")).flatMap((range) => {
    const [first, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, offset) => first + offset);
  });
}
