// Building blocks. Text only ever enters the page as text nodes and attribute values, never as markup.

export function el(tag, attributes, ...children) {
  const [name, ...classes] = tag.split(".");
  const node = document.createElement(name);
  node.classList.add(...classes);
  for (const [key, value] of Object.entries(attributes ?? {})) if (value) node.setAttribute(key, value);
  for (const child of children.flat(Infinity)) {
    if (child instanceof Node) node.append(child);
    else if (child) node.append(plain(child));
  }
  return node;
}

// Spell out what would be invisible or reorder its neighbours, so that no id can pass for another.
const HIDDEN = /[\p{Cc}\u200b\u200e\u200f\u202a-\u202e\u2066-\u2069\ufeff]/gu;
const plain = (text) => String(text).replace(HIDDEN, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`);

const NUMBERS = new Intl.NumberFormat("en");
export const number = (value) => NUMBERS.format(value ?? 0);
export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
export const clock = (at) => (at ? `${new Date(at * 1000).toISOString().slice(0, 19).replace("T", " ")}Z` : "");
export const byName = new Intl.Collator("en", { numeric: true }).compare;

export function query(parameters) {
  const text = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)).toString();
  return text && `?${text}`;
}

export const address = (page, parameters = {}) => `#/${page}${query(parameters)}`;
export const link = (page, parameters, ...text) => el("a", { href: address(page, parameters) }, text);
export const explainLink = (kind, id, within = "") => link("explain", { kind, id, within }, id);
// An address with its subnet, or an attachment with its volume.
export const qualifiedLink = ({ kind, id, within }) => [
  explainLink(kind, id, within),
  within && ` ${kind === "ip" ? "in" : "of"} ${within}`,
];

// Each tone has a sign of its own, so colour never carries a meaning alone.
const TONES = {
  good: ["live", "complete", "covered", "released", "settled", "created", "watched"],
  partial: ["open", "reported", "connected", "rebuilding", "observing", "standby", "reserved", "changed", "working"],
  doubt: ["unknown", "blind", "unfenced", "turned-away", "disputed", "asking"],
  bad: ["blocked", "silent", "clone", "declined", "rolled-back", "refused-command", "stopped"],
};
const toneOf = (state) => Object.keys(TONES).find((tone) => TONES[tone].includes(state)) ?? "none";
export const badge = (state, text = state) => el(`span.badge.${toneOf(state)}`, {}, text);

// The store's sentences put commands in backquotes.
export const prose = (text) => text.split(/`((?:--)?[a-z][\w ./=-]*)`/).map((t, at) => (at % 2 ? el("code", {}, t) : t));

export const empty = (...text) => el("p.empty", {}, text);
export const note = (...text) => el("p.note", {}, text);
export const section = (title, ...content) => el("section", {}, el("h2", {}, title), content);
export const joined = (nodes) => nodes.flatMap((node, at) => (at ? [", ", node] : [node]));

export function pairs(fields) {
  const shown = Object.entries(fields).filter(([, value]) => value);
  return shown.map(([name, value]) => el("span.pair", {}, el("span", {}, `${name} `), value, " "));
}

export function problem({ message, evidence = [], next_step }) {
  const lines = [...evidence, next_step].filter(Boolean).map((line) => el("p", {}, prose(line)));
  return el("div.problem", {}, el("strong", {}, message), lines);
}

// A heading that ends in # is a column of numbers.
export function table(headings, rows) {
  const kinds = headings.map((heading) => (heading.endsWith("#") ? ".number" : ""));
  const labels = headings.map((heading) => heading.replace(/#$/, ""));
  const head = labels.map((label, at) => el(`th${kinds[at]}`, { scope: "col" }, label));
  const body = rows.map((row) =>
    el(
      "tr",
      {},
      row.map((cell, at) => el(`td${kinds[at]}`, { "data-label": labels[at] }, cell)),
    ),
  );
  return el("div.table", {}, el("table", {}, el("thead", {}, el("tr", {}, head)), el("tbody", {}, body)));
}

export const PAGE_ROWS = 200;
export const pageOf = (parameters) => Math.max(parseInt(parameters.page) || 1, 1);
const lastPage = (total) => Math.max(Math.ceil(total / PAGE_ROWS), 1);

export function pager(page, parameters, total) {
  const [at, last] = [pageOf(parameters), lastPage(total)];
  const turn = (to, text) => to >= 1 && to <= last && to !== at && link(page, { ...parameters, page: to }, text);
  const where = el("span", {}, `Page ${at} of ${last}, ${counted(total, "row")} in all`);
  const parts = [turn(1, "First"), turn(at - 1, "Previous"), where, turn(at + 1, "Next"), turn(last, "Last")];
  return Math.max(at, last) > 1 && el("p.pager", {}, parts);
}

// For a list that is here whole.
export function paged(page, parameters, items, draw) {
  const at = Math.min(pageOf(parameters), lastPage(items.length));
  const rows = items.slice((at - 1) * PAGE_ROWS, at * PAGE_ROWS);
  return [draw(rows), pager(page, { ...parameters, page: at }, items.length)];
}

// Links that set one parameter. `choices` are [value, text], and the empty value means all.
export function filter(page, parameters, name, choices) {
  const choice = ([value, text]) => {
    const href = address(page, { ...parameters, page: "", [name]: value });
    return el("a", { href, "aria-current": (parameters[name] ?? "") === value && "true" }, text);
  };
  return el("nav.filter", { "aria-label": `Filter by ${name}` }, choices.map(choice));
}

export function tally(items, key) {
  const counts = new Map();
  for (const item of items) counts.set(key(item), (counts.get(key(item)) ?? 0) + 1);
  return counts;
}

export const withCounts = (items, key) => [
  ["", `All ${number(items.length)}`],
  ...[...tally(items, key)].sort().map(([value, count]) => [value, `${value} ${number(count)}`]),
];

// A page would fold or drop such characters. They stand inside single quotes, where a shell can spell them out.
const spelled = (character) =>
  `'$'${[...new TextEncoder().encode(character)].map((byte) => `\\x${byte.toString(16).padStart(2, "0")}`).join("")}''`;

export function command(text, extra) {
  const line = text.replace(/(?! )[\p{C}\p{Z}]|(?<= ) /gu, spelled);
  const button = el("button", { type: "button", "aria-label": `Copy: ${line}` }, "Copy");
  button.addEventListener("click", async () => {
    await navigator.clipboard.writeText(line);
    button.textContent = "Copied";
    setTimeout(() => (button.textContent = "Copy"), 1500);
  });
  return el("div.command", {}, el("code", {}, line), extra, button);
}
