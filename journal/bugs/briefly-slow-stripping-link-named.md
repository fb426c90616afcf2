# A lossless link that strips marks and is briefly slow is named

**Found by** an independent, model-run test of the link proofs.

**Symptom.** A link stripped marks and took 2.7 s, for 2 s. 5 or 6 of 8 traces named it, as with 0.2.0.

**Cause.** The proof for small losses takes the delays of the marks for those of all packets, and here no delayed packet keeps its mark.

**Fix.** Open, and not yet attempted.

**Tests.** The reproducer `verdicts/briefly-slow-stripping-link-named` is expected to fail.
