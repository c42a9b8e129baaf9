// Judges each site, and sums the sites up in one line. A note is a text with a tone: bad, warn, or
// quiet for a trouble whose cause lies at another site.

import { answered } from "./cluster.js";
import { whole } from "./draw.js";

const FAILURES = [
  { total: answered("unauthenticated", "forbidden"), text: "refused for a bad token" },
  { total: answered("invalid", "too_large"), text: "refused as invalid" },
  { total: answered("unavailable", "overloaded"), text: "left undecided" },
];

/** Failures count as a site's trouble once there is one for this many calls that succeed. */
const SUCCESSES_PER_FAILURE = 20;

const names = (things) => things.map(({ name }) => name).join(", ");

export const tone = (notes) => ["bad", "warn"].find((worst) => notes.some((note) => note.tone === worst)) ?? "quiet";

export function summary(cluster, notesBySite) {
  if (cluster.isUnseen) return { tone: "warn", text: "This browser reaches no node: it is offline, or they all are" };
  const unwell = cluster.sites.filter((site) => tone(notesBySite[site.index]) !== "quiet");
  if (unwell.length === 0) return { tone: "good", text: "Every site is well" };
  return { tone: tone(notesBySite.flat()), text: `Needs attention: ${names(unwell)}` };
}

export function notesOn(site, cluster) {
  if (site.fenced) return [];
  if (cluster.isUnseen) return [{ tone: "quiet", text: "unknown" }];
  const members = cluster.sites.filter(({ fenced }) => !fenced);
  return [...onLinks(site, members), ...onNodes(site), ...onCalls(site), ...onAlarms(site)];
}

/** A cut is the trouble of the side that has no majority of the sites. */
function* onLinks(site, members) {
  const seenAs = (reach, by = site) => members.filter((other) => by.reach(other) === reach);
  const isApart = (one) => !one.leader || 2 * seenAs("cut", one).length >= members.length;
  const [cut, silent, relayed] = ["cut", "silent", "relayed"].map((reach) => seenAs(reach));
  if (cut.length > 0) yield { tone: isApart(site) ? "bad" : cut.every(isApart) ? "quiet" : "warn", text: `cut off from ${names(cut)}` };
  if (silent.length > 0) yield { tone: "warn", text: `hears nothing from ${names(silent)}` };
  if (relayed.length > 0) yield { tone: "warn", text: `hears ${names(relayed)} only through another site` };
}

function* onNodes(site) {
  const inState = (state) => site.nodes.filter((node) => site.state(node) === state);
  if (!site.leader) yield { tone: "bad", text: "no leader seen" };
  if (site.leader?.latest.status.counting) yield { tone: "warn", text: "is counting its books, since the sites have changed" };
  if (inState("down").length > 0) yield { tone: "warn", text: `no answer from ${names(inState("down"))}` };
  for (const node of inState("lagging")) {
    yield { tone: "warn", text: node.latest.status.why_unready ?? `${node.name} lacks ${whole(site.lag(node))} entries` };
  }
}

function* onCalls(site) {
  const successes = site.lately(answered("ok", "replayed"));
  for (const { total, text } of FAILURES) {
    const count = site.lately(total);
    if (count * SUCCESSES_PER_FAILURE > successes) {
      yield { tone: count > successes ? "bad" : "warn", text: `${whole(count)} ${count === 1 ? "call" : "calls"} ${text} in the last 10 s` };
    }
  }
}

function* onAlarms(site) {
  const alarmsOf = (node) => node.latest?.status.alarms ?? [];
  for (const alarm of new Set(site.nodes.flatMap(alarmsOf))) {
    yield { tone: "bad", text: `${names(site.nodes.filter((node) => alarmsOf(node).includes(alarm)))}: ${alarm}` };
  }
}
