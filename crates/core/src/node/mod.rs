//! The state machine that drivers run.

mod admission;
mod bulletins;
mod claims;
mod commands;
mod commit;
mod direct;
mod files;
mod introductions;
mod invariants;
mod keyring;
mod pieces;
mod prices;
mod prompts;
mod radio;
mod read;
mod receive;
mod report;
mod room_waits;
mod schedule;
mod settings;
mod sightings;
mod tidy;
mod transmit;
mod values;
mod waits;
mod wall_clocks;
mod wants;
mod write;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rille_bulk::{Bulk, Context};
use rille_claims::Fingerprint;
use rille_link::AllLinks;
use rille_log::{Disk, Log, RunNo};
use rille_store::values::EntryBudget;
use rille_store::{AbsentReaders, Pruning, Store, StoreEvent};
use rille_types::{BootId, NodeId, NodeSet, Team, TeamKeys, Time};
use rille_urgent::Urgent;
use rille_wire::intervals::Class;
use rille_wire::schema::Schema;

use self::admission::Admission;
use self::claims::ClaimsHost;
use self::commands::CommandState;
pub use self::commands::{Question, Release, SentCommand};
use self::commit::Commits;
use self::prompts::Prompts;
use self::radio::RadioState;
pub use self::receive::Sender;
use self::room_waits::RoomWaits;
pub use self::schedule::Legacy;
use self::schedule::Outbox;
use self::tidy::Tidying;
use self::waits::Waits;
use self::write::Writer;
use crate::subscription::{DeadMarks, Hindmost, Subscription, cursors};
use crate::{CallId, Counters, FrameBytes, Notice, OpenError, SubscriptionId};

/// How often chores are done, and every how many times the slow ones.
const TICK: Duration = rille_log::RETRY_PAUSE;
const SLOW_TICKS: u64 = 60;
const REPORT_TICKS: u64 = 4;

/// Who a node is.
#[derive(Clone)]
pub struct Config {
    /// Its team.
    pub team: Arc<Team>,
    /// The number of the revision that gave the team its settings, or 0 for a team file.
    pub revision: u32,
    /// The team's secrets.
    pub keys: TeamKeys,
    /// Its place in the team.
    pub me: NodeId,
    /// Fresh random bits at every start. Nonces and record identities rest on them.
    pub boot: BootId,
    /// Names the clock that the node is given. Boots with the same name can compare their times, and so deliver each other's
    /// time-sensitive records.
    pub clock: Option<u64>,
    /// Where it runs. A copy of its directory that runs elsewhere is granted no task.
    pub fingerprint: Fingerprint,
}

/// A frame to give to the radio at once.
#[derive(Clone, Debug)]
pub struct Transmit {
    /// The radio, by its place among [`Team::radios`].
    pub radio: usize,
    /// The addressee, or `None` for a broadcast.
    pub to: Option<NodeId>,
    /// The UDP payload.
    pub frame: Vec<u8>,
    /// What its bytes are for.
    pub bytes: FrameBytes,
}

/// One node of a team.
///
/// A driver makes any number of input calls, or reaches [`poll_at`](Self::poll_at), and then:
/// 1. calls [`poll_frame`](Self::poll_frame) until it gives `None`, which also runs the timers;
/// 2. calls [`poll_commit`](Self::poll_commit), runs the commit elsewhere, and later gives its outcome to
///    [`handle_commit`](Self::handle_commit);
/// 3. calls [`poll_notice`](Self::poll_notice) until it gives `None`;
/// 4. sleeps until the next input or [`poll_at`](Self::poll_at).
pub struct Node {
    schema: Arc<Schema>,
    store: Store,
    links: AllLinks,
    radios: Vec<RadioState>,
    urgent: Urgent,
    bulk: Bulk,
    claims: ClaimsHost,
    settings: settings::OwnSettings,
    introductions: introductions::Introductions,
    bulletins: bulletins::BulletinFlood,
    admission: Admission,
    room_waits: RoomWaits,
    writer: Writer,
    commits: Commits,
    waits: Waits,
    prompts: Prompts,
    wall_clocks: wall_clocks::WallClocks,
    wants: wants::OpenWants,
    outbox: Outbox,
    tidying: Tidying,
    subscriptions: BTreeMap<SubscriptionId, Subscription>,
    commands: CommandState,
    dead_marks: DeadMarks,
    hindmost: Hindmost,
    absent_readers: Option<AbsentReaders>,
    notices: VecDeque<Notice>,
    /// The last number given to a call or a subscription.
    last_id: u64,
    tick_at: Time,
    ticks: u64,
    counters: Counters,
    /// Holds each frame's body while it is read.
    scratch: Vec<u8>,
    /// The last frame under the other key, if that has yet to leave.
    frame_copies: Vec<Transmit>,
}

impl Node {
    /// Marks an empty disk as that of a brand-new node, which has no past to catch up with. Blocks on the disk.
    pub fn format(team: &Team, me: NodeId, disk: Arc<dyn Disk>) -> Result<(), OpenError> {
        let mut log = Log::open(disk, team.disk_budget)?;
        rille_store::format(&mut log, team, me);
        let outcome = log.begin_commit(0).run();
        Ok(log.finish_commit(outcome)?)
    }

    /// Starts a boot.
    pub fn open(config: Config, disk: Arc<dyn Disk>, now: Time) -> Result<Self, OpenError> {
        let mut damaged = Vec::<Vec<u8>>::new();
        // Only reading an entry shows that it does not decode, and a start must know of damage from the beginning.
        let mut node = loop {
            let mut log = Log::open(disk.clone(), config.team.disk_budget)?;
            damaged.iter().for_each(|key| log.delete_damaged(key));
            let mut node = Self::load(config.clone(), log, now)?;
            let found = node.store.take_undecodable();
            if found.iter().all(|key| damaged.contains(key)) {
                break node;
            }
            damaged.extend(found);
        };
        node.store.renew_witness()?;
        node.store.start_hold();
        node.store.note_local_ends();
        node.apply_deferred_marks(now);
        node.follow_store(now);
        node.step_claims(now);
        Ok(node)
    }

    /// Builds the node from its log, and changes no file.
    fn load(config: Config, log: Log, now: Time) -> Result<Self, OpenError> {
        let Config { team, revision, keys, me, boot, clock, fingerprint } = config;
        let schema = Arc::new(Schema::new(team.clone()));
        let mut store = Store::open(log, schema.clone(), me, boot, (clock, now))?;
        store.set_revision(revision);
        cursors::drop_unwanted_disputes(&mut store);
        let links = AllLinks::new(&schema, me, boot, now);
        let radios = RadioState::all(&schema, &keys, &links, me);
        let outlets = radios.iter().enumerate().flat_map(|(index, radio)| {
            radio.scheduler.medium.audiences().map(move |audience| (index, audience))
        });
        let outlets: Vec<_> = outlets.collect();
        let urgent = Urgent::new(&mut store, &links, now, clock);
        let mut node = Self {
            bulk: Bulk::new(&store, &links, &outlets),
            claims: ClaimsHost::new(&mut store, fingerprint, now),
            settings: settings::OwnSettings::new(revision),
            introductions: Default::default(),
            bulletins: Default::default(),
            admission: Admission::new(&schema.types, now),
            room_waits: RoomWaits::default(),
            writer: Writer::new(&store, &urgent),
            urgent,
            commits: Commits::default(),
            waits: Waits::default(),
            prompts: Prompts::new(now),
            wall_clocks: Default::default(),
            wants: wants::OpenWants::new(now),
            outbox: Outbox::new(&outlets),
            tidying: Tidying::default(),
            subscriptions: BTreeMap::new(),
            commands: CommandState::load(&mut store),
            hindmost: Hindmost::default(),
            dead_marks: DeadMarks::new(schema.clone()),
            absent_readers: AbsentReaders::new(&store, now),
            notices: VecDeque::new(),
            last_id: 0,
            tick_at: now + TICK,
            ticks: 0,
            counters: Counters::default(),
            scratch: Vec::new(),
            frame_copies: Vec::new(),
            schema,
            links,
            radios,
            store,
        };
        let runs: Vec<_> = node.store.runs().map(|(no, _)| no).collect();
        for &no in &runs {
            node.store.close_local_holes(no);
        }
        node.urgent.publish_survivors(now, &mut node.store);
        node.follow_roster();
        node.follow_settings(now);
        node.apply(now, &runs, EntryBudget::UNLIMITED);
        node.runs_grew(now, &runs);
        node.store.finish_opening()?;
        Ok(node)
    }

    /// The next news for applications.
    pub fn poll_notice(&mut self) -> Option<Notice> {
        self.notices.pop_front()
    }

    /// When to poll again if nothing else happens.
    pub fn poll_at(&self) -> Time {
        self.frame_at()
            .min(self.tick_at)
            .min(self.tidying.due())
            .min(self.urgent.revivals.due())
            .min(self.urgent.unsaved.due())
            .min(self.commits.due())
            .min(self.claims.poll_at())
            .min(self.bulk.wants.poll_at())
            .min(self.admission.due)
    }

    fn next_call(&mut self) -> CallId {
        self.last_id += 1;
        CallId(self.last_id)
    }

    /// The bulk protocol, with what it works on between frames.
    fn bulk(&mut self, now: Time) -> (&mut Bulk, Context<'_>) {
        self.bulk_on(now, self.links.main)
    }

    /// The same for a frame of `radio`.
    fn bulk_on(&mut self, now: Time, radio: usize) -> (&mut Bulk, Context<'_>) {
        (
            &mut self.bulk,
            Context {
                now,
                store: &mut self.store,
                links: &self.links,
                radio: &self.links[radio],
                is_direct: false,
            },
        )
    }

    /// Passes newly durable bytes on to all that reads or sends them.
    fn runs_grew(&mut self, now: Time, runs: &[RunNo]) {
        self.apply(now, runs, EntryBudget::STEP);
        for &no in runs {
            let (bulk, cx) = self.bulk(now);
            bulk.grown(&cx, no);
            if self.store.is_current(no) && self.store[no].name.kind == self.schema.claims {
                self.outbox.note_claims();
            } else if self.store.is_current(no) && self.schema.is_bulk(self.store[no].name.kind) {
                self.outbox.note_write(now);
                self.prompts.was_idle = self.radios.iter().all(|radio| radio.scheduler.medium.is_idle(now));
            }
        }
        self.run_claims(now, runs);
        self.wake_subscriptions(runs);
        self.follow_store(now);
    }

    fn wake_subscriptions(&mut self, grown: &[RunNo]) {
        for (id, subscription) in &mut self.subscriptions {
            if subscription.wake(&self.store, &self.urgent.board, grown) {
                self.notices.push_back(Notice::Readable(*id));
            }
        }
    }

    /// Acts on what the store has found out while it was being used.
    fn follow_store(&mut self, now: Time) {
        while let Some(event) = self.store.poll_event() {
            match event {
                StoreEvent::Damaged(no) => self.repair(now, no),
                StoreEvent::ValuesLost => self.bar_older_values(),
                StoreEvent::LostPast => {
                    self.bulk.level.fall_behind(&mut self.store);
                    self.claims.machine.find_behind();
                }
                StoreEvent::RoleChanged => {
                    let (bulk, cx) = self.bulk(now);
                    bulk.role_changed(&cx);
                    self.wake_subscriptions(&Vec::from_iter(self.store.bulk_runs().map(|(no, _)| no)));
                }
                StoreEvent::HoldMoved => self.follow_hold(now),
            }
        }
        if let Some(class) = self.store.staged_class() {
            self.commits.in_time_for(now, if self.wants.is_fresh(now) { Class::Claims } else { class });
        }
        if self.urgent.has_staged()
            || self.store.ceiling.is_low()
            || self.store.values.wants_commit()
            || self.store.early.wants_commit()
            || self.store.is_amid_lap()
        {
            self.commits.within(now, Duration::ZERO);
        }
    }

    fn repair(&mut self, now: Time, no: RunNo) {
        tracing::warn!(run = ?self.store[no].name, kept = ?self.store[no].done, "stored bytes are damaged; asking peers for them");
        self.counters.damaged_reads += 1;
        self.store.close_local_holes(no);
        let (bulk, cx) = self.bulk(now);
        bulk.damaged(&cx, no);
    }

    fn run_timers(&mut self, now: Time) {
        self.links.expire(now);
        self.decide_waiting_writes(now);
        self.decide_room_waits(now, false);
        self.urgent.send_unsaved(now, &mut self.store);
        let (bulk, cx) = self.bulk(now);
        bulk.follow_links(&cx);
        self.follow_wants(now);
        if self.claims.poll_at() <= now {
            self.run_claims(now, &[]);
        }
        if self.tick_at <= now {
            (self.tick_at, self.ticks) = (now + TICK, self.ticks + 1);
            self.tick(now);
        } else if self.urgent.revivals.due() <= now {
            self.urgent.revive(now, &mut self.store);
            self.wake_subscriptions(&[]);
        } else if self.tidying.due() <= now {
            self.tidy(now);
        }
        self.follow_store(now);
    }

    fn tick(&mut self, now: Time) {
        let mut unread = self.store.retry_reads();
        unread.extend(self.store.enterable());
        if !unread.is_empty() {
            self.runs_grew(now, &unread);
        }
        self.follow_settings(now);
        self.watch_claims(now);
        self.count_unsent_claims();
        self.sweep_commands(now);
        self.follow_crowd(now);
        self.renew_bulletins(now);
        self.store.sweep_leads(now, TICK);
        self.urgent.sweep(now, &mut self.store);
        let readers = self.store.teammates() & self.store.roles().readers();
        self.urgent.expire_waits(now, readers, |notice| self.notices.push_back(notice));
        if self.ticks % REPORT_TICKS == 1 {
            let owed = self.bulk.owed(&self.store);
            // A neighbour's records are about to come, so their lengths are seldom worth a commit.
            let coming = if self.ticks % SLOW_TICKS == 1 { NodeSet::EMPTY } else { self.links.neighbours };
            self.store.save_known_ends(self.store.teammates() - coming);
            self.urgent.reports.set_waiting(now, &owed);
            self.bulk.measure_progress(now, &self.store, &self.links, |node| owed[node] != [0; 2]);
        }
        let has_last_copies = self.urgent.has_last_copies();
        let (bulk, mut cx) = self.bulk(now);
        bulk.tend_handovers(&mut cx, has_last_copies);
        bulk.tick(&mut cx);
        self.place_waits();
        self.retry_wants();
        self.wake_subscriptions(&[]);
        self.ask_named(now);
        self.check_all_waits();
        self.copy_held_values(now);
        self.note_missed_types();
        self.drop_needless_bound(now);
        self.store.refresh_room();
        let tight = self.store.make_room(self.writer.refused_bytes);
        if tight || self.ticks.is_multiple_of(SLOW_TICKS) {
            self.store.save_acks();
            self.tidying.seek_stale();
        }
        self.tidy(now);
        if self.ticks.is_multiple_of(SLOW_TICKS) {
            self.ask_about_stalled_waits(now);
            self.store.trace_runs();
        }
        // Open subscriptions that lag are spared only until writes are about to be refused.
        let has_room = std::mem::take(&mut self.writer.refused_bytes) == 0 && self.store.has_room_to_spare();
        self.absent_readers.take_if(|absent| !absent.wait(now, has_room));
        self.note_subscribed();
        self.store.count_ages(now);
        if tight {
            self.pass_unfinished_claims();
            self.prune(now, has_room, Pruning::All);
        } else if self.store.holds_spent() || self.store.holds_aged() {
            self.prune(now, true, Pruning::Spent);
        }
        if self.store.wants_upkeep() {
            self.commits.within(now, Duration::ZERO);
        } else if self.store.has_uncommitted() {
            self.commits.within(now, commit::LAZY);
        }
    }

    fn note_subscribed(&mut self) {
        self.store.note_subscribed(!self.subscriptions.is_empty(), self.absent_readers.as_ref());
    }

    fn prune(&mut self, now: Time, spare_readers: bool, what: Pruning) {
        if what == Pruning::All && self.absent_readers.is_none() && !cursors::has_named(&self.store) {
            self.store.prune_left_out();
        }
        let Some(hindmost) = self.hindmost.find(&self.store) else { return };
        let mut some_lag = self.absent_readers.is_some();
        let readers = self.subscriptions.values_mut().filter_map(|reader| {
            let keeps_up = reader.keeps_up();
            some_lag |= !keeps_up.client;
            reader.kept_from(keeps_up, spare_readers)
        });
        let readers: Vec<_> = readers.chain([hindmost]).collect();
        let absent_readers = self.absent_readers.as_ref();
        let passed = |store: &Store, no| {
            // The one reader of chunks has a cursor, and so have the claims.
            let kind = store[no].name.kind;
            let may_be_read =
                what == Pruning::All && kind != store.schema.claims || !store.is_transient(kind);
            let absent = absent_readers.filter(|_| may_be_read).map(|absent| absent.passed(no));
            readers.iter().map(|reader| reader.passed(store, no)).chain(absent).min().unwrap_or(u64::MAX)
        };
        let pruned = self.store.prune(now, what, passed);
        if what == Pruning::All && some_lag && spare_readers {
            self.room_waits.note_spared(now, self.store.unread_bytes());
        }
        if !pruned.is_empty() {
            self.commits.within(now, Duration::ZERO);
            self.wake_subscriptions(&pruned);
        }
    }
}
