//! Checks every value of a scenario file, and looks its names up.

mod counts;
mod radios;
mod roles;
mod topology;
mod values;
mod wants;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use rille_types::{
    FileError, MAX_RECORD_BYTES, Mistake, NewcomerFile, Role, Team, TeamFile, Time, parse_toml,
};

use self::values::{each, instant, length, node, nodes, period, type_id, within};
use crate::file::*;
use crate::*;

/// The version of the scenario file's format.
const FORMAT: u32 = 1;
const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const SKEW: RangeInclusive<f64> = 0.0..=100.0;
const CHOICES: RangeInclusive<usize> = 1..=10_000_000;
const STOCK: RangeInclusive<u64> = 0..=1_000_000_000;
/// A hundred times the backlog that Rille is designed for.
const MOST_STOCK_BYTES: u64 = 100_000_000_000;

impl Scenario {
    /// Reads and checks a scenario file.
    pub fn parse(text: &str) -> Result<Self, FileError> {
        parse_toml(text, ScenarioFile::check)
    }
}

impl ScenarioFile {
    fn check(mut self) -> Result<Scenario, Mistake> {
        within("format", self.format.unwrap_or(FORMAT), FORMAT..=FORMAT)?;
        let entries = self.expand_counts()?;
        self.check_expanded()
            .and_then(roles::check)
            .and_then(radios::check_hub_stays)
            .map_err(|mistake| counts::locate(mistake, &entries))
    }

    fn check_expanded(self) -> Result<Scenario, Mistake> {
        let team_file = TeamFile {
            name: self.name.clone(),
            disk_faults: self.disk_faults,
            disk_budget: self.disk_budget,
            radio: self.radio.told().map_err(|mistake| mistake.within("radio"))?,
            radios: self.further_radios()?,
            nodes: self.nodes.iter().map(NodeTable::told).collect(),
            types: self.types.clone(),
            ..TeamFile::default()
        };
        let team = team_file.check_with(&self.newcomers()?)?.team;
        let duration = period("duration", self.duration)?;
        Ok(Scenario {
            seed: self.seed.unwrap_or(1),
            duration,
            check_deadline: self.check_deadline.unwrap_or(true),
            settle: length("settle", self.settle)?,
            sync: length("disk.sync", self.disk.sync)?,
            frame_damage: within("damage", self.radio.damage, SHARE)
                .map_err(|mistake| mistake.within("radio"))?,
            nodes: each("node", &self.nodes, |node| node.check(&team))?,
            radios: self.radios(&team)?,
            loads: each("load", &self.loads, |load| load.check(&team, duration))?,
            claim_loads: each("claims", &self.claims, |claims| claims.check(&team))?,
            wants: each("want", &self.wants, |want| want.check(&team, &self.loads))?,
            faults: self.faults(&team)?,
            name: self.name,
            team: Arc::new(team),
            team_file,
        })
    }

    /// The nodes that join later.
    fn newcomers(&self) -> Result<NewcomerFile, Mistake> {
        let joins = |name: &String| {
            self.faults.iter().any(|fault| fault.kind == FaultWord::Join && fault.node == *name)
        };
        let founders = self.nodes.iter().take_while(|node| !joins(&node.name)).count();
        let later = &self.nodes[founders..];
        let voters = |nodes: &[NodeTable]| nodes.iter().filter(|node| node.role == Role::Voter).count();
        let (key, cause, fix) = if !later.iter().all(|node| joins(&node.name)) {
            (
                format!("node.{founders}"),
                "a node that joins is listed before one that does not",
                "list it last",
            )
        } else if voters(later) >= voters(&self.nodes[..founders]).max(1) {
            (format!("node.{founders}"), "half of the voters or more join later", "let fewer voters join")
        } else if let Some(load) = self.loads.iter().position(|load| load.history > 0 && !later.is_empty()) {
            (format!("load.{load}.history"), "a team that grows can have no `history`", "remove the line")
        } else if let Some(kind) = self.types.iter().position(|kind| kind.to.iter().flatten().any(joins)) {
            (
                format!("type.{kind}.to"),
                "the founders' team file cannot name a node that joins",
                "leave it out",
            )
        } else {
            let nodes = later.iter().map(NodeTable::told).collect();
            return Ok(NewcomerFile::of(nodes));
        };
        Err(Mistake::new(key, cause, fix))
    }

    fn faults(&self, team: &Team) -> Result<Vec<Fault>, Mistake> {
        let mut faults = each("fault", &self.faults, |fault| fault.check(team))?;
        let joins = faults.iter().filter(|fault| fault.kind == FaultKind::Trouble(Trouble::Join));
        let absence = |join: &Fault| Fault {
            at: Time::ZERO,
            kind: FaultKind::Wipe,
            length: join.at - Time::ZERO,
            ..*join
        };
        faults.extend(joins.map(absence).collect::<Vec<_>>());
        Ok(faults)
    }
}

impl NodeTable {
    /// Its table in the team file.
    fn told(&self) -> rille_types::NodeTable {
        let Self { role, disk_budget, .. } = *self;
        rille_types::NodeTable {
            role,
            disk_budget,
            keep: self.keep.clone(),
            ..rille_types::NodeTable::named(&self.name)
        }
    }

    fn check(&self, team: &Team) -> Result<NodeSpec, Mistake> {
        let sleep = self.sleep.as_ref().map(SleepTable::check).transpose();
        Ok(NodeSpec {
            sleep: sleep.map_err(|mistake| mistake.within("sleep"))?,
            clock_offset_ms: self.clock.offset.micros / 1000,
            drift_ppm: within("clock.drift_ppm", self.clock.drift_ppm, -100_000.0..=100_000.0)?,
            disk_budget: self.disk_budget.map(|budget| budget.as_u64()).or(team.disk_budget),
            cursor: self.cursor,
            batch_every: self.batch_every.map(|gap| period("batch_every", gap)).transpose()?,
        })
    }
}

impl SleepTable {
    fn check(&self) -> Result<Sleep, Mistake> {
        if self.length >= self.every {
            return Err(Mistake::new("for", "the node would never wake", "make `for` shorter than `every`"));
        }
        Ok(Sleep {
            first: instant("first", self.first.unwrap_or(self.every))?,
            every: period("every", self.every)?,
            length: length("for", self.length)?,
        })
    }
}

impl LoadTable {
    fn check(&self, team: &Team, duration: Duration) -> Result<Load, Mistake> {
        let kind = type_id(team, "type", &self.kind)?;
        if self.every.is_none() && self.backlog == 0 && self.history == 0 {
            return Err(Mistake::new(
                "type",
                "this load writes nothing",
                "add `every`, `backlog` or `history`",
            ));
        }
        if team.types[kind.index()].limits.is_some() && (self.backlog > 0 || self.history > 0) {
            let cause = "time-sensitive records would expire before time 0";
            return Err(Mistake::new("type", cause, "remove `backlog` and `history`, or use another type"));
        }
        let (least, most) = match self.bytes {
            Sizes::One(bytes) => (bytes, bytes),
            Sizes::Between(least, most) => (least, most),
        };
        if least > most {
            return Err(Mistake::new("bytes", "the first size is above the second", "write [least, most]"));
        }
        within("bytes", most, 0..=MAX_RECORD_BYTES)?;
        let [least, most] =
            [least, most].map(|bytes| self.content.map_or(bytes, |content| content.size(bytes)));
        for (key, records) in [("backlog", self.backlog), ("history", self.history)] {
            if records.saturating_mul(least.midpoint(most) as u64) > MOST_STOCK_BYTES {
                let cause = format!(
                    "{records} records of this size are more than {}",
                    ByteSize(MOST_STOCK_BYTES).display().si()
                );
                return Err(Mistake::new(
                    key,
                    cause,
                    format!("give `{key}` as a number of records, not of bytes"),
                ));
            }
        }
        if self.until.is_some_and(|until| until <= self.from) {
            return Err(Mistake::new("until", "the window is empty", "make `until` later than `from`"));
        }
        let until = self.until.map_or(duration, |until| until.0.min(duration));
        Ok(Load {
            kind,
            nodes: nodes(team, "nodes", &self.nodes)?,
            every: self.every.map(|every| period("every", every)).transpose()?,
            periodic: self.arrivals == Arrivals::Periodic,
            bytes: least..=most,
            content: self.content,
            versions: within("versions", self.versions.unwrap_or(u64::MAX), 1..=u64::MAX)?,
            keys: within("keys", self.keys.unwrap_or(1), CHOICES)?,
            zipf: within("zipf", self.zipf, SKEW)?,
            shared_keys: self.shared_keys,
            backlog: within("backlog", self.backlog, STOCK)?,
            history: within("history", self.history, STOCK)?,
            window: instant("from", self.from)?..Time::ZERO + until,
        })
    }
}

impl ClaimsTable {
    fn check(&self, team: &Team) -> Result<ClaimLoad, Mistake> {
        Ok(ClaimLoad {
            nodes: nodes(team, "nodes", &self.nodes)?,
            every: period("every", self.every)?,
            tasks: within("tasks", self.tasks, CHOICES)?,
            zipf: within("zipf", self.zipf, SKEW)?,
            hold: length("hold", self.hold)?,
            complete: within("complete", self.complete, SHARE)?,
            within: self.within.map(|within| length("within", within)).transpose()?,
            fallbacks: within("fallbacks", self.fallbacks, 0..=1000)?,
            shift: self.shift.map(|shift| period("shift", shift)).transpose()?,
        })
    }
}

impl FaultTable {
    fn check(&self, team: &Team) -> Result<Fault, Mistake> {
        use FaultWord::*;
        let goes_back = matches!(self.kind, Rollback | Restore | CopyBack);
        let lasts = goes_back
            || matches!(
                self.kind,
                Kill | Restart
                    | Pause
                    | Cut
                    | Wipe
                    | NewLog
                    | SlowSync
                    | ReadErrors
                    | WriteErrors
                    | Detour
                    | FullDisk
                    | Stall
            );
        let keys = [
            ("for", self.length.is_some(), lasts),
            ("to", self.to.is_some(), goes_back),
            ("by", self.by.is_some(), self.kind == ClockStep),
            ("sync", self.sync.is_some(), self.kind == SlowSync),
            ("latency", self.latency.is_some(), self.kind == Detour),
            ("type", self.type_name.is_some(), matches!(self.kind, ChangeExpiry | Replace)),
            ("expiry", self.expiry.is_some(), self.kind == ChangeExpiry),
            ("free", self.free.is_some(), self.kind == FullDisk),
            ("disk_faults", self.disk_faults.is_some(), self.kind == ChangeDiskFaults),
            ("role", self.role.is_some(), self.kind == ChangeRole),
            ("disk_budget", self.disk_budget.is_some(), self.kind == Budget),
        ];
        if let Some((key, stated, _)) = keys.into_iter().find(|(_, stated, needed)| stated != needed) {
            return Err(if stated {
                Mistake::new(key, format!("this kind of fault has no `{key}`"), "remove the line")
            } else {
                Mistake::new("kind", format!("this kind of fault needs `{key}`"), "add that key")
            });
        }
        if self.to.is_some_and(|to| to > self.at) {
            return Err(Mistake::new(
                "to",
                "a disk cannot roll back to the future",
                "make `to` earlier than `at`",
            ));
        }
        let to = instant("to", self.to.unwrap_or_default())?;
        let kind = match self.kind {
            Kill => FaultKind::Kill,
            Restart => FaultKind::Trouble(Trouble::Restart),
            Pause => FaultKind::Pause,
            Cut => FaultKind::Cut,
            Wipe => FaultKind::Wipe,
            NewLog => FaultKind::NewLog,
            Rollback => FaultKind::Rollback(to, Notice::None),
            Restore => FaultKind::Rollback(to, Notice::Announced),
            CopyBack => FaultKind::Rollback(to, Notice::CopiedFiles),
            SubscribeNow => FaultKind::Trouble(Trouble::Client(Quirk::SubscribeNow)),
            Delete => FaultKind::Trouble(Trouble::Client(Quirk::Delete)),
            LoseFloors => FaultKind::Trouble(Trouble::Client(Quirk::LoseFloors)),
            ForeignToken => FaultKind::Trouble(Trouble::Client(Quirk::ForeignToken)),
            AbsurdFloor => FaultKind::Trouble(Trouble::Client(Quirk::AbsurdFloor)),
            TeamStatus => FaultKind::Trouble(Trouble::Client(Quirk::TeamStatus)),
            DeletePrefix => FaultKind::Trouble(Trouble::Client(Quirk::DeletePrefix)),
            DeleteAgain => FaultKind::Trouble(Trouble::Client(Quirk::DeleteAgain)),
            WaitAgain => FaultKind::Trouble(Trouble::Client(Quirk::WaitAgain)),
            Mirror => FaultKind::Trouble(Trouble::Client(Quirk::Mirror)),
            Compare => FaultKind::Trouble(Trouble::Compare),
            CaughtUp => FaultKind::Trouble(Trouble::CaughtUp),
            Budget => match (team.disk_budget, self.disk_budget) {
                (Some(least), Some(budget)) if budget.as_u64() >= least => {
                    FaultKind::Trouble(Trouble::Budget(budget.as_u64()))
                }
                _ => {
                    let cause = "a node's budget cannot be below the scenario's `disk_budget`";
                    return Err(Mistake::new(
                        "disk_budget",
                        cause,
                        "give the scenario the least budget of any node",
                    ));
                }
            },
            Crash => FaultKind::Trouble(Trouble::Crash),
            ClockStep => FaultKind::Trouble(Trouble::ClockStep(self.by.unwrap_or_default().micros / 1000)),
            SlowSync => FaultKind::Trouble(Trouble::SlowSync(length("sync", self.sync.unwrap_or_default())?)),
            FailedSync => FaultKind::Trouble(Trouble::FailedSync),
            ReadErrors => {
                FaultKind::Trouble(Trouble::ReadErrors(length("for", self.length.unwrap_or_default())?))
            }
            WriteErrors => FaultKind::Trouble(Trouble::WriteErrors),
            Chown => FaultKind::Trouble(Trouble::Chown),
            Detour => {
                FaultKind::Trouble(Trouble::Detour(length("latency", self.latency.unwrap_or_default())?))
            }
            ChangeExpiry => {
                let kind = type_id(team, "type", self.type_name.as_deref().unwrap_or_default())?;
                let expiry = period("expiry", self.expiry.unwrap_or_default())?;
                if team.types[kind.index()].limits.is_none_or(|limits| limits.expiry < expiry) {
                    let cause = "a node's expiry cannot be above that of the scenario's type";
                    return Err(Mistake::new(
                        "expiry",
                        cause,
                        "give the type the longest expiry of any node",
                    ));
                }
                FaultKind::Trouble(Trouble::Expiry(kind, expiry))
            }
            Drained => FaultKind::Trouble(Trouble::Drained),
            FullDisk => FaultKind::Trouble(Trouble::FullDisk(self.free.unwrap_or_default())),
            Damage => FaultKind::Trouble(Trouble::Damage),
            Stall => FaultKind::Trouble(Trouble::Stall),
            Retire => FaultKind::Trouble(Trouble::Retire),
            Leave => FaultKind::Trouble(Trouble::Leave),
            Join => FaultKind::Trouble(Trouble::Join),
            Revise => FaultKind::Trouble(Trouble::Revise),
            Replace => FaultKind::Trouble(Trouble::Replace(type_id(
                team,
                "type",
                self.type_name.as_deref().unwrap_or_default(),
            )?)),
            Revoke => FaultKind::Trouble(Trouble::Revoke),
            ChangeKey => FaultKind::Trouble(Trouble::NewKey { keeps_old: true }),
            EndKey => FaultKind::Trouble(Trouble::NewKey { keeps_old: false }),
            ChangeRole => FaultKind::Trouble(Trouble::Role(self.role.unwrap_or_default())),
            ChangeDiskFaults => {
                let faults =
                    within("disk_faults", self.disk_faults.unwrap_or_default(), 0..=team.nodes.len() / 2)?;
                FaultKind::Trouble(Trouble::DiskFaults(faults))
            }
        };
        Ok(Fault {
            at: instant("at", self.at)?,
            node: node(team, "node", &self.node)?,
            kind,
            length: length("for", self.length.unwrap_or_default())?,
        })
    }
}
