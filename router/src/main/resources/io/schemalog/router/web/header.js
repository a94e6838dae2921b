import { getSelection } from "./address.js";
import { ToneSymbol, focusSection } from "./components.js";
import { formatCount, formatDuration, formatNumber, formatRate, formatTime } from "./format.js";
import { h } from "./preact.js";

/** Returns the page's one-line answer. It is good only if every source is current. */
export function getVerdict(poller) {
  const { report } = poller;
  if (poller.isRefused) {
    return { tone: "unknown", title: "This address is not valid" };
  }
  if (poller.isStale()) {
    return { tone: "unknown", title: report ? "Stale: this view is not updating" : "No data" };
  }
  if (report === null) {
    return { tone: "loading", title: "Loading…" };
  }
  const [worst] = report.problems.items;
  if (worst && worst.severity !== "notice") {
    const otherCount = report.problems.count - 1;
    const others = otherCount > 0 ? `+ ${formatCount(otherCount, "other problem")}` : "";
    return { tone: worst.severity, title: worst.title, others };
  }
  return report.is_complete
    ? { tone: "good", title: "All shards are serving, and nothing is broken" }
    : { tone: "loading", title: "All shards are serving; still checking the rest…" };
}

export function Header({ poller, verdict }) {
  const { report } = poller;
  return h(
    "header",
    { class: verdict.tone },
    h(
      "div",
      { class: "bar" },
      h("h1", null, "Schemalog"),
      h(
        "p",
        { id: "verdict", role: "status" },
        h(ToneSymbol, { tone: verdict.tone }),
        verdict.title,
        verdict.others && h("span", { class: "others" }, " ", verdict.others),
      ),
      report &&
        h(
          "p",
          { id: "age" },
          `${poller.isStale() ? "Last updated" : "Live, updated"} ` +
            `${formatDuration(poller.getAgeMillis())} ago by ${report.router}`,
        ),
    ),
    poller.isStale() &&
      h(StaleNotice, { report, error: poller.error, isRefused: poller.isRefused }),
  );
}

function StaleNotice({ report, error, isRefused }) {
  const alternatives = isRefused ? [] : (report?.routers.value?.alternatives ?? []);
  return h(
    "p",
    { id: "stale-notice" },
    report && `Everything below is from ${formatTime(report.time_millis)}. `,
    error ? `Reason: ${error}. ` : "Waiting for the router. ",
    isRefused && h("a", { href: "#shard=0" }, "Reset the selection"),
    alternatives.length > 0 && "Open this view on ",
    alternatives.map((router) => [
      h("a", { href: `${router.page_url}#${getSelection()}` }, router.name),
      " ",
    ]),
  );
}

export function Summary({ report }) {
  const { shards, servers } = report;
  return h(
    "nav",
    { id: "summary", "aria-label": "Summary" },
    h(Tile, {
      label: "Shards serving",
      target: "versions",
      ...describeShare(shards.available_count, shards.count, "critical"),
    }),
    h(Tile, {
      label: "Servers up",
      target: "servers",
      ...describeShare(servers.up_count, servers.count, "warning"),
    }),
    h(SampledTile, {
      label: "Routers up",
      target: "routers",
      sample: report.routers,
      describe: (routers) => describeShare(routers.up_count, routers.list.count, "warning"),
    }),
    h(SampledTile, {
      label: "Statements a second",
      target: "statements",
      sample: report.traffic,
      describe: (traffic) => ({
        value: formatRate(traffic.per_second),
        detail: traffic.error_count > 0 && `${formatCount(traffic.error_count, "recent error")}`,
      }),
    }),
    h(SampledTile, {
      label: "Tables that differ",
      target: "tables",
      sample: report.tables,
      describe: (tables) => describeDifferences(tables, shards.count),
    }),
    h(SampledTile, {
      label: "Unfinished rollouts",
      target: "rollouts",
      sample: report.rollouts,
      describe: (rollouts) => ({ value: formatNumber(rollouts.unfinished_count) }),
    }),
    h(SampledTile, {
      label: "Readers keeping up",
      target: "readers",
      sample: report.readers,
      describe: (readers) =>
        readers.unknown_shards
          ? describeUnknown("some shards do not answer")
          : describeShare(readers.reading_count, readers.list.count, "warning"),
    }),
  );
}

function describeShare(count, total, toneIfPartial) {
  return {
    value: total === 0 ? "none" : `${formatNumber(count)} of ${formatNumber(total)}`,
    tone: count < total ? toneIfPartial : null,
  };
}

function describeUnknown(detail) {
  return { value: "unknown", tone: "unknown", detail };
}

function describeDifferences(tables, shardCount) {
  const unknownCount = shardCount - tables.compared_shard_count;
  if (unknownCount === 0) {
    return describeShare(tables.differing_count, tables.count, null);
  }
  const detail = `${formatCount(unknownCount, "shard")} not compared`;
  return tables.differing_count > 0
    ? { value: `at least ${formatNumber(tables.differing_count)}`, tone: "unknown", detail }
    : describeUnknown(detail);
}

function SampledTile({ label, target, sample, describe }) {
  const fallback = sample.error ? describeUnknown() : { value: "loading…" };
  return h(Tile, { label, target, ...(sample.is_current ? describe(sample.value) : fallback) });
}

function Tile({ label, target, value, tone, detail }) {
  return h(
    "button",
    { id: `summary-${target}`, class: `tile ${tone ?? ""}`, onClick: () => focusSection(target) },
    h("span", { class: "label" }, label),
    h("strong", null, tone && tone !== "unknown" && h(ToneSymbol, { tone }), value),
    detail && h("span", { class: "label" }, detail),
  );
}
