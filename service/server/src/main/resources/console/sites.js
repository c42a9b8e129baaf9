// The map of sites and links, and the table under it.

import { accepted, quantile, waits } from "./cluster.js";
import { byId, fit, html, say, show, siteColor, svg, whole } from "./draw.js";
import { notesOn, summary, tone } from "./health.js";

/** With more sites than this, labels on the links would cover each other. */
const MAX_LABELLED_SITES = 4;

export function drawSites(cluster) {
  const { sites } = cluster;
  drawMap(sites);
  const notes = sites.map((site) => notesOn(site, cluster));
  show(byId("sites"), sites.map((site) => row(site, notes[site.index])));
  const health = summary(cluster, notes);
  say(byId("health"), health.text, health.tone);
}

function row(site, notes) {
  const dot = html("i", { class: "dot" });
  dot.style.color = siteColor(site.index);
  const steward = html("small", { class: "quiet", title: "It places the rights of some accounts" }, "steward");
  return html("tr", { id: `site-${site.name}` },
    html("td", {}, dot, site.name, site.steward ? steward : ""),
    html("td", {}, site.leader?.name ?? "–"),
    html("td", {}, site.cluster.isUnseen ? "–" : `${site.ready.length} of ${site.nodes.length}`),
    html("td", {}, quantile(waits(site.nodes), 0.99)),
    html("td", { class: tone(notes) }, notes.map(({ text }) => text).join("; ") || (site.fenced ? "fenced for ever" : "well")));
}

function drawMap(sites) {
  const few = sites.length <= MAX_LABELLED_SITES;
  const size = fit(byId("map"));
  const radius = few ? 42 : Math.min(36, 300 / sites.length);
  const places = spread(sites.length, radius + 12, size);
  const members = sites.filter((site) => !site.fenced);
  const links = members.flatMap((a, i) => members.slice(i + 1).map((b) => link(a, b, places, few)));
  show(byId("map"), [...links, ...sites.map((site) => disc(site, places[site.index], radius, few))]);
}

/** Points on a circle, stretched to fill the map. */
function spread(count, margin, { width, height }) {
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
  const fault = ["cut", "relayed"].find((state) => seen.includes(state));
  const rttMs = a.rttMs[b.index];
  // The diagonals of four sites cross in their middles.
  const { x, y } = places.length === 4 && b.index - a.index === 2 ? along(1 / 3) : middle;
  const text = { cut: "✕ cut", relayed: "✕ relayed" }[fault] ?? (rttMs ? `${rttMs} ms` : "");
  const label = svg("text", { class: `rtt ${fault ?? ""}`, x, y: y + 4 }, text);
  return svg("g", { id: `link-${a.name}-${b.name}` }, ...halves, labelled ? label : "");
}

/** In a divided cluster, what it does for the parts of the accounts. */
function dutiesOf(node) {
  const { runs = [], primaries } = node.latest?.status ?? {};
  return runs.map((part) => `${primaries[part] === node.number ? "leads" : "runs"} part ${part}`);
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
    }, svg("title", {}, `${node.name}: ${[state, ...dutiesOf(node)].join(", ")}`));
  });
  return svg("g", { transform: `translate(${x} ${y})`, opacity: site.fenced ? 0.4 : 1 },
    svg("circle", { class: "disc", r: radius, stroke: siteColor(site.index) }),
    svg("text", { class: "name", y: withRate && !site.cluster.isUnseen ? 0 : 6 }, site.name),
    svg("text", { y: 18 }, site.fenced ? "fenced" : withRate ? `${whole(site.perSecond(accepted))}/s` : ""),
    ...nodes);
}
