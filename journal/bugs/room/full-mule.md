# A full carrier refused its own writes, or wasted the air

A voter or member that carried records for an absent recipient filled up with them. In a team without guests it then refused its own key writes. In one with
guests it dropped a stride and took it again, without end: 34 MB of air in six minutes.

Only relays limited what they took. Now [every carrier does](../../carriers.md#every-carrier-yields). Test: `a_full_mule_takes_its_own_writes_and_wastes_no_air`.
