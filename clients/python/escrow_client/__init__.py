"""A client for escrow's HTTP API. Start with `Client`."""

from ._tokens import token_file
from .client import Client
from .results import AccountPage, Balance, Event, EventPage, Hold, LocalBalance, PartialBalance, Problem, Yes

__all__ = [
    "AccountPage", "Balance", "Client", "Event", "EventPage", "Hold", "LocalBalance", "PartialBalance", "Problem",
    "Yes", "token_file",
]
