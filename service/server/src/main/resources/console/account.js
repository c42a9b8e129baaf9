// One account's rights, site by site, from each site's local view.

import { Books } from "./books.js";
import { sleep } from "./cluster.js";
import { History, bar, byId, html, show, siteColor, whole } from "./draw.js";
import { Events } from "./events.js";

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
  #books;
  #events;

  /** Totals and events are read only if asked for, since a global read crosses the wide area and may move rights. */
  constructor(cluster, name, withTotals) {
    this.name = name;
    this.#books = new Books(cluster, name);
    this.#events = new Events(cluster, name);
    if (withTotals) [this.#books, this.#events].forEach((part) => part.follow(() => this.#watching));
    this.#cluster = cluster;
  }

  close() {
    this.#watching = false;
  }

  draw(sites) {
    sites.slice(this.#holdings.length).forEach(({ index }) => this.#follow(index));
    // The last figure of a site that does not answer may no longer be true, so it is not drawn.
    const held = this.#holdings.map(({ held, fresh }) => (fresh ? held : undefined));
    const most = Math.max(...held.map((units) => units ?? 0));
    show(byId("holdings"), sites.map((site) => this.#row(site, most)));
    byId("watched").textContent = this.name;
    this.#books.draw(sites.filter(({ index }) => this.#holdings[index].fresh && this.#holdings[index].frozen));
    this.#events.draw();
    show(byId("arrivals"), this.#arrivals.map((text) => html("li", {}, text)));
    this.#history.add(held);
    this.#history.draw(byId("held"));
  }

  #row({ name, index, fenced }, most) {
    const { held, reserved, fresh } = this.#holdings[index];
    const parts = fresh ? [[held - reserved, siteColor(index)], [reserved, `${siteColor(index)}66`]] : [];
    const figure = !fresh ? (fenced ? "fenced" : "unknown") : whole(held) + (reserved > 0 ? ` (${whole(reserved)} in holds)` : "");
    return html("div", { class: "bar", id: `held-${name}` }, ...bar(name, parts, most, figure));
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
        Object.assign(holding, { held: view.held, reserved: view.reserved, frozen: view.frozen });
      }
    }
  }

  /** A rise is a transfer or a purchase, less what was spent meanwhile. */
  #noteArrival(site, units) {
    const text = `${new Date().toLocaleTimeString("en-GB")}  ${site.name} gained ${whole(units)}`;
    this.#arrivals = [text, ...this.#arrivals].slice(0, LISTED_ARRIVALS);
  }
}
