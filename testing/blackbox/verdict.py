"""Reads a record, applies every check, and prints what was found."""

import itertools
import json
from collections import Counter, defaultdict

import billing_recorder
import causes
import hold_recorder
import lateness
import readiness
import strict
from answers import Account, rules_out
from billing_answers import BillingAccount
from feed_answers import Feeds
from hold_answers import HoldAccount
from loss import Bereft
from timeline import Timeline

TIMING = ("late_", "incomplete_", "stuck")
EXAMPLES = 4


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


def judge(folders, timeline_path, skew_s):
    lines = read_lines(timeline_path) if timeline_path.exists() else []
    timeline = Timeline(lines, json.loads((folders[0] / "cluster.json").read_text()), skew_s)
    records = {path: read_lines(path) for folder in folders for path in sorted(folder.rglob("calls-*.jsonl"))}
    unfinished = [str(path) for path, record in records.items() if record[-1:] != [{"op": "end"}]]
    if unfinished or not records:
        raise SystemExit(f"no verdict: the record is missing or unfinished {unfinished}")
    calls = [line for record in records.values() for line in record if "account" in line]
    stalls = [line["got"] - line["sent"] for record in records.values() for line in record if line["op"] == "stall"]
    found, excused = examine(calls, timeline, strictly=True)
    by_id = defaultdict(list)
    for call in calls:
        by_id[call["account"], call["id"]].append(call)

    print(f"{len(calls)} calls on {len({c['account'] for c in calls} - {None})} accounts, {len(timeline.faults)} faults")
    if timeline.loss:
        loss = timeline.loss
        print(f"{loss['site']} was lost, the steward of {len(loss['inherited'])} accounts: "
              f"{sum(loss['written_off'].values())} units of {len(loss['written_off'])} accounts "
              f"were written off, {loss['counted'] - loss['fenced_from']:.1f} s after the order; {len(timeline.blocked)} payments were blocked")
    print("answers:", dict(Counter(c["code"] for c in calls).most_common()))
    print(f"the recorders stalled {len(stalls)} times, for at most {1000 * max(stalls, default=0):.0f} ms")
    print(f"{ruled_out(by_id)} IDs were refused, or not found, after an attempt was told `unavailable`")
    for excuse, count in excused.most_common():
        print(f"{count:7} {excuse}")
    with open(folders[0] / "findings.jsonl", "w") as out:
        for promise, cases in sorted(found.items()):
            print(f"{len(cases):7} {'TIMING' if promise.startswith(TIMING) else 'WRONG'} {promise}")
            for n, (call, why) in enumerate(cases):
                faults = timeline.describe(call["sent"], call["got"])
                same_id = by_id[call["account"], call["id"]] if call["id"] and not promise.startswith(TIMING) else []
                print(json.dumps(dict(promise=promise, why=why, faults=faults, call=call, same_id=same_id)), file=out)
                if n % -(-len(cases) // EXAMPLES) == 0:
                    print(f"          {why}: {call['op']} {call['account']} {call['id']!s:.40} "
                          f"at {call['site']}-{call['node']} ({faults})")
    noise = [line | dict(what="a recorder") for record in records.values() for line in record if line["op"] == "stall"]
    noise += [line for folder in folders for path in folder.glob("noise.jsonl") for line in read_lines(path)]
    causes.report(found, timeline, noise, folders[0])
    for line in (line for line in lines if line["do"] == "alarm"):
        print(f"        at the end, {line['site']}-{line['node']} has the alarm: {line['why']}")
    troubles = [line for line in lines if line["do"] in ("stuck", "crashed", "broken")]
    for line in troubles:
        print(f"        {'TIMING' if line['do'] == 'stuck' else 'WRONG'} {line['site']}-{line['node']} {line['do']}: {line['why']}")
    broken = [*found, *(line["do"] for line in troubles)]
    wrong = [promise for promise in broken if not promise.startswith(TIMING)]
    print("WRONG ANSWERS" if wrong else "No wrong answer, but some were late" if broken else "Every promise held")
    return 1 if wrong else 2 if broken else 0
