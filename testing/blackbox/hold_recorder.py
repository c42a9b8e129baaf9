"""Plays stories about holds, on accounts of their own, and then audits those. hold_answers.py judges the record."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from recorder import PATIENCE_S, STEP_ENDS, Recorder
from wire import ANSWERS, PHASE, decider, now

Call = dict[str, Any]
ACCOUNT_KIND = "holds"
LONG_S = 3600  # No run lasts for so long.
JOBS_PER_SHARED_ACCOUNT = 25
ACCOUNTS_AUDITED_AT_ONCE = 60


class HoldRecorder(Recorder):
    shared: str
    jobs_on_shared = JOBS_PER_SHARED_ACCOUNT

    async def open(self) -> None:
        """Each story opens its own account."""

    async def new_account(self) -> tuple[str, int]:
        account, units = self.account(ACCOUNT_KIND), self.random.choice([4, 12, 100, 5000])
        await self.request("buy", account, units)
        await self.linger()
        return account, units

    async def hold(self, account: str, units: int, timeout_s: int = LONG_S, site: str | None = None) -> Call:
        site = site or self.site()
        return await self.insist("hold", site, account, self.new_id(site), units, timeout_s=timeout_s)

    async def act(self, op: str, hold: Call, units: int | None = None, **labels: Any) -> Call:
        """A third of these calls go to any site, which forwards them."""
        site = self.site() if self.random.random() < 0.33 else decider(hold)
        return await self.insist(op, site, hold["account"], hold["id"], units, at=decider(hold), **labels)

    async def close(self, hold: Call) -> int:
        """Captures or releases it, and returns what that cost."""
        cost = self.random.choice([0, 1, hold["units"] // 2, hold["units"]])
        closed = await (self.act("capture", hold, cost) if cost else self.act("release", hold))
        return closed.get("reply", {}).get("captured", 0)

    async def read_holds(self, account: str) -> None:
        await self.once(self.random.choice(["read", "local"]), self.site(), account)

    async def job_on_a_shared_account(self) -> None:
        """The account runs short, so holds, closes and refusals overlap at all sites."""
        self.jobs_on_shared += 1
        if self.jobs_on_shared > JOBS_PER_SHARED_ACCOUNT:
            self.shared, self.jobs_on_shared = self.account(ACCOUNT_KIND), 0
            await self.request("buy", self.shared, 200)
        hold = await self.hold(self.shared, self.random.randint(2, 60), self.random.choice([1, 2, LONG_S]))
        await self.linger()
        if self.random.random() < 0.2:
            await self.once("lookup", self.site(), hold["account"], hold["id"])
        if hold["code"] == "yes" and self.random.random() < 0.9:
            await self.close(hold)
        await self.read_holds(hold["account"])

    async def pass_the_balance_round(self) -> None:
        """Each hold needs all that the last one has just freed."""
        account, units = await self.new_account()
        for _ in range(4):
            hold = await self.hold(account, units)
            if hold["code"] != "yes":
                return
            await self.linger()
            units -= await self.close(hold)
            if not units:
                return
        await self.request("redeem", account, units)

    async def retry_amid_a_release(self) -> None:
        account, units = await self.new_account()
        hold = await self.hold(account, 3)
        await self.retry_amid(lambda: self.act("release", hold), account, units)

    async def race_for_the_last_units(self) -> None:
        account, units = await self.new_account()
        if self.random.random() < 0.5:
            await self.near_the_next_fault(-0.3, 0.1)
        want = self.random.choice([units, units // 2 + 1])

        async def race(site: str) -> None:
            hold = await self.hold(account, want, site=site)
            if hold["code"] == "yes" and self.random.random() < 0.5:
                await self.close(hold)

        await asyncio.gather(*(race(site) for site in self.sites), self.request("redeem", account, want))

    async def close_in_several_ways(self) -> None:
        account, units = await self.new_account()
        hold = await self.hold(account, units)
        if self.random.random() < 0.5:
            await self.near_the_next_fault(-0.1, 0.1)
        await asyncio.gather(*(self.act("capture", hold, cost) for cost in self.random.choices([1, 2, units, units + 1], k=3)),
                             self.act("release", hold), self.act("extend", hold, timeout_s=LONG_S), self.read_holds(account))
        await self.insist("hold", hold["site"], account, hold["id"], self.random.choice([units, 1]), timeout_s=LONG_S)

    async def capture_at_the_timeout(self) -> None:
        """A caller that loses this race redeems under the hold's ID."""
        account, units = await self.new_account()
        if self.random.random() < 0.3:
            await self.near_the_next_fault(-0.6, 0)
        timeout_s = self.random.randint(1, 3)
        hold = await self.hold(account, units, timeout_s)
        if self.random.random() < 0.4:
            await asyncio.sleep(timeout_s + self.random.uniform(-1, 0.5))
            timeout_s = self.random.randint(1, 3)
            await self.act("extend", hold, timeout_s=timeout_s)
        await asyncio.sleep(timeout_s + self.random.uniform(-0.4, 2.3))
        if (await self.act("capture", hold, units // 2))["code"] == "closed":
            await self.insist("redeem", self.site(), account, hold["id"], units // 2)
        await self.request("redeem", account, units - units // 2)

    async def one_id_holds_at_every_site(self) -> None:
        account, units = await self.new_account()
        request_id, share = f"job/{next(self.serial)}", max(1, units // 4)
        holds = await asyncio.gather(*(self.insist("hold", site, account, request_id, share, roam=0, timeout_s=LONG_S)
                                       for site in self.sites))
        await asyncio.gather(*(self.act("capture", hold, self.random.choice([share, share, 1])) for hold in holds))
        await self.linger()
        await self.hold(account, units - share)

    async def capture_and_redeem(self) -> None:
        """The capture meets a fault, so its caller redeems under the same ID too."""
        account, units = await self.new_account()
        hold = await self.hold(account, self.random.choice([units, units // 2]))
        await self.near_the_next_fault(-0.2, 0.3)
        cost = units // self.random.choice([2, 4])
        await asyncio.gather(self.act("capture", hold, cost), self.insist("redeem", self.site(), account, hold["id"], cost))
        await self.insist("redeem", self.site(), account, hold["id"], cost)
        await self.hold(account, units - cost)

    async def give_up_on_a_hold(self) -> None:
        """The release's 404 must be final, even after a top-up."""
        account, units = await self.new_account()
        site = await self.near_the_next_fault(-0.15, 0.1)
        hold = await self.once("hold", self.random.choice([site, self.site()]), account, self.new_id(site), units,
                               timeout_s=LONG_S, patience_s=self.random.choice([0.02, 0.1, 3]))
        if hold["code"] not in ANSWERS:
            await self.act("release", hold)
        await self.request("buy", account, units)

    def stories(self) -> dict[Callable[[], Awaitable[None]], float]:
        return {self.job_on_a_shared_account: 10, self.pass_the_balance_round: 3, self.race_for_the_last_units: 1,
                self.close_in_several_ways: 1, self.capture_at_the_timeout: 3, self.one_id_holds_at_every_site: 1,
                self.capture_and_redeem: 1.5, self.give_up_on_a_hold: 2,
                self.retry_amid_a_release: 30 * bool(self.is_impatient)}

    async def audit(self) -> None:
        self.wire.phase = "audit"
        accounts = iter(list(self.attempts))

        async def work() -> None:
            for account in accounts:
                await self.audit_account(account)

        await asyncio.gather(*(work() for _ in range(ACCOUNTS_AUDITED_AT_ONCE)))

    async def audit_account(self, account: str) -> None:
        """Learns every call's fate, reads the books, takes all that is available, and then captures the open holds."""
        STEP_ENDS.set(now() + PATIENCE_S)
        PHASE.set("settled")
        await asyncio.gather(*(self.insist("local", site, account, roam=0) for site in self.sites))
        PHASE.set("resolve")
        calls = [call for attempts in self.attempts[account].values() for call in attempts]
        holds = {(decider(call), call["id"]): call for call in calls if call["op"] == "hold"}
        states = await asyncio.gather(*(self.act("get_hold", hold) for hold in holds.values()))
        spends = {call["id"] for call in calls if call["op"] in ("redeem", "capture")}
        purchases = {call["id"]: call["units"] for call in calls if call["op"] == "buy"}
        still_open = [state for state in states if state.get("reply", {}).get("state") == "open"]
        # A lookup is `unavailable` for an uncharged ID whose hold is open, so those are asked about only once.
        capturable = {state["id"] for state in still_open}
        await asyncio.gather(*(self.insist("lookup", self.site(), account, request_id) for request_id in spends - capturable),
                             *(self.once("lookup", self.site(), account, request_id, hold_is_open=True) for request_id in capturable),
                             *(self.insist("buy", self.site(), account, *purchase) for purchase in purchases.items()))
        PHASE.set("resolved")
        await asyncio.gather(*(self.insist("local", site, account, roam=0) for site in self.sites))
        available = (await self.insist("read", self.site(), account)).get("reply", {}).get("available", 0)
        PHASE.set("drain")
        for units, expect in [(available, "yes")] * (available > 0) + [(1, "insufficient")]:
            site = self.site()
            await self.insist("redeem", site, account, self.new_id(site), units, roam=0, expect=expect)
        await asyncio.gather(*(self.act("capture", state, state["reply"]["units"]) for state in still_open))
        await self.insist("read", self.site(), account)
