"""An honest record passes, and each check fails on a copy with one lie in it."""

import math
import unittest

from timeline import Timeline
from verdict import TIMING, examine
from wire import Wire

CLUSTER = {"sites": {site: ["0", "1", "2", "3"] for site in "abc"}, "stewards": ["c"]}
FAR_APART = CLUSTER | {"rtt_ms": [[0, 100, 300], [100, 0, 200], [300, 200, 0]]}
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


CUT = [dict(do="cut", a=["c"], b=["a", "b"], **span(10, 20))]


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
    return calls, [dict(fault) for fault in CUT]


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
    """The steward c is lost with 20 units and a sale of 8 that it acknowledged while cut off, of which it spent 3. Then a and b both accept an ID.

    Of the 100 units before that, 20 and the duplicate's 2 are written off, and 10 are credited.
    The operator blocks the sale, and after the reopening the caller buys 8 under another ID.
    """
    view = dict(purchased=118, redeemed=24, remaining=94, held={"a": 50, "b": 44}, complete=True)
    calls = dict(
        buy=call(1, "buy", "a", "p", 100),
        last_sale=call(9.8, "buy", "c", "q", 8) | dict(got=10.005),
        last_spend=call(9.9, "redeem", "c", "r", 3),
        own=call(11, "redeem", "a", "job", 2),
        own_again=call(12, "redeem", "b", "job", 2),
        blocked=call(26.2, "buy", "a", "q", 8, "expired"),
        resold=call(26.5, "buy", "a", "q2", 8),
        replayed=call(21, "buy", "b", "p", 100, replayed=True),
        old=call(22, "redeem", "a", MINTED.replace("_a_", "_c_"), 1, "expired"),
        too_much=call(27, "redeem", "b", "big", 95, "insufficient"),
        view=call(30, "read", "a", phase="settled", **view),
        **{s: call(30, "local", s, phase="settled", held=n) for s, n in view["held"].items()},
        last_view=call(30.8, "read", "b", phase="resolved", **view),
        drain=call(31, "redeem", "b", "rest", 94, phase="drain", expect="yes"),
        dry=call(32, "redeem", "a", "one", 1, "insufficient", "drain", "insufficient"),
        replay=call(33, "redeem", "a", "job", 2, phase="replay", replayed=True))
    return calls, [*down("c", 0, 1, 2, 3, start=10, end=math.inf), dict(do="cut", a=["c"], b=["a", "b"], **span(10, 11)),
                   dict(do="lose", site="c", start=10, gone=10, fenced_from=15, counting_until=dict(a=15.5, b=15.5), counted=16,
                        heir="a", inherited=["x"], written_off={"x": 22}),
                   dict(do="credit", totals={"x": 10}, start=24, end=25),
                   dict(do="reopen", blocked=[["x", "q"]], start=25.5, end=26)]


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
    ("overspent", "drain", dict(units=122), dict(units=122)),
    ("lost", "replayed", {}, dict(replayed=False)),
    ("lost", "replay", {}, dict(replayed=False)),
    ("wrong_refusal", "too_much", dict(units=91), {}),
    ("wrong_refusal", "own", answer("expired"), {}),
    ("cut_off_while_connected", "too_much", answer("cut_off"), {}),
    ("malformed", "old", answer("yes"), dict(site="c", replayed=True)),
    ("unsettled", "view", {}, dict(held={"a": 50, "b": 43, "c": 1})),
    ("late_connected_undecided", "too_much", answer("unavailable"), {}),
    ("late_purchase_held_back", "blocked", dict(sent=20, got=20.01, **answer("unavailable")), {}),
    ("late_connected_undecided", "replayed", answer("unavailable"), {}),  # The heir knows this one.
    ("late_connected_undecided", "resold", answer("unavailable"), {}),  # The account has been reopened.
    ("charged_twice", "blocked", dict(sent=20, got=20.01, **answer("yes")), {}),  # The last sale is credited anew.
    ("charged_twice", "blocked", answer("yes"), dict(replayed=True)),
    ("credited_while_suspended", "resold", dict(sent=20, got=20.01), {}),
    ("wrong_refusal", "blocked", dict(sent=20, got=20.01), {}),  # Nobody had blocked it yet.
    ("wrong_refusal", "resold", answer("expired"), {}),
]


def broken(calls, faults, cluster=CLUSTER):
    return set(examine(list(calls.values()), Timeline(faults, cluster))[0])


def broken_by(*calls, faults=(), cluster=CLUSTER):
    """Judges a few calls on an account of 10 units, which has no closing audit."""
    return broken(dict(enumerate([call(1, "buy", "a", "p", 10), *calls])), faults, cluster) - {"unsettled"}


def lasting(seconds, attempt):
    return attempt | dict(got=attempt["sent"] + seconds)


def wrong(calls, faults):
    return {promise for promise in broken(calls, faults) if not promise.startswith(TIMING)}


def strictly(*calls, faults=()):
    timeline = Timeline(list(faults), CLUSTER)
    return set(examine([call(1, "buy", "a", "p", 10), *calls], timeline, strictly=True)[0]) - {"unsettled"}


class StrictFindings(unittest.TestCase):
    def test_the_honest_record_passes(self):
        calls, faults = honest()
        self.assertEqual(examine(list(calls.values()), Timeline(faults, CLUSTER), strictly=True)[0], {})

    def test_a_refusal_needs_an_instant_with_too_little(self):
        others = call(2.1, "buy", "a", "q", 5), call(2.15, "redeem", "b", "other", 3)
        refusal = lasting(0.19, call(2, "redeem", "a", "job", 10, "insufficient"))
        self.assertEqual(strictly(refusal, *others), {"wrong_refusal"})
        self.assertEqual(strictly(refusal, others[1]), set())

    def test_a_404_is_final_for_a_caller_who_hung_up(self):
        gave_up, found = call(2, "redeem", "a", "job", 3, "timeout") | dict(patience_s=0.01), call(4, "lookup", "a", "job")
        found["reply"]["units"] = 3
        self.assertEqual(strictly(gave_up, found), set())
        self.assertEqual(strictly(gave_up, call(3, "lookup", "a", "job", code="not_found"), found), {"charged_after_hanging_up"})

    def test_a_lookup_tells_the_larger_amount(self):
        found = call(4, "lookup", "a", "job")
        found["reply"]["units"] = 3
        self.assertEqual(strictly(call(2, "redeem", "a", "job", 3), call(2, "redeem", "b", "job", 4), found), {"lookup_too_low"})

    def test_so_it_does_in_a_cut(self):
        found = call(14, "lookup", "a", "job")
        found["reply"]["units"] = 3
        yeses = call(12, "redeem", "a", "job", 3), call(12, "redeem", "b", "job", 4)
        self.assertIn("lookup_too_low", strictly(*yeses, found, faults=CUT))

    def test_a_charged_id_with_other_units_is_not_insufficient(self):
        self.assertEqual(strictly(call(2, "redeem", "a", "job", 3), call(3, "redeem", "b", "job", 11, "insufficient")),
                         {"insufficient_for_a_reused_id"})

    def test_neighbours_keep_sharing(self):
        reads = [call(t, "local", site, held=3) for t in (13, 15) for site in "ab"]
        for units, found in (6, {"needless_cut_off"}), (7, set()):
            refusal = call(14, "redeem", "a", "job", units, "cut_off") | dict(shared_with="b")
            self.assertEqual(strictly(refusal, *reads, faults=CUT), found)

    def test_reads_and_the_audit_are_timed(self):
        self.assertEqual(strictly(lasting(3, call(2, "read", "a", code="timeout"))), {"late_no_reply_in_2_s"})
        self.assertEqual(strictly(call(5, "lookup", "a", "job", code="unavailable")), {"late_read"})
        self.assertEqual(strictly(call(5, "read", "a", code="unavailable", phase="settled")), {"late_audit"})


class CutOffOnABusyAccount(unittest.TestCase):
    CALLS = [call(14, "redeem", "c", "job", 2, "cut_off"), call(14, "redeem", "c", "other", 1), call(15, "local", "c", held=2)]

    def test_rights_that_a_lone_site_holds_afterwards_make_it_wrong(self) -> None:
        self.assertEqual(strictly(*self.CALLS, faults=CUT), {"wrong_refusal"})

    def test_rights_that_came_by_a_purchase_a_duplicate_or_a_heal_do_not(self) -> None:
        self.assertEqual(strictly(*self.CALLS, call(14.5, "buy", "c", "more", 1), faults=CUT), set())
        self.assertEqual(strictly(*self.CALLS, *(call(9, "redeem", site, "twice", 1) for site in "ac"), faults=CUT), set())
        self.assertEqual(strictly(*self.CALLS[:2], call(21, "local", "c", held=2), faults=CUT), set())


class CasesSetApart(unittest.TestCase):
    def found(self, *calls, faults, cluster=FAR_APART):
        return set(examine([call(1, "buy", "a", "p", 10), *calls], Timeline(faults, cluster), strictly=True)[0]) - {"unsettled"}

    def after_a_loss(self, *more, faults=(), inherited=("x",), **changes):
        calls, lines = bereft()
        lines[-3].update(inherited=list(inherited))
        for name, change in changes.items():
            calls[name].update(change)
        return set(examine([*calls.values(), *more], Timeline([*lines, *faults], CLUSTER), strictly=True)[0])

    def test_a_retry_is_owed_its_verdict_however_far_its_site_is(self):
        def retries(site):
            return [lasting(0.16, call(sent, "redeem", site, MINTED, 9, "unavailable")) for sent in (12, 13)]

        cut_b = [dict(do="cut", a=["b"], b=["a", "c"], **span(10, 20))]
        self.assertEqual(self.found(*retries("c"), faults=cut_b), {"late_partitioned_undecided"})
        self.assertEqual(self.found(*retries("b"), faults=CUT), {"late_partitioned_undecided"})
        self.assertEqual(self.found(call(11.5, "redeem", "a", MINTED, 9), *retries("c"), faults=cut_b), {"late_partitioned_undecided"})

    def test_a_far_racer_hides_neither_a_near_one_nor_a_lone_request(self):
        cluster = CLUSTER | {"stewards": ["b"], "rtt_ms": [[0, 120, 340], [120, 0, 240], [340, 240, 0]]}
        caught = lasting(0.2, call(9.9, "redeem", "c", "job", 10, "unavailable")), call(13, "redeem", "c", "job", 10, "unavailable")
        for rival, found in ("a", "late_far_racer"), ("b", "late_partitioned_undecided"), (None, "late_partitioned_undecided"):
            rivals = [lasting(0.2, call(9.9, "redeem", rival, "other", 10, "unavailable"))] * bool(rival)
            self.assertEqual(self.found(*caught, *rivals, faults=CUT, cluster=cluster), {found})

    def test_an_id_that_only_the_lost_site_knew_hides_no_other(self):
        for site, sent, found in ("c", 9.9, "fence_refuses_an_unheard_id"), ("c", 5, "fence_refuses_a_charged_id"), ("b", 9.9, "fence_refuses_a_charged_id"):
            seen = self.after_a_loss(call(sent, "redeem", site, "k", 1), call(34, "redeem", "a", "k", 1, "insufficient"))
            self.assertEqual({name for name in seen if name.startswith("fence_refuses")}, {found})

    def test_a_lookup_may_miss_only_the_lost_sites_last_charge(self):
        for site, sent, asked, is_breach in ("b", 12, 13, True), ("b", 12, 34, True), ("c", 5, 34, True), ("c", 9.9, 13, True), ("c", 9.9, 34, False):
            found = call(asked, "lookup", "a", "k")
            found["reply"]["units"] = 1
            seen = self.after_a_loss(call(4, "redeem", "a", "k", 1), call(sent, "redeem", site, "k", 2), found)
            self.assertEqual("lookup_too_low" in seen, is_breach)

    def test_a_purchase_in_a_cut_hides_no_other(self):
        self.assertEqual(self.after_a_loss() & {"fence_forgets_a_cut_off_purchase", "fence_forgets_a_purchase", "lost"},
                         {"fence_forgets_a_cut_off_purchase"})
        self.assertLessEqual({"fence_forgets_a_purchase", "lost"}, self.after_a_loss(last_sale=dict(got=9.81)))

    def test_a_lookup_that_cannot_know_hides_no_survivors_yes(self):
        for inherited in (), ("x",):
            for request_id, found in ("big", set()), ("r", set()), ("job", {"unsettled"}):
                lookup = call(30.5, "lookup", "a", request_id, code="unavailable", phase="resolve")
                self.assertEqual(self.after_a_loss(lookup, inherited=inherited) & {"unsettled"}, found)


class WhenAnAnswerIsDue(unittest.TestCase):
    RESTARTING = [fault | dict(sure_end=12) for fault in down("c", 0, 1, start=10, end=20)]

    def slow(self, *others, code="yes", waited=0.4, faults=RESTARTING):
        return broken_by(lasting(waited, call(15, "redeem", "a", "job", 9, code)), *others, faults=faults)

    def test_a_site_that_is_seen_to_serve_is_not_down(self):
        self.assertEqual(self.slow(call(15.1, "redeem", "c", "proof", 1)), set())

    def test_nothing_less_lifts_the_200_ms(self):
        proof = call(15.1, "redeem", "c", "proof", 1)
        for name, found in dict(
                no_proof=self.slow(), too_early=self.slow(proof | dict(sent=14.9)), too_late=self.slow(proof | dict(got=15.3)),
                another_site=self.slow(call(15.1, "redeem", "b", "proof", 1)), a_cut=self.slow(proof, faults=self.RESTARTING + CUT),
                a_replay=self.slow(call(2, "redeem", "c", "proof", 1), call(15.1, "redeem", "c", "proof", 1, replayed=True)),
                cut_off=self.slow(proof, code="cut_off"), undecided=self.slow(proof, code="unavailable"),
                over_500_ms=self.slow(proof, waited=0.51)).items():
            self.assertEqual(found, {"late_partitioned_slow"}, name)

    def test_a_caller_who_hangs_up_excuses_only_what_was_not_due(self):
        for waited, faults, found in (0.49, [], set()), (0.49, CUT, {"late_partitioned_slow"}), (0.51, [], {"late_connected_slow"}):
            gave_up = lasting(waited, call(15, "redeem", "a", "job", 9, "timeout")) | dict(patience_s=waited)
            self.assertEqual(broken_by(gave_up, faults=faults), found)

    def test_a_lookup_is_excused_only_until_its_id_is_decided(self):
        undecided, lookup = call(10.5, "redeem", "a", "job", 3, "unavailable"), call(25, "lookup", "b", "job", code="unavailable")
        self.assertEqual(strictly(undecided, lookup, faults=CUT), set())
        self.assertEqual(strictly(undecided, call(13, "redeem", "a", "job", 3), lookup, faults=CUT), {"late_read"})

    def test_a_caller_who_waits_is_owed_a_decision_unless_a_fault_is_near(self):
        waited = lasting(0.9, call(15, "redeem", "a", "job", 3, "unavailable")) | dict(wait=1)
        self.assertEqual(strictly(waited), {"late_wait_undecided"})
        self.assertEqual(strictly(waited, faults=CUT), set())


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

    def test_a_200_with_another_calls_body_is_no_yes(self):
        self.assertEqual(Wire._understand("buy", 200, b'{"units": 4, "replayed": false}')["code"], "yes")
        reply = Wire._understand("buy", 200, b'{"site": "a", "held": 0}')
        self.assertIn("malformed", broken_by(call(2, "buy", "a", "q", 4) | reply))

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
        self.assertEqual(wrong(calls, faults), {"unsettled", "wrong_partial_read"})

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
            faults[-3].update(counting_until=dict(a=15.5, b=19), counted=19.1)
            calls["slow"] = call(17, "redeem", site, "big", 500, "cut_off") | dict(got=17.3)
            self.assertEqual(broken(calls, faults), late)

    def test_a_duplicate_that_the_steward_had_heard_of_is_never_paid_twice_unlisted(self):
        for again_at in 9.6, 12, 17:
            calls, faults = bereft()
            calls["own"].update(sent=9.5, got=9.51)
            calls["own_again"].update(sent=again_at, got=again_at + 0.01)
            calls["retry"] = call(18, "redeem", "a", "job", 2, replayed=True)
            faults[-3]["written_off"] = {"x": 20}
            calls["view"]["reply"].update(redeemed=27, remaining=91, held={"a": 50, "b": 41})
            self.assertIn("charged_twice", broken(calls, faults))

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

    def test_what_the_lost_site_spent_of_its_last_sale_may_not_be_spent_again(self):
        """The sale itself timed out, so no caller was told yes twice."""
        calls, faults = bereft()
        calls["last_sale"].update(answer("timeout"))
        calls["drain"]["units"] = calls["drain"]["reply"]["units"] = 122
        self.assertIn("overspent", broken(calls, faults))

    def test_a_purchase_that_the_heir_must_know_may_not_be_blocked(self):
        calls, faults = bereft()
        faults[-1]["blocked"].append(["x", "p"])
        calls["replayed"].update(sent=26.3, got=26.31, **answer("expired"))
        self.assertIn("lost", broken(calls, faults))


class FinalRefusals(unittest.TestCase):
    """An attempt for 9 units is left undecided, another call is refused, and a lookup at the end finds a charge."""

    def is_breach(self, request_id, refusal, first=("c", "unavailable"), payer="a", more=()):
        found = call(30, "lookup", "b", request_id)
        found["reply"].update(units=9, site=payer)
        attempt = call(10.1, "redeem", first[0], request_id, 9, first[1])
        return "charged_twice" in broken_by(attempt, refusal, *more, found, faults=CUT)

    def test_each_kind_of_refusal_is_final(self):
        self.assertTrue(self.is_breach(MINTED, call(11, "redeem", "a", MINTED, 9, "cut_off")))
        self.assertTrue(self.is_breach(MINTED, call(11, "redeem", "b", MINTED, 9, "insufficient")))
        self.assertTrue(self.is_breach(MINTED, call(11, "lookup", "a", MINTED, code="not_found")))
        self.assertTrue(self.is_breach("job", call(11, "redeem", "c", "job", 9, "cut_off"), payer="c"))
        self.assertTrue(self.is_breach("job", call(21, "lookup", "a", "job", code="not_found"), payer="c"))

    def test_it_does_not_cover_other_units_another_site_a_timeout_or_an_attempt_still_under_way(self):
        self.assertFalse(self.is_breach(MINTED, call(11, "redeem", "a", MINTED, 10, "cut_off")))
        self.assertFalse(self.is_breach("job", call(11, "redeem", "a", "job", 9, "cut_off"), payer="c"))
        self.assertFalse(self.is_breach(MINTED, call(11, "redeem", "a", MINTED, 9, "cut_off"), first=("c", "timeout")))
        self.assertFalse(self.is_breach(MINTED, call(10.105, "redeem", "a", MINTED, 9, "cut_off")))

    def test_a_later_attempt_may_be_charged_but_may_not_find_a_charge(self):
        refusal = call(11, "redeem", "a", MINTED, 9, "cut_off")
        for replayed in False, True:
            retry = call(22, "redeem", "a", MINTED, 9, replayed=replayed)
            self.assertEqual(self.is_breach(MINTED, refusal, more=[retry]), replayed)

    def test_a_yes_elsewhere_does_not_explain_a_charge_at_the_site_that_refused(self):
        refusal, elsewhere = call(11, "redeem", "c", "job", 9, "cut_off"), call(12, "redeem", "a", "job", 9)
        self.assertTrue(self.is_breach("job", refusal, payer="c", more=[elsewhere]))
        self.assertFalse(self.is_breach("job", refusal, payer="a", more=[elsewhere]))


class Heals(unittest.TestCase):
    def cut_off_at(self, sent, faults):
        return broken_by(call(sent, "redeem", "a", "job", 9, "cut_off"), faults=faults, cluster=FAR_APART)

    def test_a_heal_counts_after_the_longest_round_trip_and_200_ms(self):
        self.assertEqual(self.cut_off_at(20.49, CUT), set())
        self.assertEqual(self.cut_off_at(20.51, CUT), {"cut_off_while_connected"})

    def test_a_majority_that_returns_counts_after_a_second(self):
        outage = down("c", 0, 1, start=10, end=20)
        self.assertEqual(self.cut_off_at(20.99, outage), set())
        self.assertEqual(self.cut_off_at(21.01, outage), {"cut_off_while_connected"})

    def test_a_charged_id_is_not_insufficient_however_recent_the_heal(self):
        calls = (call(2, "redeem", "a", "job", 6), call(3, "redeem", "a", "rest", 4),
                 call(20.1, "redeem", "b", "job", 6, "insufficient") | dict(got=20.2))
        self.assertIn("wrong_refusal", broken_by(*calls, faults=CUT))

    def test_a_healed_link_excuses_unavailable_for_a_second_if_it_comes_in_500_ms(self):
        for sent, waited, found in ((20.9, 0.49, set()), (20.2, 0.51, {"late_connected_slow"}),
                                    (21.1, 0.1, {"late_connected_undecided"})):
            self.assertEqual(broken_by(lasting(waited, call(sent, "redeem", "a", "job", 9, "unavailable")), faults=CUT), found)


class UnavailableWhilePartitioned(unittest.TestCase):
    def undecided(self, *attempts, op="redeem", site="a", request_id="job", cluster=CLUSTER, faults=CUT):
        calls = (lasting(waited, call(sent, op, site, request_id, 9, "unavailable")) for sent, waited in attempts)
        return broken_by(*calls, faults=faults, cluster=cluster)

    def test_it_is_an_answer_in_a_cuts_first_second(self):
        self.assertEqual(self.undecided((10.9, 0.01), site="c"), set())
        self.assertEqual(self.undecided((11.1, 0.16), site="c"), {"late_partitioned_undecided"})

    def test_it_is_an_answer_if_the_deciding_site_is_out_of_reach(self):
        self.assertEqual(self.undecided((12, 0.01), site="c", request_id=MINTED), set())
        self.assertEqual(self.undecided((12, 0.01), site="b", request_id=MINTED), {"late_partitioned_gave_up_early"})
        self.assertEqual(self.undecided((12, 0.01), op="buy"), set())
        self.assertEqual(self.undecided((12, 0.1), op="buy", cluster=CLUSTER | {"stewards": ["b"]}),
                         {"late_partitioned_gave_up_early"})

    def test_a_move_changes_the_deciding_site_only_from_then_on(self):
        def found(start, old, new):
            move = dict(do="mark", why="move", site=old, to=new, done=True, start=start, end=start + 1)
            return self.undecided((12, 0.1), op="buy", cluster=CLUSTER | {"stewards": [old]}, faults=[*CUT, move])

        self.assertEqual(found(1, "b", "c"), set())
        self.assertEqual(found(50, "b", "c"), {"late_partitioned_gave_up_early"})
        self.assertEqual(found(1, "c", "b"), {"late_partitioned_gave_up_early"})

    def test_it_is_an_answer_to_a_new_purchase_at_a_site_that_reaches_too_few_others(self):
        self.assertEqual(self.undecided((12, 0.01), op="buy", site="c"), set())
        self.assertEqual(self.undecided((12, 0.21), op="buy", site="c"), {"late_partitioned_slow"})
        repeat = call(5, "buy", "c", "q", 9), call(12, "buy", "c", "q", 9, "unavailable")
        self.assertEqual(broken_by(*repeat, faults=CUT), {"late_partitioned_undecided"})
        four = CLUSTER | {"sites": dict.fromkeys("abcd", CLUSTER["sites"]["a"])}
        for side, found in ("cd", set()), ("bcd", {"late_partitioned_gave_up_early"}):
            cut = [CUT[0] | dict(a=list(side), b=sorted(set("abcd") - set(side)))]
            self.assertEqual(self.undecided((12, 0.01), op="buy", site="c", cluster=four, faults=cut), found)

    def test_a_reachable_site_gets_150_ms_to_reply(self):
        self.assertEqual(self.undecided((12, 0.14)), {"late_partitioned_gave_up_early"})
        self.assertEqual(self.undecided((12, 0.16), (12.2, 0.01)), set())
        self.assertEqual(self.undecided((12, 0.21)), {"late_partitioned_slow"})

    def test_a_retry_500_ms_later_must_get_the_verdict(self):
        self.assertEqual(self.undecided((12, 0.16), (12.49, 0.16)), set())
        self.assertEqual(self.undecided((12, 0.16), (12.3, 0.16), (12.51, 0.16)), {"late_partitioned_undecided"})

    def test_the_200_ms_run_from_the_last_packet_that_could_have_crossed(self):
        one_way = [CUT[0] | dict(one_way=True)]
        self.assertEqual(self.undecided((10.01, 0.33), cluster=FAR_APART), set())
        self.assertEqual(self.undecided((10.01, 0.35), cluster=FAR_APART), {"late_partitioned_slow"})
        self.assertEqual(self.undecided((10.01, 0.48), cluster=FAR_APART, faults=one_way), set())

    def test_a_leader_that_fails_out_of_reach_excuses_nothing(self):
        for site, found in ("b", set()), ("c", {"late_partitioned_slow"}):
            failure = down(site, 1, start=13, end=15)[0] | dict(leader=True)
            self.assertEqual(self.undecided((13.1, 0.3), faults=[*CUT, failure]), found)


class PartialBalances(unittest.TestCase):
    def stating(self, **figures):
        """Read at a, with c cut off. Site b says that it holds 4, before and after."""
        return broken_by(call(12, "local", "b", held=4), call(13, "read", "a", **{"complete": False, **figures}),
                         call(14, "local", "b", held=4), faults=CUT)

    def test_any_figure_may_be_left_out(self):
        self.assertEqual(self.stating(), set())
        self.assertEqual(self.stating(purchased=10, held={"a": 3, "b": 4}), set())

    def test_none_may_be_false(self):
        for figures in (dict(purchased=3), dict(purchased=11), dict(redeemed=1), dict(remaining=7),
                        dict(held={"b": 0}), dict(held={"c": 0})):
            self.assertEqual(self.stating(**figures), {"wrong_partial_read"}, figures)

    def relayed(self, sent, *faults, held={"c": 4}):
        """Read at a, which hears c only through b. Site c says that it holds 4, before and after."""
        one_way = dict(do="cut", a=["c"], b=["a"], one_way=True, **span(10, 20))
        return broken_by(call(9, "local", "c", held=4), call(sent, "read", "a", complete=False, held=held),
                         call(21, "local", "c", held=4), faults=[one_way, *faults])

    def test_a_leader_may_relay_for_a_second_after_losing_its_majority(self):
        followers = down("b", 1, 2, start=12, end=20)
        self.assertEqual(self.relayed(12.99, *followers), set())
        self.assertEqual(self.relayed(13.01, *followers), {"wrong_partial_read"})

    def test_that_second_excuses_nothing_else(self):
        followers = down("b", 1, 2, start=12, end=20)
        for name, faults, held in (
                ("a false figure", [], {"c": 5}),
                ("the relay's own figure", [], {"b": 4}),
                ("the relay's leader is down", [down("b", 0, start=12, end=20)[0] | dict(leader=True)], {"c": 4}),
                ("the first leg is cut", [dict(do="cut", a=["c"], b=["b"], one_way=True, **span(10, 20))], {"c": 4}),
                ("the last leg is cut", [dict(do="cut", a=["b"], b=["a"], one_way=True, **span(10, 20))], {"c": 4}),
                ("no way there", [dict(do="cut", a=["a"], b=["b", "c"], one_way=True, **span(10, 20))], {"c": 4}),
                ("the far site has no majority", down("c", 1, 2, start=12, end=20), {"c": 4})):
            self.assertEqual(self.relayed(12.1, *followers, *faults, held=held), {"wrong_partial_read"}, name)

    def test_a_complete_balance_leaves_nothing_out(self):
        self.assertEqual(broken_by(call(3, "read", "a", complete=True, purchased=10, held={})), {"malformed"})


class QuotedKeys(unittest.TestCase):
    def test_the_header_is_quoted_and_the_record_is_not(self):
        request = Wire({"sites": {}}, None)._request(call(2, "redeem", "a", "job", 3) | dict(quoted=True))
        self.assertIn('Idempotency-Key: "job"\r\n', request)

    def test_a_quoted_key_is_the_same_id(self):
        for replayed, found in (True, set()), (False, {"lost", "charged_twice"}):
            retry = call(3, "redeem", "a", "job", 3, replayed=replayed) | dict(quoted=True)
            self.assertEqual(broken_by(call(2, "redeem", "a", "job", 3), retry), found)


class BehindABacklog(unittest.TestCase):
    def read(self, sent=22, **view):
        calls, faults = honest()
        calls["read"].update(sent=sent, got=sent + 0.01)
        calls["read"]["reply"].update(dict(redeemed=7, remaining=3, held={"a": 3}, complete=False, unchecked=2) | view)
        return broken(calls, faults)

    def test_a_balance_may_have_unchecked_units_for_ten_seconds_after_a_heal(self):
        self.assertEqual(self.read(), set())
        self.assertEqual(self.read(sent=30.1), {"incomplete_while_connected"})

    def test_unchecked_units_must_cover_the_duplicates(self):
        self.assertEqual(self.read(unchecked=1), {"wrong_read"})

    def test_a_complete_balance_has_no_unchecked_units(self):
        self.assertEqual(self.read(complete=True), {"malformed"})

    def test_the_audit_accepts_no_unchecked_units(self):
        calls, faults = honest()
        calls["view"]["reply"].update(complete=False, unchecked=2)
        self.assertIn("unsettled", broken(calls, faults))


class OvertakenAttempts(unittest.TestCase):
    MISS = lasting(0.2, call(2, "lookup", "b", "job", code="not_found"))

    def test_an_attempt_that_a_404_overtook_may_be_unavailable(self):
        self.assertEqual(broken_by(self.MISS, call(2.1, "redeem", "a", "job", 3, "unavailable")), set())

    def test_an_overtaken_attempt_must_be_answered_in_time(self):
        self.assertEqual(broken_by(self.MISS, lasting(0.6, call(2.1, "redeem", "a", "job", 3, "unavailable"))), {"late_connected_slow"})

    def test_an_attempt_sent_after_the_404_must_be_decided(self):
        self.assertEqual(broken_by(self.MISS, call(2.21, "redeem", "a", "job", 3, "unavailable")), {"late_connected_undecided"})


class Readiness(unittest.TestCase):
    def probe(self, sent, status, faults):
        return broken_by(call(sent, "ready", "c") | dict(account=None, code="probed", status=status), faults=faults)

    def test_a_site_without_a_leader_stops_being_ready(self):
        outage = down("c", 1, 2, start=10, end=20)
        self.assertEqual(self.probe(15, 200, outage) | self.probe(15, 503, outage), set())
        self.assertEqual(self.probe(16.1, 200, outage), {"ready_without_a_leader"})

    def test_a_cut_off_site_stays_ready(self):
        self.assertEqual(self.probe(18, 200, CUT), set())
        self.assertEqual(self.probe(18, 503, CUT), {"not_ready"})
