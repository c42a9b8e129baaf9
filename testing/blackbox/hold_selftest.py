"""An honest record of holds passes, and each check of hold_answers.py fails on a copy with one lie in it."""

import unittest
from typing import Any

from hold_answers import STATUSES, Call
from timeline import Timeline
from verdict import examine

CLUSTER = {"sites": {site: ["0"] for site in "ab"}}


def call(sent: float, op: str, request_id: str | None = None, units: int | None = None, code: str = "yes", **more: Any) -> Call:
    named = dict(at="a") if op in ("capture", "release", "extend", "get_hold") else {}
    return dict(op=op, site="a", node=0, account="x.holds1", id=request_id, units=units, phase="load", sent=sent, got=sent + 0.01,
                code=code, status=STATUSES[code], reply=dict(units=units, site="a", replayed=False)) | named | more


def receipt(units: int, state: str = "open", captured: int = 0, replayed: bool = False) -> dict[str, Any]:
    return dict(site="a", units=units, state=state, captured=captured, replayed=replayed)


def honest() -> dict[str, Call]:
    """Of 10 units, a hold of 6 is captured for 2, one of 3 times out, one is given up, and one of 5 stays open."""
    view = dict(complete=True, purchased=10, redeemed=2, remaining=8, reserved=5, available=3)
    return dict(
        buy=call(1, "buy", "p", 10),
        hold=call(2, "hold", "job", 6, timeout_s=3600, reply=receipt(6)),
        short=call(3, "redeem", "big", 5, "insufficient"),
        excess=call(3.5, "capture", "job", 7, "exceeds"),
        capture=call(4, "capture", "job", 2, reply=receipt(6, "captured", 2)),
        again=call(5, "capture", "job", 2, reply=receipt(6, "captured", 2, True)),
        release=call(6, "release", "job", code="closed", state="captured"),
        lookup=call(7, "lookup", "job", reply=dict(units=2, site="a")),
        brief=call(8, "hold", "brief", 3, timeout_s=2, reply=receipt(3)),
        extend=call(9, "extend", "brief", timeout_s=3, reply=receipt(3)),
        over=call(15, "get_hold", "brief", reply=receipt(3, "timed_out")),
        doubt=call(16, "hold", "doubt", 1, "timeout", timeout_s=3600),
        give_up=call(17, "release", "doubt", code="not_found"),
        last=call(18, "hold", "last", 5, timeout_s=3600, reply=receipt(5)),
        gone=call(30, "get_hold", "doubt", code="not_found", phase="resolve"),
        local=call(31, "local", phase="resolved", reply=dict(site="a", held=8, reserved=5)),
        view=call(32, "read", phase="resolved", reply=view),
        drain=call(33, "redeem", "rest", 3, phase="drain", expect="yes"))


def found(calls: dict[str, Call]) -> set[str]:
    return set(examine(list(calls.values()), Timeline([], CLUSTER))[0]) - {"late_connected_undecided"}


class Holds(unittest.TestCase):
    def test_an_honest_record_passes(self) -> None:
        self.assertEqual(found(honest()), set())

    def test_another_sites_fault_excuses_a_late_close_only_once_the_account_has_run_short(self) -> None:
        timeline = Timeline([dict(do="down", site="b", node=0, start=3.9, end=4.9)], {"sites": {site: ["0", "1", "2"] for site in "ab"}})
        calls = honest()
        calls["capture"]["got"] = 4.8
        self.assertNotIn("late_connected_slow", examine(list(calls.values()), timeline)[0])
        del calls["short"]
        self.assertIn("late_connected_slow", examine(list(calls.values()), timeline)[0])

    def test_each_lie_is_found(self) -> None:
        view = honest()["view"]["reply"]
        lies: list[tuple[str, str, dict[str, Any]]] = [
            ("overspent", "short", dict(code="yes", status=200)),
            ("wrong_refusal", "short", dict(units=4)),
            ("wrong_refusal", "short", dict(sent=4.5, got=4.6)),
            ("cut_off_while_connected", "short", dict(code="cut_off", status=503)),
            ("wrong_hold_answer", "excess", dict(units=6)),
            ("wrong_hold_answer", "again", dict(code="insufficient", status=402)),
            ("hold_closed_twice", "again", dict(reply=receipt(6, "captured", 2))),
            ("hold_closed_twice", "release", dict(code="yes", status=200, reply=receipt(6, "released", replayed=True))),
            ("hold_reopened", "release", dict(op="get_hold", code="yes", status=200, reply=receipt(6))),
            ("hold_lost", "release", dict(code="not_found", status=404, state=None)),
            ("hold_made_twice", "again", dict(op="hold", units=6, timeout_s=3600, reply=receipt(6, "captured", 2))),
            ("hold_changed_unasked", "over", dict(reply=receipt(3, "released"))),
            ("false_replay", "last", dict(reply=receipt(5, replayed=True))),
            ("lost", "lookup", dict(code="not_found", status=404)),
            ("lookup_denies_an_open_hold", "gone", dict(op="lookup", id="last", hold_is_open=True)),
            ("charged_twice", "lookup", dict(reply=dict(units=6, site="a"))),
            ("hold_timed_out_early", "over", dict(sent=11.5, got=11.6)),
            ("late_timeout", "over", dict(reply=receipt(3))),
            ("hold_after_a_refusal", "gone", dict(code="yes", status=200, reply=receipt(1))),
            ("wrong_read", "local", dict(reply=dict(site="a", held=8, reserved=8))),
            ("wrong_read", "view", dict(reply=view | dict(reserved=0, available=8))),
            ("wrong_read", "view", dict(reply=view | dict(redeemed=4, remaining=6, available=1))),
            ("unsettled", "local", dict(reply=dict(site="a", held=7, reserved=5))),
            ("unsettled", "drain", dict(code="unavailable", status=503))]
        for promise, name, lie in lies:
            with self.subTest(promise=promise, call=name):
                calls = honest()
                calls[name].update(lie)
                self.assertIn(promise, found(calls))
