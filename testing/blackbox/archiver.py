"""Runs `./escrow archive` beside a lab, and kills it now and then, so that it has to resume from its folder."""

import json
import os
import random
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

from feed_answers import seconds
from lab import JAVA_OPTS, Lab
from nemesis import ESCROW, Nemesis
from recorder import Omens
from wire import now

PORT = 8400
INVOICES = "invoices.csv"
CATCH_UP_S = 120


def start_archiver(lab: Lab, *options: str, port: int = PORT, release: Path = ESCROW) -> subprocess.Popen[bytes]:
    """Each port has a folder of its own."""
    with open(lab.folder / f"archive-{port}.log", "a") as log:
        return subprocess.Popen(
            [release, "archive", "--config", lab.prod / "cluster.json", "--to", lab.folder / f"archive-{port}", "--listen", f"127.0.0.1:{port}",
             *options, *(["--ca", lab.prod / "tls" / "ca.pem"] if lab.tls else ["--insecure"])], stdout=log, stderr=log,
            env={**os.environ, "ESCROW_TOKEN": lab.cluster["token"], "ESCROW_JAVA_OPTS": JAVA_OPTS})


class Archiver:
    def __init__(self, lab: Lab, seed: int, omens: Omens):
        self.lab, self.random, self.omens = lab, random.Random(seed), omens
        self.release, self.lock = lab.release, threading.Lock()
        self.process = start_archiver(lab, release=self.release)
        self.killer = threading.Thread(target=self.crash_until_the_load_ends, daemon=True)
        self.killer.start()
        lab.cluster["archive"] = f"http://127.0.0.1:{PORT}"

    def crash_until_the_load_ends(self) -> None:
        while not self.omens.over.wait(self.random.uniform(15, 40)):
            self.restart()

    def restart(self) -> None:
        with self.lock:
            self.kill()
            self.process = start_archiver(self.lab, release=self.release)

    def upgrade(self) -> None:
        """This release then migrates the earlier one's folder."""
        self.release = ESCROW
        self.restart()

    def has_read(self, moment: float) -> bool:
        with suppress(OSError):
            return seconds(json.loads(self.lab.fetch(f"{self.lab.cluster['archive']}/v1/accounts?below=0", timeout_s=10))["as_of"]) > moment
        return False

    def bill(self, path: Path, nemesis: Nemesis) -> None:
        """Once it has every event, this month's invoices are made from a backup of its folder."""
        start, backup = now(), self.lab.folder / "backup"
        while not self.has_read(start):
            if now() > start + CATCH_UP_S:
                return nemesis.write(do="stuck", site="archiver", node="all", why="it did not catch up", start=now())
            time.sleep(0.5)
        for words in (("backup", backup, "--from-archive", self.lab.folder / f"archive-{PORT}"),
                      ("invoices", time.strftime("%Y-%m", time.gmtime()), "--from-archive", backup, "--price=1", "--draft")):
            if (done := self.lab.escrow(*words)).returncode:
                return nemesis.write(do="broken", site="archiver", node="all", why=done.stderr, start=now())
        path.write_text(done.stdout)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def stop(self) -> None:
        self.omens.over.set()
        self.killer.join()
        self.kill()
