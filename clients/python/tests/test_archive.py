"""The calls to the demo's archiver."""

import socket
import unittest
import uuid

import demo
from escrow_client import AccountBalance, ArchiveClient, BalancePage, Problem, Summary, Usage


class ArchiveTest(unittest.TestCase):
    def test_the_pages_show_an_accounts_events(self) -> None:
        account = f"auth0|{uuid.uuid4()}"
        with demo.client("iad") as escrow:
            self.assertTrue(escrow.purchase(account, "order", 100, "2999-01-01T00:00:00Z"))
            self.assertTrue(escrow.redeem(account, "job", 7))
        tokens = iter(["stale", str(demo.FILE["token"])])
        with ArchiveClient(demo.FILE["archive"], token=lambda: next(tokens), timeout_s=demo.PATIENCE_S) as archive:
            demo.wait_until(lambda: isinstance(found := archive.summary(account), Summary) and found.remaining == 93)
            summary, usage = archive.summary(account), archive.usage(account, by_site=True)
            assert isinstance(summary, Summary) and isinstance(usage, Usage)
            self.assertEqual([(lot.left, lot.expires_at[:4]) for lot in summary.purchases], [(93, "2999")])
            self.assertEqual(sum(row.redeemed for row in usage.usage if row.site == "iad"), 7)
            for below, is_listed in (94, True), (93, False):
                page = archive.balances(below=below, after=account[:-1])
                assert isinstance(page, BalancePage)
                self.assertEqual(AccountBalance(account, 93) in page.accounts, is_listed)
            refusal = archive.usage(account, since="2027-01-01T01:00:00Z")
            self.assertEqual(isinstance(refusal, Problem) and refusal.code, "invalid")

    def test_an_archiver_that_does_not_answer_is_unavailable(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as silent:
            with ArchiveClient(f"http://127.0.0.1:{silent.getsockname()[1]}", timeout_s=0.5) as archive:
                answer = archive.summary("acme")
        self.assertEqual(isinstance(answer, Problem) and answer.code, "unavailable")
