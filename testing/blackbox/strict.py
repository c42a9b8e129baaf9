"""Promises that answers.py and lateness.py do not test, or test with an allowance that only a document's Limits make."""

import bisect
from collections.abc import Iterator

from answers import Account, Total, is_yes, may_charge
from lateness import CONNECTED_S, GRACE_S
from wire import ANSWERS, decider

ANY_ANSWER_S = 2.2  # docs/openapi.yaml says 2 s.
READ_S = 1


def findings(account):
    for call in account.calls:
        yield from refusal_at_every_instant(account, call)
        yield from needless_cut_off(account, call)
        yield from answered(account, call)
    for attempts in account.ids.values():
        yield from final_for_a_caller_who_hung_up(account, attempts)
        yield from lookups_tell_the_cost(account, attempts)
        yield from reused_ids(account, attempts)
    yield from cut_off_with_rights(account)
    yield from settled_in_ten_seconds(account)
    if account.timeline.loss:
        yield from after_a_fence(account)


def set_apart(account, promise, call):
    """Gives a name of their own to cases that the cure for the rest would leave. They still fail: see PROMISES.md."""
    if promise == "late_partitioned_undecided" and call["op"] == "redeem" and call["code"] == "unavailable":
        attempts = account.ids[False, call["id"]]
        if any(raced_from_afar(account, c) for c in attempts
               if c["op"] == "redeem" and c["code"] == "unavailable" and c["sent"] <= call["sent"] and decider(c) == decider(call)):
            return "late_far_racer"
    return promise


def raced_from_afar(account, attempt):
    """It waited as a cut began, and gathering in three hops plus its word to another racer takes over 500 ms."""
    timeline, site = account.timeline, decider(attempt)
    if not timeline.cut_began(attempt["sent"] - timeline.longest_rtt_s, attempt["got"]):
        return False
    gather_s = max(timeline.rtt_s(site, holder) + timeline.rtt_s(holder, steward) + timeline.rtt_s(steward, site)
                   for holder in timeline.sites for steward in timeline.stewards_at(attempt["sent"])) / 2
    return any(c["op"] == "redeem" and c["id"] != attempt["id"] and c["sent"] < attempt["got"] and c["got"] > attempt["sent"]
               and gather_s + timeline.rtt_s(site, decider(c)) / 2 > CONNECTED_S for c in account.calls)


def calm(timeline, start, end):
    return not any(m.lossy or m.cut or m.partitioned - (set(timeline.sites) - set(timeline.survivors))
                   for m in timeline.maybe.during(start - GRACE_S, end)) and not timeline.leader_failed(start - GRACE_S, end, timeline.sites)


def refusal_at_every_instant(account, call):
    """Promise 4: the balance must have been too small at some instant of the call, counting purchases made during it."""
    if call["code"] != "insufficient" or account.timeline.loss:
        return
    times = account.charged_sent.times
    instants = [call["sent"], *times[bisect.bisect(times, call["sent"]):bisect.bisect(times, call["got"])]]
    if all(account.bought.at(t) - account.charged_sent.at(t, call["id"]) >= call["units"] for t in reversed(instants)):
        yield "wrong_refusal", call, "enough units were left at every instant"


def needless_cut_off(account, call):
    """Two sites that reached each other held enough between them, before the refusal and after it."""
    if call["code"] != "cut_off" or "shared_with" not in call:
        return
    site, other, timeline = call["site"], call["shared_with"], account.timeline
    reads = [c for c in account.calls if c["op"] == "local" and is_yes(c) and c["phase"] == "load"]
    first = min(c["sent"] for c in account.calls if c["op"] == "redeem")
    sides = [c for c in reads if c["got"] <= first], [c for c in reads if c["sent"] >= call["got"]]
    span = first - 1.5, call["got"]
    if (all(len(side) == 2 and sum(c["reply"]["held"] for c in side) >= call["units"] for side in sides)
            and all(other in m.reach[site] and not m.lossy for m in timeline.maybe.during(*span))
            and not timeline.leader_failed(*span, {site, other})):
        yield "needless_cut_off", call, f"{site} and {other} reached each other, and held enough"


def cut_off_with_rights(account: Account) -> Iterator[tuple[str, dict, str]]:
    """A site that is alone gains rights only by a purchase or a returned duplicate. So what it holds later, it held at a `cut_off`."""
    refusals = [c for c in account.calls if c["code"] == "cut_off" and decider(c) == c["site"]]
    if not refusals or account.timeline.loss:
        return
    reads = {site: [c for c in account.calls if c["op"] == "local" and c["site"] == site and is_yes(c)] for site in account.timeline.sites}
    charges = ([c for c in attempts if c["op"] == "redeem" and may_charge(c)] for attempts in account.ids.values())
    at_two_sites = [c for attempts in charges if len(set(map(decider, attempts))) > 1 for c in attempts if account.counted(c, account.acknowledged)]
    duplicates = {site: Total((c["sent"], c["id"], c["units"]) for c in at_two_sites if decider(c) == site) for site in reads}
    for call in refusals:
        site, since = call["site"], call["sent"] - account.timeline.longest_rtt_s
        later = bisect.bisect(reads[site], call["got"], key=lambda read: read["sent"])
        for read in reads[site][later:later + 1]:
            bought = account.bought_sent.at(read["got"]) - account.bought.at(since - GRACE_S)
            held = read["reply"]["held"] - bought - duplicates[site].at(read["got"])
            if held >= call["units"] and not any(m.reach[site] for m in account.timeline.surely.during(since, read["got"])):
                yield "wrong_refusal", call, f"cut_off, though its site was alone and held at least {held}"


def decides(later, attempt):
    return (later["code"] in ANSWERS and later["sent"] >= attempt["got"]
            and (later["units"], decider(later)) == (attempt["units"], decider(attempt)))


def answered(account, call):
    timeline, sent, waited = account.timeline, call["sent"], call["got"] - call["sent"]
    if waited <= READ_S and call["code"] in ANSWERS or "patience_s" in call:
        return
    if any((call["site"], call["node"]) in m.down for m in timeline.maybe.during(sent, call["got"])):
        return
    if waited > ANY_ANSWER_S + call.get("wait", 0):
        yield "late_no_reply_in_2_s", call, f"{call['code']} after {1000 * waited:.0f} ms, from a sound node"
    elif "wait" in call:
        if call["code"] == "unavailable" and waited < call["wait"] - 0.3:  # "Up to" lets it stop before a retry that would overrun.
            yield "late_wait_ignored", call, f"unavailable after {1000 * waited:.0f} ms of {call['wait']} s"
        elif (call["code"] not in ANSWERS and calm(timeline, sent - 1, call["got"])
              and not any(decider(call) in m.outside for m in timeline.maybe.during(sent - GRACE_S, call["got"]))):
            yield "late_wait_undecided", call, f"{call['code']} after {1000 * waited:.0f} ms, with no fault near"
    elif call["op"] in ("read", "local", "lookup") and call["phase"] == "load" and calm(timeline, sent - 1, call["got"]):
        awaits_a_join = any(m["why"] == "join" and m["listed"] <= call["got"] and sent <= m["end"] for m in timeline.marks)
        tries = [c for c in account.ids.get((False, call["id"]), []) if c["op"] == "redeem" and c["sent"] < call["got"]]
        is_pending = any(c["got"] > sent or c["code"] not in ANSWERS and not any(decides(later, c) for later in tries) for c in tries)
        if call["op"] != "lookup" or not (is_pending or awaits_a_join or timeline.loss and call["got"] > timeline.loss["start"]):
            yield "late_read", call, f"{call['code']} after {1000 * waited:.0f} ms"


def final_for_a_caller_who_hung_up(account, attempts):
    """A refusal says `not charged`. It is final for attempts that timed out or lost their connection too."""
    yes = next((c for c in attempts if c["op"] != "buy" and is_yes(c)), None)
    if not yes or yes["op"] == "redeem" and not yes["reply"]["replayed"]:
        return
    causes = [c for c in attempts if may_charge(c) and c is not yes and c["sent"] < yes["got"]]
    for refusal in (r for r in attempts if r["code"] in ("not_found", "insufficient", "cut_off") and r["got"] < yes["sent"]):
        def is_covered(c):
            return c["got"] <= refusal["sent"] and (refusal["op"] == "lookup" or (c["units"], decider(c)) == (refusal["units"], decider(refusal)))

        if any(c["code"] in ("timeout", "broken") for c in causes) and all(map(is_covered, causes)):
            if not any(account.may_forget(c, refusal) for c in causes):
                yield "charged_after_hanging_up", yes, f"charged after {refusal['code']}, by an attempt that its caller had given up"
                return


def lookups_tell_the_cost(account, attempts):
    """Only a lost site's last charges may be missing, and only from its fence on."""
    for lookup in (c for c in attempts if c["op"] == "lookup" and is_yes(c)):
        cost = max((c["units"] for c in attempts if c["op"] == "redeem" and is_yes(c) and c["got"] < lookup["sent"]
                    and not account.may_forget(c, lookup)), default=0)
        if lookup["reply"]["units"] < cost:
            yield "lookup_too_low", lookup, f"it says {lookup['reply']['units']}, and the ID had been told yes for {cost}"


def reused_ids(account, attempts):
    """402 says `not charged`, whatever the units."""
    for call in (c for c in attempts if c["code"] == "insufficient" and not account.is_partitioned(c)):
        yeses = [c for c in attempts if c["op"] == "redeem" and is_yes(c) and c["got"] < call["sent"]]
        if yeses and all(c["units"] < call["units"] and not account.may_forget(c, call) for c in yeses):
            yield "insufficient_for_a_reused_id", call, f"it had been charged {yeses[0]['units']} at {yeses[0]['reply']['site']}"


def settled_in_ten_seconds(account):
    """The audit retries for 40 s, but the first try is due."""
    for call in account.calls:
        if call["phase"] in ("settled", "drain") and call["code"] not in ANSWERS:
            yield "late_audit", call, f"{call['code']}, over ten seconds after the last fault"


def after_a_fence(account):
    """Names what a fence has made the survivors forget, including what loss.py lets off as beyond cure."""
    loss = account.loss
    for attempts in account.ids.values():
        for yes in (c for c in attempts if is_yes(c) and c["op"] == "redeem"):
            for call in (c for c in attempts if c["sent"] > yes["got"] and yes["got"] < account.fenced_from <= c["got"]):
                whose = "the lost site's" if yes["reply"]["site"] == loss["site"] else "a surviving site's"
                if call["code"] == "not_found":
                    yield "fence_lookup_denies_a_yes", call, f"404 for {whose} yes"
                elif call["code"] == "insufficient" and call["units"] <= yes["units"] and not account.is_partitioned(call):
                    is_unheard = all(account.only_it_knew(c) for c in attempts
                                     if c["op"] == "redeem" and is_yes(c) and c["got"] < call["sent"] and call["units"] <= c["units"])
                    yield "fence_refuses_an_unheard_id" if is_unheard else "fence_refuses_a_charged_id", call, f"insufficient for {whose} yes"
    for read in [c for c in account.calls if c["phase"] == "resolved" and is_yes(c) and c["reply"]["complete"]][-1:]:
        view = read["reply"]
        sales = [c for c in account.calls if c["op"] == "buy" and is_yes(c)]
        acknowledged = Total((c["got"], c["id"], c["units"]) for c in sales)
        in_reach = Total((c["got"], c["id"], c["units"]) for c in sales if not account.sold_while_cut_off(c, account.timeline))
        credited = max((c["totals"].get(read["account"], 0) for c in account.timeline.credits), default=0)
        if view["purchased"] < acknowledged.at(read["sent"]) + credited:
            is_unheard = view["purchased"] >= in_reach.at(read["sent"]) + credited
            yield "fence_forgets_a_cut_off_purchase" if is_unheard else "fence_forgets_a_purchase", read, (
                f"purchased is {view['purchased']}; {acknowledged.at(read['sent'])} were acknowledged and {credited} credited")
