"""Whether the answers on an account with holds were right. Each check yields (promise, call, why); see PROMISES.md."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import lateness
from answers import NOT_CHARGED, STATUS, Total, is_yes
from timeline import Timeline
from wire import ANSWERS, decider

Call = dict[str, Any]
Findings = Iterator[tuple[str, Call, str]]
STATUSES = STATUS | dict(closed=409, frozen=409, cancelled=409, exceeds=422)
TIMEOUT_WITHIN_S = 2
ALLOWED = dict(hold={"yes", "insufficient", "cut_off", "id_reused"}, capture={"yes", "not_found", "closed", "exceeds", "id_reused"},
               release={"yes", "not_found", "closed"}, extend={"yes", "not_found", "closed"}, get_hold={"yes", "not_found"})


def may_count(call: Call) -> bool:
    return call["code"] not in (*NOT_CHARGED, "not_found", "closed", "exceeds")


def state_in(call: Call) -> str | None:
    return call["reply"]["state"] if is_yes(call) else call.get("state")


class Hold:
    """The calls about one ID at one site."""

    def __init__(self, calls: list[Call]):
        self.calls, self.site, self.id = calls, decider(calls[0]), calls[0]["id"]
        self.sightings = [c for c in calls if state_in(c)]
        self.closings = [c for c in self.sightings if state_in(c) != "open"]
        receipts = [c["reply"] for c in calls if is_yes(c)]
        self.units = receipts[0]["units"] if receipts else 0
        self.captured = max((receipt["captured"] for receipt in receipts), default=0)
        self.makers = [c for c in self.attempts("hold") if c["units"] == self.units]
        self.known_from = min((c["got"] for c in self.sightings), default=math.inf)
        self.known_closed = min((c["got"] for c in self.closings), default=math.inf)
        self.asked_from = min((c["sent"] for c in self.makers), default=math.inf)
        # An extension that was acknowledged found the hold open, so it holds for the time before it too.
        self.earliest_timeout = max([min((c["sent"] + c["timeout_s"] for c in self.makers), default=math.inf),
                                     *(c["sent"] + c["timeout_s"] for c in self.attempts("extend") if is_yes(c))])
        self.surely_open_until = min([self.earliest_timeout, *(c["sent"] for c in self.attempts("capture", "release"))])

    def attempts(self, *ops: str) -> list[Call]:
        return [c for c in self.calls if c["op"] in ops and may_count(c)]

    def is_open_throughout(self, start: float, end: float) -> bool:
        return self.known_from <= start and end < self.surely_open_until

    def is_open_for(self, call: Call) -> bool:
        """Whether the call found the hold open, though it may have closed it."""
        return self.known_from <= call["sent"] <= self.surely_open_until

    def may_be_open(self, start: float, end: float) -> bool:
        return self.asked_from <= end and start < self.known_closed

    def is_seen_open_around(self, call: Call) -> bool:
        return self.is_open_throughout(call["sent"], call["got"]) or self.known_from <= call["sent"] and any(
            state_in(c) == "open" and c["sent"] >= call["got"] for c in self.sightings)

    def is_being_decided(self, call: Call) -> bool:
        return call["sent"] < self.known_from and any(
            0 < call["sent"] - c["sent"] < lateness.CONNECTED_S and c["code"] not in ANSWERS for c in self.attempts("hold"))

    def closes_once(self) -> Findings:
        for call in self.calls:
            if call["code"] == "not_found" and call["sent"] > self.known_from:
                yield "hold_lost", call, "a hold that had been seen is unknown"
            elif call["code"] in ("insufficient", "cut_off") and call["sent"] > self.known_from:
                yield "hold_lost", call, "a repeat of a hold is refused"
            elif state_in(call) == "open" and call["sent"] > self.known_closed:
                yield "hold_reopened", call, "it is open after it was seen closed"
            elif is_yes(call) and (call["reply"]["units"], call["reply"]["site"]) != (self.units, self.site):
                yield "malformed", call, "its units or its site differ from the hold's"
        for call in self.closings:
            if state_in(call) != state_in(self.closings[0]) or is_yes(call) and call["reply"]["captured"] != self.captured:
                yield "hold_closed_twice", call, "it has closed in two ways"
        for promise, ops in ("hold_made_twice", ["hold"]), ("hold_closed_twice", ["capture", "release"]):
            fresh = [c for c in self.attempts(*ops) if is_yes(c) and not c["reply"]["replayed"]]
            if len(fresh) > 1:
                yield promise, fresh[1], "two fresh yeses"

    def has_a_cause(self) -> Findings:
        """Each state needs an attempt that can have brought it about."""
        def is_ruled_out(attempt: Call) -> bool:
            return attempt["code"] not in ANSWERS and any(
                attempt["got"] <= c["sent"] and (c["code"] == "not_found" or c["code"] in ("insufficient", "cut_off")
                                                 and c["units"] == attempt["units"]) for c in self.calls)

        if self.sightings and all(map(is_ruled_out, self.makers)):
            yield "hold_after_a_refusal", self.sightings[0], "no attempt was left that could have made it"
        for call in self.sightings:
            causes = {"open": self.makers, "released": self.attempts("release"), "timed_out": self.makers,
                      "captured": [c for c in self.attempts("capture") if c["units"] == self.captured]}[str(state_in(call))]
            causes = [c for c in (self.makers if call["op"] == "hold" else causes) if c["sent"] < call["got"]]
            if not causes:
                yield "hold_changed_unasked", call, f"no attempt can have left it {state_in(call)}"
            elif is_yes(call) and call["reply"].get("replayed") and causes == [call]:
                yield "false_replay", call, "replayed, though it was the only attempt"

    def fits_its_request(self, call: Call, redemptions: list[Call]) -> bool:
        op, code, state = call["op"], call["code"], state_in(call)
        if code == "yes":
            return dict(hold=call["units"] == self.units, release=state in ("released", "timed_out"), extend=state == "open",
                        capture=state == "captured" and call["units"] == self.captured <= self.units).get(op, True)
        if code == "closed":
            return state in dict(capture=("released", "timed_out"), release=("captured",)).get(op, ("captured", "released", "timed_out"))
        if code == "exceeds":
            return call["units"] > self.units > 0
        if code == "id_reused":
            others = self.attempts(op) + redemptions * (op == "capture")
            return any(c["units"] != call["units"] and c["sent"] < call["got"] for c in others)
        return True

    def times_out_on_time(self, timeline: Timeline) -> Findings:
        if not self.makers:
            return
        extensions = [(c["got"] if is_yes(c) else math.inf) + c["timeout_s"] for c in self.attempts("extend")]
        due = max([self.known_from + max(c["timeout_s"] for c in self.makers), *extensions]) + TIMEOUT_WITHIN_S
        for call in self.sightings:
            was_open = state_in(call) == "open" or call["op"] in ("capture", "release") and call.get("reply", {}).get("replayed") is False
            if state_in(call) == "timed_out" and call["got"] < self.earliest_timeout:
                yield "hold_timed_out_early", call, f"by {self.earliest_timeout - call['got']:.2f} s"
            elif was_open and call["sent"] > due and not any(
                    self.site in m.dead | m.leader_down or m.lossy for m in timeline.maybe.during(self.asked_from - 1, call["got"])):
                yield "late_timeout", call, f"it was still open {call['sent'] - due + TIMEOUT_WITHIN_S:.2f} s after its timeout"


class HoldAccount:
    def __init__(self, calls: list[Call], timeline: Timeline):
        self.timeline, self.calls = timeline, sorted(calls, key=lambda c: c["sent"])
        by_hold = defaultdict(list)
        for call in (c for c in self.calls if c["op"] in ALLOWED):
            by_hold[decider(call), call["id"]].append(call)
        self.holds = [Hold(attempts) for attempts in by_hold.values()]
        buys = [c for c in self.calls if c["op"] == "buy" and may_count(c)]
        self.bought_sent = Total((c["sent"], c["id"], c["units"]) for c in buys)
        self.bought = Total((c["got"], c["id"], c["units"]) for c in buys if is_yes(c))
        receipts = (c for c in self.calls if is_yes(c) and c["op"] in ("redeem", "lookup", *ALLOWED))
        self.spent = Total((c["got"], c["id"], c["reply"]["captured" if c["op"] in ALLOWED else "units"]) for c in receipts)
        self.spends = [c for c in self.calls if c["op"] in ("redeem", "capture") and may_count(c)]
        self.booked_sent = Total((c["sent"], (c["id"], decider(c)), c["units"]) for c in self.spends)
        self.charges = [c for c in self.spends if any(c["units"] <= units for _, units in self.spent.by_key.get(c["id"], []))]
        self.charged_sent = Total((c["sent"], c["id"], c["units"]) for c in self.charges)

    def findings(self) -> Findings:
        for hold in self.holds:
            yield from hold.closes_once()
            yield from hold.has_a_cause()
            yield from hold.times_out_on_time(self.timeline)
            redemptions = [c for c in self.spends if c["op"] == "redeem" and c["id"] == hold.id]
            for call in hold.calls:
                if call["code"] in ANSWERS and not (call["code"] in ALLOWED[call["op"]] and hold.fits_its_request(call, redemptions)):
                    yield "wrong_hold_answer", call, f"{call['code']} does not fit the hold"
        for call in self.calls:
            if STATUSES.get(call["code"]) != call["status"]:
                yield "malformed", call, "not a status and code of the contract"
            elif call["code"] in ("insufficient", "cut_off"):
                yield from self.refusal(call)
            elif call["op"] in ("read", "local") and is_yes(call):
                yield from (self.balance if call["op"] == "read" else self.local_read)(call)
            elif is_yes(call):
                yield from self.overspent(call)
            if call["op"] in ("lookup", "redeem"):
                yield from self.remembered(call)
        yield from self.settled()
        yield from self.in_time()

    def cost_known(self, request_id: str, time: float) -> int:
        return self.spent.at(time) - self.spent.at(time, without=request_id)

    def overspent(self, call: Call) -> Findings:
        time = call["got"]
        taken = self.spent.at(time) + sum(h.units for h in self.holds if h.is_open_throughout(time, time))
        if taken > self.bought_sent.at(time):
            yield "overspent", call, f"{taken} spent or reserved of {self.bought_sent.at(time)}"

    def remembered(self, call: Call) -> Findings:
        """A capture is a redemption under the hold's ID."""
        cost = self.cost_known(call["id"], call["sent"])
        if cost and call["code"] == "not_found" or call["op"] == "lookup" and is_yes(call) and call["reply"]["units"] < cost:
            yield "lost", call, f"a lookup denies the {cost} units that were charged"
        elif call["op"] == "lookup" and is_yes(call) and not any(
                c["id"] == call["id"] and c["units"] == call["reply"]["units"] and c["sent"] < call["got"] for c in self.spends):
            yield "charged_twice", call, "a charge that no attempt can have made"
        elif call["code"] == "not_found" and any(h.id == call["id"] and h.is_seen_open_around(call) for h in self.holds):
            yield "lookup_denies_an_open_hold", call, "a 404, though a capture may be on its way"
        elif call["code"] == "insufficient" and call["units"] <= cost and not self.may_seem_partitioned(call):
            yield "wrong_refusal", call, "a retry of a charged ID"

    def may_seem_partitioned(self, call: Call) -> bool:
        return any(self.timeline.may_seem_partitioned(s, call["sent"], call["got"]) for s in {call["site"], decider(call)})

    def refusal(self, call: Call) -> Findings:
        if call["code"] == "cut_off":
            if not self.may_seem_partitioned(call):
                yield "cut_off_while_connected", call, "no partition, and no heal too recent to count"
            return
        # Only a request that is sent can lower what is available, so those instants are the ones to try.
        instants = (c["sent"] for c in self.calls if call["sent"] <= c["sent"] <= call["got"])
        available = min(self.least_available(instant, call) for instant in instants)
        if available >= call["units"]:
            yield "wrong_refusal", call, f"at least {available} units were available throughout"

    def least_available(self, time: float, call: Call) -> int:
        holds = [h for h in self.holds if h.may_be_open(time, time) and (h.site, h.id, "hold") != (decider(call), call["id"], call["op"])]
        counted_whole = {(h.site, h.id) for h in holds}
        charged = Total((c["sent"], c["id"], c["units"]) for c in self.charges
                        if c["op"] == "redeem" or (decider(c), c["id"]) not in counted_whole)
        own = call["id"] if call["op"] == "redeem" else None
        return self.bought.at(time) - charged.at(time, own) - sum(h.units for h in holds)

    def reserved(self, call: Call, site: str | None = None) -> tuple[int, int]:
        holds = [h for h in self.holds if site in (None, h.site)]
        return (sum(h.units for h in holds if h.is_open_throughout(call["sent"], call["got"])),
                sum(h.units for h in holds if h.may_be_open(call["sent"], call["got"])))

    def local_read(self, call: Call) -> Findings:
        view, (least, most) = call["reply"], self.reserved(call, call["site"])
        if not least <= view.get("reserved", -1) <= min(most, view["held"]):
            yield "wrong_read", call, f"it says {view}, and callers know of {least} to {most} reserved"

    def balance(self, call: Call) -> Findings:
        view, sent, got = call["reply"], call["sent"], call["got"]
        most_spent = (self.charged_sent if call["phase"] == "resolved" else self.booked_sent).at(got)
        bounds = dict(purchased=(self.bought.at(sent), self.bought_sent.at(got)), redeemed=(self.spent.at(sent), most_spent),
                      reserved=self.reserved(call))
        if view["complete"] and not {*bounds, "remaining", "available"} <= view.keys():
            yield "malformed", call, "complete, though a figure is left out"
        elif "available" in view and not 0 <= view["available"] == view["purchased"] - view["redeemed"] - view["reserved"]:
            yield "wrong_read", call, "its figures disagree"
        for figure, (least, most) in bounds.items():
            if not least <= view.get(figure, least) <= most:
                yield "wrong_read", call, f"{figure} is {view[figure]}, and callers know it to be {least} to {most}"

    def settled(self) -> Findings:
        audit = {(c["phase"], c["op"], c["id"], c.get("at")): c for c in self.calls if c["phase"] in ("resolve", "resolved", "drain")}
        for call in audit.values():
            if call.get("hold_is_open") and call["code"] == "unavailable":
                continue  # It may yet be captured. The books must then show the ID as uncharged.
            if call["code"] not in ANSWERS or call.get("expect") not in (None, call["code"]):
                yield "unsettled", call, f"the audit expected {call.get('expect') or 'an answer'}"
        view = audit.get(("resolved", "read", None, None), {}).get("reply", {})
        # The audit's lookups can set rights moving. So the reads from before those count, unless the audit has learned of a purchase.
        audit_start = min((c["sent"] for c in self.calls if c["phase"] == "settled"), default=0)
        phase = "settled" if self.bought.at(audit_start) == self.bought.at(math.inf) else "resolved"
        held = {c["site"]: c["reply"]["held"] for c in self.calls if c["phase"] == phase and c["op"] == "local" and is_yes(c)}
        if not view.get("complete") or sum(held.values()) != view.get("remaining"):
            yield "unsettled", self.calls[-1], f"the balance is {view}, and the sites say they hold {held}"

    def may_have_run_short_at(self) -> float:
        """The first time at which callers had asked for more than was available, with duplicates not yet returned."""
        for time in (c["sent"] for c in self.calls if c["op"] in ("hold", "redeem")):
            asked = {(c["op"], decider(c), c["id"]): c["units"] for c in self.calls if c["op"] in ("hold", "redeem") and c["sent"] <= time}
            freed = sum(h.units - h.captured for h in self.holds if h.known_closed <= time)
            if sum(asked.values()) - freed > self.bought.at(time):
                return time
        return math.inf

    def in_time(self) -> Findings:
        """A call to an open hold's own site needs no other. A close may wait for the steward, but only once the account has run short."""
        short_from = self.may_have_run_short_at()
        for hold in self.holds:
            for op in ALLOWED:
                timed = [c | dict(code="yes" if c["code"] in ANSWERS else c["code"]) for c in hold.calls if c["op"] == op
                         and c["phase"] == "load" and (op in ("hold", "capture", "release") or c["site"] == hold.site)]
                for call in timed:
                    call["had_rights"] = call["site"] == hold.site and (
                        hold.is_open_throughout(call["sent"], call["got"]) or hold.is_open_for(call) and call["got"] < short_from)
                for call, outcome in lateness.judge(timed, self.timeline):
                    if op != "hold" and outcome in lateness.UNDECIDED and hold.is_being_decided(call):
                        outcome = "excused: the hold that it names was still being decided"
                    yield outcome, call, f"{call['code']} after {1000 * (call['got'] - call['sent']):.0f} ms"
