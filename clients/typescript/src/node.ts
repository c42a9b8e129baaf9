// One attempt at one node, over a connection that is kept for the next. It does not use fetch, which
// rewrites paths such as `..` and cannot be given an authority to trust.

import http from "node:http";
import type net from "node:net";
import { text } from "node:stream/consumers";
import { TLSSocket } from "node:tls";
import { type Addresses, abandon, agentFor, lookupOf } from "./connections.js";
import { Lane } from "./lane.js";
import { Merger } from "./merger.js";
import { type Problem, type Result, problem } from "./results.js";
import { until } from "./time.js";
import type { Trust } from "./trust.js";

export interface Request {
  method: "GET" | "POST" | "PUT" | "DELETE";
  path: string;
  /** It goes in the Idempotency-Key header. */
  id?: string;
  body?: object;
  /** The same as a call of a batch, if it may be merged with others. */
  inBatch?: { op: string; account: string; id?: string; units?: number };
  /** The only site that can decide it, if there is one. */
  site?: string;
  /** For how many seconds a node may work on one attempt; 1 by default. */
  waitS?: number;
  /** For how much longer the node may be silent; 500 ms by default. */
  slackMs?: number;
  /** Set if its site answers though others are cut off: a `local` call at once, and one for `pages` within a second. */
  lane?: "local" | "pages";
  /** Set if an attempt at it has been undecided. First attempts then go before it, here and at the node. */
  isRetry?: boolean;
  isCancel?: boolean;
  /** Makes the request that cancels this one's ID. */
  cancel?: () => Request;
  /** Set if this releases a hold that may have moved. */
  release?: Release;
}

export interface Release {
  /** It has the path and the ID of the request that made the hold. */
  hold: Request;
  /** Makes the same release for another site. */
  at: (site: string) => Request;
}

interface Answer {
  status: number;
  body: string;
}

/** An older stamp would cost an attempt too much of its time, and make it seem older than recent refusals. */
const FRESH_MS = 200;

/** A node that has refused a batch may be upgraded meanwhile. */
const UNMERGED_MS = 60_000;

function whenOpen(socket: net.Socket, task: () => void): void {
  if (socket instanceof TLSSocket && !socket.getPeerFinished()) socket.once("secureConnect", task);
  else if (socket.connecting) socket.once("connect", task);
  else task();
}

export class Node {
  readonly #url: URL;
  readonly #agent: http.Agent;
  /** Calls that wait for a site that is cut off must not take the connections of those that need not. */
  readonly #lanes = { local: new Lane(), pages: new Lane(), far: new Lane() };
  readonly #merger = new Merger();
  #mergesFrom = -Infinity;
  #stamp: string | undefined;
  #stampedAt = -Infinity;
  #asking: Promise<Answer> | undefined;

  constructor(
    private readonly site: string,
    private readonly url: string,
    private readonly trust: Trust,
    private readonly addresses?: Addresses,
  ) {
    if (!/^https?:\/\/[^/]+\/?$/.test(url)) throw new TypeError(`a node's address is like https://10.0.0.1:8100, not '${url}'`);
    this.#url = new URL(url);
    this.#agent = agentFor(this.#url, trust);
  }

  get host(): string {
    return this.#url.hostname.replace(/^\[|\]$/g, "");
  }

  /** The node at some of the addresses of this one's name. Its certificate must still have the name. */
  at(addresses: Addresses): Node {
    return new Node(this.site, this.url, this.trust, addresses);
  }

  /** Resolves to an error if the node gave no answer of its own. The attempt may then have counted. */
  async send(request: Request, token: string, leftMs: number): Promise<Result<object> | Error> {
    const deadline = performance.now() + leftMs;
    try {
      if (request.method !== "GET") await this.#freshenStamp(deadline);
      const merged = await this.#tryMerged(request, token, deadline);
      if (merged) return merged;
      const { status, body } = await this.#exchange(request, token, deadline);
      return parse(status, body);
    } catch (error) {
      return new Error(`${this.#url.origin}: ${String(error)}`);
    }
  }

  /** A node that gives no stamps takes no batches either. */
  #tryMerged(request: Request, token: string, deadline: number): Promise<Result<object> | undefined> | undefined {
    const [{ inBatch, isRetry, lane, site, waitS }, now] = [request, performance.now()];
    const givesNoStamps = !this.#stamp && this.#stampedAt > -Infinity;
    // A call with too little time left goes alone, or it would cut the others' short.
    if (!inBatch || givesNoStamps || now < this.#mergesFrom || deadline - now < attemptMs(request)) return undefined;
    const kind = `${this.#laneOf(request)} ${waitS} ${isRetry} ${token}`;
    return this.#merger.send(kind, isRetry ? { ...inBatch, retry: true } : inBatch, deadline, async (calls, soonest) => {
      await this.#freshenStamp(soonest); // Reads have not asked for one.
      const { status, body } = await this.#exchange({ method: "POST", path: "/v1/batch", body: { calls }, isRetry, lane, site, waitS }, token, soonest);
      if (refusesBatch(status)) {
        this.#mergesFrom = performance.now() + UNMERGED_MS;
        return undefined;
      }
      const whole = parse(status, body) as Result<{ results: Problem[] }>;
      if (whole.ok && whole.results.length !== calls.length) throw new Error("a batch's results, from something other than a node");
      return whole.ok ? whole.results.map((members) => resultOf(members, "code" in members)) : calls.map(() => whole);
    });
  }

  forgetStamp(): void {
    this.#stampedAt = -Infinity;
  }

  /** The node dates a call by its stamp, so an attempt that is given up cannot act when it arrives late. */
  async #freshenStamp(deadline: number): Promise<void> {
    const now = performance.now();
    if (now - this.#stampedAt < Math.min(FRESH_MS, (deadline - now) / 4)) return;
    this.#asking ??= this.#exchange({ method: "GET", path: "/livez", lane: "local" }, "", Infinity).finally(() => (this.#asking = undefined));
    const { status } = await until(deadline, this.#asking);
    if (status >= 500) throw new Error(`status ${status}, when asked for a stamp`);
  }

  #exchange(request: Request, token: string, deadline: number): Promise<Answer> {
    return this.#lanes[this.#laneOf(request)].use(deadline, request.isRetry ?? false, () => this.#exchangeNow(request, token, deadline));
  }

  #laneOf({ lane, site = this.site }: Request): "local" | "pages" | "far" {
    return lane && site === this.site ? lane : "far";
  }

  async #exchangeNow(attempt: Request, token: string, deadline: number): Promise<Answer> {
    const { method, path, id, body, isRetry, waitS = 1 } = attempt;
    const headers: http.OutgoingHttpHeaders = { Prefer: `wait=${waitS}`, "Content-Type": "application/json", "Escrow-Stamp": "none" };
    headers.Host = this.#url.host; // TLS takes the name from it too.
    if (token) headers.Authorization = `Bearer ${token}`;
    if (isRetry) headers["Escrow-Retry"] = "true";
    if (id !== undefined) headers["Idempotency-Key"] = JSON.stringify(id); // Quoted, so that an ID may have quotes itself.
    // The timeout counts only a connection's silence: neither the wait for one, nor a long download.
    const timeout = attemptMs(attempt);
    const lookup = this.addresses && lookupOf(this.addresses);
    const request = http.request(this.#url, { agent: this.#agent, lookup, method, path, headers, timeout });
    // It is dated only once it has its connection, since a stamp would grow old in the wait for one.
    const dateAndSend = () => {
      const withinMs = Math.floor(Math.max(0, Math.min(timeout, deadline - performance.now())));
      if (method !== "GET" && this.#stamp) request.setHeader("Escrow-Stamp", `${this.#stamp}; within=${withinMs}`);
      request.end(body && JSON.stringify(body));
    };
    const answer = new Promise<Answer>((resolve, reject) => {
      request
        .on("socket", (socket) => whenOpen(socket, dateAndSend))
        .on("response", (response) => void this.#read(response).then(resolve, reject))
        .on("timeout", () => reject(new Error("timed out")))
        .on("error", reject);
    });
    try {
      return await until(deadline, answer);
    } catch (error) {
      abandon(request);
      throw error;
    }
  }

  async #read(response: http.IncomingMessage): Promise<Answer> {
    const [status, stamp] = [response.statusCode ?? 0, response.headers["escrow-stamp"]?.toString()];
    // Release 1.0 gives no stamps. Nor does a proxy with its error, which says nothing about the node.
    if (stamp !== undefined || status === 200) [this.#stamp, this.#stampedAt] = [stamp, performance.now()];
    return { status, body: await text(response) };
  }

  /** Keeps no more connections, but lets the attempts under way finish. */
  retire(): void {
    this.#agent.maxFreeSockets = 0;
    for (const idle of Object.values(this.#agent.freeSockets).flat()) idle?.destroy();
  }

  close(): void {
    this.#agent.destroy();
  }
}

/** Such a status, from a node or a proxy, says nothing of what a call would be told alone. */
function refusesBatch(status: number): boolean {
  return status >= 400 && status < 500 && ![401, 408, 429].includes(status);
}

function attemptMs({ waitS = 1, slackMs = 500 }: Request): number {
  return 1000 * waitS + slackMs;
}

function parse(status: number, body: string): Result<object> {
  if (body.startsWith("{")) {
    const members = JSON.parse(body) as Problem & { type?: string };
    if (status === 200 || members.type?.startsWith("urn:escrow:problem:")) return resultOf(members, status !== 200);
  }
  throw new Error(`status ${status}, from something other than a node`);
}

function resultOf(members: Problem, isProblem: boolean): Result<object> {
  return isProblem ? { ...members, ...problem(members.code, members.detail) } : { ...members, ok: true };
}
