"""Calls that share requests, at a stand-in for a node that gives stamps."""

import json
import socket
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from escrow_client import Client, Problem, Yes


def problem(code: str) -> dict[str, object]:
    return {"type": f"urn:escrow:problem:{code}", "code": code, "detail": ""}


def yes(units: int) -> dict[str, object]:
    return {"units": units, "replayed": False, "site": "iad"}


class StandIn(ThreadingHTTPServer):
    """It leaves the first attempts at some jobs undecided, if they come in a batch."""

    request_queue_size = 256

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.refusal_of_batches: tuple[int, object] | None = None
        self.refusal_of_singles: str | None = None
        self.delay_s = 0.0
        self.undecided = {"job-3"}
        self.batches_together = threading.Barrier(1)
        self.requests: list[str] = []
        self.urls = [f"http://127.0.0.1:{self.server_port}"]


class Handler(BaseHTTPRequestHandler):
    server: StandIn

    def do_GET(self) -> None:
        self.respond(200, {})

    def do_POST(self) -> None:
        sent = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        time.sleep(self.server.delay_s)
        if self.path != "/v1/batch":
            self.server.requests.append("retry" if self.headers["Escrow-Retry"] else "single")
            refusal = self.server.refusal_of_singles
            return self.respond(403, problem(refusal)) if refusal else self.respond(200, yes(sent["units"]))
        self.server.requests.append(f"batch of {len(sent['calls'])}")
        if self.server.refusal_of_batches:
            return self.respond(*self.server.refusal_of_batches)
        self.server.batches_together.wait(10)
        undecided = self.server.undecided - {call["id"] for call in sent["calls"] if "retry" in call}
        results = [problem("unavailable") if call["id"] in undecided else yes(call["units"]) for call in sent["calls"]]
        self.respond(200, {"results": results})

    def respond(self, status: int, members: object) -> None:
        self.send_response_only(status)
        self.send_header("Escrow-Stamp", "stamp")
        self.end_headers()
        self.wfile.write(json.dumps(members).encode())


class Merging(unittest.TestCase):
    def setUp(self) -> None:
        self.node = self.stand_in()
        self.escrow = Client({"iad": self.node.urls}, timeout_s=60)

    def stand_in(self) -> StandIn:
        node = StandIn()
        threading.Thread(target=node.serve_forever, args=(0.01,)).start()
        self.addCleanup(node.server_close)
        self.addCleanup(node.shutdown)
        return node

    def batch(self, jobs: int) -> list[object]:
        calls = [{"op": "redeem", "account": "acme", "id": f"job-{job}", "units": job} for job in range(jobs)]
        return [outcome(result) for result in self.escrow.batch(calls)]

    def test_a_batch_is_split_and_only_its_undecided_call_is_retried(self) -> None:
        self.assertEqual(self.batch(1_500), list(range(1_500)))
        self.assertCountEqual(self.node.requests, ["batch of 1000", "batch of 500", "retry"])

    def test_the_batches_are_sent_together(self) -> None:
        self.node.undecided, self.node.batches_together = set(), threading.Barrier(4)
        self.assertEqual(self.batch(4_000), list(range(4_000)))
        self.assertEqual(self.node.requests, ["batch of 1000"] * 4)

    def test_undecided_calls_are_retried_in_batches_as_the_budget_allows(self) -> None:
        self.node.undecided = {f"job-{job}" for job in range(1_000)}
        self.assertEqual(self.batch(1_000), list(range(1_000)))
        self.assertEqual(self.node.requests, [f"batch of {calls}" for calls in (1000, 100, 125, 156, 195, 244, 180)])

    def test_a_batch_keeps_to_the_node_that_decides_its_calls(self) -> None:
        other = self.stand_in()
        self.node.undecided = other.undecided = {f"job-{job}" for job in range(1_000)}
        self.escrow = Client({"iad": self.node.urls + other.urls}, timeout_s=60)
        self.assertEqual(self.batch(1_000), list(range(1_000)))
        self.assertCountEqual([len(self.node.requests), len(other.requests)], [1, 6])

    def test_all_of_a_batch_fails_over_when_the_home_sites_turn_ends(self) -> None:
        self.node.undecided = set()
        with socket.socket() as dead:
            dead.bind(("127.0.0.1", 0))
            sites = {"iad": [f"http://127.0.0.1:{dead.getsockname()[1]}"], "fra": self.node.urls}
            self.escrow = Client(sites, timeout_s=30, failover_after_s=3)
            self.assertEqual(self.batch(5_000), list(range(5_000)))

    def test_a_refusal_of_the_whole_batch_is_no_calls_verdict(self) -> None:
        no_such_path = problem("invalid") | {"type": "urn:escrow:problem:no_such_path"}
        for refusal in (404, no_such_path), (400, problem("invalid")), (413, problem("too_large")), (413, "a proxy"):
            with self.subTest(str(refusal)):
                self.node.refusal_of_batches, self.node.requests = refusal, []
                self.escrow = Client({"iad": self.node.urls}, timeout_s=60)
                self.assertEqual(self.batch(20), list(range(20)))
                self.assertEqual(self.node.requests, ["batch of 20"] + ["single"] * 20)

    def test_a_batch_may_come_from_a_generator(self) -> None:
        results = self.escrow.batch({"op": "redeem", "account": "acme", "id": f"a{n}", "units": n} for n in range(3))
        self.assertEqual([outcome(result) for result in results], [0, 1, 2])

    def test_an_argument_that_json_cannot_hold_raises_before_any_call_is_sent(self) -> None:
        calls = [{"op": "redeem", "account": "acme", "id": f"a{n}", "units": n} for n in [*range(2_000), Decimal(1)]]
        self.assertRaises(TypeError, self.escrow.batch, calls)
        self.assertEqual(self.node.requests, [])

    def test_a_refused_token_does_not_hide_that_a_call_may_have_counted(self) -> None:
        self.node.refusal_of_singles = "forbidden"
        self.assertEqual(self.batch(5), [0, 1, 2, "unavailable", 4])

    def test_the_calls_of_many_threads_share_requests(self) -> None:
        self.node.delay_s = 0.2
        self.assertTrue(self.escrow.redeem("acme", "first", 1))
        with ThreadPoolExecutor(100) as pool:
            results = pool.map(lambda job: self.escrow.redeem("acme", f"other-{job}", job), range(300))
            self.assertEqual([outcome(result) for result in results], list(range(300)))
        self.assertLess(len(self.node.requests), 200)


def outcome(result: object) -> object:
    return result.code if isinstance(result, Problem) else result.units if isinstance(result, Yes) else result
