"""Whether the answers on an account with cancels, refunds, withdrawals or freezes were right. Each check yields (promise, call, why)."""

import math
from collections.abc import Iterator
from typing import Any

import lateness
from answers import Total, is_yes
from hold_answers import STATUSES, may_count
from loss import UNHEARD_S
from timeline import Timeline
from wire import ANSWERS, FROM_THE_ARCHIVE, decider, minted_site

Call = dict[str, Any]
Findings = Iterator[tuple[str, Call, str]]
DEBITS = ("redeem", "capture", "withdraw")
LOOKUPS = ("lookup", "lookup_withdrawal")
BROADCASTS = ("refund", "freeze", "unfreeze")
BROADCAST_S = 2
CANCEL_S = 1


def request_of(call: Call) -> tuple[str, str]:
    """A withdrawal has IDs of its own. A capture and a refund share the redemption's."""
    return "withdrawal" if "withdraw" in call["op"] else "redemption", call["id"]


def part_of(total: Total, call: Call, time: float) -> int:
    return total.at(time) - total.at(time, without=request_of(call))


def is_complete(call: Call) -> bool:
    return is_yes(call) and call["reply"]["complete"]


class BillingAccount:
    """Totals that end in `_sent` count what may have happened by a time. The others count what callers knew by then."""

    def __init__(self, calls: list[Call], timeline: Timeline):
        self.timeline, self.calls = timeline, sorted((c for c in calls if c["op"] not in FROM_THE_ARCHIVE), key=lambda c: c["sent"])
        self.name, self.lost_site = calls[0]["account"], timeline.loss and timeline.loss["site"]
        self.bought_sent = Total((c["sent"], c["id"], c["units"]) for c in self.attempts("buy"))
        self.bought = Total((c["got"], c["id"], c["units"]) for c in self.yeses("buy"))
        self.spent = Total((c["got"], request_of(c), c["reply"].get("captured", c["reply"]["units"])) for c in self.yeses(*DEBITS, *LOOKUPS))
        # The audit has looked every ID up, but no lookup shows what only a lost site knew.
        charges = [c for c in self.attempts(*DEBITS) if self.lost_site or c["units"] <= part_of(self.spent, c, math.inf)]
        self.spent_sent = Total((c["sent"], request_of(c), c["units"]) for c in charges)
        self.refunded = Total((c["got"], request_of(c), c["reply"]["units"]) for c in self.yeses("refund"))
        self.refunded_everywhere = Total((c["got"], request_of(c), c["units"]) for c in self.yeses("refund") if is_complete(c))
        self.refunded_sent = Total((c["sent"], request_of(c), c["units"]) for c in self.attempts("refund")
                                   if c["units"] <= part_of(self.spent_sent, c, math.inf))
        self.written_off = timeline.written_off_at_last.get(self.name, 0)
        self.credited_sent = Total((line["start"], "credit", line["totals"].get(self.name, 0)) for line in timeline.credits)
        self.credited = Total((line["end"], "credit", line["totals"].get(self.name, 0)) for line in timeline.credits)

    def attempts(self, *ops: str) -> list[Call]:
        return [c for c in self.calls if c["op"] in ops and may_count(c)]

    def yeses(self, *ops: str) -> list[Call]:
        return [c for c in self.calls if c["op"] in ops and is_yes(c)]

    def findings(self) -> Findings:
        for call in self.calls:
            if STATUSES.get(call["code"]) != call["status"] or call["code"] == "invalid":
                yield "malformed", call, f"{call['status']} {call['code']} is not an answer of the contract"
            elif call["code"] == "expired":
                if not (self.follows_the_fence(call) and minted_site(call["id"]) == self.lost_site):
                    yield "wrong_refusal", call, "`expired`, though its ID is neither old nor a fenced site's"
            elif call["op"] == "refund":
                yield from self.refund(call)
            elif call["op"] == "cancel":
                yield from self.cancel(call)
            elif call["op"] in (*DEBITS, *LOOKUPS):
                yield from self.debit(call)
                if call["op"] in ("redeem", "withdraw"):
                    yield from self.retry(call)
            elif call["op"] == "lookup_purchase" and call["code"] == "not_found" and self.bought.at(call["sent"]):
                yield "lost", call, "a lookup denies a purchase"
            elif call["op"] == "read" and is_complete(call):
                yield from self.balance(call)
            if call["op"] in ("redeem", "withdraw", "local"):
                yield from self.obeys_freezes(call)
        yield from self.refusals_are_final()
        yield from self.settled()
        yield from self.in_time()

    def follows_the_fence(self, call: Call) -> bool:
        return bool(self.lost_site) and call["got"] > self.timeline.loss["fenced_from"]

    def asks_what_only_the_lost_site_knew(self, call: Call) -> bool:
        return (self.follows_the_fence(call) and call["op"] in (*LOOKUPS, "refund") and call["code"] == "unavailable"
                and not minted_site(call["id"]) and self.known_charge(call) < (call["units"] or 1))

    def most_left(self, start: float, end: float) -> int:
        return self.bought_sent.at(end) + self.refunded_sent.at(end) + self.credited_sent.at(end) - self.spent.at(start)

    def least_left(self, call: Call) -> int:
        """In a partition, a refund that is not complete may have yet to reach its payer."""
        refunded = self.refunded_everywhere if self.may_seem_partitioned(call) else self.refunded
        written_off = self.written_off if self.follows_the_fence(call) else 0
        added = self.bought.at(call["sent"]) + refunded.at(call["sent"]) + self.credited.at(call["sent"])
        return added - self.spent_sent.at(call["got"], request_of(call)) - written_off

    def may_seem_partitioned(self, call: Call) -> bool:
        return any(self.timeline.may_seem_partitioned(s, call["sent"], call["got"]) for s in {call["site"], decider(call)})

    def known_charge(self, call: Call) -> int:
        """The largest charge of its ID that was acknowledged before it was sent, by a site that still exists."""
        gone = self.lost_site if self.follows_the_fence(call) else None
        return max((c["reply"].get("captured", c["reply"]["units"]) for c in self.yeses(*DEBITS, *LOOKUPS)
                    if request_of(c) == request_of(call) and c["got"] < call["sent"] and c["reply"]["site"] != gone), default=0)

    def refund(self, call: Call) -> Findings:
        charge = self.known_charge(call)
        if call["code"] == "not_found" and charge or call["code"] == "exceeds" and call["units"] <= charge:
            yield "wrong_refund_refusal", call, f"{call['code']} for {call['units']}, though {charge} had been charged"
        elif call["code"] == "exceeds" and not part_of(self.spent_sent, call, call["got"]):
            yield "wrong_refund_refusal", call, "exceeds, though nothing had been charged"
        elif call["code"] in ANSWERS and call["code"] not in ("yes", "not_found", "exceeds"):
            yield "wrong_refund_refusal", call, f"a refund is never {call['code']}"
        if not is_yes(call):
            return
        total, before = call["reply"]["units"], part_of(self.refunded_everywhere, call, call["sent"])
        causes = [c for c in self.attempts("refund") if c["id"] == call["id"] and c["units"] == total and c["sent"] < call["got"]]
        if not is_complete(call):  # It knows only the shares of the sites that replied.
            before, causes = 0, [call]
        if total > part_of(self.spent_sent, call, call["got"]) or not causes:
            yield "refunded_too_much", call, f"a total of {total} was never charged, or never asked for"
        elif total < max(call["units"], before):
            yield "refund_lost", call, f"the total is {total}, after {before} had been refunded everywhere"
        elif not call["reply"]["replayed"] and total <= before:
            yield "refunded_twice", call, f"a fresh yes, after {before} had been refunded everywhere"

    def at_its_site(self, call: Call, *ops: str) -> list[Call]:
        return [c for c in self.attempts(*ops) if (request_of(c), decider(c)) == (request_of(call), decider(call))]

    def cancel(self, call: Call) -> Findings:
        """At one site an ID is cancelled or told yes, and never both, in either order."""
        if not is_yes(call):
            if call["code"] in ANSWERS:
                yield "wrong_refusal", call, f"a cancel is never {call['code']}"
        elif call["reply"]["cancelled"]:
            for other in self.at_its_site(call, "redeem", "capture", "cancel"):
                if is_yes(other) and not other["reply"].get("cancelled"):
                    yield "cancelled_and_charged", other, f"a cancel at {decider(call)} said that this ID was not charged"
        elif not any(request_of(c) == request_of(call) and c["units"] == call["reply"]["units"] <= part_of(self.spent_sent, c, call["got"])
                     for c in self.attempts(*DEBITS)):
            yield "false_replay", call, "it answers with a yes that was not charged"

    def debit(self, call: Call) -> Findings:
        code, charge = call["code"], self.known_charge(call)
        if code == "yes" and self.most_left(call["got"], call["got"]) < 0:
            yield "overspent", call, f"by {-self.most_left(call['got'], call['got'])} units"
        elif call["op"] in LOOKUPS and (code == "not_found" and charge or code == "yes" and call["reply"]["units"] < charge):
            yield "lost", call, f"a lookup denies the {charge} units that were charged"
        elif call["op"] in LOOKUPS and code == "yes" and call["reply"]["units"] > part_of(self.spent_sent, call, call["got"]):
            yield "charged_twice", call, "a charge that no attempt can have made"
        elif code == "cancelled" and not any(c["sent"] < call["got"] for c in self.at_its_site(call, "cancel")):
            yield "wrong_refusal", call, "cancelled, though nobody had asked its site for that"
        elif code == "cut_off" and not self.may_seem_partitioned(call):
            yield "cut_off_while_connected", call, "no partition, and no heal too recent to count"
        elif code == "insufficient" and self.least_left(call) >= call["units"]:
            yield "wrong_refusal", call, f"at least {self.least_left(call)} units were left throughout"

    def retry(self, call: Call) -> Findings:
        """A site replays its own yes with the full units, refunded or not. It replays nothing else, and only other units are `id_reused`."""
        others = [c for c in self.attempts(*DEBITS) if c is not call and request_of(c) == request_of(call) and c["sent"] < call["got"]]
        was_told_yes = any(is_yes(c) and c["got"] < call["sent"] and (decider(c), c["units"]) == (decider(call), call["units"]) for c in others)
        replayed = is_yes(call) and call["reply"]["replayed"]
        if is_yes(call) and call["reply"]["units"] != call["units"]:
            yield "malformed", call, "a yes for other units than were asked"
        elif call["code"] == "id_reused":
            if all(c["units"] == call["units"] for c in others):
                yield "wrong_refusal", call, "id_reused, though no other amount can have been charged"
        elif was_told_yes and call["code"] in ANSWERS and not replayed:
            yield "lost", call, "an earlier yes of its site is refused, or decided afresh"
        elif replayed and not others:
            yield "false_replay", call, "replayed, though it was the only attempt"

    def refusals_are_final(self) -> Findings:
        """`frozen` counts too, since its caller is told to refuse the job."""
        refusals = [c for c in self.calls if c["code"] in ("insufficient", "cut_off", "frozen", "cancelled") or c["op"] in LOOKUPS and c["code"] == "not_found"]

        def terms(call: Call) -> tuple[str, int, str]:
            return call["op"], call["units"], decider(call)

        def is_ruled_out(attempt: Call) -> bool:
            return not is_yes(attempt) and any(request_of(c) == request_of(attempt) and attempt["got"] <= c["sent"] for c in refusals
                                               if c["op"] in LOOKUPS or terms(c) == terms(attempt))

        for lookup in self.yeses(*LOOKUPS):
            if all(is_ruled_out(c) for c in self.attempts(*DEBITS) if request_of(c) == request_of(lookup)):
                yield "charged_twice", lookup, "it was charged, though each attempt was refused or followed by a refusal"

    def balance(self, call: Call) -> Findings:
        view, most = call["reply"], self.most_left(call["sent"], call["got"])
        # Until the audit, a duplicate may still be on its way back.
        least = self.least_left(call) if call["phase"] == "resolved" else 0
        if not least <= view["remaining"] == view["purchased"] - view["redeemed"] <= most:
            yield "wrong_read", call, f"it says {view}, and callers know that {least} to {most} remain"
        elif self.follows_the_fence(call):
            if call["phase"] == "resolved" and view["remaining"] + self.written_off > (most := self.most_left_or_written_off(call)):
                yield "written_off_twice", call, f"{view['remaining']} remain and {self.written_off} were written off, of at most {most}"
        elif view["redeemed"] < self.spent.at(call["sent"]) or view["refunded"] < self.refunded.at(call["sent"]):
            yield "wrong_read", call, f"it says {view}, after {self.spent.at(call['sent'])} were redeemed and {self.refunded.at(call['sent'])} refunded"
        elif call["phase"] == "resolved":
            withdrawn = sum(max((units for time, units in steps if time < call["got"]), default=0)
                            for (kind, _), steps in self.spent.by_key.items() if kind == "withdrawal")
            refunded = self.refunded.at(call["got"])
            books = dict(purchased=self.bought.at(call["got"]) + refunded, redeemed=self.spent.at(call["got"]), refunded=refunded, withdrawn=withdrawn)
            if not books.items() <= view.items():
                yield "wrong_read", call, f"it says {view}, and callers know {books}"

    def most_left_or_written_off(self, read: Call) -> int:
        """What the lost site charged under minted IDs, or in its last moments, may be both spent and written off."""
        unheard = [c for c in self.attempts(*DEBITS) if decider(c) == self.lost_site
                   and (minted_site(c["id"]) or c["got"] > self.timeline.loss["start"] - UNHEARD_S)]
        return self.most_left(read["sent"], read["got"]) + Total((c["sent"], request_of(c), c["units"]) for c in unheard).at(math.inf)

    def surely_in_force(self, op: str, site: str, start: float, end: float) -> bool:
        """Whether the site had applied a `freeze`, or an `unfreeze`, that no opposite call can have undone."""
        opposites = [c for c in self.attempts("unfreeze" if op == "freeze" else "freeze") if c["sent"] < end]
        return op == "unfreeze" and not opposites or any(
            all(other["got"] < order["sent"] and (is_complete(order) or is_complete(other)) for other in opposites)
            for order in self.yeses(op) if order["got"] < start and site in order["reply"]["sites"])

    def obeys_freezes(self, call: Call) -> Findings:
        reply, site = call["reply"] if is_yes(call) else {}, decider(call)
        same = [c for c in self.attempts(call["op"]) if call["id"] and c["id"] == call["id"] and decider(c) == site]
        first_sent = min(c["sent"] for c in [call, *same])
        if call["code"] == "frozen" or reply.get("frozen"):
            if call["op"] == "withdraw" or self.surely_in_force("unfreeze", site, call["sent"], call["got"]):
                yield "wrongly_frozen", call, "no freeze applies to it"
            elif any(is_yes(c) and c["reply"]["site"] == site and c["got"] < call["sent"] for c in same):
                yield "wrongly_frozen", call, "a frozen site must replay its own yes"
        elif call["op"] == "redeem" and reply.get("replayed") is False or reply.get("frozen") is False:
            if self.surely_in_force("freeze", site, first_sent, call["got"]):
                yield "freeze_ignored", call, f"a freeze's answer had listed {site}"

    def settled(self) -> Findings:
        audit = {(c["phase"], c["op"], c["id"], c["units"]): c for c in self.calls if c["phase"] in ("resolve", "resolved", "drain", "replay")}
        for call in audit.values():
            if self.asks_what_only_the_lost_site_knew(call):
                continue
            if call["code"] not in ANSWERS or call.get("expect") not in (None, call["code"]):
                yield "unsettled", call, f"the audit expected {call.get('expect') or 'an answer'}, and got {call['code']}"
        view = audit.get(("resolved", "read", None, None), {}).get("reply", {})
        held = {c["site"]: c["reply"]["held"] for c in self.yeses("local") if c["phase"] == "resolved"}
        if not view.get("complete") or sum(held.values()) != view.get("remaining"):
            yield "unsettled", self.calls[-1], f"the balance is {view}, and the sites say they hold {held}"

    def is_overtaken(self, call: Call) -> bool:
        return any(request_of(c) == request_of(call) and c["code"] in ("not_found", "insufficient", "cut_off", "frozen")
                   and c["sent"] < call["got"] and call["sent"] < c["got"] for c in self.calls)

    def is_due_in_a_partition(self, call: Call) -> bool:
        """A minted ID's refund needs only its site and that site's witnesses, once the faults have stood for a second."""
        moment, *later = self.timeline.maybe.during(call["sent"] - lateness.GRACE_S, call["got"])
        site = minted_site(call["id"]) if call["op"] == "refund" else None
        if later or site not in {call["site"], *moment.reach[call["site"]]} - moment.lacks_witnesses - moment.outside - {self.lost_site}:
            return False
        if self.timeline.cut_began(call["sent"] - lateness.GRACE_S, call["got"]) or site in moment.leader_down:
            return False
        is_overdue = any((c["op"], c["id"], c["site"]) == ("refund", call["id"], call["site"]) and c["units"] == call["units"]
                         and moment.start + lateness.GRACE_S <= c["sent"] <= call["sent"] - lateness.VERDICT_DUE_S for c in self.calls)
        return is_overdue or call["code"] != "unavailable" or call["got"] - call["sent"] < lateness.NO_REPLY_S

    def may_be_open(self, attempt: Call, time: float) -> bool:
        """One without an answer is decided 500 ms after its end, or after the last fault that may have held it up."""
        if attempt["code"] in ANSWERS:
            return time < attempt["got"]
        calm_since = attempt["got"]
        moments = self.timeline.maybe.during(attempt["got"] - lateness.GRACE_S, time)
        for moment, end in zip(moments, [*(m.start for m in moments[1:]), time]):
            if decider(attempt) in moment.partitioned | moment.leader_down or moment.lossy or (attempt["site"], attempt["node"]) in moment.down:
                calm_since = end + lateness.GRACE_S
            elif end >= calm_since + lateness.CONNECTED_S:
                return False
        return True

    def in_time(self) -> Findings:
        """A refund or a freeze has two seconds, and must be complete if no fault is near. A withdrawal is timed like a redemption."""
        load = [c for c in self.calls if c["phase"] == "load"]
        for call in (c for c in load if c["op"] in BROADCASTS):
            moments, waited = self.timeline.maybe.during(call["sent"] - lateness.GRACE_S, call["got"]), call["got"] - call["sent"]
            is_calm = not any(m.cut or m.dead_members or m.leader_down - {self.lost_site} for m in moments)
            if any((call["site"], call["node"]) in m.down or call["site"] in m.dead | m.leader_down or m.lossy for m in moments):
                continue
            if call["code"] == "unavailable" and any(c["id"] == call["id"] and c["sent"] < call["got"] < c["got"] + lateness.CONNECTED_S
                                                     and call["sent"] < c["got"] for c in self.attempts("redeem")):
                yield "excused: the charge that it names was still being decided", call, ""
            elif self.asks_what_only_the_lost_site_knew(call):
                yield "excused: only a fenced site can know of its charge", call, ""
            elif (waited > BROADCAST_S or is_calm and is_yes(call) and not is_complete(call)
                  or call["code"] not in ANSWERS and (is_calm or self.is_due_in_a_partition(call))):
                yield "late_refund_or_freeze", call, f"{call.get('reply', call['code'])} after {1000 * waited:.0f} ms"
        for call in (c for c in load if c["op"] == "cancel"):
            attempts = [c for c in self.calls if c["op"] == "redeem" and (c["id"], decider(c)) == (call["id"], decider(call))]
            meets_an_attempt = any(c["sent"] < call["got"] and self.may_be_open(c, call["sent"]) for c in attempts)
            if outcome := lateness.outcome_of(call, self.timeline):
                is_excused = meets_an_attempt and call["got"] - call["sent"] <= CANCEL_S
                yield "excused: an attempt under its ID was being decided" if is_excused else outcome, call, f"{call['code']} to a cancel"
        for request in {(c["op"], c["id"]) for c in load if c["op"] in ("redeem", "withdraw")}:
            for call, outcome in lateness.judge([c for c in load if (c["op"], c["id"]) == request], self.timeline):
                if outcome in lateness.UNDECIDED and call["got"] - call["sent"] <= lateness.CONNECTED_S and self.is_overtaken(call):
                    outcome = "excused: its own ID's refusal or 404 had overtaken it"
                yield outcome, call, f"{call['code']} after {1000 * (call['got'] - call['sent']):.0f} ms"
