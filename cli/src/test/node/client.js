// Uses the service with nothing of ours but escrow.proto.
//
//   node client.js PROTO HOST:PORT TOKEN SITE ACCOUNT
import assert from "node:assert/strict";
import { on } from "node:events";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import grpc from "@grpc/grpc-js";
import loader from "@grpc/proto-loader";

const [proto, address, token, site, account] = process.argv.slice(2);
const definition = loader.loadSync(proto, { longs: Number, defaults: true });
const { Escrow } = grpc.loadPackageDefinition(definition).escrow.v1;
const escrow = new Escrow(address, grpc.credentials.createInsecure(), { "grpc.enable_http_proxy": 0 });
const metadata = new grpc.Metadata();
metadata.set("authorization", `Bearer ${token}`);

async function call(method, request) {
  for (;;) {
    try {
      return await promisify(escrow[method]).call(escrow, request, metadata);
    } catch (error) {
      if (error.code !== grpc.status.UNAVAILABLE) throw error;
      await setTimeout(50);
    }
  }
}

const refusal = (status, code) => (error) =>
  error.code === status && error.metadata.get("escrow-code")[0] === code;

assert.equal((await call("purchase", { account, id: "order-1", units: 1000 })).units, 1000);
const job = { account, id: "job-1", units: 3 };
assert.equal((await call("redeem", job)).site, site);
assert.deepEqual(await call("redeem", job), { units: 3, site, replayed: true });
assert.equal((await call("lookup", job)).units, 3);
assert.equal((await call("getLocalBalance", { account })).site, site);
assert.equal((await call("status", {})).site, site);
await assert.rejects(
  call("redeem", { account, id: "job-2", units: 998 }),
  refusal(grpc.status.FAILED_PRECONDITION, "insufficient"),
);
await assert.rejects(
  call("redeem", { account, id: "job-2", units: -1 }),
  refusal(grpc.status.INVALID_ARGUMENT, "invalid"),
);

// A hundred redemptions in one batch, and a reuse of job-1 under tag 0.
const calls = Array.from({ length: 101 }, (_, tag) =>
  tag === 0 ? { tag, account, id: "job-1", units: 4 } : { tag, account, id: `batch-${tag}`, units: 2 },
);
const stream = escrow.exchange(metadata);
stream.write({ calls });
const outcomes = new Map();
for await (const [batch] of on(stream, "data")) {
  batch.yesTags.forEach((tag, i) => outcomes.set(tag, batch.yesUnits[i]));
  for (const { tag, receipt, problem } of batch.replies) {
    if (problem?.code === "unavailable") stream.write({ calls: [calls[tag]] });
    else outcomes.set(tag, receipt?.units ?? problem.code);
  }
  if (outcomes.size === calls.length) break;
}
calls.forEach(({ tag }) => assert.equal(outcomes.get(tag), tag === 0 ? "id_reused" : 2));

const balance = await call("getBalance", { account });
assert.deepEqual([balance.purchased, balance.redeemed, balance.remaining], [1000, 203, 797]);
stream.end();
escrow.close();
console.log("ok");
