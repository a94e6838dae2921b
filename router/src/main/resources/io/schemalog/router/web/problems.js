import {
  Badge,
  Folded,
  Line,
  ListingToggle,
  Section,
  SelectionLink,
  Since,
  Steps,
} from "./components.js";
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
      h(Folded, { items: problem.details.map((detail) => h("p", null, detail)) }),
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
    h(Steps, { steps: problem.steps }),
  );
}
