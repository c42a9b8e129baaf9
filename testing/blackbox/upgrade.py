"""Upgrades a lab under load: from an earlier release to this one, or from this one to what testing/tools/build-next-release makes."""

import functools
import subprocess
import time

from lab import Lab
from nemesis import ESCROW
from ordeals import Ordeals, together
from wire import now

EARLIER_RELEASES = {"ac67605f": ESCROW.parent / "target/release-protocol-12/escrow", "650ff4a0": ESCROW.parent / "target/release-1.0/escrow"}


class Upgrade:
    """What the command or the nodes' status get wrong goes into the timeline as `broken`."""

    def __init__(self, nemesis: Ordeals, lab: Lab):
        self.nemesis, self.lab, self.old_release, self.next_release = nemesis, lab, lab.release, ESCROW
        if self.old_release == ESCROW:
            self.next_release = lab.folder / "next-release/bin/escrow"
            subprocess.run([ESCROW.parent / "testing/tools/build-next-release", self.next_release.parents[1]], check=True)

    def expect(self, holds: object, why: str) -> None:
        if not holds:
            self.nemesis.write(do="broken", site="upgrade", node="all", why=why, start=now())

    def active_versions(self) -> set[int]:
        return {self.lab.status(*node).get("protocol", {}).get("active", 0) for node in self.nemesis.all_nodes()}

    def roll(self, nodes: list[tuple[str, int]], back: bool = False) -> None:
        """The sites restart side by side, and each restarts one node at a time."""
        def in_turn(site: str) -> None:
            for node in (node for of_site, node in nodes if of_site == site):
                with self.nemesis.down(site, [node], "stop", "upgrade"):
                    self.lab.releases[site, node] = self.old_release if back else self.next_release

        together(*(functools.partial(in_turn, site) for site in self.nemesis.sites))

    def begin(self) -> None:
        """Leaves about half of the nodes on each release. One has gone forward and back."""
        nodes, self.old_versions = self.nemesis.all_nodes(), self.active_versions()
        self.roll(nodes[:len(nodes) // 2 + 1])
        self.roll(nodes[:1], back=True)
        self.expect(self.lab.operate("upgrade", "--finalize") is None, "it was finalized though some nodes run the old release")

    def finish(self, scenes: list[str]) -> None:
        """A fault strikes as the upgrade is finalized. A minority's disks then go back to before that."""
        nemesis = self.nemesis
        self.roll([node for node in nemesis.all_nodes() if self.lab.releases.get(node) != self.next_release])
        self.lab.release = self.next_release
        newest = self.lab.status(*nemesis.all_nodes()[0])["protocol"]["newest"]
        self.expect(self.active_versions() == self.old_versions, "the version changed before it was finalized")
        site, victim, scene = nemesis.random.choice(nemesis.sites), nemesis.random.choice(nemesis.sites), nemesis.random.choice(scenes)
        forgetful = nemesis.minority(site) * (site != victim)
        nemesis.copy_disks(site, forgetful)
        print(f"       the upgrade is finalized; {scene} at {victim}", flush=True)

        def disturb() -> None:
            limit = now() + 10
            while now() < limit and all(self.lab.status(*node)["protocol"]["accepted"] in self.old_versions for node in nemesis.all_nodes()):
                time.sleep(0.01)
            getattr(nemesis, scene)(victim)

        together(lambda: self.lab.operate("upgrade", "--finalize"), disturb)
        self.expect(self.lab.operate("upgrade", "--finalize") is not None, "it could not be finalized")
        with nemesis.down(site, forgetful, "kill", "disks from before the upgrade"):
            nemesis.roll_back(site, forgetful)
        self.expect(self.active_versions() == {newest} != self.old_versions, f"the active versions are {self.active_versions()}")
