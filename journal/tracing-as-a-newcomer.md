# Following the trace as a newcomer

Status: current.

A tester who had read none of the code followed the README to the architecture and on to [the trace](../docs/tracing.md), and opened the classes that it names.
All 31 existed where the page said, and so did every class that the architecture names. Each page linked to the next. Four things were in the way.

| What tripped the reader | The change |
|---|---|
| The page gave one folder, the ledger's, though most names are in other modules | It now says that a name begins with its module |
| Nothing led from `Ingress` to `Forwarding`, and *attempt* was used before it was explained. That code had just moved out of `Node` | `CallIntake` and `CallRouter` are a step |
| The log does not call the ledger, nor the ledger `PendingReplies`, so a search for callers ended at an interface | `LedgerMachine` and `LedgerEvents` are named |
| The last step of a duplicate said that `OwnIds` gives the rights back, but it only records the void | `Holdings` is named too |

The test of the documents cannot see such gaps, since every name was still right. Whoever splits a class on one of the three paths should read the page again.

## A second reader

Another model that had not seen the code followed the three paths after the ledger's largest classes had been split. Every name was still right, and again some steps no longer led to each other.

| What tripped the reader | The change |
|---|---|
| The page had the listener call `Translator`, and then `Ingress`. It is `Ingress` that reaches the translator, through an `Intake` | The two steps have changed places |
| `Redemptions` was said to spend, but holds no call that does. That code had moved to `Outcomes` | The class and its method are named |
| `Redemptions` never starts an ask. `Verdicts` does, which the page named only at the end | It is named in both steps |
| Nothing led from a link to `Claims`, and nothing said what calls `Gathering` and `Refusals` | `Inbox`, `MessageRouter` and `Steward` are named |
| `Comparisons` ends at an interface, and `Leader`, which makes every entry, was missing | `IndexPort` and `Leader` are named |
| Thirteen class names occur in two or more of the service's packages, among them `Attempt`, `Entry` and `Message` | The page tells those three apart |
| The protocol and the guarantees sent the reader to a module `core`, which is gone | They name the ledger |
