"""Production nodes on a real network of their own, as root on Linux: what `--lab` uses in place of the demo.

Each node has its own network namespace and address, 10.SITE.0.NODE, and this process's namespace routes between them.
Packets between sites pass through a delay line. Faults are nftables rules, so TCP meets them as it would in production.
"""

import heapq
import fcntl
import itertools
import json
import multiprocessing
import os
import random
import select
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from nemesis import ESCROW, UNDECIDED, Demo
from wire import now

WAN = ESCROW.parent / "workloads" / "wan-12.json"
ROUTER = "169.254.0.1"
SPARE_NODES = 12  # Addresses kept free in each site, for nodes that are added later.
JAVA_OPTS = "-Xmx900m -Xms128m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
NOISE_S = 0.03
NOT_SET_UP = 3
RESERVE_KB, INTERVALS_IN_A_DISK = 64 << 10, 12  # How a node fits its log to its disk.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <time.h>
#include <unistd.h>
static long none[2]; static volatile long *knobs = none; /* The wall clock's error in seconds, and a sync's delay in ms. */
__attribute__((constructor)) static void start(void) {
  int file = open(getenv("LAB_KNOBS"), O_RDONLY);
  if (file >= 0) { knobs = mmap(0, 16, PROT_READ, MAP_SHARED, file, 0); close(file); }
}
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
int clock_gettime(clockid_t clock, struct timespec *time) {
  REAL(clock_gettime); int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += knobs[0];
  return result;
}
int fsync(int file) { REAL(fsync); if (knobs[1]) usleep(1000 * knobs[1]); return real(file); }
int fdatasync(int file) { REAL(fdatasync); if (knobs[1]) usleep(1000 * knobs[1]); return real(file); }
/* A node that thinks its disk small keeps its log short. The free space stays as it is. */
#define SHRINK(name) int name(const char *path, struct name *disk) { \
  REAL(name); int result = real(path, disk); char *kb = getenv("LAB_DISK_KB"); \
  if (!result && kb) disk->f_blocks = atol(kb) * 1024 / disk->f_frsize; \
  return result; }
SHRINK(statvfs) SHRINK(statvfs64)
"""


def prepare(disks=False):
    """Says what is missing, and builds while there is still a network to build with."""
    tools = dict(nft="nftables", ip="iproute2", cc="gcc", unshare="util-linux", nsenter="util-linux",
                 **{"mkfs.ext4": "e2fsprogs"} if disks else {})
    missing = [f"{tool} ({package})" for tool, package in tools.items() if not shutil.which(tool)]
    missing += [device for device in ["/dev/net/tun", *["/dev/loop-control"] * disks] if not os.path.exists(device)]
    missing += ["root"] * (os.geteuid() != 0)
    if not missing and subprocess.run(["unshare", "-n", "-m", "true"]).returncode:
        missing.append("the right to make network and mount namespaces")
    if not missing and subprocess.run([ESCROW, "--help"], stdout=subprocess.DEVNULL).returncode:
        missing.append("a build of ./escrow")
    if missing:
        print("the lab runs on Linux, and here it lacks: " + ", ".join(missing), file=sys.stderr)
        sys.exit(NOT_SET_UP)


def shorten_logs(interval_kb):
    """Nodes that start from now on save a checkpoint after so much log, and spread one after four times as much."""
    os.environ["LAB_DISK_KB"] = str(RESERVE_KB + INTERVALS_IN_A_DISK * interval_kb)


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def delay_line(tun, rtt_ms, added_ms, muddle, noise_path):
    """`added_ms` is by pair of sites. `muddle` is the share of datagrams that come twice, the copy up to 2 s late."""
    held, serial, count = [], itertools.count(), len(rtt_ms)
    with open(noise_path, "a", buffering=1) as noise:
        while True:
            select.select([tun], [], [], max(0, held[0][0] - now()) if held else None)
            try:
                for _ in range(200):
                    packet = os.read(tun, 2048)
                    if packet[0] >> 4 != 4 or packet[12] != 10:
                        continue
                    a, b = packet[13] - 1, packet[17] - 1
                    due = now() + (rtt_ms[a][b] / 2 + added_ms[a * count + b]) / 1000
                    if packet[9] == 17 and random.random() < muddle.value:
                        heapq.heappush(held, (due + 2 * random.random() ** 3, next(serial), packet))
                        due += 0.03 * random.random()
                    heapq.heappush(held, (due, next(serial), packet))
            except BlockingIOError:
                pass
            if held and now() - held[0][0] > NOISE_S:
                print(json.dumps(dict(what="the delay line", sent=held[0][0], got=now())), file=noise)
            while held and held[0][0] <= now():
                os.write(tun, heapq.heappop(held)[2])


def canary(folder, noise_path):
    """Notes when this machine itself was slow to wake a process or to sync a file, or had no processor to spare."""
    def idle_s():
        rows = [row.split() for row in Path("/proc/stat").read_text().splitlines() if row.startswith("cpu")][1:]
        return sum(int(rows[cpu][4]) + int(rows[cpu][5]) for cpu in os.sched_getaffinity(0)) / 100

    looked, idle = now(), idle_s()
    file = os.open(folder / "canary", os.O_CREAT | os.O_WRONLY)
    with open(noise_path, "a", buffering=1) as noise:
        while True:
            if now() > looked + 1:
                if idle_s() - idle < 0.05 * len(os.sched_getaffinity(0)) * (now() - looked):
                    print(json.dumps(dict(what="the processors", sent=looked, got=now())), file=noise)
                looked, idle = now(), idle_s()
            for what, act in ("the scheduler", lambda: time.sleep(0.01)), ("the disk", lambda: os.pwrite(file, b"x", 0) and os.fdatasync(file)):
                before = now()
                act()
                if now() - before > NOISE_S + 0.01:
                    print(json.dumps(dict(what=what, sent=before, got=now())), file=noise)


class Lab(Demo):
    def __init__(self, folder, sites, nodes, tls=False, retention_s=None, newcomer=None, before_the_start=None, disks=False, release=ESCROW, parts=None):
        """`nodes` is the size of every site, or a list with each site's size. A newcomer gets the last. `release` is the command to run."""
        self.folder, self.tls, self.disks, self.release, self.attended = folder, tls, disks, release, True
        self.prod, self.names = folder / "prod", sites.split(",") + [newcomer] * bool(newcomer)
        self.releases = {}  # By node, for those that run another release.
        sizes = nodes if isinstance(nodes, list) else [nodes]
        self.sizes = dict(itertools.zip_longest(self.names, sizes, fillvalue=sizes[-1]))
        self.spaces, self.processes, self.chains, self.lock = {}, {}, itertools.count(), threading.RLock()
        self.roster, self.daemons, self.filters = {s: list(range(self.sizes[s])) * (s != newcomer) for s in self.names}, [], set()
        self.asking, self.named, self.confirming = set(), set(), threading.Lock()
        folder.mkdir()
        self.memory = Path(tempfile.mkdtemp(prefix="escrow-lab-", dir="/dev/shm"))
        wan = json.loads(WAN.read_text())
        rtt_ms = [[wan["rtt_ms"][wan["sites"].index(a)][wan["sites"].index(b)] for b in self.names] for a in self.names]
        try:
            self.wire_up(rtt_ms)
            self.init(*(f"--site={self.hosts(s)}" for s in sites.split(",")), f"--wan={WAN}", *[f"--parts={parts}"] * bool(parts))
            if retention_s:
                self.edit(lambda file: file.update(retention_s=retention_s))
            if tls:
                os.environ["SSL_CERT_FILE"] = str(self.prod / "tls" / "ca.pem")
            urls = {s: [f"http{'s' * tls}://{self.address(s, n)}:8100" for n in range(self.sizes[s] + SPARE_NODES)] for s in self.names}
            self.cluster = dict(token=(self.prod / "tokens" / "admin").read_text().strip(), sites=urls, rtt_ms=rtt_ms,
                                retention_s=retention_s)
            everyone = [(s, n) for s in self.names for n in self.roster[s]]
            self.hand_out(everyone)
            if before_the_start:
                before_the_start(self)
            for site, node in (n for n in everyone if not self.pid(*n)):
                self.start(site, node)
            limit = now() + 90
            while not all(self.ask(site, node, "/readyz") for site, node in everyone):
                if now() > limit:
                    raise SystemExit(f"the nodes did not start; see {folder}")
                time.sleep(0.2)
            self.cluster.update(stewards=self.stewards(), parts=self.parts())
        except BaseException:
            self.stop()
            raise

    # The network.

    def wire_up(self, rtt_ms):
        tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"wan", 0x1001))  # TUNSETIFF, with bare IP packets.
        inside = "".join(f"ip rule add pref 20 from {self.subnet(s)} to {self.subnet(s)} lookup main\n" for s in self.names)
        shell(f"""cd /proc/sys/net/ipv4; echo 1 >ip_forward; for c in all default wan; do echo 0 >conf/$c/rp_filter; done
            ip link set lo up; ip link set wan txqueuelen 20000 up; ip route add default dev wan table 100
            ip rule add pref 10 iif wan lookup main
            {inside}ip rule add pref 30 from 10.0.0.0/8 to 10.0.0.0/8 lookup 100; nft add table ip lab""")
        self.added_ms, self.muddle = multiprocessing.RawArray("d", len(self.names) ** 2), multiprocessing.RawValue("d")
        noise = self.folder.parent / "noise.jsonl"
        for target, args in (delay_line, (tun, rtt_ms, self.added_ms, self.muddle, noise)), (canary, (self.folder, noise)):
            self.daemons.append(multiprocessing.Process(target=target, args=args, daemon=True))
            self.daemons[-1].start()
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", self.folder / "shim.so"], input=SHIM.encode(), check=True)

    def address(self, site, node):
        return f"10.{self.names.index(site) + 1}.0.{node + 1}"

    def subnet(self, site):
        return f"10.{self.names.index(site) + 1}.0.0/16"

    def hosts(self, site):
        return f"{site}={','.join(self.address(site, n) for n in range(self.sizes[site]))}"

    def space(self, site, node):
        if (site, node) not in self.spaces:
            holder = self.spaces[site, node] = subprocess.Popen(["unshare", "-n", "cat"], stdin=subprocess.PIPE)
            while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.005)
            link, address = f"{site}{node}", self.address(site, node)
            shell(f"""ip link add {link} type veth peer name eth0 netns {holder.pid}; ip addr add {ROUTER}/32 dev {link}
                ip link set {link} up; ip route add {address}/32 dev {link}
                nsenter -t {holder.pid} -n sh -ec 'ip link set lo up; ip addr add {address}/32 dev eth0; ip link set eth0 up
                    ip route add default via {ROUTER} dev eth0 onlink'""")
        return self.spaces[site, node].pid

    @contextmanager
    def filtering(self, *rules):
        """Each rule is (sources, destinations, what follows in nftables). Packets on their way still arrive, and callers' pass."""
        chain = f"ip lab f{next(self.chains)}"
        lines = [f"add rule {chain} iifname != wan ip saddr {{ {', '.join(a)} }} ip daddr {{ {', '.join(b)} }} {rest}"
                 for a, b, rest in rules]
        self.nft(f"add chain {chain} {{ type filter hook forward priority 0; }}", *lines)
        self.filters.add(chain)
        try:
            yield
        finally:
            self.filters.discard(chain)
            self.nft(f"flush chain {chain}", f"delete chain {chain}")

    def nft(self, *lines):
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines).encode() + b"\n", check=True)

    # The files.

    def escrow(self, *words):
        return subprocess.run([self.release, *words], capture_output=True, text=True,
                              env={**os.environ, "ESCROW_TOKEN": getattr(self, "cluster", {}).get("token", "")})

    def init(self, *words):
        trial = 1 in self.sizes.values() and self.release == ESCROW  # Earlier releases lack the option.
        done = self.escrow("init", self.prod, *words, *["--trial"] * trial)
        if done.returncode:
            raise SystemExit(done.stderr)

    def edit(self, change):
        file = json.loads((self.prod / "cluster.json").read_text())
        result = change(file)
        (self.prod / "cluster.json").write_text(json.dumps(file))
        return result

    def list_node(self, site):
        def append(file):
            nodes = file["sites"][self.names.index(site)]["nodes"]
            address = self.address(site, len(nodes))
            nodes.append(dict(name=f"{site}-{len(nodes)}", peer=f"{address}:7100", http=f"{address}:8100", grpc=f"{address}:8200"))
            return len(nodes) - 1

        with self.lock:
            return self.edit(append)

    def retire(self, site, node):
        with self.lock:
            self.edit(lambda file: file["sites"][self.names.index(site)].setdefault("retired", []).append(f"{site}-{node}"))

    def take_back(self, site, node):
        def change(file):
            listed = file["sites"][self.names.index(site)]
            listed["retired"].remove(f"{site}-{node}")
            listed.setdefault("returned", []).append(f"{site}-{node}")

        with self.lock:
            self.edit(change)

    def home(self, site, node):
        return self.folder / f"{site}-{node}"

    def hand_out(self, nodes, within_s=0):
        for site, node in nodes:
            home = self.home(site, node)
            (home / "tls").mkdir(parents=True, exist_ok=True)
            own = [f"tls/{name}" for name in ("ca.pem", "nodes.pem", f"{site}-{node}.pem", f"{site}-{node}.key")]
            with self.lock:
                for name in ["token-keys.json", *own * self.tls, "cluster.json"]:
                    shutil.copy(self.prod / name, home / "new")
                    (home / "new").rename(home / name)
            time.sleep(within_s / len(nodes))

    # The disks. With `disks`, each node has an ext4 of its own, and whenever it is killed, that loses what was not synced.

    def data(self, site, node):
        return self.home(site, node) / ("disk/data" if self.disks else "data")

    def mount(self, site, node):
        disk = self.home(site, node) / "disk"
        if not disk.exists():
            shell(f"mkdir {disk}; truncate -s 4G {disk}.img; mkfs.ext4 -q -F {disk}.img")
        if not disk.is_mount():
            shell(f"mount -o loop {disk}.img {disk}")

    def lose_power(self, site, node):
        disk = self.home(site, node) / "disk"
        assert disk.is_mount()
        handle = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(handle, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, with no flush of the journal.
        os.close(handle)
        # Another thread's child may hold the handle until it has started.
        shell(f"for pause in 0.1 0.2 0.5 1; do umount {disk} && exit; sleep $pause; done; umount {disk}")
        self.mount(site, node)
        self.reboot(site, node)

    def runtime(self, site, node):
        """It stands for the machine's memory, so no image holds it."""
        return self.memory / f"{site}-{node}"

    def reboot(self, site, node):
        shutil.rmtree(self.runtime(site, node), ignore_errors=True)

    def attend(self, site, node, process):
        """An operator does what the alarm asks of a node, but only if no other site can vouch for it."""
        while process.poll() is None and not (status := self.status(site, node)).get("ready"):
            alarms = str(status.get("alarms"))
            is_safe = "without their data" not in alarms  # No scene empties a majority's disks, and that word could lose a yes.
            if self.attended and is_safe and "confirm-nodes" in alarms and ("founded" in alarms or not self.can_be_vouched_for(site)):
                self.confirm(site)
            time.sleep(1)

    def confirm(self, site):
        """One command names all the sites that ask within a second, but for those that a running command has named."""
        with self.confirming:
            if site in self.asking | self.named:
                return
            self.asking.add(site)
        time.sleep(1)
        with self.confirming:
            sites, self.asking = self.asking, set()
            self.named |= sites
        if sites:
            self.confirm_nodes(*sorted(sites))
        with self.confirming:
            self.named -= sites

    def confirm_nodes(self, *sites):
        times = ((site, self.newest_entry(site, self.members(site))) for site in sites)
        return self.operate("confirm-nodes", *sites, *(f"--newest-entry={site}={time}" for site, time in times if time))

    def newest_entry(self, site, nodes):
        """The time that an operator must confirm, or nothing if these nodes have no data."""
        return max(self.status(site, node).get("newest_entry", "") for node in nodes)

    def can_be_vouched_for(self, site):
        """Whether the network is whole, and another site's leader has lately reached this site, and reaches over half of the sites without it."""
        if self.filters:
            return False
        statuses = (self.status(other, node) for other in self.names if other != site for node in self.members(other))
        reaches = (status["reach"] for status in statuses
                   if status.get("leads") and status.get("ready") and site in status.get("reached_lately", [site]))
        return any(site in reach and 2 * sum(how == "up" for name, how in reach.items() if name != site) > len(reach) for reach in reaches)

    # The processes.

    def members(self, site):
        return list(self.roster[site])

    def set_knobs(self, site, node, clock_s=0, sync_ms=0):
        with open(os.open(self.home(site, node) / "knobs", os.O_CREAT | os.O_RDWR), "r+b") as file:
            file.write(struct.pack("qq", clock_s, sync_ms))

    def start(self, site, node):
        home, has_run = self.home(site, node), (site, node) in self.processes
        if self.disks:
            self.mount(site, node)
        if not (home / "knobs").exists():
            self.set_knobs(site, node)
        env = {**os.environ, "ESCROW_BUILT": "1", "ESCROW_JAVA_OPTS": os.environ.get("LAB_JAVA_OPTS", JAVA_OPTS),
               "LD_PRELOAD": str(self.folder / "shim.so"), "LAB_KNOBS": str(home / "knobs")}
        with open(home / "node.log", "a") as log:
            self.processes[site, node] = subprocess.Popen(
                ["nsenter", "-t", str(self.space(site, node)), "-n", self.releases.get((site, node), self.release), "node",
                 "--config", home / "cluster.json", "--name", f"{site}-{node}", "--data", self.data(site, node), "--runtime", self.runtime(site, node),
                 "--token-keys", home / "token-keys.json", *["--found"] * (not has_run),
                 *(["--tls", home / "tls"] if self.tls else ["--insecure"])], stdout=log, stderr=log, env=env)
        if has_run and not self.runtime(site, node).exists():
            threading.Thread(target=self.attend, args=(site, node, self.processes[site, node]), daemon=True).start()

    def pid(self, site, node):
        process = self.processes.get((site, node))
        return process.pid if process and process.poll() is None else None

    def order(self, do, site, node):
        for number in self.members(site) if node == "all" else [int(node)]:
            if self.pid(site, number):
                self.processes[site, number].send_signal(dict(pause=signal.SIGSTOP, resume=signal.SIGCONT).get(do, signal.SIGKILL))
                if do in ("kill", "restart"):
                    self.processes[site, number].wait()
                    if self.disks:
                        self.lose_power(site, number)
            if do == "restart":
                self.start(site, number)

    def freeze(self, nodes):
        """So that all of them stop in the same instant, however long each takes to switch off."""
        for site, node in nodes:
            self.order("pause", site, node)

    def status(self, site, node):
        return json.loads(self.ask(site, node, "/v1/status") or "{}")

    def operate(self, *words):
        for _ in range(3):
            done = self.escrow(*words, "--config", self.prod / "cluster.json", *(["--ca", self.prod / "tls" / "ca.pem"] if self.tls else ["--insecure"]))
            if done.returncode != UNDECIDED:
                break
        print(f"  escrow {' '.join(words[:4])}: {done.stderr.strip()[:200] or done.returncode or 'done'}", flush=True)
        return done.stdout if done.returncode == 0 else None

    def stop(self):
        for process in *self.processes.values(), *self.spaces.values():
            process.kill()
            process.wait()
        shutil.rmtree(self.memory, ignore_errors=True)
        for image in self.folder.glob("*/disk.img"):
            subprocess.run(["umount", image.with_suffix("")])
            image.unlink()
        for daemon in self.daemons:
            daemon.kill()
