"""Scripted cases of an operator's slips in a migration, and of new kinds of call about old IDs."""

import json
import shutil
import time

from feed_answers import change
from migration import PREVIOUS_RELEASE, STEPS, Migration
from nemesis import ESCROW
from staging import Cluster, expect, minted, spot, until

AT_REST_S = 6


def stop(c: Cluster, sites: list[str]) -> Migration:
    time.sleep(AT_REST_S)
    for site in sites:
        c.do("kill", site)
    return Migration(c, sites)


def take(migration: Migration, *steps: str) -> None:
    for step in steps:
        assert not (refusal := migration.take(step)), refusal


def start(c: Cluster, sites: list[str], limit_s: float = 40) -> bool:
    for site in sites:
        c.do("restart", site)
    return until(lambda: all(map(c.ready, sites)), limit_s)


@spot(release=PREVIOUS_RELEASE)
def migration_is_cancelled_and_repeated(c: Cluster) -> None:
    """The work folders still hold the first try's files during the second."""
    c.open("acme")
    migration = stop(c, c.names)
    take(migration, "export", "manifest", "convert")
    migration.fetch_for("compare")
    for c.release in ESCROW, PREVIOUS_RELEASE:
        c.do("restart", "sin")
        expect(until(lambda: not c.pid("sin", 0)), "neither release starts on a sealed folder")
    expect(migration.run("finish", ("sin", 0)), "finish needs the approval")
    take(migration, "abort", "cancel")
    expect(start(c, c.names), "the old release starts after a cancel")
    c.surely(c.redeem, "acme", "between", 200, "sin")
    stop(c, c.names)
    refusal = migration.take("convert")
    expect("has run since" in refusal or "has been aborted" in refusal, "the first try's export is not converted")
    migration.run("compare", migration.nodes[0])
    expect(migration.run("finish", migration.nodes[0]), "nor do its digests open a folder")
    take(migration, *STEPS, "finish")
    c.release = ESCROW
    assert start(c, c.names)
    expect(until(lambda: c.balance("acme").get("remaining") == 700), "what was spent between the tries counts", c.balance("acme"))


@spot(release=PREVIOUS_RELEASE)
def migration_is_cancelled_after_its_approval(c: Cluster) -> None:
    """If one site went back while another went on, neither release could run the whole cluster."""
    c.open("acme")
    migration = stop(c, c.names)
    take(migration, "export", "manifest", "convert", "compare")
    assert not migration.run("finish", ("iad", 0))
    expect(migration.run("cancel", ("sin", 0)), "cancel is refused, also on a machine that has no copy of the approval yet")
    expect(migration.take("abort"), "so is abort")


@spot(release=PREVIOUS_RELEASE)
def old_folders_after_a_migration(c: Cluster) -> None:
    c.open("acme")
    migration = stop(c, c.names)
    image = shutil.copytree(c.data("sin", 0), c.folder / "image")
    take(migration, *STEPS)
    c.do("restart", "sin")
    expect(until(lambda: not c.pid("sin", 0)), "the old release does not start on a converted folder")
    c.release = ESCROW
    assert start(c, c.names)
    c.surely(c.redeem, "acme", "all", 900, "iad")

    def spends_again() -> bool:
        c.do("restart", "sin")
        spent = until(lambda: c.redeem("acme", "again", 1, "sin")["code"] == "yes", 12)
        c.do("kill", "sin")
        return spent

    def put_the_old_folder_back() -> None:
        c.do("kill", "sin")
        shutil.rmtree(c.data("sin", 0))
        shutil.copytree(image, c.data("sin", 0))
        shutil.copytree(memory, c.runtime("sin", 0), dirs_exist_ok=True)

    memory = shutil.copytree(c.runtime("sin", 0), c.folder / "memory")
    for name, c.release in ("the old", PREVIOUS_RELEASE), ("this", ESCROW):
        put_the_old_folder_back()
        expect(not spends_again(), f"an old folder spends nothing under {name} release")
    put_the_old_folder_back()
    expect(migration.run("convert", ("sin", 0)) or migration.run("finish", ("sin", 0)) or not spends_again(), "nor if it is converted again")


@spot(release=PREVIOUS_RELEASE)
def fenced_site_wakes_after_a_migration(c: Cluster) -> None:
    """It was left out, as docs/migrating.md allows, so it still runs the old release."""
    c.open("acme")
    c.do("pause", "sin")
    assert until(lambda: c.operate("fence", "sin", "--for-ever"))
    assert c.operate("credit", "--all")
    take(stop(c, ["iad", "fra"]), *STEPS)
    c.release = ESCROW
    assert start(c, ["iad", "fra"])
    c.surely(c.redeem, "acme", "all", 900, "iad")
    c.do("resume", "sin")
    time.sleep(10)
    reply = c.redeem("acme", "again", 1, "sin")
    expect(reply["code"] != "yes", "a fenced site halts once it reaches the others", c.alarms("sin") or reply)


@spot(nodes=[3, 1, 1], release=PREVIOUS_RELEASE)
def billing_after_a_migration(c: Cluster) -> None:
    """One node's disk is gone, so it takes no part."""
    c.open("acme", "idle")
    old_minted = minted("iad")
    for key, units, site in (old_minted, 10, "iad"), ("own", 20, "sin"), ("twice", 5, "iad"), ("twice", 30, "sin"):
        c.redeem("acme", key, units, site)
    time.sleep(2)
    before = c.balance("acme")
    migration = stop(c, c.names)
    shutil.rmtree(c.data(*migration.nodes.pop(2)))
    take(migration, "export")
    expect("--without" in migration.take("manifest"), "a missing node must be named")
    assert not migration.take("manifest", "--without=iad-2")
    take(migration, *STEPS[2:])
    c.release = ESCROW
    expect(start(c, c.names), "every node is ready, the empty one too")

    def refund(key: str, units: int) -> str:
        return c.call("PUT", f"/v1/accounts/acme/redemptions/{key}/refund", "fra", 0, json.dumps(dict(units=units)), Prefer="wait=4")["code"]

    for site in c.names:
        expect(until(lambda: c.lookup("acme", "own", site).get("units") == 20), f"{site} finds an old charge")
        expect(c.call("GET", "/v1/accounts/acme/purchases/opening", site).get("units") == 900, f"{site} finds an old purchase")
    expect(c.hold("acme", "own", 50, "iad")["code"] == c.on_hold("capture", "acme", "own", units=20)["code"] == "yes", "a hold is captured under an old ID")
    expect((codes := [refund(old_minted, 11), refund(old_minted, 4)]) == ["exceeds", "yes"], "an old minted ID is refunded", codes)
    answers = {key: refund(key, 3) for key in ("own", "twice")}
    expect(set(answers.values()) <= {"yes", "expired"}, "an old own ID's refund is decided", answers)
    left = before["remaining"] + 4 + 3 * list(answers.values()).count("yes")
    expect(until(lambda: c.balance("acme").get("remaining") == left, 10), f"the balance is {left}, as those answers say", c.balance("acme"))
    assert c.operate("export", str(c.folder / "export.jsonl")) is not None
    exported = {row.get("account"): row for row in map(json.loads, (c.folder / "export.jsonl").read_text().splitlines())}
    expect([exported.get(name, {}).get("units") for name in ("acme", "idle")] == [left, 900], "an export has the old accounts", exported)
    events = [event for site in c.names for event in c.call("GET", "/v1/events?after=0", site)["events"]]
    expect(sum(map(change, events)) == left + 900, "all sites' events add up to what remains", [(e["type"], e["units"]) for e in events])
