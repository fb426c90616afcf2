# One refusal replaced a proven verdict by an inconclusive one

- **Found by** an independent, model-run review of the known issues.
- **Showed** when the store refused a `denied` verdict once. A trace whose grant was refused also said `deadline_reached`, long before its deadline.
- **Cause.** The tracer took one refusal as proof that the evidence can never be stored. A controller also refuses for an error that it does not know.
- **Fix.** The whole evidence is proposed five times. Then it is reduced to the packets with a logged drop, and only then to none. Such a trace has the new `end_cause` `write_refused`.
- **Test.** `TestProvenDenialSurvivesOneRefusedVerdict`, `TestProvenDenialSurvivesEvidenceThatIsAlwaysRefused`, `TestRefusedGrantIsNotReportedAsTheDeadline`.
- **Cost.** A verdict that is always refused comes 5 s later.
- **Open.** `no_loss` and a silent loss need all the evidence, and every trace needs a verdict, so they become inconclusive if it is never accepted (`TestNoLossSurvivesEvidenceThatIsAlwaysRefused`, expected to fail). Their records are attached.
