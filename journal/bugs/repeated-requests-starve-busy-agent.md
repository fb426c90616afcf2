# Repeated requests starved a busy agent

- **Found by** an independent, model-run test of the limits.
- **Showed** after one pause of 20 s of an agent with twice the needed capacity: traces that began 30 s later got `hop_unreachable`, and their records were never attached.
- **Cause.** Each repeat of an unanswered request queued in the socket, so the backlog grew faster than the agent read. A trace took the wait for silence, although the agent was answering older requests.
- **Fix.** A [window](../request-window.md) bounds the unanswered requests. Behind it a repeat replaces its original, and the answers to other traces count against silence.
- **Test.** `limits/repeated-requests-starve-busy-agent`, `TestCongestedQueueKeepsOneRequestForEachTrace`, `TestWindowFollowsTheAnswers`.
