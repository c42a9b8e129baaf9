// What the browser knows of the cluster. It asks each node itself, so it sees both sides of a cut
// and outlives the node that served the page.

import { sum } from "./draw.js";

const TIMEOUT_MS = 2_500;
const RATE_SPAN_MS = 2_000;
const WAIT_SPAN_MS = 10_000;
const LAYOUT_PERIOD_MS = 10_000;
const LAGGING_ENTRIES = 200;
const MAX_POLLS_PER_SECOND = 100;

export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

/** A node's own answer that the token will not do. */
export class Refusal extends Error {}

class Node {
  /** Its answers of the last few seconds, oldest first; none while it does not answer. */
  samples = [];

  constructor({ name, number, http }) {
    Object.assign(this, { name, number, origin: `${location.protocol}//${http}` });
  }

  get latest() {
    return this.samples.at(-1);
  }

  record(sample) {
    const age = (old) => sample.uptime_ms - old.uptime_ms;
    const restarted = this.latest && age(this.latest) <= 0;
    this.samples = restarted ? [] : this.samples.filter((old) => age(old) <= WAIT_SPAN_MS);
    this.samples.push(sample);
  }

  /** How fast one of its running totals grows. */
  perSecond(total) {
    const now = this.latest;
    const then = this.samples.findLast((old) => now.uptime_ms - old.uptime_ms >= RATE_SPAN_MS) ?? this.samples[0];
    return then === now ? 0 : (1000 * (total(now) - total(then))) / (now.uptime_ms - then.uptime_ms);
  }
}

class Site {
  constructor({ name, steward, fenced, rtt_ms }, index, nodes) {
    Object.assign(this, { name, steward, fenced, rttMs: rtt_ms, index, nodes });
  }

  get ready() {
    return this.nodes.filter((node) => node.latest?.status.ready);
  }

  /** A deposed leader may not know it yet, so the highest term wins. */
  get leader() {
    return this.nodes
      .filter((node) => node.latest?.status.leads)
      .sort((a, b) => b.latest.status.term - a.latest.status.term)[0];
  }

  /** How it sees another site: up, silent or cut. Without a leader it sees nothing. */
  reach(other) {
    return this.leader?.latest.status.reach[other.name];
  }

  lag(node) {
    return this.leader?.latest.status.lag[node.number] ?? 0;
  }

  state(node) {
    if (!node.latest) return "down";
    if (node === this.leader) return "leader";
    return node.latest.status.ready && this.lag(node) < LAGGING_ENTRIES ? "follower" : "lagging";
  }

  perSecond(total) {
    return sum(this.nodes.map((node) => node.perSecond(total)));
  }
}

export const accepted = (sample) => sample.redemptions.ok;

/** The nodes' recent waits together, as buckets of {up_to_ms, count}. The last has no bound. */
export function waits(nodes) {
  const heard = nodes.filter((node) => node.latest);
  return (heard[0]?.latest.waits ?? []).map(({ up_to_ms }, i) => ({
    up_to_ms,
    count: sum(heard.map((node) => node.latest.waits[i].count - node.samples[0].waits[i].count)),
  }));
}

/** Buckets give only a bound, and the text says so. */
export function quantile(buckets, share) {
  let left = share * sum(buckets.map(({ count }) => count));
  if (left === 0) return "–";
  const { up_to_ms } = buckets.find(({ count }) => (left -= count) <= 0);
  return up_to_ms ? `≤ ${up_to_ms} ms` : `> ${buckets.at(-2).up_to_ms} ms`;
}

export class Cluster {
  sites = [];
  #token;

  constructor(token) {
    this.#token = token;
  }

  get nodes() {
    return this.sites.flatMap((site) => site.nodes);
  }

  /** Resolves once every node has been asked once, and then keeps asking. */
  async open(onRefusal) {
    await this.#readLayout(location.origin);
    await Promise.all(this.nodes.map((node) => this.#poll(node)));
    this.#followNodes();
    this.#followLayout().catch(onRefusal);
  }

  async get(origin, path) {
    const response = await fetch(origin + path, {
      headers: { Authorization: `Bearer ${this.#token}` },
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    const body = await response.json();
    if (response.ok) return body;
    throw response.status === 401 || response.status === 403 ? new Refusal(body.detail) : new Error(body.detail);
  }

  async #readLayout(origin) {
    const { sites } = await this.get(origin, "/v1/cluster");
    const known = new Map(this.nodes.map((node) => [node.name + node.origin, node]));
    const keep = (node) => known.get(node.name + node.origin) ?? node;
    this.sites = sites.map((site, i) => new Site(site, i, site.fenced ? [] : site.nodes.map((node) => keep(new Node(node)))));
  }

  async #followLayout() {
    for (;;) {
      await sleep(LAYOUT_PERIOD_MS);
      const origins = [location.origin, ...this.nodes.filter((node) => node.latest).map((node) => node.origin)];
      await this.#readLayout(origins[0])
        .catch((error) => (origins[1] ? this.#readLayout(origins[1]) : Promise.reject(error)))
        .catch((error) => {
          if (error instanceof Refusal) throw error;
        });
    }
  }

  async #followNodes() {
    for (;;) {
      await sleep(Math.max(500, (1000 * this.nodes.length) / MAX_POLLS_PER_SECOND));
      if (!document.hidden) this.nodes.filter((node) => !node.asked).forEach((node) => this.#poll(node));
    }
  }

  async #poll(node) {
    node.asked = true;
    try {
      node.record(await this.get(node.origin, "/v1/activity"));
    } catch {
      node.samples = [];
    }
    node.asked = false;
  }
}
