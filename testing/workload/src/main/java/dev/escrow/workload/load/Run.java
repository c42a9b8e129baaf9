package dev.escrow.workload.load;

import dev.escrow.workload.check.Checker;
import dev.escrow.workload.model.Accounts;
import dev.escrow.workload.model.Workload;

/** What the stages of one shard's run share. */
record Run(
    Workload workload,
    Accounts accounts,
    Shard shard,
    Dispatcher dispatcher,
    Checker checker,
    Meter meter) {}
