"""A client for escrow's HTTP API. Start with `Client`."""

from ._tokens import token_file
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
    "AccountPage", "Balance", "Cancellation", "Client", "Event", "EventPage", "Freeze", "Hold", "LocalBalance",
    "PartialBalance", "Problem", "Refund", "Threshold", "Yes", "token_file",
]
