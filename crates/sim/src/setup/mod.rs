//! Puts `history` and `backlog` in place before time 0, through the nodes' public calls.

mod bench;
mod history;

use rille_check::Phase;
use rille_core::{Node, Refusal, Token};
use rille_log::Archive;
use rille_scenario::{Scenario, WAKE_UP};
use rille_types::{NodeId, Time};

use self::bench::Bench;
use crate::judge::Judge;
use crate::recorder::Recorder;
use crate::storage::Storage;

/// Why the state at time 0 could not be set up.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    /// A node did not start.
    #[error("a node did not start before time 0")]
    Open(#[from] rille_core::OpenError),
    /// Its disk failed.
    #[error("a commit failed before time 0")]
    Commit(#[from] std::io::Error),
    /// It refused the records.
    #[error("a node refused its history or backlog")]
    Refused(#[from] Refusal),
    /// It accepted them and never answered.
    #[error("a node did not save its history or backlog")]
    NotSaved,
    /// The nodes did not pass their history on.
    #[error("the history stopped spreading, with {0} bytes still owed")]
    Stuck(u64),
}

/// A node as it is at time 0.
pub struct Prepared {
    pub node: Node,
    /// Its monotonic clock.
    pub local: Time,
    pub storage: Storage,
    pub recorder: Recorder,
    /// The end of the history, where its application starts to read.
    pub token: Token,
}

/// Gives each node its disk and its first boot of the run, which has been awake since just now.
pub fn prepare(scenario: &Scenario, judge: &mut Judge) -> Result<Vec<Prepared>, SetupError> {
    let archive = Archive::default();
    let disks: Vec<_> = scenario.node_ids().map(|me| Storage::new(scenario, me, &archive)).collect();
    for (me, storage) in scenario.node_ids().zip(&disks) {
        let is_founder = me.index() < scenario.team.founders().len();
        let format = if is_founder { Node::format } else { Node::format_newcomer };
        format(&scenario.team, me, storage.disk())?;
    }
    let mut recorders: Vec<_> = scenario.node_ids().map(Recorder::new).collect();
    if scenario.loads.iter().any(|load| load.history > 0) {
        history::spread(scenario, &disks, &mut recorders, judge)?;
    }
    let prepare = |((me, storage), mut recorder): ((NodeId, Storage), Recorder)| {
        let mut bench = Bench::open(scenario, scenario.first_team(me), me, &storage, false)?;
        let token = bench.end_of_log(&scenario.team)?;
        if me.index() < scenario.team.founders().len() {
            bench.save(scenario.backlog(me), Some((Phase::Backlog, &mut recorder, judge)))?;
        }
        let awake = bench.now + WAKE_UP;
        while bench.now < awake {
            bench.idle()?;
        }
        Ok(Prepared { node: bench.node, local: bench.now, storage, recorder, token })
    };
    scenario.node_ids().zip(disks).zip(recorders).map(prepare).collect()
}
