import { Badge, Line, Listing, Note, Sampled, Section, Since } from "./components.js";
import { formatDuration, formatLag, formatShards } from "./format.js";
import { h } from "./preact.js";

export function Readers({ report }) {
  return h(
    Section,
    { id: "readers", title: "Stream readers" },
    h(Sampled, {
      sample: report.readers,
      renderValue: ({ list, unknown_shards: unknownShards }) => [
        unknownShards &&
          h(
            "p",
            { class: "outdated-note" },
            `Unknown on ${formatShards(unknownShards)}, where no server answers.`,
          ),
        h(Listing, {
          listing: list,
          emptyText: unknownShards
            ? "None on the other shards."
            : "None is connected or remembered.",
          getKey: (reader) => reader.name,
          renderItem: (reader) => h(Reader, { reader, report, isPartial: unknownShards !== "" }),
        }),
        report.readers.is_current &&
          h(Note, null, `Surveyed ${formatDuration(report.readers.age_millis)} ago.`),
      ],
    }),
  );
}

function Reader({ reader, report, isPartial }) {
  const details = [
    ["Reads", reader.shards],
    ["Disconnected from", reader.state === "exited" ? "" : reader.disconnected_shards],
    ...Object.entries(reader.unpassed_changes).map(([change, shards]) => [
      `Has not passed ${change} on`,
      shards,
    ]),
    ["About to be pruned on", reader.at_risk_shards],
    ["Pruned on", reader.pruned_shards],
  ].filter(([, shards]) => shards !== "");
  return [
    h(
      Line,
      null,
      h("b", null, reader.name),
      h(Badge, { tone: reader.state === "reading" ? "good" : "warning" }, reader.state),
      h("span", null, `lag ${isPartial ? "at least " : ""}${formatLag(reader.lag_millis)}`),
      reader.since && h(Since, { since: reader.since, report }),
    ),
    h(
      "p",
      { class: "note" },
      details.map(([text, shards]) => `${text} ${formatShards(shards)}.`).join(" "),
    ),
  ];
}
