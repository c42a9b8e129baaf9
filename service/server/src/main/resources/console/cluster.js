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
class Refusal extends Error {}

export class Node {
  /** Its answers of the last few seconds, oldest first; none while it does not answer. */
  samples = [];

  /** When the question that it has yet to answer was sent, and how long the last one took. */
  askedAt;
  tookMs = 0;

  constructor({ name, number, http }) {
    Object.assign(this, { name, number, origin: `${location.protocol}//${http}` });
  }

  get latest() {
    return this.samples.at(-1);
  }

  /** For how much longer than usual it has kept the page waiting. */
  get overdueMs() {
    return this.askedAt === undefined ? 0 : Math.max(0, performance.now() - this.askedAt - this.tookMs);
  }

  record(sample) {
    const age = (old) => sample.uptime_ms - old.uptime_ms;
    const restarted = this.latest && age(this.latest) <= 0;
    this.samples = restarted ? [] : this.samples.filter((old) => age(old) <= WAIT_SPAN_MS);
    this.samples.push(sample);
  }

  /**
   * How fast one of its running totals grows. The time for which it is overdue counts as idle: the
   * callers of a frozen node move to others, where they are counted too.
   */
  perSecond(total) {
    if (this.samples.length < 2) return 0;
    const endMs = this.latest.uptime_ms + this.overdueMs;
    const start = this.samples.findLast((old) => endMs - old.uptime_ms >= RATE_SPAN_MS) ?? this.samples[0];
    return (1000 * (total(this.latest) - total(start))) / (endMs - start.uptime_ms);
  }
}

class Site {
  constructor({ name, steward, fenced, rtt_ms }, index, nodes, cluster) {
    Object.assign(this, { name, steward, fenced, rttMs: rtt_ms, index, nodes, cluster });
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

  /** How it sees another site: up, relayed, silent or cut. Without a leader it sees nothing. */
  reach(other) {
    const status = this.leader?.latest.status;
    const reach = status?.reach[other.name];
    return reach === "up" && status.relayed.includes(other.name) ? "relayed" : reach;
  }

  lag(node) {
    return this.leader?.latest.status.lag[node.number] ?? 0;
  }

  state(node) {
    if (!node.latest) return this.cluster.isUnseen ? "unknown" : "down";
    if (node === this.leader) return "leader";
    return node.latest.status.ready && this.lag(node) < LAGGING_ENTRIES ? "follower" : "lagging";
  }

  perSecond(total) {
    return sum(this.nodes.map((node) => node.perSecond(total)));
  }

  /** How much a running total has grown at its nodes in the last ten seconds. */
  lately(total) {
    return sum(this.nodes.filter((node) => node.latest).map((node) => total(node.latest) - total(node.samples[0])));
  }
}

/** The running total of calls of every kind that had one of these results. */
export const answered = (...results) => (sample) =>
  sum(Object.values(sample.requests).flatMap((counts) => results.map((result) => counts[result] ?? 0)));

export const accepted = ({ requests }) => requests.redeem.ok + requests.capture.ok;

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
  #refusal;
  #onRefusal;

  constructor(token) {
    this.#token = token;
  }

  get nodes() {
    return this.sites.flatMap((site) => site.nodes);
  }

  /** If no node answers, the fault is more likely the browser's than that of them all. */
  get isUnseen() {
    return !this.nodes.some((node) => node.latest);
  }

  /** Resolves once every node has been asked once, and then keeps asking. */
  async open(onRefusal) {
    if (!/^[!-~]*$/.test(this.#token)) throw new Error("A token has no spaces, curly quotes or accents. Paste it again.");
    await this.#readLayout(location.origin);
    await Promise.all(this.nodes.map((node) => this.#poll(node)));
    this.#onRefusal = onRefusal;
    this.#followNodes();
    this.#followLayout();
  }

  async get(origin, path) {
    if (this.#refusal) throw this.#refusal; // Other consoles would show each further refusal as a site's trouble.
    const response = await fetch(origin + path, {
      headers: { Authorization: `Bearer ${this.#token}` },
      signal: AbortSignal.timeout(TIMEOUT_MS),
    }).catch(() => Promise.reject(new Error(`${origin} does not answer.`)));
    const body = await response.json();
    if (response.ok) return body;
    throw response.status === 401 || response.status === 403 ? new Refusal(body.detail) : new Error(body.detail);
  }

  async #readLayout(origin) {
    const { sites } = await this.get(origin, "/v1/cluster");
    const known = new Map(this.nodes.map((node) => [node.name + node.origin, node]));
    const keep = (node) => known.get(node.name + node.origin) ?? node;
    this.sites = sites.map((site, i) => new Site(site, i, site.fenced ? [] : site.nodes.map((node) => keep(new Node(node))), this));
  }

  async #followLayout() {
    for (;;) {
      await sleep(LAYOUT_PERIOD_MS);
      const origins = [location.origin, ...this.nodes.filter((node) => node.latest).map((node) => node.origin)];
      await this.#readLayout(origins[0])
        .catch(() => origins[1] && this.#readLayout(origins[1]))
        .catch(() => {}); // The last layout stays.
    }
  }

  async #followNodes() {
    for (;;) {
      await sleep(Math.max(500, (1000 * this.nodes.length) / MAX_POLLS_PER_SECOND));
      if (!document.hidden) this.nodes.filter((node) => node.askedAt === undefined).forEach((node) => this.#poll(node));
    }
  }

  /** One node may have a wrong clock or old keys, so it takes as many as still accept the token. */
  #noteRefusal(refusal) {
    const count = (test) => this.nodes.filter(test).length;
    if (count((node) => node.refuses) >= count((node) => node.latest)) this.#onRefusal((this.#refusal = refusal));
  }

  async #poll(node) {
    const askedAt = (node.askedAt = performance.now());
    try {
      node.record(await this.get(node.origin, "/v1/activity"));
      node.tookMs = performance.now() - askedAt;
      node.refuses = false;
    } catch (error) {
      node.samples = [];
      node.refuses = error instanceof Refusal;
      if (node.refuses && this.#onRefusal) this.#noteRefusal(error);
    }
    node.askedAt = undefined;
  }
}
