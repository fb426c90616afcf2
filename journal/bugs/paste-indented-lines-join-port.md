# A number at the start of the next line joined the port

- **Found by** an independent, model-run test of the fixes of the control plane.
- **Showed** `10.0.2.2:443`, followed by an indented line `2 of our customers`, gave port 4432. Without the indentation 0.4.0 did so too.
- **Cause.** Any two lines with a long first one counted as wrapped by a terminal. The removal of frames had taken away the padding that contradicts that.
- **Fix.** Two lines are not taken for wrapped if the second starts with a number of its own; the text is then refused as ambiguous. A line in a frame keeps the padding that others lack.
- **Test.** `reports/paste-indented-lines-join-port`, `TestNumberAtTheStartOfTheNextLineJoinsNoPort`.
- **Cost.** A line that a terminal has cut once, inside a port that a space follows, is refused.
