// The steps from the loss to standby, as `rollcall recover` shows them.

import { badge, clock, command, el, note, prose, section } from "./dom.js";
import { live, read, when } from "./store.js";

const TOLD_FOR_S = 12 * 3600; // Until a backup comes that is so much later.
const MARKS = { done: "✓", working: "▶", asking: "?", stopped: "✕", "to-come": "" };
const WORDS = { working: "under way", asking: "waits for a person", stopped: "stopped" };

function about(seconds) {
  const [hours, minutes] = [Math.floor(Math.round(seconds / 60) / 60), Math.round(seconds / 60) % 60];
  if (!hours && !minutes) return "under a minute";
  return ["about", hours && `${hours} h`, minutes && `${minutes} min`].filter(Boolean).join(" ");
}

function step({ title, state, waits_for, left_s }) {
  return el(
    `li.${state}`,
    { "aria-current": state in WORDS && "step" },
    el("span.mark", { role: "img", "aria-label": state }, MARKS[state]),
    el("div", {}, title, state in WORDS && [" ", badge(state, WORDS[state])], waits_for && note(prose(waits_for))),
    left_s && el("small", {}, about(left_s)),
  );
}

function timeLeft({ steps, left_s }) {
  const due = steps.filter((each) => each.state !== "done");
  const unknown = due.some((each) => each.left_s === null) ? ", and the steps that have no figure" : "";
  const time = left_s > 0 && ` Time left: ${about(left_s)}${due[0].state === "stopped" ? " once it goes on" : ""}${unknown}.`;
  return el("p", {}, el("strong", {}, `Step ${steps.length - due.length + 1} of ${steps.length}.`), time);
}

function underWay(recovery) {
  const { steps, beside, machine, noted_at } = recovery;
  return [
    timeLeft(recovery),
    el("ol.steps", {}, steps.map(step)),
    beside && el("p", {}, prose(`Meanwhile: ${beside}`)),
    machine && note(prose("`rollcall recover`"), ` last spoke on ${machine} at ${clock(noted_at)}.`),
  ];
}

function ended({ steps }) {
  return [
    el("p", {}, el("strong", {}, "The recovery has ended.")),
    el("ol.steps", {}, steps.map(step)),
    el("p", {}, "One thing is left. Take a new backup, and give it to the standby:"),
    command("rollcall standby --backup BACKUP"),
  ];
}

const card = (found) => el("div.card.recovery", {}, found.stage === "ended" ? ended(found) : underWay(found));

export function recovery() {
  const { generation, handback, handed_back_at, backup_taken_at } = live.status;
  if (generation || handback === "done") return section("Recovery", when(read("recovery"), card));
  // With tables the new backup follows within seconds, and the end must not pass unseen.
  if (!handed_back_at || backup_taken_at > handed_back_at + TOLD_FOR_S) return null;
  const end = el("strong", {}, `The recovery ended at ${clock(handed_back_at)}.`);
  return section("Recovery", el("div.card.recovery", {}, el("p", {}, end, " The standby has had a backup since.")));
}
