"""What the scripted cases of `spot` are written with."""

import http.client
import json
import random
import shutil
import time
from urllib.parse import quote

from lab import Lab
from wire import mint, now

SPOTS: dict[str, tuple] = {}
BROKEN: list[str] = []


def spot(sites="iad,fra,sin", nodes=1, **options):
    """Of iad, fra and sin, only fra is a steward."""
    return lambda case: SPOTS.setdefault(case.__name__, (case, sites, nodes, options))


def expect(holds, promise, seen=""):
    print(f"    {'holds ' if holds else 'BROKEN'} {promise}{': ' if seen != '' else ''}{seen!s:.300}", flush=True)
    BROKEN.extend([promise] * (not holds))


def until(holds, limit_s=30):
    limit = now() + limit_s
    while not (result := holds()) and now() < limit:
        time.sleep(0.1)
    return result


class Cluster(Lab):
    def call(self, method, path, site="iad", node=0, body=None, timeout_s=5, token=None, **headers):
        """The reply's body, with its `status`, its `code` and the seconds that it `took`."""
        link = (http.client.HTTPSConnection if self.tls else http.client.HTTPConnection)(self.address(site, node), 8100, timeout=timeout_s)
        headers = {k.replace("_", "-"): v for k, v in headers.items() if v is not None}
        if token != "":
            headers["Authorization"] = "Bearer " + (token or self.cluster["token"])
        start = now()
        try:
            link.request(method, path, body, headers)
            reply = link.getresponse()
            self.headers, text = reply.headers, reply.read().decode()
            return {"code": "yes", **(json.loads(text) if text.startswith("{") else dict(text=text)),
                    "status": reply.status, "took": round(now() - start, 3)}
        except (OSError, http.client.HTTPException):
            return dict(code="timeout", status=0)
        finally:
            link.close()

    def write(self, kind, account, key, units, site, node, **more):
        return self.call("POST", f"/v1/accounts/{account}/{kind}", site, node, json.dumps(dict(units=units)), Idempotency_Key=key, **more)

    def buy(self, account, key, units, site="fra", node=0, **more):
        return self.write("purchases", account, key, units, site, node, **more)

    def redeem(self, account, key, units, site="iad", node=0, **more):
        return self.write("redemptions", account, key, units, site, node, **more)

    def lookup(self, account, key, site="iad", node=0, **more):
        return self.call("GET", f"/v1/accounts/{account}/redemptions/{quote(key, safe='')}", site, node, **more)

    def hold(self, account: str, key: str, units: int, site: str = "iad", timeout_s: int = 3600) -> dict:
        return self.call("POST", f"/v1/accounts/{account}/holds", site, 0, json.dumps(dict(units=units, timeout_s=timeout_s)), Idempotency_Key=key)

    def on_hold(self, action: str, account: str, key: str, at: str = "iad", site: str = "", **body: int) -> dict:
        """With no action it reads the hold. The call goes to `site`, or else to the hold's own."""
        path = f"/v1/accounts/{account}/holds/{at}/{quote(key, safe='')}"
        return self.call("POST", f"{path}/{action}", site or at, 0, json.dumps(body)) if action else self.call("GET", path, site or at)

    def balance(self, account, site="fra", node=0, **more):
        return self.call("GET", f"/v1/accounts/{account}", site, node, **more)

    def held(self, account, site, node=0):
        return self.call("GET", f"/v1/accounts/{account}?view=local", site, node).get("held")

    def surely(self, call, *words, **more):
        """For setting up."""
        assert until(lambda: call(*words, **more)["code"] == "yes", 20), (words, call(*words, **more))

    def open(self, *accounts, units=900):
        for account in accounts:
            self.surely(self.buy, account, "opening", units)
        time.sleep(1.5)

    def pass_time(self, seconds, *sites):
        """With a few calls, as a site that is in use has."""
        end = now() + seconds
        while now() < end:
            for site in sites:
                self.redeem("busy", f"tick-{now()}", 1, site)
            time.sleep(0.2)

    def cut(self, site):
        return self.apart([self.subnet(site)], [self.subnet(s) for s in self.names if s != site])

    def apart(self, a, b):
        return self.filtering((a, b, "drop"), (b, a, "drop"))

    def no_udp(self):
        return self.filtering(*(([self.subnet(a)], [self.subnet(b)], "ip protocol udp drop") for a in self.names for b in self.names if a != b))

    def ready(self, site, nodes=None):
        return all(self.ask(site, node, "/readyz") for node in nodes or self.members(site))

    def leader(self, site):
        return until(lambda: [n for n in self.members(site) if self.leads(site, n)])[0]

    def followers(self, site):
        leader = self.leader(site)
        return [n for n in self.members(site) if n != leader]

    def do(self, what, site, *nodes):
        for node in nodes or self.members(site):
            self.order(what, site, node)

    def alarms(self, site, node=0):
        return self.status(site, node).get("alarms", [])

    def clock(self, site, error_s):
        for node in self.members(site):
            self.set_knobs(site, node, clock_s=error_s)

    def everyone(self):
        return [(site, node) for site in self.names for node in self.members(site)]

    def restart_from(self, site, nodes, copy):
        self.do("kill", site, *nodes)
        for home in (self.home(site, node) for node in nodes):
            copy(home, home.with_suffix(".image"))
        self.do("restart", site, *nodes)

    def take_images(self, site):
        self.restart_from(site, self.members(site), shutil.copytree)
        assert until(lambda: self.ready(site))

    def restore_images(self, site, nodes):
        self.do("kill", site, *nodes)
        for node in nodes:
            self.reboot(site, node)
        self.restart_from(site, nodes, lambda home, image: shutil.rmtree(home) or image.rename(home))


def minted(site, age_s=0):
    return mint(site, random, age_s)
