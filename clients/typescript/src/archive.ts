// The figures for customers' pages, from an archiver. docs/archive.md describes their members.

import { setTimeout as sleep } from "node:timers/promises";
import { type Settings, path } from "./client.js";
import { Node } from "./node.js";
import { type Result, problem } from "./results.js";
import { Tokens } from "./tokens.js";
import { trustIn } from "./trust.js";

const PAUSE_MS = 200;

export interface Summary {
  /** It includes every event before `as_of`. */
  remaining: number;
  as_of: string;
  complete: boolean;
  /** How far each late site has been read. */
  behind: Record<string, string>;
  threshold: number;
  /** What is left of each purchase that expires. */
  purchases: { ref: string; left: number; expires_at: string }[];
}

export interface Usage {
  since: string;
  until: string;
  complete: boolean;
  /** A day without events has no row. A row has a `site` only if that was asked for. */
  usage: { day: string; site?: string; purchased: number; redeemed: number; refunded: number; withdrawn: number }[];
}

/** A page may be empty and still have a `next`. The last page has none. */
export interface BalancePage {
  accounts: { account: string; remaining: number }[];
  as_of: string;
  next?: string;
}

/** Reads from an archiver, which answers even while sites are down. */
export class ArchiveClient {
  readonly #archiver: Node;
  readonly #tokens: Tokens;
  readonly #timeoutMs: number;

  constructor({ url, token = "", ca, caFile, timeoutMs = 10_000 }: { url: string } & Pick<Settings, "token" | "ca" | "caFile" | "timeoutMs">) {
    if (!(timeoutMs > 0)) throw new RangeError("timeoutMs must be positive");
    this.#archiver = new Node("", url, trustIn(ca, caFile));
    this.#tokens = new Tokens(token);
    this.#timeoutMs = timeoutMs;
  }

  /** What remains in an account, and of each of its purchases that expire. */
  summary(account: string): Promise<Result<Summary>> {
    return this.#get(path(account, "summary"), {});
  }

  /** An account's units by day. The times are midnights by UTC, and by default cover the last 31 days. */
  usage(account: string, { since, until, bySite }: { since?: Date; until?: Date; bySite?: boolean } = {}): Promise<Result<Usage>> {
    return this.#get(path(account, "usage"), { since: since?.toISOString(), until: until?.toISOString(), by: bySite ? "day,site" : undefined });
  }

  /** The accounts with fewer units than `below`, in order. Pass a page's `next` as `after`. */
  balances({ below, after }: { below?: number; after?: string } = {}): Promise<Result<BalancePage>> {
    return this.#get("/v1/accounts", { below: below?.toString(), from: after });
  }

  async #get<T>(target: string, parameters: Record<string, string | undefined>): Promise<Result<T>> {
    const query = new URLSearchParams(Object.entries(parameters).filter((each): each is [string, string] => each[1] != null));
    const request = { method: "GET", path: `${target}?${query.toString()}`, slackMs: this.#timeoutMs } as const;
    const deadline = performance.now() + this.#timeoutMs;
    for (let hasRenewed = false; ; ) {
      const token = await this.#tokens.current(deadline);
      if (token === undefined) return problem("unavailable", "no token came in time");
      const answer = await this.#archiver.send(request, token, deadline - performance.now());
      if (answer instanceof Error) {
        if (performance.now() + PAUSE_MS >= deadline) return problem("unavailable", answer.message);
        await sleep(PAUSE_MS);
        continue;
      }
      const isRefused = !answer.ok && (answer.code === "unauthenticated" || answer.code === "forbidden");
      if (!isRefused || hasRenewed || !(await this.#tokens.renew(token, deadline))) return answer;
      hasRenewed = true;
    }
  }

  /** Closes its connections. */
  close(): void {
    this.#archiver.close();
  }
}
