"""The calls, against real nodes."""

import unittest
from concurrent.futures import ThreadPoolExecutor

import demo
from escrow_client import (
    AccountPage,
    Balance,
    Cancellation,
    EventPage,
    Freeze,
    Hold,
    LocalBalance,
    Problem,
    Refund,
    Yes,
)


class AgainstDemo(unittest.TestCase):
    def setUp(self) -> None:
        self.escrow = demo.client("fra")
        self.addCleanup(self.escrow.close)
        self.account = demo.account_with(900)

    def check(self, result: object, kind: type, **members: object) -> None:
        self.assertIsInstance(result, kind)
        self.assertEqual({name: getattr(result, name) for name in members}, members)

    def test_a_minted_id_is_decided_by_its_site_and_charged_once(self) -> None:
        job = self.escrow.new_id()
        with demo.client("iad") as elsewhere:
            self.check(elsewhere.redeem(self.account, job, 3), Yes, site="fra")
        self.assertEqual(self.escrow.redeem(self.account, job, 3), Yes(3, True, "fra"))
        self.check(self.escrow.redeem(self.account, job, 4), Problem, code="id_reused")
        demo.wait_for_available(self.account, 897)

    def test_each_call_of_a_batch_is_decided_by_itself(self) -> None:
        def call(op: str, id: str, **members: object) -> dict[str, object]:
            return {"op": op, "account": self.account, "id": id} | members

        redemptions = [call("redeem", f"job-{job}", units=901 if job == 7 else 1) for job in range(200)]
        holds = [call("hold", f"hold-{job}", units=2) for job in range(100)]
        results = self.escrow.batch([call("redeem", "no spaces", units=1), *redemptions, *holds])
        problems = {place: result.code for place, result in enumerate(results) if isinstance(result, Problem)}
        self.assertEqual(problems, {0: "invalid", 8: "insufficient"})

        captures = [call("capture", f"hold-{job}", site="fra", units=1) for job in range(50)]
        ends = self.escrow.batch(captures + [call("release", f"hold-{job}", site="fra") for job in range(50, 100)])
        self.assertEqual([isinstance(end, Hold) and end.state for end in ends], ["captured"] * 50 + ["released"] * 50)
        demo.wait_for_available(self.account, 900 - 199 - 50)

    def test_a_batch_takes_refunds_and_balances(self) -> None:
        jobs = [{"account": self.account, "id": f"job-{job}"} for job in range(20)]
        self.assertTrue(all(self.escrow.batch([{"op": "redeem", "units": 5} | job for job in jobs[:19]])))
        refunds = self.escrow.batch([{"op": "refund", "total_units": 2} | job for job in jobs])
        self.assertEqual([isinstance(refund, Refund) and refund.units for refund in refunds[:19]], [2] * 19)
        self.check(refunds[19], Problem, code="not_found")
        demo.wait_for_available(self.account, 900 - 19 * 3)

        accounts = [self.account, demo.account_with(7)]
        balances = self.escrow.batch([{"op": "balance", "account": account} for account in accounts])
        self.assertEqual([isinstance(each, Balance) and each.remaining for each in balances], [900 - 19 * 3, 7])

    def test_a_refusal_is_false_and_decided(self) -> None:
        refusal = self.escrow.redeem(self.account, "large", 901)
        self.check(refusal, Problem, code="insufficient", undecided=False)
        self.assertFalse(refusal)
        self.check(self.escrow.lookup(self.account, "large"), Problem, code="not_found")

    def test_a_hold_with_any_punctuation_in_its_id_is_extended_captured_and_looked_up(self) -> None:
        for job in ('"a/b?c#d%2F\\"', "."):
            self.check(self.escrow.hold(self.account, job, 50), Hold, site="fra", state="open")
            self.check(self.escrow.local_balance(self.account), LocalBalance, reserved=50)
            self.check(self.escrow.extend(self.account, "fra", job, 7200), Hold, state="open")
            self.check(self.escrow.capture(self.account, "fra", job, 30), Hold, captured=30)
            self.check(self.escrow.release(self.account, "fra", job), Problem, code="closed", state="captured")
            self.check(self.escrow.get_hold(self.account, "fra", job), Hold, state="captured")
            self.check(self.escrow.lookup(self.account, job), Yes, units=30)

    def test_a_cancel_rules_out_a_new_id_and_reverses_no_yes(self) -> None:
        self.check(self.escrow.cancel(self.account, "a/b"), Cancellation, cancelled=True)
        self.check(self.escrow.redeem(self.account, "a/b", 5), Problem, code="cancelled")
        self.check(self.escrow.redeem(self.account, "job", 5), Yes)
        self.check(self.escrow.cancel(self.account, "job"), Cancellation, cancelled=False, units=5)
        with demo.client("iad", "fra") as both:
            self.check(both.cancel(self.account, "job"), Cancellation, cancelled=False, site="fra")
            self.assertTrue(both.cancel(self.account, "next"))
        self.check(self.escrow.redeem(self.account, "next", 5), Problem, code="cancelled")

    def test_a_frozen_account_is_refunded_and_withdrawn_from(self) -> None:
        self.check(self.escrow.purchase(self.account, "top-up", 7), Yes)
        self.check(self.escrow.redeem(self.account, "a/b", 5), Yes)
        self.check(self.escrow.freeze(self.account), Freeze, complete=True)
        self.check(self.escrow.redeem(self.account, "next", 1), Problem, code="frozen")
        self.check(self.escrow.refund(self.account, "a/b", 2), Refund, units=2)
        self.check(self.escrow.withdraw(self.account, "a/b", 3), Yes)
        self.check(self.escrow.lookup_withdrawal(self.account, "a/b"), Yes, units=3)
        self.check(self.escrow.lookup_purchase(self.account, "top-up"), Yes, units=7)
        self.check(self.escrow.balance(self.account), Balance, refunded=2, withdrawn=3)
        self.check(self.escrow.unfreeze(self.account), Freeze, complete=True)
        self.check(self.escrow.local_balance(self.account), LocalBalance, frozen=False)

    def test_a_redemption_is_in_its_sites_feed_and_its_account_is_listed(self) -> None:
        self.check(self.escrow.redeem(self.account, "job", 3), Yes, site="fra")
        page, listed = self.escrow.events("fra", account=self.account), self.escrow.accounts("fra")
        assert isinstance(page, EventPage) and isinstance(listed, AccountPage), (page, listed)
        self.assertEqual([(e.id, e.units) for e in page.events if e.type == "redemption"], [("job", 3)])
        self.check(self.escrow.events("fra", page.next, account=self.account), EventPage, events=[])
        self.assertIn(self.account, listed.accounts)
        self.check(self.escrow.events("iad"), Problem, code="invalid")

    def test_an_event_tells_a_capture_from_a_plain_redemption(self) -> None:
        self.assertTrue(self.escrow.redeem(self.account, "plain", 3) and self.escrow.hold(self.account, "held", 9))
        self.assertTrue(self.escrow.capture(self.account, "fra", "held", 3))
        page = self.escrow.events("fra", account=self.account)
        assert isinstance(page, EventPage), page
        captures = {event.id: event.capture for event in page.events if event.type == "redemption"}
        self.assertEqual(captures, {"plain": False, "held": True})

    def test_bad_input_is_invalid(self) -> None:
        for account, job, units in [("a/b", "j", 1), ("", "j", 1), ("a", "j\r\nX: y", 1), ("a", "é", 1), ("a", "j", 0)]:
            self.check(self.escrow.redeem(account, job, units), Problem, code="invalid")

    def test_threads_that_share_a_client_each_get_their_own_answers(self) -> None:
        with ThreadPoolExecutor(8) as pool:
            answers = pool.map(lambda units: self.escrow.redeem(self.account, f"job-{units}", units), range(1, 21))
        for units, answer in enumerate(answers, start=1):
            self.check(answer, Yes, units=units)

    def test_a_refused_token_is_renewed_if_there_is_another(self) -> None:
        with demo.client("fra", token=iter(["lapsed", demo.FILE["token"] + "\n"]).__next__) as renewing:
            self.check(renewing.redeem(self.account, "job", 1), Yes, units=1)
        with demo.client("fra", token="lapsed") as fixed:
            self.check(fixed.redeem(self.account, "job", 1), Problem, code="unauthenticated")

    def test_when_the_home_site_is_frozen_an_own_id_fails_over_and_costs_once(self) -> None:
        demo.wait_until(lambda: getattr(self.escrow.local_balance(self.account), "held", 0) >= 5)
        demo.order(do="pause", site="sin", node="all")
        try:
            with demo.client("sin", "fra") as both:
                demo.wait_until(lambda: both.redeem(self.account, "job", 5))
            self.assertEqual(self.escrow.redeem(self.account, "job", 5), Yes(5, True, "fra"))
        finally:
            demo.order(do="mend")
        demo.wait_for_available(self.account, 895)
