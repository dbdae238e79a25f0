//! When a boot has heard enough to vote.

use crate::Config;

/// How many teammates must acknowledge a boot, if `recovering` of them have not recovered themselves.
///
/// `n - W + 1` others meet every majority in some other node. Each replier that is still recovering may have lost
/// its disk, so it takes one more, up to the `f - 1` faults that remain beside this node's own.
pub fn replies_needed(config: &Config, recovering: usize) -> usize {
    let faults = config.disk_faults.min(config.majority() - 1);
    config.team_size - config.majority() + faults.min(recovering + 1)
}
