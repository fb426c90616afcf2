# A collector's key can mark any flow beyond any cap

**Found by** a model-run reading of the manual, which states it as a limit. **Open.**

**Cause.** There are two. An agent cannot tell a committed grant from another. And a controller lowers a grant on a watermark that the collector relays, so forged ones get the same packet IDs committed again.
Signing committed grants would therefore not bound the cap by itself.

**Failed attempt,** at the second cause: packet IDs were never returned, so that committed grants bound the marks. That lost plain answers in the simulation. A denial after a migration became `sample_incomplete`
(`TestRegressions/migration-behind-nat`), and a restart of the first hop left 94 marks of 200 (`TestHealthyFlowsGetATimelyAnswer`). It was undone.

**Not built.** Controllers would sign each grant with its switch, epoch and selector; agents would refuse an ID that another sampler holds, and sign their final counts. An agent must then refuse every unsigned grant,
or a thief poses as a collector of 0.2.0. That also refuses real collectors of 0.2.0, and the conformance suite, which has no controller.

**Tests,** expected to fail: `TestAgentMarksNothingForAnUncommittedGrant`, `TestForgedWatermarkFreesNoPacketIDs`.
