//! One caller's commands at their addressee, and the question that is out for them.

use std::collections::VecDeque;
use std::time::Duration;

use rille_core::{CommandRange, Event, Node, Question, Release, SubscriptionId, Token};
use rille_types::{BootId, Time};

use crate::Command;
use crate::window::{Appetite, CommandWindow};

/// A question is repeated in case its way has broken, or a node that held it has restarted. The pause doubles from the first to the second.
const SHORTEST_PAUSE: Duration = Duration::from_millis(400);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// After a repeat, questions go by every way for as long as the known one may be out of date.
const FLOOD_TIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct CallerQueue {
    /// The caller's events from the next command on.
    events: VecDeque<(Event, Option<QueuedCommand>)>,
    asked: Option<Asked>,
    /// Answers to earlier questions than this are void, as it has given commands back.
    least_serial: u64,
    /// A question whose answer will show the round trip, and when it was asked.
    timed: Option<(u64, Time)>,
    /// While an answer is due: since when the caller has been silent or was last asked again, and how often that has been.
    silence: Option<(Time, u32)>,
    flood_until: Time,
    /// The boot of the last command that was taken, when that was read, and its age then.
    last_taken: Option<(BootId, Time, Duration)>,
    window: CommandWindow,
}

pub struct QueuedCommand {
    pub command: Command,
    /// When it was read, and the most that its age can have been then.
    pub age: (Time, Duration),
    pub is_released: bool,
}

impl QueuedCommand {
    fn age_at(&self, now: Time) -> Duration {
        self.age.1 + (now - self.age.0)
    }
}

/// The last question.
struct Asked {
    /// The last command that it is for.
    boot: BootId,
    last: u64,
    /// The last that its answer has covered, if that has stopped short.
    covered: u64,
    /// Its number when it was first asked.
    serial: u64,
    /// When it is cut down to the window. [`Time::NEVER`] while it fits.
    shrink_at: Time,
}

impl CallerQueue {
    pub fn push(&mut self, event: Event, command: Option<QueuedCommand>) {
        self.events.push_back((event, command));
    }

    /// Takes an answer, and drops the commands that it rules out.
    pub fn hear(
        &mut self,
        node: &mut Node,
        now: Time,
        Release { serial, range: released, made_after }: Release,
    ) {
        if serial < self.least_serial {
            return;
        }
        if let Some((_, since)) = self.timed.take_if(|(timed, _)| *timed <= serial) {
            self.window.note_answer(now - since);
        }
        self.silence = self.asked.as_ref().filter(|it| serial < it.serial).map(|_| (now, 0));
        if let Some(asked) = self.asked.as_mut().filter(|it| it.serial <= serial && it.boot == released.boot)
        {
            asked.covered = released.last.max(released.first.saturating_sub(1));
        }
        for (_, slot) in &mut self.events {
            let Some(queued) = slot.as_mut().filter(|it| it.command.id.boot == released.boot) else {
                continue;
            };
            let age = queued.age_at(now);
            match queued.command.id.seq {
                _ if queued.is_released => {}
                seq if seq < released.first => *slot = None,
                seq if seq > released.last => break,
                _ if made_after.is_some_and(|boot| node.may_have_forgotten(now, age, boot)) => *slot = None,
                _ => {
                    queued.is_released = true;
                    queued.command.may_have_run =
                        made_after.is_some_and(|boot| node.may_precede_boot(now, age, boot));
                }
            }
        }
    }

    /// Passes all that comes before the first command that may still be handed over.
    pub fn skip_to_command(&mut self, node: &Node, now: Time, token: &mut Token) {
        let is_open = |Command { id, deadline, .. }: &Command| {
            now < *deadline && node.last_hand_over(id.kind, id.origin, id.boot) < id.seq
        };
        let first = self.events.iter().position(|(_, it)| it.as_ref().is_some_and(|it| is_open(&it.command)));
        self.events.drain(..first.unwrap_or(self.events.len())).for_each(|(event, _)| token.advance(&event));
    }

    /// When the next command was read, if a program can take it. This and the calls below follow [`skip_to_command`](Self::skip_to_command).
    pub fn ready_since(&self) -> Option<Time> {
        self.commands().next().filter(|it| it.is_released).map(|it| it.age.0)
    }

    /// The most that the next command's age can be.
    pub fn age(&self, now: Time) -> Option<Duration> {
        self.commands().next().map(|it| it.age_at(now))
    }

    /// How long a release takes, if a command waits.
    pub fn round_trip(&self) -> Option<Duration> {
        self.events.front().map(|_| self.window.round_trip)
    }

    pub fn take(&mut self, node: &mut Node, now: Time, token: &mut Token) -> Command {
        let next = self.commands().next().filter(|it| it.is_released).expect("a command is ready");
        let command = next.command.clone();
        self.last_taken = Some((command.id.boot, next.age.0, next.age.1));
        node.note_hand_over(command.id);
        self.window.note_take(now);
        self.skip_to_command(node, now, token);
        command
    }

    /// Asks for the commands in the window, again if need be, and gives back the others. Returns when to call this again.
    pub fn ask(&mut self, node: &mut Node, now: Time, appetite: Appetite, reader: SubscriptionId) -> Time {
        self.follow_window(node, now, appetite, reader);
        let (Some(asked), Some(next)) = (&self.asked, self.commands().next()) else {
            (self.timed, self.silence) = (None, None);
            return Time::NEVER;
        };
        let due = next.command.deadline.min(asked.shrink_at);
        if self.repeat_at() <= now {
            self.flood_until = now + FLOOD_TIME;
            self.send(node, now, asked.last, reader);
            self.silence = self.silence.map(|(_, repeats)| (now, repeats + 1));
        }
        // A busy program's window shrinks with time alone.
        let review_at = if appetite == Appetite::Busy { now + self.window.round_trip } else { Time::NEVER };
        due.min(self.repeat_at()).min(review_at)
    }

    fn follow_window(&mut self, node: &mut Node, now: Time, appetite: Appetite, reader: SubscriptionId) {
        let standing = self.asked.take();
        let Some(next) = self.commands().next().map(|it| it.command.id) else { return };
        let standing = standing.filter(|it| it.boot == next.boot && next.seq <= it.last.min(it.covered));
        let last = self.last_wanted(now, appetite).unwrap_or(next.seq - 1);
        self.asked = match standing {
            None if last < next.seq => None,
            Some(asked) if last == asked.last => Some(Asked { shrink_at: Time::NEVER, ..asked }),
            Some(asked) if last < asked.last && now < asked.shrink_at => {
                Some(Asked { shrink_at: asked.shrink_at.min(now + self.window.long_work()), ..asked })
            }
            _ => {
                let serial = self.send(node, now, last, reader);
                if standing.is_some_and(|asked| last < asked.last) {
                    self.give_back_after(last, serial);
                }
                self.timed.get_or_insert((serial, now));
                self.silence.get_or_insert((now, 0));
                (next.seq <= last).then_some(Asked {
                    boot: next.boot,
                    last,
                    covered: last,
                    serial,
                    shrink_at: Time::NEVER,
                })
            }
        };
    }

    /// The last command in the window. Those that may expire before their answer do not count, or a full queue would never move.
    fn last_wanted(&self, now: Time, appetite: Appetite) -> Option<u64> {
        let (mut room, answered_at) = (self.window.size(now, appetite), now + self.window.round_trip * 2);
        let wanted = self.commands().take_while(|it| {
            let fits = room > 0;
            room = room.saturating_sub(usize::from(it.is_released || answered_at < it.command.deadline));
            fits
        });
        wanted.last().map(|it| it.command.id.seq)
    }

    fn repeat_at(&self) -> Time {
        let pause = |repeats| LONGEST_PAUSE.min(SHORTEST_PAUSE * 2_u32.saturating_pow(repeats));
        self.silence
            .map_or(Time::NEVER, |(since, repeats)| since + pause(repeats).max(self.window.round_trip * 2))
    }

    fn give_back_after(&mut self, last: u64, serial: u64) {
        (self.least_serial, self.timed) = (serial, None);
        let released =
            self.events.iter_mut().filter_map(|(_, it)| it.as_mut()).take_while(|it| it.is_released);
        released.for_each(|it| it.is_released = it.command.id.seq <= last);
    }

    fn send(&self, node: &mut Node, now: Time, last: u64, reader: SubscriptionId) -> u64 {
        let queued = self.commands().next().expect("a command waits");
        let next = queued.command.id;
        let range = CommandRange { boot: next.boot, first: next.seq, last };
        let seems_later =
            |&(boot, read, age): &_| boot != next.boot && age + (now - read) < queued.age_at(now);
        let served = self.last_taken.filter(seems_later).map(|(boot, ..)| boot);
        let asked = self.commands().take_while(|it| it.command.id.seq <= range.last);
        let until = asked.map(|it| it.command.deadline).fold(now, Time::max);
        node.ask_for_commands(
            now,
            next.kind,
            next.origin,
            Question { range, served, until, is_flooded: now < self.flood_until, reader },
        )
    }

    /// The next commands, as far as one boot has sent them.
    fn commands(&self) -> impl Iterator<Item = &QueuedCommand> {
        let all = || self.events.iter().filter_map(|(_, command)| command.as_ref());
        let boot = all().next().map(|it| it.command.id.boot);
        all().take_while(move |it| Some(it.command.id.boot) == boot)
    }
}
