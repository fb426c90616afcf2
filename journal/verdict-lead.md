# A verdict in four lines

**Problem.** On OVN the median headline had 68 words; among the 1,688 simulated verdicts of 0.3.0 it has 57. One read "48 of 176 marked packets lost; flow counts are partial and
show 0 of 149 packets missing". None said who acts, or what a customer may be told.

| question | options | choice |
|---|---|---|
| Shorten `summary` | Replace it; add `lead` | Add. Scripts and the exports of 0.3.0 hold `summary` to its words. |
| The action | The first sentence of the next step; a second table by reason; a short form beside each step | The last. Several first sentences are no action ("No allow rule matched at X."), and a second table would repeat 50 conditions. |
| The figure | Always marks; always a rate; a rate only from complete counts | The last. The share of lost marks can be half of the flow's rate. |
| The period | That of the loss; that of the sample | The sample's. It is the figure's denominator, and it carries the caveat of an early end without further words. |
| The customer's line | Templates with redacted values; constants | Constants. The line is pasted by people whose token sees everything, so redaction does not protect it. |
| "You must add an allow rule" | For a default deny; never | Never. The group may be the peer's, and an export cannot show whose it is. |
| Flags in the action | One text for each interface; plain words | Plain words, so one text is stored. |

A line is its first sentence and as many others as fit; otherwise it ends with "See the details." The caveats of `no_loss` are a list that always fits.
A button to copy the customer's line was removed again: the page's copy function appends the trace's internal link.

## Cost

The 1,688 traces of `internal/verdict/testdata/evidence-4.binpb.gz`, on three busy cores, best of 30 passes, three alternating runs. The groups and delays are now found once
for all texts, which pays for part of the lead.

| for each trace | before | after |
|---|---|---|
| Building the wording | 28, 32, 36 µs | 33, 34, 41 µs |
| Wording in the log, uncompressed | 856 bytes | 1,193 bytes |
| Verdict and wording in the archive, in groups of 32 | 405 bytes | 447 bytes |

## Checks

The lab's checker holds every lead, also in the simulation, to its length, its one figure and the largest group. `TestEveryLeadIsShortAndNamesNothingToTheCustomer` combines
reasons, details and caveats that the simulation rarely gives.

## Figures that contradicted the verdict

Partial counts omit a connection that loses every packet, because it has no second anchor. Counts that miss fewer packets than the marks that were lost there now read
"partly counted". "687 s after arming" was the age of a standing rule; a watermark is now dated from the trace's first record.

## Details at 0.4.0

The manual has these in shorter form.

### The lead (verdicts.md)

A verdict begins with four lines of at most 25 words, the same on the command line, on the page and in the API's `lead`. cli.md has an example.

| line | content |
|---|---|
| `what` | One figure for the loss in the sampled period: the flow's rate if its counts are complete, and otherwise the sampled packets. |
| `where` | The largest group of packets that was not shown delivered, then other sites. For `no_loss`, what it does not cover. |
| `action` | Who acts, and how. |
| `customer` | Text to pass on. It has no name, address or number. |
