// What calls return. Each type has the members of the HTTP answer that it stands for.

/** Test `ok` first: a problem is an object too, and so is truthy. */
export type Result<T> = (T & { ok: true }) | Problem;

export type Code =
  | "insufficient" | "cut_off" | "unavailable" | "overloaded" | "id_reused" | "expired" | "not_found"
  | "invalid" | "unauthenticated" | "forbidden" | "too_large" | "closed" | "exceeds" | "frozen" | "cancelled";

export type HoldState = "open" | "captured" | "released" | "timed_out";

/** A refusal, or a call that got no decision. Act on `code`; `detail` is for people. */
export interface Problem {
  ok: false;
  code: Code;
  detail: string;
  /** Whether the call must be sent again, with the same ID, to learn its outcome. */
  undecided: boolean;
  /** How the hold was closed, if the code is `closed`. */
  state?: HoldState;
  /** How many seconds back a lookup's `not_found` holds. */
  within_s?: number;
  /** The least `after` that works, if a feed's events have `expired`. */
  oldest?: number | string;
  /** Set if the call was `overloaded` because it needs a steward that is asked for too much. */
  steward_busy?: boolean;
}

export function problem(code: Code, detail: string): Problem {
  return { ok: false, code, detail, undecided: code === "unavailable" || code === "overloaded" };
}

/** A request that counts. `replayed` can be true on an ID's first use, if the library retried. */
export interface Yes {
  units: number;
  replayed: boolean;
  /** The site that decided it. A purchase's answer has none. */
  site?: string;
}

/** A hold as it stands after the call. Every later call about it must name `site`. */
export interface Hold {
  site: string;
  units: number;
  state: HoldState;
  captured: number;
  replayed?: boolean;
}

/** If the ID is not `cancelled`, it has had a yes for `units` at `site`, which stands. */
export interface Cancellation {
  cancelled: boolean;
  units: number;
  site: string;
}

/** `units` is the highest total known. If it is not `complete`, some sites have yet to apply it. */
export interface Refund {
  units: number;
  complete: boolean;
  replayed: boolean;
}

/** The sites that have applied a freeze or its end, and whether those are all. */
export interface Freeze {
  sites: string[];
  complete: boolean;
}

interface Totals {
  purchased: number;
  redeemed: number;
  remaining: number;
  reserved: number;
  available: number;
  refunded: number;
  withdrawn: number;
}

/** An account's exact totals, with each site's rights in `held`. */
export interface Balance extends Totals {
  complete: true;
  held: Record<string, number>;
}

/** It has no totals while a site is out of reach. Otherwise up to `unchecked` units may yet come back. */
export interface PartialBalance extends Partial<Totals> {
  complete: false;
  held: Record<string, number>;
  unchecked?: number;
}

/** The rights at one site, of which `reserved` are in open holds. */
export interface LocalBalance {
  site: string;
  held: number;
  reserved: number;
  frozen: boolean;
}

/** One change that a site has made to an account. docs/billing.md lists the types. */
export interface Event {
  site: string;
  /** In a divided cluster, `seq` counts the events of this part. */
  part?: number;
  seq: number;
  time: string;
  type: string;
  account: string;
  units: number;
  id?: string;
  ref?: string;
  expires_at?: string;
  refunded?: number;
  /** Whether a redemption is the capture of a hold. */
  capture?: boolean;
  held_at?: string;
  /** Of a write-off, the account's losses in all. */
  totals?: { written_off: number; refunded: number; fenced_sites: number };
}

/** Pass `next` as the next call's `after`. A page can be empty and yet say `more`. */
export interface EventPage {
  events: Event[];
  next: number | string;
  more: boolean;
  through: string;
}

/** The last page has no `next`. */
export interface AccountPage {
  accounts: string[];
  next?: number;
}
