// Remembers how a site's nodes have fared, and picks the next to try.

import type { Node } from "./node.js";
import type { Result } from "./results.js";

const AVOID_MS = 10_000;

interface Standing {
  avoidedUntil: number;
  silentUntil: number;
  /** The attempts that it has left unanswered since its last answer. */
  misses: number;
}

export class Standings {
  readonly #byNode = new WeakMap<Node, Standing>();

  note(node: Node, answer: Result<object> | Error): void {
    const [standing, until] = [this.#of(node), performance.now() + AVOID_MS];
    if (answer instanceof Error) {
      standing.misses++;
      standing.silentUntil = standing.avoidedUntil = until;
    } else {
      standing.misses = 0;
      if (!answer.ok && (answer.undecided || answer.code === "unauthenticated")) standing.avoidedUntil = until;
    }
  }

  /**
   * Of the nodes that a call has yet to try, any that has not failed lately, or else the one that failed
   * longest ago. Silent ones come last, since a healthy node too says `unavailable` to some calls. Among
   * those, the fewest misses win, since a healthy node too misses an attempt that a deadline cuts short.
   */
  pick(nodes: Node[], tried: Set<Node>): Node {
    if (nodes.every((node) => tried.has(node))) tried.clear();
    const now = performance.now();
    const { node } = nodes
      .filter((node) => !tried.has(node))
      .map((node) => {
        const { avoidedUntil, silentUntil, misses } = this.#of(node);
        return { node, silence: silentUntil > now ? 1 + misses : 0, failed: Math.max(avoidedUntil, now) + Math.random() };
      })
      .reduce((best, next) => ((next.silence - best.silence || next.failed - best.failed) < 0 ? next : best));
    tried.add(node);
    return node;
  }

  #of(node: Node): Standing {
    const standing = this.#byNode.get(node) ?? { avoidedUntil: 0, silentUntil: 0, misses: 0 };
    this.#byNode.set(node, standing);
    return standing;
  }
}
