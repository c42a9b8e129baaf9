// Admits the spending of accounts whose steward is busy. docs/libraries.md states the rule for every language.

import type { Request } from "./node.js";
import type { Result } from "./results.js";

const SPENDING = ["redeem", "withdraw", "hold"];
const SILENT_ON_RIGHTS = ["refund", "balance"];
const PER_VERDICT = 1.25;
const PER_MS = 0.1;
const MOST_SAVED = 256;
const REMEMBERED_MS = 5_000;

/** Only a node's answers give credits, so such calls go as fast as the site decides them. */
export class Credit {
  #credits = MOST_SAVED;
  #counted = performance.now();

  /** By account, the oldest first: the least units that were turned away, and when the last call was. */
  readonly #lacked = new Map<string, { units: number; at: number }>();

  isNeeded({ inBatch: call }: Request): boolean {
    if (this.#lacked.size === 0 || !call || !SPENDING.includes(call.op)) return false;
    this.#age();
    return (call.units ?? 0) >= (this.#lacked.get(call.account)?.units ?? Infinity);
  }

  take(): boolean {
    if (this.#credits < 1) return false;
    this.#credits--;
    return true;
  }

  note({ inBatch: call }: Request, answer: Result<object>): void {
    if (!call || SILENT_ON_RIGHTS.includes(call.op)) return;
    const lacked = this.#lacked.get(call.account);
    if (answer.ok) {
      if (this.#lacked.delete(call.account)) this.#credits += PER_VERDICT;
    } else if (answer.steward_busy) {
      this.#lacked.delete(call.account);
      this.#lacked.set(call.account, { units: Math.min(call.units ?? 0, lacked?.units ?? Infinity), at: performance.now() });
    } else if (answer.code === "cut_off") {
      this.#lacked.clear();
    } else if (answer.code === "insufficient" || (lacked && answer.code !== "overloaded")) {
      this.#credits += answer.undecided ? 1 : PER_VERDICT;
    }
  }

  #age(): void {
    const now = performance.now();
    this.#credits = Math.min(MOST_SAVED, this.#credits + (now - this.#counted) * PER_MS);
    this.#counted = now;
    for (const [account, { at }] of this.#lacked) {
      if (now - at < REMEMBERED_MS) return;
      this.#lacked.delete(account);
    }
  }
}
