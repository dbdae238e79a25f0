//! Builds the store from what the log holds, and checks it against the team file.

mod left_out;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rille_log::Log;
use rille_types::{BootId, NodeId, NodeSet, Roles, Team, Time, TypeDef, TypeId};
use rille_wire::OpenError;
use rille_wire::schema::Schema;

use super::room::Room;
use super::runs::Runs;
use super::table::{self, Identity, StoredRun, StoredType};
use super::values::ValueTable;
use super::values::bound::PastBounds;
use super::values::ceiling::Ceiling;
use super::values::clock::VersionClock;
use super::values::hold::Hold;
use super::values::versions::Versions;
use super::{Stage, Store, restore};

/// Stages the mark that says whose log this is.
pub fn format(log: &mut Log, team: &Team, me: NodeId) {
    save_identity(log, team, me, None);
}

/// The founders' `roles` are noted only at the first start, so that the team file can be edited until then.
fn save_identity(log: &mut Log, team: &Team, me: NodeId, roles: Option<Roles>) {
    let identity = Identity { format: table::FORMAT, nodes: team.founders().into(), me };
    table::save(log, &[table::IDENTITY], &(identity, roles));
}

impl Store {
    /// `clock` names the kernel's clock, on which it is `now`.
    pub fn open(
        mut log: Log,
        schema: Arc<Schema>,
        me: NodeId,
        boot: BootId,
        (clock, now): (Option<u64>, Time),
    ) -> Result<Self, OpenError> {
        let stored_format = check_identity(&log, &schema.team, me)?;
        if log.get(&[table::UNDECODABLE]).is_some() {
            log.delete_damaged(&[table::UNDECODABLE]);
        }
        log.describe_runs_by(table::RUN);
        log.wait_for_reads(true);
        let blank = stored_format.is_none();
        save_identity(&mut log, &schema.team, me, Some(schema.team.roles));
        let (damaged, restored) = (log.opened_damaged(), restore::is_restored(&log)?);
        let size = schema.team.nodes.len();
        super::runs::unfinished::discard(&mut log);
        let ceiling = Ceiling::load(&log, &schema, clock);
        let mut store = Self {
            type_numbers: number_types(&mut log, &schema)?,
            clock: VersionClock::start(
                table::load_with(&log, &[table::CLOCK], |it| {
                    Some((it.take()?, it.take_later()?, it.take_later()?, it.take_later()?, it.take_later()?))
                })
                .unwrap_or_default(),
                ceiling.at_start(now),
                clock,
            ),
            ceiling,
            now,
            wall_ms: 0,
            wall_at_zero: 0,
            runs: Runs::new(&log, &schema),
            room: Room::load(&log),
            living: BTreeMap::new(),
            births: Default::default(),
            versions: Versions::load(&log, me, size, schema.types.len()),
            values: ValueTable::new(schema.types.len()),
            early: Default::default(),
            hold: Hold::load(&log),
            bounds: PastBounds::load(&log, clock),
            first_stage: None,
            is_only_suspected: false,
            stored_format: stored_format.unwrap_or(table::FORMAT),
            chains: Default::default(),
            spares: Default::default(),
            pins: Default::default(),
            log,
            schema,
            me,
            boot,
            retired: NodeSet::EMPTY,
            cast: Default::default(),
            events: BTreeSet::new(),
        };
        super::runs::written::review(&mut store.log);
        let was_behind = store.is_behind();
        let missed_damage = store.take_missed();
        if damaged || was_behind {
            store.note_all_missed(damaged);
        }
        store.load_runs(|kind| damaged || missed_damage.contains(&kind));
        store.load_recipients(stored_format.unwrap_or(table::FORMAT));
        // Format 1 has no holds, and may have left the writes of a node that was catching up below its lost past.
        let is_behind = blank || damaged || restored || stored_format == Some(1) && was_behind;
        store.first_stage = Some(match () {
            () if is_behind => Stage::Behind,
            () if store.run_count() == 0 && store.log.get(&[table::STANDING]).is_none() => Stage::NewLog,
            () => Stage::Start,
        });
        store.upgrade(stored_format.unwrap_or(table::FORMAT));
        if blank || damaged || restored {
            store.begin_fresh_writes();
        }
        store.load_key_ceilings();
        store.load_values();
        store.load_pins();
        store.load_spares();
        store.load_loans();
        store.load_early();
        missed_damage.into_iter().for_each(|kind| store.read_values(kind));
        store.take_shelved_writes();
        if is_behind {
            store.is_only_suspected = store.has_last_lease();
            store.bound_past();
        }
        store.load_overdraft();
        store.load_always(restored);
        store.load_retention(damaged);
        store.note_own_ancestry();
        Ok(store)
    }

    /// The type that has this number on the disk, if the team file still has it.
    pub fn kind_of(&self, type_number: u16) -> Option<TypeId> {
        self.type_numbers.iter().position(|number| *number == type_number).map(|index| TypeId(index as u8))
    }
}

/// Returns the table's format, if the log says whose it is.
pub fn check_identity(log: &Log, team: &Team, me: NodeId) -> Result<Option<u32>, OpenError> {
    let Some(format) = table::load::<u32>(log, &[table::IDENTITY]) else { return Ok(None) };
    if format > table::FORMAT {
        return Err(OpenError::Mismatch(format!(
            "the log's records have format {format}, and this version of rille reads format {}: upgrade rille",
            table::FORMAT
        )));
    }
    let Some((identity, roles)) = table::load_extended::<Identity, Option<Roles>>(log, &[table::IDENTITY])
    else {
        return Ok(None);
    };
    let origins = || table::load_tagged::<StoredRun>(log, table::RUN).map(|(_, run)| run.origin);
    // A team file with a table for a newcomer, and no list of newcomers beside it, makes a founder of that node. Only
    // teammates with the same mistake have taken such a log for one of their team, and no vote rests on a minority's list.
    let met: NodeSet = origins().chain([me]).collect();
    // Where the two lists differ, a place that the log names would come to mean another node.
    let retirees =
        table::tagged(log, table::CLAIMS).filter_map(|(key, _)| rille_claims::Claims::retiree(key));
    let named = met | retirees.collect();
    let took_newcomers_for_founders = identity.nodes.starts_with(team.founders())
        && identity.nodes.iter().all(|name| team.nodes.contains(name))
        && (team.nodes.starts_with(&identity.nodes) || NodeSet::all(team.founders().len()).covers(named))
        && met.len() <= identity.nodes.len() / 2;
    if identity.nodes != team.founders() && !took_newcomers_for_founders {
        return Err(OpenError::Mismatch(format!(
            "the log belongs to the team of {}, but the team file lists {}. Majorities rest on that list: \
             restore it in its old order, and use `rille retire` or `rille team change`",
            identity.nodes.join(", "),
            team.founders().join(", ")
        )));
    }
    // Formats up to 3 had only voters.
    let has_run = format <= 3 && table::tagged(log, table::CLAIMS).next().is_some();
    if let Some(roles) = roles.or(has_run.then(Roles::default))
        && let Some(node) =
            NodeSet::all(team.founders().len()).iter().find(|node| roles.of(*node) != team.roles.of(*node))
    {
        let (name, first, now) = (&team.nodes[node.index()], roles.of(node), team.roles.of(node));
        return Err(OpenError::Mismatch(format!(
            "the team began with the role {first} for {name:?}, but the team file says {now}. Majorities rest on that: \
             put it back, and use `rille team change --set {name} --role {now}`"
        )));
    }
    if identity.me != me {
        return Err(OpenError::Mismatch(format!(
            "the log belongs to {:?}, not to {:?}: start that node here, or use an empty log",
            team.nodes.get(identity.me.index()).map_or("a node that was added", String::as_str),
            team.nodes[me.index()]
        )));
    }
    if origins().max().is_some_and(|origin| origin.index() >= team.nodes.len()) {
        return Err(OpenError::Mismatch(
            "the log has records of a node that was added to the team, and that this directory does not list: \
             copy newcomers.toml from a teammate"
                .into(),
        ));
    }
    Ok(Some(format))
}

/// Whether the log says that it is that of place `me` in this team. One that took newcomers for founders does not.
pub fn has_place(log: &Log, team: &Team, me: NodeId) -> Result<bool, OpenError> {
    Ok(check_identity(log, team, me)?.is_some()
        && table::load::<Identity>(log, &[table::IDENTITY]).is_some_and(|it| it.nodes == team.founders()))
}

/// The types of which the log has records of another sort.
pub fn refused_types<'a>(log: &'a Log, team: &'a Team) -> impl Iterator<Item = &'a TypeDef> {
    let used: BTreeSet<u16> =
        table::load_tagged::<StoredRun>(log, table::RUN).map(|(_, run)| run.type_number).collect();
    let clashes = move |def: &&TypeDef| {
        table::load::<StoredType>(log, &table::key(table::TYPE, def.name.as_bytes())).is_some_and(|stored| {
            (stored.policy, stored.urgent) != def.layout() && used.contains(&stored.number)
        })
    };
    team.types.iter().filter(clashes)
}

/// Refuses a team file that has such a type.
pub fn check_types(log: &Log, team: &Team) -> Result<(), OpenError> {
    refused_types(log, team).next().map_or(Ok(()), |def| {
        Err(OpenError::Mismatch(format!(
            "the log holds records of type {:?} with another policy or expiry than the team file now gives \
             it: restore the type as it was, and give the new one another name",
            def.name
        )))
    })
}

/// A number follows from the type's name, so that damage to a type's entry does not cut it off from its runs.
fn number_types(log: &mut Log, schema: &Schema) -> Result<Vec<u16>, OpenError> {
    check_types(log, &schema.team)?;
    let mut taken: BTreeSet<u16> =
        table::load_tagged::<StoredType>(log, table::TYPE).map(|(_, stored)| stored.number).collect();
    let mut number = |kind| {
        let def = &schema[kind];
        let key = table::key(table::TYPE, def.name.as_bytes());
        let urgent = schema.is_urgent(kind);
        match table::load::<StoredType>(log, &key) {
            Some(stored) if (stored.policy, stored.urgent) == (def.policy, urgent) => stored.number,
            _ => {
                let mut number = crc32fast::hash(&table::encode(&(&def.name, def.policy, urgent))) as u16;
                while !taken.insert(number) {
                    number = number.wrapping_add(1);
                }
                table::save(log, &key, &StoredType { number, policy: def.policy, urgent });
                number
            }
        }
    };
    Ok(schema.ids().map(&mut number).collect())
}
