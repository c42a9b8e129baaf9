// The calls, against the running demo whose demo.json is named by ESCROW_DEMO.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ArchiveClient, Client, type Settings } from "escrow-client";

const PATIENCE_MS = 60_000;
const demo = JSON.parse(readFileSync(process.env.ESCROW_DEMO ?? "", "utf8")) as {
  token: string;
  ca?: string;
  sites: Record<string, string[]>;
  control: string;
  archive: string;
};
const escrow = client(["fra"]);

function client(names: string[], settings: Partial<Settings> = {}): Client {
  const sites = Object.fromEntries(names.map((name) => [name, demo.sites[name] ?? []]));
  const ca = demo.ca ? readFileSync(demo.ca) : undefined;
  return new Client({ sites, token: demo.token, ca, timeoutMs: PATIENCE_MS, ...settings });
}

async function check(call: Promise<object>, members: object): Promise<void> {
  const result = await call;
  assert.deepEqual(result, { ...result, ...members });
}

async function newAccount(): Promise<string> {
  const account = `auth0|${randomUUID()}`;
  await check(escrow.purchase(account, "opening", 900), { ok: true, units: 900 });
  return account;
}

async function order(members: object): Promise<void> {
  const headers = { Authorization: `Bearer ${demo.token}` };
  assert.ok((await fetch(demo.control, { method: "POST", headers, body: JSON.stringify(members) })).ok);
}

async function waitUntil(condition: () => Promise<boolean>): Promise<void> {
  for (const deadline = performance.now() + PATIENCE_MS; !(await condition()); await sleep(50)) {
    assert.ok(performance.now() < deadline, "gave up waiting");
  }
}

function waitForAvailable(account: string, units: number): Promise<void> {
  return waitUntil(() => escrow.balance(account).then((found) => found.ok && found.complete && found.available === units));
}

test("a minted ID is decided by its site and charged once", async () => {
  const [account, job] = [await newAccount(), escrow.newId()];
  await check(client(["iad"]).redeem(account, job, 3), { ok: true, site: "fra" });
  await check(escrow.redeem(account, job, 3), { ok: true, replayed: true });
  await check(escrow.redeem(account, job, 4), { ok: false, code: "id_reused" });
  await waitForAvailable(account, 897);
});

test("a refusal is decided, and leaves no charge", async () => {
  const account = await newAccount();
  await check(escrow.redeem(account, "large", 901), { ok: false, code: "insufficient", undecided: false });
  await check(escrow.lookup(account, "large"), { code: "not_found" });
});

test("a hold with any punctuation in its ID is extended, captured and looked up", async () => {
  const account = await newAccount();
  for (const job of ['"a/b?c#d%2F\\"', "."]) {
    await check(escrow.hold(account, job, 50), { site: "fra", state: "open" });
    await check(escrow.localBalance(account), { reserved: 50 });
    await check(escrow.extend(account, "fra", job, 7200), { state: "open" });
    await check(escrow.capture(account, "fra", job, 30), { captured: 30 });
    await check(escrow.release(account, "fra", job), { code: "closed", state: "captured" });
    await check(escrow.getHold(account, "fra", job), { ok: true, state: "captured" });
    await check(escrow.lookup(account, job), { units: 30 });
  }
});

test("a cancel rules out a new ID and reverses no yes", async () => {
  const account = await newAccount();
  await check(escrow.cancel(account, "a/b"), { cancelled: true });
  await check(escrow.redeem(account, "a/b", 5), { code: "cancelled" });
  await check(escrow.redeem(account, "job", 5), { ok: true });
  await check(escrow.cancel(account, "job"), { cancelled: false, units: 5 });
  const both = client(["iad", "fra"]);
  await check(both.cancel(account, "job"), { cancelled: false, site: "fra" });
  await check(both.cancel(account, "next"), { cancelled: true });
  both.close();
  await check(escrow.redeem(account, "next", 5), { code: "cancelled" });
});

test("a frozen account is refunded and withdrawn from", async () => {
  const account = await newAccount();
  await check(escrow.purchase(account, "top-up", 7), { ok: true });
  await check(escrow.redeem(account, "a/b", 5), { ok: true });
  await check(escrow.freeze(account), { complete: true });
  await check(escrow.redeem(account, "next", 1), { code: "frozen" });
  await check(escrow.refund(account, "a/b", 2), { units: 2 });
  await check(escrow.withdraw(account, "a/b", 3), { ok: true });
  await check(escrow.lookupWithdrawal(account, "a/b"), { units: 3 });
  await check(escrow.lookupPurchase(account, "top-up"), { units: 7 });
  await check(escrow.balance(account), { refunded: 2, withdrawn: 3 });
  await check(escrow.unfreeze(account), { complete: true });
  await check(escrow.localBalance(account), { frozen: false });
});

test("a redemption is in its site's feed, and its account is listed", async () => {
  const account = await newAccount();
  await check(escrow.redeem(account, "job", 3), { site: "fra" });
  const [page, listed] = [await escrow.events("fra", { account }), await escrow.accounts("fra")];
  assert.ok(page.ok && listed.ok);
  assert.deepEqual(page.events.filter(({ type }) => type === "redemption").map(({ id, units }) => [id, units]), [["job", 3]]);
  await check(escrow.events("fra", { account, after: page.next }), { events: [] });
  assert.ok(listed.accounts.includes(account));
  await check(escrow.events("iad"), { code: "invalid" });
});

test("bad input is invalid", async () => {
  for (const [account, job, units] of [["a/b", "j", 1], ["", "j", 1], ["a", "j\r\nX: y", 1], ["a", "é", 1], ["a", "j", 1.5]] as const) {
    await check(escrow.redeem(account, job, units), { code: "invalid" });
  }
});

test("calls that are refused together renew their token once", async () => {
  const account = await newAccount();
  let fetched = 0;
  const renewing = client(["fra"], { token: () => (fetched++ === 0 ? "lapsed" : `${demo.token}\n`) });
  await Promise.all([1, 2, 3, 4].map((units) => check(renewing.redeem(account, `job-${units}`, units), { ok: true, units })));
  assert.equal(fetched, 2);
  await check(client(["fra"], { token: "lapsed" }).redeem(account, "job", 1), { code: "unauthenticated" });
});

test("when the home site is frozen, an own ID fails over and costs once", async () => {
  const account = await newAccount();
  await order({ do: "pause", site: "sin", node: "all" });
  try {
    const both = client(["sin", "fra"]);
    await waitUntil(async () => (await both.redeem(account, "job", 5)).ok);
    await check(escrow.redeem(account, "job", 5), { site: "fra", replayed: true });
  } finally {
    await order({ do: "mend" });
  }
  await waitForAvailable(account, 895);
});

test("each call of a batch is decided by itself", async () => {
  const account = await newAccount();
  const redemptions = Array.from({ length: 200 }, (_, job) => ({ op: "redeem", account, id: `job-${job}`, units: job === 7 ? 901 : 1 }) as const);
  const holds = Array.from({ length: 100 }, (_, job) => ({ op: "hold", account, id: `hold-${job}`, units: 2 }) as const);
  const results = await escrow.batch([...redemptions, ...holds, { op: "redeem", account, id: "none", units: 0 }]);
  assert.deepEqual(results.flatMap((result, place) => (result.ok ? [] : `${place} ${result.code}`)), ["7 insufficient", "300 invalid"]);

  const ends = await escrow.batch(holds.map(({ id }, job) => ({ account, id, site: "fra", ...(job % 2 ? { op: "release" } : { op: "capture", units: 1 }) })));
  assert.deepEqual(ends.map((end) => "state" in end && end.state), holds.map((_, job) => (job % 2 ? "released" : "captured")));
  await waitUntil(async () => ((balance) => "available" in balance && balance.available === 900 - 199 - 50)(await escrow.balance(account)));
});

test("a batch takes refunds and balances", async () => {
  const [account, other] = [await newAccount(), await newAccount()];
  const jobs = Array.from({ length: 20 }, (_, job) => ({ account, id: `job-${job}` }));
  await escrow.batch(jobs.slice(1).map((job) => ({ op: "redeem", units: 5, ...job })));
  const refunds = await escrow.batch(jobs.map((job) => ({ op: "refund", totalUnits: 2, ...job })));
  assert.deepEqual(refunds.map((refund) => (refund.ok ? refund.units : refund.code)), ["not_found", ...Array<number>(19).fill(2)]);
  await waitUntil(async () => ((balance) => "available" in balance && balance.available === 900 - 19 * 3)(await escrow.balance(account)));

  const balances = await escrow.batch(jobs.map((_, job) => ({ op: "balance", account: job % 2 ? other : account })));
  assert.deepEqual(balances.map((balance) => balance.ok && balance.remaining), jobs.map((_, job) => (job % 2 ? 900 : 900 - 19 * 3)));
});

test("the archiver's pages show an account's events", async () => {
  const account = await newAccount();
  await check(escrow.purchase(account, "order", 100, new Date("2999-01-01T00:00:00Z")), { ok: true });
  await check(escrow.redeem(account, "job", 7), { ok: true });
  const tokens = ["stale", demo.token];
  const archive = new ArchiveClient({ url: demo.archive, token: () => tokens.shift() ?? "", timeoutMs: PATIENCE_MS });
  await waitUntil(() => archive.summary(account).then((found) => found.ok && found.remaining === 993));
  const [summary, usage] = await Promise.all([archive.summary(account), archive.usage(account, { bySite: true })]);
  assert.ok(summary.ok && usage.ok);
  assert.deepEqual(summary.purchases.map((lot) => lot.expires_at), ["2999-01-01T00:00:00.000Z"]);
  assert.deepEqual(usage.usage.filter((row) => row.redeemed > 0).map((row) => [row.site, row.redeemed]), [["fra", 7]]);
  for (const below of [993, 994]) {
    const page = await archive.balances({ below, after: account.slice(0, -1) });
    assert.equal(page.ok && page.accounts.some((each) => each.account === account), below === 994);
  }
  await check(archive.usage(account, { since: new Date("2027-01-01T01:00:00Z") }), { code: "invalid" });
  archive.close();
});
