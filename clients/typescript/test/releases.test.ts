// Merged calls, at the real node of each release that ESCROW_RELEASES names.

import assert from "node:assert/strict";
import { randomInt, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { type Call, Client } from "escrow-client";

const releases = JSON.parse(process.env.ESCROW_RELEASES ?? "{}") as Record<string, { url: string; token: string }>;
const table = readFileSync(join(dirname(process.env.ESCROW_SCENES ?? "../scenes.txt"), "merged-scenes.txt"), "utf8");

/** Each client is new, and has yet to learn whether its node takes batches. */
async function play(release: string, account: string | number, members: object, verdict: string): Promise<void> {
  const { url = "", token } = releases[release] ?? {};
  const escrow = new Client({ sites: { iad: [url] }, token, timeoutMs: 60_000 });
  assert.ok((await escrow.purchase(String(account), "opening", 1_000)).ok);
  for (const others of [0, 20]) {
    const calls = [members, ...Array<object>(others).fill({})].map((odd) => ({ op: "redeem", account, id: randomUUID(), units: 1, ...odd }));
    const results = await escrow.batch(calls as Call[]);
    assert.deepEqual(results.map((result) => (result.ok ? "yes" : result.code)), [verdict, ...Array<string>(others).fill("yes")]);
  }
  escrow.close();
}

for (const release of Object.keys(releases)) {
  for (const line of table.match(/^[^#\n].*/gm) ?? []) {
    const [scene, verdict = "", members = ""] = line.split("|").map((column) => column.trim());
    const odd = JSON.parse(members.replace("NaN", '"NaN"'), (_, value: unknown) => (value === "NaN" ? NaN : value)) as object;
    test(`at ${release}, the scene of ${scene}`, () => play(release, randomUUID(), odd, verdict));
  }
  test(`at ${release}, an account may be a number`, () => play(release, randomInt(2 ** 47), {}, "yes"));
}
