"""What the faults mean for each site at each moment, by the contract's definitions.

A timeline is JSON lines, in Unix seconds. A fault began no sooner than `start` and was over by `end`;
it was certainly in force from `sure_start` to `sure_end`, if those are given.

    {"do": "cut", "a": ["iad"], "b": ["fra", "sin"], "one_way": false, "start": 1.0, "end": 5.0}
    {"do": "down", "site": "iad", "node": 0, "leader": true, "start": 7.0, "end": 12.0}
    {"do": "lossy", "start": 20.0, "end": 25.0}

A node is down until it is ready again. `leader` is taken as true if left out. `lossy` only excuses
lateness. Lines of `stuck`, `crashed` and `broken` are findings of whoever made the faults.
Those of `lose`, `credit`, `reopen` and `written_off` are undertaker.py's. While a node is `absent` or a site `outside`, it is no member.
A `mark` excuses nothing, and is only named beside the findings near it. That of a move also says where it went `to`.
"""

import bisect
import itertools
import math

HEAL_NOTICED_S = 0.2
MAJORITY_NOTICED_S = 1
CALL_S = 0.5  # A call that was sent so long before a move may still be decided after it.
CHANGING = ("new node", "retiring")  # Such a node is sound, but may or may not be a member, and need not answer.
STEP_DOWN_S = 1  # A leader may go on relaying for this long after it has lost its majority.


class Moment:
    """The cluster between two changes."""

    def __init__(self, start, faults, sizes, of_memberships):
        self.start = start
        self.down = {(f["site"], f["node"]) for f in faults if f["do"] == "down" and f.get("why") not in CHANGING}
        changing = {(f["site"], f["node"]) for f in faults if f["do"] == "down" and f.get("why") in CHANGING}
        absent = {(f["site"], f["node"]) for f in faults if f["do"] == "absent"}

        def memberships(site):
            listed = {(site, node) for node in range(sizes[site])} - absent
            unsure = listed & changing
            return [listed - set(out) for n in range(len(unsure) + 1) for out in itertools.combinations(unsure, n)
                    if not n or len(listed) - n >= 3]

        self.dead = {s for s in sizes if of_memberships(2 * len(m & self.down) >= len(m) for m in memberships(s))}
        self.down |= absent | changing
        self.leader_down = {f["site"] for f in faults if f["do"] == "down" and f.get("leader", True)}
        self.lossy = any(f["do"] == "lossy" for f in faults)
        self.lossy_inside = {f.get("site") for f in faults if f["do"] == "lossy" and not f.get("between_sites")}
        self.cut = set()
        for f in (f for f in faults if f["do"] == "cut"):
            self.cut.update(itertools.product(f["a"], f["b"]))
            if not f.get("one_way"):
                self.cut.update(itertools.product(f["b"], f["a"]))

        def reach(dead):
            def link(a, b):
                return (a, b) not in self.cut and a not in dead and b not in dead

            def path(a, b):
                return link(a, b) or any(link(a, via) and link(via, b) for via in sizes)

            return {a: {b for b in sizes if b != a and path(a, b) and path(b, a)} for a in sizes}

        self.outside = {f["site"] for f in faults if f["do"] == "outside"}
        members = set(sizes) - {f["site"] for f in faults if f["do"] in ("lose", "outside")}
        self.reach, self.dead_members = reach(self.dead), self.dead & members
        witnesses = 2 if len(members) > 3 else min(1, len(members) - 1)
        self.lacks_witnesses = {s for s in members if len(self.reach[s] & members) < witnesses}
        self.partitioned, self.partitioned_by_cuts = (
            {s for s in sizes if members - reaches[s] - {s}} for reaches in (self.reach, reach(self.dead - members)))


class History:
    def __init__(self, spans, sizes, of_memberships):
        self.starts = sorted({-math.inf, *(t for start, end, _ in spans for t in (start, end))})
        self.moments = [Moment(t, [f for start, end, f in spans if start <= t < end], sizes, of_memberships)
                        for t in self.starts]

    def during(self, start, end):
        return self.moments[bisect.bisect(self.starts, start) - 1:bisect.bisect(self.starts, end)]

    def changes(self, start, end):
        """The moments before and after each change in this span."""
        moments = self.during(start, end)
        return zip(moments, moments[1:])


class Timeline:
    """`maybe` stretches each fault, and serves excuses. `surely` shrinks it, and serves accusations."""

    def __init__(self, lines, cluster, skew_s=0):
        self.sites = list(cluster["sites"])
        self.skew_s = skew_s
        self.rtt_ms = cluster.get("rtt_ms") or [[0] * len(self.sites)] * len(self.sites)
        self.longest_rtt_s = max(map(max, self.rtt_ms)) / 1000
        self.stewards = set(cluster.get("stewards") or self.sites)
        self.faults = [f for f in lines if f["do"] in ("cut", "down", "lossy")]
        self.marks = [f for f in lines if f["do"] == "mark"]
        self.moves = sorted((mark for mark in self.marks if mark["why"] == "move"), key=lambda mark: mark["start"])
        self.fresh_yeses = {}
        self.retention_s = cluster.get("retention_s")
        strangers = [(f["start"], f["end"], f) for f in lines if f["do"] in ("absent", "outside")]
        sizes = {site: len(urls) for site, urls in cluster["sites"].items()}
        self.loss = next((f for f in lines if f["do"] == "lose"), None)
        self.written_off_at_last = next((f["units"] for f in lines if f["do"] == "written_off"), {})
        self.credits = [f for f in lines if f["do"] == "credit"]
        self.reopening = next((f for f in lines if f["do"] == "reopen"), dict(blocked=[], start=math.inf, end=math.inf))
        self.blocked = {(account, request_id) for account, request_id in self.reopening["blocked"]}
        self.inherited = set(self.loss["inherited"] if self.loss else ())
        self.survivors = [s for s in self.sites if not self.loss or s != self.loss["site"]]

        def fenced(since):
            """From then on nobody counts as cut off for want of the lost site."""
            return [(self.loss[since], math.inf, self.loss)] if self.loss else []

        self.maybe = History([(f["start"] - skew_s, f["end"] + skew_s, f) for f in self.faults] + fenced("counted") + strangers, sizes, any)
        self.surely = History([(f["sure_start"] + skew_s, f["sure_end"] - skew_s, f)
                               for f in self.faults if "sure_start" in f and "sure_end" in f] + fenced("fenced_from") + strangers
                              + [(f["start"], f["end"], f) for f in self.faults if f.get("why") in CHANGING], sizes, all)

    def rtt_s(self, a, b):
        return self.rtt_ms[self.sites.index(a)][self.sites.index(b)] / 1000

    def maybe_partitioned(self, site, start, end):
        return any(site in moment.partitioned for moment in self.maybe.during(start, end))

    def note_fresh_yeses(self, calls):
        """Each shows that its site had a majority at some moment of the call, whatever the timeline had yet to see."""
        self.fresh_yeses = {site: [] for site in self.sites}
        for call in sorted(calls, key=lambda c: c["sent"]):
            if call["op"] == "redeem" and call["code"] == "yes" and not call["reply"]["replayed"]:
                self.fresh_yeses.setdefault(call["reply"]["site"], []).append((call["sent"], call["got"]))

    def seen_connected(self, site, start, end):
        """No cut partitioned it, and the one site that may have been down gave a fresh yes wholly within this span."""
        moments = self.maybe.during(start, end)
        doubted = set().union(*(m.dead_members for m in moments))
        if len(doubted) != 1 or any(site in m.partitioned_by_cuts for m in moments):
            return False
        if any(doubted & m.dead for m in self.surely.during(start, end)):
            return False
        yeses = self.fresh_yeses.get(doubted.pop(), [])
        return any(got <= end for _, got in yeses[bisect.bisect(yeses, (start,)):bisect.bisect(yeses, (end,))])

    def may_have_reached(self, site, other, start, end):
        """Relaying needs no majority, so a third site's leader may relay until it steps down. Both ends need one."""
        def reaches(moment):
            time = max(start, moment.start)
            long_dead = set.intersection(*(m.dead for m in self.surely.during(time - STEP_DOWN_S, time)))
            relays = set(self.sites) - long_dead - (moment.dead & moment.leader_down)

            def path(a, b):
                return any(not {(a, via), (via, b)} & moment.cut for via in relays)

            return not {site, other} & moment.dead and path(site, other) and path(other, site)

        return any(other in moment.reach[site] or reaches(moment) for moment in self.surely.during(start, end))

    def census_is_ending(self, site, start, end):
        """A site is held to the limit of a partition for as long as it was seen to be counting."""
        return bool(self.loss) and end >= self.loss["counting_until"].get(site, math.inf) and start <= self.loss["counted"]

    def may_seem_partitioned(self, site, start, end):
        """A heal counts after the longest round trip plus 200 ms, and a majority's return after at least 1 s."""
        news_s = self.longest_rtt_s + HEAL_NOTICED_S
        return (self.maybe_partitioned(site, start - news_s, end)
                or self.majority_returned(start - MAJORITY_NOTICED_S, end, self.sites))

    def stewards_at(self, time):
        """A move may have been refused, so its old steward still counts unless the mark says that it was `done`."""
        stewards = set(self.stewards)
        for move in self.moves:
            if time >= move["start"] - CALL_S:
                stewards.add(move["to"])
            if move["done"] and time >= move["end"]:
                stewards.discard(move["site"])
        if self.loss and self.loss["heir"] and time >= self.loss["counted"]:
            return stewards - {self.loss["site"]} | {self.loss["heir"]}
        return stewards

    def leader_failed(self, start, end, sites):
        return any(f["do"] == "down" and f.get("leader", True) and f["site"] in sites
                   and start - self.skew_s <= f.get("sure_start", f.get("struck", f["start"])) and f["start"] <= end + self.skew_s
                   for f in self.faults)

    def majority_returned(self, start, end, sites):
        return any((before.dead - after.dead) & set(sites) for before, after in self.maybe.changes(start, end))

    def link_changed(self, start, end, sites):
        """Whether a link between two of these sites healed, or was cut and could be routed round."""
        return any(a in sites and b in after.reach[a]
                   for before, after in self.maybe.changes(start, end) for a, b in before.cut ^ after.cut)

    def cut_began(self, start, end):
        """A site that goes down is cut off too."""
        return any(after.cut - before.cut or after.dead - before.dead
                   for history in (self.maybe, self.surely) for before, after in history.changes(start, end))

    def last_packet_across_a_cut(self, site, time):
        """When it could have reached this site, of the cuts begun lately. A one-way cut takes a round trip to show."""
        arrivals = [-math.inf]
        for history in self.maybe, self.surely:
            for before, after in history.changes(time - self.longest_rtt_s, time):
                one_way = any((b, a) not in after.cut for a, b in after.cut)
                arrivals += (after.start + self.rtt_s(site, other) / (1 if one_way else 2)
                             for other in before.reach[site] - after.reach[site])
        return max(arrivals)

    def describe(self, start, end):
        def name(f):
            if f["do"] == "cut":
                return f.get("why", "") + " " * ("why" in f) + ",".join(f["a"]) + (" -/> " if f.get("one_way") else " </> ") + ",".join(f["b"])
            return f"{f.get('why', f['do'])} {f.get('site', '')}-{f.get('node', '')}"

        return "; ".join(f"{name(f)} [{f['start'] - start:+.2f}, {f['end'] - start:+.2f}]"
                         for f in self.faults + self.marks if f["start"] <= end and f["end"] >= start - 3) or "no fault"
