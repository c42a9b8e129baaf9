"""Runs Ballast.java beside a lab. That recorder writes `ballast-N.jsonl`, and verdict.py judges those like any other record."""

import os
import subprocess
import threading
import time
from pathlib import Path

from lab import Lab
from nemesis import ESCROW
from recorder import Omens
from wire import now

CALLS_IN_A_FILE = 100_000  # A judge holds one file in memory.


class Ballast:
    def __init__(self, lab: Lab, folder: Path, rate: int, dry_share: float, duration_s: float, omens: Omens):
        """Returns once the accounts are open and the load has begun."""
        self.lab, self.omens = lab, omens
        jdk = subprocess.check_output([ESCROW.parent / ".mvn/find-jdk"], text=True).strip()
        # The audit replays each call, so there are twice as many.
        settings = dict(rate=rate, dry=dry_share, epoch=now() - time.monotonic(), tls=lab.tls, files=8 + int(2 * rate * duration_s / CALLS_IN_A_FILE))
        nodes = [f"{site}={','.join(f'{lab.address(site, node)}:8200' for node in range(size))}" for site, size in lab.sizes.items()]
        with open(folder / "ballast.log", "w") as log:
            self.process = subprocess.Popen(
                [f"{jdk}/bin/java", "-Xmx6g", "-XX:SoftMaxHeapSize=3g", "-XX:+UseZGC", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
                 *(f"-D{name}={value}" for name, value in settings.items()), "-cp", f"{ESCROW.parent}/cli/target/lib/*",
                 Path(__file__).resolve().with_name("Ballast.java"), *nodes], cwd=folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                stderr=log, text=True, env={**os.environ, "ESCROW_TOKEN": lab.cluster["token"]})
        threading.Thread(target=self.name_the_sites_until_the_load_ends, daemon=True).start()
        if not (self.process.stdout and self.process.stdout.readline()):
            raise SystemExit(f"the ballast did not start; see {log.name}")

    def name_the_sites_until_the_load_ends(self) -> None:
        assert self.process.stdin
        with self.process.stdin as orders:
            while not self.omens.over.wait(0.1):
                sites = ",".join(site for site in self.lab.names if self.lab.members(site))
                print("" if self.omens.drained.is_set() else sites, file=orders, flush=True)
            print(".", file=orders)  # The other recorders have inherited the pipe, so closing it would not end it.
