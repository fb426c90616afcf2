# A burst after the window hid the loss of an earlier one

**Found by** an independent, model-run check of clients' histories.

**How it showed.** A queue dropped 39 of 100 packets. With another burst 2 s after the window the verdict was `no_loss`.

**Cause.** While the collector waited for the overdue packets, later ones took their places in the receiver's count.

**Fix.** Packets that were overdue for the transit bound stay unaccounted if the receiver then counts more than were sent. `marking/later-burst-hides-dropped-burst` shows it.

A burst within the transit bound after the window still hides them, as the packets of a steady flow do. The counts are then partial.
