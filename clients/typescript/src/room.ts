// Keeps the refunds and balances that wait for other sites within the room that a site has for them.

import { Lane } from "./lane.js";
import type { Request } from "./node.js";

/** Each account may have so many waiting, whatever the others have. */
const RESERVED = 16;

export class Room {
  /** About as many as one account may have waiting. */
  readonly #lanes: Partial<Record<string, Lane>> = { refund: new Lane(4_000), balance: new Lane(1_000) };
  readonly #openByAccount = new Map<string, number>();

  /** Resolves to nothing if the call's time was up before it was sent. */
  use<T>({ inBatch: call, isRetry = false }: Request, deadline: number, send: () => Promise<T>): Promise<T | undefined> {
    const lane = call && this.#lanes[call.op];
    if (!lane) return send();
    const sent = this.#count(call.account, 1) <= RESERVED ? send() : lane.use(deadline, isRetry, send).catch(() => undefined);
    return sent.finally(() => this.#count(call.account, -1));
  }

  #count(account: string, change: number): number {
    const open = (this.#openByAccount.get(account) ?? 0) + change;
    if (open > 0) this.#openByAccount.set(account, open);
    else this.#openByAccount.delete(account);
    return open;
  }
}
