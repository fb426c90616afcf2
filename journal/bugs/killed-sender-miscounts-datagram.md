# A reproducer's sender could send a datagram that it did not count

- **Found by** a developer's run of the Linux reproducers, ten at a time on three cores.
- **Showed** in `hosts/drops-equal-guest-loss --flood`: the drop history had 277 packets, and the guests had lost "276".
- **Cause,** by the code: `stop_sender` killed the sender between its send and the write of its count. The whole datapath runs in that send.
- **Fix.** The sender gets SIGTERM, and blocks it from the send until the write.
- **Test.** None; the same reproducer uses it.
