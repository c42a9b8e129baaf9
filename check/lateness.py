"""Whether an attempt was answered in time, with no excuse that the contract does not give."""

from wire import REFUSALS, minted_site

CONNECTED_S = 0.5
PARTITIONED_S = 0.2
GRACE_S = 1


def judge(call, timeline):
    """Returns None, `excused: ...` or `late...`."""
    site, sent, code = call["site"], call["sent"], call["code"]
    decider = minted_site(call["id"]) or site
    waited = call["got"] - sent
    answered = code == "yes" or code in REFUSALS
    if answered and waited <= PARTITIONED_S:
        return None
    # A fault excuses only what was not late already.
    until = min(call["got"], sent + CONNECTED_S + timeline.rtt_s(site, decider))
    during = timeline.maybe.during(sent, until)
    lately = timeline.maybe.during(sent - GRACE_S, until)
    partitioned = all(site in m.partitioned for m in timeline.maybe.during(sent, sent + PARTITIONED_S))
    partitioned &= not timeline.census_is_ending(site, sent, sent + PARTITIONED_S)
    limit = PARTITIONED_S if partitioned else CONNECTED_S + timeline.rtt_s(site, decider)
    if partitioned:
        began = max(m.start for m in timeline.maybe.during(sent - GRACE_S, sent))
        limit += max(0, began + timeline.longest_rtt_s - sent)
    elif any(m.cut for m in during):
        limit += timeline.longest_rtt_s  # A bound on a relay's detour.
    if answered and waited <= limit:
        return None
    if any((site, call["node"]) in m.down for m in during) or any(site in m.dead for m in lately):
        return "excused: its node or site was down"
    if timeline.leader_failed(sent - GRACE_S, until) or lately[0].dead - lately[-1].dead:
        return "excused: a leader failed or a majority returned"
    if any(m.lossy for m in during):
        return "excused: packet loss"
    if len({frozenset(m.cut) for m in lately}) > 1 or len({frozenset(m.dead) for m in lately}) > 1:
        if code == "unavailable" and waited <= (limit if partitioned else CONNECTED_S):
            return "excused: a cut had just begun or healed"
    if any(site in m.partitioned for m in during):
        if code == "unavailable" and waited <= limit:
            far = call["op"] == "buy" and not minted_site(call["id"]) or decider != site
            if far or any(m.reach[site] for m in during):
                return "excused: decider out of reach, or fetching from a neighbour"
        return "late_partitioned_slow" if waited > limit else "late_partitioned_undecided"
    return "late_connected_slow" if waited > limit else "late_connected_undecided"
