"""Plays many small stories against a cluster, then audits it. It judges nothing.

A recorder uses only accounts that start with its own name. Every promise is about one account, so
any number of recorders can run, on any machines, and their order of calls needs no shared clock.
"""

import asyncio
import contextvars
import gc
import itertools
import multiprocessing
import random
import time
from collections import defaultdict

from wire import ANSWERS, PHASE, Wire, mint, minted_at, minted_site, now

SETTLE_S = 10
PATIENCE_S = 40
AUDIT_CALLS_AT_ONCE = 200
STALL_S = 0.05
IMPATIENT_S = 0.35
NOTICE_S = 0.6
LONGEST_WAIT_FOR_A_FAULT_S = 15
READS_UNTIL_A_HEAL = 30
DRAINED_AT_ONCE = 40  # Accounts whose whole audit runs as soon as the ten seconds are up.
LAST_RETRY = 0.8  # With a short retention period, an own ID is sent for this share of it.
STEP_ENDS: contextvars.ContextVar[float | None] = contextvars.ContextVar("step_ends", default=None)  # Each half of the audit has its own patience.
TRIES_AT_AN_HEIR = 4  # It decides no unknown own-ID purchase until it is reopened, and some lookups not for a day.


class Omens:
    """What the process that makes the faults tells the recorders. The last four events concern the site to be lost."""

    def __init__(self, lost_site=None):
        self.lost_site = lost_site
        self.over, self.doomed, self.gone, self.fenced, self.reopened = (multiprocessing.Event() for _ in range(5))
        self.drained = multiprocessing.Event()  # While it is set, callers keep away.
        self.fault_at, self.fault_site = multiprocessing.Value("d"), multiprocessing.Array("c", 64)
        self.faulty_s = multiprocessing.Value("d")  # For how long, in all, some link was cut or some node down.
        self.listed = multiprocessing.RawArray("Q", 30)

    def list_nodes(self, demo):
        """The nodes to which callers are sent, as a set of bits for each site."""
        for number, site in enumerate(demo.cluster["sites"]):
            self.listed[number] = sum(1 << node for node in demo.members(site))

    def announce(self, site):
        """Returns when the fault is due, so that callers can aim at its first instants."""
        self.fault_site.value, self.fault_at.value = site.encode(), now() + NOTICE_S
        time.sleep(NOTICE_S)


class Recorder:
    def __init__(self, cluster, record, name, seed, omens):
        self.omens = omens
        self.wire = Wire(cluster, record, omens.drained.is_set)
        self.random = random.Random(f"{seed}/{name}")
        self.name = name
        self.serial = itertools.count()
        self.attempts = defaultdict(lambda: defaultdict(list))
        self.last_reads = {}
        self.retention_s, self.chores = cluster.get("retention_s"), set()
        self.reuses_ids, self.is_impatient = cluster.get("reuse"), cluster.get("impatient")
        self.ample = [self.account("ample") for _ in range(10)]
        self.scarce = [self.account("scarce") for _ in range(10)]
        self.private = [self.account("private") for _ in range(60)]
        self.idle = [self.account("idle") for _ in range(10)]
        self.give_up_at = now() + PATIENCE_S

    @property
    def sites(self):
        return [s for s in self.wire.nodes if (s != self.omens.lost_site or not self.omens.gone.is_set()) and self.nodes(s)]

    def nodes(self, site):
        listed = self.omens.listed[list(self.wire.nodes).index(site)]
        return [n for n in range(len(self.wire.nodes[site])) if listed >> n & 1 or not any(self.omens.listed)]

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
            node = self.random.choice(self.nodes(site))
        if self.retention_s and op == "redeem" and not self.attempts[account][op, request_id] and self.wire.phase == "load":
            self.chores.add(asyncio.create_task(self.before_it_is_forgotten(account, request_id)))
        call = await self.wire.call(op, site, node, account, request_id, units, **labels)
        if request_id:
            self.attempts[account]["buy" if op == "buy" else "redeem", request_id].append(call)
        return call

    async def insist(self, op, site, account, request_id=None, units=None, roam=0.3, **labels):
        """Retries at other nodes, and with chance `roam` at other sites, until there is an answer."""
        heir_decides = not minted_site(request_id) and (op in ("lookup", "lookup_withdrawal", "refund") or op == "buy" and not self.omens.reopened.is_set())
        tries_left = TRIES_AT_AN_HEIR
        for retry in itertools.count():
            call = await self.once(op, site, account, request_id, units, **labels)
            tries_left -= heir_decides and call["code"] == "unavailable" and self.omens.fenced.is_set()
            give_up_at = STEP_ENDS.get() or self.give_up_at
            if call["code"] in ANSWERS or now() > give_up_at or not tries_left or self.too_old(account, op, request_id):
                return call
            await asyncio.sleep(min(1, 0.05 * 2 ** min(retry, 5)) * self.random.uniform(0.5, 1))
            if self.random.random() < roam or site not in self.sites:
                site = self.site(but=site)

    def too_old(self, account, op, request_id):
        """An own ID that is sent after the retention period would rightly be charged again."""
        calls = self.attempts[account].get(("redeem", request_id)) if self.retention_s and op in ("redeem", "lookup") else None
        return bool(calls) and not minted_site(request_id) and now() > calls[0]["sent"] + LAST_RETRY * self.retention_s

    async def before_it_is_forgotten(self, account, request_id):
        """The audit would come too late to learn an ID's fate, or to replay it."""
        start = now()
        for phase, step, share in ("resolve", self.resolve, 0.4), ("replay", self.replay, self.random.uniform(0.5, 0.75)):
            await asyncio.sleep(start + share * self.retention_s - now())
            if self.wire.phase == "load" and not self.omens.over.is_set():
                PHASE.set(phase if phase == "resolve" else None)
                await step(account, "redeem", request_id)
        self.chores.discard(asyncio.current_task())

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

    async def ask_for_most_then_read(self):
        """In a cut this sets loans moving between holders, and the read ends at the heal, on an idle account."""
        account, units = await self.open_small()
        site = self.site()
        await self.insist("redeem", site, account, self.new_id(site), units - units // self.random.randint(2, 9), roam=0)
        for _ in range(READS_UNTIL_A_HEAL):
            read = await self.once("read", self.site(), account)
            if read.get("reply", {}).get("complete") or self.omens.over.is_set():
                break
            await asyncio.sleep(0.1)

    async def one_id_at_two_sites(self):
        account, units = await self.open_small()
        site = self.site()
        request_id, want = self.new_id(site), self.random.choice([units, units // 4 + 1])
        other = self.random.choice([want, want, want // 2 + 1])
        await asyncio.gather(self.insist("redeem", site, account, request_id, want),
                             self.insist("redeem", self.site(but=site), account, request_id, other))
        looks_up = other != want and self.random.random() < 0.7
        if looks_up:
            await self.once("lookup", self.site(), account, request_id)
        await self.linger()
        if looks_up:
            await self.once("lookup", self.site(), account, request_id)
        if units > want:
            await self.request("redeem", account, units - want)
        await self.insist("redeem", self.site(), account, request_id, want)

    async def ids_at_every_site(self):
        """A few own IDs go to many sites as a fault begins, with equal or different amounts. Then callers take the rest."""
        account, units = self.account("everywhere"), self.random.choice([12, 60, 900])
        await self.request("buy", account, units)
        await self.near_the_next_fault(-0.4, self.random.choice([0.1, 3]))

        async def send(request_id, amounts, site):
            await self.linger()
            await self.insist("redeem", site, account, request_id, self.random.choice(amounts))

        jobs = {f"job/{next(self.serial)}": self.random.sample([1, units // 12, units // 6, units // 4, units // 2, units],
                                                               self.random.choice([1, 3])) for _ in range(self.random.randint(1, 3))}
        await asyncio.gather(*(send(job, amounts, site) for job, amounts in jobs.items() for site in self.sites))
        await self.once("read", self.site(), account)
        await self.linger()
        rest = units - sum(self.yes_units(account, "redeem", job) for job in jobs)
        if rest > 0:
            rivals = [f"job/{next(self.serial)}" for _ in range(2)]
            await asyncio.gather(*(self.insist("redeem", site, account, self.random.choice(rivals), rest) for site in self.sites))
        await asyncio.gather(*(send(job, amounts, self.site()) for job, amounts in jobs.items()))

    async def take_back_a_fresh_duplicate(self):
        """Every site charges one ID from its own rights. The next request needs the units of all the extra charges."""
        account, request_id = self.account("fresh"), f"job/{next(self.serial)}"
        await self.request("buy", account, 900)
        await asyncio.sleep(1.5)
        await asyncio.gather(*(self.once("redeem", site, account, request_id, self.random.choice([50, 50, 30, 70])) for site in self.sites))
        await self.request("redeem", account, 900 - self.yes_units(account, "redeem", request_id))

    async def redeem_around_a_lookup(self):
        """The redemption is sent while a lookup of its ID is open, or as soon as that has said 404."""
        account, site = self.random.choice(self.ample), self.site()
        request_id = self.new_id(site)
        lookup = asyncio.create_task(self.once("lookup", self.random.choice([site, self.site()]), account, request_id))
        await asyncio.wait([lookup], timeout=self.random.choice([None, self.random.uniform(0, 0.3)]))
        await self.insist("redeem", site, account, request_id, 1, roam=0)
        await lookup

    async def retry_an_old_id(self) -> None:
        """By now its record may lie only on disk, where another node than the leader may look it up."""
        account = self.random.choice(self.ample)
        op, request_id = self.random.choice(list(self.attempts[account]))
        await self.replay(account, op, request_id)

    async def refused_then_topped_up(self):
        account, units = await self.open_small()
        refused = await self.request("redeem", account, units + 1)
        await self.once("lookup", self.site(), account, refused["id"])
        await self.request("buy", account, 1)
        await self.insist("redeem", refused["site"], account, refused["id"], units + 1)

    async def one_id_for_everything(self):
        account, units = self.account("small"), self.random.randint(2, 9)
        await self.insist("buy", self.site(), account, "same", units)
        await self.insist("redeem", self.site(), account, "same", self.random.randint(1, units))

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

    async def near_the_next_fault(self, earliest_s, latest_s):
        """Returns the site that the fault strikes, or any site if no fault is announced."""
        since = now()
        while self.omens.fault_at.value + earliest_s < since:
            if self.omens.over.is_set() or now() > since + LONGEST_WAIT_FOR_A_FAULT_S:
                return self.site()
            await asyncio.sleep(0.1)
        site = self.omens.fault_site.value.decode()
        await asyncio.sleep(self.omens.fault_at.value + self.random.uniform(earliest_s, latest_s) - now())
        return site

    async def stop_at_a_refusal(self, **hasty):
        """An attempt is left undecided as a fault begins. The caller gets a refusal or a 404, and never asks again.

        A top-up follows, so that an attempt that is still on its way would find units. The audit looks the ID up.
        """
        account, units = self.account("refused"), self.random.choice([3, 900, 900, 1001])
        await self.request("buy", account, 1000)
        struck = await self.near_the_next_fault(-0.2, self.random.choice([0.2, 0.2, 1.5]))
        other = self.site(but=struck)
        home, first_site = self.random.choice([(struck, other), (struck, other), (other, struck), (struck, struck), (other, other)])
        request_id = self.new_id(home) if home == first_site else mint(home, self.random)
        call = await self.once("redeem", first_site, account, request_id, units, **hasty)
        op = "lookup" if units == 3 else self.random.choice(["redeem", "redeem", "lookup"])
        if call["code"] not in ANSWERS:
            call = await self.insist(op, home, account, request_id, units if op == "redeem" else None, roam=0)
        if call["code"] != "yes" and self.random.random() < 0.6:
            await self.insist("buy", home, account, mint(home, self.random), 1000, roam=0)

    async def hang_up_then_stop(self):
        """The same, but this caller hangs up on its first attempt, and is told nothing."""
        await self.stop_at_a_refusal(patience_s=0.5)

    async def retry_amid(self, credit, account, units):
        """A caller with a short timeout keeps asking for too much, and once more as soon as the credit has been acknowledged."""
        site = self.site()
        request_id, due = self.new_id(site), now() + self.random.uniform(1.2, 2.4)

        async def ask(**labels):
            return (await self.once("redeem", site, account, request_id, units, **labels))["code"]

        async def keep_asking():
            while now() < due + 0.5 and await ask(patience_s=IMPATIENT_S) != "yes":
                await asyncio.sleep(self.random.uniform(0, 0.1))

        async def make_room():
            await asyncio.sleep(due - now())
            await credit()
            await ask(after_a_credit=True)

        await asyncio.gather(keep_asking(), make_room())

    async def retry_amid_a_top_up(self):
        account, units = await self.open_small()
        await self.retry_amid(lambda: self.request("buy", account, 1), account, units + 1)

    async def race_into_a_fault(self):
        """Racers for the whole balance, whose rights are on their way as the fault begins. Each stays at its own site."""
        account, units = self.account("racers"), self.random.choice([7, 100])
        await self.request("buy", account, units)
        await self.near_the_next_fault(-0.35, 0.02)
        await asyncio.gather(*(self.insist("redeem", site, account, self.new_id(site), units, roam=0) for site in self.sites))

    async def ask_for_what_neighbours_hold(self):
        """Alone on a quiet account, a site asks for what it and one other hold between them."""
        account = self.account("shared")
        await self.request("buy", account, 1000)
        await self.near_the_next_fault(1.5, 3)
        site = self.site()
        other = self.site(but=site)
        reads = await asyncio.gather(*(self.once("local", s, account) for s in (site, other)))
        units = sum(read["reply"]["held"] for read in reads if read["code"] == "yes")
        if units:
            await self.insist("redeem", site, account, self.new_id(site), units, roam=0, shared_with=other)
            await asyncio.sleep(0.6)
            await asyncio.gather(*(self.once("local", s, account) for s in (site, other)))

    async def wait_for_the_decision(self):
        account, units = await self.open_small()
        site, wait = self.site(), self.random.choice([1, 3])
        request_id, want = self.new_id(self.site()), self.random.choice([units, units + 1])
        await self.insist("redeem", site, account, request_id, want, wait=wait)

    async def read_while_it_is_lent(self):
        """Nobody spends, but a top-up sets loans moving. Each site says what it holds on both sides of a balance."""
        account = self.account("lent")
        await self.request("buy", account, 900)
        await asyncio.sleep(1)

        async def read():
            await asyncio.gather(*(self.once("local", site, account) for site in self.sites))
            await asyncio.sleep(self.random.uniform(0, 0.2))
            await self.once("read", self.site(), account)
            await asyncio.gather(*(self.once("local", site, account) for site in self.sites))

        await asyncio.gather(read(), self.top_up_soon(account))

    async def top_up_soon(self, account):
        await asyncio.sleep(self.random.uniform(0, 0.4))
        await self.request("buy", account, 1700)  # Not 900, or a site could hold the same before and after by chance.

    async def outlive_an_id(self):
        """Round the end of the retention period, a minted ID replays or is `expired`. Long after it, an own ID is new.

        How soon it is new is left to `testing/blackbox/spot own_id_is_new_in_time`, as a replay here would spoil the whole account.
        """
        account, site = self.account("old"), self.site()
        await self.request("buy", account, 100)
        first = await self.insist("redeem", site, account, self.new_id(site), 3, roam=0)
        minted = minted_site(first["id"])
        due = now() + self.retention_s * (self.random.uniform(0.85, 2.6) if minted else 2.6)
        charges, sound_due = 0, 0
        while now() < due and not self.omens.over.is_set():
            await asyncio.sleep(0.5)
            # An own ID's period runs from its latest charge at any site, and may stand still during a fault.
            fresh = sum(c["code"] == "yes" and c["reply"].get("replayed") is False for c in self.attempts[account]["redeem", first["id"]])
            if fresh > charges and not minted:
                charges, sound_due = fresh, now() + 1.3 * self.retention_s - self.omens.faulty_s.value
            due = max(due, sound_due + self.omens.faulty_s.value)
        if minted and first["code"] == "yes":
            await self.insist("lookup", self.site(), account, first["id"])
            await self.insist("redeem", self.site(), account, first["id"], 3)
        elif first["code"] == "yes" and now() >= due:
            again = first["id"] + "again"
            await self.insist("redeem", site, account, again, 3, roam=0, sent_as=first["id"])

    async def quoted_and_bare(self):
        """The same ID with and without quotes, in either order. The quotes do not count towards its length."""
        account, site, quoted = self.account("quoted"), self.site(), self.random.random() < 0.5
        for op, units in ("buy", 10), ("redeem", 3):
            request_id = self.random.choice([self.new_id(site), self.new_id(site), "x" * 255])
            await self.insist(op, site, account, request_id, units, roam=0, quoted=quoted)
            await self.insist(op, site, account, request_id, units, roam=0, quoted=not quoted)

    async def read_an_idle_account(self):
        """Nobody spends from it, so its balance is known exactly, and each site says what it holds."""
        account = self.random.choice(self.idle)
        await self.once("read", self.site(), account)
        await asyncio.gather(*(self.once("local", site, account) for site in self.sites))

    async def until(self, omen):
        while not omen.is_set():
            await asyncio.sleep(0.1)

    async def sold_as_a_site_is_lost(self):
        """A purchase is partly spent at once, and sent again after the loss. Then callers take all they can."""
        account, site = self.account("sold"), self.site()
        if self.random.random() < 0.5:
            await self.request("buy", account, 10)
            await asyncio.sleep(self.random.uniform(0, 4))
        order = await self.request("buy", account, 100, site if site in self.sites else None)
        await asyncio.gather(*(self.request("redeem", account, self.random.choice([5, 40]), s)
                               for s in self.sites if self.random.random() < 0.5))
        await self.until(self.random.choice([self.omens.gone, self.omens.fenced]))
        await asyncio.sleep(self.random.uniform(0, 5))
        await self.insist("buy", self.site(), account, order["id"], 100)
        await self.until(self.omens.fenced)
        await asyncio.sleep(self.random.uniform(0, 5))
        for units in 64, 32, 16:
            await self.request("redeem", account, units)

    async def sold_and_spent_by_the_lost_site(self):
        """In its last seconds it takes an own-ID purchase and spends it all. Both IDs are sent again after the fence."""
        account, lost = self.account("order"), self.omens.lost_site
        if self.random.random() < 0.5:
            await self.request("buy", account, 10)
        await self.near_the_next_fault(-0.3, 2.5)
        if self.omens.gone.is_set():
            return
        await self.once("buy", lost, account, "order-1", 100)
        await self.once("redeem", lost, account, "job-1", self.random.choice([100, 100, 40]))
        await self.until(self.random.choice([self.omens.gone, self.omens.fenced, self.omens.reopened]))
        await asyncio.sleep(self.random.uniform(0, 3))
        await self.insist("buy", self.site(), account, "order-1", 100)
        await self.insist("redeem", self.site(), account, self.random.choice(["job-1", "job-2"]), 100)

    async def duplicate_as_a_site_is_lost(self):
        """One own ID at two sites, on either side of the loss or of the fence, and nothing else on its account."""
        account, request_id = self.account("twice"), f"job/{next(self.serial)}"
        await self.request("buy", account, 1000)
        await asyncio.sleep(self.random.uniform(0, 8))
        site = self.site()
        first = asyncio.create_task(self.insist("redeem", site, account, request_id, 7, roam=0))
        await asyncio.sleep(self.random.choice([0, 0, 0.1, 3, 15]) * self.random.random())
        await self.insist("redeem", self.site(but=site), account, request_id, self.random.choice([7, 7, 7, 11]), roam=0)
        await first

    async def misbehave(self):
        site, account = self.site(), self.random.choice(self.ample)
        units = self.random.choice([0, -1, 1.5, 2 ** 63, "1"])
        op = self.random.choice(["buy", "redeem"])
        await self.wire.call(op, site, self.nodes(site)[0], account, self.new_id(site), units, expect="invalid")
        old = mint(site, self.random, age_s=(40 if op == "buy" else 3) * 86400)
        site = self.site()
        await self.wire.call(op, site, self.nodes(site)[0], account, old, 1, expect="expired")

    async def open(self):
        amounts = [(self.ample, 10 ** 7), (self.scarce, 200), (self.private, 10 ** 5), (self.idle, 900)]
        await asyncio.gather(*(self.request("buy", a, units) for group, units in amounts for a in group))

    def stories(self):
        """The stories to draw from now, with their weights."""
        stories = {self.spend: 76, self.top_up: 3, self.read: 8, self.race: 1.5,
                   self.scatter_then_take_all: 1, self.one_id_at_two_sites: 1.5,
                   self.refused_then_topped_up: 1, self.spend_local_rights: 7, self.misbehave: 0.5,
                   self.cut_off_then_topped_up: 1.5, self.one_id_for_everything: 0.5, self.ask_for_most_then_read: 1.5,
                   self.stop_at_a_refusal: 5, self.quoted_and_bare: 0.5, self.read_an_idle_account: 1.5,
                   self.race_into_a_fault: 1, self.ask_for_what_neighbours_hold: 1, self.wait_for_the_decision: 1,
                   self.read_while_it_is_lent: 1, self.hang_up_then_stop: 1.5, self.outlive_an_id: 3 * bool(self.retention_s)}
        if self.reuses_ids:
            stories |= {self.ids_at_every_site: 20, self.take_back_a_fresh_duplicate: 15, self.redeem_around_a_lookup: 15,
                        self.retry_an_old_id: 40}
        if self.is_impatient:
            stories[self.retry_amid_a_top_up] = 30
        around_a_loss = {**stories, self.spend: 40, self.sold_as_a_site_is_lost: 14, self.duplicate_as_a_site_is_lost: 22,
                         self.sold_and_spent_by_the_lost_site: 10, self.read_an_idle_account: 30}
        return around_a_loss if self.omens.doomed.is_set() and not self.omens.fenced.is_set() else stories

    async def load(self, stories_per_s):
        self.wire.phase, self.give_up_at = "load", float("inf")
        running, due = set(), now()
        while not self.omens.over.is_set():
            mix = self.stories()
            due += self.random.expovariate(stories_per_s)
            await asyncio.sleep(max(0, due - now()))
            if self.omens.drained.is_set():
                continue
            story = asyncio.create_task(self.random.choices(list(mix), mix.values())[0]())
            running.add(story)
            story.add_done_callback(running.discard)
        stopped = now()
        self.give_up_at = stopped + SETTLE_S - 1
        await asyncio.gather(*running)
        await asyncio.sleep(stopped + SETTLE_S - now())

    async def audit(self):
        """Reads first, as they must be right by now. Replays last, when a forgotten ID is refused."""
        names = list(self.attempts)
        recent = sorted((a for a in names if len(self.attempts[a]) < 10), key=self.last_call)[-DRAINED_AT_ONCE:]
        await asyncio.gather(self.audit_these(recent), self.audit_these([a for a in names if a not in recent]))

    def last_call(self, account):
        return max((calls[-1]["sent"] for calls in self.attempts[account].values() if calls), default=0)

    async def audit_these(self, names):
        accounts = [(a,) for a in names]
        ids = [(a, op, i) for a in names for op, i in self.attempts[a] if self.attempts[a][op, i]]
        self.wire.phase = "audit"
        steps = [("settled", self.read_back, accounts), ("resolve", self.resolve, ids),
                 ("resolved", self.read_again, accounts), ("drain", self.drain, accounts), ("replay", self.replay, ids)]
        for phase, step, items in steps:
            PHASE.set(phase)
            STEP_ENDS.set(now() + PATIENCE_S)
            queue = iter(items)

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
        self.last_reads[account] = await self.insist("read", self.site(), account)

    def yes_units(self, account, op, request_id):
        calls = self.attempts[account][op, request_id]
        return max((c["reply"]["units"] for c in calls if c["code"] == "yes"), default=0)

    async def resolve(self, account, op, request_id):
        calls = self.attempts[account][op, request_id]
        if not calls or self.too_old(account, op, request_id) or self.has_expired(op, request_id):
            return
        may_be_forgotten = op == "buy" and self.omens.gone.is_set()
        if may_be_forgotten or max(c["units"] or 0 for c in calls) > self.yes_units(account, op, request_id):
            units = calls[0]["units"] if op == "buy" else None
            await self.insist("buy" if op == "buy" else "lookup", self.site(), account, request_id, units, **self.alias(calls))

    def has_expired(self, op, request_id):
        return self.retention_s and op == "redeem" and minted_site(request_id) and now() > minted_at(request_id) + self.retention_s

    @staticmethod
    def alias(calls):
        return {key: calls[0][key] for key in ["sent_as"] if key in calls[0]}

    async def drain(self, account):
        rest = sum(self.yes_units(account, op, i) * (1 if op == "buy" else -1)
                   for op, i in list(self.attempts[account]))
        if self.omens.gone.is_set():  # Callers no longer know what is left. The verdict bounds what this read says.
            rest = self.last_reads[account].get("reply", {}).get("remaining", 0)
        for units, expect in [(rest, "yes")] * (rest > 0) + [(1, "insufficient")]:
            site = self.site()
            await self.insist("redeem", site, account, self.new_id(site), units, roam=0, expect=expect)

    async def replay(self, account, op, request_id):
        yeses = [c for c in self.attempts[account][op, request_id] if c["op"] == op and c["code"] == "yes"]
        if yeses and not self.too_old(account, op, request_id):
            yes = max(yeses, key=lambda c: c["units"])
            site = self.site() if self.random.random() < 0.2 else minted_site(request_id) or yes["site"]
            await self.insist(op, site if site in self.sites else self.site(), account, request_id, yes["units"], roam=0,
                              **self.alias(yeses))

    async def watch_own_stalls(self):
        """So that the recorder's own delays can be told from the cluster's."""
        while True:
            before = now()
            await asyncio.sleep(0.01)
            if now() - before > STALL_S:
                self.wire.write(dict(op="stall", sent=before, got=now()))

    async def probe_readiness(self):
        async def probe(site, node):
            while not self.omens.over.is_set():
                if node in self.nodes(site):
                    await self.wire.call("ready", site, node, None)
                await asyncio.sleep(self.random.uniform(0.25, 0.75))

        await asyncio.gather(*(probe(site, n) for site, nodes in self.wire.nodes.items() for n in range(len(nodes))))

    async def run(self, stories_per_s):
        watch = asyncio.create_task(self.watch_own_stalls())
        await self.open()
        await asyncio.gather(self.load(stories_per_s), self.probe_readiness())
        await self.audit()
        watch.cancel()
        self.wire.write(dict(op="end"))


def record(kind, cluster, path, name, seed, stories_per_s, omens):
    gc.disable()  # Its pauses would pass for the cluster's.
    with open(path, "w", buffering=1) as out:  # undertaker.py reads the purchases while it grows.
        asyncio.run(kind(cluster, out, name, seed, omens).run(stories_per_s))
