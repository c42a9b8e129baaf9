"""Sorts late answers by cause. It excuses none of them."""

from wire import decider, minted_site

NOISE_BEFORE_S = 0.3  # A stall makes a site look silent, and its effects last a little longer than it does.
AFTER_A_FAULT_S = 3
RETURNING_S = 0.5


def cause(promise, call, timeline, noise):
    sent, got, site = call["sent"], call["got"], call["site"]
    undecided = call["code"] == "unavailable"
    forwarded = bool(minted_site(call["id"])) and decider(call) != site
    near = [f for f in timeline.faults + timeline.marks if f["start"] <= got and f["end"] >= sent - AFTER_A_FAULT_S]
    named = sorted({f.get("why", f["do"]).split()[0].rstrip(":") + " (over)" * (f["end"] < sent) for f in near})
    no_udp = any(f.get("why") == "udp_blocked" for f in near)
    if any(f.get("why") == "leader_off_the_wan" and f["end"] >= sent for f in near):
        return "only a leader had lost its route to the other sites"
    is_undecided_in_a_cut = promise in ("late_partitioned_undecided", "late_far_racer")
    if is_undecided_in_a_cut and no_udp:
        return "no cut is proven without UDP"
    if promise == "late_purchase_held_back":
        return "an own-ID purchase waits for the reopening"
    if promise in ("late_partitioned_slow", "late_partitioned_gave_up_early") and got - sent <= 0.5 + timeline.rtt_s(site, decider(call)):
        soon = sent, got + RETURNING_S, timeline.sites
        ending = (timeline.majority_returned(*soon) or any(before.cut - after.cut for before, after in timeline.maybe.changes(*soon[:2]))
                  or timeline.loss and timeline.loss["fenced_from"] <= got and sent <= timeline.loss["counted"])
        if ending and not timeline.cut_began(sent - 0.1, got):
            return "the partition was ending, and may have ended before the check knew"
    if is_undecided_in_a_cut and undecided and not no_udp:
        if forwarded and timeline.rtt_s(site, decider(call)) > 0.15:
            return "a far site's verdict on a minted ID, in a partition"
        if "needs the account's steward" in call["detail"] and "out of reach" in call["detail"]:
            return "a request that a partition left bound to its steward"
    is_relayed = any(m.cut and site not in m.partitioned for m in timeline.maybe.during(sent, got))
    if promise.startswith("late_connected") and is_relayed and not any(n["sent"] < got and n["got"] > sent for n in noise):
        return "a link had just been routed round" if undecided else "a relay's detour, taken more than once"
    stalled_s = sum(min(got, n["got"]) - max(sent - NOISE_BEFORE_S, n["sent"]) for n in noise
                    if n["sent"] < got and n["got"] > sent - NOISE_BEFORE_S)
    if stalled_s:
        return "the machine stalled, or its processors were full"
    return ("forwarded, " if forwarded else "") + ("near " + ", ".join(named) if named else "no fault and no stall seen")


def report(waits_ms: dict[tuple[str, str], list[float]]) -> None:
    if waits_ms:
        print("late answers by cause:")
    for (why, promise), waits in sorted(waits_ms.items(), key=lambda group: -len(group[1])):
        print(f"{len(waits):7} {why}: {promise}, {min(waits):.0f} to {max(waits):.0f} ms")
