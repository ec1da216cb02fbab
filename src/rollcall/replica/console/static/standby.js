// A standby's page: readiness, drift over time, and the differences.

import { badge, clock, command, el, empty, qualifiedLink, filter, note, number } from "./dom.js";
import { PAGE_ROWS, pageOf, pager, prose, section, table } from "./dom.js";
import { afterwards } from "./recovery.js";
import { live, read, when } from "./store.js";

const CAUSES = ["duplicate", "rogue", "orphaned", "missing", "changed", "stuck"];
const SPANS = { "": 30, week: 7, year: 400 }; // In days.
const TONES = { ok: "complete", warning: "unknown", failed: "blocked" };

function svg(name, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) node.setAttribute(key, value);
  node.append(...children.flat());
  return node;
}

// One small chart for each figure, with a scale of its own: one duplicate matters more than a hundred changed VMs.
function chart(title, samples, valueOf, spell = number) {
  const [first, last, values] = [samples[0].at, samples.at(-1).at, samples.map(valueOf)];
  const most = Math.max(...values);
  const x = (at) => (last > first ? (100 * (samples[at].at - first)) / (last - first) : 0);
  const y = (at) => 98 - (96 * values[at]) / (most || 1);
  const steps = `${values.map((_, at) => `H${x(at)}V${y(at)}`).join("")}H100`;
  const tips = values.map((value, at) => {
    const width = Math.max((at + 1 < values.length ? x(at + 1) : 100) - x(at), 0);
    return svg("rect", { x: x(at), width, height: 100 }, svg("title", {}, `${clock(samples[at].at)}: ${spell(value)}`));
  });
  const label = `${title}: ${spell(values[0])} at first, ${spell(most)} at most, ${spell(values.at(-1))} at last`;
  const day = (at) => el("span", {}, clock(at).slice(0, last - first > 172_800 ? 10 : 16));
  return el(
    "figure.chart",
    {},
    el("figcaption", {}, title, el("strong", {}, spell(values.at(-1)))),
    el("div.scale", {}, el("span", {}, most > 0 && spell(most)), el("span", {}, "0")),
    svg(
      "svg",
      { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": label },
      svg("path", { class: "area", d: `M0 98${steps}V98Z` }),
      svg("path", { class: "line", d: `M0 ${y(0)}${steps}` }),
      tips,
    ),
    el("div.days", {}, day(first), day(last)),
  );
}

function charts(parameters, history) {
  if (!history.length) return empty("The first figures come in a moment.");
  const since = history.at(-1).at - (SPANS[parameters.span] ?? SPANS[""]) * 86_400;
  const samples = history.filter((sample, at) => sample.at >= since || at === history.length - 1);
  const percent = (share) => `${number(Math.ceil(Math.round(share * 1e7) / 1000) / 100)}%`;
  const spans = [
    ["week", "Week"],
    ["", "Month"],
    ["year", "Year"],
  ];
  return [
    filter("standby", parameters, "span", spans),
    note(`The bold figures are those of the last sample, at ${clock(history.at(-1).at)}.`),
    el(
      "div.charts",
      {},
      CAUSES.map((cause) => chart(cause, samples, (sample) => sample.drift[cause] ?? 0)),
      chart("VMs not recovered", samples, (sample) => 1 - sample.recovered, percent),
      chart("subnets that would block", samples, (sample) => sample.blocked),
      chart("agents that do not report", samples, (sample) => sample.silent),
    ),
  ];
}

function checks({ ready, checks, outlook }) {
  const detail = (check) => [prose(check.detail), check.evidence.map((line) => note(prose(line)))];
  const result = !ready ? "failed" : checks.some((check) => check.result === "warning") ? "warning" : "ok";
  const verdict = { ok: "Ready", warning: "Ready to rebuild, with warnings", failed: "Not ready" }[result];
  return [
    el("p", {}, badge(TONES[result], verdict)),
    table(
      ["Check", "Result", "Detail"],
      checks.map((check) => [check.name, badge(TONES[check.result], check.result), detail(check)]),
    ),
    outlook.lines.map((line) => el("p", {}, line)),
    note("When it is lost, this guides you from there:"),
    command("rollcall recover"),
  ];
}

function differences(parameters, drift) {
  const lasting = Object.values(drift.lasting).reduce((sum, count) => sum + count, 0);
  const standings = [
    ["", `Lasting ${number(lasting)}`],
    ["recent", `Recent ${number(drift.recent)}`],
    ["aside", `Set aside ${number(drift.aside)}`],
  ];
  const rows = drift.items.map((item) => [
    item.cause,
    item.kind,
    qualifiedLink(item),
    item.host,
    item.project,
    [item.detail, item.why && note(`${item.who}: ${item.why}`)],
  ]);
  return [
    filter("standby", parameters, "standing", standings),
    rows.length ? table(["Cause", "Kind", "Id", "Host", "Project", "Detail"], rows) : empty("None."),
    pager("standby", parameters, drift.total),
  ];
}

export function standby(parameters) {
  const heading = el("h1", {}, "Standby");
  if (live.status.phase !== "standby") {
    const begin = !live.status.generation && command("rollcall standby --backup BACKUP");
    return [heading, empty("This store does not stand by."), begin];
  }
  const page = { standing: parameters.standing, limit: PAGE_ROWS, offset: (pageOf(parameters) - 1) * PAGE_ROWS };
  return [
    heading,
    afterwards(),
    section("If the database were lost now", when(read("readiness"), checks)),
    section(
      "Drift over time",
      when(read("history"), (history) => charts(parameters, history)),
    ),
    section(
      "Differences between database and machines",
      when(read("drift", page), (drift) => differences(parameters, drift)),
    ),
  ];
}
