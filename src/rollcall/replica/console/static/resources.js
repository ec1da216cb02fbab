// Search, lists of resources, and what changed since the backup.

import { address, badge, el, empty, explainLink, link, note, number } from "./dom.js";
import { PAGE_ROWS, paged, pageOf, pager, pairs, qualifiedLink, section, table } from "./dom.js";
import { isFresh, live, read, when } from "./store.js";

const MAX_FOUND = 100;
const SHORTEST_BEGINNING = 4;
const CHANGES = ["created", "changed", "gone", "lost", "unknown"];
const UNPROVEN = " They count as unknown, and as lost only once every other host has answered.";
const OF_ONE_SIDE = ["host", "power", "port", "vm"];

export const state = (reading) => badge(reading.state, reading.state + (reading.reason && ` (${reading.reason})`));
const without = (fields, ...names) => Object.fromEntries(Object.entries(fields).filter(([n]) => !names.includes(n)));
const idColumn = ({ kind }) => (kind === "attachment" ? "vm" : kind);

// A reading in conflict holds one side's row, which must not pass for the facts.
function undisputed({ reason, fields, disputed }) {
  const left = [...disputed, ...(reason === "conflict" ? OF_ONE_SIDE : [])];
  return Object.fromEntries(Object.entries(fields).filter(([name]) => !left.includes(name)));
}

export function readingTable(readings) {
  const named = readings.some((r) => undisputed(r).name);
  const rows = readings.map((r) => {
    const { name, ...others } = undisputed(r);
    return [
      r.kind,
      [explainLink(r.kind, r.id, r.within), named && el("strong.name", {}, name)],
      state(r),
      [pairs(without(others, idColumn(r))), r.disputed.length > 0 && badge("disputed", `disputed: ${r.disputed.join(", ")}`)],
    ];
  });
  return table(["Kind", named ? "Id and name" : "Id", "State", "Fields"], rows);
}

export const firstOnly = (found) => found.length === MAX_FOUND && note(`The first ${MAX_FOUND}. There may be more.`);

export function search({ text }) {
  const answer = text && read("search", { text });
  const draw = (found) => {
    const tooShort = text.length < SHORTEST_BEGINNING && ` The start of an id needs ${SHORTEST_BEGINNING} characters.`;
    if (!found.length) return empty("Nothing has that id, address, MAC, VM name or project.", tooShort);
    const [{ kind, id, within }] = found;
    if (found.length === 1 && isFresh(answer)) location.replace(address("explain", { kind, id, within }));
    const project = found.map((r) => r.fields.project).find((name) => name?.toLowerCase() === text.toLowerCase());
    const links = [link("list", { project }, "This project's VMs"), " · ", link("changes", { project }, "Its changes")];
    return [project && note(links), readingTable(found), firstOnly(found)];
  };
  return [el("h1", {}, `Search: ${text ?? ""}`), text && when(answer, draw)];
}

// The first page follows the store. The later ones stay at the log position that it had when it was left.
export function list(parameters) {
  const { kind = "vm", state, host, project, subnet, cursor = "start" } = parameters;
  const wanted = { state, host, project, subnet };
  const first = cursor !== "start" && link("list", { kind, ...wanted }, "First");
  const draw = ({ total, readings, index, next }) => {
    const page = pageOf(parameters);
    const where = `Page ${page} of ${Math.ceil(total / PAGE_ROWS)}, ${number(total)} in all at index ${number(index)}`;
    const later = next && link("list", { kind, ...wanted, cursor: next, page: page + 1 }, "Next");
    const turns = (first || later) && el("p.pager", {}, first, el("span", {}, where), later);
    return [total ? readingTable(readings) : empty("None."), turns];
  };
  const found = read("list", { kind, ...wanted, cursor, limit: PAGE_ROWS });
  return [
    el("h1", {}, `Every ${kind}`),
    note(pairs(wanted)),
    when(found, draw),
    first && found.problem && note(link("list", { kind, ...wanted }, "List again from the start")),
  ];
}

function projectTable(projects) {
  const sum = (counts, change) =>
    Object.entries(counts).reduce((n, [what, count]) => n + what.endsWith(change) * count, 0);
  const rows = projects.map(([project, counts]) => [
    project ? link("changes", { project }, project) : "(no project)",
    ...CHANGES.map((change) => number(counts[`vm ${change}`])),
    number(sum(counts, "")),
  ]);
  return table(["Project", ...CHANGES.map((change) => `VMs ${change}#`), "All changes#"], rows);
}

function differenceTable(differences) {
  const rows = differences.map((d) => {
    const said = (fields) => (d.change === "changed" ? [] : [idColumn(d), fields.project === d.project && "project"]);
    const [before, after] = [d.before, d.after].map((fields) => pairs(without(fields, ...said(fields))));
    const unknown = ["Not known.", after.length > 0 && [" Last heard, and not disputed: ", after]];
    const now = { unknown, lost: after.length > 0 && ["Last heard: ", after] }[d.change] ?? after;
    return [d.kind, qualifiedLink(d), badge(d.change), before, now];
  });
  return table(["Kind", "Id", "Change", "In the backup", "Now"], rows);
}

export function changes(parameters) {
  const { project } = parameters;
  const wanted = project ? { project, limit: PAGE_ROWS, offset: (pageOf(parameters) - 1) * PAGE_ROWS } : { limit: "0" };
  const draw = (diff) => {
    const totals = Object.entries(diff.totals).map(([kind, by]) => [
      kind,
      ...CHANGES.map((change) => number(by[change])),
    ]);
    const size = (counts) => Object.values(counts).reduce((a, b) => a + b, 0);
    const projects = Object.entries(diff.projects).sort(([, a], [, b]) => size(b) - size(a));
    if (!projects.length) return empty("Nothing has changed.");
    const turns = pager("changes", parameters, size(projects[0][1]));
    return [
      table(["Kind", ...CHANGES.map((change) => `${change}#`)], totals),
      diff.may_be_lost > 0 &&
        note(`VMs of retired hosts that are found nowhere else: ${number(diff.may_be_lost)}.`, UNPROVEN),
      project
        ? section("Changes", differenceTable(diff.differences), turns)
        : section("By project", paged("changes", parameters, projects, projectTable)),
    ];
  };
  return [
    el("h1", {}, project ? `Changes in ${project}` : "Changes since the backup"),
    !live.status.backup && note("There is no backup, so everything counts as created."),
    when(read("diff", wanted), draw),
  ];
}
