# A row that started with a localized `#N/A` was skipped silently

**Found by** an independent, model-run test of the clients: an import removed that row's NIC.

**Cause.** Every line that starts with `#` was a comment, except for the English and German error values.

**Fix.** A line with the header's number of cells is never skipped. The error values of other languages are refused in any cell, also in a shorter row.

**Rejected.** Reading such a line as data would import a row that was commented out as a VM named `#vm-1`. It is refused, and the message gives both remedies.

**Cost.** A CSV row can no longer be disabled by a leading `#`.

**Tests.** `TestRowThatStartsWithANumberSignIsNeverSkipped`, and the reproducer.
