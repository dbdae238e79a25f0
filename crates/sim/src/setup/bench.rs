//! Drives one node before time 0.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rille_check::{Observation, Phase};
use rille_core::{Config, Node, Notice, Start, Subscribe, Token};
use rille_scenario::{PlannedWrite, Scenario};
use rille_types::{BootId, NodeId, Team, Time};

use super::SetupError;
use crate::application::{announce, write_of};
use crate::clock::Clock;
use crate::judge::Judge;
use crate::recorder::{Effect, Recorder, record_id};
use crate::storage::Storage;
use crate::trace;

/// Commits wait for the end of a round, as they would for an fsync.
pub const ROUND: Duration = Duration::from_millis(20);
/// A write has failed if it has no answer after this long.
const PATIENCE: Duration = Duration::from_secs(60);
const BATCH_RECORDS: usize = 4096;
const BATCH_BYTES: usize = 4 << 20;

/// A node outside the run, whose disk takes no time.
pub struct Bench {
    pub node: Node,
    pub me: NodeId,
    pub now: Time,
    wall_ms: u64,
}

impl Bench {
    /// The clock of a boot that `is_history` has no name, since the run's first boot starts from 0 again.
    pub fn open(
        scenario: &Scenario,
        team: Arc<Team>,
        me: NodeId,
        storage: &Storage,
        is_history: bool,
    ) -> Result<Self, SetupError> {
        trace::enter(Time::ZERO, Some(me));
        let purpose = if is_history { "history boot" } else { "first boot" };
        let boot = BootId::from_u64(scenario.rng(purpose, me.0.into()).random());
        let clock = Clock::new(&scenario.nodes[me.index()]);
        let node = Node::open(
            Config {
                team,
                revision: 0,
                keys: scenario.key().into(),
                me,
                boot,
                clock: (!is_history).then_some(clock.name),
                fingerprint: Default::default(),
            },
            storage.disk(),
            Time::ZERO,
        )?;
        let wall_ms = clock.wall_ms(Time::ZERO).saturating_sub(3_600_000);
        Ok(Self { node, me, now: Time::ZERO, wall_ms })
    }

    pub fn end_of_log(&mut self, team: &Team) -> Result<Token, SetupError> {
        let request = Subscribe { kinds: team.type_ids().collect(), start: Start::Now, floors: Vec::new() };
        let (subscription, token) = self.node.subscribe(self.now, request)?;
        self.node.unsubscribe(subscription);
        Ok(token)
    }

    /// Saves the records in batches, and tells the judge if there is one.
    pub fn save(
        &mut self,
        mut planned: impl Iterator<Item = PlannedWrite>,
        mut witness: Option<(Phase, &mut Recorder, &mut Judge)>,
    ) -> Result<(), SetupError> {
        loop {
            let (mut calls, mut batch, mut bytes) = (Vec::new(), Vec::new(), 0);
            while batch.len() < BATCH_RECORDS
                && bytes < BATCH_BYTES
                && let Some(write) = planned.next()
            {
                bytes += write.size;
                let (call, write) = match &mut witness {
                    Some((phase, recorder, _)) => announce(write, self.me, *phase, Time::ZERO, recorder),
                    None => (0, write_of(write)),
                };
                calls.push(call);
                batch.push(write);
            }
            if batch.is_empty() {
                return Ok(());
            }
            self.node.write(self.now, self.wall_ms, batch)?;
            let receipts = self.receipts()?;
            let Some((_, recorder, judge)) = &mut witness else { continue };
            for (call, receipt) in calls.into_iter().zip(receipts) {
                let (id, version) = (record_id(receipt.id), receipt.version);
                recorder.observe(Time::ZERO, Observation::WriteSaved { call, id, version });
            }
            for entry in recorder.entries.drain(..) {
                let Effect::Show(observation) = entry.effect else { unreachable!("a bench has no radio") };
                judge.queue(entry.at, observation);
            }
            judge.catch_up();
        }
    }

    fn receipts(&mut self) -> Result<Vec<rille_core::Receipt>, SetupError> {
        let give_up_at = self.now + PATIENCE;
        while self.now < give_up_at {
            self.idle()?;
            while let Some(notice) = self.node.poll_notice() {
                if let Notice::Saved(_, receipts) = notice {
                    return Ok(receipts);
                }
            }
        }
        Err(SetupError::NotSaved)
    }

    /// One round in which nobody hears the node.
    pub fn idle(&mut self) -> Result<(), SetupError> {
        while self.node.poll_frame(self.now).is_some() {}
        self.commit()?;
        self.now += ROUND;
        Ok(())
    }

    pub fn commit(&mut self) -> Result<(), SetupError> {
        if let Some(commit) = self.node.poll_commit(self.now, self.wall_ms) {
            self.node.handle_commit(self.now, commit.run())?;
        }
        Ok(())
    }
}
