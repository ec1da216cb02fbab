// How far a hand-back has come.

import { command, counted, el, explainLink, joined, note, number, prose, section } from "./dom.js";
import { live, read, when } from "./store.js";

const NAMED_HOSTS = 8;
const NAMED_REASONS = 5;
export const STAGES = {
  draining: "Provisioning is closed. Requests and plans have yet to end.",
  closed: "Provisioning is closed, and no daemon has been released.",
  releasing: "Hosts are being released to your control plane, batch by batch.",
  stopped: "The hand-back has stopped, and releases no further host.",
  released: "Every host that can be released has been, and the store was told to stay.",
  done: "The cloud is your control plane's again, and the store stands by.",
};
export const isReleasing = () => ["releasing", "stopped", "released"].includes(live.status.handback);

function named(hosts) {
  const links = joined(hosts.slice(0, NAMED_HOSTS).map((host) => explainLink("host", host)));
  return [links, hosts.length > NAMED_HOSTS && `, … (${counted(hosts.length, "host")})`];
}

const reasons = ({ why, evidence }) => [
  el("strong", {}, prose(`Stopped: ${why}.`)),
  evidence.map((line) => el("p", {}, prose(line))),
];

function batches({ batch, lanes, watch_left_s, terms, stop }) {
  if (stop) return el("p", {}, "Held again: ", named(batch), ".");
  const sizes = Object.entries(lanes).map(([lane, size]) => `${lane} ${number(size)}`);
  const watch =
    watch_left_s === null
      ? "Its daemons are starting."
      : `Its watch has ${terms?.by_evidence ? "at most " : ""}${number(Math.ceil(watch_left_s))} s left.`;
  return [
    el("p", {}, "In this batch: ", named(batch), `. ${watch}`),
    !("" in lanes) && note(`Roles go side by side, in batches of: ${sizes.join(", ")}.`),
  ];
}

function leftBehind(left) {
  const hosts = Object.keys(left);
  return [
    el("p", {}, `Left for a later hand-back: ${counted(hosts.length, "host")}. The queue says when they answer.`),
    hosts.slice(0, NAMED_REASONS).map((host) => note(explainLink("host", host), `: ${left[host]}.`)),
  ];
}

function progress(handback) {
  const { stage, released, batch, waiting, stop, stopping, unheld, to_hold, left, uncertain } = handback;
  const [total, isLeft] = [released + batch.length + waiting, Object.keys(left).length > 0];
  return el(
    stop || stopping ? "div.problem" : "div.card.handback",
    {},
    stop && reasons(stop),
    stopping && [reasons(stopping), el("p", {}, "That batch is held again. The others end their watch.")],
    total && el("p", {}, `Released ${counted(released, "host")} of ${number(total)}. To come: ${number(waiting)}.`),
    total && el("progress", { value: String(released), max: String(total), "aria-label": "Hosts released" }),
    batch.length && batches(handback),
    unheld.length && el("p", {}, "Not known to be held: ", named(unheld), "."),
    uncertain.map((line) => note(prose(line))),
    isLeft && leftBehind(left),
    !total && !isLeft && note(stage === "open" ? "No host is left behind." : "No host has daemons to release."),
    to_hold.map((line) => command(line)),
    stop && el("p", {}, prose("Mend the cause. Then `rollcall recover` goes on, with the options that it had.")),
  );
}

export const handback = () =>
  (isReleasing() || live.status.handback === "done") && section("Hand-back", when(read("handback"), progress));
