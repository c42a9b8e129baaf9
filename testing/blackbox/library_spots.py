"""The scripted cases of `spot` about batches, retries and customers' pages. Those that use the libraries need `npm ci` in clients/typescript."""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

from archiver import PORT, start_archiver
from billing_spots import refund
from nemesis import ESCROW
from staging import Cluster, expect, minted, spot, until

JOBS = 30_000
PAGES = dict(Python="""
import sys, escrow_client
archive = escrow_client.ArchiveClient(sys.argv[1], token=sys.argv[2])
summary = archive.summary(sys.argv[3])
if not summary: sys.exit(print(summary.code))
print(summary.remaining, *(lot.left for lot in summary.purchases), *sorted(summary.behind))
for row in sorted(archive.usage(sys.argv[3], by_site=True).usage, key=lambda row: row.site):
    print(row.site, row.purchased, row.redeemed, row.refunded, row.withdrawn)
names, page = [], archive.balances(below=6)
while page:
    names += [each.account for each in page.accounts]
    page = page.next and archive.balances(below=6, after=page.next)
print(len(names), len(set(names)))
""", TypeScript="""
const archive = new ArchiveClient({ url: args[0], token: args[1] });
const summary = await archive.summary(args[2]);
if (!summary.ok) { console.log(summary.code); process.exit(); }
console.log([summary.remaining, ...summary.purchases.map((lot) => lot.left), ...Object.keys(summary.behind).sort()].join(" "));
for (const row of (await archive.usage(args[2], { bySite: true })).usage.sort((a, b) => a.site.localeCompare(b.site)))
  console.log(row.site, row.purchased, row.redeemed, row.refunded, row.withdrawn);
const names = [];
for (let page = await archive.balances({ below: 6 }); page?.ok; page = page.next && await archive.balances({ below: 6, after: page.next }))
  names.push(...page.accounts.map((each) => each.account));
console.log(names.length, new Set(names).size);
""", Java="""
var archive = new ArchiveClient(URI.create(args[0]), args[1]);
var reply = archive.summary(args[2]);
if (reply instanceof ArchiveReply.Failure no) { IO.println(no.problem().code().text()); return; }
var summary = (ArchiveReply.Summary) reply;
IO.println(summary.remaining() + Stream.concat(summary.purchases().stream().map(lot -> lot.left()), summary.behind().keySet().stream().sorted())
    .map(word -> " " + word).collect(Collectors.joining()));
var today = LocalDate.now(ZoneOffset.UTC);
((ArchiveReply.Usage) archive.usage(args[2], today.minusDays(1), today.plusDays(1), true)).usage().stream()
    .map(row -> row.site() + " " + row.purchased() + " " + row.redeemed() + " " + row.refunded() + " " + row.withdrawn()).sorted().forEach(IO::println);
var names = new ArrayList<String>();
for (reply = archive.balances(6, null); reply instanceof ArchiveReply.BalancePage page; reply = page.next() == null ? null : archive.balances(6, page.next()))
  page.accounts().forEach(each -> names.add(each.account()));
IO.println(names.size() + " " + Set.copyOf(names).size());
""")
BATCHES = dict(Python=f"""
import sys, escrow_client
escrow = escrow_client.Client(dict(iad=sys.argv[2:]), token=sys.argv[1])
for first in range(0, {JOBS}, 1000):
    for result in escrow.batch([dict(op="redeem", account="Python", id=f"job-{{n}}", units=1) for n in range(first, first + 1000)]):
        print("yes" if result else result.code)
""", TypeScript=f"""
const escrow = new Client({{ sites: {{ iad: args.slice(1) }}, token: args[0] }});
for (let first = 0; first < {JOBS}; first += 1000) {{
  const results = await Promise.all(Array.from({{ length: 1000 }}, (_, n) => escrow.redeem("TypeScript", `job-${{first + n}}`, 1)));
  console.log(results.map((result) => result.ok ? "yes" : result.code).join("\\n"));
}}
""")
REFUNDS = dict(Python="""
import sys, escrow_client
escrow = escrow_client.Client(dict(iad=sys.argv[2:]), token=sys.argv[1])
calls = [dict(op="refund", account="Python", id=f"job-{n % 2000}", total_units=1) for n in range(4000)]
print(sum(map(bool, escrow.batch(calls))), *{view.remaining for view in escrow.batch([dict(op="balance", account="Python")] * 50)})
""", TypeScript="""
const escrow = new Client({ sites: { iad: args.slice(1) }, token: args[0] });
const results = await Promise.all(Array.from({ length: 4000 }, (_, n) => escrow.refund("TypeScript", `job-${n % 2000}`, 1)));
const views = await Promise.all(Array.from({ length: 50 }, () => escrow.balance("TypeScript")));
console.log(results.filter((result) => result.ok).length, ...new Set(views.map((view) => view.remaining)));
""")


def program(c: Cluster, language: str, body: str, *words: str) -> list[str]:
    """Runs it, and returns the lines that it prints."""
    path, clients = c.folder / f"Caller.{dict(Python='py', TypeScript='mjs', Java='java')[language]}", ESCROW.parent / "clients"
    jdk = subprocess.check_output([ESCROW.parent / ".mvn/find-jdk"], text=True).strip()
    command, text = dict(
        Python=([sys.executable, "-B"], body),
        TypeScript=(["node"], f'import {{ ArchiveClient, Client }} from "{clients}/typescript/dist/index.js"; const args = process.argv.slice(2);{body}'),
        Java=([f"{jdk}/bin/java", "-Xmx400m", "-cp", f"{ESCROW.parent}/cli/target/lib/*"],
              f"import dev.escrow.client.*; void main(String[] args) throws Exception {{{body}}}"))[language]
    path.write_text(text)
    return subprocess.check_output([*command, path, *words], text=True, timeout=180, env={**os.environ, "PYTHONPATH": str(clients / "python")}).splitlines()


def batch(c: Cluster, calls: list[dict], **more: str) -> dict:
    return c.call("POST", "/v1/batch", body=json.dumps(dict(calls=calls)), timeout_s=20, Prefer="wait=10", **more)


def token(c: Cluster, *words: str) -> str:
    return c.escrow("token", "issue", c.prod / "token-keys.json", *words).stdout.strip()


@spot()
def customers_pages_in_every_library(c: Cluster) -> None:
    """The list takes three pages, and the account's name needs escaping."""
    def read(token: str, name: str) -> dict[str, list[str]]:
        return {language: program(c, language, body, url, token, name) for language, body in PAGES.items()}

    account, url, admin = "o'neil+x@a:b|c=~", f"http://127.0.0.1:{PORT}", c.cluster["token"]
    c.open(account)
    c.surely(c.call, "POST", f"/v1/accounts/{account}/purchases", body='{"units": 50, "expires_at": "2100-01-01T00:00:00Z"}', Idempotency_Key=minted("iad"))
    c.surely(c.redeem, account, "job", 30, "sin")
    c.surely(refund, c, account, "job", 4, "sin")
    c.surely(c.write, "withdrawals", account, "back", 7, "iad", 0)
    small = [dict(op="purchase", account=f"small-{n}", id="opening", units=1 + n % 10) for n in range(5000)]
    assert until(lambda: all("code" not in result for result in batch(c, small)["results"]))
    archiver = start_archiver(c, f"--token-keys={c.prod / 'token-keys.json'}")
    try:
        due = ["917 13", "fra 900 0 0 0", "iad 50 0 0 7", "sin 0 30 4 0", "2500 2500"]
        until(lambda: program(c, "Python", PAGES["Python"], url, admin, account) == due)
        for language, lines in read(admin, account).items():
            expect(lines == due, f"{language} reads the summary, the usage and every page of the list", lines)
        own = token(c, "--role=read", f"--account={account}")
        expect(all(lines == [*due[:-1], "0 0"] for lines in read(own, account).values()), "a customer's token reads its account, and no list")
        expect(all(lines == ["forbidden"] for lines in read(own, "small-1").values()), "it reads no other account")
        c.do("kill", "sin")
        time.sleep(7)
        archiver.kill()
        archiver.wait()
        archiver = start_archiver(c, f"--token-keys={c.prod / 'token-keys.json'}")
        due[0] += " sin"
        until(lambda: program(c, "Python", PAGES["Python"], url, admin, account) == due)
        for language, lines in read(admin, account).items():
            expect(lines == due, f"after the archiver's crash, {language} is told which site is behind", lines)
    finally:
        archiver.kill()
        archiver.wait()


@spot("iad,fra", nodes=[3, 1])
def libraries_batch_while_leaders_die(c: Cluster) -> None:
    """Python calls `batch`, and TypeScript merges its calls by itself. Each asks for 100 units more than its account has."""
    c.open(*BATCHES, units=JOBS - 100)

    def send(language: str, programs: dict[str, str] = BATCHES) -> list[str]:
        return program(c, language, programs[language], c.cluster["token"], *c.cluster["sites"]["iad"][:3])

    with ThreadPoolExecutor() as callers:
        firsts, kills = {language: callers.submit(send, language) for language in BATCHES}, 0
        while wait(firsts.values(), timeout=0.7).not_done:
            c.do("restart", "iad", c.leader("iad"))
            kills += 1
            assert until(lambda: c.ready("iad"))
    assert kills
    for language, first in firsts.items():
        before, after = first.result(), send(language)
        expect(all(now == "yes" for then, now in zip(before, after, strict=True) if then == "yes"), f"{language}'s yeses outlast {kills} kills", set(before))
        expect((after.count("yes"), after.count("insufficient")) == (JOBS - 100, 100), "just as many jobs are paid for as the account had units", set(after))
        expect((told := send(language, REFUNDS)) == ["4000 2000"], "2,000 refunds that are each sent twice count once", told)


@spot()
def batch_limits(c: Cluster) -> None:
    def redemptions(count: int, id_length: int = 1) -> list[dict]:
        return [dict(op="redeem", account="acme", id=f"{n:0{id_length}}", units=1) for n in range(count)]

    c.open("acme", "other", units=90_000)
    for what, calls in ("10,001 calls", redemptions(10_001)), ("over 2 MiB", redemptions(7_000, 255)):
        expect((reply := batch(c, calls))["status"] == 413, f"a batch of {what} gets 413", reply)
    expect(c.balance("acme").get("redeemed") == 0, "none of their calls counts", c.balance("acme"))
    calls = [*redemptions(1), dict(op="redeem", account="other", id="0", units=1), dict(op="purchase", account="acme", id="0", units=1),
             dict(op="redeem", account="acme", id="none", units=0), dict(op="redeem", account="acme", id="all", units=90_001)]
    codes = [result.get("code", "yes") for result in batch(c, calls, token=token(c, "--role=redeem", "--account=acme"))["results"]]
    expect(codes == ["yes", "forbidden", "forbidden", "invalid", "insufficient"], "each call is authorised and decided by itself", codes)
    results = batch(c, redemptions(10_000))["results"]
    expect([result.get("replayed") for result in results] == [True] + [False] * 9_999, "10,000 calls are answered in order", results[:2])
    expect([c.balance(account).get("redeemed") for account in ("acme", "other")] == [10_000, 0], "and count once each")


@spot("jnb,gru,sjc")
def impatient_callers_learn_of_a_refusal(c: Cluster) -> None:
    """The longest round trip is 322 ms."""
    def attempts(site: str, account: str) -> list[str]:
        codes: list[str] = []
        while len(codes) < 3 and "insufficient" not in codes:
            codes.append(c.redeem(account, "job", 901, site, timeout_s=0.35)["code"])
        return codes

    accounts = {site: [f"{site}-{n}" for n in range(10)] for site in c.names}
    for site, names in accounts.items():
        for account in names:
            c.surely(c.buy, account, "opening", 900, site)
            c.redeem(account, "warm", 901, site)
    time.sleep(5)
    for site, names in accounts.items():
        told = [attempts(site, account) for account in names]
        expect(all(codes[-1] == "insufficient" for codes in told), f"each caller at {site} is refused by its third attempt", [*map(len, told)])
