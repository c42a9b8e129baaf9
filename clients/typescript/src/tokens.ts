// Bearer tokens, and their renewal.

import { readFile } from "node:fs/promises";

export type TokenSource = string | (() => string | Promise<string>);

/** A token that is renewed by replacing a file, such as a mounted secret. */
export function tokenFile(path: string): TokenSource {
  return () => readFile(path, "utf8");
}

export class Tokens {
  #current: Promise<string> | undefined;
  #last = "";

  constructor(private readonly source: TokenSource) {}

  current(): Promise<string> {
    return (this.#current ??= this.#fetch().catch((error: unknown) => {
      this.#current = undefined; // So that the next call asks again.
      throw error;
    }));
  }

  /** Whether there is now another token. Calls that were refused together fetch only one. */
  async renew(refused: Promise<string>): Promise<boolean> {
    if (this.#current === refused) this.#current = undefined;
    return (await this.current()) !== (await refused);
  }

  async #fetch(): Promise<string> {
    const token = (typeof this.source === "string" ? this.source : await this.source()).trim();
    if (!/^[!-~]*$/.test(token)) throw new TypeError("a token is one line of visible ASCII characters");
    this.#last = token || this.#last; // A file is empty while it is being rewritten.
    return this.#last;
  }
}
