"""The scenes that destroy a part's team, or half of a site, with its disks. They need `--parts` and a site of 20 nodes or more."""

import os
import re
import shutil
import time
from contextlib import suppress
from pathlib import Path

from nemesis import READY_LIMIT_S
from ordeals import Ordeals, together
from wire import now

WHOLE_LIMIT_S = 60


class TeamScenes(Ordeals):
    def team(self, site: str, part: int) -> list[int]:
        """With its stand-ins."""
        return [node for node in self.shuffled(site) if part in self.demo.status(site, node).get("runs", [])]

    def some_part(self) -> int:
        """Part 0 also keeps what belongs to the whole site, so it is drawn most often."""
        return self.random.choice([0, *range(self.demo.cluster["parts"])])

    def note(self, text: str) -> None:
        print(f"       {text}", flush=True)
        self.write(do="note", text=text, start=now())

    def doomed(self, site: str, part: int) -> list[int]:
        """As much of the team as the contract lets a site lose. A node that is not ready counts as lost already, so all must be."""
        limit = now() + WHOLE_LIMIT_S
        while waiting := [node for node in self.demo.members(site) if self.demo.ask(site, node, "/readyz") is None]:
            if now() > limit:
                self.write(do="broken", site=site, node=waiting[0], why=f"nodes {waiting} stay unready", start=now())
                return []
            time.sleep(0.2)
        team = self.team(site, part)
        self.note(f"part {part} is run by {sorted(team)}")
        return team[:self.count(site) // 2]

    def switch_off(self, site: str, nodes: list[int], why: str) -> list[dict]:
        """In one instant. Any of them may be a leader."""
        faults = [dict(do="down", site=site, node=node, why=why, start=now()) for node in nodes]
        self.demo.freeze((site, node) for node in nodes)
        for fault in faults:
            fault["sure_start"] = now() + 0.05
        together(*(lambda n=n: self.demo.order(do="kill", site=site, node=str(n)) for n in nodes))
        return faults

    def wipe(self, site: str, nodes: list[int]) -> None:
        for node in nodes:
            shutil.rmtree(self.demo.data(site, node), ignore_errors=True)
            self.demo.reboot(site, node)

    def destroy(self, site: str, nodes: list[int], why: str) -> list[dict]:
        faults = self.switch_off(site, nodes, why)
        self.wipe(site, nodes)
        return faults

    def replace(self, faults: list[dict]) -> None:
        start = now()
        self.revive(faults, "restart")
        self.await_ready(faults)
        self.note(f"waited {now() - start:.1f} s for {len(faults)} nodes to be ready")

    def await_service(self, site: str, faults: list[dict]) -> None:
        """With no operator, and while these nodes stay away, some survivor serves every part's feed."""
        survivors = [node for node in self.demo.members(site) if node not in {fault["node"] for fault in faults}]
        if not faults or 2 * len(survivors) <= self.count(site):
            return
        start = faults[0]["start"]
        for part in range(self.demo.cluster["parts"]):
            while self.demo.ask(site, self.random.choice(survivors), f"/v1/events?part={part}&limit=1") is None:
                if now() > start + READY_LIMIT_S:
                    return self.write(do="stuck", site=site, node="all", why=f"part {part} was not rebuilt", start=now())
                time.sleep(0.1)
        self.note(f"every part served {now() - start:.1f} s after the loss")

    def outlive(self, site: str, nodes: list[int], why: str) -> None:
        faults = self.destroy(site, nodes, why)
        self.await_service(site, faults)
        self.hold()
        self.replace(faults)

    def destroy_team(self, site: str) -> None:
        self.outlive(site, self.doomed(site, self.some_part()), "destroy_team")

    def team_returns_empty(self, site: str) -> None:
        self.replace(self.destroy(site, self.doomed(site, self.some_part()), "team_returns_empty"))

    def pause_team(self, site: str) -> None:
        """Its old primary wakes after stand-ins have taken over."""
        with self.down(site, self.doomed(site, self.some_part()), "pause", "pause_team"):
            self.hold(1, 8)

    def destroy_half(self, site: str) -> None:
        if self.doomed(site, 0):
            self.outlive(site, self.shuffled(site)[:self.count(site) // 2], "destroy_half")

    def destroy_both_halves(self, site: str) -> None:
        """The others go as soon as the team's replacements say that they are ready."""
        team = self.doomed(site, self.some_part())
        self.replace(self.destroy(site, team, "destroy_both_halves: the team"))
        if self.doomed(site, 0):
            others = [node for node in self.shuffled(site) if node not in team]
            self.outlive(site, others[:self.count(site) // 2], "destroy_both_halves: the others")

    def destroy_team_in_a_blackout(self, site: str) -> None:
        team = self.doomed(site, 0)
        faults = self.switch_off(site, self.demo.members(site), "destroy_team_in_a_blackout")
        self.wipe(site, team)
        for node in self.demo.members(site):
            self.demo.reboot(site, node)
        self.replace(faults)

    def destroy_team_in_a_spread(self, site: str) -> None:
        """It strikes when a node outside the team gets a new file of that part. It needs `--ballast` and `--interval-kb`."""
        part = self.some_part()
        team = self.doomed(site, part)
        folder = self.demo.data(site, next(node for node in self.shuffled(site) if node not in team)) / "state" / "vault" / str(part)

        def files() -> set[str]:
            return set(os.listdir(folder)) if folder.exists() else set()

        before, limit = files(), now() + READY_LIMIT_S
        while not (new := files() - before) and now() < limit:
            time.sleep(0.001)
        self.outlive(site, team, "destroy_team_in_a_spread" if new else "destroy_team: no spread was seen")

    def destroy_team_in_a_repair(self, site: str) -> None:
        """Its stand-ins die as they rebuild the part, and its replacements lose their disks again as they catch up."""
        part = self.some_part()
        team = self.doomed(site, part)
        faults, limit = self.destroy(site, team, "destroy_team_in_a_repair"), now() + READY_LIMIT_S
        while not (stand_ins := self.team(site, part)) and now() < limit:
            time.sleep(0.01)
        killed = self.switch_off(site, stand_ins, "destroy_team_in_a_repair: stand-in")
        self.revive(killed + faults, "restart")
        while now() < limit and not [file for node in team for file in self.demo.data(site, node).glob("state/vault/*/*")]:
            time.sleep(0.05)
        self.destroy(site, team, "destroy_team_in_a_repair")
        for node in team:
            self.demo.order(do="restart", site=site, node=str(node))
        self.await_ready(killed + faults)

    def rot(self, site: str, nodes: list[int]) -> dict[Path, bytes]:
        """Changes one byte of each file in their vaults, while they run. Returns what the files then hold."""
        rotten = {}
        for path in (path for node in nodes for path in self.demo.data(site, node).glob("state/vault/*/*.*")):
            with suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
                content = bytearray(file.read())
                offset = self.random.randrange(len(content))
                content[offset] ^= 0x55
                os.pwrite(file.fileno(), content[offset:offset + 1], offset)
                rotten[path] = bytes(content)
        self.note(f"{len(rotten)} files are damaged in the vaults of {sorted(nodes)}")
        return rotten

    def total(self, site: str, metric: str) -> float:
        pages = (self.demo.ask(site, node, "/metrics") or b"" for node in self.demo.members(site))
        return sum(float(value) for page in pages for value in re.findall(rf"^{metric}\S* (\S+)", page.decode(), re.MULTILINE))

    def destroy_team_after_rot(self, site: str) -> None:
        """The fragments of half of the site rot. Once none of them is left and all nodes are ready, the team is destroyed."""
        def is_left(path: Path) -> bool:
            with suppress(FileNotFoundError):
                return path.read_bytes().startswith(rotten[path])
            return False

        part, metric = self.some_part(), "escrow_vault_damaged_files_total"
        team = self.doomed(site, part)
        nodes = [node for node in self.shuffled(site) if node not in team][:self.count(site) // 2]
        before, start = self.total(site, metric), now()
        with self.faulty(site, nodes, "rot"):
            rotten = self.rot(site, nodes)
            while left := [path for path in rotten if is_left(path)]:
                if now() > start + WHOLE_LIMIT_S:
                    self.write(do="stuck", site=site, node="all", why=f"{len(left)} damaged files stay, such as {left[0]}", start=now())
                    return self.rebuild_one_by_one(site, nodes)
                time.sleep(0.2)
        self.note(f"they were gone after {now() - start:.1f} s, and the nodes had found {self.total(site, metric) - before:.0f} of them damaged")
        self.outlive(site, self.doomed(site, part), "destroy_team_after_rot")

    def rebuild_one_by_one(self, site: str, nodes: list[int]) -> None:
        """Rot that stayed would add to the next scene's losses, and together they would be over half of the site."""
        for node in nodes:
            self.replace(self.destroy(site, [node], "a rotten disk is replaced"))

    def destroy_team_amid_rot(self, site: str) -> None:
        """The team and the nodes whose fragments have just rotted make half of the site. It needs 22 nodes or more."""
        team = self.doomed(site, self.some_part())
        nodes = [node for node in self.shuffled(site) if node not in team][:self.count(site) // 2 - len(team)]
        with self.faulty(site, nodes, "rot"):
            self.rot(site, nodes)
            self.outlive(site, team, "destroy_team_amid_rot")

    def destroy_team_after_a_change(self, site: str) -> None:
        """The nodes that have left are switched off, so fragments and teams must have followed the new members."""
        self.change_members(site, afterwards=lambda site, _: self.destroy_team(site))
