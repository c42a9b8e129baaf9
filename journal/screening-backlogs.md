# Screening a backlog by sorted merges, at a pace

Status: current.

**Decision.** A replica of the duplicate index stores a long backlog without looking its records up, and then finds the repeated IDs in one sorted scan (`Screening`).
It takes any backlog at a pace that its node's idle time allows (`IntakePace`).
