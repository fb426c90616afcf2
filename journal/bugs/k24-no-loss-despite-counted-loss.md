# `no_loss` although the counts missed 1 or 2 packets

**Found by** an independent, model-run test of verdicts.

**Symptom.** A link lost one packet in 5,000. 17 of 18 traces gave `no_loss` with "flow counts show 1 of 9962 packets missing".

**Cause.** A deficit under 3 neither withheld `no_loss` nor started the listing of fingerprints.

**Fix.** Complete counts withhold it for one packet that stays missing, or for a recent one if 30 marks show no reordering. The fingerprints then name the link.

**Tests.** `TestTwoMissingPacketsWithholdNoLossFromFormat6On`, and the reproducer, in which 6 of 6 traces name the link.

**Cost.** Such a trace takes up to 5 s longer. Applying the rule to recent packets of small samples cost 15 of 6,135 answerable simulated traces, so they keep the threshold of 3, as partial counts do.
