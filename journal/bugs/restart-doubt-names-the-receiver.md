# `hop_restarted` names a switch whose restart caused no doubt

- **Found by:** the audit's `switch_reasons`, once it required a compact link after the restarted switch. It rejected 2 of 950 traces of `compact-ahead`, seed 94002.
- **Showed:** a first hop had restarted 23 s before a trace over five compact links, and the last hop 9 s before it. The verdict said that the last hop's restart had put a late packet in doubt.
- **Cause:** the proof named whichever agent of the trace had started last. Only the restart of the link's sender, or of a hop before it, can cause that doubt.
- **Fix:** from format 6 on, `findRestartedSender` names the hop up to the sender that started last, among those whose earlier agent's packets could arrive after the submission.
  A first attempt chose the latest possible arrival, and named a distant hop whose agent had started for the first time. The evidence does not say whether an agent had a predecessor, so a first start just after another hop's restart can still be named.
- **Test:** the third case of `TestRestartBeforeTheTraceIsTheReasonForDoubtfulArrivals`, and the saved schedules `restart-doubt-names-*`.
- **Cost:** one pass over the trails for each group of packets in such doubt. No outcome changes.
