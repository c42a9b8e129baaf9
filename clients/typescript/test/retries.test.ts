// Retries and failover, against stand-ins for nodes that answer from a script.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { Client, type Settings } from "escrow-client";

/** It gives the answers in turn, and then repeats the last. Each is `proxy`, or as in scenes.txt. */
async function scriptedNode(...answers: string[]): Promise<{ urls: string[]; ids: string[]; paths: string[]; answers: string[] }> {
  const ids: string[] = [];
  const paths: string[] = [];
  const server = createServer((request, response) => {
    if (request.method === "GET") return void response.end(); // As a node of release 1.0, it gives no stamp.
    ids.push(JSON.parse(String(request.headers["idempotency-key"] ?? '"job"')) as string);
    paths.push(String(request.url));
    const code = answers.slice(0, ids.length).at(-1) ?? "";
    if (code === "lost") return void response.destroy();
    const bodies: Record<string, object> = {
      yes: { units: 1, replayed: false },
      ended: { cancelled: true, site: "iad" },
      "ended-at-fra": { cancelled: true, site: "fra" },
      paid: { cancelled: false },
      proxy: { code: "gateway" },
      busy: { type: "urn:escrow:problem:overloaded", code: "overloaded", detail: "", steward_busy: true },
    };
    response.writeHead(["yes", "ended", "ended-at-fra", "paid"].includes(code) ? 200 : 503, { Connection: "close" });
    response.end(JSON.stringify(bodies[code] ?? { type: `urn:escrow:problem:${code}`, code, detail: "" }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  server.unref();
  return { urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], ids, paths, answers };
}

async function outcome(settings: Settings, id = "job"): Promise<string> {
  const result = await new Client(settings).redeem("acme", id, 1);
  return result.ok ? "yes" : result.code;
}

async function play(escrow: Client, call: string | undefined): Promise<string> {
  if (call === "cancel") {
    const result = await escrow.cancel("acme", "job");
    return !result.ok ? result.code : result.cancelled ? "ended" : "paid";
  }
  const result = await (call === "release" ? escrow.release("acme", "iad", "job") : escrow[call === "hold" ? "hold" : "redeem"]("acme", "job", 1));
  return result.ok ? "yes" : result.code;
}

for (const line of readFileSync(process.env.ESCROW_SCENES ?? "../scenes.txt", "utf8").match(/^[^#\n].*/gm) ?? []) {
  const [[scene] = [], home = [], away = [], outcomes = []] = line.split("|").map((column) => column.trim().split(" / "));
  test(`the scene of ${scene}`, async () => {
    const [iad, fra] = [await scriptedNode(), await scriptedNode()];
    const escrow = new Client({ sites: { iad: iad.urls, fra: fra.urls }, token: () => randomUUID(), timeoutMs: 4000, failoverAfterMs: 2000 });
    for (const [call, told] of outcomes.entries()) {
      for (const [node, script = ""] of [[iad, home[call]], [fra, away[call]]] as const) {
        node.ids.length = 0;
        node.answers.splice(0, Infinity, ...script.split(" "));
      }
      const words = told.split(" ");
      assert.equal(await play(escrow, words[0]), words.at(-1));
      assert.equal(away[call] === "-", fra.ids.length === 0);
    }
    assert.ok(!fra.paths.includes("/v1/accounts/acme/holds/iad/job/release"));
    escrow.close();
  });
}

test("an account whose steward is busy needs credit until it has a yes", async () => {
  const node = await scriptedNode("busy");
  const escrow = new Client({ sites: { iad: node.urls }, timeoutMs: 900 });
  await escrow.redeem("acme", "first", 5);
  const results = await Promise.all(Array.from({ length: 1000 }, (_, n) => escrow.redeem("acme", `job-${n}`, 5)));
  assert.ok(results.filter((result) => !result.ok && result.detail.endsWith("was not sent")).length > 500);
  node.answers.splice(0, Infinity, "yes");
  assert.ok((await escrow.redeem("acme", "smaller", 4)).ok);
  const later = await Promise.all(Array.from({ length: 1000 }, (_, n) => escrow.redeem("acme", `next-${n}`, 5)));
  assert.ok(later.every((result) => result.ok || !result.steward_busy));
  escrow.close();
});

test("a cancel names the last listed site though it replies first", async () => {
  const [iad, fra] = [await scriptedNode("unavailable", "ended"), await scriptedNode("ended-at-fra")];
  const result = await new Client({ sites: { iad: iad.urls, fra: fra.urls } }).cancel("acme", "job");
  assert.equal(result.ok && result.site, "fra");
});

test("retries keep the ID, and a proxy's error is no refusal", async () => {
  const node = await scriptedNode("unavailable", "proxy", "yes");
  assert.equal(await outcome({ sites: { iad: node.urls } }), "yes");
  assert.deepEqual(node.ids, ["job", "job", "job"]);
});

test("a bad token after an undecided attempt leaves the call undecided", async () => {
  const node = await scriptedNode("unavailable", "unauthenticated");
  assert.equal(await outcome({ sites: { iad: node.urls } }), "unavailable");
});

test("a replaced token is taken up after forbidden", async () => {
  const [node, tokens] = [await scriptedNode("forbidden", "yes"), ["old", "new"]];
  assert.equal(await outcome({ sites: { iad: node.urls }, token: () => tokens.shift() ?? "" }), "yes");
});

test("one node that refuses a good token is avoided", async () => {
  const [odd, sound] = [await scriptedNode("unauthenticated"), await scriptedNode("yes")];
  const escrow = new Client({ sites: { iad: [...odd.urls, ...sound.urls] } });
  while (odd.ids.length === 0) assert.ok((await escrow.redeem("acme", "first", 1)).ok);
  assert.ok((await escrow.redeem("acme", "fresh", 1)).ok);
  assert.deepEqual(odd.ids, ["first"]);
});

test("two nodes' refusals of a token are final", async () => {
  const nodes = await Promise.all([0, 1, 2].map(() => scriptedNode("unauthenticated")));
  assert.equal(await outcome({ sites: { iad: nodes.flatMap(({ urls }) => urls) } }), "unauthenticated");
  assert.deepEqual(nodes.map(({ ids }) => ids.length).sort(), [0, 1, 1]);
});

test("a good token stays in use while its source fails", async () => {
  const [node, tokens] = [await scriptedNode("forbidden", "yes"), ["good"]];
  const escrow = new Client({ sites: { iad: node.urls }, token: () => tokens.shift() ?? Promise.reject(new Error("out of reach")) });
  await assert.rejects(escrow.redeem("other", "job", 1), /out of reach/);
  assert.ok((await escrow.redeem("acme", "job", 1)).ok);
});

test("a token's source that hangs holds no call past its time", { timeout: 30_000 }, async () => {
  const [node, tokens] = [await scriptedNode("forbidden", "yes"), ["good"]];
  const escrow = new Client({ sites: { iad: node.urls }, token: () => tokens.shift() ?? new Promise(() => undefined), timeoutMs: 2_000 });
  assert.ok(!(await escrow.redeem("other", "job", 1)).ok);
  assert.ok((await escrow.redeem("acme", "job", 1)).ok);
});

test("an empty token does not replace the last", async () => {
  const [node, tokens] = [await scriptedNode("forbidden", "unauthenticated"), ["old"]];
  assert.equal(await outcome({ sites: { iad: node.urls }, token: () => tokens.shift() ?? "" }), "forbidden");
});

test("undecided answers steer no call to a node that gives none", async () => {
  const [healthy, dead] = [await scriptedNode("yes"), await scriptedNode("proxy", "proxy", "yes", "proxy")];
  const escrow = new Client({ sites: { iad: [...healthy.urls, ...dead.urls] } });
  while (dead.ids.length === 0) await escrow.redeem("acme", "first", 1);
  healthy.answers.unshift(...Array<string>(healthy.ids.length + 2).fill("unavailable"));
  await escrow.redeem("acme", "undecided", 1); // The healthy node is the last to fail it.
  assert.ok((await escrow.redeem("acme", "fresh", 1)).ok);
  assert.ok(!dead.ids.includes("fresh"));
});

test("a node that missed one attempt goes before one that answers none", async () => {
  const [healthy, dead] = [await scriptedNode("yes"), await scriptedNode("lost")];
  const escrow = new Client({ sites: { iad: [...healthy.urls, ...dead.urls] } });
  const redeem = (id: string, ...answers: string[]) => {
    healthy.ids.length = 0;
    healthy.answers.splice(0, Infinity, ...answers);
    return escrow.redeem("acme", id, 1);
  };
  while (dead.ids.length === 0) await redeem("first", "yes");
  await redeem("undecided", "lost", "unavailable", "yes");
  await redeem("refused", "unauthenticated"); // The healthy node is the last to fail it.
  assert.ok((await redeem("fresh", "yes")).ok);
  assert.ok(!dead.ids.includes("fresh"));
});

test("another site's refusal leaves the call undecided", async () => {
  const [home, other] = [await scriptedNode("unavailable"), await scriptedNode("cut_off")];
  assert.equal(await outcome({ sites: { iad: home.urls, fra: other.urls }, failoverAfterMs: 1000 }), "unavailable");
  assert.deepEqual(new Set(other.ids), new Set(["job"]));
});

test("the home site's refusal is final", async () => {
  const [home, other] = [await scriptedNode("cut_off"), await scriptedNode("yes")];
  assert.equal(await outcome({ sites: { iad: home.urls, fra: other.urls } }), "cut_off");
});

test("a minted ID goes only to the site that it names", async () => {
  const [home, other] = [await scriptedNode("yes"), await scriptedNode("unavailable")];
  const job = new Client({ sites: { "us_east-1": other.urls } }).newId();
  const settings = { sites: { iad: home.urls, "us_east-1": other.urls }, timeoutMs: 300, failoverAfterMs: 100 };
  assert.equal(await outcome(settings, job), "unavailable");
  assert.deepEqual(home.ids, []);
});

test("when every call fails, retries stay within the budget", async () => {
  const node = await scriptedNode("unavailable");
  const [calls, start] = [200, performance.now()];
  const escrow = new Client({ sites: { iad: node.urls }, timeoutMs: 1000 });
  await Promise.all(Array.from({ length: calls }, (_, job) => escrow.redeem("acme", `job-${job}`, 1)));
  assert.ok(node.ids.length - calls <= 100 + calls / 10 + (performance.now() - start) / 100);
});

test("retries that are decided pay for more, so a burst outlives a node that fails it", async () => {
  const [failing, sound] = [await scriptedNode("lost"), await scriptedNode("yes")];
  const escrow = new Client({ sites: { iad: [...failing.urls, ...sound.urls] }, timeoutMs: 25_000 });
  const results = await Promise.all(Array.from({ length: 1000 }, (_, job) => escrow.redeem("acme", `job-${job}`, 1)));
  escrow.close();
  assert.equal(results.filter((result) => !result.ok).length, 0);
});

test("a value that JSON would turn into null is invalid, and a missing account throws", async () => {
  const node = await scriptedNode("yes");
  const escrow = new Client({ sites: { iad: node.urls } });
  const results = await Promise.all([
    escrow.purchase("acme", "order", 10, new Date("31/01/2028")),
    escrow.hold("acme", "job", 10, Infinity),
    escrow.hold("acme", "job", 10, NaN),
  ]);
  assert.deepEqual(results.map((result) => result.ok || result.code), ["invalid", "invalid", "invalid"]);
  assert.throws(() => escrow.purchase(undefined as unknown as string, "order", 10), TypeError);
  assert.deepEqual(node.ids, []);
});

test("a divided feed starts at 0 as a number or a text, and its oldest is a cursor", async () => {
  const server = createServer((request, response) => {
    const { pathname, searchParams } = new URL(String(request.url), "http://node");
    assert.ok(!searchParams.has("account"));
    if (pathname === "/v1/status") return void response.end('{"parts": 2}');
    if (!searchParams.has("part")) return void response.writeHead(400).end('{"type": "urn:escrow:problem:invalid", "code": "invalid"}');
    if (searchParams.get("after") === "3") return void response.writeHead(410).end('{"type": "urn:escrow:problem:expired", "code": "expired", "oldest": 70}');
    response.end(JSON.stringify({ events: [], next: searchParams.get("after"), more: false, through: "" }));
  });
  await once(server.unref().listen(0, "127.0.0.1"), "listening");
  const escrow = new Client({ sites: { iad: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`] } });
  for (const after of [0, "0"]) {
    const page = await escrow.events("iad", { after, account: null as unknown as undefined }); // As JavaScript may.
    assert.equal(page.ok && page.next, "0.0");
  }
  for (const [after, oldest] of [["3.5", "70.5"], ["3.3", "70.70"]]) {
    const gone = await escrow.events("iad", { after });
    assert.equal(!gone.ok && gone.oldest, oldest);
  }
  const altered = await escrow.events("iad", { after: Number("17.40") });
  assert.equal(!altered.ok && altered.code, "invalid");
  escrow.close();
});

test("purchases that stay undecided use up no retries of redemptions", async () => {
  const attempts: string[] = [];
  const server = createServer((request, response) => {
    if (request.method === "GET") return void response.end();
    const id = String(request.headers["idempotency-key"]);
    const isServed = id.includes("job") && attempts.includes(id);
    attempts.push(id);
    response.writeHead(isServed ? 200 : 503).end(isServed ? "{}" : '{"type": "urn:escrow:problem:unavailable", "code": "unavailable"}');
  });
  await once(server.unref().listen(0, "127.0.0.1"), "listening");
  const escrow = new Client({ sites: { iad: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`] } });
  const purchases = Array.from({ length: 200 }, (_, n) => escrow.purchase("acme", `order-${n}`, 1));
  while (attempts.length < 300) await once(server, "request");
  const redemptions = await Promise.all(Array.from({ length: 50 }, (_, n) => escrow.redeem("acme", `job-${n}`, 1)));
  assert.ok(redemptions.every((result) => result.ok));
  await Promise.all(purchases);
  escrow.close();
});
