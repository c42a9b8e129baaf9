# Sightings of late answers on full cores

The known issues had a bullet for each of these runs. They share one symptom and one condition: answers are late while some node's processors are full. One row now stands for them, with `PeakOnOneCoreTest.noAnswerIsLateAtThePeak` as its test. None was rerun or fixed, and that test does not show that they share a cause.

- On one machine, a steward of 20 nodes [fell behind at 22,800 calls a second](checking-release-1.md#the-large-site-that-fell-behind) as accounts ran dry and nodes failed, and about 800,000 answers were late. It probably lacked processor time, but that is not proven. Leave a steward spare capacity.
- On a machine whose cores are full, a node that has not finished [its warm-up](warming-up.md) can give late answers in the first seconds of a heavy load, while it compiles code. Wait for `Warmed up for every role` in the logs of new nodes, or raise their load gradually.
- While that warm-up runs, it [may lengthen a loaded site's tail](warming-up.md#what-it-costs): p99.9 was 72 to 83 ms in one run, against the previous release's 12 to 16. The cause is inferred.
- When a cut heals at the peak on one crowded machine, [calls are late or `overloaded` for about 4 s](stalls-in-a-cut.md#the-kinds-of-violation). The cause is not traced. Retry, and leave spare processor time.
- Draining 10,000 accounts within a second, as the closing audit of [the peak](benchmarks-before-1-1.md#the-peak) does, [makes some of those calls late](opening-and-audit.md#the-audit) on full or small machines. Drain fewer at a time, or allow a second.
- On real processes whose cores are full, [a flooded empty account's refusals can stop for seconds](ending-an-overload.md#what-remains), with or without a pause of its steward. `testing/tools/overload pause` has passed one run of three. Shed load if it happens.
- [A rolling restart on full cores](unnoticed-failures.md#what-is-left) makes some answers late: 79 to 956 of 1.1 million, with nine nodes on eight cores and no pause between restarts. The cause is not traced. Leave half a minute between restarts.
- At the peak, a steward's leader has little slack on two cores. After a site's outage or a cut, calls can be late or `overloaded` for a minute, and `faults.json` [had 97,000 late answers per million](whole-customer.md#faults-at-the-full-rate). No test reproduces that. Retry with a budget, as the library does, and give stewards larger machines.
- On machines whose cores are full, [the budget for background writes may make a stall worse](background-writes.md#the-budget-by-itself-no-gain-was-shown). The cause is not traced. Leave spare processor time.
- A simulated site of 20 one-core nodes at 80,000 calls a second, half with own IDs, [was late for about 20 s](screening-backlogs.md#the-stall-when-nine-nodes-returned) when it lost nine nodes with its leader, while a tenth was still catching up. The rest could not work off the retries. Leave spare processor time, or shed load until nodes return.

Two more bullets were taken off that page, since they describe a cost and intended behaviour.

- At 60,000 calls a second on one site, [the feed adds 32% to the bytes written and 18% to p99.9](feed.md#what-it-costs). It adds no measurable processor time at that load. One of three runs with the feed had 3,940 late answers, probably in its warm-up.
- The lead of a large site can move several times in a minute, as its machines' speeds change. Each move is logged as "another machine is faster".
