import { h } from "./preact.js";

const MAX_NARROW_LABEL_LENGTH = 5;

/**
 * One button for each shard, and one tab stop in all: the arrow keys move the selection.
 * Each of `cells` has the `text` to show, a `description` and a `className`.
 */
export function ShardGrid({ cells, selected, onSelect }) {
  const isWide = cells.some((cell) => cell.text.length > MAX_NARROW_LABEL_LENGTH);
  return h(
    "div",
    {
      id: "grid",
      class: isWide ? "wide" : "",
      role: "radiogroup",
      "aria-label": "Shards",
      onKeyDown: moveSelection,
    },
    cells.map((cell, shard) =>
      h(
        "button",
        {
          class: `cell ${cell.className}`,
          role: "radio",
          title: `shard ${shard}: ${cell.description}`,
          "aria-label": `shard ${shard}: ${cell.description}`,
          "aria-checked": shard === selected,
          tabIndex: shard === selected ? 0 : -1,
          onClick: () => onSelect(shard),
        },
        h("span", null, shard),
        h("b", null, cell.text),
      ),
    ),
  );
}

function moveSelection(event) {
  const cells = [...event.currentTarget.children];
  const index = cells.indexOf(event.target);
  const columnCount = cells.filter((cell) => cell.offsetTop === cells[0].offsetTop).length;
  const nextIndex = {
    ArrowLeft: index - 1,
    ArrowRight: index + 1,
    ArrowUp: index - columnCount,
    ArrowDown: index + columnCount,
    Home: 0,
    End: cells.length - 1,
  }[event.key];
  if (nextIndex !== undefined && !event.altKey && !event.metaKey) {
    event.preventDefault();
    cells[nextIndex]?.focus();
    cells[nextIndex]?.click();
  }
}
