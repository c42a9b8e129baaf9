"""Runs each example as a program against the demo. It needs clients/python/tests on PYTHONPATH."""

import hmac
import http.client
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import demo
from escrow_client import EventPage


def command(example: str, *arguments: str) -> list[str]:
    return [sys.executable, str(Path(__file__).with_name(example)), "--demo", os.environ["ESCROW_DEMO"], *arguments]


class Examples(unittest.TestCase):
    def test_the_scheduler_charges_only_for_jobs_that_ran_and_each_only_once(self) -> None:
        account = demo.account_with(900)

        def schedule(*job: str) -> str:
            done = subprocess.run(command("scheduler.py", account, *job), capture_output=True, text=True)
            return done.stdout + done.stderr

        first = schedule("quick", "100", "true")
        self.assertRegex(first, "^charged [0-9]+ of the 100 units")
        self.assertIn("captured already", schedule("quick", "100", "true"))
        self.assertIn("charged 1 of the 1 units", schedule("endless", "1", "sleep", "600"))
        self.assertIn("costs nothing", schedule("failing", "100", "false"))
        self.assertIn("not started: insufficient", schedule("large", "5000", "true"))
        demo.wait_for_available(account, 900 - int(first.split()[1]) - 1)

    def test_the_hold_of_a_redelivered_job_outlasts_the_job(self) -> None:
        account = demo.account_with(900)
        with demo.client("iad") as escrow:
            escrow.hold(account, "job", 20, timeout_s=8)  # As a delivery that was killed long ago has left it.
            job = command("scheduler.py", "--site", "iad", account, "job", "20", "sleep", "10")
            subprocess.run(job, capture_output=True, check=True)
            self.assertEqual(getattr(escrow.get_hold(account, "iad", "job"), "state"), "captured")

    def test_the_scheduler_starts_no_job_at_a_site_that_a_later_delivery_would_not_ask(self) -> None:
        cluster = json.loads(Path(os.environ["ESCROW_DEMO"]).read_text())
        with socket.socket() as dead, tempfile.NamedTemporaryFile("w") as file:
            dead.bind(("127.0.0.1", 0))
            cluster["sites"]["iad"] = [f"http://127.0.0.1:{dead.getsockname()[1]}"]
            json.dump(cluster, file)
            file.flush()
            job = command("scheduler.py", "--demo", file.name, demo.account_with(900), "job", "5", "true")
            with subprocess.Popen(job, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as scheduler:
                assert scheduler.stdout
                first_line = scheduler.stdout.readline()
                scheduler.kill()
        self.assertIn("no decision yet", first_line)

    def test_a_scheduler_that_is_stopped_in_an_outage_charges_elsewhere_and_stays_to_capture(self) -> None:
        account = demo.account_with(900)
        job = command("scheduler.py", "--site", "sin", account, "job", "1", "--", "sh", "-c", "kill -STOP $PPID; echo")
        with demo.client("iad", "fra") as escrow:

            def is_charged_at(site: str) -> bool:
                page = escrow.events(site, account=account)
                return isinstance(page, EventPage) and any(event.id == "job" for event in page.events)

            demo.wait_until(lambda: getattr(escrow.local_balance(account), "held", 0) >= 1)
            scheduler = subprocess.Popen(job, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            self.addCleanup(scheduler.kill)
            assert scheduler.stdout
            self.assertIn("\n", scheduler.stdout)  # The job has stopped the scheduler, which cannot capture yet.
            demo.order(do="pause", site="sin", node="all")
            try:
                scheduler.send_signal(signal.SIGCONT)
                self.assertIn("no decision yet", scheduler.stdout.readline())
                scheduler.terminate()
                demo.wait_until(lambda: is_charged_at("iad") or is_charged_at("fra"))
            finally:
                demo.order(do="mend")
            self.assertIn("charged 1 of the 1 units", scheduler.communicate(timeout=demo.PATIENCE_S)[0])
        demo.wait_for_available(account, 899)

    def test_the_webhook_credits_racing_deliveries_once_and_forged_ones_never(self) -> None:
        account = demo.account_with(1)
        environment = os.environ | {"WEBHOOK_SECRET": "secret"}
        webhook = subprocess.Popen(
            command("payment_webhook.py", "--port", "0"), env=environment, stdout=subprocess.PIPE)
        self.addCleanup(webhook.communicate)
        self.addCleanup(webhook.terminate)
        assert webhook.stdout
        port = int(webhook.stdout.readline().split()[-1])

        def deliver_once(payer: str, units: int, secret: bytes = b"secret") -> int:
            body = json.dumps({"id": "pay_1", "account": payer, "units": units}).encode()
            with closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
                connection.request("POST", "/", body, {"Signature": hmac.new(secret, body, "sha256").hexdigest()})
                return connection.getresponse().status

        def deliver(units: int, secret: bytes = b"secret") -> int:
            status = deliver_once(account, units, secret)
            return deliver(units, secret) if status == 503 else status

        self.assertEqual(deliver(5000, b"guess"), 403)
        with ThreadPoolExecutor(4) as pool:
            self.assertEqual(list(pool.map(deliver, [100] * 4)), [204] * 4)
        self.assertEqual(deliver(200), 422)
        self.assertEqual(deliver_once("no spaces", 100), 503)  # It is paid, so it must not be dropped.
        demo.wait_for_available(account, 101)
