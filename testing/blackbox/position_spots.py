"""The scripted case of `spot` in which a site lists more than 64 nodes, by docs/operating.md."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from staging import Cluster, expect, spot, until

POSITIONS = 64
BOUGHT = 1_000_000
CALLERS = 16


@spot("iad,fra", nodes=[3, 1])
def nodes_past_the_64th(c: Cluster) -> None:
    """Callers retry each ID until it has a yes, while every node is replaced twice and leaders are killed."""
    c.cluster["sites"]["iad"] = [f"http://{c.address('iad', node)}:8100" for node in range(POSITIONS + 4)]
    c.open("acme", units=BOUGHT)
    jobs, over, yeses, others = itertools.count(), threading.Event(), [], set()

    def call() -> None:
        while not over.is_set():
            key = f"job-{next(jobs)}"
            for _ in range(100):
                if (code := c.redeem("acme", key, 1, node=random.choice(c.members("iad")), timeout_s=1)["code"]) == "yes":
                    yeses.append(key)
                    break
                others.add(code)
                time.sleep(0.2)
            time.sleep(0.05)

    def replace(old: int, position: int) -> None:
        new = c.list_node("iad")
        c.retire("iad", old)
        c.hand_out([*c.everyone(), ("iad", new)])
        before = c.status("iad", old)["members"]
        c.start("iad", new)
        c.roster["iad"].append(new)
        assert until(lambda: c.ready("iad", [new]), 60), c.status("iad", new)
        assert until(lambda: len(now := c.status("iad", new).get("members", [])) == 3 and now != before), c.status("iad", new)
        expect(position in c.status("iad", new)["members"], f"iad-{new} has position {position}", c.status("iad", new)["members"])
        c.roster["iad"].remove(old)
        c.do("kill", "iad", old)
        c.do("restart", "iad", c.leader("iad"))
        assert until(lambda: c.ready("iad"), 60)

    with ThreadPoolExecutor(CALLERS) as callers:
        calls = [callers.submit(call) for _ in range(CALLERS)]
        try:
            replace(0, 3)
            replace(1, 4)
            for _ in range(5, POSITIONS):
                c.retire("iad", c.list_node("iad"))
            for old, position in (2, 0), (3, 1), (4, 5):  # In the order of `retired`.
                replace(old, position)
            c.do("restart", "iad", 0, 1, 2)
            assert until(lambda: all(c.ask("iad", node, "/livez") is not None or not c.pid("iad", node) for node in range(3)))
            codes = set()
            for attempt in range(30):
                time.sleep(0.2)
                codes.add(c.redeem("acme", f"ghost-{attempt}", 1, node=attempt % 3, timeout_s=1)["code"])
            expect(codes <= {"unavailable", "timeout"}, "the founders, back on their old disks and files, decide nothing", codes)
            c.do("restart", "iad")
            expect(until(lambda: c.ready("iad"), 60), "the site restarts beside them", c.alarms("iad", POSITIONS))
        finally:
            over.set()
        for each in calls:
            each.result()
        expect(not others & {"insufficient", "id_reused", "expired"}, "no caller was refused wrongly", others)
        left = BOUGHT - len(yeses)
        expect(until(lambda: c.balance("acme").get("remaining") == left, 10), f"the balance is exact after {len(yeses)} yeses", c.balance("acme"))
        c.surely(c.redeem, "acme", "rest", left, "fra")
        replays = callers.map(lambda key: c.redeem("acme", key, 1, node=random.choice(c.members("iad"))).get("replayed"), yeses)
        expect(all(replays), "every yes replays on the empty account")
