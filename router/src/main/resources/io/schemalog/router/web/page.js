// Table names, DDL and reader names are users' text: they reach the page only as text nodes.
"use strict";

const REFRESH_MILLIS = 3000;
const COLOUR_COUNT = 6;
const MAX_ROWS = 8;
const tableInput = document.getElementById("table");
const selection = new URLSearchParams(location.search);
let selectedShard = Number(selection.get("shard") ?? 0);
tableInput.value = selection.get("table") ?? "";

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function renderTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const shown = rows.slice(0, MAX_ROWS).map((cells) => createRow("td", cells));
  const note = rows.length === 0 ? "None" : rows.length > MAX_ROWS ? `and ${rows.length - MAX_ROWS} more` : null;
  const footer = note ? [createElement("tr", {}, createElement("td", { colSpan: headings.length }, note))] : [];
  document.getElementById(id).replaceChildren(createRow("th", headings), ...shown, ...footer);
}

function renderGrid(overview) {
  const classes = new Map();
  const legend = overview.variants.map((variant, index) => {
    const className = variant.fingerprint ? `version-${index % COLOUR_COUNT}` : "absent";
    variant.shards.forEach((shard) => classes.set(shard, className));
    const label = `${variant.fingerprint?.slice(0, 8) ?? "absent"} on ${variant.shards.length} shards`;
    return createElement("li", {}, createElement("span", { className }), [label, ...variant.differences].join("\n     "));
  });
  const cells = Array.from({ length: overview.shard_count }, (_, shard) => {
    const hasPrimary = !overview.shards_without_primary.includes(shard);
    return createElement("button", {
      className: (classes.get(shard) ?? "unknown") + (hasPrimary ? "" : " no-primary"),
      title: `shard ${shard}` + (hasPrimary ? "" : ": no primary"),
      ariaPressed: String(shard === selectedShard),
      onclick: () => { selectedShard = shard; refresh(); },
    }, shard);
  });
  document.getElementById("grid").replaceChildren(...cells);
  document.getElementById("legend").replaceChildren(...legend);
}

function renderOverview(overview) {
  const formatLag = (millis) => (millis === null ? "" : `${(millis / 1000).toFixed(1)} s`);
  const sortByLag = (items) => items.toSorted((a, b) => (b.lag_millis ?? Infinity) - (a.lag_millis ?? Infinity));
  document.getElementById("summary").textContent =
    `${overview.shard_count} shards, ${overview.servers_up} of ${overview.shard_count * 3} servers up, ` +
    `${overview.differing_tables.length} tables differ between shards`;
  document.getElementById("differing").replaceChildren(...overview.differing_tables.map((value) => createElement("option", { value })));
  tableInput.placeholder = overview.table ?? "table name";
  renderGrid(overview);
  renderTable("servers", ["Server", "Role", "Lag"], sortByLag(overview.servers).map((server) => [server.name, server.role, formatLag(server.lag_millis)]));
  renderTable("readers", ["Reader", "State", "Shards", "Largest lag"], sortByLag(overview.readers).map((reader) => [reader.name, reader.connected ? "connected" : "exited", reader.shard_count, formatLag(reader.lag_millis)]));
}

function renderRollouts(rollouts) {
  renderTable("rollouts", ["Id", "Status", "Progress", "Saved", "Change"], rollouts.toReversed().map((rollout) => [
    rollout.id,
    rollout.status,
    createElement("progress", { max: rollout.shard_count, value: rollout.saved_count }),
    `${rollout.saved_count}/${rollout.shard_count}`,
    rollout.summary + (rollout.error ? `\n${rollout.error}` : ""),
  ]));
}

async function fetchJson(path, parameters) {
  const response = await fetch(`${location.origin}/api/${path}?${new URLSearchParams(parameters)}`);
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}

async function refreshShards() {
  const overview = await fetchJson("overview", { table: tableInput.value });
  renderOverview(overview);
  if (overview.table !== null) {
    const history = await fetchJson("history", { table: overview.table, shard: selectedShard });
    document.getElementById("history-title").textContent = `History of ${overview.table} on shard ${selectedShard}`;
    renderTable("history", ["Position", "Rollout", "Differences"], history.map((item) => [item.position, item.rollout ?? "", item.differences.join("\n")]));
  }
}

async function refresh() {
  const results = await Promise.allSettled([refreshShards(), fetchJson("rollouts").then(renderRollouts)]);
  document.getElementById("error").textContent = results.map((result) => result.reason?.message ?? "").join(" ");
}

async function refreshPeriodically() {
  if (!document.hidden) {
    await refresh();
  }
  setTimeout(refreshPeriodically, REFRESH_MILLIS);
}

tableInput.addEventListener("change", refresh);
refreshPeriodically();
