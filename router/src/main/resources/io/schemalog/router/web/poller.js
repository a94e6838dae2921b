const REFRESH_MILLIS = 2000;
const TIMEOUT_MILLIS = 5000;
const STALE_MILLIS = 5000;

/** Fetches the report of the current selection, one request at a time, and knows its age. */
export class Poller {
  /** The last report, or null. */
  report = null;

  /** Why the last request failed, or null. */
  error = null;

  /** Whether the router refused the selection. */
  isRefused = false;

  #getSelection;
  #onShownTable;
  #onChange;
  #requestTimes = null;
  #controller = null;
  #timer = null;
  #knownRollout = null;

  constructor(getSelection, onShownTable, onChange) {
    this.#onShownTable = onShownTable;
    this.#getSelection = getSelection;
    this.#onChange = onChange;
  }

  /** Counts from the request. The wall clock may be set back, and the other stops in suspend. */
  getAgeMillis() {
    const { wall, monotonic } = this.#requestTimes;
    return Math.max(Date.now() - wall, performance.now() - monotonic);
  }

  isStale() {
    return this.error !== null || (this.report !== null && this.getAgeMillis() > STALE_MILLIS);
  }

  /** Abandons the running request, and starts another. A hidden tab does not poll. */
  async refresh() {
    clearTimeout(this.#timer);
    this.#controller?.abort();
    if (document.hidden && this.report !== null) {
      return;
    }
    const controller = new AbortController();
    this.#controller = controller;
    const requestTimes = { wall: Date.now(), monotonic: performance.now() };
    const selection = this.#getSelection();
    // Only an open page follows later rollouts, so the address lacks this parameter.
    if (this.#knownRollout !== null) {
      selection.set("known", this.#knownRollout);
    }
    const result = await fetchReport(selection, controller.signal);
    if (controller.signal.aborted) {
      return;
    }
    this.error = result.error ?? null;
    this.isRefused = result.isRefused ?? false;
    if (result.report) {
      this.report = result.report;
      this.#requestTimes = requestTimes;
      this.#knownRollout = result.report.known_rollout;
      this.#rememberTable(result.report.table);
    }
    this.#timer = setTimeout(() => this.refresh(), REFRESH_MILLIS);
    this.#onChange();
  }

  /** Otherwise the page would move on to another table once this one stops differing. */
  #rememberTable(table) {
    const selection = this.#getSelection();
    const isAutomatic = table && !selection.has("table") && table.name !== selection.get("shown");
    if (isAutomatic && (table.versions.length > 1 || selection.has("shown"))) {
      this.#onShownTable(table.name);
    }
  }
}

async function fetchReport(selection, abortSignal) {
  // A relative URL would inherit a password in the address, which fetch refuses.
  const url = new URL(`api/status?${selection}`, location.origin + location.pathname);
  const timeoutSignal = AbortSignal.timeout(TIMEOUT_MILLIS);
  try {
    const response = await fetch(url, { signal: AbortSignal.any([abortSignal, timeoutSignal]) });
    return response.ok
      ? { report: await response.json() }
      : { error: (await response.text()).trim(), isRefused: response.status === 400 };
  } catch {
    return {
      error: timeoutSignal.aborted
        ? `the router did not answer within ${TIMEOUT_MILLIS / 1000} s`
        : "the router cannot be reached",
    };
  }
}
