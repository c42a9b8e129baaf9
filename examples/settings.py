"""The options with which each example finds its cluster."""

import argparse
import json
from pathlib import Path

from escrow_client import Client


def parser(description: str | None) -> argparse.ArgumentParser:
    options = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    options.add_argument("--demo", type=Path, default=Path(".demo/demo.json"), help="the file that the demo writes")
    options.add_argument("--site", default="iad", help="the nearest site")
    return options


def connect(options: argparse.Namespace, fails_over: bool = True) -> Client:
    demo = json.loads(options.demo.read_text())
    nearest_first = {options.site: demo["sites"][options.site]} | (demo["sites"] if fails_over else {})
    return Client(nearest_first, token=demo["token"], ca_file=demo.get("ca"))
