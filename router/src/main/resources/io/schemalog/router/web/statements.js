import {
  Line,
  Listing,
  ListingToggle,
  Note,
  Sampled,
  Section,
  SelectionLink,
} from "./components.js";
import {
  formatDuration,
  formatMicros,
  formatNumber,
  formatRate,
  formatRecentTime,
} from "./format.js";
import { h } from "./preact.js";

const ORDERS = { time: "total time", count: "count", errors: "errors", p99: "p99" };

export function Statements({ report }) {
  const table = report.statements.value?.table;
  return h(
    Section,
    { id: "statements", title: table ? ["Statements on ", h("code", null, table)] : "Statements" },
    h(Sampled, { sample: report.statements, renderValue: (lists) => h(Summaries, { lists }) }),
  );
}

function Summaries({ lists }) {
  const renderTable = (name) =>
    h(SelectionLink, { changes: { table: name }, target: "statements" }, name);
  return [
    lists.silent_routers.length > 0 &&
      h("p", { class: "outdated-note" }, `Not counted: ${lists.silent_routers.join(", ")}.`),
    h(
      Line,
      null,
      h("span", { class: "note" }, `In the last ${formatDuration(lists.window_millis)}, by`),
      Object.entries(ORDERS).map(([sort, label]) =>
        h(SelectionLink, { changes: { sort }, isCurrent: sort === lists.order }, label),
      ),
      lists.table && h(SelectionLink, { changes: { table: null } }, "Show all tables"),
    ),
    lists.shapes.count === 0 && h(Note, null, "No router has run one."),
    h(SummaryTable, { listing: lists.tables, subject: "Table", renderName: renderTable }),
    h(SummaryTable, {
      listing: lists.shapes,
      subject: "Statement",
      renderName: (name) => h("code", null, name),
    }),
  ];
}

function SummaryTable({ listing, subject, renderName }) {
  const headings = [subject, "A second", "Errors", "p50", "p99"];
  const renderRow = (row) =>
    h(
      "tr",
      { key: row.name },
      h("td", null, renderName(row.name)),
      h("td", null, formatRate(row.per_second)),
      h("td", { class: row.error_count > 0 ? "error" : "" }, formatNumber(row.error_count)),
      h("td", null, formatMicros(row.p50_micros)),
      h("td", null, formatMicros(row.p99_micros)),
    );
  return (
    listing.count > 0 && [
      h(
        "table",
        { class: `summaries ${listing.name}` },
        h(
          "thead",
          null,
          h(
            "tr",
            null,
            headings.map((heading) => h("th", null, heading)),
          ),
        ),
        h("tbody", null, listing.items.map(renderRow)),
      ),
      h(ListingToggle, { listing }),
    ]
  );
}

export function Executions({ report }) {
  const renderList = (listing, emptyText) =>
    h(Listing, {
      listing,
      emptyText,
      getKey: (_, index) => index,
      renderItem: (execution) => h(Execution, { execution, report }),
    });
  return h(
    Section,
    { id: "executions", title: "Running and slow statements" },
    h(Sampled, {
      sample: report.statements,
      renderValue: (lists) => [
        h("h3", null, `Running ${formatDuration(report.statements.age_millis)} ago`),
        renderList(lists.running, "None."),
        h("h3", null, "The slowest execution of each statement"),
        renderList(lists.slow, "None took 100 ms."),
      ],
    }),
  );
}

function Execution({ execution, report }) {
  const { shard } = execution;
  return [
    h(
      Line,
      null,
      h("b", null, formatMicros(execution.duration_micros)),
      shard >= 0 && h(SelectionLink, { changes: { shard }, target: "shard" }, `shard ${shard}`),
      execution.error_number !== 0 &&
        h("span", { class: "error" }, `error ${execution.error_number}`),
      h("span", { class: "since" }, formatRecentTime(execution.start_millis, report.time_millis)),
      h(
        "span",
        { class: "since" },
        `${execution.router}, connection ${execution.connection_id} of ${execution.client}`,
      ),
    ),
    h("pre", null, execution.statement),
  ];
}
