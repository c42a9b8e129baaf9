"""What calls return. Each class has the members of the HTTP answer that it stands for."""

from dataclasses import dataclass
from typing import Literal

HoldState = Literal["open", "captured", "released", "timed_out"]


@dataclass(frozen=True)
class Problem:
    """A refusal, or a call that got no decision. Act on `code`; `detail` is for people."""

    code: str
    detail: str
    state: HoldState | None = None
    """How the hold was closed, if the code is `closed`."""
    within_s: int | None = None
    """How many seconds back a lookup's `not_found` holds."""
    oldest: int | str | None = None
    """The least `after` that works, if a feed's events have `expired`."""
    steward_busy: bool = False
    """Whether the call was `overloaded` because it needs a steward that is asked for too much."""

    @property
    def undecided(self) -> bool:
        """Whether the call must be sent again, with the same ID, to learn its outcome."""
        return self.code in ("unavailable", "overloaded")

    def __bool__(self) -> bool:
        """A problem is false, so that `if client.redeem(...)` never starts an unpaid job."""
        return False


@dataclass(frozen=True)
class Yes:
    """A request that counts. `replayed` can be true on an ID's first use, if the library retried."""

    units: int
    replayed: bool
    site: str | None = None
    """The site that decided it. A purchase's answer has none."""


@dataclass(frozen=True)
class Hold:
    """A hold as it stands after the call. Every later call about it must name `site`."""

    site: str
    units: int
    state: HoldState
    captured: int
    replayed: bool = False


@dataclass(frozen=True)
class Cancellation:
    """If the ID is not `cancelled`, it has had a yes for `units` at `site`, which stands."""

    cancelled: bool
    units: int
    site: str

    def __bool__(self) -> bool:
        """`if client.cancel(...)` is true only if the ID is cancelled."""
        return self.cancelled


@dataclass(frozen=True)
class Refund:
    """`units` is the highest total known. If it is not `complete`, some sites have yet to apply it."""

    units: int
    complete: bool
    replayed: bool


@dataclass(frozen=True)
class Freeze:
    """The sites that have applied a freeze or its end, and whether those are all."""

    sites: list[str]
    complete: bool


@dataclass(frozen=True)
class Balance:
    """An account's exact totals, with each site's rights in `held`."""

    purchased: int
    redeemed: int
    remaining: int
    reserved: int
    available: int
    refunded: int
    withdrawn: int
    held: dict[str, int]


@dataclass(frozen=True)
class PartialBalance:
    """It has no totals while a site is out of reach. Otherwise up to `unchecked` units may yet come back."""

    held: dict[str, int]
    purchased: int | None = None
    redeemed: int | None = None
    remaining: int | None = None
    reserved: int | None = None
    available: int | None = None
    refunded: int | None = None
    withdrawn: int | None = None
    unchecked: int | None = None


@dataclass(frozen=True)
class LocalBalance:
    """The rights at one site, of which `reserved` are in open holds."""

    site: str
    held: int
    reserved: int
    frozen: bool


@dataclass(frozen=True)
class Event:
    """One change that a site has made to an account. docs/billing.md lists the types."""

    site: str
    seq: int
    time: str
    type: str
    account: str
    units: int
    id: str | None = None
    ref: str | None = None
    refunded: int = 0
    expires_at: str | None = None
    capture: bool = False
    """Whether a redemption is the capture of a hold."""
    held_at: str | None = None
    totals: dict[str, int] | None = None
    """Of a write-off, the account's `written_off` and `refunded` with so many `fenced_sites`."""
    part: int = 0
    """In a divided cluster, `seq` counts the events of this part."""


@dataclass(frozen=True)
class Threshold:
    """The balance below which the archiver raises an alert."""

    units: int


@dataclass(frozen=True)
class EventPage:
    """Pass `next` as the next call's `after`. A page can be empty and yet say `more`."""

    events: list[Event]
    next: int | str
    more: bool
    through: str


@dataclass(frozen=True)
class AccountPage:
    """The last page has no `next`."""

    accounts: list[str]
    next: int | None = None
