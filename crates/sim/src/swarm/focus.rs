//! What a swarm's cases are drawn to find.

/// The kind of case that a swarm draws. Each has its own case for every seed.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Focus {
    /// Every size of team, radio and load that Rille is designed for, with faults of any kind.
    #[default]
    Everything,
    /// Small teams with little traffic, whose disks are lost, restored and damaged again and again.
    Disks,
    /// Small teams that meet briefly behind backlogs, sleep, rewrite and delete a few keys, and may stay apart.
    Contacts,
    /// Small teams whose budgets change and fill up, and whose disks fail for a while.
    Room,
    /// Small teams that write long-lived time-sensitive records through many power cuts and restarts, also over relays.
    Restarts,
    /// Small teams with right clocks that share keys through a split, a disk fault that one side misses, and short power cuts.
    Conflicts,
    /// A case of any other focus, in which some nodes are members, observers and relays.
    Roles,
    /// A case of another focus, whose bulk `all` records are small messages that share their bases.
    Messages,
    /// A case of another focus, whose time-sensitive types go only a few hops.
    Hops,
    /// A case of another focus, with long backlogs and links on which unicast is far faster than broadcast.
    Docks,
    /// A case with docks, mostly with `"auto"`, and on a mesh that routes or through a hub.
    Networks,
    /// Teams of 33 to 128 places, with a line of relays, and faults of disks.
    Large,
    /// Each of the others in turn, with further radios.
    Radios,
    /// A case of another focus, in which the team's key is changed.
    Keys,
    /// Long-lived time-sensitive records of any size, over lossy relays that never give way to direct links.
    Living,
    /// Relays and observers with little room, and roles that change while their nodes are away.
    Guests,
    /// Promoted observers that have pruned, and values behind holes whose writer has left.
    Copies,
    /// Budgets that values, expired records or what a newcomer is owed have filled.
    Full,
    /// Types and nodes with a `keep`, and observers for which more is written than a budget holds.
    Keep,
    /// Busy teams in which one node's frames suddenly take longer.
    Detours,
    /// A case of another focus, in which prefixes are deleted.
    Prefixes,
    /// A case of another focus, in which operators apply revisions.
    Revisions,
    /// Crowds that send poses, and keep splitting, joining and losing nodes.
    Crowds,
    /// Slow disks, brief time-sensitive records, and a crash about every second.
    Crashes,
}

impl Focus {
    /// The value for this focus: one for the widest, and one for those with small cases.
    pub(super) fn pick<T>(self, everything: T, small: T) -> T {
        match self {
            Self::Everything => everything,
            _ => small,
        }
    }

    /// The share of about a second that the traffic of a case may cost to play.
    pub(super) fn effort(self) -> f64 {
        self.pick(1.0, 0.04)
    }

    /// The command that plays a case again.
    pub(super) fn replay(self, seed: u64) -> String {
        let option = self.pick(String::new(), format!(" --focus {self}"));
        format!("rille sim --swarm{option} --seed {seed}")
    }
}
