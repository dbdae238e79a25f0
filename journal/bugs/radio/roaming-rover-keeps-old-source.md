# A rover went on sending from the address of another device

**Found by** a model tester of the change to [paths](../../paths.md), which had caused it. No release has it.

**How it showed.** A rover that joined a Wi-Fi beside its modem lost warnings for 10 s, for 114 s on an idle link, and again and again if it was listed at the modem. A cable under `rp_filter` flapped.
An idle rover also missed its base's new address for 114 s.

**Cause.** It answered from the address that frames had come to, whichever device they now left by. And an idle link passed for a proved one.

**Fix.** That source is used only on its own device. After 10 s of silence, other paths and names are tried on an idle link too.

A second test found two more. An old IPv6 prefix stayed the source for 9 s, and a source that was drawn at random was a shared fallback address. The host's choice now leaves first.

**Tests.** In `tests/bugs/fixed`: `new-prefix-keeps-old-source`, `rovers-call-from-shared-fallback-address`, `roaming-rover-keeps-old-source`, `listed-modem-flaps-beside-wifi`, `cable-flaps-under-rp-filter`, `idle-rover-keeps-dead-source` and `idle-rover-misses-renamed-base`.
