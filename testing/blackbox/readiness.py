"""Whether `/readyz` told the truth: a cut-off site is ready, and a site that has long had no leader is not."""

NO_LEADER_S = 6  # The contract says "some seconds".
ELECTION_S = 5  # After a fault inside a site, its other nodes get this long to be ready again.


def findings(probes, timeline):
    for probe in probes:
        site, node, sent, got = probe["site"], probe["node"], probe["sent"], probe["got"]
        if probe["status"] == 200:
            lately = sent - NO_LEADER_S, got
            was_paused = any((site, node) in m.down for m in timeline.maybe.during(*lately))
            if not was_paused and all(site in m.dead for m in timeline.surely.during(*lately)):
                yield "ready_without_a_leader", probe, f"its site has had no majority for {NO_LEADER_S} s"
        elif probe["status"]:
            lately = sent - ELECTION_S, got
            troubled = any((site, node) in m.down or site in m.dead or m.lossy for m in timeline.maybe.during(*lately))
            if not troubled and not timeline.leader_failed(*lately, {site}):
                yield "not_ready", probe, "neither the node nor its site's leader or majority had failed"
