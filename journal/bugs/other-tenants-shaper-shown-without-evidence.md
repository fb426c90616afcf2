# Another tenant's shaper was shown in reads without evidence

- **Found by** an independent, model-run test of the clients.
- **Showed** when it dropped every marked packet: `watch` and `list` gave its rate, and `get -o json` hid it.
- **Cause.** A drop's detail was removed only from a trace that was redacted for another reason, and only the evidence had the foreign port.
- **Fix.** A shaper has an owner like a rule, which the commit records. The verdict is redacted without regard to the evidence, so all reads show the same one.
- **Test.** `clients/other-tenants-shaper-shown-without-evidence`.
- **Cost.** Limited tokens no longer see the rate of a shaper in verdicts of 0.4.0, which have no such record.
