"""Loses a site for good, and does what docs/losing-a-site.md tells its operator to do, while the load runs."""

import json
import math
import time
import urllib.error
from concurrent.futures import ThreadPoolExecutor

from billing_recorder import ACCOUNT_KIND
from nemesis import READY_LIMIT_S
from wire import now

WARNING_S = 8  # For the recorders to open the accounts whose stories straddle the loss.
FIRST_CREDIT = 3


class Undertaker:
    """What the commands get wrong by themselves goes into the timeline as `broken`. The rest is for loss.py."""

    def __init__(self, nemesis, omens):
        self.nemesis, self.demo, self.site, self.omens = nemesis, nemesis.demo, omens.lost_site, omens
        self.survivors = nemesis.others(self.site)
        self.nodes = self.demo.members(self.site)

    def expect(self, holds, why):
        if not holds:
            self.nemesis.write(do="broken", site=self.site, node="all", why=why, start=now())

    def command(self, *words):
        printed = self.demo.operate(*words, "--json")
        return printed and json.loads(printed)

    def status_code(self, site, node, method, path, units=None):
        body = json.dumps({"units": units} if units else {}).encode()
        try:
            self.demo.fetch(self.demo.cluster["sites"][site][node] + path, body, 3, method)
            return 200
        except urllib.error.HTTPError as refusal:
            return refusal.code
        except OSError:
            return 0

    def statuses(self, sites):
        return [json.loads(self.demo.ask(site, node, "/v1/status") or "{}") for site in sites for node in self.demo.members(site)]

    def wait_until(self, holds):
        limit = now() + READY_LIMIT_S
        while not holds():
            if now() > limit:
                return False
            time.sleep(0.05)
        return True

    def play(self, cut_first, cut_in_census=False):
        self.omens.doomed.set()
        self.expect(not self.command("fence", self.site, "--for-ever"), "a site that serves was fenced")
        time.sleep(WARNING_S)
        self.omens.announce(self.site)
        start = now()
        kills = self.lose(cut_first)
        gone = now()
        self.omens.gone.set()
        self.nemesis.sites = self.survivors
        self.nemesis.hold(4, 6)

        heir = self.command("fence", self.site, "--dry-run")["heir"]
        self.expect(not any(s.get("fenced") for s in self.statuses(self.survivors)), "a dry run fenced it")
        inherited = self.named_by(heir) if heir else []
        times, losses = self.fence(heir or self.survivors[0], cut_in_census)
        self.omens.fenced.set()
        for kill in kills:
            self.nemesis.write(**kill, sure_end=math.inf, end=math.inf)
        self.nemesis.write(do="lose", site=self.site, start=start, gone=gone, **times, heir=heir, inherited=inherited, written_off=losses)
        self.credit(losses)
        if heir:
            self.reopen(heir, gone)
        self.omens.reopened.set()
        self.wake_the_dead()

    def lose(self, cut_first):
        if not cut_first:
            return self.nemesis.strike(self.site, self.nodes, "kill", "lost")
        with self.nemesis.severed(([self.site], self.survivors, False)):
            self.nemesis.hold(3, 4)
            code = self.status_code(self.site, self.nodes[0], "PUT", f"/v1/sites/{self.survivors[0]}/fence")
            self.expect(code != 200, "a minority fenced a site")
            return self.nemesis.strike(self.site, self.nodes, "kill", "lost")

    def named_by(self, heir):
        """The accounts that the heir knows the lost site to have stewarded."""
        names, page = set(), {"next": 0}
        while "next" in page:
            page = json.loads(self.demo.ask(heir, self.demo.members(heir)[0], f"/v1/sites/{self.site}/holdings?from={page['next']}"))
            names.update(part["account"] for part in page["parts"] if "account" in part)
        return sorted(names)

    def fence(self, heir, cut_in_census):
        """The heir's leader dies as the census begins."""
        times, counting = dict(fenced_from=now(), counting_until=dict.fromkeys(self.survivors, now())), set(self.survivors)

        def is_counted():
            asked = now()
            statuses = [s for s in self.statuses(self.survivors) if s.get("fenced") and not s["counting"]]
            counting.difference_update(s["site"] for s in statuses)
            times["counting_until"].update(dict.fromkeys(counting, asked))
            return {s["site"] for s in statuses if s["leads"]} == set(self.survivors)

        with ThreadPoolExecutor() as pool:
            report = pool.submit(self.command, "fence", self.site, "--for-ever")
            self.wait_until(lambda: any(s.get("fenced") for s in self.statuses([heir])))
            pool.submit(self.nemesis.kill_leader, heir)
            if cut_in_census:
                self.nemesis.hold(0, 0.6)
                pool.submit(self.nemesis.isolate, self.nemesis.random.choice(self.survivors))
            self.expect(self.wait_until(is_counted), "the census did not end")
            times["counted"] = now()
        if not report.result():
            raise SystemExit("the fence did not finish; see the nodes' logs")
        self.expect(not report.result()["lost_books"], "one loss lost books")
        return times, {loss["account"]: loss["units"] for loss in report.result()["accounts"]}

    def credit(self, losses):
        """A little for every account, then all for half of them. Two operators give each order at once."""
        totals, half = {account: min(units, FIRST_CREDIT) for account, units in losses.items()}, sorted(losses)[::2]
        for words, raised in (["--all", f"--up-to={FIRST_CREDIT}"], {}), (half, {a: losses[a] for a in half}):
            totals, start = totals | raised, now()
            with ThreadPoolExecutor() as pool:
                reports = list(pool.map(lambda _: self.command("credit", "--machines-stopped", "--without-archive", *words), range(2)))
            self.expect(all(reports), "a credit was refused")
            self.nemesis.write(do="credit", totals=totals, start=start, end=now())
        fixed = {account for account in losses if f".{ACCOUNT_KIND}" not in account}  # A later refund can raise a write-off.
        for account in [account for account in half if account in fixed][:20]:
            code = self.status_code(self.survivors[0], self.demo.members(self.survivors[0])[0], "PUT", f"/v1/accounts/{account}/credit", losses[account] + 1)
            self.expect(code != 200, f"{account} was credited more than was written off")
        listed = {loss["account"]: (loss["units"], loss["credited"]) for loss in self.command("credit")["accounts"] if f".{ACCOUNT_KIND}" not in loss["account"]}
        self.expect(listed == {a: (losses[a], totals[a]) for a in fixed}, "the list of losses and credits changed")

    def note_the_last_write_offs(self) -> None:
        self.nemesis.write(do="written_off", units={loss["account"]: loss["units"] for loss in self.command("credit")["accounts"]})

    def payments(self, until):
        """The operator's own books: every purchase that was sent before the site stopped, acknowledged or not."""
        lines = (line for path in self.demo.folder.parent.glob("calls-*.jsonl") for line in path.read_text().split("\n")[:-1])
        return sorted({(c["account"], c["id"], c["units"]) for c in map(json.loads, lines)
                       if c["op"] == "buy" and c["sent"] <= until and "expect" not in c})

    def reopen(self, heir, gone):
        """Blocks the payments that the heir does not know, and lifts the suspension. Its leader dies meanwhile."""
        path = self.demo.folder.parent / "payments.txt"
        payments = self.payments(gone)
        path.write_text("".join(f"{account} {key} {units}\n" for account, key, units in payments))
        preview, start = self.command("reopen", "--payments", str(path), "--dry-run"), now()
        with ThreadPoolExecutor() as pool:
            pool.submit(self.nemesis.kill_leader, heir)
            report, end = self.command("reopen", "--payments", str(path), "--count", str(len(payments))), now()
        if not (preview and report and report["reopened"]):
            return self.expect(False, "its accounts could not be reopened")

        def listed(printed, state):
            return sorted([p["account"], p["id"]] for p in printed["unmatched"] if p["state"] == state)

        self.expect(not preview["reopened"] and not listed(preview, "blocked"), "a dry run blocked or reopened")
        self.expect(listed(report, "blocked") == listed(preview, "unknown"), "other payments were blocked than the dry run listed")
        self.expect(not listed(report, "credited"), "the heir knows a payment with other units")
        self.nemesis.write(do="reopen", blocked=listed(report, "blocked"), start=start, end=end)

    def wake_the_dead(self):
        """With its disks intact. The audit shows whether the others took anything from it."""
        for node in self.nodes:
            self.demo.order(do="restart", site=self.site, node=str(node))
        halted = self.wait_until(lambda: all("fenced" in str(s.get("alarms")) for s in self.statuses([self.site])))
        self.expect(halted, "a fenced site raised no alarm")
        self.expect(not any(self.demo.ask(self.site, node, "/readyz") for node in self.nodes), "a fenced site is ready")
        self.demo.order(do="kill", site=self.site, node="all")
