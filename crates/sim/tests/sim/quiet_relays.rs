//! On a stable, lightly loaded path, time-sensitive records of any size reach nodes beyond their origin's range.

use crate::common::*;
use rille_check::Setup;

#[test]
fn every_size_crosses_a_chain_with_and_without_broadcast() {
    for (seed, (kind, bytes)) in (1..).zip(
        ["pose", "warning"]
            .into_iter()
            .flat_map(|kind| [10, 300, 900, 1400, 3000].map(|bytes| (kind, bytes))),
    ) {
        for (broadcast, writer) in [(true, "a"), (true, "d"), (false, "a"), (false, "c")] {
            let body = format!(
                r#"
                seed = {seed}
                duration = "30s"
                radio = {{ broadcast = {broadcast}, rate_bps = 2_000_000, loss = 0.0 }}
                topology = [{{ at = "0s", groups = [["a", "b"], ["b", "c"], ["c", "d"]] }}]
                load = [{{ type = "{kind}", nodes = ["{writer}"], every = "1s", bytes = {bytes} }}]"#
            );
            let scenario = scenario("abcd", &body);
            assert!(Setup::of(&scenario).is_quiet, "{body}");
            assert!(play(&scenario).urgent.relayed_delay_ms.count > 10, "{body}");
        }
    }
}
