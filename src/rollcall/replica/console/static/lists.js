// The queue, hosts, scopes and the audit log.

import { badge, clock, command, el, empty, explainLink, filter, joined, link, note, number } from "./dom.js";
import { PAGE_ROWS, paged, pageOf, pager, prose, table, withCounts } from "./dom.js";
import { hostState } from "./overview.js";
import { live, read, readQueue, when } from "./store.js";

const AUDIT_LIMIT = 1000;
const PROJECTS_SHOWN = 5;
const BLOCKS_LISTED = 20; // By the store, for one item.

// An `explain` that needed no quoting can also be opened here, as can the conflicts of a group.
function commandWithLink(line) {
  const [, like] = line.match(/^rollcall queue --like ([\w-]+)$/) ?? [];
  if (like) return command(line, link("queue", { like }, "Open"));
  const [, kind, id, within] = line.match(/^rollcall explain (\w+) ([^\s']+)(?: --\w+ ([^\s']+))?$/) ?? [];
  return command(line, kind && link("explain", { kind, id, within }, "Open"));
}

// Whom it affects, and who works on it.
function owners({ key, projects, assignee, note: said }) {
  const customers = joined(projects.slice(0, PROJECTS_SHOWN).map((project) => link("queue", { project }, project)));
  const more = projects.length > PROJECTS_SHOWN && ` and ${number(projects.length - PROJECTS_SHOWN)} more`;
  return note(
    link("queue", { item: key }, key),
    projects.length && [" · Customers: ", customers, more],
    assignee && [" · Assigned to ", link("queue", { assignee }, assignee)],
    said && ` · ${said}`,
  );
}

export function queueItem(item) {
  const blocks = joined(item.blocks.map((scope) => explainLink("scope", scope)));
  const others = link("scopes", {}, "All scopes");
  return el(
    "article.card.item",
    {},
    el("h2", {}, prose(item.title)),
    item.key && owners(item),
    el(
      "ul",
      {},
      item.evidence.map((line) => el("li", {}, prose(line))),
    ),
    item.blocks.length && note("Holds up: ", blocks, item.blocks.length >= BLOCKS_LISTED && [", … ", others]),
    item.commands.map(commandWithLink),
  );
}

// Why a short queue may not mean that all is well.
function caveat({ troubles }) {
  const { phase, settled, conflicts, moving } = live.status;
  if (phase === "empty") return note("No rebuild has been ordered.");
  if (!settled) return note("The rebuild has not settled, so this will change.");
  const young = conflicts + moving - troubles;
  return young > 0 && note(`Conflicts or moves that may yet clear by themselves: ${number(young)}.`);
}

export function queue(parameters) {
  const { item, like, project, assignee } = parameters;
  const only = like || project || assignee;
  const draw = (page) => {
    const warning = !(item || only) && caveat(page);
    if (!page.total) return [empty(item ? "That item has left the queue." : "Nothing to decide."), warning];
    return [warning, page.items.map(queueItem), pager("queue", parameters, page.total)];
  };
  const about = "One item for each cause, with what would reopen most first. Run the commands in a terminal.";
  return [
    el("h1", {}, only ? `Queue: ${only}` : "Queue"),
    note(item || only ? link("queue", {}, "All items") : about),
    when(readQueue({ item, like, project, assignee, offset: (pageOf(parameters) - 1) * PAGE_ROWS }), draw),
  ];
}

// Blank where there is no current report: a 0 would say that a silent host is empty.
function load(host) {
  if (host.kind !== "hypervisor" || !["reported", "covered"].includes(host.status)) return ["", "", ""];
  const vms = link("list", { kind: "vm", host: host.host }, number(host.vms));
  return [vms, number(host.free_vcpus), number(host.free_ram_mb)];
}

function hostTable(hosts) {
  const rows = hosts.map((host) => [
    explainLink("host", host.host),
    host.kind,
    host.rack && link("hosts", { rack: host.rack }, host.rack),
    badge(hostState(host)),
    host.fenced ? "yes" : "no",
    ...load(host),
    prose(host.detail),
  ]);
  return table(["Host", "Kind", "Rack", "State", "Fenced", "VMs#", "Free vCPUs#", "Free MiB#", "Detail"], rows);
}

export function hosts(parameters) {
  const { rack, unplaced, state } = parameters;
  const draw = (all) => {
    const here = all.filter((host) => (unplaced ? !host.rack : !rack || host.rack === rack));
    const shown = here.filter((host) => !state || hostState(host) === state);
    const found = shown.length ? paged("hosts", parameters, shown, hostTable) : empty("No such hosts.");
    return [filter("hosts", parameters, "state", withCounts(here, hostState)), found];
  };
  return [
    el("h1", {}, rack ? `Rack ${rack}` : unplaced ? "Hosts whose rack is not known" : "Hosts"),
    rack && note(link("explain", { kind: "scope", id: `rack:${rack}` }, "Why the rack is blocked, open or complete")),
    when(read("hosts"), draw),
  ];
}

const SCOPE_ORDER = ["blocked", "open", "complete"];

function scopeTable(scopes) {
  const waiting = (names) => el("span.whole", {}, names.slice(0, 2).join(", "), names.length > 2 && ", …");
  const rows = scopes.map((s) => [explainLink("scope", s.scope), badge(s.state), s.because, waiting(s.waiting_for)]);
  return table(["Scope", "State", "Because", "Waiting for"], rows);
}

export function scopes(parameters) {
  const [stateOf, kindOf] = [(scope) => scope.state, (scope) => scope.scope.split(":")[0]];
  const draw = (all) => {
    const ofKind = all.filter((scope) => !parameters.kind || kindOf(scope) === parameters.kind);
    const shown = ofKind.filter((scope) => !parameters.state || scope.state === parameters.state);
    shown.sort((a, b) => SCOPE_ORDER.indexOf(a.state) - SCOPE_ORDER.indexOf(b.state));
    return [
      filter("scopes", parameters, "kind", withCounts(all, kindOf)),
      filter("scopes", parameters, "state", withCounts(ofKind, stateOf)),
      shown.length ? paged("scopes", parameters, shown, scopeTable) : empty("No such scopes."),
    ];
  };
  const about = "Open: provisioning works there. Complete: everyone has answered, and nothing in it is unknown.";
  const isIdle = live.status.phase === "standby";
  const idle = isIdle && note("A standby opens no scope. ", link("standby", {}, "Readiness says what a rebuild would open."));
  return [el("h1", {}, "Scopes"), note(about), idle, when(read("scopes"), draw)];
}

function auditTable(records) {
  const rows = records.map((r) => [el("time", {}, clock(r.at)), badge(r.kind), r.who, r.what, r.why, number(r.count)]);
  return table(["Time", "Kind", "Who", "What", "Why", "Times#"], rows);
}

export function audit(parameters) {
  const kinds = [
    ["", "All"],
    ["decision", "Decisions"],
    ["members", "Changes of members"],
    ["refused-command", "Commands that agents refused"],
    ["turned-away", "Callers turned away"],
    ["provision", "Provisions"],
  ];
  const draw = (records) => [
    records.length ? paged("audit", parameters, records.toReversed(), auditTable) : empty("Nothing is on record."),
    records.length === AUDIT_LIMIT && note(`The newest ${number(AUDIT_LIMIT)}. For more: rollcall audit --limit N`),
  ];
  const records = read("audit", { kind: parameters.kind, limit: AUDIT_LIMIT });
  return [el("h1", {}, "Audit log"), filter("audit", parameters, "kind", kinds), when(records, draw)];
}
