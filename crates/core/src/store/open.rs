//! Builds the store from what the log holds, and checks it against the team file.

mod left_out;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rille_log::{Log, RunNo};
use rille_types::{BootId, NodeId, NodeSet, Team, TypeId};

use super::runs::given_up::GivenUpByRun;
use super::runs::pages;
use super::runs::pledge::Pledges;
use super::table::{self, Identity, StoredRun, StoredType};
use super::values::ceiling::Ceiling;
use super::values::clock::VersionClock;
use super::values::damage::Damage;
use super::values::digest::Digests;
use super::values::hold::Hold;
use super::values::versions::Versions;
use super::{Run, Stage, Store, restore};
use crate::OpenError;
use crate::schema::Schema;
use crate::wire::{Ancestry, RunName};

/// Stages the mark that says whose log this is.
pub fn format(log: &mut Log, team: &Team, me: NodeId) {
    table::save(
        log,
        &[table::IDENTITY],
        &Identity { format: table::FORMAT, nodes: team.founders().into(), me },
    );
}

impl Store {
    pub fn open(mut log: Log, schema: Arc<Schema>, me: NodeId, boot: BootId) -> Result<Self, OpenError> {
        let stored_format = check_identity(&log, &schema.team, me)?;
        log.describe_runs_by(table::RUN);
        log.wait_for_reads(true);
        let blank = stored_format.is_none();
        format(&mut log, &schema.team, me);
        let (damaged, restored) = (log.opened_damaged(), restore::is_restored(&log));
        let size = schema.team.nodes.len();
        super::runs::unfinished::discard(&mut log);
        let ceiling = Ceiling::load(&log, &schema);
        let mut store = Self {
            type_numbers: number_types(&mut log, &schema)?,
            clock: VersionClock::start(
                log.get(&[table::CLOCK]).map(table::decode_extended).unwrap_or_default(),
                ceiling.durable(),
            ),
            ceiling,
            wall_ms: 0,
            pledges: Pledges::load(&log),
            transit: table::load(&log, &[table::TRANSIT]),
            obstacles: Default::default(),
            room_of_tasks: 0,
            least_budget_of_others: None,
            waiting_for_room: BTreeSet::new(),
            unentered_at_start: BTreeMap::new(),
            contested: Default::default(),
            given_up: GivenUpByRun::default(),
            living: BTreeMap::new(),
            births: Default::default(),
            sweeps: BTreeMap::new(),
            by_kind: vec![Vec::new(); schema.types.len()],
            versions: Versions::load(&log, me, size, schema.types.len()),
            digests: Digests::new(schema.types.len()),
            hold: Hold::load(&log),
            first_stage: None,
            stored_format: stored_format.unwrap_or(table::FORMAT),
            spare_witness: Default::default(),
            last_records: Default::default(),
            damage: Damage::default(),
            chains: Default::default(),
            pins: Default::default(),
            values_overtaken: 0,
            log,
            schema,
            me,
            boot,
            retired: NodeSet::EMPTY,
            in_range: NodeSet::EMPTY,
            runs: Vec::new(),
            by_name: BTreeMap::new(),
            extended: BTreeSet::new(),
            unsaved_pages: pages::Unsaved::default(),
            sought: BTreeMap::new(),
            own_ancestry: Vec::new(),
            staged: Vec::new(),
            unsaved_acks: BTreeSet::new(),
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
            () if store.runs.is_empty() && store.log.get(&[table::STANDING]).is_none() => Stage::NewLog,
            () => Stage::Start,
        });
        store.upgrade(stored_format.unwrap_or(table::FORMAT));
        if blank || damaged || restored {
            store.begin_fresh_writes();
        }
        store.load_key_ceilings();
        store.load_values();
        store.load_pins();
        missed_damage.into_iter().for_each(|kind| store.read_values(kind));
        store.take_shelved_writes();
        store.room_of_tasks = store.count_room_of_tasks();
        store.load_overdraft();
        store.own_ancestry = store.schema.ids().map(|kind| store.ancestry_of_next_run(kind)).collect();
        Ok(store)
    }

    /// The type that has this number on the disk, if the team file still has it.
    pub fn kind_of(&self, type_number: u16) -> Option<TypeId> {
        self.type_numbers.iter().position(|number| *number == type_number).map(|index| TypeId(index as u8))
    }

    fn load_runs(&mut self, is_damaged: impl Fn(TypeId) -> bool) {
        let stored: Vec<(RunNo, StoredRun, usize, Option<u64>)> = table::tagged(&self.log, table::RUN)
            .filter_map(|(key, value)| {
                let (run, mut rest) = table::split(value);
                Some((
                    RunNo::from_be_bytes(key.try_into().ok()?),
                    run,
                    table::take(&mut rest),
                    table::take(&mut rest),
                ))
            })
            .collect();
        // Damage can take a run's entry and leave its bytes. Its number must not be given to another run.
        let named = stored.last().map_or(0, |(no, ..)| *no as usize + 1);
        self.runs.resize_with(named.max(self.log.runs().last().map_or(0, |no| *no as usize + 1)), || None);
        let mut nameless: BTreeSet<_> = self.log.runs().into_iter().collect();
        let mut links = Vec::new();
        for (no, stored, later_boots, listed_end) in stored {
            let Some(later_boots) =
                pages::load(&self.log, no, later_boots).filter(|_| self.has_place_for(&stored))
            else {
                self.log.delete(&table::key(table::RUN, &no.to_be_bytes()));
                // The log then keeps the number from being given to another run.
                self.log.void(no, 0..1);
                continue;
            };
            nameless.remove(&no);
            let Some(kind) = self.kind_of(stored.type_number) else { continue };
            let mut run = self.stored_run(no, kind, &stored, later_boots);
            run.applied = if is_damaged(kind) { 0 } else { stored.applied };
            self.insert_run(no, run);
            if let Some(end) = listed_end.filter(|_| is_damaged(kind)) {
                self[no].end = end;
                self.drop_unlisted(no, end);
            }
            let done = self.stored_ranges(no);
            let run = &mut self[no];
            (run.settled, run.done) = (done.clone(), done);
            run.end = run.top().max(stored.applied).max(run.last_span().start);
            self.load_given_up(no);
            self.load_skipped(no, is_damaged(kind));
            self.load_before_damage(no, is_damaged(kind));
            // Otherwise a next boot could start below what teammates have said, which would then count for its bytes.
            self[no].end = self[no].end.max(self.furthest_said(no)).max(self.end_before_damage(no));
            // A crash may have come between the two commits that write a page.
            self.touch_last_page(no);
            match self[no].span(0).offset {
                0 => links.push(no),
                // Other runs may start in an overrun, and can find it only through its parent.
                _ => self.link(no, stored.ancestry),
            }
        }
        for no in nameless {
            // Teammates send the bytes again, under their names.
            let end = self.log.held(no).last().map_or(0, |range| range.end);
            self.log.discard(no, 0..end);
        }
        links.into_iter().for_each(|no| self.link(no, self[no].ancestry));
        for no in self.runs().map(|(no, _)| no).collect::<Vec<_>>() {
            // The next boot must read the run anew too, if a hole keeps this one from it.
            if is_damaged(self[no].name.kind) && self.schema.is_tabled(self[no].name.kind) {
                self.save_run(no);
            }
        }
    }

    /// A run's boots, how much of it is pruned, and what teammates have acknowledged.
    pub(super) fn stored_run(
        &self,
        no: RunNo,
        kind: TypeId,
        stored: &StoredRun,
        later_boots: Vec<(BootId, u64)>,
    ) -> Run {
        let name = RunName { kind, origin: stored.origin, boot: stored.boot };
        let mut run = Run::new(name, stored.ancestry, self.schema.team.nodes.len());
        (run.later_boots, run.pruned) = (later_boots, stored.pruned);
        self.load_acks(no, &mut run);
        run
    }

    /// Damage may have taken the span that an overrun follows. That boot's bytes would then come back in two runs.
    fn has_place_for(&self, run: &StoredRun) -> bool {
        let Some(kind) = self.kind_of(run.type_number) else { return true };
        let name = RunName { kind, origin: run.origin, boot: run.boot };
        match run.ancestry.parent() {
            Some((boot, len)) if boot == run.boot => {
                self.nearest(name, u64::MAX).is_some_and(|(_, span)| span.position(len) == span.end)
            }
            _ => true,
        }
    }

    fn ancestry_of_next_run(&self, kind: TypeId) -> Ancestry {
        match self.head(kind).map(|no| &self[no]) {
            Some(run) if run.end > 0 => {
                let last = run.id_at(run.end);
                Ancestry::After { boot: last.boot, len: last.seq }
            }
            Some(run) => run.ancestry,
            None => Ancestry::First,
        }
    }
}

/// Returns the table's format, if the log says whose it is.
pub fn check_identity(log: &Log, team: &Team, me: NodeId) -> Result<Option<u32>, OpenError> {
    let Some(bytes) = log.get(&[table::IDENTITY]) else { return Ok(None) };
    let format: u32 = table::decode(bytes);
    if format > table::FORMAT {
        return Err(OpenError::Mismatch(format!(
            "the log's records have format {format}, and this version of rille reads format {}: upgrade rille",
            table::FORMAT
        )));
    }
    let identity: Identity = table::decode(bytes);
    let origins =
        || table::tagged(log, table::RUN).map(|(_, value)| table::decode::<StoredRun>(value).origin);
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

/// A number follows from the type's name, so that damage to a type's entry does not cut it off from its runs.
fn number_types(log: &mut Log, schema: &Schema) -> Result<Vec<u16>, OpenError> {
    let mut taken: BTreeSet<u16> =
        table::tagged(log, table::TYPE).map(|(_, value)| table::decode::<StoredType>(value).number).collect();
    let used: BTreeSet<u16> = table::tagged(log, table::RUN)
        .map(|(_, value)| table::decode::<StoredRun>(value).type_number)
        .collect();
    let mut number = |kind| {
        let def = &schema[kind];
        let key = table::key(table::TYPE, def.name.as_bytes());
        let urgent = schema.is_urgent(kind);
        match table::load::<StoredType>(log, &key) {
            Some(stored) if (stored.policy, stored.urgent) == (def.policy, urgent) => Ok(stored.number),
            Some(stored) if used.contains(&stored.number) => Err(OpenError::Mismatch(format!(
                "the log holds records of type {:?} with another policy or expiry than the team file now gives \
                 it: restore the type as it was, and give the new one another name",
                def.name
            ))),
            _ => {
                let mut number = crc32fast::hash(&table::encode(&(&def.name, def.policy, urgent))) as u16;
                while !taken.insert(number) {
                    number = number.wrapping_add(1);
                }
                table::save(log, &key, &StoredType { number, policy: def.policy, urgent });
                Ok(number)
            }
        }
    };
    schema.ids().map(&mut number).collect()
}
