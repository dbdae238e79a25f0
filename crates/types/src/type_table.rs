//! The `[[type]]` tables of team files and scenario files, and their checks.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::file_lanes::{ALL_LANES, COUNTED_LANES};
use crate::team_checks::check_names;
use crate::{
    DurationText, FILE_NOTES, Keep, MAX_NODES, MAX_RECORD_BYTES, Mistake, NodeId, NodeSet, Policy, Radio,
    Retention, TypeDef, Urgency, UrgentLimits, any_case,
};

/// The most types that a team can declare.
pub const MAX_TYPES: usize = 100;
/// The most with all lanes. Frames have room for 128.
const MAX_TYPES_AND_LANES: usize = 124;
/// Long enough to mean "never", and short enough for no sum of times to overflow.
const LONGEST_EXPIRY: Duration = Duration::from_hours(1000 * 366 * 24);

/// One `[[type]]` table, as written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TypeTable {
    /// See [`TypeDef::name`].
    pub name: String,
    /// See [`TypeDef::policy`].
    #[serde(deserialize_with = "any_case")]
    pub policy: Policy,
    /// See [`TypeDef::urgency`].
    #[serde(deserialize_with = "any_case")]
    pub urgency: Urgency,
    /// See [`TypeDef::priority`].
    #[serde(default)]
    pub priority: i32,
    /// The names of [`TypeDef::to`].
    pub to: Option<Vec<String>>,
    /// Required for a time-sensitive type, and refused for others.
    pub expiry: Option<DurationText>,
    /// See [`UrgentLimits::max_bytes`].
    pub max_bytes: Option<usize>,
    /// See [`UrgentLimits::max_rate`].
    pub max_rate: Option<f64>,
    /// See [`UrgentLimits::hops`].
    pub hops: Option<i64>,
    /// See [`TypeDef::compress`].
    #[serde(default = "yes")]
    pub compress: bool,
    /// See [`TypeDef::files`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub files: bool,
    /// See [`Retention::of_type`].
    pub keep: Option<Keep>,
    /// See [`TypeDef::read_only`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub read_only: bool,
}

fn yes() -> bool {
    true
}

impl TypeTable {
    /// A table with only its required keys. A time-sensitive one still needs its `expiry`.
    pub fn new(name: impl Into<String>, policy: Policy, urgency: Urgency) -> Self {
        let name = name.into();
        Self {
            name,
            policy,
            urgency,
            priority: 0,
            to: None,
            expiry: None,
            max_bytes: None,
            max_rate: None,
            hops: None,
            compress: true,
            files: false,
            keep: None,
            read_only: false,
        }
    }

    fn check(&self, nodes: &[String], radio: &Radio) -> Result<TypeDef, Mistake> {
        let limits = if self.urgency == Urgency::TimeSensitive {
            Some(self.limits(radio)?)
        } else {
            self.refuse_limits()?;
            None
        };
        let Self { policy, urgency, priority, compress, files, read_only, .. } = *self;
        if files && (policy != Policy::All || limits.is_some()) {
            let cause = format!("{:?} cannot carry files, whose chunks must all arrive", self.name);
            return Err(Mistake::new("files", cause, "set policy = \"all\" and urgency = \"key\""));
        }
        let to = self.to.as_ref().map(|names| self.recipients(names, nodes)).transpose()?;
        let (name, retention) = (self.name.clone(), Retention { of_type: self.keep, ..Retention::default() });
        let def =
            TypeDef { name, policy, to, urgency, priority, limits, compress, files, retention, read_only };
        self.keep.map_or(Ok(()), |keep| def.check_keep(keep)).map(|()| def)
    }

    fn recipients(&self, names: &[String], nodes: &[String]) -> Result<NodeSet, Mistake> {
        let name = &self.name;
        if self.policy == Policy::None {
            let cause = format!("{name:?} has policy `none`, so it is sent to nobody");
            return Err(Mistake::new("to", cause, "remove the line, or give another policy"));
        }
        if names.is_empty() {
            let cause = format!("{name:?} has no recipient");
            return Err(Mistake::new("to", cause, "name a node, or set policy = \"none\""));
        }
        let find = |wanted: &String| {
            nodes.iter().position(|node| node == wanted).map(|index| NodeId(index as u8)).ok_or_else(|| {
                let cause = format!("{name:?} is addressed to {wanted:?}, which is not in the team");
                Mistake::new("to", cause, format!("give some of {nodes:?}, or for a node that was added, copy a teammate's newcomers.toml beside this file"))
            })
        };
        names.iter().map(find).collect()
    }

    fn limits(&self, radio: &Radio) -> Result<UrgentLimits, Mistake> {
        let name = &self.name;
        let Some(DurationText(expiry)) = self.expiry else {
            let cause = format!("the time-sensitive type {name:?} has no `expiry`");
            return Err(Mistake::new("urgency", cause, "add a line such as expiry = \"2s\""));
        };
        if expiry < Duration::from_millis(1) {
            let cause = format!("records of {name:?} would expire as they are written");
            return Err(Mistake::new("expiry", cause, "give a longer expiry, such as \"2s\""));
        }
        if expiry > LONGEST_EXPIRY {
            let cause = format!("the expiry of {name:?} is over a thousand years");
            return Err(Mistake::new("expiry", cause, "give a shorter one, or another urgency"));
        }
        if self.max_bytes.is_some_and(|bytes| bytes > MAX_RECORD_BYTES) {
            let fix = format!("give at most {MAX_RECORD_BYTES}");
            return Err(Mistake::new("max_bytes", "`max_bytes` is above the largest record", fix));
        }
        if self.max_rate.is_some_and(|rate| !(rate.is_finite() && rate > 0.0)) {
            let fix = "give the records a second that one node may write, such as 20";
            return Err(Mistake::new("max_rate", "`max_rate` is not a number above zero", fix));
        }
        // Records that are never sent take no air, so only a rate that is stated limits them.
        let is_local = self.policy == Policy::None;
        let limits =
            UrgentLimits::new(expiry, self.max_bytes, self.max_rate.or(is_local.then_some(1e6)), radio);
        Ok(UrgentLimits { hops: self.hops.map(|hops| self.check_hops(hops)).transpose()?, ..limits })
    }

    fn check_hops(&self, hops: i64) -> Result<u8, Mistake> {
        let (name, most) = (&self.name, MAX_NODES as u8 - 1);
        if self.policy == Policy::None {
            let cause = format!("{name:?} has policy `none`, so it goes nowhere");
            return Err(Mistake::new("hops", cause, "remove the line, or give another policy"));
        }
        u8::try_from(hops).ok().filter(|hops| (1..=most).contains(hops)).ok_or_else(|| {
            let fix =
                format!("give 1 to {most}, where 1 means neighbours only, or remove the line for no limit");
            Mistake::new("hops", format!("records of {name:?} cannot go {hops} hops"), fix)
        })
    }

    fn refuse_limits(&self) -> Result<(), Mistake> {
        let stated = [
            self.expiry.map(|_| "expiry"),
            self.max_bytes.map(|_| "max_bytes"),
            self.max_rate.map(|_| "max_rate"),
            self.hops.map(|_| "hops"),
        ];
        stated.into_iter().flatten().next().map_or(Ok(()), |key| {
            let cause = format!("`{key}` is for time-sensitive types, and {:?} is not one", self.name);
            Err(Mistake::new(key, cause, "remove the line, or set urgency = \"time-sensitive\""))
        })
    }
}

/// Checks a file's `[[type]]` tables.
pub fn check_types(tables: &[TypeTable], nodes: &[String], radio: &Radio) -> Result<Vec<TypeDef>, Mistake> {
    let has_files = tables.iter().any(|table| table.files);
    let of_files = tables.iter().filter(|table| table.files).count();
    let left = |most: usize, lanes| most.saturating_sub(usize::from(has_files) + lanes * of_files);
    let most = left(MAX_TYPES, COUNTED_LANES).min(left(MAX_TYPES_AND_LANES, ALL_LANES));
    if tables.len() > most {
        let team = if has_files { "a team with these types for files" } else { "a team" };
        let cause = format!("there are {} types, and {team} can have {most}", tables.len());
        return Err(Mistake::new(format!("type.{most}"), cause, "merge types, and tell them apart by key"));
    }
    check_names("type", tables.iter().map(|table| table.name.as_str()))?;
    let notes = has_files.then(|| TypeTable::new(FILE_NOTES, Policy::Latest, Urgency::MissionCritical));
    let check = |(index, table): (usize, &TypeTable)| {
        table.check(nodes, radio).map_err(|mistake| mistake.within(format_args!("type.{index}")))
    };
    let mut types = tables.iter().chain(&notes).enumerate().map(check).collect::<Result<Vec<_>, _>>()?;
    types.extend(types.iter().flat_map(TypeDef::lanes).collect::<Vec<_>>());
    let is_taken = |table: &TypeTable| types[tables.len()..].iter().any(|def| def.name == table.name);
    if let Some(index) = tables.iter().position(is_taken) {
        let cause = format!("a team with files needs the name {:?} for itself", tables[index].name);
        return Err(Mistake::new(format!("type.{index}.name"), cause, "choose another name"));
    }
    Ok(types)
}
