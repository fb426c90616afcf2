# One OVN port without an IP address stopped every import

**Found by** an independent, model-run test of Linux, Open vSwitch and OVN.

**How it showed.** `import-ovn` failed, and `--follow` froze the inventory.

**Cause.** Every bound port became a NIC, and the controller refuses a whole import for one invalid entry.

**Fix.** The command checks each switch, network and NIC with the controller's own functions, and skips an invalid one, and what refers to it, with one notice.

**Test.** `TestImportOVNKeepsFollowing`, and the reproducer.

**Cost.** None measured.
