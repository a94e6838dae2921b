import { getSelection, replaceSelection } from "./address.js";
import {
  Badge,
  Folded,
  Line,
  Listing,
  Note,
  Sampled,
  Section,
  SelectionLink,
} from "./components.js";
import { formatCount, formatShards, formatTime, parseShards } from "./format.js";
import { ShardGrid } from "./grid.js";
import { MysqlServerLine, ServerLine } from "./nodes.js";
import { h } from "./preact.js";

const UNAVAILABLE_CELL = { text: "✕", className: "unavailable", description: "cannot serve" };
const UNKNOWN_CELL = { text: "?", className: "unknown", description: "version unknown" };
const EMPTY_CELL = { text: "✓", className: "absent", description: "serving" };

/** A version whose history has not been read yet shows the start of its fingerprint. */
function describeVersion({ fingerprint, label }) {
  if (fingerprint === null) {
    return { text: "–", className: "absent", description: "does not have this table" };
  }
  const text = label?.text ?? fingerprint.slice(0, 4);
  const className = label ? `color-${label.color}` : "absent";
  return { text, className, description: `version ${text}` };
}

export function TableVersions({ report }) {
  const { shards, table } = report;
  const cells = new Array(shards.count).fill(table ? UNKNOWN_CELL : EMPTY_CELL);
  for (const version of table?.versions ?? []) {
    const cell = describeVersion(version);
    parseShards(version.shards).forEach((shard) => (cells[shard] = cell));
  }
  parseShards(shards.unavailable).forEach((shard) => (cells[shard] = UNAVAILABLE_CELL));
  const unknownCount = cells.filter((cell) => cell === UNKNOWN_CELL).length;
  // A shared address must name the table too.
  const onSelect = (shard) => replaceSelection({ shard, table: table?.name ?? null });
  return h(
    Section,
    {
      id: "versions",
      title: table ? ["Shards by version of ", h("code", null, table.name)] : "Shards",
    },
    h(ShardGrid, { cells, selected: shards.selected, onSelect }),
    h(
      "div",
      { id: "legend" },
      h(Folded, {
        items: (table?.versions ?? []).map((version) =>
          h(VersionEntry, { key: version.fingerprint ?? "", version }),
        ),
        wrap: (part) => h("ul", null, part),
      }),
      h(
        "ul",
        null,
        shards.unavailable &&
          h(
            LegendEntry,
            { cell: UNAVAILABLE_CELL },
            `cannot serve, version unknown: ${formatShards(shards.unavailable)}`,
          ),
        unknownCount > 0 &&
          h(
            LegendEntry,
            { cell: UNKNOWN_CELL },
            `version unknown on ${formatCount(unknownCount, "shard")}`,
          ),
      ),
    ),
  );
}

function VersionEntry({ version }) {
  const rolloutId = version.label?.text.match(/^r\d+/)?.[0];
  return h(
    LegendEntry,
    { cell: describeVersion(version) },
    `${version.fingerprint ? "on" : "no such table on"} ${formatCount(version.shard_count, "shard")}: ${version.shards} `,
    rolloutId &&
      h(
        SelectionLink,
        { changes: { rollout: rolloutId }, target: "rollout" },
        `rollout ${rolloutId}`,
      ),
    version.differences.length > 0 && h("pre", null, version.differences.join("\n")),
  );
}

function LegendEntry({ cell, children }) {
  return h(
    "li",
    null,
    h("b", { class: `swatch ${cell.className}` }, cell.text),
    h("div", null, children),
  );
}

/** The search text at which Enter was pressed, until its matches have arrived. */
let submittedSearch = null;

/** Opens the first match of a submitted search, once the page shows the matches of that text. */
export function openSubmittedMatch(report) {
  if (submittedSearch !== (getSelection().get("search") ?? "")) {
    submittedSearch = null;
  } else if (submittedSearch === report?.tables.value?.search) {
    submittedSearch = null;
    document.querySelector("#tables li a")?.click();
  }
}

export function TableSearch({ report }) {
  const search = getSelection().get("search") ?? "";
  const selectFirstMatch = (event) => {
    event.preventDefault();
    submittedSearch = getSelection().get("search") ?? "";
    openSubmittedMatch(report);
  };
  return h(
    Section,
    { id: "tables", title: "Tables" },
    h(
      "form",
      { role: "search", onSubmit: selectFirstMatch },
      h("input", {
        id: "search",
        type: "search",
        value: search,
        placeholder: "Search by any part of a name",
        "aria-label": "Search tables by any part of a name",
        autocomplete: "off",
        autocapitalize: "off",
        onInput: (event) => replaceSelection({ search: event.target.value }),
      }),
    ),
    h(Sampled, {
      sample: report.tables,
      renderValue: (tables) =>
        h(Listing, {
          listing: tables.matches,
          emptyText: describeNoMatch(tables),
          getKey: (table) => table.name,
          renderItem: (table) =>
            h(TableLine, { table, isCurrent: table.name === report.table?.name }),
        }),
    }),
  );
}

function describeNoMatch(tables) {
  if (tables.compared_shard_count === 0) {
    return "Unknown: no shard has a current schema.";
  }
  return tables.count === 0 ? "There is no table." : "No table matches.";
}

function TableLine({ table, isCurrent }) {
  return h(
    Line,
    null,
    h(SelectionLink, { changes: { table: table.name }, target: "versions", isCurrent }, table.name),
    table.version_count > 1 && h(Badge, { tone: "notice" }, `${table.version_count} versions`),
    table.version_count === 0 && h("span", { class: "since" }, "dropped or renamed"),
  );
}

export function SelectedShard({ report }) {
  const { shards, table, history } = report;
  return h(
    Section,
    { id: "shard", title: `Shard ${shards.selected}` },
    shards.mysql_servers.length > 0 && [
      h("h3", null, "MySQL"),
      h(
        "ul",
        { class: "rows", id: "mysql-servers" },
        shards.mysql_servers.map((server) =>
          h("li", { key: server.address }, h(MysqlServerLine, { server })),
        ),
      ),
      h("h3", null, "Schemalog's servers, which follow it"),
    ],
    h(
      "ul",
      { class: "rows" },
      shards.selected_servers.map((server) =>
        h("li", { key: server.name }, h(ServerLine, { server, report })),
      ),
    ),
    shards.prune_floor &&
      h(Note, null, `Prune floor ${shards.prune_floor}: a reader can resume there or later.`),
    table && [
      h("h3", null, "History of ", h("code", null, table.name)),
      h(
        "div",
        { id: "history" },
        h(Sampled, { sample: history, renderValue: (value) => h(History, { history: value }) }),
      ),
      table.definition &&
        h(
          "details",
          null,
          h("summary", null, "Current definition"),
          h("pre", null, table.definition),
        ),
    ],
  );
}

function History({ history }) {
  return [
    !history.is_from_primary &&
      h(
        "p",
        { class: "outdated-note" },
        `Read from replica ${history.server}, which may lack the latest changes.`,
      ),
    h(Listing, {
      listing: history.changes,
      emptyText: history.last_evicted
        ? "No change is retained."
        : "This shard has never had this table.",
      getKey: ({ item }) => item.position,
      renderItem: ({ item, renames }) => h(Change, { change: item, renames }),
    }),
    history.last_evicted &&
      h(Note, null, `This shard no longer keeps the changes through ${history.last_evicted}.`),
  ];
}

function Change({ change, renames }) {
  const renderRename = (label, table) =>
    table !== null &&
    h("span", null, label, h(SelectionLink, { changes: { table }, target: "shard" }, table));
  const { rollout_id: id, gtid } = change.origin;
  return [
    h(
      Line,
      null,
      h("span", null, change.time_millis > 0 ? formatTime(change.time_millis) : "time unknown"),
      id
        ? h(SelectionLink, { changes: { rollout: id }, target: "rollout" }, id)
        : h("span", null, gtid ?? "DDL on this shard"),
      h("span", { class: "since" }, `position ${change.position}`),
      renderRename("renamed from ", renames.from),
      renderRename("renamed to ", renames.to),
    ),
    h("pre", null, change.ddl),
  ];
}
