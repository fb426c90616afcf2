# A plain VXLAN interface on port 4790 stopped the agent

- **Found by** an independent, model-run test of real hosts.
- **Showed** as an exit of the running agent with "is a VXLAN-GPE interface".
- **Cause.** The agent judged by the UDP port, so it would also have accepted GPE on another port.
- **Fix.** It judges by the link type: only with GPE has a VXLAN interface no Ethernet header.
- **Test.** `hosts/plain-vxlan-on-gpe-port-stops-agent`.
- **Cost.** None.
