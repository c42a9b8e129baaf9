"""Whether an attempt was answered in time, with the excuses of the contract and no others."""

import bisect

from wire import REFUSALS, decider, minted_site

CONNECTED_S = 0.5
PARTITIONED_S = 0.2
GRACE_S = 1
NO_REPLY_S = 0.15  # A partitioned site waits this long for a reachable one before it may say `unavailable`.
VERDICT_DUE_S = 0.5  # A retry that comes this long after such an attempt must get the verdict.
PLENTY = 10_000
NO_REPLY = "excused: a reachable site had not replied in 150 ms"
UNDECIDED = ("late_connected_undecided", "late_partitioned_undecided", "late_partitioned_gave_up_early", "late_with_local_rights")


def judge(attempts, timeline):
    """Yields (call, outcome) for one ID's attempts, in the order sent. An outcome is `excused: ...` or `late_...`."""
    asked_at, put_off_at = {}, {}
    for call in attempts:
        request = call["site"], call["units"]
        is_repeat = call["op"] == "buy" and any(c["code"] == "yes" and c["got"] < call["sent"] for c in attempts)
        outcome = outcome_of(call, timeline, needs_witnesses=call["op"] == "buy" and not is_repeat)
        waited_for_a_reply = call["got"] - asked_at.setdefault(request, call["sent"])
        if outcome == NO_REPLY and waited_for_a_reply < NO_REPLY_S:
            outcome = "late_partitioned_gave_up_early"
        elif outcome == NO_REPLY and call["sent"] - put_off_at.setdefault(request, call["sent"]) >= VERDICT_DUE_S:
            outcome = "late_partitioned_undecided"
        if is_verdict(call):
            del asked_at[request]
            put_off_at.pop(request, None)
        if outcome:
            yield call, outcome


def is_verdict(call):
    return call["code"] == "yes" or call["code"] in REFUSALS


def deciders(call, timeline):
    """The sites that may have to decide it. A caller is not told which of the stewards an account has."""
    if call["op"] == "buy" and not minted_site(call["id"]):
        return timeline.stewards_at(call["sent"])
    return {decider(call)}


def note_local_rights(calls):
    """Marks an account's small redemptions at a site that said, both before and after, that it held plenty."""
    for site in {c["site"] for c in calls if c["op"] == "local"}:
        reads = [c for c in calls if c["op"] == "local" and c["site"] == site and c["code"] == "yes"]
        times = [c["sent"] for c in reads]
        for call in (c for c in calls if c["op"] == "redeem" and c["site"] == site == decider(c) and c["phase"] == "load"):
            around = reads[max(0, bisect.bisect(times, call["sent"] - GRACE_S) - 1):bisect.bisect(times, call["got"]) + 1]
            if (len(around) > 1 and around[0]["got"] < call["sent"] and around[-1]["sent"] > call["got"] and ".ample" in call["account"]
                    and all(PLENTY < c["reply"]["held"] < around[0]["reply"]["held"] + PLENTY for c in around)):
                call["had_rights"] = True


def outcome_of(call, timeline, needs_witnesses=False):
    """Judges the attempt by itself. Whether NO_REPLY stands depends on the earlier attempts too."""
    site, sent, waited = call["site"], call["sent"], call["got"] - call["sent"]
    if is_verdict(call) and waited <= PARTITIONED_S:
        return None
    forwarded_s = CONNECTED_S + timeline.rtt_s(site, decider(call))
    until = min(call["got"], sent + forwarded_s)  # A fault excuses only what was not late already.
    during = timeline.maybe.during(sent, until)
    lately = timeline.maybe.during(sent - GRACE_S, until)
    partitioned = (all(site in m.partitioned for m in timeline.maybe.during(sent, sent + PARTITIONED_S))
                   and not timeline.census_is_ending(site, sent, sent + PARTITIONED_S))
    if partitioned:
        limit = PARTITIONED_S + max(0, timeline.last_packet_across_a_cut(site, sent) - sent)
    else:
        limit = forwarded_s + (timeline.longest_rtt_s if any(m.cut for m in during) else 0)  # A relay's detour.
    if is_verdict(call) and waited <= limit:
        return None
    if (is_verdict(call) and call["code"] != "cut_off" and waited <= forwarded_s
            and timeline.seen_connected(site, sent, sent + PARTITIONED_S)):
        return None
    if "patience_s" in call and call["code"] == "timeout" and waited <= limit:
        return None  # Its caller hung up before the answer was due.

    is_local = call.get("had_rights")
    may_need = {site} if is_local else {site}.union(*(m.reach[site] for m in lately))
    if any((site, call["node"]) in m.down or site in m.dead or decider(call) in m.outside for m in during):
        return "excused: its node or site was down"
    if timeline.leader_failed(sent - GRACE_S, until, may_need) or timeline.majority_returned(sent - GRACE_S, until, may_need):
        return "excused: a leader failed or a majority returned"
    if any(m.lossy and (not is_local or m.lossy_inside & {site, None}) for m in during):
        return "excused: packet loss"
    unavailable = call["code"] == "unavailable"
    if is_local and unavailable:
        return "late_with_local_rights"
    if not is_local and timeline.link_changed(sent - GRACE_S, until, may_need) and (unavailable or is_verdict(call)) and waited <= CONNECTED_S:
        return "excused: a link had just healed or been routed round"
    if not any(site in m.partitioned for m in during):
        return "late_connected_slow" if waited > limit else "late_connected_undecided"
    if waited > limit:
        return "late_partitioned_slow"
    if unavailable and timeline.cut_began(sent - GRACE_S, until):
        return "excused: a cut's first second"
    if unavailable and any(deciders(call, timeline) - m.reach[site] - {site} for m in during):
        return "excused: the deciding site was out of reach"
    if unavailable and needs_witnesses and any(deciders(call, timeline) & m.lacks_witnesses for m in during):
        return "excused: the purchase's site reached too few others"
    if unavailable and any(m.reach[site] for m in during):
        return NO_REPLY
    return "late_partitioned_undecided"
