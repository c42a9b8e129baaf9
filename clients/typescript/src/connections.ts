// Opens and abandons the connections to one node.

import type { LookupAddress } from "node:dns";
import http from "node:http";
import https from "node:https";
import net from "node:net";
import type { Duplex } from "node:stream";
import type { Trust } from "./trust.js";

/** One node's, of which it has at most one in each family. */
export type Addresses = [LookupAddress, ...LookupAddress[]];

/** Only a TCP socket can be reset, and a TLS socket does not tell which one it uses. */
const beneath = new WeakMap<Duplex, net.Socket>();

class TlsAgent extends https.Agent {
  /** Until a socket has connected, Node.js may replace its handle to try another address. TLS over it would then crash. */
  override createConnection(options: https.RequestOptions, done?: (error: Error | null, socket: Duplex) => void): undefined {
    const socket = net.connect({ host: options.host ?? undefined, port: Number(options.port), lookup: options.lookup, noDelay: true, timeout: options.timeout });
    const fail = (error: Error) => done?.(error, socket.destroy());
    socket.on("error", fail).on("timeout", () => fail(new Error("timed out")));
    socket.once("connect", () => {
      try {
        const overSocket = { ...options, socket: socket.setTimeout(0).removeAllListeners("timeout") };
        const secured = super.createConnection(overSocket) as Duplex;
        beneath.set(secured, socket.off("error", fail));
        done?.(null, secured);
      } catch (error) {
        fail(error as Error);
      }
    });
  }
}

/** After a plain close the kernel goes on sending an attempt that was given up, which could then act. */
export function abandon(request: http.ClientRequest): void {
  const socket = request.socket && (beneath.get(request.socket) ?? request.socket);
  if (socket && !socket.connecting && !socket.destroyed) socket.resetAndDestroy();
  request.destroy();
}

/** Answers in the name server's place, which may be out of reach when a connection is needed. */
export function lookupOf(addresses: Addresses): net.LookupFunction {
  const [{ address, family }] = addresses;
  return (_name, { all }, found) => setImmediate(() => (all ? found(null, addresses) : found(null, address, family)));
}

export function agentFor(url: URL, trust: Trust): http.Agent {
  if (url.protocol !== "https:") return new http.Agent({ keepAlive: true });
  return new TlsAgent({ keepAlive: true, ...trust });
}
