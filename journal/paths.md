# Choosing a path to a teammate

This adds to [addresses](addresses.md), and replaces its "Not built".

## The problem

Hearing a teammate at an address was taken for reaching it there, and only silence ended that. Eight bugs in `bugs/radio` came of it, and five kept nodes in range apart for good.

**Invariant.** Frames keep to one path only while the teammate is known to hear them. A path is an interface, the teammate's address and the node's own.

## Which of several paths has worked?

A node that tries several learns only that it is heard again.

| option | verdict |
| --- | --- |
| Stay on each for a while, and keep the one on which the link returns | No. A fade that ends during a dead path's turn would cost a second outage. |
| A wire item that names the path | No. NAT changes the addresses, and the next option needs none. |
| **Answer the way that the frame came, from the address that it came to** | Chosen. The end that hears picks the path, and the other follows its answer. |

So without a link, a frame takes the last path and one other in turn. After 10 s of silence it takes only one, as before. A try that would leave by the same route is left out, so a host with one address sends nothing more.
The copy from the host's choice leaves first, since a teammate follows the first that comes. With several addresses on a named interface and none listed, a further copy leaves after 3 s from one that is drawn at random: a counter would fall in step with the round of peers.
At first that took the place of the host's choice, and rovers then fought over a fallback address that their base lacked. An unlisted node never keeps to an IPv6 source, which stays for a while after its prefix has gone.

**A wrong guess:** that a node can always answer from the address that a frame came to. A model's test showed four cases that 0.8.0 passes, in which that address belongs to another device than the frame leaves by:
a rover that joins a Wi-Fi beside its modem, idle or listed at that modem, and a cable under `rp_filter`. A source is now kept only if it is on the device of the host's route.
A fifth came from taking an idle link for a proved one, so that no name was looked up for two minutes. So a host whose listed address is on another device than its route to a teammate answers from the host's choice, as before.

## An interface that works one way

The teammate's copy on the faster interface always comes first, so the node goes back to it. A peer that goes to and fro now gets its frames on both, unless they have bulk.
**A wrong guess:** at first any single move counted. The deaf end then always sent both copies, the other never saw a move, and 15 of 160 warnings were late.

## The list of addresses stays

With multicast no answer says which source has worked, and a laptop without the fallback address hears either. So the list could not be removed, as was proposed.
It is still not authenticated, but it no longer decides anything for good: the address that was listed longest ago is used, and a list must come from an address in it. A forged one costs up to 5 s.

## Saved addresses

The table has a new tag for them, since nothing else outlasts a boot. An address is saved when it changes, at most once in 10 s, and is only a hint.

**Checks.** `two_nodes_meet_and_stay_linked_whenever_a_listed_address_works_both_ways` plays 300 drawn pairs with one-way paths. It was written with the change, so only the scripts were seen to fail on f13f1fa6.

**Not built.** A path that works only out by one interface and back by another is used only by chance.
