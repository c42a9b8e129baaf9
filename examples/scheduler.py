"""Runs a command as a job that costs one unit for each second that it has begun.

It reserves the most that the job may cost, stops the job at that limit, and captures what it did
cost. A job that fails is free. If the scheduler dies, the hold times out and the units come back.
"""

import math
import subprocess
import sys
import time
from collections.abc import Callable
from typing import TypeVar

import settings
from escrow_client import Client, Problem

SETTLING_S = 300
"""By how much the hold outlasts the job's limit."""

T = TypeVar("T")


def decided(call: Callable[[], T]) -> T:
    """An undecided call may have counted, so it is repeated as it was."""
    while isinstance(result := call(), Problem) and result.undecided:
        print(f"no decision yet: {result.detail}", file=sys.stderr)
        time.sleep(1)
    return result


def run(command: list[str], limit_s: int) -> int:
    """Returns the job's cost."""
    start = time.monotonic()
    try:
        subprocess.run(command, timeout=limit_s, check=True)
    except subprocess.TimeoutExpired:
        return limit_s
    except (subprocess.CalledProcessError, OSError):
        return 0
    return min(limit_s, math.ceil(time.monotonic() - start))


def schedule(escrow: Client, account: str, job: str, limit_s: int, command: list[str]) -> str:
    hold = decided(lambda: escrow.hold(account, job, limit_s, timeout_s=limit_s + SETTLING_S))
    if isinstance(hold, Problem):
        sys.exit(f"not started: {hold.code}: {hold.detail}")
    if hold.state != "open":
        sys.exit(f"not started: its hold is {hold.state} already")

    site = hold.site
    cost = run(command, limit_s)
    if cost == 0:
        escrow.release(account, site, job)  # If this fails, the hold's timeout does the same.
        sys.exit("the job failed, and costs nothing")
    charge: object = decided(lambda: escrow.capture(account, site, job, cost))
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
    with settings.connect(options) as client:
        print(schedule(client, options.account, options.job, options.limit, options.command))
