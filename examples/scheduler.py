"""Runs a command as a job that costs one unit for each second that it has begun.

It reserves the most that the job may cost, stops the job at that limit, and captures what it did
cost. A job that fails is free. A scheduler that is told to stop ends its job, and stays until
it has charged for it. While the hold's site is out of reach, it also charges at another site.
If it is killed outright, the hold times out and the units come back, so run it under a supervisor
that ends its children too, as systemd does.

Copies of one job take turns on this machine. A queue that feeds several machines must see to that.
Only a hold's own site knows that its job has run, so send each delivery of a job to the same site.
"""

import contextlib
import fcntl
import hashlib
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

import settings
from escrow_client import Client, Hold, Problem

SETTLING_S = 300
"""By how much the hold outlasts the job's limit."""

LOCKS = Path(tempfile.gettempdir(), f"escrow-scheduler-{os.getuid()}")
"""An empty file, in which each running job locks one byte."""

T = TypeVar("T")


def decided(call: Callable[[], T]) -> T:
    """An undecided call may have counted, so it is repeated as it was."""
    while isinstance(result := call(), Problem) and result.undecided:
        print(f"no decision yet: {result.detail}", file=sys.stderr)
        time.sleep(1)
    return result


@contextlib.contextmanager
def only_copy(account: str, job: str) -> Iterator[None]:
    """Every delivery of a job shares its hold, so one that failed would release another's units."""
    byte = int.from_bytes(hashlib.sha256(repr((account, job)).encode()).digest()[:7], "big")
    with open(LOCKS, "a") as locks:
        try:
            fcntl.lockf(locks, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, byte)
        except OSError:
            sys.exit("not started: it is running already")
        yield


def defer_stops() -> set[int]:
    """From now on, a signal to stop is only noted in the returned set, so that it cannot cut a charge short."""
    stops: set[int] = set()
    for stop in signal.SIGTERM, signal.SIGHUP, signal.SIGINT:
        signal.signal(stop, lambda number, _frame: stops.add(number))
    return stops


def run(command: list[str], limit_s: int, stops: set[int]) -> int:
    """Returns the job's cost, once the job and all that it has started are stopped."""
    start = time.monotonic()
    try:
        job = subprocess.Popen(command, start_new_session=True)
    except OSError:
        return 0
    try:
        while job.poll() is None and not stops and time.monotonic() - start < limit_s:
            time.sleep(0.02)
        if job.returncode and not stops:  # A supervisor may have sent its signal to the job too.
            return 0
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(job.pid, signal.SIGKILL)
        job.wait()
    return min(limit_s, math.ceil(time.monotonic() - start))


def capture(escrow: Client, anywhere: Client, account: str, site: str, job: str, cost: int) -> Hold | Problem:
    """The ID counts once, wherever it is charged. Only the capture tells later deliveries that the job has run."""
    result = escrow.capture(account, site, job, cost)
    if isinstance(result, Problem) and result.undecided:
        anywhere.redeem(account, job, cost)  # This process may not outlast the outage.
    return result


def reserve(escrow: Client, account: str, job: str, limit_s: int) -> Hold | Problem:
    """A hold that an earlier delivery has made keeps its timeout, so it is extended."""
    timeout_s = limit_s + SETTLING_S
    hold = escrow.hold(account, job, limit_s, timeout_s=timeout_s)
    if isinstance(hold, Hold) and hold.replayed and hold.state == "open":
        return escrow.extend(account, hold.site, job, timeout_s)
    return hold


def schedule(escrow: Client, anywhere: Client, account: str, job: str, limit_s: int, command: list[str]) -> str:
    hold = decided(lambda: reserve(escrow, account, job, limit_s))
    if isinstance(hold, Problem):
        sys.exit(f"not started: {hold.code}: {hold.detail}")
    if hold.state != "open":
        sys.exit(f"not started: its hold is {hold.state} already")

    site = hold.site
    cost = run(command, limit_s, defer_stops())
    if cost == 0:
        escrow.release(account, site, job)  # If this fails, the hold's timeout does the same.
        sys.exit("the job failed, and costs nothing")
    charge: object = decided(lambda: capture(escrow, anywhere, account, site, job, cost))
    if isinstance(charge, Problem) and charge.state == "timed_out":
        charge = decided(lambda: escrow.redeem(account, job, cost))
    if isinstance(charge, Problem):
        sys.exit(f"the job ran, but was not charged: {charge.code}: {charge.detail}")
    return f"charged {cost} of the {limit_s} units that were held"


if __name__ == "__main__":
    parser = settings.parser(__doc__)
    parser.add_argument("account")
    parser.add_argument("job", help="the job's ID, which is charged at most once")
    parser.add_argument("limit", type=int, help="the most seconds that it may run")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    with (
        only_copy(options.account, options.job),
        settings.connect(options, fails_over=False) as home,
        settings.connect(options) as any_site,
    ):
        print(schedule(home, any_site, options.account, options.job, options.limit, options.command))
