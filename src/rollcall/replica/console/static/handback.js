// How far a hand-back has come.

import { command, counted, el, explainLink, joined, note, prose, section } from "./dom.js";
import { live, read, when } from "./store.js";

const NAMED_HOSTS = 8;
export const STAGES = {
  draining: "Provisioning is closed. Requests and plans have yet to end.",
  closed: "Provisioning is closed. Reload your database, and then go on with `rollcall handback`.",
  releasing: "Hosts are being released to your control plane, batch by batch.",
  stopped: "The hand-back has stopped, and releases no further host.",
  released: "Every host that can be released has been, and the store was told to stay.",
  done: "The hand-back has ended, and the cloud is your control plane's again.",
};

function named(hosts) {
  const links = joined(hosts.slice(0, NAMED_HOSTS).map((host) => explainLink("host", host)));
  return [links, hosts.length > NAMED_HOSTS && `, … (${counted(hosts.length, "host")})`];
}

function progress({ stage, released, batch, waiting, watch_left_s, stop, unheld, to_hold, left, draining }) {
  const total = released + batch.length + waiting;
  const watch = watch_left_s === null ? "" : ` Its watch has ${Math.ceil(watch_left_s)} s left.`;
  const behind = Object.keys(left);
  return el(
    stop ? "div.problem" : "div.card",
    {},
    stop && [el("strong", {}, prose(stop.why)), stop.evidence.map((line) => el("p", {}, prose(line)))],
    draining.length && el("p", {}, `Requests and plans that it waits for: ${draining.length}.`),
    total && el("p", {}, `Released ${counted(released, "host")} of ${total}, and ${waiting} waiting for their turn.`),
    total && el("progress", { value: String(released), max: String(total), "aria-label": "Hosts released" }),
    batch.length && el("p", {}, "In this batch: ", named(batch), ".", watch),
    unheld.length && el("p", {}, "Not held again: ", named(unheld), "."),
    behind.length && el("p", {}, "Left for a later hand-back: ", named(behind), "."),
    stage === "open" && !behind.length && note("No host is left behind."),
    to_hold.map((line) => command(line)),
    !["open", "releasing"].includes(stage) && command("rollcall handback"),
  );
}

export const handback = () => live.status.handback && section("Hand-back", when(read("handback"), progress));
