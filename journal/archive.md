# The archive is one SQLite file

Status: current.

An archive must keep up with a site's share of the peak, 107,000 events a second. It must also give one account's statement quickly, and let a billing team query it with stock tools while it runs.
[`Stores.java`](archive-stores/Stores.java) times three stores on the peak's mix of accounts and IDs.
