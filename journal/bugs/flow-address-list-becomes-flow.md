# A pasted list of addresses became a flow between two of them

- **Found by** an independent, model-run test of the clients.
- **Showed** for sets of OVN, nftables and Wireshark, a JSON array and `iptables -s A,B`, without a notice.
- **Cause.** The keyed tuple was incomplete, so two adjacent addresses were taken for the flow, whatever the keys said.
- **Fix.** A list after an address key is refused, and so is a positional reading that contradicts a keyed address.
- **Test.** `clients/flow-address-list-becomes-flow`, `TestListOfAddressesIsRefused`.
