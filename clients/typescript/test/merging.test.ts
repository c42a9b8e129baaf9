// Calls that share requests, at a stand-in for a node that gives stamps.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "escrow-client";

interface Sent {
  id: string;
  units: number;
  retry?: boolean;
}

function refusal(code: string): object {
  return { type: `urn:escrow:problem:${code}`, code, detail: "" };
}

let mostOpen = 0;

/** It leaves the first attempt at job-3 undecided, if that comes in a batch. */
async function redeemAt(takesBatches: boolean, jobs: number, op: "redeem" | "refund" = "redeem"): Promise<string[]> {
  const requests: string[] = [];
  let open = 0;
  const server = createServer((request, response) => {
    void text(request).then(async (body) => {
      response.setHeader("Escrow-Stamp", "stamp");
      if (request.method === "GET") return response.end();
      const isBatch = request.url === "/v1/batch";
      const sent = JSON.parse(body) as Sent & { calls: Sent[] };
      requests.push(isBatch ? `batch of ${sent.calls.length}` : request.headers["escrow-retry"] ? "retry" : "single");
      if (!isBatch) return response.end(body);
      if (!takesBatches) return response.writeHead(404).end(JSON.stringify({ ...refusal("invalid"), type: "urn:escrow:problem:no_such_path" }));
      mostOpen = Math.max(mostOpen, (open += sent.calls.length));
      await sleep(200);
      open -= sent.calls.length;
      return response.end(JSON.stringify({ results: sent.calls.map(({ id, units }) => (id === "job-3" ? refusal("unavailable") : { units })) }));
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const escrow = new Client({ sites: { iad: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`] }, timeoutMs: 60_000 });
  const units = Array.from({ length: jobs }, (_, job) => job);
  const results = await Promise.all(units.map((job) => escrow[op]("acme", `job-${job}`, job)));
  assert.deepEqual(results.map((result) => result.ok && result.units), units);
  escrow.close();
  server.close();
  return requests.sort();
}

test("concurrent calls share requests, and only the undecided one is retried", async () => {
  assert.deepEqual(await redeemAt(true, 1_500), ["batch of 1000", "batch of 500", "retry"]);
});

test("refunds share requests too, but no more are open than a site would take", async () => {
  mostOpen = 0;
  assert.deepEqual(await redeemAt(true, 20, "refund"), ["batch of 20", "retry"]);
  await redeemAt(true, 6_000, "refund");
  assert.ok(mostOpen <= 4_016, `${mostOpen} were open`);
});

test("a few calls go alone", async () => {
  assert.deepEqual(await redeemAt(true, 2), ["single", "single"]);
});

test("a node of an older release gets them one by one", async () => {
  assert.deepEqual(await redeemAt(false, 10), ["batch of 10", ...Array<string>(10).fill("single")]);
});
