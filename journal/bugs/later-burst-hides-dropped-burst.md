# A burst after the window hid the loss of an earlier one

**Found by** an independent, model-run check of clients' histories.

**How it showed.** A queue dropped 39 of 100 packets. With another burst 2 s after the window the verdict was `no_loss`.

**Cause.** While the collector waited for the overdue packets, later ones took their places in the receiver's count.

**Fix.** Packets that were overdue for the transit bound stay unaccounted if the receiver then counts more than were sent. `marking/later-burst-hides-dropped-burst` shows it.

A burst within the transit bound after the window still hides them, as the packets of a steady flow do. The counts are then partial.

**A second cause,** found by repeating the reproducer: 7 of 43 runs still gave `no_loss`. The collector asks for the receiver's count just when the packets are due, and that reply's own clock sample shows that they were.
The evidence keeps three samples, so a later one could replace it. The reading then seemed up to 4 ms early, and its deficit was forgotten. Each reading now keeps the bounds that held when it came, in 16 bytes.
`TestReplacedClockSampleKeepsOverduePacketsMasked` failed before. The conclusive share of 2,000 simulated schedules stayed at 88.05%.
