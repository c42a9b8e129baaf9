"""The scripted cases of `spot` about refunds, withdrawals, freezes, the feed and the archive."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

from feed_answers import change
from staging import Cluster, expect, minted, spot, until


def refund(c: Cluster, account: str, key: str, total: int, site: str = "iad") -> dict:
    return c.call("PUT", f"/v1/accounts/{account}/redemptions/{quote(key, safe='')}/refund", site, body=json.dumps(dict(units=total)))


def freeze(c: Cluster, account: str, site: str = "iad", method: str = "PUT") -> dict:
    return c.call(method, f"/v1/accounts/{account}/freeze", site)


def events(c: Cluster, account: str) -> list[dict]:
    return [event for site in c.names for event in c.call("GET", f"/v1/events?account={quote(account)}", site)["events"]]


def losses(c: Cluster) -> dict[str, int]:
    return {loss["account"]: loss["units"] for loss in json.loads(c.operate("credit", "--json"))["accounts"]}


def command(c: Cluster, *words: object) -> subprocess.CompletedProcess[str]:
    return c.escrow(*words, "--insecure", "--config", c.prod / "cluster.json")


def told(done: subprocess.CompletedProcess[str]) -> str:
    return f"{done.returncode} {(done.stdout + done.stderr).strip()}"


@spot()
def billing_inputs(c: Cluster) -> None:
    c.open("acme")
    c.surely(c.redeem, "acme", "job", 50)
    bodies = ["", "{}", "[]", '{"total":1}', '{"units":1,"units":2}', *(f'{{"units":{n}}}' for n in (0, -1, 1.5, '"1"', "null", 2 ** 53, 2 ** 64))]
    queries = ["after=-1", "after=x", "after=1.5", f"after={2 ** 64}", "after=99999", "limit=0", "limit=10001", "account=a%20b", "afte=1",
               "after=0&after=1"]
    bad = [*(("PUT", "/v1/accounts/acme/redemptions/job/refund", body) for body in bodies),
           *(("POST", "/v1/accounts/acme/withdrawals", body) for body in bodies),
           *(("GET", f"/v1/events?{query}", None) for query in queries), *(("GET", f"/v1/accounts?from={n}", None) for n in (-1, "x", 2 ** 64)),
           ("POST", "/v1/accounts/acme/redemptions/job/refund", '{"units":1}'), ("PUT", "/v1/accounts/acme/withdrawals/job/refund", '{"units":1}'),
           ("PUT", "/v1/accounts/acme/freeze", '{"frozen":false}'), ("POST", "/v1/accounts/acme/freeze", None), ("GET", "/v1/accounts/acme/freeze", None)]
    replies = {call: c.call(*call[:2], body=call[2], Idempotency_Key="new" if call[0] == "POST" else None) for call in bad}
    wrong = {call: reply["status"] for call, reply in replies.items() if reply["code"] != "invalid"}
    expect(not wrong, "a bad call is `invalid`", wrong or "")
    expect(c.balance("acme").get("remaining") == 850 and c.redeem("acme", "next", 1)["code"] == "yes", "and changes nothing")
    for account, key in zip(["a+b@x.io", "o'neil", "a|b=c~", "1e3", "x" * 64, "-x"], ["a/b", "job/refund", "%41+?#", 'q"\\<', "x" * 255,
                                                                                      "0FA85F64-5717-4562-b3fc-2c963f66afa6"]):
        c.surely(c.buy, account, key, 10)
        answers = [c.redeem(account, key, 3), refund(c, account, key, 2, "sin"), c.write("withdrawals", account, key, 9, "sin", 0)]
        feed = events(c, account)
        expect([reply.get("units") for reply in answers] == [3, 2, 9] and [e["id"] for e in feed if "id" in e] == [key] * 3
               and sum(map(change, feed)) == 0, f"the account {account:.12} and the ID {key:.12} stay as they were sent")
    most = 150 * 10 ** 12
    c.surely(c.buy, "rich", "opening", most)
    c.surely(c.redeem, "rich", "all", most)
    expect(refund(c, "rich", "all", most // 2 + 1)["code"] == "invalid" and c.balance("rich").get("purchased") == most,
           "no site refunds more than half of what it may sell")


@spot()
def billing_commands(c: Cluster) -> None:
    c.open("acme")
    c.surely(c.redeem, "acme", "job", 50)
    c.surely(c.hold, "acme", "running", 100, "sin")
    for words, status in [("refund acme job --total=51", 3), ("refund acme job --total=0", 2), ("refund acme nothing", 3),
                          ("refund acme job --total=20", 0), ("refund acme job", 0), ("refund acme job", 0), ("withdraw acme 801", 3),
                          ("withdraw acme 300 --up-to --id=w", 0), ("withdraw acme 300 --up-to --id=w", 0),
                          ("withdraw acme 600 --up-to --id=x", 0), ("withdraw acme 600 --up-to --id=x", 0), ("buy acme 70", 0),
                          ("withdraw acme 600 --up-to --id=x --site=sin", 0), ("withdraw acme 70", 0),
                          ("close acme", 4), ("redeem acme 1", 3), ("capture acme running 60 --site=sin", 0), ("close acme", 0), ("close acme", 0)]:
        done = command(c, *words.split())
        expect(done.returncode == status, f"escrow {words} exits {status}", told(done))
    books = dict(remaining=0, refunded=50, withdrawn=910)
    expect(books.items() <= c.balance("acme").items(), "each counted once", c.balance("acme"))


@spot()
def export_and_import(c: Cluster) -> None:
    """The export goes back into the same cluster, so each balance doubles once."""
    balances, path = {"acme": 7, "1e3": 75 * 10 ** 12, "o'neil+x": 900}, c.folder / "balances.jsonl"
    for (account, units), site in zip(balances.items(), c.names):
        c.surely(c.buy, account, minted(site), units, site)
    c.surely(c.hold, "acme", "running", 5)
    with c.cut("sin"):
        expect((done := command(c, "export", c.folder / "partial.jsonl")).returncode == 4, "an export in a cut exits with 4", told(done))
    time.sleep(1)
    done = command(c, "export", path)
    lines = path.read_text().splitlines()
    expect({line["account"]: line["units"] for line in map(json.loads, lines)} == balances, "an export has what remains", told(done))
    for batch, text, status in [("bad", [*lines, '{"account": "a b", "units": 1}'], 2), ("first", lines, 0), ("first", lines, 0), ("first", lines[::-1], 0),
                                ("first", lines[1:], 0)]:
        path.write_text("\n".join(text))
        expect((done := command(c, "import", path, "--batch", batch)).returncode == status, f"an import exits with {status}", told(done))
    found = {account: c.balance(account).get("remaining") for account in balances}
    expect(found == {account: 2 * units for account, units in balances.items()}, "a bad file and the reruns add nothing", found)


@spot()
def freeze_orders_cross_in_a_cut(c: Cluster) -> None:
    c.open("acme")
    with c.cut("sin"):
        time.sleep(1.5)
        answers = [freeze(c, "acme", "sin", method) for method in ("PUT", "DELETE", "PUT", "DELETE")] + [freeze(c, "acme")]
        expect(all(reply.get("complete") is False and reply["took"] < 2 for reply in answers), "each side answers in time", answers)
    assert until(lambda: freeze(c, "acme").get("complete"))
    time.sleep(3)
    codes = [c.redeem("acme", f"job-{site}", 1, site)["code"] for site in c.names]
    expect(codes == ["frozen"] * 3, "no earlier call undoes a complete freeze", codes)


def refunds_meet_a_fence(c: Cluster, lost: str) -> None:
    """iad and the lost site charge each ID. Refunds come before the loss, in its cut, and after the fence."""
    cases = {f"a{here}-{there}-{early}-{alone}": (here, there, early, alone) for here, there in [(10, 30), (30, 10), (20, 20)]
             for early in (0, 5, 20) for alone in (False, True)}
    c.open(*cases)

    def charge_and_refund(account: str) -> None:
        here, there, early, _ = cases[account]
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda site, units: c.redeem(account, "job", units, site), ["iad", lost], [here, there]))
        for site in ["iad", lost] * bool(early):
            refund(c, account, "job", early, site)

    with ThreadPoolExecutor(len(cases)) as pool:
        list(pool.map(charge_and_refund, [account for account in cases if not cases[account][3]]))
        time.sleep(3)
        with c.cut(lost):
            time.sleep(1.5)
            list(pool.map(charge_and_refund, [account for account in cases if cases[account][3]]))
            in_the_cut = dict(zip(cases, pool.map(lambda account: refund(c, account, "job", 8), cases)))
            c.do("kill", lost)
    time.sleep(2)
    assert c.operate("fence", lost, "--for-ever")
    afterwards = {account: [refund(c, account, "job", here) for _ in range(2)] for account, (here, *_) in cases.items()}
    written_off = losses(c)
    expect(all(replies[-1]["code"] == "yes" for replies in afterwards.values()), "a survivor's charge is refunded after the fence")
    for account, (here, there, early, alone) in cases.items():
        answers = [in_the_cut[account], *afterwards[account]]
        refunded = max(early, *(reply.get("units", 0) for reply in answers))
        due, remaining = 900 - max(here, there) + refunded, c.balance(account, "iad")["remaining"]
        lost_too = written_off.get(account, 0)
        expect(remaining <= due <= remaining + lost_too and (alone or due == remaining + lost_too), f"{account} pays its largest charge less its refund",
               f"{remaining} remain and {lost_too} are written off, of {due}; {[reply.get('units', reply['code']) for reply in answers]}")


@spot()
def refunds_meet_a_payers_fence(c: Cluster) -> None:
    refunds_meet_a_fence(c, "sin")


@spot()
def refunds_meet_a_stewards_fence(c: Cluster) -> None:
    refunds_meet_a_fence(c, "fra")


@spot()
def refund_of_a_fenced_sites_charge(c: Cluster) -> None:
    """sin pays for all or most of an ID, and is lost. Refunds are made before its fence, after it, and of a duplicate."""
    c.open("before", "after", "duplicate")
    c.surely(c.redeem, "duplicate", "job", 50, "sin")
    c.surely(c.redeem, "before", "job", 800, "sin")
    c.surely(c.redeem, "before", "job", 800, "iad")  # Only a replay fits, so iad learns of the charge.
    c.surely(c.redeem, "after", "job", 10, "iad")
    time.sleep(2)
    c.surely(c.redeem, "after", "job", 30, "sin")
    time.sleep(3)
    c.do("kill", "sin")
    time.sleep(2)
    c.surely(c.redeem, "duplicate", "job", 50, "iad")
    answers = dict(before=refund(c, "before", "job", 800), duplicate=refund(c, "duplicate", "job", 50))
    expect(answers["before"]["code"] == "unavailable", "no site says yes for a payer that is out of reach", answers["before"])
    assert c.operate("fence", "sin", "--for-ever")
    for account, charge in ("before", 800), ("after", 30), ("duplicate", 50):
        if account != "duplicate":
            answers[account] = refund(c, account, "job", charge)
        due, remaining, written_off = 900 - charge + answers[account].get("units", 0), c.balance(account)["remaining"], losses(c).get(account, 0)
        expect(answers[account]["code"] == "yes" and remaining + written_off == due, f"an acknowledged refund is paid or written off ({account})",
               f"{remaining} remain and {written_off} are written off, of {due}; {answers[account]}")


@spot()
def refund_races_its_payers_return(c: Cluster) -> None:
    """sin refunds its duplicates of iad's charges while iad is cut off, so iad must pay. Callers ask for those units as the cut heals."""
    accounts = [f"a{n}" for n in range(30)]
    c.open(*accounts)

    def first_verdicts(account: str) -> tuple[int, str]:
        time.sleep(0.02 * accounts.index(account))
        if accounts.index(account) % 2:
            return until(lambda: (view := c.balance(account, "sin")).get("complete") and view)["refunded"], "yes"
        return 5, until(lambda: (code := c.redeem(account, "next", 895, "sin")["code"]) in ("yes", "insufficient") and code)

    with ThreadPoolExecutor(len(accounts)) as pool:
        with c.cut("iad"):
            for site in "iad", "sin":
                time.sleep(1.5)
                list(pool.map(lambda account: c.surely(c.redeem, account, "job", 10, site), accounts))
            told = list(pool.map(lambda account: refund(c, account, "job", 5, "sin")["code"], accounts))
        verdicts = list(pool.map(first_verdicts, [account for account, code in zip(accounts, told) if code == "yes"]))
    expect(set(told) == {"yes"}, "a site refunds its own charges in a cut", told)
    expect(all(units == 5 for units, _ in verdicts), "a complete balance has every acknowledged refund", verdicts[1::2])
    expect(all(code == "yes" for _, code in verdicts), "its units are not refused as insufficient", verdicts[::2])


@spot()
def frozen_overtakes_an_attempt(c: Cluster) -> None:
    """A redemption waits for rights over a slow link, and is told `unavailable`. Its retry meets a freeze, so the job is refused."""
    c.open("acme")
    key = minted("sin")
    with ThreadPoolExecutor() as pool, c.cut("sin"):
        time.sleep(0.05)
        first = pool.submit(c.redeem, "acme", key, 5, "iad")
        parked = c.redeem("acme", "large", 800, "sin")
        assert first.result()["code"] == "unavailable"
        c.surely(freeze, c, "acme", "sin")
        retries = {key: c.redeem("acme", key, 5, "sin")["code"], "large": c.redeem("acme", "large", 800, "sin")["code"]}
        c.surely(freeze, c, "acme", "sin", "DELETE")
    time.sleep(4)
    for key, code in retries.items():
        expect((code, c.lookup("acme", key)["code"]) != ("frozen", "yes"), "no attempt is charged after its retry was refused", (parked["code"], code))


@spot("iad", nodes=3)
def paused_node_redeems_after_frozen(c: Cluster) -> None:
    """An attempt waits at a paused follower, and its caller hangs up. The retry is `frozen`, so the job is refused."""
    c.surely(c.buy, "acme", "opening", 900, "iad")
    c.surely(freeze, c, "acme")
    sleeper, other = c.followers("iad")
    keys = ["job", minted("iad")]
    c.do("pause", "iad", sleeper)
    for key in keys:
        assert [c.redeem("acme", key, 30, node=node, timeout_s=1)["code"] for node in (sleeper, other)] == ["timeout", "frozen"]
    c.surely(c.call, "DELETE", "/v1/accounts/acme/freeze", node=other)
    c.do("resume", "iad", sleeper)
    time.sleep(3)
    expect(c.balance("acme", "iad").get("remaining") == 900, "no attempt is charged after its retry was refused", c.balance("acme", "iad"))


@spot("iad", nodes=3)
def paused_node_undoes_a_freeze(c: Cluster) -> None:
    """An unfreeze waits at a paused follower, and its caller hangs up and retries. The account is then frozen again."""
    c.surely(c.buy, "acme", "opening", 900, "iad")
    sleeper, other = c.followers("iad")
    c.do("pause", "iad", sleeper)
    orders = [("PUT", other), ("DELETE", sleeper), ("DELETE", other), ("PUT", other)]
    assert [c.call(method, "/v1/accounts/acme/freeze", node=node, timeout_s=2).get("complete") for method, node in orders] == [True, None, True, True]
    c.do("resume", "iad", sleeper)
    time.sleep(3)
    reply = c.redeem("acme", "job", 900, node=other)
    expect(reply["code"] == "frozen", "no earlier call undoes a complete freeze", reply)


@spot("iad,fra", nodes=3)
def paused_node_undoes_a_far_freeze(c: Cluster) -> None:
    """The same, but the later orders are given at another site, and the paused node's leader dies before it wakes."""
    c.open("acme")
    sleeper, other = c.followers("iad")
    leader = c.leader("iad")
    c.do("pause", "iad", sleeper)
    assert c.call("DELETE", "/v1/accounts/acme/freeze", node=sleeper, timeout_s=2)["code"] == "timeout"
    assert all(until(lambda: freeze(c, "acme", "fra", method).get("complete")) for method in ("DELETE", "PUT"))
    c.do("kill", "iad", leader)
    c.do("resume", "iad", sleeper)
    time.sleep(5)
    codes = [c.redeem("acme", "job", 1, site, other)["code"] for site in c.names]
    expect(codes == ["frozen"] * 2, "no earlier call undoes a complete freeze", codes)
