// Nodes and groups, as the node that serves the console sees them.

/** @import {GroupHealth, Health, Load, NodeHealth} from "./messages.js" */
import { call } from "./api.js";
import { el, fill, refill } from "./dom.js";
import { count, duration, number } from "./format.js";
import { address } from "./links.js";
import { watch } from "./watch.js";
import { badge, card, facts, heading, listing, muted, named, notice, row } from "./widgets.js";

const REFRESH_MS = 2000;
const FIRST_ROWS = 50;

/** @param {HTMLElement} page @param {AbortSignal} signal */
export async function clusterPage(page, signal) {
  const body = el("div", "stack", el("p", "loading", "Asking every node…"));
  fill(page, heading("Cluster"), body);
  const showProblems = listing(["Problem"], (/** @type {string} */ problem) => row(problem), 10);
  const showSlow = listing(["What makes calls slow"], (/** @type {string} */ cause) => row(cause), 10);
  const showPartitions = listing(
    ["Partition", "Replicas", "View age", "Open permits", "Oldest permit"],
    partitionRow,
    FIRST_ROWS,
  );
  const showShards = listing(["Group", "Replicas", "Live roots", "Pending revokes"], shardRow, FIRST_ROWS);
  const showNodes = listing(["Node", "Status", "Hosts", "Zone", "Address"], nodeRow, FIRST_ROWS);
  const showLoads = listing(["Process", "In use", "A call waits", "A sync takes"], loadRow, FIRST_ROWS);

  const overview = el("section", "card");
  const cards = [
    overview,
    card("Sink partitions", showPartitions([])),
    card("Authority", showShards([])),
    card("Nodes", showNodes([])),
    card("Load in the last ten seconds", showLoads([])),
  ];

  await watch(page, signal, REFRESH_MS, async () => {
    const health = await call("Cluster/GetHealth", {}, signal);
    const { problems, slow, groups, nodes, loads } = health;
    refill(
      overview,
      verdict(health),
      totals(health),
      problems.length > 0 && showProblems(problems),
      slow.length > 0 && showSlow(slow),
    );
    showPartitions(groups.filter(({ kind }) => kind === "sink"));
    showShards(groups.filter(({ kind }) => kind !== "sink"));
    showNodes(nodes);
    showLoads(loads);
    refill(body, cards);
    return false;
  });
}

/** @param {Health} health */
function verdict({ problems, slow }) {
  if (problems.length > 0) return notice("bad", `${count(problems.length, "problem")}.`);
  if (slow.length > 0) return notice("caution", "Healthy.", "But calls are slow.");
  return notice("good", "Healthy.", "Every node answers, and every group is led and current.");
}

/** @param {Load} load */
function loadRow({ name, busyPercent, busiest, waitMicros, syncMicros }) {
  const time = (/** @type {number} */ micros) => micros > 0 && `${(micros / 1000).toFixed(2)} ms`;
  return row(name, [`${busyPercent}% `, muted(`of ${busiest}`)], time(waitMicros), time(syncMicros));
}

/** @param {Health} health */
function totals({ clusterId, nodes, groups, load }) {
  /** A group that did not answer is not taken for zero.
   * @param {string} kind @param {(group: GroupHealth) => string} gauge */
  function sum(kind, gauge) {
    const asked = groups.filter((group) => group.kind === kind);
    const total = number(asked.reduce((sum, group) => sum + Number(gauge(group)), 0));
    return asked.every(({ measured }) => measured) ? total : `at least ${total}`;
  }
  return facts([
    ["Nodes that answer", `${number(nodes.filter(({ status }) => status).length)} of ${number(nodes.length)}`],
    [
      "Live roots",
      el(
        "a",
        { href: address("roots", [["states", "live"]]) },
        sum("authority", (g) => g.liveRoots),
      ),
    ],
    [
      "Pending revokes",
      el(
        "a",
        { href: address("roots", [["states", "cut,fenced"]]) },
        sum("authority", (g) => g.pendingRevokes),
      ),
    ],
    [
      "Overdue permits",
      el(
        "a",
        { href: address("permits") },
        sum("sink", (g) => g.overduePermits),
      ),
    ],
    ["Load", load || muted("not measured yet")],
    ["Cluster id", el("code", {}, clusterId)],
  ]);
}

/** @param {GroupHealth} group */
function replicas({ members, replicas, leader, moving }) {
  const badges = members.map((member) => {
    const replica = replicas.find(({ node }) => node === member);
    if (!replica) return badge("bad", `${member}: no answer`);
    if (member === leader) return badge("good", `${member}: leader`);
    return replica.ready ? el("span", "chip", member) : badge("waiting", `${member}: not caught up`);
  });
  return [...badges, !leader && badge("bad", "no leader"), moving && badge("waiting", "moving")];
}

/** @param {GroupHealth} g */
function partitionRow(g) {
  if (!g.measured) return row(g.name, replicas(g), badge("bad", "not known"), "", "");
  const view = g.viewCurrent ? duration(g.viewAgeMs) : badge("bad", `stale: ${duration(g.viewAgeMs)}`);
  const overdue = Number(g.overduePermits) > 0 && badge("bad", `${number(g.overduePermits)} overdue`);
  return row(
    g.name,
    replicas(g),
    view,
    [number(g.openPermits), " ", overdue],
    Number(g.openPermits) > 0 && duration(g.oldestPermitMs),
  );
}

/** @param {GroupHealth} g */
function shardRow(g) {
  if (!g.measured) return row(g.name, replicas(g), g.kind === "authority" && badge("bad", "not known"), "");
  const oldest = Number(g.pendingRevokes) > 0 && muted(`, the oldest for ${duration(g.oldestPendingMs)}`);
  return row(g.name, replicas(g), number(g.liveRoots), [number(g.pendingRevokes), oldest]);
}

/** @param {NodeHealth["status"]} status */
function nodeState(status) {
  if (!status) return badge("bad", "no answer");
  if (status.lowOnDisk) return badge("bad", "low on disk");
  return status.keysCurrent ? badge("good", "up") : badge("caution", "refuses API keys");
}

/** @param {NodeHealth} health */
function nodeRow({ node, status }) {
  const hosts = status ? [...(status.authority ? ["authority"] : []), ...status.services] : [];
  return row(node.name, nodeState(status), hosts.join(", "), named(node.zone), el("code", {}, node.url));
}
