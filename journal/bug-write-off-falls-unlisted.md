# A write-off can fall, and no event tells of that

**Who found it.** The check of the feeds' write-offs that came with [the mixed seeds](mixed-seeds.md): seed 72 with `--billing`, and 90000234 and 91000071 with `--mixed`.

**How it shows.** An account's `write_off` events came to 50 units where the ledger listed 49, and in another run to 246 where it listed none. The balances were within their bounds. An operator who credits before the fall gives back too much.

**The cause.** `WriteOffEvents` adds an event for each rise, and takes a write-off never to fall once the count has ended. It falls in two ways.

- A lost site's refund is written off, but its charge was never copied. A survivor that has charged the same ID then pays that refund.
- A site that was joining at the fence becomes a member afterwards, and the books are counted again. We infer that it alone had copies of the lost site's last charges, which then count as spent.

**The fix.** None has been tried. The feed needs an event for a fall, and each of its readers must learn that type.

**Test.** `FallingWriteOffTest` shows the first way, and is expected to fail. The simulator allows for that way, up to the refunds that follow the write-off. It still fails a seed for the second.
