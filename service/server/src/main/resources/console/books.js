// One account's totals over all sites, and whether they are final.

import { sleep } from "./cluster.js";
import { byId, html, say, show, sum, whole } from "./draw.js";

const PERIOD_MS = 2_000;
const TOTALS = { purchased: "Purchased", redeemed: "Redeemed", remaining: "Remaining", reserved: "In holds", available: "Available" };

export class Books {
  #cluster;
  #path;
  #balance = {};
  #verdict = ["Press Watch to read its totals from every site.", "quiet"];

  constructor(cluster, account) {
    this.#cluster = cluster;
    this.#path = `/v1/accounts/${encodeURIComponent(account)}`;
  }

  async follow(isWanted) {
    this.#verdict = ["Asking every site…", "quiet"];
    for (; isWanted(); await sleep(PERIOD_MS)) {
      if (document.hidden) continue;
      // A site that is cut off would blame the others.
      const { sites } = this.#cluster;
      const reached = (site) => sites.filter((other) => ["up", "relayed"].includes(site.reach(other))).length;
      const [node] = [...sites].sort((a, b) => reached(b) - reached(a)).flatMap((site) => site.ready);
      try {
        this.#balance = await this.#cluster.get(node?.origin ?? location.origin, this.#path);
        this.#verdict = judge(this.#balance, this.#cluster.sites);
      } catch (error) {
        this.#balance = {};
        this.#verdict = [`The totals are not known: ${error.message}`, "warn"];
      }
    }
  }

  draw(frozenSites) {
    show(byId("totals"), Object.entries(TOTALS).map(([name, label]) =>
      html("div", {}, html("dt", {}, label), html("dd", { id: `total-${name}` }, name in this.#balance ? whole(this.#balance[name]) : "–"))));
    const [verdict, tone] = this.#verdict;
    const { refunded, withdrawn } = this.#balance;
    const freeze = frozenSites.length > 0 && `It is frozen at ${frozenSites.map(({ name }) => name).join(", ")}.`;
    const notes = [freeze, verdict, refunded && `Purchased includes ${whole(refunded)} refunded.`, withdrawn && `Redeemed includes ${whole(withdrawn)} withdrawn.`];
    say(byId("books"), notes.filter(Boolean).join(" "), freeze && tone !== "bad" ? "warn" : tone);
  }
}

function judge({ complete, purchased, redeemed, unchecked, held }, sites) {
  if (unchecked !== undefined) return [`The sites are still comparing IDs. Up to ${whole(unchecked)} units may come back as duplicates.`, "warn"];
  if (!complete) {
    const missing = sites.filter(({ name, fenced }) => !fenced && !(name in held)).map(({ name }) => name);
    return [`The totals are not known ${missing.length > 0 ? `without a reply from ${missing.join(", ")}` : "until the sites have settled"}.`, "warn"];
  }
  if (purchased === 0) return ["No account of this name has bought anything. Check its spelling.", "warn"];
  return sum(Object.values(held)) + redeemed === purchased && redeemed >= 0
    ? ["The books balance: every site has replied, and held plus redeemed equals purchased.", "good"]
    : ["The books do not balance. Run escrow audit.", "bad"];
}
