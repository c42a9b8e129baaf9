// One attempt at one node, over a connection that is kept for the next. It does not use fetch, which
// rewrites paths such as `..` and cannot be given an authority to trust.

import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { type Problem, type Result, problem } from "./results.js";

export interface Request {
  method: "GET" | "POST" | "PUT" | "DELETE";
  path: string;
  /** It goes in the Idempotency-Key header. */
  id?: string;
  body?: object;
  /** The only site that can decide it, if there is one. */
  site?: string;
  /** For how many seconds a node may work on one attempt; 1 by default. */
  waitS?: number;
  isCancel?: boolean;
}

/** What an attempt is allowed beyond the time that its node may take. */
const TRAVEL_MS = 500;

/** Further calls wait for a connection, so that a burst does not use up the node's. */
const MAX_CONNECTIONS = 256;

export class Node {
  readonly #url: URL;
  readonly #agent: http.Agent;

  constructor(url: string, ca: string | Buffer | undefined) {
    if (!/^https?:\/\/[^/]+\/?$/.test(url)) throw new TypeError(`a node's address is like https://10.0.0.1:8100, not '${url}'`);
    this.#url = new URL(url);
    const pool = { keepAlive: true, maxSockets: MAX_CONNECTIONS };
    this.#agent = this.#url.protocol === "https:" ? new https.Agent({ ...pool, ca }) : new http.Agent(pool);
  }

  async send({ method, path, id, body, waitS = 1 }: Request, token: string, leftMs: number): Promise<Result<object>> {
    const headers: http.OutgoingHttpHeaders = { Prefer: `wait=${waitS}`, "Content-Type": "application/json" };
    if (token) headers.Authorization = `Bearer ${token}`;
    if (id !== undefined) headers["Idempotency-Key"] = JSON.stringify(id); // Quoted, so that an ID may have quotes itself.
    const signal = AbortSignal.timeout(Math.max(1, Math.ceil(Math.min(1000 * waitS + TRAVEL_MS, leftMs))));
    try {
      const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
        http.request(this.#url, { agent: this.#agent, method, path, headers, signal }, resolve)
          .on("error", reject)
          .end(body && JSON.stringify(body));
      });
      return parse(response.statusCode, await text(response));
    } catch (error) {
      return problem("unavailable", `${this.#url.origin}: ${signal.aborted ? "timed out" : String(error)}`);
    }
  }

  close(): void {
    this.#agent.destroy();
  }
}

function parse(status: number | undefined, body: string): Result<object> {
  if (body.startsWith("{")) {
    const members = JSON.parse(body) as Problem & { type?: string };
    if (status === 200) return { ...members, ok: true };
    if (members.type?.startsWith("urn:escrow:problem:")) return { ...members, ...problem(members.code, members.detail) };
  }
  throw new Error(`status ${status}, from something other than a node`);
}
