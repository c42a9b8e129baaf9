"""Times the Python library's batches, or bare requests to /v1/batch. See `run`."""

import json
import ssl
import statistics
import sys
import time
import uuid
from collections import defaultdict
from http.client import HTTPSConnection
from pathlib import Path

from escrow_client import Client

interface, demo, sizes = sys.argv[1], json.loads(Path(sys.argv[2]).read_text()), map(int, sys.argv[3:])
escrow = Client({"iad": demo["sites"]["iad"]}, token=demo["token"], ca_file=demo["ca"], timeout_s=60)
tls = ssl.create_default_context(cafile=demo["ca"])
node = HTTPSConnection(demo["sites"]["iad"][0].removeprefix("https://"), context=tls)


def by_library(calls):
    return map(vars, escrow.batch(calls))


def by_http(calls):
    """Nothing is retried, so it sends no more of one account's refunds at once than a site lets wait."""
    return [result for start in range(0, len(calls), 4_000) for result in post(calls[start:start + 4_000])]


def post(calls):
    body = json.dumps({"calls": calls}).replace("total_units", "units")
    headers = {"Authorization": f"Bearer {demo['token']}", "Content-Type": "application/json", "Prefer": "wait=30"}
    node.request("POST", "/v1/batch", body, headers)
    return json.load(node.getresponse())["results"]


def steps(size):
    """Each has an op, its calls, and a member that all their results must have."""
    account, jobs = str(uuid.uuid4()), [str(uuid.uuid4()) for _ in range(size)]
    assert escrow.purchase(account, "opening", 10**9) and escrow.redeem(account, "first", 1)
    yield "purchase", [{"account": job, "id": "opening", "units": 50} for job in jobs], ("units", 50)
    yield "hold", [{"account": account, "id": job, "units": 10} for job in jobs], ("state", "open")
    yield "capture", [{"account": account, "site": "iad", "id": job, "units": 7} for job in jobs], ("captured", 7)
    yield "refund", [{"account": account, "id": job, "total_units": 2} for job in jobs], ("units", 2)
    yield "balance", [{"account": job} for job in jobs], ("remaining", 50)


for size in sizes:
    times = defaultdict(list)
    for _ in range(8):
        for op, members, (name, right) in steps(size):
            calls = [{"op": op} | each for each in members]
            start = time.monotonic()
            results = (by_http if interface == "http" else by_library)(calls)
            times[op].append(1000 * (time.monotonic() - start))
            wrong = [result for result in results if result.get(name) != right]
            assert not wrong, (op, len(wrong), wrong[0])
    medians = (f" {op} {statistics.median(ms[3:]):7.1f}" for op, ms in times.items())
    print(f"{interface:10} {size:6}", *medians, flush=True)
