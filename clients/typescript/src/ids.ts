// Minted IDs: `req_`, a site's name, `_` and a UUIDv7 (RFC 9562) as 26 digits in base 32.

import { randomBytes } from "node:crypto";

const DIGITS = "0123456789abcdefghjkmnpqrstvwxyz";
const MINTED = new RegExp(`^req_(.+)_([0-7][${DIGITS}]{25})$`);
const MARK_MASK = (0xfn << 76n) | (0b11n << 62n);
const VERSION_AND_VARIANT = (0x7n << 76n) | (0b10n << 62n);

export function mint(site: string): string {
  const random = BigInt(`0x${randomBytes(10).toString("hex")}`);
  const uuid = (BigInt(Date.now()) << 80n) | (random & ~MARK_MASK) | VERSION_AND_VARIANT;
  const digits = [...uuid.toString(32).padStart(26, "0")].map((digit) => DIGITS.charAt(parseInt(digit, 32)));
  return `req_${site}_${digits.join("")}`;
}

/** The site that a minted ID names, or undefined for a caller's own ID. */
export function siteOf(id: string): string | undefined {
  const [, site, digits = ""] = MINTED.exec(id) ?? [];
  const uuid = [...digits].reduce((value, digit) => (value << 5n) | BigInt(DIGITS.indexOf(digit)), 0n);
  return (uuid & MARK_MASK) === VERSION_AND_VARIANT ? site : undefined;
}
