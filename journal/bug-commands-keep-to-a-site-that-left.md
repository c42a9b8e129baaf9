# Commands kept to a first site that had left

**Who found it.** Two testers, on real processes.

**How it showed.** After the first site's retirement, `balance`, `freeze` and `audit` with `--config` exited with 4 for ever.

**Cause.** The default site was the file's first, and the file lists a site that has left.

**Fix.** If none of that site's first three nodes is ready, the command asks the other sites which have left (`DefaultSite`). A site that is merely down stays the default, since a refusal at another would not cover the first attempt. `events` does not move, since its `--after` counts in one site's feed.

**Cost.** Such a command makes one more round of connections, and waits up to 6 s more if nodes are silent. `--site` spares it that.

**Test.** `DefaultSiteIT`.
