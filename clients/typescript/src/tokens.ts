// Bearer tokens, and their renewal.

import { readFile } from "node:fs/promises";
import { TimedOut, until } from "./time.js";

export type TokenSource = string | (() => string | Promise<string>);

/** A token that is renewed by replacing a file, such as a mounted secret. */
export function tokenFile(path: string): TokenSource {
  return () => readFile(path, "utf8");
}

export class Tokens {
  #current: string | undefined;
  #fetching: Promise<void> | undefined;

  constructor(private readonly source: TokenSource) {}

  /** It is undefined if the first token has not come in time. */
  async current(deadline: number): Promise<string | undefined> {
    await this.renew(undefined, deadline);
    return this.#current;
  }

  /** Whether there is now another token. Calls that were refused together fetch only one, and others keep to the last meanwhile. */
  async renew(refused: string | undefined, deadline: number): Promise<boolean> {
    if (this.#current !== refused) return true;
    const fetching = (this.#fetching ??= this.#fetch());
    try {
      await until(deadline, fetching);
    } catch (error) {
      if (!(error instanceof TimedOut)) throw error;
    } finally {
      if (this.#fetching === fetching) this.#fetching = undefined; // So that the next call asks again.
    }
    return this.#current !== refused;
  }

  async #fetch(): Promise<void> {
    const token = (typeof this.source === "string" ? this.source : await this.source()).trim();
    if (!/^[!-~]*$/.test(token)) throw new TypeError("a token is one line of visible ASCII characters");
    this.#current = token || (this.#current ?? ""); // A file is empty while it is being rewritten.
  }
}
