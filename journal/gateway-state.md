# Gateway state: readiness, shared reads and versions

## Problem

A gateway answers `ready_until_s` for thousands of statements a second, holds as many requests, and must read a segment
once however many viewers want it. It must also stop serving a purged title from its cache, and keep serving ready
segments when the schedulers or the source are down. The choices below come from reasoning and tests. Only the chosen design
was built, so the rejected ones have estimates, not measurements.

## Readiness comes from one subscription per title version

| Option | Cost at 50,000 viewers | Verdict |
|---|---|---|
| Look up the store for each statement | 25,000 statements/s, each scanning up to 30 keys a track | As much work as all publishes |
| Poll the store for each held request | Half the poll interval on every cold wait. Jellyfin polls at 100 ms | The budget for everything but the encode is 25 ms |
| Let the scheduler announce ready segments | One more hop, and nothing while schedulers are down | Ready segments must not need a scheduler |
| Subscribe to each title version in use | One snapshot per title, one event per commit | Chosen |

The subscription also invalidates the cache. A cached segment is served only while its title is subscribed and not
retired, so a purge that happens while a title is idle is seen in the first event of the next subscription. The price: after
20 to 40 s without use, the first request for a cached segment needs a store node.

The first version also polled the store once a second for each missing segment, in case the watched node lagged. It was
removed, because the watcher leaves a lagging node within 300 ms by itself. One direct read remains: before a final answer
such as 410, the gateway asks the store whether the segment is ready after all. Otherwise an event in transit could turn
a segment that another gateway reported ready into a permanent error.

## One goroutine per missing segment

It waits for the event, reads the entry that the event carries, fills the cache and closes one channel. Waiters wake once,
with the bytes. A waiter registers before it states demand, because a scheduler repeats a known failure at once.
A request that its session's windows already cover sends nothing to the scheduler, unless the title has had a failure: then the
windows are restated, so that the failure is repeated and the request does not wait 8 s for it.

## Versions

A segment URL holds the title ID and version, which is the whole store key. So a ready segment, its media playlist and its
initialization segment need no source. Only a missing one needs the revision.

A version that differs from the cached one is not necessarily old: another gateway may have seen a new revision or a purge
first. A wrong 410 is final for a player, so the gateway reloads the revision first, and answers `busy` for the next purge
generation.

## Smaller decisions

- A sessionless request or a probe remains demand for 10 s after its 503. Otherwise an encode or probe that takes over 8 s is
  cancelled before each retry and never finishes. The retry is a new demand, so under overload a sessionless wait ages for at most 18 s.
  A session's wait ages without limit.
- A refused tier does not fail its held requests early. hls.js has 7 attempts: immediate refusals would use them up in 31 s, and held
  ones last 87 s.
- `/readyz` stays successful when schedulers or the store fail after start-up. Such an outage hits all gateways, and a load
  balancer would remove every one of them while they can still serve ready segments.
- That first applied to every outage. A partition test showed the cost: a gateway cut off from all other nodes kept its viewers, and 57 of
  1,430 segments were late. It now fails `/readyz` and its waiting requests when it reaches neither a store node nor a scheduler. Losing only
  one of the two still looks like an outage of that role, so stock players on such a gateway wait until the partition ends.
- A full session or title table evicts a random entry instead of refusing. Both are soft state, and refusal would let
  a client that invents session IDs lock out new viewers.
- Tests against RFC 9110 found two departures in `http.ServeContent`: 416 for an unknown range unit, and 206 for `bytes=-0`.
  The gateway corrects both.
