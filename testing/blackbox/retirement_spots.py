"""The scripted cases of `spot` in which a healthy site is retired by docs/operating.md."""

import json
import time
from collections.abc import Callable

from archive_spots import archiving
from archiver import PORT
from billing_recorder import END_OF_TIME
from billing_spots import freeze, losses, refund
from staging import Cluster, expect, minted, spot, until

FOUR_SITES = "iad,fra,sin,sjc"
RETENTION_S = 40


def retire(c: Cluster, site: str, disturb: Callable[[], None]) -> None:
    """`disturb` runs just after the site has taken each of the two orders."""
    def order(step: str) -> None:
        c.surely(c.call, "PUT", f"/v1/sites/{site}/{step}", site, body="{}")
        disturb()

    def statement() -> dict:
        return json.loads(c.fetch(f"http://127.0.0.1:{PORT}/v1/accounts/acme/statement?until={END_OF_TIME}"))

    c.open("acme", "emptied", "frozen")
    old_minted = minted(site)
    c.surely(c.buy, "tiny", minted(site), 1, site)
    c.surely(freeze, c, "frozen", site)
    c.surely(c.hold, "acme", "held", 100, site)
    for account, key, units in ("acme", "own", 10), ("acme", old_minted, 20), ("emptied", "all", 900):
        c.surely(c.redeem, account, key, units, site)
    with archiving(c):
        order("retire")
        assert until(lambda: c.status(site, 0).get("retirement") == "awaiting_holds"), c.status(site, 0)
        codes = [c.redeem("acme", key, 1, site)["code"] for key in ("new", minted(site))]
        expect(codes == ["unavailable", "expired"], "it takes no new redemption", codes)
        told = [c.redeem("acme", key, units, at) for key, units in [("own", 10), (old_minted, 20)] for at in (site, "sjc")]
        expect(all(reply["code"] == "yes" for reply in told), "its yeses replay everywhere", [reply["code"] for reply in told])
        codes = [refund(c, "emptied", "all", 7, "sjc")["code"], c.redeem("emptied", "next", 7, "sjc", Prefer="wait=3")["code"]]
        expect(codes == ["yes", "yes"], "what it refunds can be spent elsewhere at once", codes)
        codes = [c.on_hold("capture", "acme", "held", site, "sjc", units=30)["code"], c.redeem("acme", "most", 800, "sjc", Prefer="wait=3")["code"]]
        expect(codes == ["yes", "yes"], "so can what a capture frees", codes)
        expect(c.call("PUT", f"/v1/sites/{site}/leave", site, body="{}")["code"] != "yes", "it cannot be removed early")
        expect(until(lambda: c.status(site, 0)["retirement"] == "closed", 2 * RETENTION_S), "it closes", c.status(site, 0)["retirement"])
        order("leave")
        expect(c.operate("retire", site, "--remove") is not None, "it is removed")
        c.do("kill", site)
        left = dict(acme=40, emptied=0, frozen=900, tiny=1)
        expect(until(lambda: {name: c.balance(name, "iad").get("remaining") for name in left} == left, 10), "every balance is exact", c.balance("acme", "iad"))
        expect(not losses(c), "nothing is written off")
        told = [c.buy("acme", key, units, "sjc", Prefer="wait=3") for key, units in [("opening", 900), ("more", 5)]]
        expect([reply.get("replayed") for reply in told] == [True, False], "an old purchase replays, and a new one counts", told)
        codes = [c.lookup("acme", "unused")["code"], c.redeem("frozen", "job", 1)["code"], c.redeem("acme", "rest", 45)["code"]]
        expect(codes == ["not_found", "frozen", "yes"], "lookups, freezes and refusals work as before", codes)
        expect("tiny" in (c.operate("accounts") or ""), "an account that only it had used is still listed")
        expect(until(lambda: statement()["closing"] == 0) and all(event["type"] != "adjustment" for event in statement()["events"]),
               "the archive has every event", [(event["type"], event["units"]) for event in statement()["events"]])
        alarms = [alarm for other in c.names if other != site for alarm in c.alarms(other)]
        expect(not alarms, "no alarm is left", alarms or "")


@spot(FOUR_SITES, retention_s=RETENTION_S)
def steward_retires(c: Cluster) -> None:
    retire(c, c.cluster["stewards"][0], lambda: None)


@spot(FOUR_SITES, retention_s=RETENTION_S)
def payer_retires_through_faults(c: Cluster) -> None:
    def cut_and_restart() -> None:
        with c.cut("sin"):
            for site in "sin", "fra":
                c.do("restart", site)
            time.sleep(3)
        until(lambda: c.ready("fra") and c.status("sin", 0))

    retire(c, "sin", cut_and_restart)


@spot(FOUR_SITES, retention_s=RETENTION_S)
def heir_is_lost_in_a_retirement(c: Cluster) -> None:
    """The site that takes the steward's accounts dies while the rights and books are on their way to it."""
    accounts = [f"a{n}" for n in range(20)]
    c.open(*accounts)
    for account in accounts:
        c.surely(c.redeem, account, "job", 100, "fra")
    c.surely(c.call, "PUT", "/v1/sites/fra/retire", "fra", body="{}")
    heir = until(lambda: [site for site in c.status("fra", 0)["stewards"] if site != "fra"])[0]
    c.do("kill", heir)
    assert until(lambda: c.operate("fence", heir, "--for-ever"))
    (c.folder / "payments").write_text("".join(f"{account} opening 900\n" for account in accounts))
    assert c.operate("reopen", "--payments", str(c.folder / "payments"), "--count", str(len(accounts)))
    other, written_off = next(site for site in c.names if site not in ("fra", heir)), losses(c)
    expect(until(lambda: c.status("fra", 0)["retirement"] == "closed", 2 * RETENTION_S), "it still closes", c.status("fra", 0)["retirement"])
    left = {account: c.balance(account, other).get("remaining", 0) + written_off.get(account, 0) for account in accounts}
    expect(set(left.values()) == {800}, "every unit remains or is written off", left)
