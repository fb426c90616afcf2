# Sources of the inventory, and OVN's gateways

`import-ovn` replaced the whole inventory and had no gateways or floating IPs. Entries that an operator added for a trace to the internet were erased by the next import.

| question | options | choice |
|---|---|---|
| Storage | A generation for each source; one generation with a source in each entry | One. Every lookup would otherwise read a bucket of each source. An import rewrites the other sources' entries too. |
| Updates of other sources during an import | Lose them, as before; refuse them; replay them | Replay. A follower sends each change once, so a lost one would stay lost. The commit depends on the head's revision, and each round applies the buckets that have changed since the last. |
| Where the replay is written | With the commit; into the staged generation | The second. The first version held it for one write, which by an estimate from the buckets' sizes fits about 45 updates at 3 million VMs. A counter fences the writes against late copies. |
| The default source of an OVN | `ovn`; the address; the UUID of `SB_Global` | The UUID. Two OVNs then need no flag, and all servers of a cluster agree. A rebuilt database gets another, which a running follower ignores. |
| A distributed floating IP | Every such host as a gateway of the network; `gateway_ids` on the NIC | The second. Each gateway is a first hop with a sampler. |

A round of the replay lists the keys of all buckets, and fails if another update ends meanwhile. The rate of updates at which an import stops making progress was not measured.

OVN's gateway chassis do not take over each other's tunnel addresses: the sender chooses the live one. One failover group for each HA chassis group is therefore more cautious than needed.
Groups that overlap are joined, and beyond 16 chassis they get no name, so that a trace asks only the gateways of its own network.

The simulation of a packet from the provider bridge's interface used that interface's port number on `br-int`. It now starts at the provider bridge.

## Details at 0.4.0

The manual has these in shorter form.

### Sources (inventory.md)

An import replaces only the entries of the sources that it has, so several OVNs and files can share the inventory. `--source` names the source of the entries that state none.
By default a file has the source without a name, and an OVN has one that is derived from its southbound database. An import must itself contain the switches and networks that it refers to.

| situation | result |
|---|---|
| An imported entry has the name of another source's | It replaces that, but a named source's only with `--allow-removal` |
| An update states no source | The entry keeps its own, and its next import replaces it |
| Another source is updated during an import | The update is kept |
| `hoptrace inventory remove source NAME` | Removes all entries of a source |
