//! The empty records by which an addressee asks for a command, and its caller answers.

use bytes::Bytes;
use rille_core::{Node, RecordId, Write};
use rille_types::{BootId, Time, TypeId};

/// A word about one boot's commands, up to one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handshake {
    pub step: Step,
    /// The caller's boot that has sent them.
    pub boot: BootId,
    pub seq: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// The addressee has a program that waits for them. These earlier boots have asked too, and have stopped cleanly.
    Ask(Vec<BootId>),
    /// Only this boot of the addressee may hand them over, from `first` on. No earlier command will be released any more.
    Release { taker: BootId, first: u64 },
    /// No further command of that boot of the caller will be released.
    Refuse,
}

impl Handshake {
    /// Whether it speaks of a command.
    pub fn covers(&self, command: RecordId) -> bool {
        command.boot == self.boot && command.seq <= self.seq
    }

    /// Whether it is a question that takes over what was released to `holder`.
    pub fn returns(&self, holder: BootId) -> bool {
        matches!(&self.step, Step::Ask(earlier) if earlier.contains(&holder))
    }

    /// Writes it for the node `to`. A refused write is as a lost one, since an addressee asks until it has an answer.
    pub fn send(self, node: &mut Node, now: Time, wall_ms: u64, kind: TypeId, to: &str) {
        let command = format!("{to}/{}/{:x}", self.boot, self.seq);
        let key = match self.step {
            Step::Ask(earlier) => {
                earlier.iter().fold(format!("ask/{command}"), |key, boot| format!("{key}/{boot}"))
            }
            Step::Release { taker, first } => format!("release/{command}/{taker}/{first:x}"),
            Step::Refuse => format!("refuse/{command}"),
        };
        node.write_unmetered(now, wall_ms, Write { kind, key, payload: Bytes::new(), after: 0 }).ok();
    }

    /// The one in a key, if that is for `me`.
    pub fn parse(me: &str, key: &str) -> Option<Self> {
        let (step, rest) = key.split_once('/')?;
        let mut numbers = rest.strip_prefix(me)?.strip_prefix('/')?.split('/');
        let mut number = || u64::from_str_radix(numbers.next()?, 16).ok();
        let (boot, seq) = (BootId::from_u64(number()?), number()?);
        let step = match step {
            "ask" => Step::Ask(std::iter::from_fn(number).map(BootId::from_u64).collect()),
            "release" => Step::Release { taker: BootId::from_u64(number()?), first: number()? },
            "refuse" => Step::Refuse,
            _ => return None,
        };
        Some(Self { step, boot, seq })
    }
}
