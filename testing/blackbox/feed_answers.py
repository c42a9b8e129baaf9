"""Whether the feeds and statements agree with each other, and with what callers were told. Each check yields (promise, call, why).

A recorded page keeps only the events of its recorder's accounts, and `count` says how many it had in all.
"""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime
from typing import Any

from answers import is_yes
from billing_recorder import END_OF_TIME
from hold_answers import may_count
from timeline import Timeline
from wire import decider

Call = dict[str, Any]
Event = dict[str, Any]
Feed = tuple[str, int | None]  # A site, and a part if the cluster is divided.
Findings = Iterator[tuple[str, Call, str]]
SIGNS = dict(purchase=1, refund=1, credit=1, duplicate=1, adjustment=1, redemption=-1, withdrawal=-1, write_off=-1)
EVENT_OF = dict(buy="purchase", redeem="redemption", capture="redemption", withdraw="withdrawal")


def change(event: Event) -> int:
    return SIGNS.get(event["type"], 0) * event["units"] - event.get("refunded", 0)


def seconds(time: str) -> float:
    return datetime.fromisoformat(time.replace("Z", "+00:00")).timestamp()


def remaining_by(page: dict[str, Any]) -> int:
    if "usage" in page:
        return sum(day["purchased"] + day["refunded"] - day["redeemed"] - day["withdrawn"] for day in page["usage"])
    return page["remaining"]


def wrong_invoice(calls: list[Call], line: dict[str, str]) -> Findings:
    """The audit has read what a ballast's account had bought, and has then spent all of it."""
    reads = [c for c in calls if (c["phase"], c["op"]) == ("resolved", "read") and "purchased" in c.get("reply", {})]
    if reads and any(c.get("expect") == c["code"] == "insufficient" for c in calls):
        if {line.get(column) for column in ("purchased", "redeemed", "billed")} != {str(reads[-1]["reply"]["purchased"])}:
            yield "wrong_invoice", reads[-1], f"its invoice is {line}"


def feed_of(read: Call) -> Feed:
    return read["site"], read["query"].get("part")


def earliest_from_each(times: list[float]) -> list[float]:
    return [*itertools.accumulate(reversed(times), lambda a, b: min(a, b))][::-1]


class Feeds:
    """One recorder's reads of the feeds, and the calls on its accounts."""

    def __init__(self, reads: list[Call], accounts: dict[str, list[Call]], timeline: Timeline):
        self.reads, self.accounts, self.timeline = reads, accounts, timeline
        self.pages = [c for c in reads if is_yes(c)]
        self.events = {((e["site"], e.get("part")), e["seq"]): e for page in reversed(self.pages) for e in page["reply"]["events"]}
        self.by_account = defaultdict(list)
        for event in self.events.values():
            self.by_account[event["account"]].append(event)

    def findings(self) -> Findings:
        for feed in dict.fromkeys(map(feed_of, self.reads)):
            yield from self.pages_agree(feed)
            yield from self.never_goes_back(feed)
        for name, calls in self.accounts.items():
            before_the_drain = [c for c in calls if c["phase"] != "drain"]
            if len(parts := {event.get("part") for event in self.by_account[name]}) > 1:
                yield "account_in_two_parts", calls[0], f"its events are in the parts {parts}"
            yield from self.events_match_answers(self.by_account[name], before_the_drain)
            yield from self.adds_up(self.by_account[name], before_the_drain)
            yield from self.statements(self.by_account[name], [c for c in calls if c["op"] == "statement" and is_yes(c)])
            if not self.timeline.loss:
                yield from self.summaries(self.by_account[name], [c for c in calls if c["op"] == "summary" and is_yes(c)])

    def acknowledged_at(self, event: Event) -> float:
        return min((c["got"] for c in self.accounts.get(event["account"], []) if is_yes(c) and c["reply"].get("replayed") is False
                    and (EVENT_OF.get(c["op"]), c["id"], decider(c)) == (event["type"], event.get("id"), event["site"])), default=float("inf"))

    def pages_agree(self, feed: Feed) -> Findings:
        seqs = sorted(seq for of_feed, seq in self.events if of_feed == feed)
        events = [self.events[feed, seq] for seq in seqs]
        stamped = earliest_from_each([seconds(e["time"]) for e in events])
        acknowledged = earliest_from_each([self.acknowledged_at(e) for e in events])
        for call in (c for c in self.pages if feed_of(c) == feed):
            page, after = call["reply"], call["query"]["after"]
            first, beyond = bisect.bisect(seqs, after), bisect.bisect(seqs, page["next"])
            if page["events"] != events[first:beyond] or not page["count"] == page["next"] - after <= call["query"]["limit"]:
                yield "feeds_differ", call, f"events {after + 1} to {page['next']} are not those of the other pages"
            elif beyond < len(seqs) and stamped[beyond] < seconds(page["through"]):
                yield "feed_omits_an_event", call, f"an event from before {page['through']} is numbered above {page['next']}"
            elif beyond < len(seqs) and not page["more"] and acknowledged[beyond] < call["sent"]:
                yield "feed_omits_an_event", call, f"it ends at {page['next']}, though a later event had been acknowledged"

    def never_goes_back(self, feed: Feed) -> Findings:
        """Every `after` is a number that the site has given out, and the audit finds every node ready."""
        for call in (c for c in self.reads if feed_of(c) == feed and not is_yes(c)):
            if call["status"] not in (() if call["phase"] == "resolved" else (0, 429, 503)):
                yield "feed_unreadable", call, f"{call['code']} after {call['query']['after']}: {call.get('detail')}"

    def events_match_answers(self, events: list[Event], calls: list[Call]) -> Findings:
        def names(call: Call) -> tuple[str, str, str, int]:
            return EVENT_OF[call["op"]], call["id"], decider(call), call["units"]

        attempts = [c for c in calls if c["op"] in EVENT_OF and may_count(c)]
        recorded = Counter((e["type"], e["id"], e["site"], e["units"]) for e in events if e["type"] in EVENT_OF.values())
        for call in attempts:
            if is_yes(call) and not call["reply"]["replayed"] and decider(call) in self.timeline.survivors and not recorded[names(call)]:
                yield "feed_omits_an_event", call, "a fresh yes has no event"
        for event, count in recorded.items():
            if count > 1 or event not in map(names, attempts):
                yield "event_without_a_cause", calls[0], f"{count} of {event}"
        refs = {(e["type"], e["id"], e["ref"]) for e in events if e["type"] in EVENT_OF.values()}
        if not len(refs) == len({ref[:2] for ref in refs}) == len({ref[2] for ref in refs}):
            yield "wrong_ref", calls[0], f"requests and refs do not pair up: {refs}"
        elif not self.timeline.loss and {e["ref"] for e in events if e["type"] in ("refund", "duplicate")} - {ref[2] for ref in refs}:
            yield "wrong_ref", calls[0], "a refund or a duplicate has the ref of no charge"

    def adds_up(self, events: list[Event], calls: list[Call]) -> Findings:
        for read in [c for c in calls if (c["phase"], c["op"]) == ("resolved", "read") and "remaining" in c.get("reply", {})][-1:]:
            remaining, total = read["reply"]["remaining"], sum(map(change, events))
            if total != remaining and not self.timeline.loss:
                yield "feeds_do_not_add_up", read, f"the events add up to {total}, and {remaining} remain"
            listed = sum(event["units"] for event in events if event["type"] == "write_off")
            stated = [(event["totals"]["fenced_sites"], event["time"], event["seq"], event["totals"]["written_off"]) for event in events if "totals" in event]
            if stated and max(stated)[-1] != listed:
                yield "feeds_do_not_add_up", read, f"the events write off {listed}, but their totals state {max(stated)[-1]}"
            if listed != self.timeline.written_off_at_last.get(read["account"], 0):
                yield "feeds_do_not_add_up", read, f"the events write off {listed}, which is not what `escrow credit` lists"
            for last in [c for c in calls if c.get("query") == dict(until=END_OF_TIME)][-1:]:
                if last.get("reply", {}).get("closing") != remaining:
                    yield "wrong_statement", last, f"it closes with {last.get('reply', {}).get('closing', last['code'])}, and {remaining} remain"
            for page in (c for c in calls if c["op"] in ("summary", "usage") and c["phase"] == "resolved"):
                if page["code"] == "timeout":
                    yield "late_page", page, "the archiver did not answer"
                elif not is_yes(page) or remaining_by(page["reply"]) != remaining and not (self.timeline.loss and page["op"] == "usage"):
                    yield "wrong_page", page, f"it gives {page.get('reply', page['code'])}, and {remaining} remain"

    def summaries(self, events: list[Event], summaries: list[Call]) -> Findings:
        """A summary has every event before its time, and may have any later one."""
        for call in summaries:
            before = sum(change(e) for e in events if seconds(e["time"]) < seconds(call["reply"]["as_of"]))
            later = [change(e) for e in events if seconds(e["time"]) >= seconds(call["reply"]["as_of"])]
            if not sum(min(0, units) for units in later) <= call["reply"]["remaining"] - before <= sum(max(0, units) for units in later):
                yield "wrong_page", call, f"the events before its time add up to {before}, and the later ones are {later}"

    def statements(self, events: list[Event], statements: list[Call]) -> Findings:
        complete: dict[str, Call] = {}
        for call in statements:
            statement = call["reply"]
            due = [e for e in events if seconds(e["time"]) < seconds(statement["until"])]
            if statement["opening"] + sum(map(change, statement["events"])) != statement["closing"]:
                yield "wrong_statement", call, "its events do not lead from its opening to its closing"
            elif statement != complete.get(statement["until"], statement):
                yield "wrong_statement", call, "a complete statement has changed"
            elif statement["complete"] and any(e not in statement["events"] for e in due):
                yield "wrong_statement", call, "it is complete, and lacks an event of the feeds"
            if statement["complete"]:
                complete.setdefault(statement["until"], statement)
