// Finds the nodes that a site's URLs stand for. A name may have several, and a paused one still accepts
// connections, so dialling by name would never get past it.

import dns from "node:dns";
import { isIP } from "node:net";
import type { Node } from "./node.js";
import { until } from "./time.js";

const LOOK_UP_EVERY_MS = 5_000;

/** A cut may take the name server with it, so a call waits no longer than this for a lookup. */
const PATIENCE_MS = 50;

/** One listed URL. */
class Name {
  #byAddress: Map<string, Node>;
  #lookUpAt: number;

  constructor(private readonly listed: Node) {
    this.#byAddress = new Map([[listed.host, listed]]);
    this.#lookUpAt = isIP(listed.host) ? Infinity : 0;
  }

  get nodes(): Node[] {
    return [...this.#byAddress.values()];
  }

  get isDue(): boolean {
    return performance.now() >= this.#lookUpAt;
  }

  /** A name with one address, or one in each family, is one node. If the lookup fails, the last addresses stay. */
  async lookUp(): Promise<void> {
    this.#lookUpAt = Infinity;
    const { host } = this.listed;
    const found = await new Promise<dns.LookupAddress[]>((resolve) => dns.lookup(host, { all: true }, (error, all) => resolve(error ? [] : all)));
    this.#lookUpAt = performance.now() + LOOK_UP_EVERY_MS;
    if (found.length === 0) return;
    const addresses = new Set(found.map(({ address }) => address));
    const dialled = addresses.size > new Set(found.map(({ family }) => family)).size ? [...addresses] : [host];
    const last = this.#byAddress;
    this.#byAddress = new Map(dialled.map((address) => [address, last.get(address) ?? this.listed.at(address)]));
    for (const [address, node] of last) if (!this.#byAddress.has(address)) node.retire();
  }
}

export class Nodes {
  readonly #names: Name[];

  constructor(listed: Node[]) {
    this.#names = listed.map((node) => new Name(node));
  }

  get all(): Node[] {
    return this.#names.flatMap((name) => name.nodes);
  }

  async refresh(deadline: number): Promise<void> {
    const lookups = this.#names.filter((name) => name.isDue).map((name) => name.lookUp());
    if (lookups.length === 0) return;
    const now = performance.now();
    await until(now + Math.min(PATIENCE_MS, (deadline - now) / 4), Promise.all(lookups)).catch(() => undefined);
  }
}
