# A log line that was wrapped inside a frame gave another address

- **Found by** an independent, model-run review of users' reports.
- **Showed** when `10.0.2.19:53` broke after `10.0.2.1`, between two `│`.
- **Cause.** The frame and its padding stayed between the halves, so the break counted as one between tokens.
- **Fix.** Borders, their padding and a shared indentation are removed first.
- **Test.** `reports/paste-framed-log-misread`, `TestFramedLineGivesItsFlowOrARefusalAtEveryWidth`.
