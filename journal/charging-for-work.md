# Charging for packets and work in the simulator

**Decision.** `./escrow simulate --machine one-core` or `two-core` makes every node pay for its packets, TCP's acknowledgements, bytes, wake-ups, syncs and work, in workloads and seeds alike.
`Hardware` holds what a machine charges, and `Work` what the node's code costs. The default, `instant`, charges nothing.
