"""Whether one account's answers were right. Each check yields (promise, call, why); see PROMISES.md."""

import bisect
import itertools
import math
from collections import defaultdict

from wire import ANSWERS, REFUSALS, decider, minted_at, minted_site

ELECTION_S = 1  # A balance may be incomplete for this long after a leader fails.
BACKLOG_S = 10  # A balance may have unchecked units for this long after a partition.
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


def may_charge(call):
    return call["op"] in ("buy", "redeem") and call["code"] not in NOT_CHARGED and call.get("expect") != "invalid"


def rules_out(refusal, attempt):
    """Whether this call's answer is final for that attempt."""
    if attempt["op"] != "redeem" or attempt["code"] != "unavailable" or attempt["got"] > refusal["sent"]:
        return False
    return covers(refusal, attempt)


def covers(refusal, attempt):
    """A lookup's 404 covers any units at any site."""
    return (refusal["code"] == "not_found" or refusal["code"] in ("insufficient", "cut_off")
            and refusal["units"] == attempt["units"] and decider(refusal) == decider(attempt))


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
        self.first_redemption_sent = min((c["sent"] for c in self.calls if c["op"] == "redeem"), default=math.inf)
        self.receipts = [c for c in self.calls if c["op"] in ("redeem", "lookup") and is_yes(c)]
        self.bought_sent = Total((c["sent"], c["id"], c["units"]) for c in buys)
        self.bought = Total((c["got"], c["id"], c["reply"]["units"]) for c in buys if is_yes(c))
        self.spent = self.acknowledged = Total((c["got"], c["id"], c["reply"]["units"]) for c in self.receipts)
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

    # Only a short retention period, or the loss of a site, makes any of these three true: see loss.py.

    def may_forget(self, earlier, call):
        return call["code"] == "expired" and self.may_expire(call)

    def may_expire(self, call):
        return bool(self.timeline.retention_s and call["op"] != "buy" and minted_site(call["id"])
                    and call["got"] > minted_at(call["id"]) + self.timeline.retention_s)

    def holds_back(self, call):
        return False

    def is_overtaken(self, attempt):
        """Whether a refusal or a 404 that covers this redemption was given while it was open."""
        return attempt["op"] == "redeem" and attempt["code"] == "unavailable" and any(
            other["sent"] < attempt["got"] and other["got"] > attempt["sent"] and covers(other, attempt)
            for other in self.ids[False, attempt["id"]])

    def findings(self):
        yield from self.overspent()
        for attempts in self.ids.values():
            yield from self.remembered(attempts)
            yield from self.counted_once(attempts)
            yield from self.refusals_are_final(attempts)
        for call in self.calls:
            yield from self.well_formed(call)
            yield from self.refusal(call)
            if is_yes(call):
                yield from self.majority(call)
                if call["op"] in ("read", "local"):
                    yield from (self.balance if call["op"] == "read" else self.local_read)(call)
        yield from self.local_rights()
        yield from self.settled()

    def overspent(self):
        for call in self.receipts:
            spent, bought = self.acknowledged.at(call["got"]), self.bought_sent.at(call["got"])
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
            elif call["code"] == "insufficient" and call["units"] <= units and not self.is_partitioned(call):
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
                if causes and "wait" in call:
                    pass  # docs/openapi.yaml: one of the node's own retries may have fetched it.
                elif causes:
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

    def refusals_are_final(self, attempts):
        """Each charge needs an attempt that no refusal had ruled out. A site that is named needs one of its own."""
        for yes in (c for c in attempts if c["op"] != "buy" and is_yes(c)):
            causes = [c for c in attempts
                      if may_charge(c) and c["sent"] < yes["got"] and c["units"] == yes["reply"]["units"]]
            earlier = [c for c in causes if c is not yes or not yes["reply"]["replayed"]]
            for suspects in earlier, [c for c in causes if decider(c) == yes["reply"]["site"]]:
                refusals = [next((r for r in attempts if r["sent"] < yes["got"] and rules_out(r, c)
                                  and not self.may_forget(c, r)), None) for c in suspects]
                if refusals and all(refusals):
                    yield "charged_twice", yes, f"charged although {refusals[-1]['code']} was final"
                    return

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

    def is_partitioned(self, call):
        return any(self.timeline.maybe_partitioned(s, call["sent"], call["got"]) for s in {call["site"], decider(call)})

    def may_seem_partitioned(self, call):
        return any(self.timeline.may_seem_partitioned(s, call["sent"], call["got"]) for s in {call["site"], decider(call)})

    def refusal(self, call):
        if call["code"] not in ("insufficient", "cut_off"):
            return
        if call["op"] != "redeem":
            yield "wrong_refusal", call, "only a redemption can be refused so"
        elif call["code"] == "cut_off":
            if not self.may_seem_partitioned(call):
                yield "cut_off_while_connected", call, "no partition, and no heal too recent to count"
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

    def local_read(self, call):
        view, most_left = call["reply"], self.bought_sent.at(call["got"]) - self.spent.at(call["sent"])
        if not 0 <= view["held"] <= most_left or view["site"] != call["site"]:
            yield "wrong_read", call, f"at most {most_left} units were left anywhere"

    def balance(self, call):
        """A partial balance may leave a figure out. One that it states is held to the bounds of a complete one."""
        sent, got, view = call["sent"], call["got"], call["reply"]
        bought = self.bought.at(sent), self.bought_sent.at(got)
        spent = self.spent.at(sent), self.booked_sent.at(got) - self.taken_back.at(sent)
        bounds = dict(purchased=bought, redeemed=spent, remaining=(max(0, bought[0] - spent[1]), bought[1] - spent[0]))
        held, has_totals = view.get("held", {}), bounds.keys() <= view.keys()
        out_of_reach = {site for site in self.timeline.sites
                        if site != call["site"] and not self.timeline.may_have_reached(call["site"], site, sent, got)}
        if view["complete"] and not (has_totals and "held" in view):
            yield "malformed", call, "complete, though a figure is left out"
        if "unchecked" in view and (view["complete"] or not has_totals or view["unchecked"] <= 0):
            yield "malformed", call, "unchecked units belong to an incomplete balance with its totals"
        elif "unchecked" in view and view["redeemed"] - view["unchecked"] > self.charged_sent.at(got):
            yield "wrong_read", call, f"its checked spending exceeds the {self.charged_sent.at(got)} that its IDs can cost"
        is_behind = "unchecked" in view and self.timeline.maybe_partitioned(call["site"], sent - BACKLOG_S, got)
        if not view["complete"] and not is_behind and not self.may_seem_partitioned(call):
            if not self.timeline.leader_failed(sent - ELECTION_S, got, self.timeline.sites):
                yield "incomplete_while_connected", call, "no partition, and no heal too recent to count"
        if view["complete"] and all(call["site"] in m.partitioned for m in self.timeline.surely.during(sent, got)):
            yield "wrong_read", call, "complete, though a site was out of reach throughout"
        if has_totals and view["remaining"] != view["purchased"] - view["redeemed"] or min(held.values(), default=0) < 0:
            yield "wrong_read", call, "its figures disagree"
        promise = "wrong_read" if view["complete"] else "wrong_partial_read"
        for figure, (least, most) in bounds.items():
            if not least <= view.get(figure, least) <= most:
                yield promise, call, f"{figure} is {view[figure]}, and callers know it to be {least} to {most}"
                break
        for site, units in held.items():
            if site in out_of_reach and not view["complete"]:
                yield promise, call, f"it states what {site} holds, which was out of reach throughout"
            elif self.held_throughout(site, call) not in (None, units):
                yield promise, call, f"{site} holds {self.held_throughout(site, call)}, not {units}"

    def held_throughout(self, site, call):
        """What the site itself said on both sides of this call, if that agrees and nobody had asked for any units."""
        if self.first_redemption_sent <= call["got"]:
            return None
        reads = [c for c in self.calls if c["op"] == "local" and c["site"] == site and is_yes(c)]
        around = [c for c in reads if c["got"] <= call["sent"]][-1:] + [c for c in reads if c["sent"] >= call["got"]][:1]
        if ".lent" in call["account"] and len(around) == 2 and any(  # The site that takes a top-up may lend just as much away again.
                c["op"] == "buy" and c["got"] > call["sent"] - 1 and c["sent"] < around[1]["got"]
                and site in {minted_site(c["id"]), *self.timeline.stewards_at(c["sent"])} for c in self.calls):
            return None
        if len(around) == 2 and around[0]["reply"] == around[1]["reply"] and around[1]["got"] < self.first_redemption_sent:
            return around[0]["reply"]["held"]
        return None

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
            if call["code"] not in ANSWERS:
                yield "unsettled", call, "an ID's fate is still unknown"

    def books(self, call):
        """A read owes us every yes from before it. Of calls unresolved then, it may show those that did count."""
        view, sent, got = call["reply"], call["sent"], call["got"]
        least = self.bought.at(sent), self.spent.at(sent)
        most = self.credited_sent.at(got), self.charged_sent.at(got)
        known = f"callers know of {least[0]} to {most[0]} bought and {least[1]} to {most[1]} spent"
        if not view["complete"]:
            yield "unsettled", call, "a site is still out of reach"
        elif not {"purchased", "redeemed", "remaining", "held"} <= view.keys():
            yield "unsettled", call, "a figure is left out"
        elif view["purchased"] < least[0] or view["redeemed"] < least[1]:
            yield "lost", call, known
        elif view["purchased"] > most[0] or view["redeemed"] > most[1]:
            yield "charged_twice", call, known
        elif sum(view["held"].values()) != view["remaining"]:
            yield "unsettled", call, "held plus redeemed is not purchased"

    def held_at_the_sites(self, reads, view):
        held, left = {c["site"]: c["reply"]["held"] for c in reads}, view["reply"].get("remaining")
        if sum(held.values()) != left:
            yield "unsettled", view, f"{left} are left, and the sites say they hold {held}"
