// The selection lives only in the address's fragment, so every view can be shared and reloaded.

export function getSelection() {
  return new URLSearchParams(location.hash.slice(1));
}

/** Returns the address of the selection with `changes`, in which null removes a parameter. */
export function createAddress(changes) {
  const selection = getSelection();
  if (changes.table) {
    selection.delete("shown");
  }
  for (const [name, value] of Object.entries(changes)) {
    if (value === null || value === "") {
      selection.delete(name);
    } else {
      selection.set(name, value);
    }
  }
  // An empty fragment would scroll to the top.
  return `#${selection.size > 0 ? selection : "shard=0"}`;
}

/** Applies `changes` without an entry in the browser's history. */
export function replaceSelection(changes) {
  location.replace(createAddress(changes));
}

/** Records an automatically selected table, so that a link opens it too. Causes no refresh. */
export function rememberShownTable(table) {
  history.replaceState(null, "", createAddress({ shown: table }));
}

export function isExpanded(listName) {
  return listExpanded().includes(listName);
}

export function toggleExpanded(listName) {
  const others = listExpanded().filter((name) => name !== listName);
  replaceSelection({ all: (isExpanded(listName) ? others : [...others, listName]).join(",") });
}

function listExpanded() {
  return getSelection().get("all")?.split(",") ?? [];
}
