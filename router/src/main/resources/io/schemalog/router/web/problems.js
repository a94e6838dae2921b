import { Badge, Line, ListingToggle, Section, SelectionLink, Since } from "./components.js";
import { h } from "./preact.js";

export function Problems({ report }) {
  const { problems } = report;
  return (
    problems.count > 0 &&
    h(
      Section,
      { id: "problems", title: "Needs attention" },
      h(
        "ul",
        null,
        problems.items.map((problem) => h(Problem, { key: problem.key, problem, report })),
      ),
      h(ListingToggle, { listing: problems }),
    )
  );
}

function Problem({ problem, report }) {
  const [[subject, name] = []] = Object.entries(problem.link);
  return h(
    "li",
    { class: `problem ${problem.severity}`, "data-key": problem.key },
    h(
      "div",
      null,
      h(
        Line,
        null,
        h(Badge, { tone: problem.severity }, problem.severity),
        h("h3", null, problem.title),
        problem.since && h(Since, { since: problem.since, report }),
      ),
      problem.details.map((detail) => h("p", null, detail)),
      subject &&
        h(
          SelectionLink,
          {
            changes: subject === "rollout" ? { ...problem.link, table: null } : problem.link,
            target: { rollout: "rollout", shard: "shard", table: "versions" }[subject],
          },
          `Show ${subject} ${name}`,
        ),
    ),
    h(
      "dl",
      { class: "steps" },
      problem.steps.map((step) => [
        h("dt", null, step.purpose),
        h("dd", null, h(Command, { command: step.command })),
      ]),
    ),
  );
}

function Command({ command }) {
  // Without permission for the clipboard, the command is at least selected.
  const copyCommand = (event) => {
    document.getSelection().selectAllChildren(event.currentTarget.previousElementSibling);
    navigator.clipboard?.writeText(command).catch(() => {});
  };
  return [
    h("code", null, command),
    h("button", { "aria-label": `Copy ${command}`, onClick: copyCommand }, "Copy"),
  ];
}
