// Names, DDL and errors are users' text. They reach the page only as children of h(), which makes
// text nodes. Preact updates the document in place, which keeps focus and selected text.
import { getSelection, rememberShownTable } from "./address.js";
import { Header, Summary, getVerdict } from "./header.js";
import { Routers, Servers } from "./nodes.js";
import { Poller } from "./poller.js";
import { h, render } from "./preact.js";
import { Problems } from "./problems.js";
import { Readers } from "./readers.js";
import { Rollouts, SelectedRollout } from "./rollouts.js";
import { Executions, Statements } from "./statements.js";
import { SelectedShard, TableSearch, TableVersions, openSubmittedMatch } from "./tables.js";

const AGE_UPDATE_MILLIS = 500;

const poller = new Poller(getSelection, rememberShownTable, renderPage);
let main = null;
let mainReport = null;

function Main({ report }) {
  const properties = { report };
  return h(
    "div",
    { class: "content" },
    h(Summary, properties),
    h(Problems, properties),
    h(
      "div",
      { class: "columns" },
      h(
        "div",
        null,
        [TableVersions, SelectedShard, Statements, Executions].map((section) =>
          h(section, properties),
        ),
      ),
      h(
        "div",
        null,
        [SelectedRollout, Rollouts, TableSearch, Servers, Readers, Routers].map((section) =>
          h(section, properties),
        ),
      ),
    ),
  );
}

function renderPage() {
  if (poller.report !== mainReport) {
    // Preact skips an element that it has rendered before, so a tick updates only the header.
    mainReport = poller.report;
    main = h(Main, { report: mainReport });
  }
  const focused = document.activeElement;
  const verdict = getVerdict(poller);
  document.title = `${verdict.title} · Schemalog`;
  render(
    [
      h(Header, { poller, verdict }),
      h("main", { class: poller.isStale() ? "stale" : "live" }, main),
    ],
    document.getElementById("page"),
  );
  // A row that changes its position in a list is reinserted, and loses the focus.
  if (focused.isConnected && focused !== document.activeElement) {
    focused.focus({ preventScroll: true });
  }
  openSubmittedMatch(poller.report);
}

addEventListener("hashchange", () => poller.refresh());
document.addEventListener("visibilitychange", () => {
  renderPage();
  poller.refresh();
});
setInterval(renderPage, AGE_UPDATE_MILLIS);
renderPage();
poller.refresh();
