//! Follows up on summaries that may have been lost: asks for those of others, and repeats this node's own.
//!
//! On a crowded channel a summary that is late looks like one that is lost, and every question makes it later. So
//! follow-ups have a fixed share of the air, and wait while either side still has a queue of things to tell.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::Ancestry;
use rille_wire::bucket::Bucket;
use rille_wire::intervals::Class;

use crate::recovery::holes::PATIENCE;
use crate::{Bulk, Context, View};

/// The share of the air that the whole team's follow-ups and their answers may take.
const SHARE: f64 = 0.2;
/// For how long a node can save up its part of that.
const BURST: Duration = Duration::from_secs(3);
/// About what a question, an answer or a reminder takes.
const SUMMARY_BYTES: usize = 20;
/// A neighbour has said all that it meant to once it has introduced no run for this many beacons.
const QUIET_BEACONS: u32 = 3;
/// Neighbours are reminded of a hole once in the time that it takes to send its bytes this often.
const REMINDER_FLIGHTS: u32 = 3;
/// A neighbour that seems to lack bytes is asked only after this long. At 4 s, questions took 3% of the air in `faint`.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);

pub struct FollowUps {
    /// The runs that wait for air, oldest first.
    queue: VecDeque<RunNo>,
    /// For each of them, whether a reminder is due even if nobody is left to ask.
    reminders: BTreeMap<RunNo, bool>,
    air: Bucket,
    /// For each node, when it last said for the first time what it has of a run.
    introduced_at: Vec<Time>,
}

impl FollowUps {
    pub fn new(team_size: usize) -> Self {
        let share = SHARE / team_size as f64;
        Self {
            queue: VecDeque::new(),
            reminders: BTreeMap::new(),
            air: Bucket::new(share, share * BURST.as_secs_f64(), Time::ZERO),
            introduced_at: vec![Time::ZERO; team_size],
        }
    }

    pub fn note_introduction(&mut self, now: Time, node: NodeId) {
        self.introduced_at[node.index()] = now;
    }

    fn add(&mut self, no: RunNo, is_reminder: bool) {
        *self.reminders.entry(no).or_insert_with(|| {
            self.queue.push_back(no);
            false
        }) |= is_reminder;
    }
}

impl Bulk {
    /// Plans to tell where this node stands in a run, in case that was missed.
    pub(super) fn remind(&mut self, no: RunNo) {
        self.follow_ups.add(no, true);
    }

    /// The same for a run whose hole stands, unless that was said lately. It is most likely just waiting for air.
    pub(crate) fn remind_of_hole(&mut self, cx: &Context, no: RunNo) {
        let gap = self.intervals.flight_time(self.summary_delay(cx, no)) * REMINDER_FLIGHTS;
        if self.views[no as usize].reminded_at.is_none_or(|at| at + gap <= cx.now) {
            self.views[no as usize].reminded_at = Some(cx.now);
            self.remind(no);
        }
        // A reminder has only the first ranges behind the hole, so a neighbour that has missed a later one takes that for owed.
        let (run, view) = (&cx.store[no], &mut self.views[no as usize]);
        let (prefix, told) = view.listed.get_or_insert((run.prefix(), cx.now..cx.now));
        if *prefix != run.prefix() {
            view.listed = None;
        } else if *prefix < run.top() && told.end + LONGEST_SILENCE.max(told.end - told.start) <= cx.now {
            told.end = cx.now;
            self.introduce(cx, no);
        }
    }

    /// Asks a node that lacks some of what precedes a run of claim messages about the run before it.
    ///
    /// Calls wait for the whole chain. A follow-up would wait for quiet, which takes seconds for each boot.
    pub(super) fn ask_about_parent(&mut self, cx: &Context, no: RunNo, node: NodeId) {
        let Some((parent, _)) = cx.store[no].parent.filter(|_| cx.class(no) == Class::Claims) else { return };
        if cx.store[parent].ancestry != Ancestry::Unknown && !self.views[parent as usize].known.contains(node)
        {
            self.names.retell_run(node, parent);
            self.teller.follow_up(cx.now, parent, NodeSet::of(node), NodeSet::of(node));
        }
    }

    /// Plans to ask a neighbour about a run if it has long said nothing of it. A call waits for its word, which may have
    /// been lost, and bytes that are left to a relay are not sent again either.
    pub fn seek_word(&mut self, now: Time, no: RunNo, node: NodeId) {
        let view = self.views.get_mut(no as usize);
        if let Some(view) = view.filter(|view| view.nodes[node.index()].told_at + PATIENCE < now) {
            view.known.remove(node);
        }
    }

    /// Sends as many reminders and questions as there is air for.
    pub(crate) fn follow_up(&mut self, cx: &Context) {
        let patience = self.intervals.fast_beacon * QUIET_BEACONS;
        let is_quiet = |node: &NodeId| {
            cx.links.session(*node).since.max(self.follow_ups.introduced_at[node.index()]) + patience < cx.now
        };
        let quiet: NodeSet = cx.links.neighbours.iter().filter(is_quiet).collect();
        for no in cx.bulk_runs() {
            let run = &cx.store[no];
            // Bytes that have arrived or are pruned are not sent again, so only a question shows that a node is past
            // them. Any others may be left to a relay or to another holder, which knows that they have arrived.
            let View { known, nodes, spread, .. } = &mut self.views[no as usize];
            let is_unconfirmed = |node: &NodeId| {
                let (acked, told_at) = (run.ack(*node).to, nodes[node.index()].told_at);
                let is_left = told_at + LONGEST_SILENCE < cx.now;
                let is_unsent = || is_left || acked < run.pruned || spread.at(acked).done.contains(*node);
                // An origin had all of the run when it last spoke. The bytes that have turned up since are of a disk that it has lost.
                let is_outgrown = acked == u64::MAX && nodes[node.index()].prefix < run.end;
                told_at + PATIENCE < cx.now && (is_outgrown || acked < run.end && is_unsent())
            };
            *known -= (*known & quiet).iter().filter(is_unconfirmed).collect();
            // A run that is known only by name still stands for its ancestors.
            if (run.end > 0 || run.parent.is_some()) && !self.to_ask(cx, no, quiet).is_empty() {
                self.follow_ups.add(no, false);
            }
        }
        if self.teller.is_behind(cx.links.neighbours, cx.now - patience) {
            return;
        }
        while self.follow_ups.air.solvent_at() <= cx.now
            && let Some(no) = self.follow_ups.queue.pop_front()
        {
            let asked = self.to_ask(cx, no, quiet);
            let is_reminder = self.follow_ups.reminders.remove(&no) == Some(true);
            let listeners = if is_reminder { cx.links.neighbours } else { asked };
            asked.iter().for_each(|node| self.names.retell_run(node, no));
            let copies = self.teller.follow_up(cx.now, no, listeners, asked);
            let airtime = cx.links.rate(listeners).bytes_time(SUMMARY_BYTES * (copies + asked.len()));
            self.follow_ups.air.spend(cx.now, airtime.as_secs_f64() * cx.radio.crowd_part());
        }
    }

    /// Those of `nodes` that have said nothing of a run. An answer about a run usually settles its ancestors too,
    /// so they wait for it.
    fn to_ask(&self, cx: &Context, no: RunNo, nodes: NodeSet) -> NodeSet {
        let unknown =
            |no: RunNo| (nodes & cx.links.answering(cx.store[no].name.kind)) - self.views[no as usize].known;
        cx.store[no].children.iter().fold(unknown(no), |nodes, child| nodes - unknown(*child))
    }
}
