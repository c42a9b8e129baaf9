// Times the TypeScript library. See `run`.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { Client } from "../../../clients/typescript/dist/index.js";

const [file, ...sizes] = process.argv.slice(2);
const demo = JSON.parse(readFileSync(file));
const escrow = new Client({ sites: { iad: demo.sites.iad }, token: demo.token, ca: readFileSync(demo.ca), timeoutMs: 60_000 });

for (const size of sizes) {
  const times = {};
  for (let round = 0; round < 8; round++) {
    const [account, jobs] = [randomUUID(), Array.from({ length: size }, () => randomUUID())];
    assert((await escrow.purchase(account, "opening", 1e9)).ok && (await escrow.redeem(account, "first", 1)).ok);
    for (const [op, call, name, right] of [
      ["purchase", (job) => escrow.purchase(job, "opening", 50), "units", 50],
      ["hold", (job) => escrow.hold(account, job, 10), "state", "open"],
      ["capture", (job) => escrow.capture(account, "iad", job, 7), "captured", 7],
      ["refund", (job) => escrow.refund(account, job, 2), "units", 2],
      ["balance", (job) => escrow.balance(job), "remaining", 50],
    ]) {
      const start = performance.now();
      const results = await Promise.all(jobs.map(call));
      (times[op] ??= []).push(performance.now() - start);
      results.forEach((result) => assert(result[name] === right, JSON.stringify(result)));
    }
  }
  const medians = Object.entries(times).map(([op, ms]) => ` ${op} ${ms.slice(3).sort((a, b) => a - b)[2].toFixed(1).padStart(7)}`);
  console.log("typescript", size.padStart(6), ...medians);
}
escrow.close();
