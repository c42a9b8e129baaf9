# Restarts and refusals behind a load balancer

**How it showed.** Behind HAProxy with its default checks, two rolling restarts failed 5 and 7 of about 17,700 calls. A node exited 0.5 s after SIGTERM, and HAProxy needs three failed checks, 2 s apart.
Behind nginx with `proxy_next_upstream http_503`, one empty account's `cut_off`s got every node of a cut-off site ejected.

## Draining

| Option | Verdict (argued) |
|---|---|
| Close the port at once, and let the proxy retry | It depends on each proxy's retries, and loses the requests that race with the close of an idle connection |
| Drain until traffic stops, or only if `/readyz` has been polled | A quiet moment ends it too early, and the time to stop becomes unpredictable |
| Serve for a fixed time while `/readyz` fails | **Chosen,** with 7 s: more than HAProxy's default 6, and less than Docker's 10 before it kills |

Meanwhile a response says `Connection: close`, but only when no pipelined call waits behind it. The ports close 400 ms before calls are turned away. The demo and the bench have no balancer, and do not drain.

**Measured** with HAProxy's default checks: 0 of 27,019 calls failed, and none took over 500 ms. Each node exited 7.5 s after SIGTERM.

## nginx

`cut_off` keeps its 503, because callers are written against it. So `http_503` still ejects a site: 241 of 300 calls got 502 when we tried it again. The shipped file must do without it.
But nginx has no health checks, and then nothing would keep calls from a node that is starting.

| Option | Verdict (argued) |
|---|---|
| `http_503` with `max_fails=0` | A frozen node is never ejected, and each `unavailable` is tried at three nodes, which takes longer than the 200 ms that a cut allows |
| Retry 503s through `error_page` | It doubles every refusal, and may pick the same node again |
| The proxy adds `Escrow-Require-Ready`, and an unready node then answers 502 | **Chosen.** nginx's passive check then follows `/readyz` exactly, and other callers see no change |

`NginxIT` and `HaproxyIT` run the shipped files, with only addresses and paths replaced. Eight callers who never retry lose no call in a rolling restart.
