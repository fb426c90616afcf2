# A CSV comment was refused once a spreadsheet had saved it

**Found by** an independent, model-run test of the clients' fixes.

**Cause.** A line that starts with `#` and has the header's number of cells was taken for a possible row. A spreadsheet pads every comment to that width.

**Fix.** Such a line is a comment if a space follows the `#`, or if its only cell with text is `#` or has a space.

**Tests.** `TestRowThatStartsWithANumberSignIsNeverSkipped`, and the reproducer.
