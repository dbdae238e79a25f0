# Addresses on networks that a team does not choose

The team file took only IPv4 addresses, and unicast needed one for every node. Robots at unlisted addresses talked only through the base,
so three on one switch exchanged nothing once that was off. All checks here are of real processes in network namespaces (`tests/node/addresses.rs`).

## IPv6
| question | choice | other options |
| --- | --- | --- |
| A team with both families | One socket of IPv6, which serves IPv4 too. A team of IPv4 alone keeps its socket. | A socket for each family would double the interface's state. |
| The longer header | The team file's check takes 20 bytes off the radio's MTU. The core knows nothing of it, and nodes whose files differ in this say that their `mtu` does. | A size for each peer: time-sensitive parts are cut once, by their origin, so every relay needs the same size. |
| A host name | It counts as IPv6, which costs 1.4% of a full frame. | Going by what it resolves to would change the size while the node runs. |
| A zone, as in `fe80::1%eth0` | Refused. All nodes share the file, and a zone is one host's. `interface` says the same. | |

Airtime is still reckoned with the header of IPv4. The pacer sees the difference as delay.

## Host names
The system's resolver can block for many seconds, so each look-up has a thread that nothing joins. A name is looked up only while its node is silent, after pauses of 1 to 8 s:
a node that is heard is followed anyway. A failure keeps the last addresses. Several addresses are tried in turn.
A newcomer's address is a further case of the roster's optional one, so saved rosters read as before. On the wire it is text.

## Sightings
A node tells each neighbour where it hears the teammates that the neighbour does not. The neighbour tries that like a listed address, and only a fresh frame moves a peer.

| option | verdict |
| --- | --- |
| Datagrams between the daemons, like the list of source addresses | No. Anybody could then aim a team's probes at any host. |
| The bulletins, which go round the team | No. A node knows neither its address behind NAT, nor which of its own a teammate can reach. |
| A new item, told only first hand | Chosen. No item had an address but the introduction, which needs no session and so may be a recording. |

The simulator has no addresses, so it sends none of these, and its reports do not include their cost: at most four lines of 9 bytes, or 21 for IPv6, to a neighbour in 2 s or more.

**Not built** at first: saving the sightings, which [paths](paths.md) has added.
A record for several nodes behind one slow hop still crosses it for each.

## An independent reading

A model that had written none of it found the new item sound. It travels only in fresh, sealed frames, is told only first hand, and moves no peer. A wrong one costs half of the probes for a silent teammate.
On real processes in network namespaces, records of 5 kB arrived within 3 s after each of these:

- two nodes swap addresses, one moves or restarts without the base, or boots elsewhere;
- two pairs are behind NAT, on private networks with the same numbers;
- names stand for the loopback address, or for another node;
- the key changes while the only listed node is off;
- a node, or the only listed one, misses a newcomer with IPv6 or without an address. Saved time-sensitive records of the largest size reached such a newcomer, across the change of MTU.

It found that [a retired node's name stayed a problem](bugs/radio/retired-name-stays-a-problem.md), and `reused-address-passes-for-loss`, which 0.7.0 has too.
