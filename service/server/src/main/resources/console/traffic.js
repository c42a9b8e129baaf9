// Rates, waits and the hottest accounts.

import { accepted, answered, quantile, waits } from "./cluster.js";
import { History, bar, byId, fit, html, short, show, siteColor, sum, svg, whole } from "./draw.js";

const LISTED_ACCOUNTS = 8;
const PROMISED_MS = 500;
const LABEL_PX = 42;

/** The list of a node that is overdue by this much is out of date. */
const STALE_MS = 500;

const counter = (name) => (sample) => sample.status.counters[name] ?? 0;
const FIGURES = [
  { label: "Accepted/s", total: accepted, tone: "good", hint: "Redemptions and captures, charged and durable" },
  { label: "Cut off/s", total: answered("cut_off"), tone: "warn", hint: "Too few rights within reach" },
  { label: "Insufficient/s", total: answered("insufficient"), hint: "The account has too few units" },
  { label: "Undecided/s", total: answered("unavailable", "overloaded"), tone: "warn", hint: "To be retried" },
  { label: "Bad token/s", total: answered("unauthenticated", "forbidden"), tone: "bad", hint: "It is wrong, has expired or lacks the role" },
  { label: "Transfers/s", total: counter("escrow_transfers_total"), hint: "Of rights, between sites" },
];

const rates = new History({ stacked: true });

export function drawRates(cluster) {
  show(byId("figures"), FIGURES.map(({ label, total, tone = "", hint }) => {
    const rate = Math.round(sum(cluster.sites.map((site) => site.perSecond(total))));
    return html("div", { title: hint }, html("dt", {}, label), html("dd", { class: rate > 0 ? tone : "quiet" }, cluster.isUnseen ? "–" : whole(rate)));
  }));
  rates.add(cluster.sites.map((site) => site.perSecond(accepted)));
  rates.draw(byId("rates"));
  drawWaits(waits(cluster.nodes));
  drawAnswers(cluster);
}

/** It lists whatever kinds and results the nodes report, so a new one needs no change here. */
function drawAnswers({ sites, nodes }) {
  const kinds = Object.assign({}, ...nodes.map((node) => node.latest?.requests));
  show(byId("answers"), Object.entries(kinds).flatMap(([kind, results]) => {
    const counts = Object.keys(results).flatMap((result) => {
      const count = sum(sites.map((site) => site.lately(({ requests }) => requests[kind]?.[result] ?? 0)));
      return count > 0 ? [`${whole(count)} ${result}`] : [];
    });
    const label = kind === "unread" ? "refused unread" : kind.replaceAll("_", " ");
    return counts.length > 0 ? [html("li", { id: `answers-${kind}` }, html("b", {}, label), ` ${counts.join(", ")}`)] : [];
  }));
}

function drawWaits(buckets) {
  byId("quantiles").textContent = [50, 99, 99.9].map((p) => `p${p} ${quantile(buckets, p / 100)}`).join("  ·  ");
  const chart = byId("waits");
  const { width, height } = fit(chart);
  const [step, floor] = [width / buckets.length, height - 18];
  const isLabelled = (i) => step >= LABEL_PX || i % 2 === 0;
  const most = Math.max(...buckets.map(({ count }) => count));
  show(chart, buckets.map(({ up_to_ms, count }, i) => {
    const tall = count === 0 ? 0 : Math.max(2, (count / most) * (floor - 16));
    return svg("g", { transform: `translate(${(i + 1 / 2) * step})` },
      svg("line", { x1: -step / 2, x2: step / 2, y1: floor, y2: floor }),
      svg("rect", { class: up_to_ms <= PROMISED_MS ? "quiet" : "bad", x: 5 - step / 2, y: floor - tall, width: step - 10, height: tall, rx: 2 }),
      svg("text", { y: floor - tall - 4 }, count > 0 ? short(count) : ""),
      svg("text", { y: height - 4 }, !isLabelled(i) ? "" : !up_to_ms ? "more" : up_to_ms < 1000 ? `${up_to_ms} ms` : `${up_to_ms / 1000} s`));
  }));
}

/** Adds up the nodes' lists. Each account comes with its rate at each site. */
export function hottest(sites) {
  const accounts = new Map();
  for (const site of sites) {
    const heard = site.nodes.filter((node) => node.overdueMs < STALE_MS);
    for (const [name, rate] of heard.flatMap((node) => Object.entries(node.latest?.hottest ?? {}))) {
      if (!accounts.has(name)) accounts.set(name, sites.map(() => 0));
      accounts.get(name)[site.index] += rate;
    }
  }
  return [...accounts]
    .map(([name, bySite]) => ({ name, bySite, rate: sum(bySite) }))
    .sort((a, b) => b.rate - a.rate)
    .slice(0, LISTED_ACCOUNTS);
}

/** The buttons stay and only their insides change, so that focus and clicks survive a redraw. */
export function drawHottest(accounts, watched) {
  const list = byId("hottest");
  while (list.children.length < LISTED_ACCOUNTS) list.append(html("button", { class: "bar" }));
  [...list.children].forEach((button, rank) => {
    button.hidden = rank >= accounts.length;
    if (button.hidden) return;
    const { name, bySite, rate } = accounts[rank];
    button.value = name;
    button.ariaPressed = name === watched;
    const parts = bySite.map((part, site) => [part, siteColor(site)]);
    show(button, bar(name, parts, accounts[0].rate, rate < 1 ? "< 1" : whole(rate)));
  });
}
