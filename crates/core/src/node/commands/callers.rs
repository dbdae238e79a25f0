//! The programs that wait for this node's commands.
//!
//! Invariant: a command is released only while its caller waits. So nothing need be saved when one gives up, and it may do so by dying.
//! The commands of this boot that nobody has announced here are plain records, and are released like any that is awaited.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rille_types::{BootId, NodeId, Time, TypeId};
use rille_wire::Handshake;

use super::CommandState;
use crate::Node;
use crate::RecordId;

/// How long a caller has to begin its wait again after a restart of the node. Clients take about 0.1 s.
const TIME_TO_COME: Duration = Duration::from_secs(3);

/// A saved command, as its caller knows it.
#[derive(Clone, Copy, Debug)]
pub struct SentCommand {
    /// Its record.
    pub id: RecordId,
    /// Its addressee.
    pub robot: NodeId,
    /// What [`Node::last_boot_of`] gave for that before the command was made.
    pub made_after: BootId,
    /// When its caller's timeout ends.
    pub deadline: Time,
}

/// The type, the robot, and the boot and number of the command.
type CallPlace = (TypeId, NodeId, BootId, u64);

#[derive(Default)]
pub struct Callers {
    calls: BTreeMap<CallPlace, Call>,
    /// Until when the callers of earlier boots are expected back. It counts from this boot's first commit.
    back_by: Option<Time>,
}

struct Call {
    waits: u32,
    made_after: BootId,
    deadline: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum CallerState {
    /// With the robot's boot, if the command is of an earlier boot of this node.
    Waiting(Option<BootId>),
    Expected,
    Gone,
}

/// The next commands that callers wait for.
pub struct AwaitedCommands {
    pub numbers: RangeInclusive<u64>,
    pub made_after: Option<BootId>,
}

impl Callers {
    pub fn note_commit(&mut self, now: Time) {
        self.back_by.get_or_insert(now + TIME_TO_COME);
    }

    pub fn sweep(&mut self, now: Time) {
        self.calls.retain(|_, call| now < call.deadline || call.waits > 0);
    }

    /// Those of a question's range from `first` on, as far as no other lies between. `None` while the next caller is expected.
    pub fn awaited(
        &self,
        now: Time,
        question: &Handshake,
        mut first: u64,
        is_own_boot: bool,
    ) -> Option<AwaitedCommands> {
        let (&Handshake { kind, robot, range, .. }, end) = (question, question.range.last.saturating_add(1));
        let place = |seq| (kind, robot, range.boot, seq);
        let others = match is_own_boot {
            true => CallerState::Waiting(None),
            false if self.back_by.is_none_or(|at| now < at) => CallerState::Expected,
            false => CallerState::Gone,
        };
        // Also gives the first number that may differ.
        let presence = |seq| match self.calls.range(place(seq)..=place(u64::MAX)).next() {
            Some((&(.., next), _)) if next > seq => (others, next),
            Some((_, call)) if call.waits > 0 => {
                (CallerState::Waiting((!is_own_boot).then_some(call.made_after)), seq + 1)
            }
            Some(_) => (CallerState::Gone, seq + 1),
            None => (others, end),
        };
        while let (CallerState::Gone, next) = presence(first)
            && next > first
        {
            first = next;
        }
        let made_after = match presence(first).0 {
            _ if first >= end => None,
            CallerState::Waiting(made_after) => made_after,
            CallerState::Expected | CallerState::Gone => return None,
        };
        let mut last = first;
        while last < end && presence(last).0 == CallerState::Waiting(made_after) {
            last = presence(last).1;
        }
        Some(AwaitedCommands { numbers: first..=last.min(end) - 1, made_after })
    }

    fn call(&mut self, SentCommand { id, robot, made_after, deadline }: SentCommand) -> &mut Call {
        let call = Call { waits: 0, made_after, deadline };
        self.calls.entry((id.kind, robot, id.boot, id.seq)).or_insert(call)
    }
}

/// Narrows an answer that would release a command. That is safe even if the robot has heard it, since the disk has the wider one.
fn leave_out(answer: &mut Handshake, SentCommand { id, robot, .. }: SentCommand) {
    let (subject, range) = ((answer.kind, answer.caller, answer.robot), &mut answer.range);
    if answer.past.is_some() || (subject, range.boot) != ((id.kind, id.origin, robot), id.boot) {
        return;
    }
    match id.seq {
        seq if !(range.first..=range.last).contains(&seq) => {}
        seq if seq == range.first => range.first += 1,
        // The robot asks again for the later ones.
        seq => range.last = seq - 1,
    }
}

impl Node {
    /// Lets a command be released, until [`end_command_wait`](Self::end_command_wait). One of an earlier boot needs that.
    pub fn begin_command_wait(&mut self, now: Time, command: SentCommand) {
        self.commands.waiting.call(command).waits += 1;
        self.answer_deferred_questions(now);
    }

    /// Withdraws a command, unless its release has left this node or another wait for it is open.
    pub fn end_command_wait(&mut self, now: Time, command: SentCommand) {
        let call = self.commands.waiting.call(command);
        call.waits = call.waits.saturating_sub(1);
        if call.waits == 0 {
            let CommandState { staged, committing, courier, .. } = &mut self.commands;
            let unsaved = staged.iter_mut().chain(committing).map(|(handshake, _)| handshake);
            unsaved.chain(courier.handshakes_mut()).for_each(|handshake| leave_out(handshake, command));
        }
        self.answer_deferred_questions(now);
    }

    /// The latest boot of a node that this one has heard of, or zero.
    pub fn last_boot_of(&self, node: NodeId) -> BootId {
        self.claims.machine.last_boot_of(node).unwrap_or(BootId::from_u64(0))
    }
}
