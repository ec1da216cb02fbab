// One resource: its state, every side of a conflict, what it has, and the claims behind it all.

import { badge, clock, el, empty, explainLink, joined, link, note, number, pairs, section, table } from "./dom.js";
import { queueItem } from "./lists.js";
import { firstOnly, readingTable, state } from "./resources.js";
import { read, readQueue, when } from "./store.js";

const KIND_OF_FIELD = new Map([
  ...["host", "vm", "port", "volume", "subnet"].map((k) => [k, k]),
  ["registrar", "host"],
]);

const hostOf = (claim) => claim.source.slice("agent:".length);
const isContested = (reading) => ["conflict", "moving"].includes(reading.reason) || reading.disputed.length > 0;

function standing(claim) {
  if (claim.ended_index) return `${claim.ended_why || "ended"} at index ${claim.ended_index}`;
  if (!claim.current) return "past";
  return claim.source.startsWith("agent:") && !claim.reachable ? "last heard" : "current";
}

function claimTable(claims) {
  const rows = claims.map((claim) => [
    claim.source.startsWith("agent:") ? explainLink("host", hostOf(claim)) : claim.source,
    `${claim.role}, ${standing(claim)}`,
    claim.session && `${claim.session}.${claim.sequence}`,
    claim.generation ? `${claim.generation}.${claim.term}` : claim.session && "unfenced",
    el("time", {}, clock(claim.at)),
    pairs(claim.fields),
  ]);
  return table(["Source", "Standing", "Version", "Epoch", "Time", "Says"], rows);
}

function fieldValue(reading, name, text) {
  const kind = KIND_OF_FIELD.get(name);
  if (text && name === "rack") return link("hosts", { rack: text }, text);
  return text && kind && kind !== reading.kind ? explainLink(kind, text) : text;
}

function fieldTable({ reading, field_sources }) {
  const row = ([name, text]) => [name, fieldValue(reading, name, text), field_sources[name]];
  return table(["Field", "Value", "From"], Object.entries(reading.fields).map(row));
}

// The current claims that contend: those on the resource itself, or else on what its trouble comes from.
function sidesOf({ reading, claims }) {
  if (!isContested(reading)) return [];
  const current = claims.filter((claim) => claim.current && claim.role !== "export");
  const tables = [...new Set(current.map((claim) => claim.table))];
  const groups = tables.flatMap((name) => {
    const all = current.filter((claim) => claim.table === name);
    return [all.filter((claim) => claim.role === "claim"), all]; // A registrar is a side only against a lone holder.
  });
  return groups.find((group) => group.length > 1) ?? [];
}

function sideTable(sides, { reading, claims }) {
  const old = claims.filter((claim) => claim.role === "backup" && claim.table === sides[0].table).slice(0, 1);
  const names = new Set([...sides, ...old].flatMap((claim) => Object.keys(claim.fields)));
  const rows = [...names].map((name) => {
    const disputed = new Set(sides.map((claim) => claim.fields[name]).filter(Boolean)).size > 1;
    const value = (claim) => fieldValue(reading, name, claim.fields[name]);
    const said = sides.map((claim) => (disputed ? el("mark", {}, value(claim)) : value(claim)));
    return [[name, disputed && [" ", badge("disputed")]], ...said, ...old.map(value)];
  });
  const heading = (claim) => `Reported by ${hostOf(claim)}${claim.reachable ? "" : " (not answering)"}`;
  return table(["Field", ...sides.map(heading), ...old.map(() => "In the backup")], rows);
}

function fieldSections(found) {
  const { reading } = found;
  const sides = sidesOf(found);
  const ownRow = sides[0]?.table !== `${reading.kind}s` && reading.kind !== "scope";
  return [
    sides.length && section("What each side says", sideTable(sides, found)),
    ownRow && Object.keys(reading.fields).length && section("Fields", fieldTable(found)),
  ];
}

// A trouble has one item, for its root. A resource behind a cloned identity has its host's.
function queueSection({ reading, queue_item }) {
  const item = queue_item || `clone:${reading.kind === "host" ? reading.id : hostOf(reading)}`;
  const draw = ({ items }) => (items.length ? items.map(queueItem) : empty("It has no item of its own in the queue."));
  return section("To decide", when(readQueue({ item }), draw));
}

function explanation(found) {
  const { reading, because, hint, waiting_for, claims, related } = found;
  // A host's name has no spaces. The others are phrases, such as "rack r7 (no agent known)".
  const waiting = waiting_for.map((name) => (name.includes(" ") ? name : explainLink("host", name)));
  // A VM's name given as its id reads absent, which is true and easily taken for the VM's fate.
  const isNameless = !(reading.source || claims.length || Object.keys(reading.fields).length);
  const search = link("search", { text: reading.id }, "Search for it");
  return [
    el("p.verdict", {}, state(reading), because),
    isNameless && note(`No report or backup names any ${reading.kind} by this id. `, search),
    reading.absent_index && el("p", {}, "Last proven absent: ", clock(reading.absent_at)),
    hint && el("p", {}, el("strong", {}, "Hint, not proof: "), hint),
    waiting.length && section("Waiting for", el("p", {}, joined(waiting))),
    fieldSections(found),
    isContested(reading) && queueSection(found),
    related.length && section(reading.kind === "vm" ? "Volumes, ports and addresses" : "VMs", readingTable(related)),
    firstOnly(related),
    claims.length && section(reading.kind === "scope" ? "Claims in conflict or moving" : "Claims", claimTable(claims)),
    reading.kind === "host" && note(link("list", { kind: "vm", host: reading.id }, "VMs on this host")),
    note(`Read at index ${number(reading.index)}.`),
  ];
}

export function explain({ kind, id, within }) {
  const parent =
    within &&
    note(kind === "ip" ? "In subnet " : "Of volume ", explainLink(kind === "ip" ? "subnet" : "volume", within));
  return [
    el("h1", {}, el("span.kind", {}, kind, " "), id),
    parent,
    when(read("explain", { kind, id, within }), explanation),
  ];
}
