"""Retries and failover, against stand-ins for nodes that answer from a script."""

import json
import socket
import threading
import time
import unittest
import uuid
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any, cast
from unittest import mock

from escrow_client import ArchiveClient, Cancellation, Client, Problem, _credit
from escrow_client._site import RetryBudget


class ScriptedNode(HTTPServer):
    """Gives the answers in turn, and then repeats the last. Each is `proxy`, or as in scenes.txt."""

    def __init__(self, answers: list[str]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.answers = answers
        self.ids: list[str] = []
        self.paths: list[str] = []
        self.retry_marks: list[str | None] = []
        self.site = "iad"
        self.before_answer: Callable[[], object] = lambda: None
        self.urls = [f"http://127.0.0.1:{self.server_port}"]
        threading.Thread(target=self.serve_forever, args=(0.01,)).start()


class Handler(BaseHTTPRequestHandler):
    server: ScriptedNode

    def do_GET(self) -> None:
        self.send_response_only(200)  # As a node of release 1.0, it gives no stamp.
        self.end_headers()

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.ids.append(json.loads(self.headers.get("Idempotency-Key", '"job"')))
        self.server.paths.append(self.path)
        self.server.retry_marks.append(self.headers["Escrow-Retry"])
        self.server.before_answer()
        code = self.server.answers[:len(self.server.ids)][-1]
        if code == "lost":
            return
        bodies: dict[str, object] = {
            "yes": {"units": 1, "replayed": False, "site": "iad", "state": "open", "captured": 0, "novelty": 1},
            "ended": {"cancelled": True, "units": 0, "site": self.server.site},
            "paid": {"cancelled": False, "units": 1, "site": "iad"},
            "proxy": {"code": "gateway"},
            "busy": {"type": "urn:escrow:problem:overloaded", "code": "overloaded", "detail": "", "steward_busy": True},
        }
        problem = {"type": f"urn:escrow:problem:{code}", "code": code, "detail": ""}
        self.send_response_only(200 if code in ("yes", "ended", "paid") else 503)
        self.end_headers()
        self.wfile.write(json.dumps(bodies.get(code, problem)).encode())


def outcome(result: object) -> str:
    if isinstance(result, Cancellation):
        return "ended" if result else "paid"
    return result.code if isinstance(result, Problem) else "yes"


def play(escrow: Client, call: str) -> object:
    if call == "cancel":
        return escrow.cancel("acme", "job")
    if call == "release":
        return escrow.release("acme", "iad", "job")
    return escrow.hold("acme", "job", 1) if call == "hold" else escrow.redeem("acme", "job", 1)


class Retries(unittest.TestCase):
    def node(self, *answers: str) -> ScriptedNode:
        node = ScriptedNode(list(answers))
        self.addCleanup(node.server_close)
        self.addCleanup(node.shutdown)
        return node

    def test_the_scenes_that_every_library_must_get_right(self) -> None:
        lines = (Path(__file__).parents[2] / "scenes.txt").read_text().splitlines()
        for scene, *columns in (line.split("|") for line in lines if not line.startswith("#")):
            iad, fra = self.node(), self.node()
            sites = {"iad": iad.urls, "fra": fra.urls}
            escrow = Client(sites, token=lambda: uuid.uuid4().hex, timeout_s=4, failover_after_s=2)
            with self.subTest(scene), escrow:
                for home, away, told in zip(*(column.split("/") for column in columns), strict=True):
                    iad.answers, iad.ids, fra.answers, fra.ids = home.split(), [], away.split(), []
                    self.assertEqual(outcome(play(escrow, told.split()[0])), told.split()[-1])
                    self.assertEqual(fra.answers == ["-"], not fra.ids)
                self.assertNotIn("/v1/accounts/acme/holds/iad/job/release", fra.paths)

    def test_only_a_retry_says_that_it_is_one(self) -> None:
        node = self.node("unavailable", "lost", "yes")
        with Client({"iad": node.urls}) as escrow:
            self.assertTrue(escrow.redeem("acme", "job", 1) and escrow.redeem("acme", "next", 1))
        self.assertEqual(node.retry_marks, [None, "true", "true", None])

    def test_an_account_whose_steward_is_busy_needs_credit_until_it_has_a_yes(self) -> None:
        node = self.node("busy")
        two_credits = mock.patch.multiple(_credit, _MOST_SAVED=2, _PER_SECOND=0)
        with two_credits, Client({"iad": node.urls}, timeout_s=0.9) as escrow:
            self.assertEqual({outcome(escrow.redeem("acme", f"job-{n}", 5)) for n in range(5)}, {"overloaded"})
            self.assertEqual(node.ids, ["job-0", "job-1", "job-2"])
            call = {"op": "redeem", "account": "acme", "id": "in-a-batch", "units": 5}
            self.assertEqual([outcome(each) for each in escrow.batch([call])], ["overloaded"])
            node.answers = ["yes"]
            self.assertTrue(escrow.redeem("other", "elsewhere", 5) and escrow.redeem("acme", "smaller", 4))
            self.assertTrue(all(escrow.redeem("acme", f"next-{n}", 5) for n in range(5)))
        self.assertNotIn("in-a-batch", node.ids)

    def test_a_cancel_asks_twelve_sites_at_once(self) -> None:
        nodes, all_asked = [self.node("ended") for _ in range(12)], threading.Barrier(12, timeout=10)
        for node in nodes:
            node.before_answer = all_asked.wait
        with Client({f"site-{n}": node.urls for n, node in enumerate(nodes)}) as escrow:
            self.assertEqual(outcome(escrow.cancel("acme", "job")), "ended")

    def test_a_cancel_names_the_last_listed_site_though_it_replies_first(self) -> None:
        slow, quick = self.node("ended"), self.node("ended")
        slow.before_answer, quick.site = lambda: time.sleep(0.2), "fra"
        with Client({"iad": slow.urls, "fra": quick.urls}) as escrow:
            self.assertEqual(escrow.cancel("acme", "job"), Cancellation(cancelled=True, units=0, site="fra"))

    def test_retries_keep_the_id_and_a_proxys_error_is_no_refusal(self) -> None:
        node = self.node("unavailable", "proxy", "yes")
        self.assertEqual(outcome(Client({"iad": node.urls}).redeem("acme", "job", 1)), "yes")
        self.assertEqual(node.ids, ["job"] * 3)

    def test_a_bad_token_after_an_undecided_attempt_leaves_the_call_undecided(self) -> None:
        node = self.node("unavailable", "unauthenticated")
        self.assertEqual(outcome(Client({"iad": node.urls}).redeem("acme", "job", 1)), "unavailable")

    def test_a_replaced_token_is_taken_up_after_forbidden(self) -> None:
        escrow = Client({"iad": self.node("forbidden", "yes").urls}, token=iter(["old", "new"]).__next__)
        self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "yes")

    def test_one_node_that_refuses_a_good_token_is_avoided(self) -> None:
        odd = self.node("unauthenticated")
        escrow = Client({"iad": odd.urls + self.node("yes").urls})
        while not odd.ids:
            self.assertEqual(outcome(escrow.redeem("acme", "first", 1)), "yes")
        self.assertEqual(outcome(escrow.redeem("acme", "fresh", 1)), "yes")
        self.assertEqual(odd.ids, ["first"])

    def test_two_nodes_refusals_of_a_token_are_final(self) -> None:
        nodes = [self.node("unauthenticated") for _ in range(3)]
        escrow = Client({"iad": [node.urls[0] for node in nodes]})
        self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "unauthenticated")
        self.assertEqual(sorted(len(node.ids) for node in nodes), [0, 1, 1])

    def test_an_empty_token_does_not_replace_the_last(self) -> None:
        escrow = Client({"iad": self.node("forbidden", "unauthenticated").urls}, token=iter(["old", ""]).__next__)
        self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "forbidden")

    def test_undecided_answers_steer_no_call_to_a_node_that_gives_none(self) -> None:
        healthy, dead = self.node("yes"), self.node("proxy")
        escrow = Client({"iad": healthy.urls + dead.urls})
        while not dead.ids:
            escrow.redeem("acme", "first", 1)
        healthy.answers = ["unavailable"] * (len(healthy.ids) + 2) + ["yes"]
        dead.answers = ["proxy"] * (len(dead.ids) + 1) + ["yes", "proxy"]
        escrow.redeem("acme", "undecided", 1)  # The healthy node is the last to fail it.
        self.assertEqual(outcome(escrow.redeem("acme", "fresh", 1)), "yes")
        self.assertNotIn("fresh", dead.ids)

    def test_a_node_that_missed_one_attempt_goes_before_one_that_answers_none(self) -> None:
        healthy, dead = self.node("yes"), self.node("lost")
        escrow = Client({"iad": healthy.urls + dead.urls})
        while not dead.ids:
            escrow.redeem("acme", "first", 1)
        healthy.answers, healthy.ids = ["lost", "unavailable", "yes"], []
        escrow.redeem("acme", "undecided", 1)
        healthy.answers, healthy.ids = ["unauthenticated"], []
        escrow.redeem("acme", "refused", 1)  # The healthy node is the last to fail it.
        healthy.answers = ["yes"]
        self.assertEqual(outcome(escrow.redeem("acme", "fresh", 1)), "yes")
        self.assertNotIn("fresh", dead.ids)

    def name(self, addresses: list[str], port: int) -> list[str]:
        look_up = socket.getaddrinfo

        def find(host: str, *rest: Any, **options: Any) -> list[Any]:
            hosts = addresses if host == "iad.test" else [host]
            if not hosts:
                raise socket.gaierror("the name server is down")
            return [found for each in hosts for found in look_up(each, *rest, **options)]

        patch = mock.patch("socket.getaddrinfo", find)
        patch.start()
        self.addCleanup(patch.stop)
        return [f"http://iad.test:{port}"]

    def test_a_name_is_served_though_its_first_address_is_paused(self) -> None:
        port = self.node("yes").server_port
        with socket.create_server(("127.0.0.2", port)):
            escrow = Client({"iad": self.name(["127.0.0.2", "127.0.0.1"], port)})
            self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "yes")

    def test_a_name_is_followed_to_its_new_addresses(self) -> None:
        addresses = ["127.0.0.2", "127.0.0.3"]
        escrow = Client({"iad": self.name(addresses, self.node("yes").server_port)}, timeout_s=1)
        self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "unavailable")
        addresses[1] = "127.0.0.1"
        self.assertTrue(any(escrow.redeem("acme", "job", 1) for _ in range(30)))

    def test_a_node_is_dialled_while_the_name_server_is_down(self) -> None:
        for addresses in ["127.0.0.1"], ["::1", "127.0.0.1"]:
            node = self.node("yes", "lost", "yes")  # It closes every connection.
            with self.subTest(str(addresses)), Client({"iad": self.name(addresses, node.server_port)}) as escrow:
                self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "yes")
                addresses.clear()
                self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "yes")

    def test_a_name_is_served_once_its_server_is_back(self) -> None:
        addresses: list[str] = []
        escrow = Client({"iad": self.name(addresses, self.node("yes").server_port)}, timeout_s=2)
        self.assertIn("the name server is down", str(escrow.redeem("acme", "job", 1)))
        addresses.append("127.0.0.1")
        self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "yes")

    def test_a_silent_name_server_holds_no_call_past_its_time(self) -> None:
        woken, start = threading.Event(), time.monotonic()
        self.addCleanup(woken.set)

        def hang(*_words: object, **_options: object) -> None:
            woken.wait(20)
            raise socket.gaierror("no answer")

        with mock.patch("socket.getaddrinfo", hang):
            escrow = Client({"iad": ["http://iad.test"]}, timeout_s=0.5)
            self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "unavailable")
        self.assertLess(time.monotonic() - start, 15)

    def test_an_archiver_is_dialled_while_the_name_server_is_down(self) -> None:
        addresses = ["127.0.0.1"]
        with socket.create_server(("127.0.0.1", 0)) as silent:
            archive = ArchiveClient(self.name(addresses, silent.getsockname()[1])[0], timeout_s=1)
            archive.summary("acme")
            addresses.clear()
            self.assertNotIn("the name server is down", str(archive.summary("acme")))

    def test_a_tokens_source_that_hangs_holds_no_call_past_its_time(self) -> None:
        tokens, woken = ["good"], threading.Event()
        self.addCleanup(woken.set)

        def source() -> str:
            if tokens:
                return tokens.pop()
            woken.wait(20)
            return "late"

        escrow = Client({"iad": self.node("forbidden", "yes").urls}, token=source, timeout_s=2)
        self.assertEqual(outcome(escrow.redeem("other", "job", 1)), "forbidden")
        self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "yes")

    def test_a_good_token_stays_in_use_while_its_source_fails(self) -> None:
        escrow = Client({"iad": self.node("forbidden", "yes").urls}, token=["good"].pop)
        self.assertRaises(IndexError, escrow.redeem, "other", "job", 1)
        self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "yes")

    def test_another_sites_refusal_leaves_the_call_undecided(self) -> None:
        home, other = self.node("unavailable"), self.node("cut_off")
        escrow = Client({"iad": home.urls, "fra": other.urls}, failover_after_s=1)
        self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "unavailable")
        self.assertEqual(set(other.ids), {"job"})

    def test_the_home_sites_refusal_is_final(self) -> None:
        escrow = Client({"iad": self.node("cut_off").urls, "fra": self.node("yes").urls})
        self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "cut_off")

    def test_a_minted_id_goes_only_to_the_site_that_it_names(self) -> None:
        home, other = self.node("yes"), self.node("unavailable")
        job = Client({"us_east-1": other.urls}).new_id()
        escrow = Client({"iad": home.urls, "us_east-1": other.urls}, timeout_s=0.3, failover_after_s=0.1)
        self.assertEqual(outcome(escrow.redeem("acme", job, 1)), "unavailable")
        self.assertEqual(home.ids, [])

    def test_retries_that_are_decided_pay_for_more(self) -> None:
        node = self.node(*["unavailable", "yes"] * 150)
        with mock.patch.object(RetryBudget, "_PER_SECOND", 0), Client({"iad": node.urls}) as escrow:
            for job in range(150):
                self.assertEqual(outcome(escrow.redeem("acme", f"job-{job}", 1)), "yes")

    def test_purchases_that_stay_undecided_use_up_no_retries_of_redemptions(self) -> None:
        node = self.node("unavailable")
        two_retries = mock.patch.multiple(RetryBudget, _PER_SECOND=0, _MOST=2)
        with two_retries, Client({"iad": node.urls}, timeout_s=4) as escrow:
            self.assertEqual(outcome(escrow.purchase("acme", "order", 1)), "unavailable")
            node.answers, node.ids = ["unavailable", "yes"], []
            self.assertEqual(outcome(escrow.redeem("acme", "job", 1)), "yes")

    def test_when_every_call_fails_a_tenth_are_retried_beyond_the_first_hundred(self) -> None:
        budget = RetryBudget(now=0)
        retries = 0
        for _ in range(10_000):
            budget.note_call()
            retries += budget.take(now=0)
        self.assertAlmostEqual(retries, 1_100, delta=2)

    def test_a_divided_feed_starts_at_0_as_a_number_or_a_text_and_its_oldest_is_a_cursor(self) -> None:
        def read_at(_site: str, path: str, query: dict[str, object], wait_s: int = 1) -> object:
            if path == "/v1/status":
                return {"parts": 2}
            if query.get("after") == "3" and "part" in query:
                return Problem("expired", "", oldest=70)
            page = {"events": [], "next": query.get("after"), "more": False, "through": ""}
            return page if "part" in query else Problem("invalid", "name a part")

        escrow = Client({"iad": ["http://127.0.0.1:1"]})
        with mock.patch.object(escrow, "_read_at", read_at):
            for after in 0, "0":
                with self.subTest(after=after):
                    self.assertEqual(getattr(escrow.events("iad", cast(Any, after)), "next", None), "0.0")
            oldest = [getattr(escrow.events("iad", after), "oldest", None) for after in ("3.5", "3.3")]
            self.assertEqual(oldest, ["70.5", "70.70"])
            self.assertEqual(getattr(escrow.events("iad", cast(Any, float("17.40"))), "code", None), "invalid")

    @unittest.expectedFailure
    def test_a_cursor_that_has_been_through_a_number_and_back_repeats_no_event(self) -> None:
        """See journal/bug-cursor-kept-as-a-number.md."""

        def read_at(_site: str, path: str, query: dict[str, object], wait_s: int = 1) -> object:
            if path == "/v1/status":
                return {"parts": 2}
            page = {"events": [], "next": query.get("after"), "more": False, "through": ""}
            return page if "part" in query else Problem("invalid", "name a part")

        escrow = Client({"iad": ["http://127.0.0.1:1"]})
        with mock.patch.object(escrow, "_read_at", read_at):
            self.assertNotEqual(getattr(escrow.events("iad", str(float("17.40"))), "next", None), "17.4")
