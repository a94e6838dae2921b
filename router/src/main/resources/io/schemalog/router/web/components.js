import { createAddress, isExpanded, toggleExpanded } from "./address.js";
import { formatDuration, formatNumber, formatRecentTime } from "./format.js";
import { h } from "./preact.js";

const MAX_UNFOLDED_COUNT = 4;
const SYMBOLS = { critical: "✕", warning: "▲", notice: "●", good: "✓", unknown: "?" };

/** A titled region. Its heading takes the focus when a {@link SelectionLink} leads to it. */
export function Section({ id, title, children }) {
  return h(
    "section",
    { id, "aria-labelledby": `${id}-title` },
    h("h2", { id: `${id}-title`, tabIndex: -1 }, title),
    children,
  );
}

export function focusSection(id) {
  document.getElementById(`${id}-title`)?.focus();
}

/** A link that applies `changes` to the selection, and moves to section `target` if it is given. */
export function SelectionLink({ changes, target, isCurrent, children }) {
  const onClick = (event) => {
    if (target && !event.ctrlKey && !event.metaKey) {
      focusSection(target);
    }
  };
  return h("a", { href: createAddress(changes), "aria-current": isCurrent, onClick }, children);
}

/** A state, shown by a symbol and a word as well as by colour. */
export function Badge({ tone, children }) {
  return h("span", { class: `badge ${tone}` }, h(ToneSymbol, { tone }), children);
}

export function ToneSymbol({ tone }) {
  return h("span", { class: "symbol", "aria-hidden": true }, SYMBOLS[tone]);
}

export function Note({ children }) {
  return h("p", { class: "note" }, children);
}

export function Since({ since, report }) {
  const duration = formatDuration(report.time_millis - since.time_millis);
  const time = formatRecentTime(since.time_millis, report.time_millis);
  return h(
    "span",
    { class: "since" },
    since.is_exact ? `since ${time} (${duration})` : `since ${time} or earlier`,
  );
}

/** Renders a sample's value, or says that it is loading, unknown or outdated. */
export function Sampled({ sample, renderValue }) {
  const reason = sample.error ? `: ${sample.error}.` : ".";
  if (sample.value === null) {
    return sample.error
      ? h("p", { class: "outdated-note" }, `Unknown${reason}`)
      : h(Note, null, "Loading…");
  }
  return [
    !sample.is_current &&
      h(
        "p",
        { class: "outdated-note" },
        `Outdated, from ${formatDuration(sample.age_millis)} ago${reason}`,
      ),
    h("div", { class: sample.is_current ? "" : "outdated" }, renderValue(sample.value)),
  ];
}

/** The button that shows the rest of a listing, or hides it again. */
export function ListingToggle({ listing }) {
  const isOpen = isExpanded(listing.name);
  return (
    (isOpen || listing.count > listing.items.length) &&
    h(
      "button",
      {
        id: `toggle-${listing.name}`,
        class: "toggle",
        "aria-expanded": isOpen,
        onClick: () => toggleExpanded(listing.name),
      },
      isOpen ? "Show fewer" : `Show all ${formatNumber(listing.count)}`,
    )
  );
}

/** A listing as rows. `renderItem` returns a row's content, and `getKey` its identity. */
export function Listing({ listing, emptyText, getKey, renderItem }) {
  return [
    listing.count === 0 && h(Note, null, emptyText),
    h(
      "ul",
      { class: `rows ${listing.name}` },
      listing.items.map((item, index) => h("li", { key: getKey(item, index) }, renderItem(item))),
    ),
    h(ListingToggle, { listing }),
  ];
}

/** The first few of `items`, and the others behind a disclosure. `wrap` contains each part. */
export function Folded({ items, wrap = (part) => part }) {
  if (items.length <= MAX_UNFOLDED_COUNT + 1) {
    return wrap(items);
  }
  const others = items.slice(MAX_UNFOLDED_COUNT);
  return [
    wrap(items.slice(0, MAX_UNFOLDED_COUNT)),
    h("details", null, h("summary", null, `${formatNumber(others.length)} more`), wrap(others)),
  ];
}

/** Commands to copy, each with its purpose. */
export function Steps({ steps }) {
  return h(
    "div",
    { class: "steps" },
    h(Folded, {
      items: steps.map((step) => [
        h("dt", null, step.purpose),
        h("dd", null, h(Command, { command: step.command })),
      ]),
      wrap: (part) => h("dl", null, part),
    }),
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

/** The first line of a row. */
export function Line({ children }) {
  return h("div", { class: "line" }, children);
}
