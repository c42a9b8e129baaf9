"""Plays stories about cancels, refunds, withdrawals and freezes on accounts of their own, and reads the feeds and statements.

billing_answers.py and feed_answers.py judge the record.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import Any

from recorder import PATIENCE_S, STEP_ENDS, Recorder
from wire import ANSWERS, PHASE, decider, mint, now

Call = dict[str, Any]
ACCOUNT_KIND = "billing"
ACCOUNTS_AUDITED_AT_ONCE = 60
DUPLICATES_RETURN_S = 3
END_OF_TIME = "2100-01-01T00:00:00Z"
LARGEST_PAGE = 10_000


class BillingRecorder(Recorder):
    statements: list[Call]

    async def open(self) -> None:
        """Each story opens its own account."""
        self.statements = []

    def calls_on(self, account: str) -> list[Call]:
        return [call for attempts in self.attempts[account].values() for call in attempts]

    async def new_account(self) -> tuple[str, int]:
        """A site that will not be lost sells the units, so that no purchase can be forgotten."""
        account, units, site = self.account(ACCOUNT_KIND), self.random.choice([12, 120, 6000]), self.site(but=self.omens.lost_site)
        await self.insist("buy", site, account, mint(site, self.random), units, roam=0)
        await self.linger()
        return account, units

    async def perhaps_near_a_fault(self) -> None:
        if self.random.random() < 0.6:
            await self.near_the_next_fault(-0.5, self.random.choice([0.1, 3]))

    async def refund(self, account: str, request_id: str, total: int, site: str | None = None) -> Call:
        return await self.insist("refund", site or self.site(), account, request_id, total)

    async def take_the_rest(self, account: str, units: int) -> None:
        """Asks for all that the answers so far have left, and for one unit more."""
        yeses = [c for c in self.calls_on(account) if c["code"] == "yes"]
        for op, sign in ("redeem", -1), ("withdraw", -1), ("refund", 1):
            largest = {c["id"]: c["reply"]["units"] for c in sorted(yeses, key=lambda c: c["reply"]["units"]) if c["op"] == op}
            units += sign * sum(largest.values())
        for want in [units] * (units > 0) + [1]:
            await self.request(self.random.choice(["redeem", "withdraw"]), account, want)

    async def refund_a_duplicate(self) -> None:
        """Several sites charge one own ID, and each of their callers refunds it, while the duplicates are being returned."""
        account, units = await self.new_account()
        await self.perhaps_near_a_fault()
        request_id = f"job/{next(self.serial)}"
        amounts = self.random.sample([units // 12, units // 6, units // 4, units // 2], self.random.choice([1, 3]))

        async def charge_and_refund(site: str) -> None:
            await self.linger()
            charge = await self.insist("redeem", site, account, request_id, self.random.choice(amounts), roam=0)
            for _ in range(self.random.randint(0, 2)):
                await self.linger()
                total = self.random.choice([1, charge["units"] // 2 + 1, charge["units"], max(amounts), max(amounts) + 1])
                await self.refund(account, request_id, total, self.random.choice([site, None]))

        await asyncio.gather(*map(charge_and_refund, self.random.sample(self.sites, min(len(self.sites), self.random.choice([2, 3])))))
        await self.once("read", self.site(), account)
        if self.random.random() < 0.5:
            await self.take_the_rest(account, units)

    async def spend_each_refund(self) -> None:
        """Each redemption needs all that the last one's refund has just given back."""
        account, units = await self.new_account()
        await self.perhaps_near_a_fault()
        for _ in range(4):
            charge = await self.request("redeem", account, units)
            if self.random.random() < 0.5:
                await self.request("redeem", account, 1)
            units = self.random.choice([units, units // 2 + 1])
            if (await self.refund(account, charge["id"], units))["code"] != "yes":
                return

    async def refund_races_its_charge(self) -> None:
        """A refund that is refused must not count, though the charge arrives a moment later."""
        account, units = await self.new_account()
        await self.perhaps_near_a_fault()
        site = self.site()
        request_id = self.new_id(site)

        async def soon(op: str, at: str) -> None:
            await asyncio.sleep(self.random.uniform(0, 0.25))
            await self.insist(op, at, account, request_id, units // 4)

        await asyncio.gather(soon("redeem", site), soon("refund", self.site()))
        await self.insist("redeem", self.site(), account, request_id, units // 4)

    async def retry_amid_a_refund(self) -> None:
        account, units = await self.new_account()
        charge = await self.request("redeem", account, 3)
        await self.retry_amid(lambda: self.refund(account, charge["id"], 3), account, units)

    async def refund_a_capture(self) -> None:
        account, units = await self.new_account()
        site = self.site(but=self.omens.lost_site)
        hold = await self.insist("hold", site, account, self.new_id(site), units // 2, roam=0)
        await self.insist("capture", site, account, hold["id"], units // 4, at=decider(hold), roam=0)
        await asyncio.gather(self.insist("redeem", self.site(), account, hold["id"], units // 4),
                             *(self.refund(account, hold["id"], total) for total in (1, units // 4, units // 2)))

    async def withdraw_in_a_race(self) -> None:
        """A withdrawal and a redemption may have the same ID, and both count."""
        account, units = await self.new_account()
        await self.perhaps_near_a_fault()
        request_id, want = self.new_id(self.site()), self.random.choice([units // 6, units // 2, units])
        await asyncio.gather(*(self.insist("withdraw", site, account, request_id, want) for site in self.sites),
                             *(self.insist("redeem", self.site(), account, request_id, want) for _ in range(self.random.randint(0, 1))))
        await self.refund(account, request_id, want)
        await self.once("lookup_withdrawal", self.site(), account, request_id)
        await self.take_the_rest(account, units)

    async def freeze_and_unfreeze(self) -> None:
        account, _ = await self.new_account()
        first = await self.request("redeem", account, 1)
        await self.perhaps_near_a_fault()
        for op in ["freeze", "unfreeze", "freeze", "unfreeze"][:self.random.randint(1, 4)]:
            await self.insist(op, self.site(), account)
            await self.linger()
            await asyncio.gather(*(self.once("redeem", site, account, self.new_id(self.site()), 1) for site in self.sites),
                                 self.once("withdraw", self.site(), account, f"back/{next(self.serial)}", 1),
                                 self.once("redeem", self.site(), account, first["id"], 1), self.once("local", self.site(), account))

    async def freeze_overtakes_a_redemption(self) -> None:
        """The redemption needs other sites' rights. Its caller stops at a refusal, and the freeze then ends."""
        account, units = await self.new_account()
        site = await self.near_the_next_fault(-0.3, 0.2)
        if site in self.sites:
            await asyncio.gather(self.insist("redeem", self.site(), account, self.new_id(site), units, roam=0), self.insist("freeze", site, account))
            await self.insist("unfreeze", self.site(), account)

    async def cancel_races_a_redemption(self) -> None:
        """One or two sites get the ID, for units that they may have to gather. Each is asked to cancel it, and then gets it again."""
        account, units = await self.new_account()
        await self.perhaps_near_a_fault()
        request_id, want = self.new_id(self.site()), self.random.choice([1, units // 2, units])

        async def soon(op: str, site: str, units: int | None = None) -> None:
            await asyncio.sleep(self.random.uniform(0, 0.25))
            await (self.insist(op, site, account, request_id, roam=0) if op == "cancel" else self.once(op, site, account, request_id, units))

        async def race(site: str) -> None:
            await asyncio.gather(soon("redeem", site, want), soon("cancel", site))
            await self.linger()
            await asyncio.gather(soon("redeem", site, want), soon("cancel", site))

        await asyncio.gather(*map(race, {self.site(), self.site()}))
        await self.request("redeem", account, units)

    async def cancel_races_a_capture(self) -> None:
        account, units = await self.new_account()
        site = self.site(but=self.omens.lost_site)
        hold = await self.insist("hold", site, account, self.new_id(site), units // 6, roam=0)
        calls = [self.insist("capture", site, account, hold["id"], 1, at=site, roam=0), self.insist("cancel", site, account, hold["id"], roam=0)]
        await asyncio.gather(*self.random.sample(calls, 2))

    async def read_a_statement(self) -> None:
        """The audit asks for the same span again."""
        if self.wire.archive and self.attempts:
            account = self.random.choice(list(self.attempts)[-30:])
            self.statements.append(await self.statement(account))
            await self.wire.call("summary", None, None, account, query={})

    async def statement(self, account: str, **query: str) -> Call:
        return await self.wire.call("statement", None, None, account, query=query)

    def stories(self) -> dict[Callable[[], Awaitable[None]], float]:
        return {self.refund_a_duplicate: 10, self.spend_each_refund: 3, self.refund_races_its_charge: 2, self.refund_a_capture: 1,
                self.withdraw_in_a_race: 2, self.freeze_and_unfreeze: 3, self.freeze_overtakes_a_redemption: 2, self.read_a_statement: 4,
                self.cancel_races_a_redemption: 8, self.cancel_races_a_capture: 1, self.retry_amid_a_refund: 30 * bool(self.is_impatient)}

    async def page(self, site: str, node: int, part: int | None, after: int, limit: int) -> dict[str, Any]:
        query = dict(after=after, limit=limit) | ({} if part is None else dict(part=part))
        call = await self.wire.call("events", site, node, f"{self.name}.feed", query=query, keep=f"{self.name}.")
        return call.get("reply", {})

    async def follow_feed(self, site: str, part: int | None) -> None:
        """Each page comes from any node, and overlaps the last."""
        after = 0
        while not self.omens.over.is_set():
            if site in self.sites:
                page = await self.page(site, self.random.choice(self.nodes(site)), part, max(0, after - self.random.choice([0, 20])),
                                       self.random.choice([7, LARGEST_PAGE, LARGEST_PAGE]))
                after = max(after, page.get("next", 0))
            await asyncio.sleep(0.1)

    async def load(self, stories_per_s: float) -> None:
        await asyncio.gather(super().load(stories_per_s), *(self.follow_feed(site, part) for site in self.wire.nodes for part in self.wire.parts))

    async def audit(self) -> None:
        """Learns every call's fate, reads the books, every node's feed and the statements, and takes all that is left."""
        self.wire.phase = "audit"
        accounts = list(self.attempts)
        await self.audit_step("resolve", self.resolve_account, accounts)
        await asyncio.sleep(DUPLICATES_RETURN_S)
        await self.audit_step("resolved", self.read_books, accounts)
        await self.audit_step("resolved", self.read_whole_feed, [(site, node) for site in self.sites for node in self.nodes(site)])
        if self.wire.archive:
            await self.audit_step("resolved", self.await_closing_balance, accounts)
            await self.audit_step("resolved", self.repeat_statement, [c for c in self.statements if c["code"] == "yes"])
        await self.audit_step("drain", self.drain, accounts)
        await self.audit_step("replay", self.replay_debits, accounts)

    async def audit_step(self, phase: str, step: Callable[[Any], Awaitable[None]], items: Iterable[Any]) -> None:
        PHASE.set(phase)
        STEP_ENDS.set(now() + PATIENCE_S)
        queue = iter(items)

        async def work() -> None:
            for item in queue:
                await step(item)

        await asyncio.gather(*(work() for _ in range(ACCOUNTS_AUDITED_AT_ONCE)))

    async def resolve_account(self, account: str) -> None:
        calls = self.calls_on(account)
        lookups = dict(redeem="lookup", capture="lookup", withdraw="lookup_withdrawal", buy="lookup_purchase")
        undecided = {(c["op"], c["id"], c["units"]) for c in calls if c["op"] in ("buy", "refund") and c["code"] not in ANSWERS}
        await asyncio.gather(*(self.insist("release", c["site"], account, c["id"], at=decider(c)) for c in calls if c["op"] == "hold"))
        await asyncio.gather(*(self.insist(op, self.site(), account, request_id, units) for op, request_id, units in undecided))
        await asyncio.gather(*(self.insist(op, self.site(), account, request_id)
                               for op, request_id in {(lookups[c["op"]], c["id"]) for c in calls if c["op"] in lookups}))

    async def read_books(self, account: str) -> None:
        await asyncio.gather(*(self.insist("local", site, account, roam=0) for site in self.sites))
        await self.read_again(account)

    async def read_whole_feed(self, place: tuple[str, int]) -> None:
        for part in self.wire.parts:
            page: dict[str, Any] = dict(next=0, more=True)
            while page.get("more"):
                page = await self.page(*place, part, page["next"], LARGEST_PAGE)

    async def await_closing_balance(self, account: str) -> None:
        remaining = self.last_reads[account].get("reply", {}).get("remaining")
        while (await self.statement(account, until=END_OF_TIME)).get("reply", {}).get("closing") != remaining and now() < (STEP_ENDS.get() or 0):
            await asyncio.sleep(1)
        for page in "summary", "usage":
            await self.wire.call(page, None, None, account, query={})

    async def repeat_statement(self, first: Call) -> None:
        await self.statement(first["account"], until=first["reply"]["until"])

    async def drain(self, account: str) -> None:
        """It withdraws, since the account may be frozen."""
        available = self.last_reads[account].get("reply", {}).get("available", 0)
        for units, expect in [(available, "yes")] * (available > 0) + [(1, "insufficient")]:
            site = self.site()
            await self.insist("withdraw", site, account, self.new_id(site), units, roam=0, expect=expect)

    async def replay_debits(self, account: str) -> None:
        """The account is empty by now, so a forgotten ID is refused."""
        yeses = {(c["op"], decider(c), c["id"], c["units"]) for c in self.calls_on(account) if c["op"] in ("redeem", "withdraw") and c["code"] == "yes"}
        await asyncio.gather(*(self.insist(op, site, account, request_id, units, roam=0) for op, site, request_id, units in yeses if site in self.sites))
