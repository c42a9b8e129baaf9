"""An honest record of refunds, freezes and feeds passes, and each check fails on a copy with one lie in it."""

import unittest
from typing import Any

from billing_recorder import END_OF_TIME
from feed_answers import wrong_invoice
from hold_answers import Call
from hold_selftest import call, found
from timeline import Timeline
from verdict import examine

UNTIL = "2027-01-08T00:00:03Z"


def event(seq: int, kind: str, units: int, ref: str, **more: str) -> dict[str, Any]:
    return dict(site="a", seq=seq, time=f"2027-01-08T00:00:0{seq}Z", type=kind, account="x.billing1", ref=ref, units=units, **more)


EVENTS = [event(1, "purchase", 10, "1", id="p"), event(2, "redemption", 6, "2", id="job"), event(3, "refund", 4, "2"),
          event(4, "withdrawal", 3, "3", id="job")]
VIEW = dict(complete=True, purchased=14, redeemed=9, remaining=5, refunded=4, withdrawn=3)
CANCELLED = dict(cancelled=True, units=0, site="a")


def refunded(units: int, replayed: bool) -> dict[str, Any]:
    return dict(units=units, complete=True, replayed=replayed)


def page(events: list[dict[str, Any]], through: str = UNTIL) -> dict[str, Any]:
    return dict(events=events, count=len(events), next=len(events), more=False, through=through)


def statement(events: list[dict[str, Any]], closing: int, until: str = UNTIL) -> dict[str, Any]:
    return dict(opening=0, closing=closing, events=events, until=until, complete=until == UNTIL)


def honest() -> dict[str, Call]:
    """Of 10 units, 6 are redeemed and 4 of those refunded. The account is frozen for a while, and 3 are withdrawn."""
    applied = dict(sites=["a", "b"], complete=True)
    feed: dict[str, Any] = dict(account="x.feed", keep="x.", query=dict(after=0, limit=9))
    calls = dict(
        buy=call(1, "buy", "p", 10),
        redeem=call(2, "redeem", "job", 6),
        excess=call(3, "refund", "job", 7, "exceeds"),
        refund=call(4, "refund", "job", 4, reply=refunded(4, False)),
        again=call(5, "refund", "job", 2, reply=refunded(4, True)),
        retry=call(5.2, "redeem", "job", 6, reply=dict(units=6, site="a", replayed=True)),
        read=call(5.3, "read", reply=VIEW | dict(redeemed=6, remaining=8, withdrawn=0)),
        doubt=call(5.5, "redeem", "big", 9, "timeout"),
        short=call(6, "redeem", "big", 9, "insufficient"),
        freeze=call(7, "freeze", reply=applied),
        frozen=call(8, "redeem", "late", 1, "frozen"),
        withdraw=call(9, "withdraw", "job", 3),
        unfreeze=call(10, "unfreeze", reply=applied),
        too_late=call(10.2, "cancel", "job", reply=dict(cancelled=False, units=6, site="a")),
        cancel=call(10.3, "cancel", "dropped", reply=CANCELLED),
        dropped=call(10.4, "redeem", "dropped", 1, "cancelled"),
        early=call(11, "statement", query={}, reply=statement(EVENTS[:2], 4)),
        summary=call(11.5, "summary", query={}, reply=dict(remaining=5, as_of=UNTIL, complete=True)),
        lookup=call(30, "lookup", "big", code="not_found", phase="resolve"),
        local=call(31, "local", phase="resolved", reply=dict(site="a", held=5, frozen=False)),
        view=call(32, "read", phase="resolved", reply=VIEW),
        usage=call(32.5, "usage", phase="resolved", query={}, reply=dict(usage=[dict(purchased=10, redeemed=6, refunded=4, withdrawn=3)])),
        last=call(33, "statement", phase="resolved", query=dict(until=END_OF_TIME), reply=statement(EVENTS, 5, END_OF_TIME)))
    return {name: each | dict(account="x.billing1") for name, each in calls.items()} | dict(
        page=call(2.5, "events", reply=page(EVENTS[:2]), **feed), feed=call(34, "events", reply=page(EVENTS), **feed))


class Billing(unittest.TestCase):
    def test_an_honest_record_passes(self) -> None:
        self.assertEqual(found(honest()), set())

    def test_an_invoice_bills_what_a_drained_account_had_bought(self) -> None:
        calls = [call(1, "read", phase="resolved", reply=dict(purchased=9)), call(2, "redeem", "more", 1, "insufficient", expect="insufficient")]
        lines: list[dict[str, str]] = [dict(purchased="9", redeemed="9", billed="9"), dict(purchased="9", redeemed="10", billed="10"), {}]
        self.assertEqual([len(list(wrong_invoice(calls, line))) for line in lines], [0, 1, 1])

    def late(self, *calls: Call) -> set[str]:
        """Site c is cut off from 10 s to 20 s."""
        cut = dict(do="cut", a=["c"], b=["a", "b"], start=10, end=20, sure_start=10, sure_end=20)
        timeline = Timeline([cut], {"sites": {site: ["0"] for site in "abc"}})
        return {promise for promise in examine([each | dict(account="x.billing1") for each in calls], timeline)[0] if promise.startswith("late")}

    def test_a_cut_excuses_a_minted_refund_only_if_its_site_is_out_of_reach_or_has_no_witness(self) -> None:
        def refund(sent: float, at: str, minted_for: str) -> Call:
            return call(sent, "refund", f"req_{minted_for}_01h455vb4pex5vsknk084sn02q", 1, "unavailable", site=at)

        self.assertEqual(self.late(refund(10.5, "a", "a"), refund(15, "a", "c"), refund(15, "c", "c")), set())
        self.assertEqual(self.late(refund(15, "a", "a")), {"late_refund_or_freeze"})
        self.assertEqual(self.late(refund(15, "b", "a")), {"late_refund_or_freeze"})

    def test_an_unanswered_attempt_excuses_a_cancel_only_until_it_must_have_been_decided(self) -> None:
        def cancel(tried: float, sent: float) -> set[str]:
            return self.late(call(tried, "redeem", "job", 1, "timeout", phase="opening"), call(sent, "cancel", "job", code="unavailable"))

        self.assertEqual(cancel(1, 1.4) | cancel(11, 19) | cancel(11, 21.4), set())
        self.assertEqual(cancel(1, 1.6), {"late_connected_undecided"})
        self.assertEqual(cancel(11, 21.6), {"late_connected_undecided"})
        self.assertEqual(cancel(1, 21.4), {"late_connected_undecided"})

    def test_each_part_has_a_feed_of_its_own(self) -> None:
        def divided(**changes: dict[str, Any]) -> set[str]:
            """The account is in part 1, and another has the same numbers in part 0."""
            calls, ours = honest(), [each | dict(part=1) for each in EVENTS]
            read = calls.pop("feed") | dict(phase="resolved", query=dict(after=0, limit=9, part=1), reply=page(ours))
            calls["early"]["reply"], calls["last"]["reply"] = statement(ours[:2], 4), statement(ours, 5, END_OF_TIME)
            calls.update(page=read | dict(query=dict(after=0, limit=9, part=0), reply=page([EVENTS[0] | dict(part=0, account="x.other")])),
                         first=read, second=read | dict(node=1), third=read | dict(node=2))
            return found({name: each | changes.get(name, {}) for name, each in calls.items()})

        self.assertEqual(divided(), set())
        self.assertIn("account_in_two_parts", divided(page=dict(reply=page([EVENTS[0] | dict(part=0)]))))
        self.assertIn("feeds_differ", divided(second=dict(query=dict(after=0, limit=9, part=0))))
        self.assertIn("feed_unreadable", divided(third=dict(code="unavailable", status=503)))
        self.assertIn("feed_unreadable", divided(third=dict(status=0, code="timeout")))

    def test_each_lie_is_found(self) -> None:
        lies: list[tuple[str, str, dict[str, Any]]] = [
            ("refunded_too_much", "excess", dict(code="yes", status=200, reply=refunded(7, False))),
            ("wrong_refund_refusal", "excess", dict(units=6)),
            ("wrong_refund_refusal", "excess", dict(code="not_found", status=404)),
            ("wrong_refusal", "again", dict(code="expired", status=410)),
            ("wrong_refund_refusal", "excess", dict(id="unused")),
            ("lost", "retry", dict(reply=dict(units=6, site="a", replayed=False))),
            ("malformed", "retry", dict(reply=dict(units=2, site="a", replayed=True))),
            ("wrong_refusal", "retry", dict(code="id_reused", status=422)),
            ("false_replay", "withdraw", dict(reply=dict(units=3, site="a", replayed=True))),
            ("wrong_read", "read", dict(reply=VIEW | dict(purchased=10, redeemed=6, remaining=4, refunded=0))),
            ("cancelled_and_charged", "too_late", dict(reply=CANCELLED)),
            ("cancelled_and_charged", "dropped", dict(code="yes", status=200)),
            ("false_replay", "cancel", dict(reply=dict(cancelled=False, units=1, site="a"))),
            ("wrong_refusal", "dropped", dict(site="b")),
            ("late_connected_slow", "cancel", dict(got=11.4)),
            ("refund_lost", "again", dict(reply=refunded(2, True))),
            ("refunded_twice", "again", dict(reply=refunded(4, False))),
            ("late_refund_or_freeze", "again", dict(got=7.1)),
            ("wrong_refusal", "short", dict(units=8)),
            ("overspent", "short", dict(code="yes", status=200)),
            ("charged_twice", "lookup", dict(code="yes", status=200, reply=dict(units=9, site="a"))),
            ("lost", "lookup", dict(op="lookup_withdrawal", id="job")),
            ("freeze_ignored", "frozen", dict(code="yes", status=200)),
            ("wrongly_frozen", "frozen", dict(sent=10.5, got=10.6)),
            ("wrongly_frozen", "frozen", dict(id="job", units=6)),
            ("wrongly_frozen", "withdraw", dict(code="frozen", status=409)),
            ("wrong_read", "view", dict(reply=VIEW | dict(purchased=16, remaining=7, refunded=6))),
            ("wrong_read", "view", dict(reply=VIEW | dict(withdrawn=0))),
            ("unsettled", "local", dict(reply=dict(site="a", held=4))),
            ("feeds_differ", "page", dict(reply=page([EVENTS[0], EVENTS[1] | dict(time=UNTIL)]))),
            ("feed_omits_an_event", "page", dict(reply=page(EVENTS[:1], EVENTS[0]["time"]))),
            ("feed_omits_an_event", "page", dict(reply=page(EVENTS[:2], END_OF_TIME))),
            ("feed_omits_an_event", "feed", dict(reply=page(EVENTS[:3]))),
            ("feed_unreadable", "page", dict(code="invalid", status=400)),
            ("event_without_a_cause", "feed", dict(reply=page([*EVENTS, EVENTS[3] | dict(seq=5)]))),
            ("feeds_do_not_add_up", "feed", dict(reply=page([*EVENTS, event(5, "refund", 2, "2")]))),
            ("wrong_ref", "feed", dict(reply=page([*EVENTS[:3], EVENTS[3] | dict(ref="2")]))),
            ("wrong_page", "summary", dict(reply=dict(remaining=10, as_of=UNTIL, complete=True))),
            ("wrong_page", "usage", dict(reply=dict(usage=[dict(purchased=10, redeemed=12, refunded=4, withdrawn=3)]))),
            ("wrong_statement", "early", dict(reply=statement(EVENTS[:1], 10))),
            ("wrong_statement", "early", dict(reply=statement(EVENTS[:2], 5))),
            ("wrong_statement", "last", dict(reply=statement(EVENTS[:3], 8, END_OF_TIME)))]
        for promise, name, lie in lies:
            with self.subTest(promise=promise, call=name):
                calls = honest()
                calls[name].update(lie)
                self.assertIn(promise, found(calls))
