import { getSelection } from "./address.js";
import { Badge, Line, Listing, Sampled, Section, SelectionLink, Since } from "./components.js";
import { formatLag } from "./format.js";
import { h } from "./preact.js";

const LAGGING_MILLIS = 1000;
const TONES = { down: "critical", recovering: "warning", degraded: "warning", detached: "warning" };

export function Servers({ report }) {
  return h(
    Section,
    { id: "servers", title: "Servers that are down, recovering or lagging" },
    h(Listing, {
      listing: report.servers.abnormal,
      emptyText: `None of ${report.servers.count}.`,
      getKey: (server) => server.name,
      renderItem: (server) => h(ServerLine, { server, report }),
    }),
  );
}

export function ServerLine({ server, report }) {
  const [shard] = server.name.match(/\d+/);
  // As for a rollout's limit, an apply delay counts as lag even while there is nothing to apply.
  const delayMillis = report.servers.apply_delays_millis[server.name] ?? 0;
  const lagMillis = Math.max(server.lag_millis, delayMillis);
  const isLagging = lagMillis >= LAGGING_MILLIS;
  return h(
    Line,
    null,
    h(SelectionLink, { changes: { shard }, target: "shard" }, server.name),
    h(Badge, { tone: isLagging ? "warning" : (TONES[server.state] ?? "good") }, server.state),
    server.lag_millis === null
      ? h(Since, { since: server.since, report })
      : h("span", null, `lag ${formatLag(lagMillis)}`),
    delayMillis > 0 && h("span", null, `(apply delay ${formatLag(delayMillis)})`),
    server.lag_millis !== null &&
      server.lagging_since &&
      h(Since, { since: server.lagging_since, report }),
  );
}

export function MysqlServerLine({ server }) {
  const isLagging = server.lag_seconds * 1000 >= LAGGING_MILLIS;
  const tone = server.problem || isLagging ? "warning" : "good";
  return [
    h(
      Line,
      null,
      h("span", null, server.address),
      h(Badge, { tone: TONES[server.role] ?? tone }, server.role),
      server.role === "replica" &&
        server.lag_seconds >= 0 &&
        h("span", null, `lag or delay ${formatLag(server.lag_seconds * 1000)}`),
    ),
    server.problem && h("p", null, server.problem),
  ];
}

export function Routers({ report }) {
  return h(
    Section,
    { id: "routers", title: "Routers" },
    h(Sampled, {
      sample: report.routers,
      renderValue: (routers) =>
        h(Listing, {
          listing: routers.list,
          getKey: (router) => router.name,
          renderItem: (router) => h(Router, { router, report }),
        }),
    }),
  );
}

function Router({ router, report }) {
  return [
    h(
      Line,
      null,
      h("a", { href: `${router.page_url}#${getSelection()}` }, router.name),
      h(Badge, { tone: TONES[router.state] ?? "good" }, router.state),
      router.state !== "up" && h(Since, { since: router.since, report }),
      router.name === report.router && h("span", { class: "since" }, "serves this page"),
    ),
    router.problem && h("p", null, router.problem),
  ];
}
