"""The scripted cases of `spot` about a divided cluster, by docs/parts.md."""

import time

from staging import Cluster, expect, spot, until
from wire import now


@spot("iad,fra", nodes=[5, 1], parts=2)
def one_primary_stops_only_its_part(c: Cluster) -> None:
    accounts = [f"acme-{n}" for n in range(20)]
    c.open(*accounts, units=90_000)
    expect(c.call("GET", "/v1/events", "fra")["status"] == 400, "a read of the feed without `part` gets 400")
    for account in accounts:
        c.surely(c.redeem, account, "first", 10)
    part_of = {event["account"]: part for part in range(2) for event in c.call("GET", f"/v1/events?part={part}")["events"]}
    for how, undo in ("pause", "resume"), ("kill", "restart"):
        status = until(lambda: [s for node in c.members("iad") if (s := c.status("iad", node)).get("leads") and len(set(s["primaries"]) - {-1}) == 2])[0]
        sequencer = next(node for node in c.members("iad") if c.status("iad", node).get("leads"))
        part, victim = next((part, node) for part, node in enumerate(status["primaries"]) if node != sequencer)
        others, replies, end = [node for node in c.members("iad") if node != victim], [], now() + 3
        c.do(how, "iad", victim)
        while now() < end:
            replies += [c.redeem(account, f"job-{now()}", 1, node=others[n % 4]) for n, account in enumerate(accounts) if part_of[account] != part]
        late = [reply for reply in replies if reply["code"] != "yes" or reply["took"] > 0.5]
        expect(not late, f"after a primary's {how}, all {len(replies)} calls of the other part are in time", late or max(r["took"] for r in replies))
        expect(all(c.redeem(account, how, 1, node=others[0])["code"] == "yes" for account in accounts), "and by then its own part serves again")
        c.do(undo, "iad", victim)
        assert until(lambda: c.ready("iad"))
        time.sleep(3)


@spot("iad", nodes=3, parts=2)
def another_number_of_parts_is_refused(c: Cluster) -> None:
    c.surely(c.buy, "acme", "opening", 900, "iad")
    c.do("kill", "iad", 2)
    c.edit(lambda file: file.update(parts=3))
    c.hand_out([("iad", 2)])
    c.start("iad", 2)
    has_stopped = until(lambda: not c.pid("iad", 2))
    expect(has_stopped, "a node refuses a data folder with another number of parts", (c.home("iad", 2) / "node.log").read_text()[-250:])
    expect(until(lambda: c.redeem("acme", "job", 900)["code"] == "yes", 5), "the others serve on")
