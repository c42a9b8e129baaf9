"""The scenes that need `--lab`: faults of single nodes' networks, clocks and disks, changes of members, and a join."""

import math
import shutil
import subprocess
import threading
import time
from contextlib import contextmanager

from lab import SPARE_NODES, WAN
from nemesis import CUTS, INDEX_FAULTS, NODE_FAULTS, READY_LIMIT_S, SCENES, SLICE_FAULTS, Nemesis
from wire import now

EVERYONE = ["10.0.0.0/8"]
LONG_AGO = 0.0


def together(*acts):
    failures = []

    def guarded(act):
        try:
            act()
        except Exception as failure:
            failures.append(failure)

    threads = [threading.Thread(target=guarded, args=[act]) for act in acts]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if failures:
        raise failures[0]


class Ordeals(Nemesis):
    def __init__(self, lab, timeline, seed, omens):
        self.writing, self.retired = threading.Lock(), set()
        super().__init__(lab, timeline, seed, omens)
        self.sites = [s for s in self.sites if lab.members(s)]
        self.unused = {(s, n) for s in lab.names for n in range(lab.sizes[s] + SPARE_NODES) if n not in lab.members(s)}

    def write(self, **line):
        with self.writing:
            super().write(**line)

    def await_ready(self, faults):
        """A node that was retired while it was down may never be ready again. It is back once it runs."""
        def await_running(fault):
            limit = now() + READY_LIMIT_S
            while staying and now() < limit and not any(self.demo.ask(f["site"], f["node"], "/readyz") for f in faults):
                time.sleep(0.05)  # The site has no majority before the first of them all is ready.
            while self.demo.ask(fault["site"], fault["node"], "/livez") is None:
                if now() > limit:
                    self.write(do="stuck", site=fault["site"], node=fault["node"], why="a retired node does not run", start=now())
                    break
                time.sleep(0.05)
            self.write(**fault, end=now())

        retired = [f for f in faults if (f["site"], f["node"]) in self.retired]
        staying = [f for f in faults if f not in retired]
        together(lambda: Nemesis.await_ready(self, staying), *(lambda f=f: await_running(f) for f in retired))

    def close(self):
        for site, node in self.unused:
            self.write(do="absent", site=site, node=node, start=LONG_AGO, end=math.inf)

    # Faults of the network.

    def nets(self, sites):
        return [self.demo.subnet(site) for site in sites]

    def hosts(self, site, nodes):
        return [self.demo.address(site, node) for node in nodes]

    @contextmanager
    def filtered(self, rules, lines, sure=True):
        start = now()
        with self.demo.filtering(*rules):
            times = dict(sure_start=now())
            yield
            times["sure_end"] = now()
        for line in lines:
            self.write(**line, start=start, end=now(), **times if sure else {})

    def severed(self, *cuts):
        ways = [way for a, b, one_way in cuts for way in [(a, b), (b, a)][:1 if one_way else 2]]
        return self.filtered([(self.nets(a), self.nets(b), "drop") for a, b in ways],
                             [dict(do="cut", a=a, b=b, one_way=one_way) for a, b, one_way in cuts])

    def on_its_links(self, site, rule):
        return [(self.nets([site]), self.nets(self.others(site)), rule), (self.nets(self.others(site)), self.nets([site]), rule)]

    @contextmanager
    def faulty(self, site, nodes, why):
        """The nodes count as down until they are ready again, though never surely: they may still be of use."""
        faults = [dict(do="down", site=site, node=n, why=why, leader=self.demo.leads(site, n), start=now()) for n in nodes]
        yield faults
        time.sleep(1)
        self.await_ready(faults)

    def unplug(self, site, nodes, peers, why, ways=(0, 1), least_s=2, most_s=7):
        pair = self.hosts(site, nodes), peers
        with self.faulty(site, nodes, why) as faults, self.demo.filtering(*((pair[w], pair[1 - w], "drop") for w in ways)):
            for fault in faults:
                fault["struck"] = now()
            self.hold(least_s, most_s)

    def unplug_minority(self, site):
        """Only callers reach them."""
        self.unplug(site, self.minority(site), EVERYONE, "unplug_minority")

    def unplug_from_site(self, site):
        """The leader, with a minority, still reaches the other sites and its callers, but not the rest of its own site."""
        nodes = self.pick(site, (self.count(site) - 1) // 2, True)
        rest = [n for n in self.demo.members(site) if n not in nodes]
        self.unplug(site, nodes, self.hosts(site, rest), "unplug_from_site")

    def deaf_leader(self, site):
        self.unplug(site, self.pick(site, 1, True), self.random.choice([EVERYONE, self.nets([site])]), "deaf_leader", ways=[1])

    def mute_leader(self, site):
        self.unplug(site, self.pick(site, 1, True), self.random.choice([EVERYONE, self.nets([site])]), "mute_leader", ways=[0])

    def broken_pair(self, site):
        """One follower cannot reach the leader. Both reach everybody else."""
        self.unplug(site, self.pick(site, 1, False), self.hosts(site, self.pick(site, 1, True)), "broken_pair")

    def leader_off_the_wan(self, site):
        """The site is not partitioned: all its other nodes reach the other sites."""
        self.unplug(site, self.pick(site, 1, True), self.nets(self.others(site)), "leader_off_the_wan", least_s=6, most_s=12)

    def follower_off_the_wan(self, site):
        self.unplug(site, self.pick(site, 1, False), self.nets(self.others(site)), "follower_off_the_wan")

    def lossy_links(self, site):
        percent = self.random.choice([1, 5, 15, 30])
        with self.filtered(self.on_its_links(site, f"numgen random mod 100 < {percent} drop"),
                           [dict(do="lossy", why=f"lossy_links {percent}%", site=site, between_sites=True)]):
            self.hold(4, 8)

    def lossy_site(self, site):
        percent = self.random.choice([1, 5, 15])
        with self.filtered([(self.nets([site]), self.nets([site]), f"numgen random mod 100 < {percent} drop")],
                           [dict(do="lossy", why=f"lossy_site {percent}%", site=site)]):
            self.hold(4, 8)

    def resets(self, site):
        with self.filtered([(self.nets([site]), EVERYONE, "ip protocol tcp numgen random mod 100 < 3 reject with tcp reset")],
                           [dict(do="lossy", why="resets", site=site)]):
            self.hold(2, 5)

    def udp_blocked(self, site):
        """Everything is to go on by TCP, so this excuses nothing after its first second."""
        start = now()
        with self.filtered(self.on_its_links(site, "ip protocol udp drop"), [dict(do="mark", why="udp_blocked", site=site)]):
            self.write(do="lossy", why="udp_blocked begins", site=site, between_sites=True, start=start, end=now() + 1)
            self.hold(5, 13)

    def half_open(self, site, rule, why):
        """Some packets pass, so the site may or may not count as cut off."""
        with self.filtered(self.on_its_links(site, rule), [dict(do="lossy", why=why, site=site, between_sites=True),
                                                           dict(do="cut", a=[site], b=self.others(site), why=why)], sure=False):
            self.hold(3, 8)

    def tcp_blocked(self, site):
        self.half_open(site, "ip protocol tcp drop", "tcp_blocked")

    def long_packets_dropped(self, site):
        self.half_open(site, f"ip length > {self.random.choice([200, 400, 1000])} drop", "long_packets_dropped")

    def delay_step(self, site):
        """At most 550 ms one way, which the guarantees say is no cut."""
        names, added, start = self.demo.names, self.random.choice([50, 150, 300, 550]), now()
        a = names.index(site)
        for delay in added, 0:
            for b in range(len(names)):
                self.demo.added_ms[a * len(names) + b] = self.demo.added_ms[b * len(names) + a] = delay
            self.hold(*(4, 7) if delay else (1.2, 1.2))
        self.write(do="lossy", why=f"delay_step {added} ms", site=site, between_sites=True, start=start, end=now())

    def muddled_datagrams(self, _):
        start, self.demo.muddle.value = now(), 0.3
        self.hold(4, 8)
        self.demo.muddle.value = 0
        self.write(do="lossy", why="muddled_datagrams", between_sites=True, start=start, end=now())

    # Faults of machines.

    def wrong_clocks(self, site):
        """Errors of up to an hour excuse nothing."""
        nodes = self.random.choice([self.pick(site, 1, True), self.demo.members(site)])
        error_s, start = self.random.choice([-3590, -600, -5, 5, 600, 3590]), now()
        for clock_s in error_s, 0:
            for node in nodes:
                self.demo.set_knobs(site, node, clock_s=clock_s)
            self.hold(*(3, 8) if clock_s else (0, 0))
        self.write(do="mark", why=f"wrong_clocks {error_s:+} s at {len(nodes)}", site=site, start=start, end=now())

    def slow_disks(self, site):
        nodes, sync_ms = self.minority(site), self.random.choice([50, 300, 2000])
        with self.faulty(site, nodes, f"slow_disks {sync_ms} ms"):
            for delay in sync_ms, 0:
                for node in nodes:
                    self.demo.set_knobs(site, node, sync_ms=delay)
                self.hold(*(3, 7) if delay else (sync_ms / 1000,) * 2)

    def stuttering_leader(self, site: str) -> None:
        """It runs for only a part of the time, as on a crowded host."""
        (node,), stop_s = self.pick(site, 1, True), self.random.choice([0.03, 0.12, 0.4])
        with self.faulty(site, [node], f"stuttering_leader {stop_s} s"):
            end = now() + 6
            while now() < end:
                for do, lasts_s in ("pause", stop_s), ("resume", stop_s / 3):
                    self.demo.order(do=do, site=site, node=str(node))
                    time.sleep(lasts_s)

    def power_cut(self, site):
        """Its connections are left hanging. Unsynced writes are lost only with `--disks`."""
        nodes = self.random.choice([self.pick(site, 1, True), self.demo.members(site)])
        hosts, start = self.hosts(site, nodes), now()
        leads = [self.demo.leads(site, node) for node in nodes]
        with self.demo.filtering((hosts, EVERYONE, "drop"), (EVERYONE, hosts, "drop")):
            faults = self.strike(site, nodes, "kill", "power_cut")
            self.hold(1, 4)
        for node in nodes:
            self.demo.reboot(site, node)
        self.revive([fault.update(start=start, leader=led) or fault for fault, led in zip(faults, leads)], "restart")
        self.await_ready(faults)

    def blackout(self, site):
        """Every node of a site, or of all sites, loses power in the same instant."""
        sites = self.random.choice([[site], self.sites])
        nodes = {s: self.demo.members(s) for s in sites}
        faults = [dict(do="down", site=s, node=n, why="blackout", start=now()) for s in sites for n in nodes[s]]
        self.demo.freeze((s, n) for s in sites for n in nodes[s])
        for fault in faults:
            fault["sure_start"] = now() + 0.05
        together(*(lambda f=f: self.demo.order(do="kill", site=f["site"], node=str(f["node"])) for f in faults))
        for fault in faults:
            self.demo.reboot(fault["site"], fault["node"])
        self.hold(0, 2)
        self.revive(faults, "restart")
        self.await_ready(faults)

    def copy_disks(self, site, nodes):
        super().copy_disks(site, nodes)
        for node in nodes:
            subprocess.run(["sync", "-f", self.demo.data(site, node).with_name("old")], check=True)

    def relapse(self, site, nodes, wipe):
        """Restarts them, and kills them again while they start or catch up."""
        faults = self.strike(site, nodes, "kill", "relapse")
        self.hold(0.2, 3)
        for fault in faults:
            fault["sure_end"] = now()
        for again in range(self.random.randint(2, 4)):
            for node in nodes:
                self.demo.order(do="kill", site=site, node=str(node))
                if wipe and (not again or self.random.random() < 0.3):
                    shutil.rmtree(self.demo.data(site, node), ignore_errors=True)
                self.demo.order(do="restart", site=site, node=str(node))
            limit = now() + 10
            while now() < limit and self.demo.ask(site, nodes[0], "/livez") is None:
                time.sleep(0.02)
            time.sleep(1.5 * self.random.random() ** 2)
            for node in nodes:
                if self.demo.leads(site, node):
                    self.write(do="down", site=site, node=node, why="relapse", leader=True, start=now(), end=now() + 0.3)
        self.await_ready(faults)

    def restarts_in_catch_up(self, site):
        self.relapse(site, self.minority(site), wipe=self.random.random() < 0.7)

    def monkey(self, site):
        """Every node is harmed again and again, each in its own time. Only a fixed minority ever loses its disks."""
        end, forgetful = now() + 15, self.minority(site)

        def torment(node):
            while self.hold(0, 5) or now() < end:
                self.random.choice([
                    lambda: self.fell(site, [node], "kill", "monkey: kill"),
                    lambda: self.fell(site, [node], "pause", "monkey: pause"),
                    lambda: self.unplug(site, [node], self.random.choice([EVERYONE, self.nets([site])]), "monkey: unplug",
                                        self.random.choice([[0], [1], [0, 1]]), 0.2, 3),
                    lambda: self.relapse(site, [node], node in forgetful)])()

        together(*(lambda n=n: torment(n) for n in self.demo.members(site)))

    def several(self, _):
        """A fault of nodes at every site, a cut and a troubled link, all at once."""
        def later(scene, site):
            return lambda: self.hold(0, 1.5) or getattr(self, scene)(site)

        inside = [s for s in NODE_FAULTS + IN_A_SITE if s not in ("declare_lost", "wrong_clocks", "leader_off_the_wan")]
        together(*(later(self.random.choice(inside), site) for site in self.sites),
                 *(later(self.random.choice(scenes), self.random.choice(self.sites)) for scenes in (CUTS, LINKS)))

    def one_dead_one_restarted(self, site):
        """A majority is running on intact disks, for longer than a restarted node is excused."""
        nodes = self.pick(site, self.count(site) // 2 + 1, False)
        dead = self.strike(site, nodes[1:][:(self.count(site) - 1) // 2], "kill", "one_dead_one_restarted: dead")
        self.hold()
        self.fell(site, nodes[:1], "kill", "one_dead_one_restarted: restarted")
        self.revive(dead, "restart")
        self.await_ready(dead + [dict(do="down", site=site, node=nodes[0], why="one_dead_one_restarted", leader=False, start=now())])

    # The operator's work, as the pages in docs/ have it.

    def all_nodes(self):
        nodes = [(site, node) for site in self.sites for node in self.demo.members(site)]
        return self.random.sample(nodes, len(nodes))

    def enlist(self, site, node):
        self.unused.discard((site, node))
        self.write(do="absent", site=site, node=node, start=LONG_AGO, end=now())
        return dict(do="down", site=site, node=node, why="new node", leader=False, start=now())

    def switch_on(self, site, node):
        self.demo.start(site, node)
        self.demo.roster[site].append(node)
        self.omens.list_nodes(self.demo)

    def outgrown(self, site, staying, add):
        """The node that the guide says to retire as well, since a site can at most double its founders."""
        founders = set(range(self.demo.sizes[site]))
        return [0] * (founders <= staying and len(staying) + add > 2 * len(founders))

    def change_members(self, site, meanwhile=None, afterwards=None):
        """One edit adds up to two nodes and retires up to two, often the leader."""
        lab, count = self.demo, self.count(site)
        room = sum(s == site for s, _ in self.unused)
        add, drop = self.random.choice([(a, d) for a in range(min(2, room) + 1) for d in range(afterwards is not None, 3)
                                        if a + d and 3 <= count + a - d <= lab.sizes[site] + 2] or [(0, 0)])
        leaving = self.pick(site, drop, self.random.random() < 0.6)
        leaving = [*leaving, *self.outgrown(site, set(lab.members(site)) - set(leaving), add)]
        print(f"       {site} has {lab.members(site)}, gains {add} and retires {leaving}", flush=True)
        with lab.lock:
            added = [lab.list_node(site) for _ in range(add)]
            for node in leaving:
                lab.retire(site, node)
                self.retired.add((site, node))
            if added and lab.tls:
                lab.init()
        joining = [self.enlist(site, node) for node in added]
        going = [dict(do="down", site=site, node=node, why="retiring", leader=False, start=now()) for node in leaving]
        lab.hand_out(self.all_nodes() + [(site, node) for node in added], within_s=self.random.choice([0, 1, 2]))
        for node in added:
            self.switch_on(site, node)
        together(lambda: meanwhile and meanwhile(site), lambda: meanwhile or self.await_ready(joining))
        if meanwhile:
            self.await_ready(joining)
        staying, limit = [n for n in lab.members(site) if n not in leaving], now() + READY_LIMIT_S
        while not any(set(lab.status(site, node).get("members", ())) == set(staying) for node in staying):
            if now() > limit:
                self.write(do="stuck", site=site, node="all", why=f"the members did not become {staying}", start=now())
                return [self.write(**fault, end=math.inf) for fault in going]
            time.sleep(0.02)
        for fault in going:
            lab.order(do="kill", site=site, node=str(fault["node"]))
            lab.roster[site].remove(fault["node"])
            self.write(**fault, end=now())
            self.write(do="absent", site=site, node=fault["node"], start=now(), end=math.inf)
        self.omens.list_nodes(lab)
        if afterwards:
            afterwards(site, leaving)

    def change_members_in_a_storm(self, site):
        scene = self.random.choice([self.kill_leader, self.kill_leader, self.pause_leader, self.unplug_from_site, self.kill_all,
                                    self.lossy_site])
        self.change_members(site, meanwhile=lambda s: self.hold(0, 2.5) or scene(s))

    def retire_then_kill_all(self, site):
        """The site dies just after a node has left and been switched off. It must come back without that node."""
        self.change_members(site, afterwards=lambda site, _: self.kill_all(site))

    def retire_and_take_back(self, site):
        """A node leaves, and comes back on an empty disk through the file's `returned`. Then its site, or every site, may lose power."""
        lab, (node,) = self.demo, self.pick(site, 1, self.random.random() < 0.5)

        def await_members():
            wanted, limit = set(lab.members(site)) - {n for s, n in self.retired if s == site}, now() + READY_LIMIT_S
            while not any(set(lab.status(site, n).get("members", ())) == wanted for n in wanted):
                if now() > limit:
                    return self.write(do="stuck", site=site, node="all", why=f"the members did not become {wanted}", start=now())
                time.sleep(0.02)

        going = dict(do="down", site=site, node=node, why="retiring", leader=False, start=now())
        lab.retire(site, node)
        self.retired.add((site, node))
        lab.hand_out(self.all_nodes())
        await_members()
        lab.order(do="kill", site=site, node=str(node))
        self.write(**going, end=now())
        left = now()
        shutil.rmtree(lab.data(site, node))
        self.hold(0, 2)
        lab.take_back(site, node)
        self.retired.discard((site, node))
        self.write(do="absent", site=site, node=node, start=left, end=now())
        returning = dict(going, why="returning node", start=now())
        lab.hand_out(self.all_nodes(), within_s=self.random.choice([0, 1]))
        lab.start(site, node)
        self.await_ready([returning])
        await_members()
        self.random.choice([self.hold_on, self.blackout])(site)

    def join(self, site, scenes):
        """The faults go on among the old sites while the new one starts and is counted in."""
        lab, listed = self.demo, now()
        lab.init(f"--add-site={lab.hosts(site)}", f"--wan={WAN}")
        newcomers = [(site, node) for node in range(lab.sizes[site])]
        lab.hand_out(self.all_nodes() + newcomers)

        def restart(old):
            with self.down(old, lab.members(old), "stop", "restart for a join"):
                pass

        together(*(lambda s=s: restart(s) for s in self.sites if self.count(s) == 1))  # Larger sites take the file up while they run.
        self.hold(5, 5)
        faults, started = [self.enlist(*newcomer) for newcomer in newcomers], now()
        for newcomer in newcomers:
            self.switch_on(*newcomer)
        scene, victim = self.random.choice([s for s in scenes if s in DURING_A_JOIN] or ["hold_on"]), self.random.choice(self.sites)
        print(f"       {site} joins; {scene} at {victim}", flush=True)
        self.sites.append(site)

        def count_in():
            self.await_ready(faults)
            self.write(do="outside", site=site, start=LONG_AGO, end=now())
            limit = now() + 2 * READY_LIMIT_S
            while not all(any(s.get("leads") and not s["counting"] and s["reach"].get(site, "up") == "up" and site in [*s["reach"], old]
                              for s in (lab.status(old, n) for n in lab.members(old))) for old in self.sites):
                if now() > limit:
                    return self.write(do="broken", site=site, node="all", why="the join's census did not end", start=now())
                time.sleep(0.05)

        def disturb():
            limit = now() + 15
            while now() < limit and not any(lab.status(victim, n).get("counting") for n in lab.members(victim)):
                time.sleep(0.01)
            getattr(self, scene)(victim)

        together(count_in, disturb)
        self.write(do="mark", why="join", site=site, listed=listed, start=started, end=now())

    def move(self, site: str) -> None:
        """A steward's accounts go to another site. In most cases a fault strikes as they are handed over."""
        def stewards() -> list[str]:
            return next(filter(None, (self.demo.status(site, node).get("stewards") for node in self.demo.members(site))))

        before, start = stewards(), now()
        old = self.random.choice(before)
        new = self.random.choice(self.others(old))
        scene, victim = self.random.choice([*DURING_A_JOIN, "hold_on"]), self.random.choice([old, new, site])
        print(f"       {old} moves its accounts to {new}; {scene} at {victim}", flush=True)

        def disturb() -> None:
            while now() < start + 10 and not any(self.demo.status(old, node).get("counting") for node in self.demo.members(old)):
                time.sleep(0.01)
            self.hold(0, 0.2)
            getattr(self, scene)(victim)

        together(lambda: self.demo.operate("move", old, "--to", new), disturb)
        self.write(do="mark", why="move", site=old, to=new, done=old not in stewards(), start=start, end=now())

    def hold_on(self, _):
        pass

    def last_cut(self):
        """The load is to stop as this heals, so that the ten seconds are not longer than promised."""
        site = self.random.choice(self.sites)
        self.omens.announce(site)
        self.cut(([site], self.others(site), False), least_s=8, most_s=8)


IN_A_SITE = ["unplug_minority", "unplug_from_site", "deaf_leader", "mute_leader", "broken_pair", "leader_off_the_wan",
             "follower_off_the_wan", "lossy_site", "resets", "wrong_clocks", "slow_disks", "power_cut", "restarts_in_catch_up"]
LINKS = ["lossy_links", "udp_blocked", "tcp_blocked", "long_packets_dropped", "delay_step", "muddled_datagrams"]
MEMBERS = ["change_members", "change_members_in_a_storm", "retire_then_kill_all"]
TEAMS = ["destroy_team", "team_returns_empty", "pause_team", "destroy_half", "destroy_both_halves", "destroy_team_in_a_blackout",
         "destroy_team_in_a_spread", "destroy_team_in_a_repair"]
VAULT = ["destroy_team_after_rot", "destroy_team_amid_rot", "destroy_team_after_a_change"]
DURING_A_JOIN = ["isolate", "isolate_one_way", "flap", "kill_leader", "pause_leader", "kill_all", "empty_disks"]
GROUPS = dict(demo=SCENES, cuts=CUTS, nodes=NODE_FAULTS, inside=IN_A_SITE, links=LINKS, members=MEMBERS, index=INDEX_FAULTS,
              slices=SLICE_FAULTS, teams=TEAMS, vault=VAULT)
Ordeals.MEET_A_CUT = Nemesis.MEET_A_CUT + MEMBERS + TEAMS + VAULT + [
    "monkey", "restarts_in_catch_up", "unplug_minority", "unplug_from_site", "power_cut"]
