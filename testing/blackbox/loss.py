"""What changes for an account when a site is lost and fenced: section 6 of docs/guarantees.md, and no more.

Every check of answers.py still applies. Each limit of that section moves one bound, by the units and
from the moment that it concerns, so an account that the loss did not touch is judged exactly as before.
"""

import math

from answers import Account, Total, is_yes, may_charge
from wire import decider, minted_site

UNHEARD_S = 2  # What the site did this long before it was cut off or killed must have reached the others.


class Moved:
    """A total that differs by so many units from some time on."""

    def __init__(self, total, time, units):
        self.total, self.time, self.units = total, time, units

    def at(self, time, without=None):
        return self.total.at(time, without) + self.units * (time >= self.time)


class Bereft(Account):
    def __init__(self, calls, timeline):
        self.loss, name = timeline.loss, calls[0]["account"]
        self.lost, self.fenced_from = self.loss["site"], self.loss["fenced_from"]
        self.unheard_from = self.loss["start"] - UNHEARD_S
        buys = [c for c in calls if c["op"] == "buy" and may_charge(c)]
        known_to_heir = any(is_yes(c) and c["got"] < self.unheard_from for c in buys)
        self.inherited = bool(self.loss["heir"]) and (name in timeline.inherited or not known_to_heir)
        self.surely_inherited = name in timeline.inherited or timeline.stewards == {self.lost} and not timeline.moves
        self.shaky = {c["id"]: c["units"] for c in buys if self.may_be_its_last_sale(c)}
        for call in buys:
            if is_yes(call) and not self.sold_while_cut_off(call, timeline):
                self.shaky.pop(call["id"], None)
        super().__init__(calls, timeline)

        self.written_off = self.loss["written_off"].get(name, 0)
        credits = [(c["start"], c["end"], c["totals"].get(name, 0)) for c in timeline.credits]
        kept = [c for c in buys if is_yes(c) and not self.may_be_forgotten(c)]
        self.bought = Total([*((c["got"], c["id"], c["units"]) for c in kept), *((e, "", n) for _, e, n in credits)])
        self.bought_sent, self.credited_sent = (
            Total([*total.events, *((start, "", n) for start, _, n in credits)])
            for total in (self.bought_sent, self.credited_sent))
        its_to_charge = {c["id"] for c in calls if c["op"] == "redeem" and may_charge(c)
                         and decider(c) == self.lost and c["sent"] <= self.loss["gone"]}
        self.spent_by_survivors = Total(event for event in self.spent.events if event[1] not in its_to_charge)
        self.spent = Moved(self.spent, self.fenced_from, -self.spent_of_forgotten_sales())
        self.booked_sent = Moved(self.booked_sent, self.fenced_from, self.written_off)
        self.charged_sent = Moved(self.charged_sent, self.fenced_from, self.written_off)
        self.unknown = {key: call for key, call in self.unknown.items() if not self.may_stay_unknown(call)}

    def in_its_last_moments(self, call):
        return call["got"] >= self.unheard_from and call["sent"] <= self.loss["gone"]

    def may_be_its_last_sale(self, buy):
        its = minted_site(buy["id"]) == self.lost or self.inherited and not minted_site(buy["id"])
        return its and self.in_its_last_moments(buy)

    def may_be_forgotten(self, yes):
        return yes["op"] == "buy" and yes["id"] in self.shaky and yes["got"] < self.fenced_from

    def spent_of_forgotten_sales(self):
        """What the lost site itself spent of them may be missing from `redeemed`. It may not be spent again."""
        own = {c["id"]: c["reply"]["units"] for c in self.receipts
               if c["reply"]["site"] == self.lost and c["got"] >= self.unheard_from}
        return min(sum(own.values()), sum(self.shaky.values()))

    def sold_while_cut_off(self, yes, timeline):
        return (yes["site"] == self.lost and yes["got"] >= self.loss["start"]
                and all((self.lost, site) in m.cut for m in timeline.maybe.during(yes["got"], yes["got"]) for site in timeline.survivors))

    def only_it_knew(self, yes):
        return yes["site"] == yes["reply"]["site"] == self.lost and yes["got"] >= self.unheard_from

    def may_stay_unknown(self, call):
        """No survivor can tell the lost site's last IDs from unused ones, so the contract allows a 503 for those alone."""
        return (call["op"] == "lookup" and call["code"] == "unavailable" and not minted_site(call["id"])
                and all(self.only_it_knew(c) for c in self.ids[False, call["id"]] if c["op"] == "redeem" and is_yes(c)))

    def holds_back(self, call):
        """Between the fence and the reopening, the heir decides only the own-ID purchases that it knows."""
        if call["op"] != "buy" or call["code"] != "unavailable" or minted_site(call["id"]):
            return False
        is_known = any(time < call["sent"] for time, _ in self.bought.by_key.get(call["id"], []))
        return (self.inherited and not is_known
                and call["got"] >= self.fenced_from and call["sent"] <= self.timeline.reopening["end"])

    def counted(self, attempt, yeses):
        """Nobody can tell what became of an ID that was minted for it, or of a purchase that it may have taken last."""
        return (minted_site(attempt["id"]) == self.lost or attempt["op"] == "buy" and attempt["id"] in self.shaky
                or super().counted(attempt, yeses))

    def is_blocked(self, call):
        return call["op"] == "buy" and (call["account"], call["id"]) in self.timeline.blocked

    def may_expire(self, call):
        return (minted_site(call["id"]) == self.lost and call["got"] >= self.fenced_from
                or self.is_blocked(call) and call["got"] >= self.timeline.reopening["start"])

    def may_forget(self, earlier, call):
        """Whether this call may be answered as if the earlier one had not counted."""
        if call["got"] < self.fenced_from or earlier["got"] >= self.fenced_from:
            return False
        if earlier["op"] == "buy" or minted_site(earlier["id"]):
            return (call["code"] == "expired" and self.may_expire(call)
                    and bool(minted_site(earlier["id"]) or self.may_be_forgotten(earlier)))
        payer = earlier.get("reply", earlier)["site"]
        return payer == self.lost and earlier["got"] >= self.unheard_from

    def findings(self):
        yield from super().findings()
        for call in self.calls:
            if minted_site(call["id"]) == self.lost and call["sent"] > self.loss["counted"] and is_yes(call):
                yield "malformed", call, "should be expired"
            elif is_yes(call) and self.is_blocked(call) and call["sent"] > self.timeline.reopening["end"]:
                yield "charged_twice", call, "a blocked purchase was credited"
            elif is_yes(call) and call["op"] == "buy" and not call["reply"]["replayed"] and self.is_suspended(call):
                yield "credited_while_suspended", call, "a new own ID, before the operator reopened the account"

    def is_suspended(self, call):
        return (self.surely_inherited and not minted_site(call["id"])
                and self.loss["gone"] < call["sent"] and call["got"] < self.timeline.reopening["start"])

    def books(self, call):
        yield from super().books(call)
        view, spent = call["reply"], self.spent_by_survivors.at(call["sent"])
        if self.lost in view.get("held", {}):
            yield "unsettled", call, "a fenced site still holds rights"
        if view["complete"] and view.get("redeemed", math.inf) < spent + self.written_off:
            yield "written_off_twice", call, f"the others spent {spent}, and {self.written_off} were written off"
