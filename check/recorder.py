"""Plays many small stories against a cluster, then audits it. It judges nothing.

A recorder uses only accounts that start with its own name. Every promise is about one account, so
any number of recorders can run, on any machines, and their order of calls needs no shared clock.
"""

import asyncio
import gc
import itertools
import random
from collections import defaultdict

from wire import ANSWERS, Wire, mint, minted_site, now

SETTLE_S = 10
PATIENCE_S = 40
AUDIT_CALLS_AT_ONCE = 200
STALL_S = 0.05


class Recorder:
    def __init__(self, cluster, record, name, seed):
        self.wire = Wire(cluster, record)
        self.random = random.Random(f"{seed}/{name}")
        self.name = name
        self.sites = list(cluster["sites"])
        self.serial = itertools.count()
        self.attempts = defaultdict(lambda: defaultdict(list))
        self.ample = [self.account("ample") for _ in range(10)]
        self.scarce = [self.account("scarce") for _ in range(10)]
        self.private = [self.account("private") for _ in range(60)]
        self.give_up_at = now() + PATIENCE_S

    def account(self, kind):
        return f"{self.name}.{kind}{next(self.serial)}"

    def site(self, but=None):
        return self.random.choice([s for s in self.sites if s != but] or self.sites)

    def new_id(self, site):
        if self.random.random() < 0.5:
            return mint(site, self.random)
        return f"job/{next(self.serial)}+%?"

    async def once(self, op, site, account, request_id=None, units=None, node=None, **labels):
        if node is None:
            node = self.random.randrange(len(self.wire.nodes[site]))
        call = await self.wire.call(op, site, node, account, request_id, units, **labels)
        if request_id:
            self.attempts[account]["buy" if op == "buy" else "redeem", request_id].append(call)
        return call

    async def insist(self, op, site, account, request_id=None, units=None, roam=0.3, **labels):
        """Retries at other nodes, and with chance `roam` at other sites, until there is an answer."""
        for retry in itertools.count():
            call = await self.once(op, site, account, request_id, units, **labels)
            if call["code"] in ANSWERS or now() > self.give_up_at:
                return call
            await asyncio.sleep(min(1, 0.05 * 2 ** min(retry, 5)) * self.random.uniform(0.5, 1))
            if self.random.random() < roam:
                site = self.site(but=site)

    async def request(self, op, account, units, site=None):
        site = site or self.site()
        return await self.insist(op, site, account, self.new_id(site), units)

    async def linger(self):
        await asyncio.sleep(self.random.choice([0, 0, 0.05, 0.15, 0.4, 1.5]) * self.random.random())

    async def spend(self):
        account = self.random.choice(self.random.choice([self.ample, self.ample, self.scarce]))
        first = await self.request("redeem", account, self.random.randint(1, 20))
        if self.random.random() < 0.3:
            await self.linger()
            op = self.random.choice(["redeem", "redeem", "lookup"])
            units = first["units"] + (self.random.random() < 0.15)
            await self.once(op, self.site(), account, first["id"], units if op == "redeem" else None)

    async def top_up(self):
        account, units = self.random.choice(self.scarce), self.random.randint(1, 150)
        request_id = self.new_id(self.site())
        await asyncio.gather(*(self.insist("buy", self.site(), account, request_id, units)
                               for _ in range(self.random.randint(1, 2))))

    async def read(self):
        account = self.random.choice(self.ample + self.scarce)
        await self.once(self.random.choice(["read", "local"]), self.site(), account)

    async def open_small(self):
        account, units = self.account("small"), self.random.choice([1, 7, 100, 5000])
        await self.request("buy", account, units)
        await self.linger()
        return account, units

    async def race(self):
        account, units = await self.open_small()
        want = self.random.choice([units, units // 2 + 1])
        await asyncio.gather(*(self.request("redeem", account, want, site) for site in self.sites))

    async def scatter_then_take_all(self):
        account, units = await self.open_small()
        for site in self.random.sample(self.sites, min(len(self.sites), 3, units - 1)):
            units -= (await self.request("redeem", account, 1, site))["code"] == "yes"
        await self.linger()
        await self.request("redeem", account, units)
        await self.once("read", self.site(), account)

    async def one_id_at_two_sites(self):
        account, units = await self.open_small()
        site = self.site()
        request_id, want = self.new_id(site), self.random.choice([units, units // 4 + 1])
        other = self.random.choice([want, want, want // 2 + 1])
        await asyncio.gather(self.insist("redeem", site, account, request_id, want),
                             self.insist("redeem", self.site(but=site), account, request_id, other))
        await self.linger()
        if units > want:
            await self.request("redeem", account, units - want)
        await self.insist("redeem", self.site(), account, request_id, want)

    async def refused_then_topped_up(self):
        account, units = await self.open_small()
        refused = await self.request("redeem", account, units + 1)
        await self.once("lookup", self.site(), account, refused["id"])
        await self.request("buy", account, 1)
        await self.insist("redeem", refused["site"], account, refused["id"], units + 1)

    async def spend_local_rights(self):
        """Alone on its account, so that local reads on both sides show what the site held."""
        if not self.private:
            return
        account, site = self.private.pop(0), self.site()
        before = await self.once("local", site, account)
        if before["code"] == "yes":
            units = self.random.randint(1, max(1, min(50, before["reply"]["held"])))
            await self.insist("redeem", site, account, self.new_id(site), units, roam=0)
            await self.once("local", site, account)
        self.private.append(account)

    async def cut_off_then_topped_up(self):
        """Asks for one unit more than two sites hold, which only asking the other one can show."""
        if not self.private:
            return
        account, site = self.private.pop(0), self.site()
        other = self.site(but=site)
        reads = [await self.once("local", s, account) for s in (site, other)]
        units = sum(read["reply"]["held"] for read in reads if read["code"] == "yes") or 1
        await self.request("redeem", account, 1, other)
        first = await self.insist("redeem", site, account, self.new_id(site), units, roam=0)
        await self.request("buy", account, units, site)
        if first["code"] == "cut_off":
            await self.once("local", site, account)
            await self.insist("redeem", site, account, first["id"], units, roam=0)
            await self.once("local", site, account)
        self.private.append(account)

    async def misbehave(self):
        site, account = self.site(), self.random.choice(self.ample)
        units = self.random.choice([0, -1, 1.5, 2 ** 63, "1"])
        op = self.random.choice(["buy", "redeem"])
        await self.wire.call(op, site, 0, account, self.new_id(site), units, expect="invalid")
        old = mint(site, self.random, age_s=3 * 86400)
        await self.wire.call(op, self.site(), 0, account, old, 1, expect="expired")

    async def open(self):
        amounts = [(self.ample, 10 ** 7), (self.scarce, 200), (self.private, 10 ** 5)]
        await asyncio.gather(*(self.request("buy", a, units) for group, units in amounts for a in group))

    async def load(self, stories_per_s, is_over):
        stories = {self.spend: 76, self.top_up: 3, self.read: 8, self.race: 1.5,
                   self.scatter_then_take_all: 1, self.one_id_at_two_sites: 1.5,
                   self.refused_then_topped_up: 1, self.spend_local_rights: 7, self.misbehave: 0.5,
                   self.cut_off_then_topped_up: 1.5}
        self.wire.phase, self.give_up_at = "load", float("inf")
        running, due = set(), now()
        while not is_over():
            due += self.random.expovariate(stories_per_s)
            await asyncio.sleep(max(0, due - now()))
            story = asyncio.create_task(self.random.choices(list(stories), stories.values())[0]())
            running.add(story)
            story.add_done_callback(running.discard)
        stopped = now()
        self.give_up_at = stopped + SETTLE_S - 1
        await asyncio.gather(*running)
        await asyncio.sleep(stopped + SETTLE_S - now())

    async def audit(self):
        """Reads first, as they must be right by now. Replays last, when a forgotten ID is refused."""
        accounts = [(a,) for a in self.attempts]
        ids = [(a, op, i) for a in self.attempts for op, i in self.attempts[a]]
        steps = [("settled", self.read_back, accounts), ("resolve", self.resolve, ids),
                 ("resolved", self.read_again, accounts), ("drain", self.drain, accounts), ("replay", self.replay, ids)]
        for self.wire.phase, step, items in steps:
            self.give_up_at, queue = now() + PATIENCE_S, iter(items)

            async def work():
                for item in queue:
                    await step(*item)

            await asyncio.gather(*(work() for _ in range(AUDIT_CALLS_AT_ONCE)))

    async def read_back(self, account):
        """A global read makes sites report, which may move rights. So the local ones go before it."""
        await asyncio.gather(*(self.insist("local", s, account, roam=0) for s in self.sites))
        await self.insist("read", self.site(), account)

    async def read_again(self, account):
        """With every ID's fate known, this read must be exact."""
        await self.insist("read", self.site(), account)

    def yes_units(self, account, op, request_id):
        calls = self.attempts[account][op, request_id]
        return max((c["reply"]["units"] for c in calls if c["code"] == "yes"), default=0)

    async def resolve(self, account, op, request_id):
        calls = self.attempts[account][op, request_id]
        if max(c["units"] or 0 for c in calls) > self.yes_units(account, op, request_id):
            units = calls[0]["units"] if op == "buy" else None
            await self.insist("buy" if op == "buy" else "lookup", self.site(), account, request_id, units)

    async def drain(self, account):
        rest = sum(self.yes_units(account, op, i) * (1 if op == "buy" else -1)
                   for op, i in list(self.attempts[account]))
        for units, expect in [(rest, "yes")] * (rest > 0) + [(1, "insufficient")]:
            site = self.site()
            await self.insist("redeem", site, account, self.new_id(site), units, roam=0, expect=expect)

    async def replay(self, account, op, request_id):
        yeses = [c for c in self.attempts[account][op, request_id] if c["op"] == op and c["code"] == "yes"]
        if yeses:
            yes = max(yeses, key=lambda c: c["units"])
            site = self.site() if self.random.random() < 0.2 else minted_site(request_id) or yes["site"]
            await self.insist(op, site, account, request_id, yes["units"], roam=0)

    async def watch_own_stalls(self):
        """So that the recorder's own delays can be told from the cluster's."""
        while True:
            before = now()
            await asyncio.sleep(0.01)
            if now() - before > STALL_S:
                self.wire.write(dict(op="stall", sent=before, got=now()))

    async def run(self, stories_per_s, is_over):
        watch = asyncio.create_task(self.watch_own_stalls())
        await self.open()
        await self.load(stories_per_s, is_over)
        await self.audit()
        watch.cancel()
        self.wire.write(dict(op="end"))


def record(cluster, path, name, seed, stories_per_s, is_over):
    gc.disable()  # Its pauses would pass for the cluster's.
    with open(path, "w") as out:
        asyncio.run(Recorder(cluster, out, name, seed).run(stories_per_s, is_over))
