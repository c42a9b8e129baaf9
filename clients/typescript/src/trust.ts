// Whom a client trusts. docs/security.md states the rule for every language.

import { X509Certificate } from "node:crypto";
import { existsSync, readFileSync } from "node:fs";
import type https from "node:https";
import { resolve } from "node:path";
import { type PeerCertificate, checkServerIdentity, createSecureContext } from "node:tls";

const CERTIFICATE = /-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----/g;

/** The nodes.pem beside the authorities, which still vouch for a revoked node. It is read at each handshake. */
class ListedNodes {
  #text = "";
  #keys = new Set<string>();

  constructor(private readonly path: string) {}

  /** A certificate that names no node, such as a proxy's, needs no listing. */
  objection({ subjectaltname = "", raw }: PeerCertificate): Error | undefined {
    if (!subjectaltname.includes("spiffe://escrow/") || !existsSync(this.path)) return undefined;
    try {
      const text = readFileSync(this.path, "latin1");
      if (text !== this.#text) [this.#keys, this.#text] = [new Set(text.match(CERTIFICATE)?.map(keyOf)), text];
      return this.#keys.has(keyOf(raw)) ? undefined : new Error(`its key is not in ${this.path}`);
    } catch (error) {
      return new Error(`cannot read ${this.path}: ${String(error)}`);
    }
  }
}

function keyOf(certificate: string | Buffer): string {
  return new X509Certificate(certificate).publicKey.export({ type: "spki", format: "pem" }).toString();
}

export type Trust = Pick<https.AgentOptions, "secureContext" | "checkServerIdentity" | "maxCachedSessions">;

export function trustIn(ca: string | Buffer | undefined, caFile: string | undefined): Trust {
  if (caFile === undefined) return { secureContext: createSecureContext({ ca }) };
  if (ca !== undefined) throw new TypeError("give either ca or caFile");
  const listed = new ListedNodes(resolve(caFile, "..", "nodes.pem"));
  return {
    secureContext: createSecureContext({ ca: readFileSync(caFile) }),
    checkServerIdentity: (host, certificate) => checkServerIdentity(host, certificate) ?? listed.objection(certificate),
    maxCachedSessions: 0, // A session that is resumed shows no certificate.
  };
}
