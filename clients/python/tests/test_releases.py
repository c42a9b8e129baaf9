"""Merged calls, at the real node of each release that ESCROW_RELEASES names."""

import json
import os
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from escrow_client import Client, Problem

RELEASES = json.loads(os.environ.get("ESCROW_RELEASES", "{}"))


def outcome(result: object) -> str:
    return result.code if isinstance(result, Problem) else "yes"


@unittest.skipUnless(RELEASES, "OtherClientsIT starts those nodes")
class Releases(unittest.TestCase):
    def test_a_merged_call_gets_the_verdict_that_it_would_get_alone(self) -> None:
        lines = (Path(__file__).parents[2] / "merged-scenes.txt").read_text().splitlines()
        for scene, verdict, members in (line.split("|") for line in lines if not line.startswith("#")):
            for release in RELEASES:
                with self.subTest(scene, release=release), self.client(release) as escrow:
                    self.play(escrow, json.loads(members), verdict.strip())

    def client(self, release: str) -> Client:
        """A new one, which has yet to learn whether its node takes batches."""
        return Client({"iad": [RELEASES[release]["url"]]}, token=RELEASES[release]["token"], timeout_s=60)

    def play(self, escrow: Client, members: dict[str, Any], verdict: str) -> None:
        account = str(uuid.uuid4())
        self.assertTrue(escrow.purchase(account, "opening", 1_000))

        def calls(others: int) -> list[dict[str, Any]]:
            usual = {"op": "redeem", "account": account, "units": 1}
            return [usual | {"id": str(uuid.uuid4())} | odd for odd in [members] + [{}] * others]

        def make(call: dict[str, Any]) -> object:
            return getattr(escrow, call.pop("op"))(**call)

        self.assertEqual(outcome(make(calls(0)[0])), verdict)
        self.assertEqual([outcome(each) for each in escrow.batch(calls(20))], [verdict] + ["yes"] * 20)
        with ThreadPoolExecutor(21) as threads:
            self.assertEqual([outcome(each) for each in threads.map(make, calls(20)[::-1])], ["yes"] * 20 + [verdict])
