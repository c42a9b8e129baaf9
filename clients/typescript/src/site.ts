// Picks a site's nodes, and retries there until a call is decided or its time is up.

import { setTimeout as sleep } from "node:timers/promises";
import { Credit } from "./credit.js";
import type { Node, Request } from "./node.js";
import type { Nodes } from "./nodes.js";
import { type Problem, type Result, problem } from "./results.js";
import { Room } from "./room.js";
import { Standings } from "./standings.js";
import type { Tokens } from "./tokens.js";

const FIRST_PAUSE_MS = 20;

/** It is also what an overloaded node asks for in Retry-After. */
const LONGEST_PAUSE_MS = 1_000;

const NO_CREDIT: Problem = { ...problem("overloaded", "the account's steward is busy, so this call was not sent"), steward_busy: true };

const RETRIES_PER_CALL = 0.1;
const RETRIES_PER_MS = 0.01;
const MOST_SAVED_RETRIES = 100;
const RETRIES_PER_USEFUL_RETRY = 1.25;
const MOST_USEFUL_RETRIES = 2;

/** A token bucket that holds retries that come to nothing to a tenth of the calls, so that a failing site can recover. */
class RetryBudget {
  #retries = MOST_SAVED_RETRIES;
  #counted = performance.now();

  noteCall(): void {
    this.#retries += RETRIES_PER_CALL;
  }

  noteDecidedAfter(retries: number): void {
    this.#retries += Math.min(retries, MOST_USEFUL_RETRIES) * RETRIES_PER_USEFUL_RETRY;
  }

  take(): boolean {
    const now = performance.now();
    this.#retries = Math.min(MOST_SAVED_RETRIES, this.#retries + (now - this.#counted) * RETRIES_PER_MS);
    this.#counted = now;
    if (this.#retries < 1) return false;
    this.#retries--;
    return true;
  }
}

function refusesToken({ code }: Problem): boolean {
  return code === "unauthenticated" || code === "forbidden";
}

/** These are said without a look at the ledger, so they rule out no earlier attempt. */
function isObjection(answer: Problem): boolean {
  return refusesToken(answer) || answer.code === "invalid" || answer.code === "too_large";
}

export class Site {
  readonly #standings = new Standings();
  /** Calls that wait for a dead site must not use up the retries of those that need none. */
  readonly #budgets = { local: new RetryBudget(), pages: new RetryBudget(), far: new RetryBudget() };
  readonly #credit = new Credit();
  readonly #room = new Room();

  constructor(private readonly nodes: Nodes, private readonly tokens: Tokens) {}

  async call(request: Request, deadline: number): Promise<Result<object>> {
    const budget = this.#budgets[request.lane ?? "far"];
    budget.noteCall();
    let last: Problem | undefined;
    let inDoubt: Problem | undefined; // The answer to an attempt that may have counted.
    let maySeekSecondOpinion = true;
    let needsCredit = false;
    let retries = 0;
    const tried = new Set<Node>();
    for (let pauseMs = FIRST_PAUSE_MS; performance.now() < deadline; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      needsCredit = this.#credit.isNeeded(request);
      if (needsCredit ? this.#credit.take() : !last || budget.take()) {
        await this.nodes.refresh(deadline, last !== undefined);
        const nodes = this.nodes.all;
        const answer = await this.#attempt(this.#standings.pick(nodes, tried), request, deadline);
        this.#credit.note(request, answer);
        if (last) retries++;
        if (answer.ok || !answer.undecided) budget.noteDecidedAfter(retries);
        if (answer.ok) return answer;
        if (answer.code === "unauthenticated" && maySeekSecondOpinion && nodes.length > 1 && performance.now() < deadline) {
          maySeekSecondOpinion = false; // That node's clock may be wrong, or its keys old.
          continue;
        }
        if (inDoubt && isObjection(answer)) {
          return problem("unavailable", `${inDoubt.detail}; its retry was refused: ${answer.detail}`);
        }
        if (!answer.undecided) return answer;
        last = answer;
        request = { ...request, isRetry: request.method !== "GET" };
        if (answer.code === "overloaded") pauseMs = LONGEST_PAUSE_MS;
        else inDoubt = answer;
      }
      await sleep(Math.max(1, Math.min(pauseMs * (1 + Math.random() / 2), deadline - performance.now())));
    }
    return inDoubt ?? last ?? (needsCredit ? NO_CREDIT : problem("unavailable", "the call's time was up"));
  }

  close(): void {
    this.nodes.all.forEach((node) => node.close());
  }

  async #attempt(picked: Node, request: Request, deadline: number, mayRenew = true): Promise<Result<object>> {
    const token = await this.tokens.current(deadline);
    if (token === undefined) return problem("unavailable", "the function for the token gave none in time");
    const sent = await this.#room.use(request, deadline, () => picked.send(request, token, deadline - performance.now()));
    if (!sent) return problem("unavailable", "the call's time was up while others of its kind were open");
    this.#standings.note(picked, sent);
    const answer = sent instanceof Error ? problem("unavailable", sent.message) : sent;
    if (!answer.ok || request.method === "PUT" || request.method === "DELETE") {
      // By their stamps, the next call would seem to have been overtaken by this one.
      for (const other of this.nodes.all) if (other !== picked) other.forgetStamp();
    }
    if (answer.ok) return answer;
    const renewed = refusesToken(answer) && mayRenew && (await this.tokens.renew(token, deadline));
    return renewed ? this.#attempt(picked, request, deadline, false) : answer;
  }
}
