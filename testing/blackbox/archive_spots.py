"""The scripted cases of `spot` about what the archiver does to accounts: expiry and alerts."""

import importlib
import json
import shutil
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime, timedelta, timezone
from urllib.error import HTTPError

from archiver import PORT, start_archiver
from billing_recorder import END_OF_TIME
from billing_spots import command, freeze, refund, told
from nemesis import ESCROW
from staging import Cluster, expect, minted, spot, until


def alerts(c: Cluster, port: int = PORT) -> list[dict] | None:
    try:
        return json.loads(c.fetch(f"http://127.0.0.1:{port}/v1/alerts"))["alerts"]
    except OSError:
        return None


@contextmanager
def archiving(c: Cluster, port: int = PORT) -> Iterator[None]:
    process = start_archiver(c, "--expire", port=port)
    try:
        assert until(lambda: alerts(c, port) is not None)
        yield
    finally:
        process.kill()
        process.wait()


def in_seconds(seconds: float) -> str:
    return (datetime.now(timezone(timedelta(hours=5.5))) + timedelta(seconds=seconds)).isoformat()


def buy_until(c: Cluster, account: str, units: int, expires_at: object, site: str = "iad") -> dict:
    return c.call("POST", f"/v1/accounts/{account}/purchases", site, body=json.dumps(dict(units=units, expires_at=expires_at)),
                  Idempotency_Key=minted(site), Prefer="wait=3")


@spot()
def purchases_expire_once(c: Cluster) -> None:
    """Each account has 900 units that last, and 100 that expire during a cut. Two archivers run, and one of them crashes."""
    due = dict(idle=900, part=900, beyond=850, two_lots=950, refunded=930, frozen=900, late=900, topped_up=40)
    c.open(*due)
    odd = ["2027-12-31", "2027-12-31T00:00:00", "2027-02-30T00:00:00Z", "31/12/2027", "", 1830211200]
    expect(all(buy_until(c, "odd", 1, text)["code"] == "invalid" for text in odd), "a time that is ambiguous or impossible is `invalid`")
    with archiving(c, PORT + 1):
        with archiving(c):
            end = in_seconds(15)
            for account, units, expires_at in [*((account, 100, end) for account in due), ("two_lots", 50, "9999-12-31T23:59:59Z"),
                                               ("idle", 7, "1970-01-01T00:00:01Z")]:
                assert (reply := buy_until(c, account, units, expires_at))["code"] == "yes", reply
            for account, units in dict(part=30, beyond=150, two_lots=60, refunded=30, topped_up=1000).items():
                c.surely(c.redeem, account, "job", units, "sin")
            c.surely(refund, c, "refunded", "job", 30)
            c.surely(c.buy, "topped_up", "more", 40)
            c.surely(freeze, c, "frozen")
        with c.cut("sin"), archiving(c):
            c.surely(c.redeem, "late", "job", 20, "sin")
            assert in_seconds(0) < end
            until(lambda: in_seconds(-4) > end)
        with archiving(c):
            time.sleep(10)
    expect((found := {account: c.balance(account).get("remaining") for account in due}) == due, "each expiry takes what was left, once", found)
    done = c.escrow("export", c.folder / "balances.jsonl", "--from-archive", c.folder / f"archive-{PORT}")
    lines = [line for line in map(json.loads, (c.folder / "balances.jsonl").read_text().splitlines()) if line["account"] == "two_lots"]
    expect(sorted((line["units"], "expires_at" in line) for line in lines) == [(50, True), (900, False)], "an export keeps what will expire", lines)
    done = command(c, "import", c.folder / "balances.jsonl", "--batch", "again")
    expect(all(c.balance(account).get("remaining") == 2 * due[account] for account in due), "and its import adds each balance", told(done))


@spot()
def expiry_with_a_fast_clock(c: Cluster) -> None:
    """The seller's clock is 5 s ahead, and another site spends the whole purchase at once."""
    c.open("acme")
    with archiving(c):
        c.clock("iad", 5)
        assert buy_until(c, "acme", 100, in_seconds(10))["code"] == c.redeem("acme", "job", 100, "sin")["code"] == "yes"
        time.sleep(20)
    expect(c.balance("acme").get("remaining") == 900, "an expiry takes nothing of a purchase that has been spent", c.balance("acme"))


@spot()
def low_balance_alerts(c: Cluster) -> None:
    def alerted() -> list[int]:
        return [alert["remaining"] for alert in alerts(c) or []]

    c.open("acme")
    c.surely(c.call, "PUT", "/v1/accounts/acme/threshold", "sin", body='{"units": 100}')
    with archiving(c):
        c.surely(c.redeem, "acme", "to-the-threshold", 800)
        time.sleep(5)
        c.surely(c.redeem, "acme", "below", 1)
        expect(until(alerted, 5) == [99], "an alert comes in 5 s, and only below the threshold", alerted())
    c.surely(c.redeem, "acme", "further", 9)
    with archiving(c):
        time.sleep(5)
        expect(alerted() == [99], "no other comes, even after the archiver's crash", alerted())
        c.surely(c.buy, "acme", "more", 60)
        time.sleep(5)
        with c.cut("sin"):
            c.surely(c.buy, "acme", minted("iad"), 100, "iad")
            c.surely(c.call, "PUT", "/v1/accounts/acme/threshold", "sin", body='{"units": 300}')
            expect(until(lambda: alerted()[1:], 5) == [250], "once it has recovered, another comes in a cut", alerts(c))


def ten_days_ago(c: Cluster) -> None:
    for site in c.names:
        c.clock(site, -10 * 86400)


@spot("iad,fra", before_the_start=ten_days_ago)
def old_events_go_and_their_totals_stay(c: Cluster) -> None:
    """The sites work for a while with clocks that are ten days slow. The archiver is killed on the way, and the sites at the end."""
    def statement(query: str = "") -> dict:
        try:
            return json.loads(c.fetch(f"http://127.0.0.1:{PORT}/v1/accounts/acme/statement{query}"))
        except OSError as failure:
            return json.load(failure) if isinstance(failure, HTTPError) else {}

    def pages() -> tuple:
        summary, usage, page = library.summary("acme"), library.usage("acme"), library.balances(below=900)
        return (getattr(summary, "remaining", summary), [(day.purchased, day.redeemed, day.refunded) for day in getattr(usage, "usage", [])],
                [(each.account, each.remaining) for each in getattr(page, "accounts", [])])

    sys.path.append(str(ESCROW.parent / "clients/python"))
    library = importlib.import_module("escrow_client").ArchiveClient(f"http://127.0.0.1:{PORT}", token=c.cluster["token"])
    options = "--keep-events=3", f"--token-keys={c.prod / 'token-keys.json'}"
    c.open("acme", "idle")
    for job in range(100):
        c.surely(c.redeem, "acme", f"old-{job}", 2, c.names[job % 2])
    c.surely(refund, c, "acme", "old-0", 2, "iad")
    archiver = start_archiver(c, *options)
    try:
        expect(until(lambda: pages() == (702, [(900, 200, 2)], [("acme", 702)])), "the library reads the pages", pages())
        expect(len(statement().get("events", [])) == 102, "a day is not old while the sites are still in it", len(statement().get("events", [])))
        for site in c.names:
            c.do("kill", site)
            c.clock(site, 0)
            c.do("restart", site)
        assert until(lambda: all(map(c.ready, c.names)), 60)
        c.surely(c.redeem, "acme", "new", 5)
        due = (697, [(900, 200, 2), (0, 5, 0)], [("acme", 697)])
        expect(until(lambda: pages() == due), "the new day is added", pages())
        archiver.kill()
        archiver.wait()
        archiver = start_archiver(c, *options)
        expect(until(lambda: len(statement().get("events", [])) == 1 and "kept_since" in statement(), 90), "the old events go", statement())
        expect((statement().get("opening"), statement().get("closing")) == (702, 697), "the statement opens with their sum", statement())
        expect(statement("?since=2020-01-01T00:00:00Z").get("code") == "expired", "an earlier `since` is `expired`")
        expect(pages() == due, "the pages are as before", pages())
        for site in c.names:
            c.do("kill", site)
        expect(pages() == due, "they are answered while every site is down", pages())
    finally:
        archiver.kill()
        archiver.wait()


@spot()
def damaged_archive_is_put_back_from_its_backup(c: Cluster) -> None:
    def statement() -> dict:
        try:
            return json.loads(c.fetch(f"http://127.0.0.1:{PORT}/v1/accounts/acme/statement?until={END_OF_TIME}", timeout_s=5))
        except OSError as failure:
            return json.load(failure) if isinstance(failure, HTTPError) else {}

    folder, backup = c.folder / f"archive-{PORT}", c.folder / "backup"
    c.open("acme")
    for job in range(90):
        c.surely(c.redeem, "acme", f"job-{job}", 2, c.names[job % 3])
    with archiving(c):
        assert until(lambda: statement().get("closing") == 720)
        expect((done := c.escrow("backup", backup, "--from-archive", folder)).returncode == 0, "a running archive is backed up", told(done))
    for path in folder.glob("events/*/*.parquet"):
        content = bytearray(path.read_bytes())
        content[len(content) // 3] ^= 0x55
        path.chmod(0o600)
        path.write_bytes(content)
    done = c.escrow("backup", c.folder / "second-backup", "--from-archive", folder)
    expect(done.returncode and ".parquet" in done.stderr, "a backup of a damaged archive fails, and names the file", told(done))
    with archiving(c):
        expect((reply := statement()).get("code") == "unavailable", "a statement that needs that file is `unavailable`", reply)
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)
    c.surely(c.redeem, "acme", "later", 20)
    with archiving(c):
        expect(until(lambda: statement().get("closing") == 700) and len(statement()["events"]) == 92, "the backup goes on, with each event once")
