//! Translates a peer's type numbers, when its team file differs from ours.

use rille_types::TypeId;
use rille_wire::schema::{Schema, are_compatible, fingerprint};

#[derive(Clone)]
pub enum Kinds {
    /// The digests match, so the numbers do.
    Same,
    /// The peer's table, as far as it has arrived.
    Listed(Vec<Option<Line>>),
}

#[derive(Clone)]
pub struct Line {
    name: String,
    /// Our type of that name, if it can flow between the two.
    ours: Option<TypeId>,
    /// Whether they also agree on its recipients and urgency.
    is_same: bool,
}

impl Kinds {
    pub fn is_known(&self) -> bool {
        match self {
            Self::Same => true,
            Self::Listed(lines) => !lines.is_empty() && lines.iter().all(Option::is_some),
        }
    }

    pub fn learn(&mut self, schema: &Schema, kind: TypeId, count: u8, their_fingerprint: u32, name: &str) {
        let Self::Listed(lines) = self else { return };
        lines.resize(count.into(), None);
        let named = schema.ids().find(|&id| schema[id].name == name);
        let ours = named.filter(|&id| are_compatible(fingerprint(&schema[id]), their_fingerprint));
        let is_same = ours.is_some_and(|id| fingerprint(&schema[id]) == their_fingerprint);
        if let Some(line) = lines.get_mut(kind.index()) {
            *line = Some(Line { name: name.to_owned(), ours, is_same });
        }
    }

    /// Our number for the peer's type, if we share it.
    pub fn ours(&self, schema: &Schema, theirs: TypeId) -> Option<TypeId> {
        match self {
            Self::Same => (theirs.index() < schema.types.len()).then_some(theirs),
            Self::Listed(lines) => lines.get(theirs.index())?.as_ref()?.ours,
        }
    }

    pub fn shares(&self, kind: TypeId) -> bool {
        match self {
            Self::Same => true,
            Self::Listed(lines) => {
                self.is_known() && lines.iter().flatten().any(|line| line.ours == Some(kind))
            }
        }
    }

    /// Whether we share a type, and agree on who is owed it.
    pub fn agrees_on(&self, kind: TypeId) -> bool {
        self.shares(kind) && self.at_odds().all(|other| other != kind)
    }

    /// The shared types to which the peer gives other recipients, or the other bulk urgency.
    pub fn at_odds(&self) -> impl Iterator<Item = TypeId> {
        self.lines().filter(|line| !line.is_same).filter_map(|line| line.ours)
    }

    fn lines(&self) -> impl Iterator<Item = &Line> {
        let lines = if let Self::Listed(lines) = self { &lines[..] } else { &[] };
        lines.iter().flatten()
    }

    /// The names of the peer's types that we do not share.
    pub fn unshared(&self) -> impl Iterator<Item = &str> {
        self.lines().filter(|line| line.ours.is_none()).map(|line| line.name.as_str())
    }

    /// In words, the types that do not flow between the two nodes.
    pub fn differences(&self, schema: &Schema) -> Vec<String> {
        let Self::Listed(lines) = self else { return Vec::new() };
        if !self.is_known() {
            return Vec::new();
        }
        let is_ours = |name: &str| schema.types.iter().any(|def| def.name == name);
        let unshared =
            lines.iter().flatten().filter(|line| line.ours.is_none()).map(|line| match is_ours(&line.name) {
                true => format!("it gives {:?} another policy, urgency or expiry", line.name),
                false => format!("only it has {:?}", line.name),
            });
        let missing =
            schema.types.iter().filter(|def| lines.iter().flatten().all(|line| line.name != def.name));
        unshared.chain(missing.map(|def| format!("it lacks {:?}", def.name))).collect()
    }
}
