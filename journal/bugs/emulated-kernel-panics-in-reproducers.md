# The emulated machine of a reproducer stopped now and then

**Found by** repeated runs of `reproducers/connectors/mark-exceeds-path-mtu --router`.

**How it showed.** One of four runs ended without an exit status, just after the verdict.

**Cause.** The script runs `ping` then. The first socket with timestamps makes the kernel patch its receive path, and QEMU can let another processor execute the patch's breakpoint after its removal. `loglevel=0` hid the panic. A loop that opens such sockets under traffic showed `Oops: int3` in `__netif_receive_skb_core` within seconds.

**Fix.** One such socket stays open from the start, here and in the OVN test. After that panic from any other patch, the machine boots again, as the OVN test's does.

**Test.** That loop, run outside CI.

**Cost.** None.
