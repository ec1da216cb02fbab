// The steps from the loss to standby, as `rollcall recover` shows them.

import { badge, clock, command, el, note, prose, section } from "./dom.js";
import { live, read, when } from "./store.js";

const TOLD_FOR_S = 12 * 3600; // Until a backup comes that is so much later.
const MARKS = { done: "✓", working: "▶", asking: "?", stopped: "✕", "to-come": "" };
const WORDS = { working: "under way", asking: "waits for a person", stopped: "stopped" };

function about(seconds, isBound) {
  const [hours, minutes] = [Math.floor(Math.round(seconds / 60) / 60), Math.round(seconds / 60) % 60];
  if (!hours && !minutes) return "under a minute";
  return [isBound ? "at most" : "about", hours && `${hours} h`, minutes && `${minutes} min`].filter(Boolean).join(" ");
}

function step({ title, state, waits_for, outcome, left_s, is_bound }) {
  const words = waits_for || outcome;
  return el(
    `li.${state}`,
    { "aria-current": state in WORDS && "step" },
    el("span.mark", { role: "img", "aria-label": state }, MARKS[state]),
    el("div", {}, title, state in WORDS && [" ", badge(state, WORDS[state])], words && note(prose(words))),
    left_s && el("small", {}, about(left_s, is_bound)),
  );
}

function timeLeft({ steps, left_s }) {
  const due = steps.filter((each) => each.state !== "done");
  const unknown = due.some((each) => each.left_s === null) ? ", and the steps that have no figure" : "";
  const isBound = due.some((each) => each.is_bound);
  const once = due[0]?.state === "stopped" ? " once it goes on" : "";
  const time = left_s > 0 && ` Time left: ${about(left_s, isBound)}${once}${unknown}.`;
  return el("p", {}, el("strong", {}, `Step ${steps.length - due.length + 1} of ${steps.length}.`), time);
}

function underWay(recovery) {
  const { steps, beside, machine, noted_at } = recovery;
  const pulse = live.status.handback === "releasing" && " While it runs a release, it speaks about once a minute.";
  return [
    timeLeft(recovery),
    el("ol.steps", {}, steps.map(step)),
    beside && el("p", {}, prose(`Meanwhile: ${beside}`)),
    machine && note(prose("`rollcall recover`"), ` last spoke on ${machine} at ${clock(noted_at)}.`, pulse),
  ];
}

function ended({ steps, database, afterwards }) {
  const rest = afterwards.length ? "Besides what is left for afterwards, take" : "One thing is left. Take";
  return [
    el("p", {}, el("strong", {}, "The recovery has ended.")),
    el("ol.steps", {}, steps.map(step)),
    el("p", {}, `${rest} a new backup, and give it to the standby:`),
    command(`rollcall standby ${database === "map" ? "--map MAP --dump NEW_DUMP" : "--backup BACKUP"}`),
  ];
}

const card = (found) => el("div.card.recovery", {}, found.stage === "ended" ? ended(found) : underWay(found));

const isRecent = ({ handed_back_at, backup_taken_at }) =>
  handed_back_at && backup_taken_at <= handed_back_at + TOLD_FOR_S;

// Null until the store has answered. It cannot see a lock lifted by hand, so only a left host keeps this up for long.
export function leftovers() {
  const { generation, handback, handed_back_at } = live.status;
  if (!handback && (generation || !handed_back_at)) return [];
  const found = read("recovery").data?.afterwards ?? null;
  if (!found?.length || handback || isRecent(live.status)) return found;
  return Object.keys(read("handback").data?.left ?? {}).length ? found : [];
}

export function afterwards() {
  const item = ({ what, detail, commands }) => [
    el("p", {}, el("strong", {}, what), " ", detail),
    commands.map((line) => command(line)),
  ];
  const found = leftovers();
  return found?.length && section("Left for afterwards", el("div.card.afterwards", {}, found.map(item)));
}

export function recovery() {
  const { generation, handback, handed_back_at } = live.status;
  if (generation || handback === "done") return section("Recovery", when(read("recovery"), card));
  // With tables the new backup follows within seconds, and the end must not pass unseen.
  if (!isRecent(live.status)) return null;
  const end = el("strong", {}, `The recovery ended at ${clock(handed_back_at)}.`);
  return section("Recovery", el("div.card.recovery", {}, el("p", {}, end, " The standby has had a backup since.")));
}
