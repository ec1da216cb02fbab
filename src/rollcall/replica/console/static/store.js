// What the console knows, and when it asks again.
//
// Only `status` and the newest decision are polled. Anything else is fetched for the page on screen, again when those
// two show a change, when the user comes to it and when it has aged, but never so often that it takes more than a
// tenth of the store's time.

import { empty, PAGE_ROWS, problem, query } from "./dom.js";

const POLL_MS = 2000;
const OVERDUE_MS = 1500; // A poll that takes longer is shown as a warning. The proxy goes on trying for 30 s.
const TIMEOUT_MS = 45_000;
const DECISION_TIMEOUT_MS = 5000; // Only `status` can say what is wrong, so this one must not keep it waiting.
const REST_FACTOR = 10;
const RETRY_MS = 4000;
const LASTS_MS = 12_000; // A conflict enters the queue up to 10 s after it appears, with no change in status.
const AGE_MS = 30_000; // Reservations, and time itself, change answers with no change in status.
const HANDBACK_MS = 2 * POLL_MS; // Its watch counts down, as does the time left.
const CURSOR_MS = 300_000; // The store keeps an unused one for twice as long.
const MAX_KEPT = 30;

// `status` is the last one that a quorum confirmed. A lone replica may remember nothing, or only an old snapshot.
export const live = { status: null, readAt: 0, warning: null };

const kept = new Map();
let wanted = new Set();
let [version, decided, changedAt] = ["", 0, 0];
let [visit, outages] = [0, 0];
let redraw = () => {};

const wallClock = () => Date.now() / 1000;

async function get(target, timeoutMs = TIMEOUT_MS) {
  let response, body;
  try {
    response = await fetch(`../v1/${target}`, { cache: "no-store", signal: AbortSignal.timeout(timeoutMs) });
    body = await response.json();
  } catch {
    return { problem: { message: "No answer. If you use `rollcall console`, check that it is still running." } };
  }
  return response.ok ? { data: body } : { problem: body };
}

// What is known so far of one read: { data, problem }. Calling it while drawing keeps it up to date.
export function read(name, parameters = {}) {
  const target = name + query(parameters);
  const entry = kept.get(target) ?? { name, target, data: null, problem: null, at: -Infinity, restMs: 0 };
  entry.pinned = Boolean(parameters.cursor) && parameters.cursor !== "start"; // Asking again would give the same.
  kept.delete(target);
  kept.set(target, entry);
  if (kept.size > MAX_KEPT) kept.delete(kept.keys().next().value);
  wanted.add(entry);
  return entry;
}

export const readQueue = (parameters = {}) => read("queue-page", { ...parameters, limit: PAGE_ROWS });

export function drawing(draw) {
  wanted = new Set();
  draw();
  refresh();
}

export function askAgain() {
  visit += 1;
}

function isOutdated(entry, now) {
  const countsDown = ["handback", "recovery"].includes(entry.name) && live.status.phase !== "standby";
  const lastsMs = countsDown ? HANDBACK_MS : AGE_MS;
  const hasAged = now - entry.at > (entry.data?.next ? CURSOR_MS : lastsMs);
  return hasAged || entry.version !== version || entry.visit !== visit;
}

// Whether it was asked for on this visit to the page, and nothing is known to have changed since.
export const isFresh = (entry) => !entry.problem && !isOutdated(entry, performance.now());

function isDue(entry, now) {
  const age = now - entry.at;
  if (entry.busy || (entry.pinned && entry.data)) return false;
  // Time spent waiting for a store that was away is none of the store's.
  if (entry.problem) return age > Math.max(RETRY_MS, entry.outages === outages ? entry.restMs : 0);
  if (entry.decided !== decided) return true;
  if (age < entry.restMs) return false;
  if (isOutdated(entry, now)) return true;
  const lasted = changedAt + LASTS_MS;
  return entry.name === "queue-page" && live.status.conflicts > 0 && entry.askedAt < lasted && now > lasted;
}

export const isConfirmed = () => Boolean(live.status) && !live.warning;

function refresh() {
  if (!isConfirmed()) return;
  for (const entry of wanted) if (isDue(entry, performance.now())) load(entry);
}

// An answer is as old as the question, and an entry stays as old as it was until the answer is in.
async function load(entry) {
  const asked = { version, decided, visit, readAt: wallClock() };
  Object.assign(entry, { busy: true, outages, askedAt: performance.now() });
  const { data, problem = null } = await get(entry.target);
  const at = performance.now();
  Object.assign(entry, { busy: false, problem, at, restMs: REST_FACTOR * (at - entry.askedAt) });
  if (!problem) Object.assign(entry, asked, { data });
  redraw();
}

// The log's index is left out: leases move it all the time. Two hosts can swap states and leave every count as it
// was, but the one that returns brings a roll call.
function versionOf(status) {
  const { phase, settled, generation, backup, backup_missing, conflicts, moving, changed_index, notices } = status;
  const counts = [status.hosts, status.scopes].map((each) => Object.entries(each).sort());
  return JSON.stringify([
    phase,
    settled,
    generation,
    backup,
    backup_missing,
    conflicts,
    moving,
    changed_index,
    status.round,
    status.handback,
    status.sample?.index,
    notices,
    counts,
  ]);
}

const notConnected = ({ message, evidence = [], next_step }) => ({
  message: "Not connected to the store.",
  evidence: [message, ...evidence],
  next_step,
});

// Returns a warning, unless both answers came.
async function confirm() {
  const readAt = wallClock();
  const { data: status, problem } = await get("status");
  if (problem) return notConnected(problem);
  if (status.stale) {
    const { replica, waiting_for } = status.replica;
    const why = `Replica ${replica} is up. It waits for: ${waiting_for || "a leader"}`;
    return { message: "No quorum.", evidence: [why] };
  }
  // Some decisions, such as a release, change nothing in status.
  const newest = await get("audit?kind=decision&limit=1", DECISION_TIMEOUT_MS);
  if (newest.problem) return notConnected(newest.problem);
  Object.assign(live, { status, readAt });
  decided = newest.data[0]?.index ?? decided;
  if (version !== versionOf(status)) [version, changedAt] = [versionOf(status), performance.now()];
  return null;
}

async function poll() {
  const overdue = setTimeout(() => {
    live.warning ??= { message: "The store is not answering.", evidence: [] };
    redraw();
  }, OVERDUE_MS);
  const warning = await confirm();
  if (live.warning && !warning) outages += 1;
  live.warning = warning;
  clearTimeout(overdue);
  redraw();
}

export async function watch(onChange) {
  redraw = onChange;
  for (;;) {
    await poll();
    await new Promise((resume) => setTimeout(resume, POLL_MS));
    while (document.hidden) {
      await new Promise((resume) => document.addEventListener("visibilitychange", resume, { once: true }));
    }
  }
}

// When the oldest thing on screen was read, and whether the store is known to have moved on since.
export function freshness() {
  const shown = [...wanted].filter((entry) => entry.data);
  return {
    readAt: Math.min(live.readAt, ...shown.map((entry) => entry.readAt)),
    behind: shown.some((entry) => entry.problem || entry.version !== version || entry.decided !== decided),
    aged: shown.some((entry) => isOutdated(entry, performance.now())),
    pinned: shown.some((entry) => entry.pinned),
  };
}

// Draws a read, or says why it cannot.
export function when(entry, draw) {
  const trouble = entry.problem && problem(entry.problem);
  if (entry.data) return [trouble, draw(entry.data)];
  return (
    trouble || empty(isConfirmed() ? "Asking the store…" : "This needs a quorum. It will appear when there is one.")
  );
}
