// The first page: how far the rebuild has come, the map of racks, and the top of the queue.

import { address, badge, byName, clock, command, counted, el, empty, explainLink, joined } from "./dom.js";
import { link, note, number, prose, section, tally } from "./dom.js";
import { handback, isReleasing, STAGES } from "./handback.js";
import { afterwards, leftovers, recovery } from "./recovery.js";
import { live, read, readQueue, when } from "./store.js";

const TOP_ITEMS = 10;
const TOP_HOLDUPS = 3;
const NAMED_SCOPES = 8;
const SCOPES =
  "A scope is a rack, subnet, storage node or the cloud. Blocked: no provisioning. Open: it works. " +
  "Complete: nothing is unknown.";
const MEANINGS = {
  covered: "has answered a roll call",
  reported: "has reported, and has not yet answered a roll call",
  connected: "has not yet reported",
  unfenced: "reports, but an old management daemon could still act there",
  watched: "its daemons are being released, and are watched for harm",
  released: "its own management daemons run again",
  silent: "has no connection",
  attested: "an operator vouched that it is off",
  blind: "its agent cannot read the machine",
  declined: "its agent refuses this store",
  clone: "two machines have its identity",
  retired: "an operator said that it is gone for good",
};
const CALM = ["covered", "reported", "connected", "retired", "watched", "released"];
const PHASES = {
  empty: "No rebuild has been ordered.",
  standby: "Nobody is fenced, and nothing opens until a rebuild.",
  observing: "Only looking: nobody is fenced, and nothing can open.",
  rebuilding: "Collecting reports and calling the roll.",
  "handing-back": "Provisioning is closed: the cloud is being handed back.",
  "rolled-back": "This store is an old copy, and provisions nothing.",
};
const UNFINISHED = "The store stands by, but the recovery has left work for afterwards.";
const CLOUD = {
  blocked: "No placement is possible yet.",
  open: "Provisioning works wherever a scope is open.",
  complete: "Everyone has answered, and nothing is unknown.",
};

export function hostState(host) {
  if (host.attested && host.status === "silent") return "attested";
  const reports = host.status === "covered" || host.status === "reported";
  if (!reports || host.fenced || !live.status.generation) return host.status;
  if (!isReleasing()) return "unfenced";
  const progress = read("handback").data;
  if (progress?.unheld.includes(host.host)) return "unfenced";
  return progress?.batch.includes(host.host) ? "watched" : "released";
}

// Neither a standby nor a hand-back provisions, so "blocked" would raise a false alarm.
function title({ handback, phase, cloud }) {
  if (handback) return { stopped: "Hand-back stopped", done: "Handed back" }[handback] ?? "Handing back";
  return { standby: "Standing by", empty: "No rebuild yet", observing: "Only looking" }[phase] ?? `Cloud ${cloud}`;
}

function headline(status) {
  const busy = { "in conflict": status.conflicts, moving: status.moving, "being provisioned": status.provisioning };
  const counts = Object.entries(busy)
    .filter(([, count]) => count)
    .map(([what, count]) => `${number(count)} ${what}`);
  const isUnfinished = status.phase === "standby" && leftovers()?.length;
  const meaning = isUnfinished ? UNFINISHED : (STAGES[status.handback] ?? PHASES[status.phase] ?? CLOUD[status.cloud]);
  return el(
    "div.headline",
    {},
    el("h1", {}, link("explain", { kind: "scope", id: "cloud" }, title(status))),
    badge(status.phase),
    el("p", {}, prose(meaning), counts.length && ` ${counts.join(", ")}.`),
  );
}

function meter(label, done, total, meaning) {
  const figure = el("p", {}, el("strong", {}, number(done)), ` of ${number(total)}`);
  const bar = el("progress", { value: String(done), max: String(total || 1), "aria-label": label });
  const count = total ? figure : el("p", {}, el("strong", {}, "none"));
  return el("div.card.meter", {}, el("h2", {}, label), count, bar, el("small", {}, meaning));
}

// A standby fences nobody and opens no scope, so its figures are those of its last rehearsal.
function rehearsal({ hosts: { expected = 0, covered = 0, reported = 0, connected = 0 }, sample, backup_taken_at }) {
  const figure = (label, value, meaning) =>
    el("div.card.meter", {}, el("h2", {}, label), el("p", {}, el("strong", {}, value)), el("small", {}, meaning));
  const share = sample && `${number(Math.floor(sample.recovered * 10_000) / 100)}%`;
  const isOvertaken = sample && expected - reported - covered - connected > sample.silent;
  const again = () => ["A host has fallen silent since the last rehearsal. ", link("standby", {}, "Rehearse now")];
  const forecast = (label, ...known) => figure(label, ...(isOvertaken ? ["not known", again()] : known));
  const checks = link("standby", {}, "Every check of readiness");
  return el(
    "div.meters",
    {},
    meter("Hosts reporting", reported + covered, expected, "Each sends a list of all that it holds."),
    backup_taken_at && figure("Last backup", clock(backup_taken_at).slice(0, 16), "In UTC."),
    sample && forecast("VMs that would be recovered", share, `Had the database been lost at ${clock(sample.at)}.`),
    sample && forecast("Subnets that would close", number(sample.blocked), checks),
  );
}

function progress(status) {
  if (status.handback) return null; // Hosts lose their fence and scopes close, which is no setback now.
  if (status.phase === "standby") return rehearsal(status);
  const { expected = 0, fenced = 0, covered = 0, reported = 0 } = status.hosts;
  const saved = status.backup_parts - status.backup_missing.length;
  const scopes = ["blocked", "open", "complete"].map((state) =>
    link("scopes", { state }, el("strong", {}, number(status.scopes[state])), badge(state)),
  );
  return el(
    "div.meters",
    {},
    meter("Backup parts saved", saved, status.backup_parts, "The backup is compared with what hosts report."),
    meter("Hosts fenced", fenced, expected, "Fenced: the old controller can no longer act there."),
    meter("Hosts reported", reported + covered, expected, "Reported: it has sent a list of all that it holds."),
    meter("Hosts covered", covered, expected, "Covered: it has also answered a roll call since."),
    el("div.card.scopes", {}, el("h2", {}, "Scopes"), el("div", {}, scopes), el("small", {}, SCOPES)),
  );
}

// The squares are for the eye and the mouse. A keyboard or screen reader gets the rack's link, and then a table.
function rack([name, hosts]) {
  const counts = [...tally(hosts, hostState)];
  const troubles = counts.filter(([state]) => !CALM.includes(state));
  const words = (found) => found.map(([state, count]) => `${number(count)} ${state}`).join(", ");
  const cells = hosts.map((host) => {
    const [href, state] = [address("explain", { kind: "host", id: host.host }), hostState(host)];
    return el(`a.cell.${state}`, { href, tabindex: "-1", title: `${host.host} (${host.kind || "host"}): ${state}` });
  });
  const label = `${name || "Rack not known"}: ${words(counts)}`;
  const href = address("hosts", name ? { rack: name } : { unplaced: "yes" });
  const title = el("a", { href, "aria-label": label, title: label }, el("b", {}, name || "No rack"), words(troubles));
  return el(troubles.length ? "li.rack.troubled" : "li.rack", {}, title, el("div", { "aria-hidden": "true" }, cells));
}

function map(hosts) {
  if (!hosts.length) return empty("No host is known yet. Hosts appear as agents connect, or when a backup lists them.");
  const racks = new Map();
  for (const host of hosts) racks.get(host.rack)?.push(host) ?? racks.set(host.rack, [host]);
  const drawn = [...racks].sort(([a], [b]) => byName(a, b)).map(rack);
  drawn.sort((a, b) => b.classList.contains("troubled") - a.classList.contains("troubled"));
  const counts = tally(hosts, hostState);
  const key = ([state, title]) =>
    el(
      "a",
      { href: address("hosts", { state }), title },
      el(`span.cell.${state}`),
      `${number(counts.get(state))} ${state}`,
    );
  const legend = Object.entries(MEANINGS).filter(([state]) => counts.has(state));
  return [el("div.legend", {}, legend.map(key)), el(racks.size > 12 ? "ul.map" : "ul.map.roomy", {}, drawn)];
}

// An item lists its blocked scopes first.
function holdup({ id, title, blocks, held: { blocked = 0, open = 0 } }) {
  const named = blocks.slice(0, Math.min(blocked, NAMED_SCOPES)).map((scope) => explainLink("scope", scope));
  const rest = blocked - named.length;
  const others = live.status.phase === "handing-back" ? `${blocked ? "other " : ""}scope` : "open scope";
  const more = rest > 0 && [" and ", link("scopes", { state: "blocked" }, `${number(rest)} more`)];
  return el(
    "div.card.holdup",
    {},
    el("strong", {}, link("queue", { item: id }, prose(title))),
    blocked && el("p", {}, `It holds up ${counted(blocked, "blocked scope")}: `, joined(named), more, "."),
    open && el("p", {}, `It keeps ${counted(open, others)} from being complete.`),
  );
}

function holdups(status) {
  const items = (status.settled && status.phase !== "standby" && readQueue().data?.items) || [];
  const holding = items.filter(({ held }) => held.blocked || held.open);
  // A few stray hosts can hold up more scopes than a dark rack, which has far more customers.
  const widest = holding.reduce((a, b) => (b.projects.length > a.projects.length ? b : a), holding[0]);
  return holding.filter((item, at) => at < TOP_HOLDUPS || item === widest).map(holdup);
}

function nextDecisions({ items, total }) {
  if (!items.length && leftovers()?.length) return empty("Nothing now, but see what is left for afterwards.");
  if (!items.length) return empty("Nothing to decide.");
  const line = (item) => el("li", {}, link("queue", { item: item.id }, prose(item.title)));
  const more = total > TOP_ITEMS && note(link("queue", {}, `All ${counted(total, "item")}`));
  return [el("ol.next", {}, items.slice(0, TOP_ITEMS).map(line)), more];
}

function decisions(status) {
  if (status.phase === "empty") {
    return [empty("To look without fencing anything:"), command("rollcall rebuild --observe --backup BACKUP")];
  }
  // In the storm the store has better things to do than to fork, and the queue would be of passing causes.
  if (!status.settled) return empty("This appears once the rebuild has settled. ", link("queue", {}, "See it now"));
  return when(readQueue(), nextDecisions);
}

export function overview() {
  const { status } = live;
  const racks = section("Racks", el("div", {}, holdups(status)), when(read("hosts"), map));
  const columns = [
    el("div", {}, afterwards(), handback(), racks),
    el("div", {}, recovery(), section("To decide", decisions(status))),
  ];
  return [headline(status), progress(status), el("div.columns", {}, columns)];
}
