# Where a packet belongs

## Problem

In 0.4.0 any exit that was no tunnel was a delivery, with exceptions for the private addresses of the planned destination. Independent tests found four total
outages with `no_loss`: a missing DNAT rule, a denied flow to another VM's floating IP, a detached subnet, and a route into another tenant's network.
The plan, the collector's lookups and the search for an inbound source each had their own idea of who has an address.

## Decision

`View.FindAddressOwners` is the one search: the packet's network, then the other networks of its tenant, then public addresses, and otherwise the outside.
The plan uses it for a single destination and for an inbound source, and the collector's lookups for every other address.

| the address belongs | at its NIC's port | at another NIC's port | at an external port |
|---|---|---|---|
| In the packet's network, or to the traced NIC | delivered | `delivered_elsewhere` | `delivered_elsewhere` |
| In another network of the tenant | delivered | delivered only with a marked reply, as from an appliance | delivered only with a marked reply, as through a VPN |
| To a NIC, as a public address | delivered | delivered only with a marked reply, or if translated, only if that NIC lists the address too | `mark_lost`, or `delivered_elsewhere` if it entered there with that address |
| Outside | | delivered only with a marked reply | delivered |

Any other translated address may be one of any network, so there the port's own NIC or a marked reply decides.
An address in another network that is in no private range can be routed by the provider, so its unanswered exit at an external port is `mark_lost`.

The inventory does not say how two networks of a tenant are connected. An inbound source is watched at the receiver's gateways if both networks have gateways and share no gateway
and no router, and otherwise at its NIC. The routers and gateways of the other network are hints, for a source and for a destination.

## Options that were not taken

None of these was built.

- **Marking again at the receiver's gateway**, to follow a flow across a provider network. Behind a source NAT the inventory does not have the packets' source, so the
  second sampler would mark other tenants' packets. Two samples would also prove nothing about the network between them. The verdict says where the mark ends instead.
- **Watching a provider network's flow only at the receiver**, if the request names that VM. A denial at the sender would then be `no_traffic`.
- **Watching a routed source both at its NIC and at the gateways.** One packet could be marked twice, and the sender's half of the sample would end unproven at the external port.
- **Accepting any exit from which a reply came.** The wrong VM answers too, and replies hide a partial loss behind the exit.
