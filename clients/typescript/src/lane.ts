// Bounds the connections or the attempts that one kind of call has in use, and orders the calls that wait for one.

import { until } from "./time.js";

/** Further calls wait for a connection, so that a burst does not use up the node's. */
const MAX_CONNECTIONS = 256;

/** A call that has waited this long would miss the promised 500 ms. */
const MOST_FRESH_MS = 450;

interface Waiter {
  since: number;
  wake: () => void;
}

/** Waiters by the order of their arrival. Any of them leaves at a constant cost. */
class Line {
  readonly #places = new Map<Waiter, number>();
  readonly #waiters = new Map<number, Waiter>();
  #first = 0;
  #end = 0;

  add(waiter: Waiter): void {
    this.#places.set(waiter, this.#end);
    this.#waiters.set(this.#end++, waiter);
  }

  /** Returns false if it had left already. */
  remove(waiter: Waiter): boolean {
    if (!this.#waiters.delete(this.#places.get(waiter) ?? -1)) return false;
    this.#places.delete(waiter);
    while (this.#first < this.#end && !this.#waiters.has(this.#first)) this.#first++;
    while (this.#first < this.#end && !this.#waiters.has(this.#end - 1)) this.#end--;
    return true;
  }

  get oldest(): Waiter | undefined {
    return this.#waiters.get(this.#first);
  }

  get newest(): Waiter | undefined {
    return this.#waiters.get(this.#end - 1);
  }
}

/**
 * An agent's own limit would miss the connections that are still opening. First attempts go in turn, and then the newest retry.
 * Once a first attempt has waited too long, each would wait as long in turn, so the newest of those go first too.
 */
export class Lane {
  readonly #fresh = new Line();
  readonly #retries = new Line();
  #free: number;

  constructor(room = MAX_CONNECTIONS) {
    this.#free = room;
  }

  /** Runs an exchange once there is room for it. */
  async use<T>(deadline: number, isRetry: boolean, exchange: () => Promise<T>): Promise<T> {
    if (this.#free > 0) this.#free--;
    else await this.#awaitTurn(deadline, isRetry ? this.#retries : this.#fresh);
    try {
      return await exchange();
    } finally {
      this.#passOn();
    }
  }

  async #awaitTurn(deadline: number, line: Line): Promise<void> {
    let waiter!: Waiter;
    await until(deadline, new Promise<void>((wake) => line.add((waiter = { since: performance.now(), wake })))).catch((error: unknown) => {
      if (line.remove(waiter)) throw error;
    });
  }

  #passOn(): void {
    const { oldest } = this.#fresh;
    const line = oldest ? this.#fresh : this.#retries;
    const next = oldest && performance.now() - oldest.since <= MOST_FRESH_MS ? oldest : line.newest;
    if (next && line.remove(next)) next.wake();
    else this.#free++;
  }
}
