"""Migrates a lab from the previous release by docs/migrating.md. Each machine has a work folder of its own."""

import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab import Lab
from nemesis import ESCROW, Nemesis
from wire import now

PREVIOUS_RELEASE = ESCROW.parent / "target/previous-release/escrow"
DRAIN_S = 15
STEPS = ["export", "manifest", "convert", "compare", "finish"]
RUN_ONCE = ("manifest", "compare", "abort")
Node = tuple[str, int]


def build_previous_release() -> None:
    subprocess.run([ESCROW.parent / "testing/tools/build-previous-release"], check=True)


class Migration:
    """The first machine runs the steps that are run once."""

    def __init__(self, lab: Lab, sites: Iterable[str]):
        self.lab, self.nodes = lab, [(site, node) for site in sites for node in lab.members(site)]

    def work(self, node: Node) -> Path:
        return self.lab.home(*node) / "work"

    def run(self, step: str, node: Node, *words: str, killed_after_s: float | None = None) -> str:
        """Returns the step's refusal, or nothing if it succeeded."""
        own = [f"--name={node[0]}-{node[1]}", f"--data={self.lab.data(*node)}"] * (step not in RUN_ONCE)
        command = [str(ESCROW), "migrate", step, f"--config={self.lab.home(*node)}/cluster.json", f"--work={self.work(node)}", *own, *words,
                   *[f"--from={PREVIOUS_RELEASE.parent}"] * (step == "export")]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=killed_after_s)
        except subprocess.TimeoutExpired:
            return "killed"
        return f"exit {done.returncode}: {done.stderr.strip()}" if done.returncode else ""

    def carry(self, sources: list[Node], targets: list[Node], *names: str) -> None:
        """`NODE` in a name stands for the source's."""
        for source, target, name in ((s, t, name) for s in sources for t in targets for name in names if s != t):
            shutil.copy(self.work(source) / name.replace("NODE", f"{source[0]}-{source[1]}"), self.work(target))

    def fetch_for(self, step: str) -> None:
        first = self.nodes[:1]
        if step == "manifest":
            self.carry(self.nodes, first, "NODE.report", "NODE.accounts")
        elif step == "convert":
            self.carry(first, self.nodes, "manifest", "manifest.rows")
            for node in self.nodes:
                self.carry([node], [peer for peer in self.nodes if peer[0] == node[0]], "NODE.ids")
        elif step == "compare":
            self.carry(self.nodes, first, "NODE.digest")
        elif step == "finish":
            self.carry(first, self.nodes, "approval")
        elif step == "cancel":
            self.carry(first, self.nodes, "cancellation")

    def take(self, step: str, *words: str, interrupted: bool = False) -> str:
        """Runs a step wherever it belongs, and returns the first refusal. If `interrupted`, each machine's run is killed twice first."""
        def on(node: Node) -> str:
            for _ in range(2 * interrupted):
                self.run(step, node, *words, killed_after_s=lasts_s * random.uniform(0.6, 1.1))
            return self.run(step, node, *words)

        self.fetch_for(step)
        start, refusal = now(), self.run(step, self.nodes[0], *words)
        lasts_s = now() - start
        print(f"  escrow migrate {step}: {refusal[:300] or f'{lasts_s:.1f} s'}", flush=True)
        machines = self.nodes[0 if interrupted else 1:1 if step in RUN_ONCE else None]
        with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 2)) as pool:
            return next(filter(None, [refusal, *pool.map(on, machines)]), "")

    def play(self, nemesis: Nemesis) -> None:
        """Drains the cluster, stops it, converts it with every step interrupted, and starts this release."""
        nemesis.omens.drained.set()
        time.sleep(DRAIN_S)
        with ThreadPoolExecutor(len(self.nodes)) as pool:
            faults = list(pool.map(lambda node: nemesis.strike(node[0], [node[1]], "stop", "migration")[0], self.nodes))
        for step in STEPS:
            if refusal := self.take(step, interrupted=True):
                raise SystemExit(f"escrow migrate {step} refused: {refusal}")
        self.lab.release = ESCROW
        nemesis.revive(faults, "restart")
        nemesis.await_ready(faults)
        nemesis.omens.drained.clear()
