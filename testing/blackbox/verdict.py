"""Reads a record, applies every check, and prints what was found."""

import csv
import functools
import gc
import itertools
import json
import math
import multiprocessing
import os
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import billing_recorder
import causes
import hold_recorder
import lateness
import readiness
import strict
from answers import Account, rules_out
from archiver import INVOICES
from billing_answers import BillingAccount
from feed_answers import Feeds, wrong_invoice
from hold_answers import HoldAccount
from loss import Bereft
from timeline import Timeline

TIMING = ("late_", "incomplete_", "stuck")
PRINTED_EXAMPLES = 4
SAVED_EXAMPLES = 500  # Of each finding, from each part of the record.


def read_lines(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


def examine(calls, timeline, strictly=False):
    """Returns the findings by promise, and how many attempts each excuse covered."""
    accounts, found, excused = defaultdict(list), defaultdict(dict), Counter()
    timeline.note_fresh_yeses(calls)
    for call in calls:
        accounts[call["account"]].append(call)
    for promise, probe, why in readiness.findings(accounts.pop(None, []), timeline):
        found[promise][id(probe)] = probe, why

    def take(kind):
        return {name: accounts.pop(name) for name in list(accounts) if f".{kind}" in name}

    billed = take(billing_recorder.ACCOUNT_KIND)
    judges = [*(HoldAccount(own_calls, timeline) for own_calls in take(hold_recorder.ACCOUNT_KIND).values()),
              *(BillingAccount(own_calls, timeline) for own_calls in billed.values()),
              *(Feeds(reads, {name: billed[name] for name in billed if name.startswith(reads[0]["keep"])}, timeline)
                for reads in take("feed").values())]
    for each in judges:
        for outcome, call, why in each.findings():
            if outcome.startswith("excused"):
                excused[outcome] += 1
            else:
                found[outcome][id(call)] = call, why
    for own_calls in accounts.values():
        account = (Bereft if timeline.loss else Account)(own_calls, timeline)
        lateness.note_local_rights(account.calls)
        for attempts in account.ids.values():
            timed = [c for c in attempts if c["op"] != "lookup" and c["phase"] in ("load", "drain") and "wait" not in c]
            for call, outcome in lateness.judge(timed, timeline):
                if outcome in lateness.UNDECIDED and call["got"] - call["sent"] <= lateness.CONNECTED_S and account.is_overtaken(call):
                    excused["excused: its own ID's refusal or 404 had overtaken it"] += 1
                elif outcome.startswith("excused"):
                    excused[outcome] += 1
                else:
                    outcome = "late_purchase_held_back" if account.holds_back(call) else outcome
                    outcome = strict.set_apart(account, outcome, call) if strictly else outcome
                    found[outcome][id(call)] = call, f"{call['code']} after {1000 * (call['got'] - call['sent']):.0f} ms"
        for promise, call, why in itertools.chain(account.findings(), strict.findings(account) if strictly else []):
            found[strict.set_apart(account, promise, call) if strictly else promise][id(call)] = call, why
    return {promise: list(cases.values()) for promise, cases in found.items()}, excused


def ruled_out(by_id):
    """How many IDs put a refusal's finality to the test."""
    return sum(any(rules_out(refusal, attempt) for refusal in calls if refusal["phase"] == "load" for attempt in calls)
               for (_, request_id), calls in by_id.items() if request_id)


@dataclass
class Summary:
    """What some records showed. It is small, so that it can pass between processes, and summaries add up."""

    totals: Counter[str] = field(default_factory=Counter)
    answers: Counter[str] = field(default_factory=Counter)
    excused: Counter[str] = field(default_factory=Counter)
    found: Counter[str] = field(default_factory=Counter)
    calls_by_second: Counter[int] = field(default_factory=Counter)
    turned_away: Counter[str] = field(default_factory=Counter)
    examples: dict[str, list[dict]] = field(default_factory=dict)
    waits_ms: dict[tuple[str, str], list[float]] = field(default_factory=dict)

    def add(self, other: "Summary") -> "Summary":
        for name, mine in vars(self).items():
            for key, value in getattr(other, name).items():
                mine[key] = mine[key] + value if key in mine else value
        return self


def read_record(path: Path) -> list[dict]:
    record = read_lines(path)
    if record[-1:] != [{"op": "end"}]:
        raise ValueError(f"no verdict: {path} is unfinished")
    return record


def check_invoices(path: Path, calls: list[dict], found: dict) -> int:
    """Returns how many of the ballast's accounts it has compared."""
    if not path.exists():
        return 0
    invoices, accounts = {line["account"].removeprefix("'"): line for line in csv.DictReader(path.read_text().splitlines())}, defaultdict(list)
    for call in (c for c in calls if (c["account"] or "").startswith("ballast.")):
        accounts[call["account"]].append(call)
    for name, own_calls in accounts.items():
        for promise, call, why in wrong_invoice(own_calls, invoices.get(name) or {}):
            found.setdefault(promise, []).append((call, why))
    return len(accounts)


def summarise(timeline: Timeline, noise: list[dict], paths: list[Path]) -> Summary:
    gc.disable()  # It would take most of the time, and each process judges only one part.
    calls = [line for path in paths for line in read_record(path) if "account" in line]
    found, excused = examine(calls, timeline, strictly=True)
    by_id = defaultdict(list)
    for call in calls:
        by_id[call["account"], call["id"]].append(call)
    invoiced = check_invoices(paths[0].with_name(INVOICES), calls, found)
    summary = Summary(Counter(calls=len(calls), accounts=len({c["account"] for c in calls} - {None}), ruled_out=ruled_out(by_id),
                              invoiced=invoiced,
                              batched=sum("batch" in c for c in calls), in_company=sum(c.get("batch", 0) > 1 for c in calls)),
                      Counter(c["code"] for c in calls), excused, Counter({promise: len(cases) for promise, cases in found.items()}),
                      Counter(int(c["sent"]) for c in calls if c["phase"] == "load"),
                      Counter(c["detail"] for c in calls if c["code"] == "overloaded"))
    for promise, cases in found.items():
        for n, (call, why) in enumerate(cases):
            cause = causes.cause(promise, call, timeline, noise) if promise.startswith("late_") else None
            if cause:
                summary.waits_ms.setdefault((cause, promise), []).append(1000 * (call["got"] - call["sent"]))
            if n % math.ceil(len(cases) / SAVED_EXAMPLES) == 0:
                same_id = by_id[call["account"], call["id"]] if call["id"] and not promise.startswith(TIMING) else []
                summary.examples.setdefault(promise, []).append(
                    dict(promise=promise, why=why, cause=cause, faults=timeline.describe(call["sent"], call["got"]), call=call, same_id=same_id))
    return summary


def report(summary: Summary, timeline: Timeline, folder: Path) -> None:
    print(f"{summary.totals['calls']} calls on {summary.totals['accounts']} accounts, {len(timeline.faults)} faults; "
          f"{statistics.median(summary.calls_by_second.values() or [0]):.0f} calls in the median second of the load")
    if timeline.loss:
        loss = timeline.loss
        print(f"{loss['site']} was lost, the steward of {len(loss['inherited'])} accounts: "
              f"{sum(loss['written_off'].values())} units of {len(loss['written_off'])} accounts "
              f"were written off, {loss['counted'] - loss['fenced_from']:.1f} s after the order; {len(timeline.blocked)} payments were blocked")
    if summary.totals["batched"]:
        print(f"{summary.totals['batched']} calls went in batches, {summary.totals['in_company']} of them with others")
    if summary.totals["invoiced"]:
        print(f"the invoices of {summary.totals['invoiced']} accounts were compared with their balances")
    print("answers:", dict(summary.answers.most_common()))
    for detail, count in summary.turned_away.most_common(5):
        print(f"{count:7} overloaded: {detail}")
    print(f"{summary.totals['ruled_out']} IDs were refused, or not found, after an attempt was told `unavailable`")
    for excuse, count in summary.excused.most_common():
        print(f"{count:7} {excuse}")
    with open(folder / "findings.jsonl", "w") as out:
        for promise, examples in sorted(summary.examples.items()):
            print(f"{summary.found[promise]:7} {'TIMING' if promise.startswith(TIMING) else 'WRONG'} {promise}")
            out.writelines(json.dumps(example) + "\n" for example in examples)
            for example in examples[::math.ceil(len(examples) / PRINTED_EXAMPLES)]:
                call = example["call"]
                print(f"          {example['why']}: {call['op']} {call['account']} {call['id']!s:.40} "
                      f"at {call['site']}-{call['node']} ({example['faults']:.200})")
    causes.report(summary.waits_ms)


def judge(folders: list[Path], timeline_path: Path, skew_s: float) -> int:
    """No account is in two files, so the ballast's files are judged side by side."""
    lines = read_lines(timeline_path) if timeline_path.exists() else []
    timeline = Timeline(lines, json.loads((folders[0] / "cluster.json").read_text()), skew_s)
    records = [path for folder in folders for path in sorted(folder.rglob("calls-*.jsonl"))]
    parts = [records] * bool(records) + [[path] for folder in folders for path in folder.glob("ballast-*.jsonl")]
    if not parts:
        raise SystemExit("no verdict: the record is missing")
    parts.sort(key=lambda paths: -sum(path.stat().st_size for path in paths))
    stalls = [line for path in records for line in read_lines(path) if line["op"] == "stall"]
    noise = stalls + [line for folder in folders for path in folder.glob("noise.jsonl") for line in read_lines(path)]
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
    with multiprocessing.Pool(cores, maxtasksperchild=1) as pool:
        summary = functools.reduce(Summary.add, pool.imap(functools.partial(summarise, timeline, noise), parts))

    report(summary, timeline, folders[0])
    print(f"the machine stalled {len(noise)} times, and a recorder for at most {1000 * max((s['got'] - s['sent'] for s in stalls), default=0):.0f} ms")
    for line in (line for line in lines if line["do"] == "alarm"):
        print(f"        at the end, {line['site']}-{line['node']} has the alarm: {line['why']}")
    troubles = [line for line in lines if line["do"] in ("stuck", "crashed", "broken")]
    for line in troubles:
        print(f"        {'TIMING' if line['do'] == 'stuck' else 'WRONG'} {line['site']}-{line['node']} {line['do']}: {line['why']}")
    broken = [*summary.found, *(line["do"] for line in troubles)]
    wrong = [promise for promise in broken if not promise.startswith(TIMING)]
    print("WRONG ANSWERS" if wrong else "No wrong answer, but some were late" if broken else "Every promise held")
    return 1 if wrong else 2 if broken else 0
