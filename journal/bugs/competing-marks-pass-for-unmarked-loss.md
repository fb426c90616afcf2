# Two traces of one flow named a link that dropped only marks

- **Found by** a developer, while testing the [fix for TTL filters](../ttl-filters.md) with a filter that the agent cannot find.
- **Showed** with a UDP flow of 50 packets a second: both traces said `dropped` on the link, which had lost exactly their 195 marks.
- **Cause.** A link that no mark crosses is named only if it also loses unmarked packets, and each trace took the other's marks for those. The Linux agent also never reported a competing trace, because only the Go datapath counted them.
- **Fix.** The Linux agent finds the samplers that each marked packet matches. It reports them as competitors, and their marks as packets that are no controls. Beside a competitor, a link loses unmarked packets only if it misses more than all traces have marked.
- **Test.** `hosts/two-traces-blame-link-for-ttl-filter --tunnel-only --udp`, which failed in each of 5 runs, and `TestSamplerReportsTheMarksOfCompetingTraces`.
- **Regression.** At first only a sender's own count of all marks was accepted, which the Linux agent lacks. An independent, model-run test found that two traces then named no link that delivers one packet in 400:
  `hosts/two-traces-void-nearly-dead-link`. The samplers' totals now bound the marks.
- **Cost.** In 1,000 simulated schedules of competing traces, 31 of 10,668 verdicts became inconclusive, measured before that bound.
  If the counts do not show the cause, marking goes on until the window ends.

An independent, model-run review found by reading that the bound took a missing or an old watermark for zero marks. It is now unknown then. No test shows that case.
