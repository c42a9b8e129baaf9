// Connections that are given up, slow or all in use, against stand-ins for nodes.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import dns from "node:dns";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import net from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";
import { Client } from "escrow-client";

async function sitesAt(server: net.Server, scheme = "http"): Promise<Record<string, string[]>> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  server.unref();
  return { iad: [`${scheme}://127.0.0.1:${(server.address() as net.AddressInfo).port}`] };
}

function named(context: TestContext, addresses: string[], { iad = [] }: Record<string, string[]>): Record<string, string[]> {
  context.mock.method(dns, "lookup", (_name: string, _options: object, found: (error: Error | null, all: dns.LookupAddress[]) => void) => {
    setImmediate(found, addresses.length > 0 ? null : new Error("the name server is down"), addresses.map((address) => ({ address, family: net.isIP(address) })));
  });
  return { iad: iad.map((url) => url.replace("127.0.0.1", "iad.test")) };
}

function certificateFor(name: string): Buffer {
  const words = `req -x509 -newkey ed25519 -nodes -keyout - -subj /CN=node -addext subjectAltName=${name}`;
  return execFileSync("openssl", words.split(" "), { stdio: "pipe" });
}

const agree: http.RequestListener = (_, response) => response.end("{}");

for (const scheme of ["http", "https"]) {
  test(`an attempt over ${scheme} that is given up is reset, so that it is not resent`, async () => {
    const pem = certificateFor("IP:127.0.0.1");
    const server = scheme === "https" ? tls.createServer({ key: pem, cert: pem }) : net.createServer();
    const end = new Promise((resolve) => {
      server.on(scheme === "https" ? "secureConnection" : "connection", (socket: net.Socket) => {
        socket.once("data", () => socket.write("HTTP/1.1 200 OK\r\nEscrow-Stamp: issued\r\nContent-Length: 0\r\n\r\n"));
        socket.on("end", () => resolve("closed")).on("error", ({ code }: NodeJS.ErrnoException) => resolve(code));
      });
    });
    await new Client({ sites: await sitesAt(server, scheme), ca: pem, timeoutMs: 2_000 }).unfreeze("acme");
    assert.equal(await end, "ECONNRESET");
  });
}

test("a write carries a stamp of its node and its own time limit", async () => {
  const stamps: string[] = [];
  const server = http.createServer((request, response) => {
    if (request.method !== "GET") stamps.push(String(request.headers["escrow-stamp"]));
    response.setHeader("Escrow-Stamp", "issued").end("{}");
  });
  const escrow = new Client({ sites: await sitesAt(server) });
  assert.ok((await escrow.unfreeze("acme")).ok);
  escrow.close();
  assert.match(stamps[0] ?? "", /^issued; within=\d{1,4}$/);
});

// With one address in each family, it is Node.js that moves on to the second.
for (const first of ["127.0.0.2", "::1"]) {
  test(`TLS reaches a name whose first address, ${first}, does not answer`, async (context) => {
    const pem = certificateFor("DNS:iad.test");
    const sites = named(context, [first, "127.0.0.1"], await sitesAt(https.createServer({ key: pem, cert: pem }, agree), "https"));
    const escrow = new Client({ sites, ca: pem });
    assert.ok((await escrow.redeem("acme", "job", 1)).ok);
    escrow.close();
  });
}

for (const scheme of ["http", "https"]) {
  test(`a name is served over ${scheme} though its first address is paused`, async (context) => {
    const pem = certificateFor("DNS:iad.test");
    const server = scheme === "https" ? https.createServer({ key: pem, cert: pem }, agree) : http.createServer(agree);
    const sites = await sitesAt(server, scheme);
    const paused = net.createServer((socket) => socket.unref().on("error", () => undefined));
    await once(paused.listen((server.address() as net.AddressInfo).port, "127.0.0.2").unref(), "listening");
    const escrow = new Client({ sites: named(context, ["127.0.0.2", "127.0.0.1"], sites), ca: pem });
    assert.ok((await escrow.redeem("acme", "job", 1)).ok);
    escrow.close();
  });
}

test("each of a name's addresses needs a certificate for the name", async (context) => {
  const pem = certificateFor("IP:127.0.0.1");
  const sites = named(context, ["127.0.0.1", "127.0.0.2"], await sitesAt(https.createServer({ key: pem, cert: pem }, agree), "https"));
  assert.ok(!(await new Client({ sites, ca: pem, timeoutMs: 1_000 }).redeem("acme", "job", 1)).ok);
});

test("a name is followed to its new addresses", async (context) => {
  const addresses = ["127.0.0.2", "127.0.0.3"];
  const escrow = new Client({ sites: named(context, addresses, await sitesAt(http.createServer(agree))), timeoutMs: 1_000 });
  assert.ok(!(await escrow.redeem("acme", "job", 1)).ok);
  addresses[1] = "127.0.0.1";
  for (let call = 0; !(await escrow.redeem("acme", "job", 1)).ok; call++) assert.ok(call < 30);
  escrow.close();
});

for (const [scheme, ...addresses] of [["http", "127.0.0.1"], ["https", "127.0.0.1"], ["https", "::1", "127.0.0.1"]]) {
  test(`${addresses.join(" or ")} is dialled over ${scheme} while the name server is down`, async (context) => {
    const pem = certificateFor("DNS:iad.test");
    const agreeAndClose: http.RequestListener = (_, response) => response.setHeader("Connection", "close").end("{}");
    const server = scheme === "https" ? https.createServer({ key: pem, cert: pem }, agreeAndClose) : http.createServer(agreeAndClose);
    const escrow = new Client({ sites: named(context, addresses, await sitesAt(server, scheme)), ca: pem });
    assert.ok((await escrow.redeem("acme", "job", 1)).ok);
    addresses.length = 0;
    assert.ok((await escrow.redeem("acme", "job", 1)).ok);
  });
}

test("a cancel asks twelve sites at once", async () => {
  const held: http.ServerResponse[] = [];
  const server = http.createServer((request, response) => {
    if (request.method === "GET") return void response.end();
    const open = [...held.splice(0), response].filter(({ destroyed }) => !destroyed);
    if (open.length < 12) held.push(...open);
    else open.forEach((each) => each.end('{"cancelled": true}'));
  });
  const { iad = [] } = await sitesAt(server);
  const escrow = new Client({ sites: Object.fromEntries(Array.from({ length: 12 }, (_, site) => [`site-${site}`, iad])) });
  assert.ok((await escrow.cancel("acme", "job")).ok);
  escrow.close();
});

test("an answer that trickles in holds no call past its time", async () => {
  let isWhole = false;
  const server = http.createServer((_, response) => {
    const drip = setInterval(() => response.write(" "), 50);
    const end = setTimeout(() => (isWhole = Boolean(response.end("{}"))), 10_000);
    response.on("close", () => [drip, end].forEach(clearTimeout));
  });
  assert.ok(!(await new Client({ sites: await sitesAt(server), timeoutMs: 1_000 }).events("iad")).ok);
  assert.ok(!isWhole);
});

test("local calls do not queue behind calls that wait for another site", async () => {
  const held: http.ServerResponse[] = [];
  let isCut = true;
  const server = http.createServer((request, response) => {
    if (isCut && request.url?.includes("/far/")) server.emit("held", held.push(response));
    else response.end("{}");
  });
  const escrow = new Client({ sites: await sitesAt(server), timeoutMs: 30_000 });
  const far = Array.from({ length: 300 }, () => escrow.redeem("far", escrow.newId().replace("_iad_", "_fra_"), 1));
  const keepThemOpen = setInterval(() => held.forEach((response) => response.write(" ")), 100);
  await once(server, "held");
  const local = await Promise.all([
    escrow.redeem("near", "job", 1),
    escrow.cancel("near", "job"),
    escrow.withdraw("near", "job", 1),
    escrow.lookup("near", escrow.newId()),
    escrow.lookupWithdrawal("near", escrow.newId()),
    escrow.getHold("near", "iad", "job"),
    escrow.events("iad"),
  ]);
  const ahead = held.length;
  clearInterval(keepThemOpen);
  isCut = false;
  held.forEach((response) => response.end("{}"));
  await Promise.all(far);
  escrow.close();
  assert.ok(local.every(({ ok }) => ok) && ahead < far.length, `${ahead} went first`);
});

test("a far site's page is awaited for as long as it keeps coming", async () => {
  const server = http.createServer((_, response) => {
    void sleep(2_000).then(() => response.write("{")).then(() => sleep(2_000)).then(() => response.end('"events": []}'));
  });
  const escrow = new Client({ sites: await sitesAt(server) });
  assert.ok((await escrow.events("iad")).ok);
  escrow.close();
});

test("the wait for a connection does not use up an attempt", async () => {
  const server = http.createServer((_, response) => void sleep(250).then(() => response.end("{}")));
  const escrow = new Client({ sites: await sitesAt(server), timeoutMs: 30_000 });
  const results = await Promise.all(Array.from({ length: 12 * 256 }, (_, job) => escrow.redeem("acme", `job-${job}`, 1)));
  escrow.close();
  assert.equal(results.filter((result) => !result.ok).length, 0);
});

for (const [name, afterRevocation] of [["IP:127.0.0.1,URI:spiffe://escrow/iad/iad-0", false], ["IP:127.0.0.1", true]] as const) {
  test(`a server named ${name} is ${afterRevocation ? "still" : "no longer"} trusted once nodes.pem lacks its key`, async (context) => {
    const [pem, folder] = [certificateFor(name), mkdtempSync(join(tmpdir(), "escrow-"))];
    context.after(() => rmSync(folder, { recursive: true }));
    for (const file of ["ca.pem", "nodes.pem"]) writeFileSync(join(folder, file), pem);
    const server = https.createServer({ key: pem, cert: pem }, (_, response) => response.setHeader("Connection", "close").end("{}"));
    const escrow = new Client({ sites: await sitesAt(server, "https"), caFile: join(folder, "ca.pem"), timeoutMs: 5_000 });
    assert.ok((await escrow.redeem("acme", "before", 1)).ok);
    writeFileSync(join(folder, "nodes.pem"), certificateFor(name));
    assert.equal((await escrow.redeem("acme", "after", 1)).ok, afterRevocation);
    escrow.close();
  });
}
