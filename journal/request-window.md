# A window for the requests to an agent

## Problem

A trace repeats an unanswered request, because any may be lost. Each copy went into the socket. After [one pause of 20 s](bugs/repeated-requests-starve-busy-agent.md), an agent that needed half of its capacity got more than it could read, for good.

## Options

| option | result |
|---|---|
| Longer timeouts | They already grow with the round trip, but only after the first late answer. The copies of the pause itself are in the socket by then. |
| Send nothing while a request is unanswered | Rejected without a run: a lost message would stop the link, and a long round trip would cap its rate. |
| An acknowledgement in the agent protocol | Rejected: agents of 0.4.0 have none, and a status already repeats its request's time. |
| **A window of bytes, which follows the answers** | Chosen. |

A link is congested from when its oldest unanswered message is a second old and the window is full, until its queue has drained. The window has 8 KiB, and what the agent answered in the last 2 to 4 s. So a slow agent has at most about 4 s of work in its socket,
and a distant one keeps its rate. One request a second passes a full window, because its answer settles everything before it. On a congested link each trace has one queued request, which a repeat replaces, and any answer counts against the silence of the traces that wait.
A link that is not congested sends exactly what it did before.

## Repeats behind a queue

With the window alone, the reproducer failed in 3 of 7 runs on a busy machine. A repeat that had waited in the queue went out although its original had been answered meanwhile. A trace then cost 203 bytes instead of 100, which is the agent's whole capacity, so the congestion kept itself up.
A trace now repeats nothing while its link is congested and has had an answer in the last 2 s.

## Not solved

The attachment period does not grow while a link is congested. With the default of 10 minutes, an agent would have to be that far behind.
