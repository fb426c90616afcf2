# The web page, and the gaps between interfaces

**Problem.** The page must word verdicts and read pasted flows exactly as the command line does, ship in the one binary, and keep
working when a controller fails.

| decision | options | choice |
|---|---|---|
| Rendering | A script application over the JSON API; `html/template` and SVG | Templates. The other would repeat the parser and the wording in JavaScript, and need a build step. The script that remains only swaps fragments and copies text. A trace page renders in 0.8 to 1.3 ms. |
| Sessions | A session table in the store; a signed cookie; the token in the cookie | The token in an `HttpOnly` cookie. It needs no shared key or state, and revocation applies at the next request. The cost: cookies ignore ports, which the manual states. |
| CSRF | A token in each form; `http.CrossOriginProtection` | The standard library's check, with `SameSite=Lax` so that links in tickets open. |
| Progress | Polling a fragment; server-sent events | Polling was built first. It costs a store read every 0.5 s for each open page; a stream of the controller's own watch costs one in all. |
| Loops | One node for each visit; one for each switch | One for each switch of the loop. A loop has 64 visits. |
| Link loss in the grid | Red cells in the receiver's row; a row for the link | Its own row. Red in the receiver's row would blame a switch that the verdict does not. |

Screenshots showed what the assertions had not: the labels of branching edges lay across their lines, and a short path used a third
of the width. Reading the summaries of every field case showed two wording errors. A migrated VM's old host drops with `no_route`, for
which the sender was not named. A mark left off by router-1 was "missing on the way to router-1".

## Gaps between interfaces

docs/cli.md has the latest table. In the first one, for every single-trace operation the API and the page took 10 to 24 ms and the command line 37 to 55 ms,
whatever the input's size, so the worst gap was the program's start-up.

`GODEBUG=inittrace=1` charged 18 ms to one regular expression in `auth`, a counted repetition of Unicode classes. The guess was that
removing it would halve the start-up. It gained 6 ms: medians of 30 alternating runs were 39.1, 40.0 and 38.0 ms before, and 32.1,
34.6 and 32.9 ms after. Most of the other initialization time is etcd's and Prometheus's, which the one binary links. That gap
remains; a separate client binary was not tried.

A second table added the largest cap, 8 branches before 8 backends, a wildcard destination, 20,000 traces and a million VMs. No single-trace operation took more than
130 ms. The worst gap was a pasted capture, at 1,500 times the cost of its one line ([pasted-flows.md](pasted-flows.md)). Next is `list --limit 0 -o json`: leaving
printable ASCII as it is took the client's CPU time from 3.7, 3.1 and 2.9 s to 2.6, 2.5 and 2.7 s. With the whole cluster on 2 cores, a batch of 20,000 rows met
overload refusals, and every row was acknowledged within 58 s.

## Reading the newer verdicts

Twenty traces of a real cluster were read on the command line, and nine of them, a running one and the incidents in Chromium.

| case | it read | it now reads |
|---|---|---|
| A dead link | "48 of 66 dropped; 18 unproven", like a link that loses 73%. The grid's row for the link was blank for the 18. | "the other 18 vanished there too", with amber cells in that row, and the counters among the evidence |
| No loss over a hop that was down for 1 s | "Check the guests", although the tenant had lost packets while marking paused | The next step begins with the restart. |
| A recovered epoch | "none passed", as for an epoch whose records were lost | "every record was recovered after a restart" |
| A reboot of the last hop | Only the unproven packets | Also "40 delivered, none proven lost" |
| Loss in both directions | A next step for one of them | One for each |
| No loss in both directions | "NO LOSS Forward: no loss: ... Reply: no loss: ..." | The outcome once |

`tickets` and `cases` run only outside CI, so `TestEveryInterfaceAnswersEachKindOfTicket` now takes seven kinds of ticket through the API, the command line and the page.

244 altered copies of inventory, batch and scenario files gave the same result, the altered text as typed, or an error with its line and cause. An unknown column is
refused on purpose. So is a `packet_cap` of `10.0`, which a data frame writes for a column with empty cells.

## The graph's layout

**Problem.** Labels stood at the midpoints of their edges, and two crossing edges share one, so the red box showed another link's count. Eight hops with long names, or any path on a phone, had the loss out of view.

| option | for | against |
|---|---|---|
| Graphviz as WebAssembly in the controller, or dagre or ELK in the browser (not built) | General layouts | The layers are known already. One adds a WebAssembly runtime to the binary; the others need scripts for what now works without. None keeps the loss in view. |
| Labels at a third of each edge (not built) | A small change | They still collide with three or more branches |
| A column of labels between two columns of nodes | No two labels can overlap, and each edge runs through its own | Tall for a full mesh, so beyond 12 links only those with a finding get a label |

The last is what Graphviz does for edge labels, in about 190 lines. The nodes of the largest loss come first in their columns, and columns align at the top, so the loss is always in the first row. A graph shrinks to 82% at
most, and beyond that scrolls, opening at the loss. A browser test measures every text's box against its own and its neighbours' at 1280 and 390 px.

Screenshots again showed what the assertions had not: at 390 px the table of hops had its events off-screen and rows of empty space, a headline of three clauses was a block of bold text, and with loss in
the replies the first graph was the healthy one.

Saving and restoring `scrollLeft` around each update was rejected, because replacing the element ends a drag. The script now patches the elements in place.

## Gaps between interfaces, with the new options

docs/cli.md has the table: every option through every interface, on a million VMs and 19,000 traces. No single call took over 65 ms, and a trace of 6,011 packets over 80 links costs 4 to 9 ms more than one of 10.

| gap | measured | what was done |
|---|---|---|
| A long paste with line breaks | Up to 198 ms against 0.6 ms for one line | 5 to 6 times faster where the breaks are next to spaces ([pasted-flows.md](pasted-flows.md)) |
| A batch by tenant and address, against one by VM, 2,000 rows, alternating | 7.4, 7.9 and 4.2 s against 4.4, 6.1 and 2.3 s at a load average of about 90; 2 to 4.5 s more of the controller's CPU | After the inventory read a tenant's buckets in batches: 1.1, 1.0 and 1.6 s against 0.5, 1.1 and 1.5 s. The load differed too, so the gain by itself is not known. |
| The command line's start-up | About 15 ms more than `curl` | Nothing. Package initialization takes 14 ms in all, and no package more than 1.3 ms. |

Wording a verdict for the API takes 18 to 52 µs (`BenchmarkAPIWording`, busy machine).

## Faults that a test in Chromium found

| fault | options | choice |
|---|---|---|
| A cancellation or a form at a dead controller ends in the browser's error page | Post with `fetch` and retry; ask for the icon first, and then submit | The icon. Every answer still arrives as a page, and one function serves all forms. It costs a round trip, and a controller that dies between the two requests still gives the error page. |
| A double click reads "No new trace was started" | Disable the button; omit the notice for a trace under 5 s old | The latter, which also works without the script. |
| Refusals have the API's names | A field path in each error; the error's first word | The first word. Every refusal of a request already begins with its field. Quoted values are left as typed. |
| A pasted reply from a load balancer is refused | Reverse every SYN-ACK; put the request's flow in the refusal | The refusal. Most reply lines have no signature, and a program that pastes a SYN-ACK would have got another direction than in 0.3.0. |
| The list of an incident does not name it | Group the verdicts again; carry the title in the link | The link. A group's key depends on the start of its period, and grouping is the page's most expensive read. Whoever writes a link can therefore choose its title. |
| `12345` does not find `INC0012345` | Split every word at its digits; add the number of a word that has only letters before it | The added number. A split would change existing terms, and cut a UUID into about 20. |
| `10.0.0.7` finds `10.7.0.10` | A term for each address; compare the order when the record is read | The order, so old rows need nothing. Notes with the same numbers are read in vain, which shortens pages. |
| Rows of 0.3.0 lack the new terms | A rebuild; the pass that added the folded terms | The pass, with a position of its own, so that lists by tenant stay narrow meanwhile. 0.3.0 keeps that position as an unknown field, so the manifest says who wrote it. Old verdicts join no incident of `hop_restarted` or `nic_not_found`. |

Screenshots showed an axis with one label four times, a plot that was one block of amber, and a navigation bar that wrapped at 390 px.

## Details at 0.4.0

The manual has these in shorter form.

### Web page (web.md)

| path | content |
|---|---|
| `/` | The form. It takes the same pasted flows as the command line, and shows how it understood them; if it ignores a condition, no trace starts before that was shown. Its fields are the flags of `trace`. Query parameters fill it: `/?vm=vm-42&note=4711`. They are the fields of a batch; any other gives a notice. In a rerun, an unchanged note keeps its line breaks, which the form shows as spaces, and a VM or a NIC that you clear is looked up. |
| `/traces/ID` | One trace: provisional counts and warnings while it runs, then the verdict, the path of each direction, the evidence (watermarks, grants and counters) and the late records. It has buttons to cancel, rerun, copy a Markdown summary and export the file that `hoptrace verify` reads. |
| `/incidents` | Recent verdicts, grouped by the hop, link or rule that they name and by common cause, each with a link to exactly its traces. Other switches that running traces cannot reach come first, labelled provisional. The page updates itself every 5 s, and has at most 1,000 rows of each kind, with a notice at that limit. |

### Reading a trace (web.md)

The **graph** has one column for each hop, and one node for each switch that the packets reached or were sent to. Each link has its own
label with the marked packets sent on it; between two columns with more than 12 links, only those with a finding have one. A graph that is wider than the window
opens at its largest loss. The direction that leads the headline comes first.

The **timeline** has a bar for each period, as high as its share of lost packets on the scale above it, if the loss rate is known: red if marked packets were lost, amber if only the flow counts show loss.

The **grid** has one column for each marked packet, in the order of marking over an axis with the period in which each was marked, and one row for each hop and for each link that
lost packets. It shows whether loss came in a burst or was spread out. Amber cells in a link's row vanished there before a counter could
rule out lost marks. A row's tooltip lists the packet IDs; both directions draw on one range of them.

### Failures (web.md)

| what happens | the page |
|---|---|
| No collector reports on a running trace for 4 s | Warns that the counts are not current. |
| Its controller restarts, or has no quorum | Says so and reloads itself until the trace can be shown. A form that was submitted meanwhile can be submitted again. A sign-in continues, and a cancellation is repeated, by itself. |
| Its controller is dead | Holds a submitted form, a cancellation or a sign-out, and sends it when the controller answers. |
| Its controller sends nothing for 4 s | Says so and opens a new stream, which a load balancer can send to another. Every controller can show the trace. |
| A request is refused | Marks the field, and names it by its label. |
| The session ends while the form is being filled | Keeps the fields through the sign-in. |
| A cancellation is refused, or no collector has acted on it yet | Says so. |

### Access (web.md)

Sign in with an API token or an OIDC token of at most 16 KiB. The page has the API's roles: a viewer reads, and a
tracer also starts and cancels traces.

- The token is kept for 12 hours, encrypted with a key from the store, in a `Secure`, `HttpOnly`, `SameSite=Lax` cookie, and checked on every request. Revoking
  it ends the session.
- A sign-out is stored, and ends every copy of the cookie at every controller. If the store cannot take it, the browser is signed out, and the page says so and tries again.
- Browsers send a cookie to every port of a host. With `--web-url https://NAME:PORT` the page is served only under that name, and other requests are redirected there.
  Give no other service a certificate for it. A load balancer must then pass the `Host` header on.
- A request that changes state is refused if it comes from another origin.
- The content security policy allows only the controller's own script, style sheet and icon. The page loads nothing else.
  Without JavaScript it loses the flow echo, the copy button and the provisional counts, and reloads a running trace every 3 s.

### Tests (web.md)

`go test ./internal/controller/web/...` drives the page in Chromium if `chromium` is on `PATH`, and skips those tests otherwise.
`go test ./internal/controller/web -screenshot-directory DIRECTORY` saves a screenshot of each page, at 1280 and 390 px.
