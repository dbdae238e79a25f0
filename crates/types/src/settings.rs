//! The part of a team file that a running team can change, in numbered *revisions*.
//!
//! Invariant: any log can run on any revision, and none touches what carries revisions. So types are only added, and radios,
//! addresses and keys stay each robot's own.

use std::collections::{BTreeMap, BTreeSet};

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::team_file::exact_bytes;
use crate::{
    Deployment, FIRST_RADIO, FileError, Keep, KeepChanges, Mistake, NewcomerFile, NodeId, NodeSet, NodeTable,
    Team, TeamFile, TypeTable, Urgency, parse_toml,
};

/// How the refusal of a revision begins if another has its number. No earlier try of it can have been chosen then.
pub const RIVAL_REVISION: &str = "another edit was first";

/// The types, the budgets, what each node keeps, and what each radio carries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TeamSettings {
    #[serde(serialize_with = "exact_bytes")]
    disk_budget: Option<ByteSize>,
    radios: BTreeMap<String, RadioSettings>,
    /// Only those that have settings, and with nothing else.
    #[serde(rename = "node", skip_serializing_if = "Vec::is_empty")]
    nodes: Vec<NodeTable>,
    #[serde(rename = "type")]
    types: Vec<TypeTable>,
    /// The types in whose tables this revision or an earlier one has changed a `keep` of `"always"`.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    changed_keep_of_types: BTreeSet<String>,
    /// Each node with a type whose `keep` they have changed in that node's table, from any value.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    changed_keep_of_nodes: BTreeSet<(String, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RadioSettings {
    types: Option<Vec<String>>,
}

/// The file in which a node keeps the revision that it runs on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevisionFile {
    /// From 1 on.
    pub number: u32,
    /// The types of which this node's log has records with another policy.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<String>,
    /// How it differed from the node's team file when the node took it up. Any further difference is a later edit.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overridden: Vec<String>,
    /// As the team has chosen them.
    pub settings: TeamSettings,
}

impl RevisionFile {
    /// Reads the file.
    pub fn parse(text: &str) -> Result<Self, FileError> {
        parse_toml(text, Ok)
    }

    /// The file's text.
    pub fn to_toml(&self) -> String {
        let tables = toml::to_string(self).expect("every value of the file has a TOML form");
        format!("# What `rille team apply` has set. The node keeps this file up to date.\n\n{tables}")
    }

    /// Its types to which a node's own file gives another policy. That node's log may have such records, so it keeps its own.
    pub fn clashes<'a>(&'a self, own: &'a TeamFile) -> impl Iterator<Item = &'a String> {
        let clashes = |table: &&TypeTable| {
            self.settings.find(&table.name).is_some_and(|it| sort_of(it) != sort_of(table))
        };
        own.types.iter().filter(clashes).map(|table| &table.name)
    }

    /// The file that a node runs on. Its own gives the local settings, and the types that this lacks.
    pub fn over(&self, own: &TeamFile, newcomers: &NewcomerFile) -> TeamFile {
        let unfit = BTreeSet::from_iter(self.clashes(own).chain(&self.left_out));
        let mut settings = self.settings.clone();
        settings.types.retain(|table| !unfit.contains(&table.name));
        TeamFile { revision: Some(self.number), ..own.with_settings(&settings, newcomers) }
    }

    /// What [that file](Self::over) says, with the changes of `keep` that have led to it.
    pub fn check(&self, own: &TeamFile, newcomers: &NewcomerFile) -> Result<Deployment, Mistake> {
        let mut deployment = self.over(own, newcomers).check_with(newcomers)?;
        let (settings, Team { nodes, types, .. }) = (&self.settings, &mut deployment.team);
        let is_own = |name: &String| settings.find(name).is_none() || self.clashes(own).any(|it| it == name);
        for def in types.iter_mut().filter(|def| !is_own(&def.name)) {
            let is_changed = |node: &NodeId| {
                settings.changed_keep_of_nodes.contains(&(nodes[node.index()].clone(), def.name.clone()))
            };
            def.retention.revised = Some(KeepChanges {
                of_type: settings.changed_keep_of_types.contains(&def.name),
                of_nodes: NodeSet::all(nodes.len()).iter().filter(is_changed).collect(),
            });
        }
        Ok(deployment)
    }
}

/// What decides how a type's records lie in a log.
fn sort_of(table: &TypeTable) -> impl PartialEq {
    (table.policy, table.urgency == Urgency::TimeSensitive, table.files)
}

/// `local` with the budget of `revised`, and for each of the `types` the `keep` of the one that has a say on it.
fn revise_node(
    local: &NodeTable,
    revised: &NodeTable,
    types: &[TypeTable],
    is_revised: impl Fn(&str) -> bool,
) -> NodeTable {
    let keep = |TypeTable { name, .. }: &TypeTable| {
        Some((name.clone(), *if is_revised(name) { revised } else { local }.keep.get(name)?))
    };
    NodeTable {
        disk_budget: revised.disk_budget,
        keep: types.iter().filter_map(keep).collect(),
        ..local.clone()
    }
}

impl TeamFile {
    /// The part that a revision has.
    pub fn settings(&self) -> TeamSettings {
        let node = |table: &NodeTable| {
            let bare = NodeTable::named(&table.name);
            Some(revise_node(&bare, table, &self.types, |_| true)).filter(|settings| *settings != bare)
        };
        let radio =
            |(name, types): (&str, &mut Option<_>)| (name.into(), RadioSettings { types: types.take() });
        TeamSettings {
            disk_budget: self.disk_budget,
            radios: self.clone().carried_types().map(radio).collect(),
            nodes: self.nodes.iter().filter_map(node).collect(),
            types: self.types.clone(),
            ..TeamSettings::default()
        }
    }

    /// This file with `settings` in place of its own. The types that those lack stay, and come last.
    pub fn with_settings(&self, settings: &TeamSettings, newcomers: &NewcomerFile) -> Self {
        let private = self.types.iter().filter(|table| settings.find(&table.name).is_none());
        let types: Vec<_> = settings.types.iter().chain(private).cloned().collect();
        let mut file = Self { disk_budget: settings.disk_budget, types: types.clone(), ..self.clone() };
        for (radio, own) in file.carried_types() {
            let revised = settings.radios.get(radio).map_or(&*own, |it| &it.types);
            let is_carried = |name: &String| {
                let list = if settings.find(name).is_some() { revised } else { &*own };
                list.as_ref().is_none_or(|list| list.contains(name))
            };
            let carried: Vec<_> = types.iter().map(|table| table.name.clone()).filter(is_carried).collect();
            *own = (revised.is_some() || carried.len() < types.len()).then_some(carried);
        }
        let has = |tables: &[NodeTable], name: &str| tables.iter().any(|table| table.name == name);
        let untabled =
            settings.nodes.iter().filter(|it| has(&newcomers.nodes, &it.name) && !has(&self.nodes, &it.name));
        let revised = |local: &NodeTable| {
            let table = settings.nodes.iter().find(|table| table.name == local.name);
            revise_node(local, table.unwrap_or(&NodeTable::default()), &types, |name| {
                settings.find(name).is_some()
            })
        };
        file.nodes = self.nodes.iter().chain(untabled).map(revised).collect();
        file
    }

    /// Each radio's name, and its `types`.
    fn carried_types(&mut self) -> impl Iterator<Item = (&str, &mut Option<Vec<String>>)> {
        let further = self.radios.iter_mut().map(|(name, table)| (&name[..], &mut table.types));
        [(FIRST_RADIO, &mut self.radio.types)].into_iter().chain(further)
    }
}

impl TeamSettings {
    /// Reads what [`to_toml`](Self::to_toml) gives.
    pub fn parse(text: &str) -> Result<Self, FileError> {
        parse_toml(text, Ok)
    }

    /// Equal settings have equal text.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every setting has a TOML form")
    }

    /// The `[[type]]` table of this name.
    pub fn find(&self, name: &str) -> Option<&TypeTable> {
        self.types.iter().find(|table| table.name == name)
    }

    /// These settings as an operator's edit of `old`, which says where `keep` has been changed.
    pub fn following(mut self, old: &Self) -> Self {
        let is_changed = |table: &&TypeTable| {
            old.find(&table.name).is_some_and(|it| it.keep == Some(Keep::Always) && it.keep != table.keep)
        };
        let of_types = self.types.iter().filter(is_changed).map(|table| table.name.clone());
        self.changed_keep_of_types = of_types.chain(old.changed_keep_of_types.clone()).collect();
        let (before, after) = (old.keep_of_nodes(), self.keep_of_nodes());
        let of_nodes =
            before.keys().chain(after.keys()).filter(|it| before.get(it) != after.get(it)).cloned();
        self.changed_keep_of_nodes = of_nodes.chain(old.changed_keep_of_nodes.clone()).collect();
        self
    }

    /// By node and type.
    fn keep_of_nodes(&self) -> BTreeMap<(String, String), Keep> {
        let of = |node: &NodeTable| {
            Vec::from_iter(node.keep.iter().map(|(kind, keep)| ((node.name.clone(), kind.clone()), *keep)))
        };
        self.nodes.iter().flat_map(of).collect()
    }

    /// Refuses what a log might, and what would stop a type between nodes whose revisions differ.
    pub fn may_follow(&self, old: &Self) -> Result<(), Mistake> {
        for before in &old.types {
            let name = &before.name;
            let Some((index, table)) = self.types.iter().enumerate().find(|(_, it)| it.name == *name) else {
                let cause = format!("the type {name:?} is missing, and a robot may still owe its records");
                return Err(Mistake::new("", cause, "put it back, with read_only = true"));
            };
            let is_urgent = |table: &TypeTable| table.urgency == Urgency::TimeSensitive;
            let [in_logs, between] =
                ["the robots' logs may hold its records", "it would stop between the robots that differ"];
            let fixed = [
                ("policy", table.policy != before.policy, in_logs),
                ("urgency", is_urgent(table) != is_urgent(before), in_logs),
                ("files", table.files != before.files, in_logs),
                ("expiry", table.expiry != before.expiry, between),
            ];
            if let Some((key, _, why)) = fixed.into_iter().find(|(_, differs, _)| *differs) {
                let cause = format!("a revision cannot change `{key}` of {name:?}, since {why}");
                let fix = "put it back; add a type with a new name, and give this one read_only = true";
                return Err(Mistake::new(format!("type.{index}.{key}"), cause, fix));
            }
        }
        Ok(())
    }

    /// A line for each setting that is not as in `old`.
    pub fn changes_since(&self, old: &Self) -> Vec<String> {
        let added = self.types.iter().filter(|table| old.find(&table.name).is_none());
        let mut lines: Vec<_> = added.map(|table| format!("type {:?} is added", table.name)).collect();
        let (before, after) = (old.values(self), self.values(old));
        let shown = |value: Option<&toml::Value>| value.map_or("unset".into(), ToString::to_string);
        for key in BTreeSet::from_iter(before.keys().chain(after.keys())) {
            if before.get(key) != after.get(key) {
                lines.push(format!("{key}: {} -> {}", shown(before.get(key)), shown(after.get(key))));
            }
        }
        lines
    }

    /// Each value by its table and key, but for those of the types that `other` lacks.
    fn values(&self, other: &Self) -> BTreeMap<String, toml::Value> {
        fn of(table: String, values: &impl Serialize) -> impl Iterator<Item = (String, toml::Value)> {
            let values = toml::Table::try_from(values).expect("every setting has a TOML form");
            values
                .into_iter()
                .filter(|(key, _)| key != "name")
                .map(move |(key, value)| (format!("{key} of {table}"), value))
        }
        let budget = self.disk_budget.map(|budget| ("disk_budget".into(), (budget.as_u64() as i64).into()));
        let shared = self.types.iter().filter(|table| other.find(&table.name).is_some());
        (budget.into_iter())
            .chain(self.radios.iter().flat_map(|(name, radio)| of(format!("radio {name:?}"), radio)))
            .chain(self.nodes.iter().flat_map(|node| of(format!("node {:?}", node.name), node)))
            .chain(shared.flat_map(|table| of(format!("type {:?}", table.name), table)))
            .collect()
    }
}
