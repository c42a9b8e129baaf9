#!/usr/bin/env python3
"""Turns one month of an archive into invoices, as CSV on standard output.

Example: examples/invoices.py .demo/archive 2027-01 --price 0.25 --draft
"""

import argparse
import csv
import os
import sqlite3
import sys
from collections.abc import Iterator
from contextlib import closing, contextmanager
from datetime import datetime, timedelta, timezone
from decimal import ROUND_HALF_UP, Decimal
from pathlib import Path

COLUMNS = ["account", "purchased", "redeemed", "refunded", "withdrawn", "billed", "amount"]

# A duplicate undoes a charge, and any of its refunds, that another site has too.
USAGE = """
SELECT account,
  sum(units * (type = 'purchase')),
  sum(charged * (undoes_or_is = 'redemption')),
  sum(units * (type = 'refund') - refunded),
  sum(charged * (undoes_or_is = 'withdrawal'))
FROM (
  SELECT *, CASE type WHEN 'duplicate' THEN -units ELSE units END AS charged, CASE
    WHEN type != 'duplicate' THEN type
    WHEN ref IN (SELECT ref FROM events WHERE type = 'withdrawal') THEN 'withdrawal'
    ELSE 'redemption' END AS undoes_or_is
  FROM events WHERE time_ms >= :since AND time_ms < :until)
GROUP BY account ORDER BY account
"""

INCOMPLETE_SITES = """
SELECT site FROM sites WHERE state != 'fenced' AND through_ms < :until
UNION SELECT site FROM gaps WHERE until_ms >= :since AND since_ms < :until
UNION SELECT 'any site' WHERE NOT EXISTS (SELECT * FROM sites)
"""


def month(text: str) -> dict[str, int]:
    """The bounds of a month in UTC, in milliseconds."""
    start = datetime.strptime(text, "%Y-%m").replace(tzinfo=timezone.utc)
    end = (start + timedelta(days=31)).replace(day=1)
    return {"since": int(start.timestamp()) * 1000, "until": int(end.timestamp()) * 1000}


def price(text: str) -> Decimal:
    """An exact amount, such as 0.25."""
    if not text.replace(".", "", 1).isdecimal():
        raise ValueError(text)
    return Decimal(text)


def as_text(account: str) -> str:
    """Keeps a spreadsheet from reading an account as a formula, a number, a date or a truth value."""
    return "'" + account


@contextmanager
def reading(file: Path) -> Iterator[sqlite3.Connection]:
    """Sees the archive as of one moment. SQLite cannot lock a backup in a read-only folder."""
    changed = file.stat().st_mtime_ns
    unlocked = not os.access(file.parent, os.W_OK) and not Path(f"{file}-wal").exists()
    with closing(sqlite3.connect(f"{file.as_uri()}?mode=ro&immutable={unlocked:d}", uri=True)) as archive:
        archive.execute("BEGIN")
        yield archive
    if unlocked and file.stat().st_mtime_ns != changed:
        sys.exit(f"{file} changed while it was being read; try again.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="the folder of escrow archive")
    parser.add_argument("month", type=month, help="YYYY-MM, in UTC")
    parser.add_argument("--price", type=price, required=True, help="of one unit")
    parser.add_argument("--draft", action="store_true", help="accept an incomplete month")
    options = parser.parse_args()

    file = options.archive.resolve() / "archive.db"
    if not file.is_file():
        parser.error(f"there is no {file}")
    with reading(file) as archive:
        lacking = [site for (site,) in archive.execute(INCOMPLETE_SITES, options.month)]
        if lacking and not options.draft:
            sys.exit(f"That month is not complete for {', '.join(lacking)}; wait, or use --draft.")
        out = csv.writer(sys.stdout)
        out.writerow(COLUMNS)
        for account, *units in archive.execute(USAGE, options.month):
            _, redeemed, refunded, _ = units
            billed = redeemed - refunded
            amount = (billed * options.price).quantize(Decimal("0.01"), ROUND_HALF_UP)
            out.writerow([as_text(account), *units, billed, amount])


if __name__ == "__main__":
    main()
