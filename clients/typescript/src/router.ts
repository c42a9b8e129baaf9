// Chooses the sites that a request goes to. docs/libraries.md states the rules for every language.

import type { Request } from "./node.js";
import { type Result, problem } from "./results.js";
import type { Site } from "./site.js";

export class Router {
  constructor(
    readonly sites: Map<string, Site>,
    private readonly home: Site,
    private readonly timeoutMs: number,
    private readonly failoverAfterMs: number,
  ) {}

  async call(request: Request): Promise<Result<object>> {
    const deadline = performance.now() + this.timeoutMs;
    if (request.site !== undefined || this.sites.size === 1) {
      return (this.sites.get(request.site ?? "") ?? this.home).call(request, deadline);
    }
    if (request.isCancel) return this.#cancelEverywhere(request, deadline);
    const order = [...this.sites.values()];
    for (let turn = 0; ; turn++) {
      const site = order[turn % order.length] ?? this.home;
      const answer = await site.call(request, Math.min(deadline, performance.now() + this.failoverAfterMs));
      if (answer.ok) return answer;
      if (!answer.undecided && turn > 0 && request.method !== "GET") {
        // A refusal covers only its own site's attempts, and an earlier site may have charged the ID.
        return problem("unavailable", `one site gave no decision, and another said ${answer.code}`);
      }
      if (!answer.undecided || performance.now() >= deadline) return answer;
    }
  }

  /** An own ID is cancelled only once every site has said so. Any site's yes ends the call. */
  async #cancelEverywhere(request: Request, deadline: number): Promise<Result<object>> {
    const left = [...this.sites.values()];
    for (let site = left.shift(); site !== undefined && performance.now() < deadline; site = left.shift()) {
      const answer = await site.call(request, Math.min(deadline, performance.now() + this.failoverAfterMs));
      if (!answer.ok && answer.undecided) left.push(site);
      else if (!("cancelled" in answer && answer.cancelled === true) || left.length === 0) return answer;
    }
    return problem("unavailable", "some site has yet to cancel this ID; send the cancel again");
  }
}
