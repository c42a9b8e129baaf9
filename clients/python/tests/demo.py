"""The running demo whose demo.json is named by ESCROW_DEMO."""

import json
import os
import time
import urllib.request
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from escrow_client import Balance, Client

FILE = json.loads(Path(os.environ["ESCROW_DEMO"]).read_text())
PATIENCE_S = 60


def client(*sites: str, **settings: Any) -> Client:
    defaults = {"token": FILE["token"], "ca_file": FILE.get("ca"), "timeout_s": PATIENCE_S}
    return Client({site: FILE["sites"][site] for site in sites}, **(defaults | settings))


def account_with(units: int) -> str:
    account = f"auth0|{uuid.uuid4()}"
    with client("iad") as escrow:
        assert escrow.purchase(account, "opening", units)
    return account


def order(**members: object) -> None:
    headers = {"Authorization": f"Bearer {FILE['token']}"}
    request = urllib.request.Request(FILE["control"], json.dumps(members).encode(), headers)
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.05)


def wait_for_available(account: str, units: int) -> None:
    with client("iad") as escrow:
        wait_until(lambda: isinstance(found := escrow.balance(account), Balance) and found.available == units)
