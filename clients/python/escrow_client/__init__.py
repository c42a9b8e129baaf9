"""A client for escrow's HTTP API. Start with `Client`."""

from ._tokens import token_file
from .archive import AccountBalance, ArchiveClient, BalancePage, DayUsage, ExpiringPurchase, Summary, Usage
from .client import Client
from .results import (
    AccountPage,
    Balance,
    Cancellation,
    Event,
    EventPage,
    Freeze,
    Hold,
    LocalBalance,
    PartialBalance,
    Problem,
    Refund,
    Threshold,
    Yes,
)

__all__ = [
    "AccountBalance", "AccountPage", "ArchiveClient", "Balance", "BalancePage", "Cancellation", "Client", "DayUsage",
    "Event", "EventPage", "ExpiringPurchase", "Freeze", "Hold", "LocalBalance", "PartialBalance", "Problem", "Refund",
    "Summary", "Threshold", "Usage", "Yes", "token_file",
]
