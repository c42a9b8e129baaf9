// One attempt at one node, over a connection that is kept for the next. It does not use fetch, which
// rewrites paths such as `..` and cannot be given an authority to trust.

import http from "node:http";
import https from "node:https";
import net from "node:net";
import type { Duplex } from "node:stream";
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
  /** For how much longer the node may be silent; 500 ms by default. */
  slackMs?: number;
  isCancel?: boolean;
}

/** Further calls wait for a connection, so that a burst does not use up the node's. */
const MAX_CONNECTIONS = 256;

const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** Only a TCP socket can be reset, and a TLS socket does not tell which one it uses. */
const beneath = new WeakMap<Duplex, net.Socket>();

class TlsAgent extends https.Agent {
  override createConnection(options: https.RequestOptions): Duplex | null | undefined {
    const socket = net.connect({ host: options.host ?? undefined, port: Number(options.port), noDelay: true });
    const overSocket = { ...options, socket };
    const secured = super.createConnection(overSocket);
    if (secured) beneath.set(secured, socket);
    return secured;
  }
}

/** After a plain close the kernel goes on sending an attempt that was given up, which could then act. */
function abandon(request: http.ClientRequest): void {
  const socket = request.socket && (beneath.get(request.socket) ?? request.socket);
  if (socket && !socket.connecting && !socket.destroyed) socket.resetAndDestroy();
  request.destroy();
}

export class Node {
  readonly #url: URL;
  readonly #agent: http.Agent;

  constructor(url: string, ca: string | Buffer | undefined) {
    if (!/^https?:\/\/[^/]+\/?$/.test(url)) throw new TypeError(`a node's address is like https://10.0.0.1:8100, not '${url}'`);
    this.#url = new URL(url);
    const pool = { keepAlive: true, maxSockets: MAX_CONNECTIONS };
    this.#agent = this.#url.protocol === "https:" ? new TlsAgent({ ...pool, ca }) : new http.Agent(pool);
  }

  /** Resolves to an error if the node gave no answer of its own. The attempt may then have counted. */
  async send({ method, path, id, body, waitS = 1, slackMs = 500 }: Request, token: string, leftMs: number): Promise<Result<object> | Error> {
    const headers: http.OutgoingHttpHeaders = { Prefer: `wait=${waitS}`, "Content-Type": "application/json" };
    if (token) headers.Authorization = `Bearer ${token}`;
    if (id !== undefined) headers["Idempotency-Key"] = JSON.stringify(id); // Quoted, so that an ID may have quotes itself.
    let deadline: NodeJS.Timeout | undefined;
    try {
      return await new Promise<Result<object>>((resolve, reject) => {
        // The timeout counts only a connection's silence: neither the wait for one, nor a long download.
        const request = http.request(this.#url, { agent: this.#agent, method, path, headers, timeout: 1000 * waitS + slackMs });
        const giveUp = () => {
          reject(new Error("timed out"));
          abandon(request);
        };
        deadline = setTimeout(giveUp, Math.min(Math.max(1, leftMs), LONGEST_TIMER_MS));
        request
          .on("response", (response) => void text(response).then((answer) => parse(response.statusCode, answer)).then(resolve, reject))
          .on("timeout", giveUp)
          .on("error", reject)
          .end(body && JSON.stringify(body));
      });
    } catch (error) {
      return new Error(`${this.#url.origin}: ${String(error)}`);
    } finally {
      clearTimeout(deadline);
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
