# How a browser reaches the console

Every link is mutual TLS, and the console must sit behind the same roles. But importing a CA and a PKCS#12 file into a
browser is not a job for the night of a recovery, and a browser on one replica does not fail over.

| Option | Why not, or why |
| --- | --- |
| A password or bearer token at the store | A second kind of credential to issue, replicate and revoke. Not built |
| The pages on the plain health port | It would publish the whole inventory to whoever can scrape metrics. Not built |
| Client certificates in the browser | Costs nothing to offer, so every replica does. Tested in Chromium with its own certificate store, since Playwright's option for client certificates does the TLS outside the browser |
| A loopback proxy that holds the CLI's certificate | Chosen. The store learns nothing new, and the client's failover is reused |

The certificate at hand will usually be the operator's, so the proxy forwards nothing as it came. It has a route for each
GET of the role `read`, checks the parameters, and builds a new request. The token is in the path and not in a cookie,
because cookies are not separated by port: any other server on 127.0.0.1 that the browser visits would get it. The price
is that the address is a secret, so the page's state lives after `#` and no referrer is sent. The Host check ignores the
port, or `ssh -L` with another local port would fail. The proxy serves its own copy of the pages, so they still load, and
say so, when no replica answers.

## Not loading the store

The plan was to fetch the queue when `status` changes. Reading the store's code showed two gaps in that.

- A release changes nothing in `status`, so its item would have stayed on screen. The console also polls the newest
  decision in the audit log.
- A conflict enters the queue only after it has lasted up to 10 s, again with no change in `status`. So the queue is read
  once more, 12 s after the last change, while there are conflicts.

And under steady provisioning `status` changes at every poll. We had assumed that a queue costs a second at 4,000
hypervisors, and measured 5.0 s (and 3.4 s for a diff) on a busy machine. So no fixed interval would be right: each read
rests ten times as long as it last took.

With reads that long, the client's 1.5 s of patience would send each to further replicas, which all fork and go through
every row. It is now 10 s for the three reads that fork; we did not time the old setting. A dead or paused replica is
still passed over within 3 s on a new connection.

4,200 hosts are plain elements, with no canvas: the map was on screen 0.6 to 0.7 s after navigation, the first paint after
0.1 to 0.2 s. Each redraw builds the page afresh and patches only what differs, which keeps focus and selection.

## Saying how old a page is

A first user found three ways in which the console misled. Each came from letting one fact stand for the whole page.

| Fault | Cause | Now |
| --- | --- | --- |
| A resolved conflict was "last confirmed" after its resolution | The time was that of the last `status`, but the page came from the cache. A read was also marked current when it was asked, not when it was answered | Each read keeps its own time, and the page gives the oldest |
| "up to date" for 32 s with the store stopped | The poll's second request waited out the proxy's 30 s of retries, and its failure was ignored | A poll counts only if both answers come, and a timer warns after 1.5 s |
| "No rebuild has been ordered" after a cold start of one replica | A store is a function of its log, and without a quorum it has applied nothing | A stale `status` gives only the reason, and replaces no figures |

Shortening the proxy's retries would also have warned sooner, but every election would then fail the page's reads. The
timer cancels nothing, so the warning clears with the first answer. We did not build the shorter retries.
With all three replicas paused, the warning came after 3.4 and 2.8 s in two tries, and cleared 0.1 s after they resumed.

Search scans three columns, in the agents' rows and the backup's, so it moved into a forked child. At a quarter of
Larkspur (788,000 rows) on a busy machine, one search each for an address, a MAC, a UUID and a project took 51 to 62 ms
through the proxy.
