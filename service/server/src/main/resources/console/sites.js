// The map of sites and links, the table under it, and the one line that sums them up.

import { accepted, quantile, waits } from "./cluster.js";
import { byId, html, show, siteColor, svg, whole } from "./draw.js";

/** With more sites than this, labels on the links would cover each other. */
const MAX_LABELLED_SITES = 4;

export function drawSites(sites) {
  drawMap(sites);
  const notes = sites.map((site) => troubles(site, sites));
  show(byId("sites"), sites.map((site) => row(site, notes[site.index])));

  const unwell = sites.filter((site) => notes[site.index].length > 0);
  const health = byId("health");
  health.className = unwell.length > 0 ? tone(notes.flat()) : "good";
  const text = unwell.length > 0 ? `Needs attention: ${names(unwell)}` : "Every site is well";
  if (health.textContent !== text) health.textContent = text;
}

const names = (things) => things.map(({ name }) => name).join(", ");
const tone = (notes) => (notes.some((note) => note.tone === "bad") ? "bad" : "warn");

function troubles(site, sites) {
  const notes = [];
  const note = (tone, text) => notes.push({ tone, text });
  if (site.fenced) return notes;
  const seenAs = (reach) => sites.filter((other) => site.reach(other) === reach);
  const inState = (state) => site.nodes.filter((node) => site.state(node) === state);
  if (!site.leader) note("bad", "no leader seen");
  if (site.leader?.latest.status.counting) note("warn", "is counting its books, since the sites have changed");
  if (seenAs("cut").length > 0) note("bad", `cut off from ${names(seenAs("cut"))}`);
  if (seenAs("silent").length > 0) note("warn", `hears nothing from ${names(seenAs("silent"))}`);
  if (inState("down").length > 0) note("warn", `no answer from ${names(inState("down"))}`);
  for (const node of inState("lagging")) {
    note("warn", `${node.name} ${node.latest.status.ready ? `lacks ${whole(site.lag(node))} entries` : "is catching up"}`);
  }
  new Set(site.nodes.flatMap((node) => node.latest?.status.alarms ?? [])).forEach((alarm) => note("bad", alarm));
  return notes;
}

function row(site, notes) {
  const dot = html("i", { class: "dot" });
  dot.style.color = siteColor(site.index);
  const steward = html("small", { class: "quiet", title: "It places the rights of some accounts" }, "steward");
  return html("tr", { id: `site-${site.name}` },
    html("td", {}, dot, site.name, site.steward ? steward : ""),
    html("td", {}, site.leader?.name ?? "–"),
    html("td", {}, `${site.ready.length} of ${site.nodes.length}`),
    html("td", {}, quantile(waits(site.nodes), 0.99)),
    html("td", { class: notes.length > 0 ? tone(notes) : "quiet" }, notes.map(({ text }) => text).join("; ") || (site.fenced ? "fenced for ever" : "well")));
}

function drawMap(sites) {
  const few = sites.length <= MAX_LABELLED_SITES;
  const radius = few ? 48 : Math.min(40, 340 / sites.length);
  const places = spread(sites.length, radius + 12);
  const members = sites.filter((site) => !site.fenced);
  const links = members.flatMap((a, i) => members.slice(i + 1).map((b) => link(a, b, places, few)));
  show(byId("map"), [...links, ...sites.map((site) => disc(site, places[site.index], radius, few))]);
}

/** Points on a circle, stretched to fill the map. */
function spread(count, margin) {
  const { width, height } = byId("map").viewBox.baseVal;
  const angles = Array.from({ length: count }, (_, i) => (2 * Math.PI * (i - 1 / 2)) / count);
  const stretch = (values, length) => {
    const [low, high] = [Math.min(...values), Math.max(...values)];
    return values.map((v) => (high - low < 0.01 ? length / 2 : margin + ((v - low) / (high - low)) * (length - 2 * margin)));
  };
  const ys = stretch(angles.map((angle) => -Math.cos(angle)), height);
  return stretch(angles.map(Math.sin), width).map((x, i) => ({ x, y: ys[i] }));
}

/** Each half shows what its own end sees. */
function link(a, b, places, labelled) {
  const [from, to] = [places[a.index], places[b.index]];
  const along = (share) => ({ x: from.x + share * (to.x - from.x), y: from.y + share * (to.y - from.y) });
  const middle = along(1 / 2);
  const seen = [a.reach(b) ?? b.reach(a) ?? "unknown", b.reach(a) ?? a.reach(b) ?? "unknown"];
  const halves = [from, to].map((end, i) =>
    svg("line", { class: seen[i], x1: end.x, y1: end.y, x2: middle.x, y2: middle.y }));
  const cut = seen.includes("cut");
  const rttMs = a.rttMs[b.index];
  // The diagonals of four sites cross in their middles.
  const { x, y } = places.length === 4 && b.index - a.index === 2 ? along(1 / 3) : middle;
  const label = svg("text", { class: cut ? "rtt cut" : "rtt", x, y: y + 4 }, cut ? "✕ cut" : rttMs ? `${rttMs} ms` : "");
  return svg("g", { id: `link-${a.name}-${b.name}` }, ...halves, labelled ? label : "");
}

function disc(site, { x, y }, radius, withRate) {
  const count = site.nodes.length;
  const nodes = site.nodes.map((node, i) => {
    const angle = (2 * Math.PI * i) / count;
    const state = site.state(node);
    return svg("circle", {
      class: `node ${state}`,
      cx: radius * Math.sin(angle),
      cy: -radius * Math.cos(angle),
      r: Math.min(radius / 6, (Math.PI * radius) / count),
    }, svg("title", {}, `${node.name}: ${state}`));
  });
  return svg("g", { transform: `translate(${x} ${y})`, opacity: site.fenced ? 0.4 : 1 },
    svg("circle", { class: "disc", r: radius, stroke: siteColor(site.index) }),
    svg("text", { class: "name", y: withRate ? 0 : 6 }, site.name),
    svg("text", { y: 18 }, site.fenced ? "fenced" : withRate ? `${whole(site.perSecond(accepted))}/s` : ""),
    ...nodes);
}
