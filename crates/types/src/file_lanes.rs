//! The types that a team gets by itself for its files.
//!
//! A stream is ordered, so a chunk waits for all that its origin has written to the same type, however far that has yet to go.
//! Files of very different sizes therefore take different *lanes*: copies of their type under other names.
//! Offered files share one more, which is owed only to the nodes that ask.
//! The declared type takes no chunk, since it may have plain records, which must not be pruned as early.

use crate::{FILE_NOTES, Team, TypeDef, TypeId};

/// Each lane's largest file in bytes, and the end of its name. A step of 32 is a guess
/// between the wait behind a file of the same lane and the number of types.
const LANES: [(u64, &str); 4] =
    [(64 << 10, "<64K"), (2 << 20, "<2M"), (64 << 20, "<64M"), (u64::MAX, ">64M")];

const OFFERED: &str = "<offered";

/// How many lanes a type has, and how many of them count towards the limit on types.
pub(crate) const ALL_LANES: usize = LANES.len() + 1;
pub(crate) const COUNTED_LANES: usize = LANES.len() - 1;

fn suffixes() -> impl Iterator<Item = &'static str> {
    LANES.iter().map(|(_, suffix)| *suffix).chain([OFFERED])
}

/// The type that has the chunks of the files which are offered as `kind`.
pub fn offer_lane(kind: &str) -> String {
    format!("{kind}{OFFERED}")
}

/// The type that has the chunks of a file which is sent as `kind`.
pub fn file_lane(kind: &str, size: u64) -> String {
    format!("{kind}{}", LANES[LANES.partition_point(|(most, _)| size > *most)].1)
}

impl TypeDef {
    pub(crate) fn lanes(&self) -> impl Iterator<Item = Self> {
        let lanes = suffixes().filter(|_| self.files);
        lanes.map(|suffix| Self {
            name: format!("{}{suffix}", self.name),
            retention: Default::default(),
            read_only: false,
            ..self.clone()
        })
    }
}

impl Team {
    /// The name by which applications know one of this team's types. Only a lane's is not its own.
    pub fn declared_name<'a>(&self, def: &'a TypeDef) -> &'a str {
        let mut names = suffixes().filter_map(|suffix| def.name.strip_suffix(suffix));
        names.find(|name| self.types.iter().any(|of| of.files && of.name == *name)).unwrap_or(&def.name)
    }

    /// Whether a type holds chunks of files.
    pub fn is_lane(&self, def: &TypeDef) -> bool {
        def.files && self.declared_name(def) != def.name
    }

    /// Whether it holds those of offered files.
    pub fn is_offer_lane(&self, def: &TypeDef) -> bool {
        def.name.ends_with(OFFERED) && self.is_lane(def)
    }

    /// Keeps the lanes of a type off the radios that do not carry it.
    pub(crate) fn bar_lanes(&mut self) {
        let declared: Vec<_> = self.types.iter().map(|def| self.type_id(self.declared_name(def))).collect();
        let further = self.radio_plan.further.values_mut().map(|(_, scope)| scope);
        for scope in further.chain([&mut self.radio_plan.first]) {
            let is_barred =
                |kind: &TypeId| declared[kind.index()].is_some_and(|of| scope.barred.contains(&of));
            scope.barred = (0..declared.len() as u8).map(TypeId).filter(is_barred).collect();
        }
    }

    /// Every type but the lanes, which come last.
    pub fn types_without_lanes(&self) -> impl Iterator<Item = &TypeDef> {
        self.types.iter().take_while(|def| !self.is_lane(def))
    }

    /// The types that the team file lists.
    pub fn declared_types(&self) -> impl Iterator<Item = (TypeId, &TypeDef)> {
        let is_declared = |def: &TypeDef| !(self.has_files() && def.name == FILE_NOTES);
        self.type_ids().zip(self.types_without_lanes()).filter(move |(_, def)| is_declared(def))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FileError, NewcomerFile, TeamFile, parse_toml};

    fn team(other: &str) -> Result<Team, FileError> {
        let text = format!(
            r#"node = [{{ name = "a" }}, {{ name = "b" }}]
            radios.modem = {{ types = ["{other}"] }}
            type = [
              {{ name = "scan", policy = "all", urgency = "key", files = true, to = ["b"] }},
              {{ name = "{other}", policy = "all", urgency = "key" }},
            ]"#
        );
        parse_toml(&text, |file: TeamFile| file.check_with(&NewcomerFile::default())).map(|it| it.team)
    }

    #[test]
    fn a_lane_goes_where_its_type_does() {
        let team = team("finding").unwrap();
        let lanes =
            [0, 100_000, 3_000_000, u64::MAX].map(|size| team.type_id(&file_lane("scan", size)).unwrap());
        assert_eq!(lanes.map(|lane| lane.0), [3, 4, 5, 6]);
        for lane in lanes {
            assert_eq!(team.types[lane.index()].to, team.types[0].to);
            assert_eq!(Vec::from_iter(team.radios().map(|radio| radio.carries(lane))), [true, false]);
        }
        assert_eq!((team.types_without_lanes().count(), team.declared_types().count()), (3, 2));
    }

    #[test]
    fn no_type_may_have_the_name_of_a_lane() {
        assert!(team("scan<2M").unwrap_err().to_string().contains("needs the name"));
    }
}
