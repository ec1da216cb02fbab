// Routing and the frame around the pages. All state is in the address: #/PAGE?NAME=VALUE.

import { address, clock, el, empty, number, problem, prose } from "./dom.js";
import { explain } from "./explain.js";
import { audit, hosts, queue, scopes } from "./lists.js";
import { overview } from "./overview.js";
import { changes, list, search } from "./resources.js";
import { standby } from "./standby.js";
import { askAgain, drawing, freshness, isConfirmed, live, watch } from "./store.js";

const PAGES = new Map(Object.entries({ overview, queue, hosts, scopes, changes, standby, audit, search, explain, list }));
const [main, footer, alerts, input] = ["main", "footer", "#alerts", "input"].map((s) => document.querySelector(s));

function route() {
  const [, page, parameters] = location.hash.match(/^#\/(\w*)\??(.*)$/) ?? [];
  return [page || "overview", Object.fromEntries(new URLSearchParams(parameters))];
}

// Changes only what differs, so that an update costs nobody their focus, selection or place in the page.
function patch(parent, children) {
  children.forEach((fresh, at) => {
    const old = parent.childNodes[at];
    if (!old) parent.append(fresh);
    else if (old.isEqualNode(fresh)) return;
    else if (old.hasChildNodes() && old.cloneNode().isEqualNode(fresh.cloneNode())) patch(old, [...fresh.childNodes]);
    else old.replaceWith(fresh);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const show = (parent, ...content) => patch(parent, [...el("div", {}, content).childNodes]);

function warnings() {
  if (!live.warning) return (live.status?.notices ?? []).map((notice) => el("p.notice", {}, prose(notice)));
  const { readAt, behind } = freshness();
  const age = `This page was read at ${clock(readAt)}, and ${behind ? "is" : "may be"} out of date.`;
  return problem({ ...live.warning, evidence: [live.status && age, ...live.warning.evidence] });
}

function whereFrom() {
  if (!live.status) return "";
  const { readAt, behind, aged, pinned } = freshness();
  if (!isConfirmed()) return `Not confirmed · this page is from ${clock(readAt)}`;
  const { replica, index, generation, era } = live.status;
  const parts = [`Replica ${replica.replica}`, `leader ${replica.leader}`, `term ${replica.term}`];
  parts.push(`index ${number(index)}`, era || "no era");
  parts.push(generation ? `generation ${generation}` : "no generation", "read-only");
  if (pinned) parts.push("this list stays as it was on its first page");
  else if (behind || aged) parts.push(`catching up: parts of this page are from ${clock(readAt)}`);
  else parts.push(`up to date as of ${clock(readAt)}`);
  return parts.join(" · ");
}

function draw() {
  const [name, parameters] = route();
  const page = PAGES.get(name) ?? (() => empty("There is no such page."));
  const waiting = empty(live.warning ? "Nothing is known yet." : "Asking the store…");
  drawing(() => show(main, live.status ? page(parameters) : waiting));
  show(alerts, warnings());
  show(footer, whereFrom());
  document.body.classList.toggle("stale", !isConfirmed());
}

function arrive() {
  const [name, parameters] = route();
  for (const tab of document.querySelectorAll("header nav a")) {
    tab.ariaCurrent = (tab.hash.slice(2) || "overview") === name ? "page" : null;
  }
  document.title = `${parameters.id ?? name[0].toUpperCase() + name.slice(1)} · Rollcall`;
  input.value = name === "search" ? (parameters.text ?? "") : "";
  askAgain();
  draw();
}

addEventListener("hashchange", () => {
  arrive();
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
});
addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target === input || event.ctrlKey || event.metaKey) return;
  event.preventDefault();
  input.focus();
  input.select();
});
input.form.addEventListener("submit", (event) => {
  event.preventDefault();
  const [text, before] = [input.value.trim(), location.hash];
  if (!text) return;
  location.hash = address("search", { text });
  if (location.hash === before) arrive();
});

arrive();
watch(draw);
