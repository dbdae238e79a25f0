//! Looks for teammates that may be out of range, on a radio without broadcast.
//!
//! P6 covers only the links that are up when a record is written, so it is the record's origin that searches, for as
//! long as the record can arrive in time. The others only answer, frame for frame, and try each absent node now and then.

use std::ops::Range;
use std::time::Duration;

use rille_types::{MAX_NODES, NodeId, Time};

use super::Node;
use super::outlet::Outlet;
use super::ration::{Purse, Ration, Sending};
use crate::tempo::{Tempo, ms};

/// A record's tries are spread over this time, and are enough to find a link but for this chance.
const SEARCH_TIME: Duration = ms(380);
const SEARCH_FAILURE: f64 = 1e-6;
/// There are at least this many, and more while a boot has seen too little to know the losses.
const LEAST_TRIES: f64 = 2.0;
const WARY_TRIES: f64 = 6.0;
/// A try that is made this long after the write is too late.
const LAST_TRY: Duration = ms(450);
/// While there is air to spare, tries come this often, since the losses may be worse than they have been.
const SPARE_GAP: Duration = ms(30);

/// A node is probably in range for this long after it was heard, or after a frame of its failed to come,
/// unless it has ignored a whole search.
const HEARD_LATELY: Duration = ms(500);
const MISSED_LATELY: Duration = ms(200);
/// Such a node is tried after this gap, which shrinks by this factor each time.
const CHASE_GAP: Duration = ms(40);
const CHASE_HASTE: f64 = 0.8;
const LEAST_CHASE_GAP: Duration = ms(3);
/// A node that keeps calling is chased for this long after each call, from the second frame that it misses until the
/// link seems to work one way only.
const CALL_TIME: Duration = ms(200);
const ONE_WAY_FRAMES: Range<u32> = 2..40;
/// One that was heard this lately gets the rest of a backlog, whatever else is in doubt.
const ANSWERING: Duration = ms(100);

/// All neighbours are in doubt once none has been heard for this long, and their paces would have brought this many frames.
const CUT_OFF_FRAMES: f64 = 3.0;
const LEAST_CUT_OFF: Duration = ms(100);

/// The least gap between frames that no record waits for: to a node that is heard or greeted, to the others after a
/// meeting, and otherwise.
const GREET_GAP: Duration = ms(100);
const HINT_GAP: Duration = ms(50);
const IDLE_GAP: Duration = ms(400);

/// Why a frame goes to a node that is sought, most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Errand {
    /// It has called, and may not know that it is heard.
    Reply,
    /// It is probably in range, and a record waits for it.
    Chase,
    /// It is probably out of range, and a record would wait for it.
    Probe,
    /// A greeting, a beacon or a summary is due.
    Greet,
    /// One more probe than the known losses call for.
    Spare,
    Idle,
}

impl Errand {
    fn purse(self) -> Option<Purse> {
        match self {
            // The caller has paid.
            Self::Reply => None,
            Self::Chase | Self::Probe => Some(Purse::Needed),
            Self::Spare => Some(Purse::Spare),
            Self::Greet | Self::Idle => Some(Purse::Idle),
        }
    }
}

pub struct Search {
    ration: Ration,
    pursuits: [Pursuit; MAX_NODES],
}

#[derive(Clone, Copy, Default)]
struct Pursuit {
    /// When it was first asked what it has, if it has not been heard since.
    asked_at: Option<Time>,
    /// The tries since it was last heard, for the record that was written at this time.
    tries: (Time, u32),
    /// How far the greetings had come when it was last sent a frame.
    stage: Stage,
    /// The frames that it has been sent while it was calling or heard, but did not hear this node.
    unheard: u32,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Unheard,
    Calling,
    Heard,
}

impl Search {
    pub fn new(tempo: &Tempo, now: Time) -> Self {
        Self { ration: Ration::new(tempo, now), pursuits: Default::default() }
    }

    /// Notes a frame of `node`, and the round trip of its echo if it has one.
    pub fn heard(&mut self, now: Time, node: NodeId, trip: Option<Duration>) {
        let pursuit = &mut self.pursuits[node.index()];
        *pursuit = Pursuit { stage: pursuit.stage, unheard: pursuit.unheard, ..Pursuit::default() };
        self.ration.heard(now, node, trip);
    }
}

impl Pursuit {
    fn tries_since(&self, written: Time) -> u32 {
        if self.tries.0 == written { self.tries.1 } else { 0 }
    }
}

fn chase_gap(tries: u32) -> Duration {
    CHASE_GAP.mul_f64(CHASE_HASTE.powf(tries.into())).max(LEAST_CHASE_GAP)
}

impl Node {
    /// The outlet's one addressee, if a frame for it may be in vain. Only the search then sends it any.
    pub(super) fn sought(&self, now: Time, outlet: &Outlet) -> Option<NodeId> {
        let node = outlet.to?;
        if !self.links.heard.contains(node) {
            return Some(node);
        }
        let session = self.links.session(node);
        let is_doubtful = !self.links.neighbours.contains(node)
            || self.search.pursuits[node.index()].asked_at.is_some()
            || session.is_overdue(now - self.pacer.delay())
            || self.is_cut_off(now);
        (is_doubtful && !(outlet.has_more_urgent && now < session.heard_at + ANSWERING)).then_some(node)
    }

    /// Whether every link may have failed at once. Each would otherwise be sent several frames before it was missed,
    /// and the radio would still be repeating them when the links returned.
    fn is_cut_off(&self, now: Time) -> bool {
        let silence = (now - self.search.ration.heard_at).saturating_sub(self.pacer.delay());
        let sessions = self.links.neighbours.iter().map(|node| self.links.session(node));
        let missed = sessions.map(|session| silence.div_duration_f64(session.expected_by - session.heard_at));
        silence > LEAST_CUT_OFF && missed.sum::<f64>() > CUT_OFF_FRAMES
    }

    /// The next frame of the search: when it may leave, why, and by which outlet.
    pub(super) fn next_errand(&self, now: Time) -> Option<(Time, Errand, usize)> {
        let mut errands = Vec::new();
        for (index, outlet) in self.outlets.iter().enumerate() {
            let Some(node) = self.sought(now, outlet) else { continue };
            self.list_errands(now, index, node, |errand, due| {
                let paid = errand.purse().map_or(now, |purse| self.search.ration.open_at(purse));
                // Chases come far more often than probes, and would take the whole ration if they always went first.
                let place = match errand {
                    Errand::Chase | Errand::Probe => (Errand::Chase, due.max(outlet.after(Duration::ZERO))),
                    _ => (errand, outlet.after(Duration::ZERO)),
                };
                errands.push((due.max(paid).max(now), place, errand, index));
            });
        }
        errands.into_iter().min().map(|(at, _, errand, index)| (at, errand, index))
    }

    /// Lists every reason to send to `node`, with its time.
    fn list_errands(&self, now: Time, index: usize, node: NodeId, mut list: impl FnMut(Errand, Time)) {
        let (outlet, pursuit, links) =
            (&self.outlets[index], &self.search.pursuits[node.index()], &self.links);
        let (is_near, is_awaited) = (self.is_near(now, node), self.is_awaited(now, outlet));
        match self.due(now, index) {
            due if is_awaited => list(if is_near { Errand::Chase } else { Errand::Probe }, due),
            due => list(Errand::Greet, due.max(outlet.after(GREET_GAP))),
        }
        if links.peer(node).other_roster || self.store.retired.contains(node) {
            return list(Errand::Idle, outlet.about(self.tempo.idle_beacon));
        }
        // Links tend to return together.
        let is_hinted = outlet.last_sent.is_some_and(|sent| sent < links.met_at);
        list(Errand::Idle, outlet.about(if is_hinted { HINT_GAP } else { IDLE_GAP }));

        let answer_time = self.search.ration.answer_time(self.channel_wait(now));
        let after = |gap: Duration| outlet.about(gap.max(answer_time));
        if let Some(called) = links.last_heard(node).filter(|_| !links.neighbours.contains(node)) {
            if Some(called) > outlet.last_sent {
                // A call that brings nothing new may have crossed the last reply.
                let is_news = self.stage(now, node) != pursuit.stage;
                list(Errand::Reply, outlet.after(if is_news { Duration::ZERO } else { answer_time }));
            }
            // Only this node can see that its replies are being lost.
            if ONE_WAY_FRAMES.contains(&pursuit.unheard) && now < called + CALL_TIME {
                list(Errand::Chase, after(chase_gap(pursuit.unheard)));
            }
        }

        if let Some(written) = self.urgent.last_written().filter(|written| now < *written + LAST_TRY)
            && (is_awaited || !links.heard.contains(node))
        {
            let least = if links.losses.is_wary() { WARY_TRIES } else { LEAST_TRIES };
            let needed = (SEARCH_FAILURE.ln() / links.losses.risk(node).ln()).max(least);
            let (gap, tries) = (SEARCH_TIME.div_f64(needed), pursuit.tries_since(written));
            if is_near {
                list(Errand::Chase, after(chase_gap(tries).min(gap / 2)));
            } else if f64::from(tries) < needed {
                list(Errand::Probe, after(gap));
            }
            list(Errand::Spare, after(SPARE_GAP));
        }
    }

    /// Whether a frame should carry all that its one addressee has not acknowledged, and ask for an answer.
    pub(super) fn insists(&self, now: Time, outlet: &Outlet, errand: Option<Errand>) -> bool {
        if !outlet.to.is_some_and(|node| self.links.heard.contains(node)) {
            return false;
        }
        match errand {
            Some(Errand::Reply) => self.is_awaited(now, outlet),
            Some(_) => true,
            None => {
                let due = self.urgent.due(now, &self.links, outlet.audience);
                due.repeat <= now && now < due.fresh.min(due.soon) && !outlet.has_more_urgent
            }
        }
    }

    /// Notes a frame of `bytes` that has just left an outlet. Plain turns are left to the pacer.
    pub(super) fn note_try(
        &mut self,
        now: Time,
        index: usize,
        bytes: usize,
        errand: Option<Errand>,
        insists: bool,
    ) {
        let Some(to) = self.outlets[index].to else { return };
        let (written, stage) = (self.urgent.last_written().unwrap_or(Time::ZERO), self.stage(now, to));
        let doubt = errand.and_then(|errand| Some((errand.purse()?, self.sharers(errand))));
        let wait = self.channel_wait(now);
        self.search.ration.sent(now, &self.tempo, wait, Sending { to, bytes, doubt });
        let pursuit = &mut self.search.pursuits[to.index()];
        if insists && !self.outlets[index].has_more_urgent {
            pursuit.asked_at.get_or_insert(now);
        }
        pursuit.tries = (written, pursuit.tries_since(written) + u32::from(doubt.is_some()));
        pursuit.stage = stage;
        let is_one_way = stage != Stage::Unheard && !self.links.neighbours.contains(to);
        pursuit.unheard = if is_one_way { pursuit.unheard + 1 } else { 0 };
    }

    /// How many nodes may be on such errands at once. Any that has never been met may be an origin.
    fn sharers(&self, errand: Errand) -> usize {
        let team = self.schema.team.everyone();
        let unmet =
            team.iter().filter(|&node| node != self.store.me && self.links.peer(node).session.is_none());
        match errand {
            Errand::Greet | Errand::Idle => team.len(),
            _ => (self.urgent.origins() + unmet.count()).min(team.len()),
        }
    }

    fn channel_wait(&self, now: Time) -> Duration {
        self.search.ration.wait(now, self.pacer.delay())
    }

    /// Whether the outlet has time-sensitive parts to send, now or unless they are acknowledged.
    fn is_awaited(&self, now: Time, outlet: &Outlet) -> bool {
        let due = self.urgent.due(now, &self.links, outlet.audience);
        due.fresh.min(due.soon).min(due.repeat) < Time::NEVER
    }

    fn is_near(&self, now: Time, node: NodeId) -> bool {
        let is_expected = self.links.heard.contains(node)
            && now < self.links.session(node).expected_by + MISSED_LATELY
            && self.search.pursuits[node.index()].asked_at.is_none_or(|at| now < at + SEARCH_TIME);
        is_expected || self.links.last_heard(node).is_some_and(|at| now < at + HEARD_LATELY)
    }

    fn stage(&self, now: Time, node: NodeId) -> Stage {
        match () {
            () if self.links.is_calling(now, node) => Stage::Calling,
            () if self.links.heard.contains(node) => Stage::Heard,
            () => Stage::Unheard,
        }
    }
}
