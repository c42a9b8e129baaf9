"""Runs `./escrow archive` beside a lab, and kills it now and then, so that it has to resume from its folder."""

import os
import random
import subprocess
import threading

from lab import JAVA_OPTS, Lab
from nemesis import ESCROW
from recorder import Omens

PORT = 8400


def start_archiver(lab: Lab, *options: str, port: int = PORT) -> subprocess.Popen[bytes]:
    """Each port has a folder of its own."""
    with open(lab.folder / f"archive-{port}.log", "a") as log:
        return subprocess.Popen(
            [ESCROW, "archive", "--config", lab.prod / "cluster.json", "--to", lab.folder / f"archive-{port}", "--listen", f"127.0.0.1:{port}",
             *options, *(["--ca", lab.prod / "tls" / "ca.pem"] if lab.tls else ["--insecure"])], stdout=log, stderr=log,
            env={**os.environ, "ESCROW_TOKEN": lab.cluster["token"], "ESCROW_JAVA_OPTS": JAVA_OPTS})


class Archiver:
    def __init__(self, lab: Lab, seed: int, omens: Omens):
        self.lab, self.random, self.omens = lab, random.Random(seed), omens
        self.process = start_archiver(lab)
        self.killer = threading.Thread(target=self.crash_until_the_load_ends, daemon=True)
        self.killer.start()
        lab.cluster["archive"] = f"http://127.0.0.1:{PORT}"

    def crash_until_the_load_ends(self) -> None:
        while not self.omens.over.wait(self.random.uniform(15, 40)):
            self.kill()
            self.process = start_archiver(self.lab)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def stop(self) -> None:
        self.omens.over.set()
        self.killer.join()
        self.kill()
