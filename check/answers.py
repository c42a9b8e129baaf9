"""Whether one account's answers were right. Each check yields (promise, call, why); see PROMISES.md."""

import bisect
import itertools
from collections import defaultdict

from wire import ANSWERS, REFUSALS, minted_site

NEWS_S = 1  # How long a site may take to learn of a heal.
NOT_CHARGED = (*REFUSALS, "overloaded", "unsent")
STATUS = dict(yes=200, insufficient=402, cut_off=503, unavailable=503, overloaded=429, id_reused=422,
              expired=410, invalid=400, not_found=404, timeout=0, unsent=0, broken=0)


class Total:
    """Units over time, from (time, key, units), each key counted at its largest so far."""

    def __init__(self, events):
        self.times, steps, largest = [], [], defaultdict(int)
        self.events, self.by_key = sorted(events), defaultdict(list)
        for time, key, units in self.events:
            if units > largest[key]:
                self.times.append(time)
                steps.append(units - largest[key])
                largest[key] = units
                self.by_key[key].append((time, units))
        self.sums = [0, *itertools.accumulate(steps)]

    def at(self, time, without=None):
        own = max((units for t, units in self.by_key.get(without, []) if t <= time), default=0)
        return self.sums[bisect.bisect(self.times, time)] - own


def is_yes(call):
    return call["code"] == "yes"


def decider(redemption):
    return minted_site(redemption["id"]) or redemption["site"]


def may_charge(call):
    return call["op"] in ("buy", "redeem") and call["code"] not in NOT_CHARGED and call.get("expect") != "invalid"


class Account:
    def __init__(self, calls, timeline):
        self.timeline = timeline
        self.calls = sorted(calls, key=lambda c: c["sent"])
        self.ids = defaultdict(list)
        for call in self.calls:
            if call["id"] and call.get("expect") != "invalid":
                self.ids[call["op"] == "buy", call["id"]].append(call)
        buys = [c for c in self.calls if c["op"] == "buy" and may_charge(c)]
        spends = [c for c in self.calls if c["op"] == "redeem" and may_charge(c)]
        self.receipts = [c for c in self.calls if c["op"] in ("redeem", "lookup") and is_yes(c)]
        self.bought_sent = Total((c["sent"], c["id"], c["units"]) for c in buys)
        self.bought = Total((c["got"], c["id"], c["reply"]["units"]) for c in buys if is_yes(c))
        self.spent = Total((c["got"], c["id"], c["reply"]["units"]) for c in self.receipts)
        asked_last = {(c["op"] == "buy", c["id"]): c for c in self.calls if c["phase"] in ("resolve", "drain")}
        self.unknown = {key: c for key, c in asked_last.items() if c["code"] not in ANSWERS}
        self.charged_sent = Total((c["sent"], c["id"], c["units"]) for c in spends if self.counted(c, self.spent))
        # A purchase has one decider, so its fresh yes shows that no attempt had counted before that one was sent.
        fresh = {c["id"]: c["sent"] for c in buys if is_yes(c) and not c["reply"]["replayed"]}
        self.credited_sent = Total((fresh.get(c["id"], c["sent"]), c["id"], c["units"])
                                   for c in buys if self.counted(c, self.bought))
        # Until the sites have reported, an own ID may be on the books once for each of them.
        self.booked_sent = Total((c["sent"], (c["id"], decider(c)), c["units"]) for c in spends)
        self.taken_back = Total(self.refusals_of_undecided_ids())

    def refusals_of_undecided_ids(self):
        """An undecided ID may be on the books, until its decider refuses it for the last time."""
        for (is_buy, request_id), attempts in self.ids.items():
            tries = [c for c in attempts if c["op"] == "redeem"]
            undecided = [c for c in tries if may_charge(c)]
            if is_buy or any(c["code"] != "unavailable" or self.counted(c, self.spent) for c in undecided):
                continue
            for site, last in {decider(c): c for c in tries}.items():
                there = [c for c in undecided if decider(c) == site]
                if there and last["code"] in ("insufficient", "cut_off") and all(c["got"] <= last["sent"] for c in there):
                    yield last["got"], (request_id, site), max(c["units"] for c in there)

    def counted(self, attempt, yeses):
        """Whether this attempt may be among those that counted, by all that was learned up to the record's end."""
        return ((attempt["op"] == "buy", attempt["id"]) in self.unknown
                or any(attempt["units"] <= units for _, units in yeses.by_key.get(attempt["id"], [])))

    # Only the loss of a site makes any of these three true: see loss.py.

    def may_forget(self, earlier, call):
        return False

    def may_expire(self, call):
        return False

    def holds_back(self, call):
        return False

    def findings(self):
        yield from self.overspent()
        for attempts in self.ids.values():
            yield from self.remembered(attempts)
            yield from self.counted_once(attempts)
        for call in self.calls:
            yield from self.well_formed(call)
            yield from self.refusal(call)
            if is_yes(call):
                yield from self.majority(call)
                if call["op"] in ("read", "local"):
                    yield from self.read(call)
        yield from self.local_rights()
        yield from self.settled()

    def overspent(self):
        for call in self.receipts:
            spent, bought = self.spent.at(call["got"]), self.bought_sent.at(call["got"])
            if spent > bought:
                yield "overspent", call, f"{spent} spent of {bought}"
                return

    def remembered(self, attempts):
        for yes, call in itertools.product(filter(is_yes, attempts), attempts):
            if call["sent"] <= yes["got"] or self.may_forget(yes, call):
                continue
            units = yes["reply"]["units"]
            must_know = (call["op"] == "buy" or minted_site(call["id"])
                         or yes["op"] == "redeem" and call["site"] in (yes["site"], yes["reply"]["site"]))
            if call["code"] == "not_found":
                yield "lost", call, "a lookup denies an earlier yes"
            elif must_know and call["units"] == units and call["code"] in REFUSALS:
                larger = any(c["units"] and c["units"] > units and may_charge(c) for c in attempts)
                if call["code"] != "id_reused" or not larger or minted_site(call["id"]):
                    yield "lost", call, "an earlier yes is refused"
            elif must_know and call["op"] != "lookup" and is_yes(call) and not call["reply"]["replayed"]:
                yield "lost", call, "an earlier yes is decided afresh"
            elif call["code"] == "insufficient" and call["units"] <= units and not self.feels_cut(call):
                yield "wrong_refusal", call, "a retry of a charged ID"

    def counted_once(self, attempts):
        one_decider = attempts[0]["op"] == "buy" or minted_site(attempts[0]["id"])
        yeses = [c for c in attempts if is_yes(c)]
        fresh = defaultdict(list)
        for call in yeses:
            units = call["reply"]["units"]
            causes = [c for c in attempts if may_charge(c) and c["sent"] < call["got"] and c["units"] == units]
            if call["op"] != "lookup" and not call["reply"]["replayed"]:
                fresh[one_decider or call["reply"]["site"]].append(call)
            elif not any(c is not call for c in causes):
                if causes:
                    yield "false_replay", call, "replayed, though it was the only attempt"
                else:
                    yield "charged_twice", call, "a charge that no attempt can have made"
            if one_decider and units != yeses[0]["reply"]["units"]:
                yield "charged_twice", call, "one decider said yes to two amounts"
        for calls in fresh.values():
            calls = [c for c in calls if not self.may_forget(c, calls[-1])]
            if len(calls) > 1:
                yield "charged_twice", calls[1], "two fresh yeses from one decider"
        for call in (c for c in attempts if c["code"] == "id_reused"):
            if not any(may_charge(c) and c["units"] != call["units"] and c["sent"] < call["got"] for c in attempts):
                yield "wrong_refusal", call, "id_reused, though no other amount can have been charged"

    def well_formed(self, call):
        code, expect = call["code"], call.get("expect")
        if STATUS.get(code) != call["status"]:
            yield "malformed", call, "not a status and code of the contract"
        elif code in ("invalid", "expired") and code != expect and not (code == "expired" and self.may_expire(call)):
            yield "wrong_refusal", call, "a sound request was turned away"
        elif expect in ("invalid", "expired") and code != expect and code in ("yes", *REFUSALS):
            yield "malformed", call, f"should be {expect}"
        elif is_yes(call) and call["units"] and call["reply"]["units"] != call["units"]:
            yield "malformed", call, "a yes for other units than were asked"
        elif is_yes(call) and call["op"] == "redeem":
            if (minted_site(call["id"]) or not call["reply"]["replayed"]) and call["reply"]["site"] != decider(call):
                yield "malformed", call, f"should be decided by {decider(call)}"

    def feels_cut(self, call):
        sites = {call["site"], decider(call)}
        return any(self.timeline.maybe_partitioned(s, call["sent"] - NEWS_S, call["got"]) for s in sites)

    def refusal(self, call):
        if call["code"] not in ("insufficient", "cut_off"):
            return
        if call["op"] != "redeem":
            yield "wrong_refusal", call, "only a redemption can be refused so"
        elif call["code"] == "cut_off":
            if not self.feels_cut(call):
                yield "cut_off_while_connected", call, "no partition in the last second"
        else:
            # No allowance for purchases unheard across a cut: `insufficient` claims to be proven.
            is_new = any(self.may_forget(c, call) for c in self.ids[False, call["id"]] if may_charge(c))
            left = self.bought.at(call["sent"]) - self.charged_sent.at(call["got"], None if is_new else call["id"])
            if left >= call["units"]:
                yield "wrong_refusal", call, f"at least {left} units were left"

    def majority(self, call):
        if call["op"] in ("buy", "redeem") and not call["reply"]["replayed"]:
            site = call["reply"].get("site") or minted_site(call["id"])
            if all(site in m.dead for m in self.timeline.surely.during(call["sent"], call["got"])):
                yield "yes_without_majority", call, f"{site} had no majority throughout"

    def read(self, call):
        sent, got, view = call["sent"], call["got"], call["reply"]
        most_left = self.bought_sent.at(got) - self.spent.at(sent)
        if call["op"] == "local":
            if not 0 <= view["held"] <= most_left or view["site"] != call["site"]:
                yield "wrong_read", call, f"at most {most_left} units were left anywhere"
            return
        if view["purchased"] > self.bought_sent.at(got) or view["redeemed"] > self.booked_sent.at(got):
            yield "wrong_read", call, "more than was ever asked for"
        elif view["remaining"] != view["purchased"] - view["redeemed"] or min(view["held"].values(), default=0) < 0:
            yield "wrong_read", call, "its figures disagree"
        elif not view["complete"]:
            if not self.feels_cut(call) and not self.timeline.leader_failed(sent - NEWS_S, got):
                yield "incomplete_while_connected", call, "no partition in the last second"
        elif all(call["site"] in m.partitioned for m in self.timeline.surely.during(sent, got)):
            yield "wrong_read", call, "complete, though a site was out of reach throughout"
        elif view["purchased"] < self.bought.at(sent) or view["redeemed"] < self.spent.at(sent):
            yield "wrong_read", call, f"stale: {self.bought.at(sent)} bought and {self.spent.at(sent)} spent before it"
        elif view["redeemed"] > self.booked_sent.at(got) - self.taken_back.at(sent):
            yield "wrong_read", call, "counts as redeemed what nobody is asking for"
        elif view["remaining"] < 0:
            yield "wrong_read", call, "shows the account overspent"

    def local_rights(self):
        """With nothing else going on, rights seen before and after a `cut_off` were there during it."""
        for before, call, after in zip(self.calls, self.calls[1:], self.calls[2:]):
            reads = (before, after)
            if (call["code"] == "cut_off" and before["got"] <= call["sent"] and call["got"] <= after["sent"]
                    and minted_site(call["id"]) in (None, call["site"])
                    and all(r["op"] == "local" and r["site"] == call["site"] and is_yes(r) for r in reads)
                    and min(r["reply"]["held"] for r in reads) >= call["units"]):
                yield "wrong_refusal", call, "cut_off with enough local rights"

    def settled(self):
        """The books are read in time, when some calls may be unresolved, and again when none is."""
        def answers(phase, op):
            return [c for c in self.calls if c["phase"] == phase and c["op"] == op and is_yes(c)]

        views = answers("settled", "read")[:1] + answers("resolved", "read")[-1:]
        for call in views:
            yield from self.books(call)
        local = {c["site"]: c for c in answers("settled", "local")}
        drains = {c["id"]: c for c in self.calls if c["phase"] == "drain"}
        if len(views) < 2 or not drains or len(local) < len(self.timeline.survivors):
            yield "unsettled", self.calls[-1], "the audit got no answer"
        else:
            yield from self.held_at_the_sites(list(local.values()), views[0])
        for call in drains.values():
            if call["code"] != call["expect"]:
                yield "unsettled", call, f"the audit expected {call['expect']}"
        replays = {(c["op"], c["id"]): c for c in self.calls if c["phase"] == "replay"}
        for call in (*self.unknown.values(), *replays.values()):
            if call["code"] not in ANSWERS and not self.holds_back(call):
                yield "unsettled", call, "an ID's fate is still unknown"

    def books(self, call):
        """A read owes us every yes from before it. Of calls unresolved then, it may show those that did count."""
        view, sent, got = call["reply"], call["sent"], call["got"]
        least = self.bought.at(sent), self.spent.at(sent)
        most = self.credited_sent.at(got), self.charged_sent.at(got)
        known = f"callers know of {least[0]} to {most[0]} bought and {least[1]} to {most[1]} spent"
        if not view["complete"]:
            yield "unsettled", call, "a site is still out of reach"
        elif view["purchased"] < least[0] or view["redeemed"] < least[1]:
            yield "lost", call, known
        elif view["purchased"] > most[0] or view["redeemed"] > most[1]:
            yield "charged_twice", call, known
        elif sum(view["held"].values()) != view["remaining"]:
            yield "unsettled", call, "held plus redeemed is not purchased"

    def held_at_the_sites(self, reads, view):
        held, left = {c["site"]: c["reply"]["held"] for c in reads}, view["reply"]["remaining"]
        if sum(held.values()) != left:
            yield "unsettled", view, f"{left} are left, and the sites say they hold {held}"
