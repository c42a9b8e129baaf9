// One account's rights, site by site. It takes local views only: a global read crosses the wide
// area and may itself move rights.

import { sleep } from "./cluster.js";
import { History, bar, byId, html, show, siteColor, whole } from "./draw.js";

const PERIOD_MS = 500;
const LISTED_ARRIVALS = 4;

export class Account {
  /** Not stacked: sites are read at different moments, so a sum could count a transfer twice. */
  #history = new History({ stacked: false });
  #arrivals = [];
  #watching = true;

  /** For each site, its last answer and whether that is fresh. */
  #holdings = [];
  #cluster;

  constructor(cluster, name) {
    this.name = name;
    this.#cluster = cluster;
  }

  close() {
    this.#watching = false;
  }

  draw(sites) {
    sites.slice(this.#holdings.length).forEach(({ index }) => this.#follow(index));
    // A site that does not answer gets no bar, since its last figure may no longer be true.
    const held = this.#holdings.map(({ held, fresh }) => (fresh ? held : 0));
    show(byId("holdings"), sites.map(({ name, index, fenced }) =>
      html("div", { class: "bar", id: `held-${name}` },
        ...bar(name, [[held[index], siteColor(index)]], Math.max(...held),
          this.#holdings[index].fresh ? whole(held[index]) : fenced ? "fenced" : "unknown"))));
    show(byId("arrivals"), this.#arrivals.map((text) => html("li", {}, text)));
    if (this.#holdings.some(({ fresh }) => fresh)) this.#history.add(held);
    this.#history.draw(byId("held"));
  }

  async #follow(index) {
    const holding = (this.#holdings[index] = { held: undefined, fresh: false });
    for (; this.#watching; await sleep(PERIOD_MS)) {
      // A node that has yet to hear of a new site does not list it.
      const site = this.#cluster.sites[index];
      if (document.hidden || !site) continue;
      const node = site.leader ?? site.ready[0];
      const view = node && (await this.#cluster.get(node.origin, `/v1/accounts/${encodeURIComponent(this.name)}?view=local`).catch(() => null));
      holding.fresh = Boolean(view);
      if (view) {
        if (view.held > holding.held) this.#noteArrival(site, view.held - holding.held);
        holding.held = view.held;
      }
    }
  }

  /** A rise is a transfer or a purchase, less what was spent meanwhile. */
  #noteArrival(site, units) {
    const text = `${new Date().toLocaleTimeString("en-GB")}  ${site.name} gained ${whole(units)}`;
    this.#arrivals = [text, ...this.#arrivals].slice(0, LISTED_ARRIVALS);
  }
}
