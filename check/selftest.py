"""An honest record passes, and each check fails on a copy with one lie in it."""

import math
import unittest

from timeline import Timeline
from verdict import TIMING, examine

CLUSTER = {"sites": {site: ["0", "1", "2", "3"] for site in "abc"}}
MINTED = "req_a_01h455vb4pex5vsknk084sn02q"
STATUS = dict(timeout=0, yes=200, insufficient=402, cut_off=503, unavailable=503, id_reused=422, not_found=404,
              expired=410)


def call(sent, op, site, request_id=None, units=None, code="yes", phase="load", expect=None, **reply):
    return dict(op=op, site=site, node=0, account="x", id=request_id, units=units, phase=phase, expect=expect,
                sent=sent, got=sent + 0.01, code=code, status=STATUS[code],
                reply={"units": units, "site": site, "replayed": False, **reply})


def span(start, end):
    return dict(start=start, end=end, sure_start=start, sure_end=end)


def down(site, *nodes, start, end):
    return [dict(do="down", site=site, node=n, leader=False, **span(start, end)) for n in nodes]


def honest():
    """Of 10 units, 3 go to a minted ID and 2 to an own ID that two sites accept across a cut."""
    view = dict(purchased=10, redeemed=5, remaining=5, held={"a": 4, "c": 1}, complete=True)
    calls = dict(
        buy=call(1, "buy", "a", "p", 10),
        spend=call(2, "redeem", "a", MINTED, 3),
        retry=call(3, "redeem", "b", MINTED, 3, replayed=True),
        too_much=call(4, "redeem", "b", "big", 8, "insufficient"),
        miss=call(5, "lookup", "c", "big", code="not_found"),
        own=call(11.5, "redeem", "a", "job", 2),
        own_again=call(12, "redeem", "c", "job", 2),
        before=call(13, "local", "c", held=1),
        cut=call(14, "redeem", "c", "far", 2, "cut_off"),
        after=call(15, "local", "c", held=1),
        read=call(22, "read", "a", **view),
        hit=call(23, "lookup", "b", MINTED),
        view=call(30, "read", "a", phase="settled", **view),
        **{s: call(30, "local", s, phase="settled", held=n) for s, n in zip("abc", (4, 0, 1))},
        last_view=call(30.8, "read", "b", phase="resolved", **view),
        drain=call(31, "redeem", "b", "rest", 5, phase="drain", expect="yes"),
        dry=call(32, "redeem", "c", "one", 1, "insufficient", "drain", "insufficient"),
        replay=call(33, "redeem", "c", "job", 2, phase="replay", replayed=True))
    calls["retry"]["reply"]["site"] = "a"
    calls["hit"]["reply"]["units"] = 3
    return calls, [dict(do="cut", a=["c"], b=["a", "b"], **span(10, 20))]


def unresolved():
    """A purchase of 4 and a redemption of 1 time out. Both count only after the first closing read."""
    calls, faults = honest()
    calls.update(
        late_buy=call(24, "buy", "a", "q", 4, "timeout"),
        late_spend=call(25, "redeem", "a", "slow", 1, "timeout"),
        bought=call(30.5, "buy", "b", "q", 4, phase="resolve"),
        found=call(30.5, "lookup", "a", "slow", phase="resolve"))
    calls["found"]["reply"]["units"] = 1
    calls["last_view"]["reply"].update(purchased=14, redeemed=6, remaining=8, held={"a": 7, "c": 1})
    calls["drain"]["units"] = calls["drain"]["reply"]["units"] = 8
    return calls, faults


def bereft():
    """The steward c is lost with 20 units and a sale of 8, of which it spent 3. Then a and b both accept an ID.

    Of the 100 units before that, 20 and the duplicate's 2 are written off, and 10 are credited.
    """
    view = dict(purchased=118, redeemed=24, remaining=94, held={"a": 50, "b": 44}, complete=True)
    calls = dict(
        buy=call(1, "buy", "a", "p", 100),
        last_sale=call(9.8, "buy", "c", "q", 8),
        last_spend=call(9.9, "redeem", "c", "r", 3),
        own=call(11, "redeem", "a", "job", 2),
        own_again=call(12, "redeem", "b", "job", 2),
        resold=call(20, "buy", "a", "q", 8),
        replayed=call(21, "buy", "b", "p", 100, replayed=True),
        old=call(22, "redeem", "a", MINTED.replace("_a_", "_c_"), 1, "expired"),
        too_much=call(27, "redeem", "b", "big", 95, "insufficient"),
        view=call(30, "read", "a", phase="settled", **view),
        **{s: call(30, "local", s, phase="settled", held=n) for s, n in view["held"].items()},
        last_view=call(30.8, "read", "b", phase="resolved", **view),
        drain=call(31, "redeem", "b", "rest", 94, phase="drain", expect="yes"),
        dry=call(32, "redeem", "a", "one", 1, "insufficient", "drain", "insufficient"),
        replay=call(33, "redeem", "a", "job", 2, phase="replay", replayed=True))
    return calls, [*down("c", 0, 1, 2, 3, start=10, end=math.inf),
                   dict(do="lose", site="c", start=10, gone=10, fenced_from=15, counting_until=dict(a=15.5, b=15.5), counted=16,
                        heir="a", inherited=["x"], written_off={"x": 22}),
                   dict(do="credit", totals={"x": 10}, start=24, end=25)]


def answer(code):
    return dict(code=code, status=STATUS[code])


LIES = [
    ("overspent", "too_much", answer("yes"), {}),
    ("overspent", "buy", dict(sent=2.5, got=2.6), {}),
    ("lost", "retry", answer("insufficient"), {}),
    ("lost", "retry", {}, dict(replayed=False)),
    ("lost", "hit", answer("not_found"), {}),
    ("lost", "replay", answer("insufficient"), {}),
    ("lost", "view", {}, dict(redeemed=3, remaining=7)),
    ("lost", "view", {}, dict(purchased=9, remaining=4)),
    ("charged_twice", "retry", dict(sent=2), dict(replayed=False)),
    ("charged_twice", "miss", answer("yes"), dict(units=8)),
    ("charged_twice", "view", {}, dict(redeemed=7, remaining=3)),
    ("charged_twice", "view", {}, dict(purchased=20, remaining=15)),
    ("false_replay", "spend", {}, dict(replayed=True)),
    ("wrong_refusal", "too_much", dict(units=7), {}),
    ("wrong_refusal", "too_much", answer("id_reused"), {}),
    ("wrong_refusal", "cut", dict(units=1), {}),
    ("wrong_refusal", "replay", dict(site="b", **answer("insufficient")), {}),
    ("cut_off_while_connected", "too_much", answer("cut_off"), {}),
    ("wrong_read", "read", {}, dict(redeemed=3, remaining=7)),
    ("wrong_read", "read", dict(sent=16, got=16.1), {}),
    ("wrong_read", "read", {}, dict(redeemed=8, remaining=2)),
    ("wrong_read", "before", {}, dict(held=6)),
    ("incomplete_while_connected", "read", {}, dict(complete=False)),
    ("unsettled", "a", {}, dict(held=3)),
    ("unsettled", "view", {}, dict(held={"a": 4})),
    ("unsettled", "view", {}, dict(complete=False)),
    ("unsettled", "drain", answer("unavailable"), {}),
    ("unsettled", "dry", answer("yes"), {}),
    ("malformed", "retry", {}, dict(site="b")),
    ("malformed", "too_much", dict(status=500), {}),
    ("late_connected_slow", "too_much", dict(got=4.501), {}),
    ("late_connected_undecided", "too_much", answer("unavailable"), {}),
    ("late_partitioned_slow", "cut", dict(got=14.201), {}),
    ("late_partitioned_undecided", "cut", answer("unavailable"), {}),
]

LIES_AMONG_UNRESOLVED_CALLS = [
    ("lost", "view", {}, dict(purchased=6, remaining=1)),
    ("lost", "view", {}, dict(redeemed=4, remaining=6)),
    ("lost", "last_view", {}, dict(purchased=10, remaining=4)),
    ("lost", "last_view", {}, dict(redeemed=5, remaining=9)),
    ("charged_twice", "view", {}, dict(purchased=14, remaining=9)),
    ("charged_twice", "view", {}, dict(redeemed=7, remaining=3)),
    ("charged_twice", "last_view", {}, dict(purchased=18, remaining=12)),
    ("charged_twice", "last_view", {}, dict(redeemed=7, remaining=7)),
    ("unsettled", "view", answer("timeout"), {}),
    ("unsettled", "last_view", answer("timeout"), {}),
]

LIES_AFTER_A_LOSS = [
    ("charged_twice", "view", {}, dict(purchased=128, remaining=104)),  # The credit counted twice.
    ("lost", "view", {}, dict(purchased=108, remaining=84)),  # It did not count.
    ("charged_twice", "view", {}, dict(redeemed=28, remaining=90)),  # Units vanished unlisted.
    ("written_off_twice", "view", {}, dict(redeemed=22, remaining=96)),  # The fence made rights.
    ("overspent", "drain", dict(units=117), dict(units=117)),
    ("lost", "replayed", {}, dict(replayed=False)),
    ("lost", "replay", {}, dict(replayed=False)),
    ("wrong_refusal", "too_much", dict(units=91), {}),
    ("wrong_refusal", "own", answer("expired"), {}),
    ("cut_off_while_connected", "too_much", answer("cut_off"), {}),
    ("malformed", "old", answer("yes"), dict(site="c", replayed=True)),
    ("unsettled", "view", {}, dict(held={"a": 50, "b": 43, "c": 1})),
    ("late_connected_undecided", "too_much", answer("unavailable"), {}),
    ("late_purchase_held_back", "resold", answer("unavailable"), {}),
]


def broken(calls, faults):
    return set(examine(list(calls.values()), Timeline(faults, CLUSTER))[0])


def wrong(calls, faults):
    return {promise for promise in broken(calls, faults) if not promise.startswith(TIMING)}


class DoctoredRecords(unittest.TestCase):
    def test_the_honest_record_passes(self):
        self.assertEqual(broken(*honest()), set())
        self.assertEqual(broken(*bereft()), set())

    def test_each_lie_is_caught(self):
        for record, lies in (honest, LIES), (unresolved, LIES + LIES_AMONG_UNRESOLVED_CALLS), (bereft, LIES_AFTER_A_LOSS):
            for promise, name, changes, reply_changes in lies:
                with self.subTest(record=record.__name__, promise=promise, call=name):
                    calls, faults = record()
                    calls[name].update(changes)
                    calls[name]["reply"].update(reply_changes)
                    self.assertIn(promise, broken(calls, faults))

    def test_a_call_that_counts_after_a_read_is_not_lost(self):
        self.assertEqual(wrong(*unresolved()), set())

    def test_an_unresolved_purchase_cannot_stand_in_for_a_lost_one(self):
        calls, faults = unresolved()
        calls["late_buy"]["units"] = calls["bought"]["units"] = 10
        calls["bought"]["reply"].update(units=10, replayed=True)
        calls["last_view"]["reply"].update(purchased=10, remaining=4)
        self.assertIn("lost", wrong(calls, faults))

    def test_an_audit_that_cannot_finish_fails_and_accuses_nobody(self):
        for name in "bought", "found":
            calls, faults = unresolved()
            calls[name].update(answer("timeout"))
            self.assertEqual(wrong(calls, faults), {"unsettled"})

    def test_an_incomplete_read_proves_no_loss(self):
        calls, faults = honest()
        calls["view"]["reply"].update(redeemed=3, remaining=7, complete=False)
        self.assertEqual(wrong(calls, faults), {"unsettled"})

    def test_a_write_off_may_hold_only_ids_that_the_lost_site_could_have_charged(self):
        def after_trying_it_there(sent, request_id):
            calls, faults = bereft()
            for name in "own", "own_again", "replay":
                calls[name]["id"] = request_id
            calls["there"] = call(sent, "redeem", "c", request_id, 2, "timeout")
            calls["view"]["reply"].update(redeemed=22, remaining=96)
            return broken(calls, faults)

        self.assertNotIn("written_off_twice", after_trying_it_there(9.9, "job"))
        self.assertIn("written_off_twice", after_trying_it_there(13, "job"))
        self.assertIn("written_off_twice", after_trying_it_there(9.9, MINTED))

    def test_a_site_that_still_counts_owes_200_ms_though_another_has_finished(self):
        for site, late in ("a", set()), ("b", {"late_partitioned_slow"}):
            calls, faults = bereft()
            faults[-2].update(counting_until=dict(a=15.5, b=19), counted=19.1)
            calls["slow"] = call(17, "redeem", site, "big", 500, "cut_off") | dict(got=17.3)
            self.assertEqual(broken(calls, faults), late)

    def test_a_duplicate_that_the_steward_had_heard_of_is_listed_unless_it_came_after_the_fence(self):
        for again_at, is_let_off in (9.6, False), (12, False), (17, True):
            calls, faults = bereft()
            calls["own"].update(sent=9.5, got=9.51)
            calls["own_again"].update(sent=again_at, got=again_at + 0.01)
            calls["retry"] = call(18, "redeem", "a", "job", 2, replayed=True)
            faults[-2]["written_off"] = {"x": 20}
            calls["view"]["reply"].update(redeemed=27, remaining=91, held={"a": 50, "b": 41})
            self.assertEqual("charged_twice" not in broken(calls, faults), is_let_off)

    def test_a_refused_request_does_not_explain_what_a_complete_read_calls_redeemed(self):
        for refused_at, found in (12.7, {"wrong_read"}), (22.5, set()):
            calls, faults = honest()
            calls["asked"] = call(10.1, "redeem", "b", "loan", 9, "unavailable")
            calls["refused"] = call(refused_at, "redeem", "b", "loan", 9, "insufficient")
            calls["read"]["reply"] = calls["read"]["reply"] | dict(redeemed=9, remaining=1)
            self.assertEqual(wrong(calls, faults), found)

    def test_half_of_an_even_site_is_no_majority(self):
        calls, faults = honest()
        self.assertEqual(broken(calls, faults + down("a", 1, start=1.5, end=2.5)), set())
        self.assertIn("yes_without_majority", broken(calls, faults + down("a", 1, 2, start=1.5, end=2.5)))

    def test_one_cut_link_partitions_nobody(self):
        calls, faults = honest()
        faults[0]["b"] = ["a"]
        self.assertIn("cut_off_while_connected", broken(calls, faults))

    def test_a_failed_follower_excuses_nothing(self):
        calls, faults = honest()
        calls["too_much"]["got"] = 4.6
        self.assertIn("late_connected_slow", broken(calls, faults + down("b", 1, start=3.9, end=5)))
