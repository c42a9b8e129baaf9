# Random games on large sites

The simulator's seeds used small sites and simple faults, and so missed bugs that need relays, racks or large edits of the members.
`LargeSitesGameTest` draws 2 to 12 sites of 8 to 60 nodes under load, and plays three games on them.

| Game | Faults | What must hold |
|---|---|---|
| Passing | Broken links, lost routes, splits, dead batches, lost disks, wrong declarations of loss, and large edits | Every site reaches its wanted members, every yes replays, and one site redeems all that remains |
| Minorities | Edits, and minorities that stop or pause | The same, and no site is ever called cut or stalls for 3 s |
| Lasting | A few links, routes and nodes that are never mended | Most nodes are ready, and each that is gives the right verdict |

The operator retires what the [limit on growth](bug-old-images-overspend.md) asks for. The game has no floods, expiring IDs, fences or twins.

Each build plays eight seeds of each game, which takes about a minute on four cores. For others, run:

```sh
mvn -pl simulator -am test -Dtest=LargeSitesGameTest -Dsurefire.failIfNoSpecifiedTests=false -Dseed=1000 -Dseeds=100
```

When it was added, 142, 88 and 53 seeds of the three games passed, and none failed.
