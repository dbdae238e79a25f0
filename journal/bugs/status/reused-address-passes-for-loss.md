# A reused address passed for a lossy link

**Found by** a model's test of changing addresses.

**How it showed.** With unicast, a rover got the address of an absent teammate, and reported 92% loss on a sound link.

**Cause.** It got the frames for both. A frame does not name its recipient, and each recipient's frames have a count of their own.

**Fix.** A node does not seek a teammate without a link at an address where it has since heard another that has one. A frame of the absent one from there ends that at once.

**Cost.** If the two change places again, an absent node that cannot call by itself is sought there only once the other's link is down.

**Test.** `reused-address-passes-for-loss`, and one in `link/route.rs`. The script used to pass for some distances between the two counts. It now moves them, and failed six runs of six on 16cb99f1.
