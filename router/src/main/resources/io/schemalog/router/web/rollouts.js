import {
  Badge,
  Folded,
  Line,
  Listing,
  Note,
  Sampled,
  Section,
  SelectionLink,
  Since,
  Steps,
} from "./components.js";
import { formatShards, parseShards } from "./format.js";
import { TrafficPlot } from "./plot.js";
import { h } from "./preact.js";

const STATE_TONES = { failed: "critical", rejected: "warning", done: "good" };
const SHARD_TONES = { failed: "critical", held: "warning", saved: "good" };
const COPY_PROGRESS = /^online copy of table .*: (?:copying|verifying), (\d+)%/;
const STOPPED_STATES = ["paused", "failed", "cancelled", "rejected", "done"];

export function Rollouts({ report }) {
  return h(
    Section,
    { id: "rollouts", title: "Rollouts" },
    h(Sampled, {
      sample: report.rollouts,
      renderValue: (rollouts) =>
        h(Listing, {
          listing: rollouts.list,
          emptyText: "There has been no rollout.",
          getKey: (rollout) => rollout.id,
          renderItem: (rollout) => [
            h(RolloutLine, { rollout, report }),
            h(Detail, { rollout }),
            h("code", { class: "summary" }, rollout.summary),
          ],
        }),
    }),
  );
}

function RolloutLine({ rollout, report }) {
  const countShards = (groups) => groups.reduce((sum, group) => sum + group.count, 0);
  const shardCount = countShards(rollout.groups);
  const savedCount = countShards(rollout.groups.filter((group) => group.state === "saved"));
  const isCurrent = rollout.id === report.rollout?.id;
  return h(
    Line,
    null,
    h(
      SelectionLink,
      { changes: { rollout: rollout.id, table: null }, target: "rollout", isCurrent },
      rollout.id,
    ),
    h(Badge, { tone: chooseTone(rollout) }, rollout.state),
    rollout.status !== "done" &&
      rollout.state !== "reverted" &&
      h("progress", { max: shardCount, value: savedCount, "aria-hidden": true }),
    rollout.state !== "reverted" && h("span", null, `saved on ${savedCount} of ${shardCount}`),
    rollout.updated &&
      STOPPED_STATES.includes(rollout.state) &&
      h(Since, { since: rollout.updated, report }),
  );
}

function chooseTone(rollout) {
  if (rollout.is_paused_for_harm) {
    return "critical";
  }
  return (!rollout.keeps_old_names && STATE_TONES[rollout.state]) || "notice";
}

/** The reasons of failed shards are listed with the shards. */
function Detail({ rollout }) {
  const hasFailedShard =
    rollout.status === "failed" && rollout.groups.some((group) => group.state === "failed");
  return rollout.detail && !hasFailedShard && h("p", { class: "detail" }, rollout.detail);
}

/** Always has its heading, so that a link can move there before the rollout has been fetched. */
export function SelectedRollout({ report }) {
  const { rollout } = report;
  return h(
    "div",
    { class: rollout ? "" : "placeholder" },
    h(
      Section,
      { id: "rollout", title: rollout ? `Rollout ${rollout.id}` : "No rollout is selected" },
      rollout && [
        h(Sampled, {
          sample: report.rollouts,
          renderValue: () =>
            rollout.summary
              ? h(RolloutDetails, { rollout, report })
              : h(Note, null, "There is no such rollout. The 200 that finished last are kept."),
        }),
        h(SelectionLink, { changes: { rollout: null }, target: "rollouts" }, "Close"),
      ],
    ),
  );
}

function RolloutDetails({ rollout, report }) {
  const { summary } = rollout;
  return [
    h(RolloutLine, { rollout: summary, report }),
    h(Detail, { rollout: summary }),
    h(Folded, {
      items: summary.groups.map((group) =>
        h("li", { key: `${group.state} ${group.reason}` }, h(ShardGroup, { group })),
      ),
      wrap: (part) => h("ul", { class: "rows" }, part),
    }),
    h(Steps, { steps: summary.steps }),
    h(Sampled, { sample: rollout.plot, renderValue: (plot) => h(TrafficPlot, { plot, summary }) }),
    h(Sampled, {
      sample: rollout.content,
      renderValue: (content) => h(Content, { content, report }),
    }),
  ];
}

function ShardGroup({ group }) {
  const [shard] = parseShards(group.shards);
  const percent = group.reason?.match(COPY_PROGRESS)?.[1];
  return [
    h(
      Line,
      null,
      h(Badge, { tone: SHARD_TONES[group.state] ?? "notice" }, group.state),
      h(SelectionLink, { changes: { shard }, target: "shard" }, formatShards(group.shards)),
      percent && h("progress", { max: 100, value: percent, "aria-hidden": true }),
    ),
    group.reason && h("p", { class: group.state === "pending" ? "" : "error" }, group.reason),
  ];
}

function Content({ content, report }) {
  return [
    h("h3", null, "Statements"),
    h(Listing, {
      listing: content.statements,
      emptyText: content.reverted_id
        ? `It undoes ${content.reverted_id}. Each table's history has the DDL.`
        : "Each table's history has the DDL.",
      getKey: (_, index) => index,
      renderItem: (statement) => h("pre", null, statement),
    }),
    h("h3", null, "Tables"),
    h(Listing, {
      listing: content.tables,
      emptyText: "None.",
      getKey: (table) => table,
      renderItem: (table) =>
        h(
          SelectionLink,
          { changes: { table }, target: "versions", isCurrent: table === report.table?.name },
          table,
        ),
    }),
  ];
}
