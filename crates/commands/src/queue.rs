//! One caller's commands at their addressee, and the question that is out for them.

use std::collections::VecDeque;
use std::time::Duration;

use rille_core::{Event, Node, Question, RecordId, Token};
use rille_types::Time;

use crate::Command;
use crate::handshake::{Handshake, Step};

/// How soon a question is repeated, in case either node had no air or room for its record. Each further pause is twice as long.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// How many restarts in a row a command outlasts between the question and the hand-over.
const MOST_RETURNS: usize = 4;
/// A crash loses what has been asked for, so a question is for one command. Once questions have held a queue up for this long,
/// they are for all of it, or it would grow until every command expires.
const MOST_HELD_UP: Duration = Duration::from_millis(500);
/// A wait for an answer holds nothing up if the program then works for this many times as long.
const WORK_PER_WAIT: u32 = 20;

#[derive(Default)]
pub struct CallerQueue {
    /// The caller's events from the next command on.
    events: VecDeque<(Event, Option<Command>)>,
    asked: Option<Asked>,
    /// The last release to another boot of this node.
    elsewhere: Option<Handshake>,
    /// By how much the waits for answers have exceeded their share of the program's work, since no command was queued.
    held_up: Duration,
}

struct Asked {
    question: Handshake,
    is_released: bool,
    since: Time,
    /// When the program took the first of its commands.
    taken_at: Option<Time>,
    repeat_at: Time,
    pause: Duration,
}

impl CallerQueue {
    pub fn push(&mut self, event: Event, command: Option<Command>) {
        self.events.push_back((event, command));
    }

    /// Takes an answer, which may be to an earlier boot, and drops the commands that it rules out.
    pub fn hear(&mut self, answer: Handshake, node: &Node) {
        let mine = node.boot();
        let released = self.asked.as_ref().filter(|asked| asked.is_released).map(|it| it.question.clone());
        let is_mine = |id| released.as_ref().is_some_and(|question| question.covers(id));
        match answer.step {
            Step::Ask(_) => {}
            Step::Refuse => self.rule_out(|id| id.boot == answer.boot && !is_mine(id)),
            Step::Release { taker, first } => {
                let is_lost = taker != mine && !node.has_stopped_cleanly(taker);
                self.rule_out(|id| answer.covers(id) && (id.seq < first || is_lost) && !is_mine(id));
                if taker != mine {
                    self.elsewhere = Some(answer);
                } else if let Some(Asked { question, is_released, .. }) = &mut self.asked {
                    *is_released |= question.boot == answer.boot && question.seq <= answer.seq;
                }
            }
        }
    }

    /// Passes all that comes before the first command whose deadline lies ahead, and ends a question that is not for that.
    pub fn skip_to_command(&mut self, now: Time, token: &mut Token) {
        let lives =
            |(_, command): &(_, Option<Command>)| command.as_ref().is_some_and(|it| now < it.deadline);
        let first = self.events.iter().position(lives).unwrap_or(self.events.len());
        self.events.drain(..first).for_each(|(event, _)| token.advance(&event));
        let next = self.next().map(|command| command.id);
        if let Some(ended) = self.asked.take_if(|asked| !next.is_some_and(|id| asked.question.covers(id))) {
            let taken_at = ended.taken_at.unwrap_or(now);
            self.held_up = (self.held_up + (taken_at - ended.since))
                .saturating_sub((now - taken_at) / WORK_PER_WAIT)
                .min(MOST_HELD_UP);
        }
        if next.is_none() {
            self.held_up = Duration::ZERO;
        }
    }

    /// Whether a program could take a command. This and the calls below follow [`skip_to_command`](Self::skip_to_command).
    pub fn is_ready(&self) -> bool {
        self.asked.as_ref().is_some_and(|asked| asked.is_released)
    }

    pub fn take(&mut self, now: Time, token: &mut Token) -> Option<Command> {
        self.asked.as_mut().filter(|asked| asked.is_released)?.taken_at.get_or_insert(now);
        let (event, command) = self.events.pop_front()?;
        token.advance(&event);
        command
    }

    pub fn needs_question(&self) -> bool {
        self.asked.is_none() && !self.events.is_empty()
    }

    /// Stages the next question. Or it drops the commands that an earlier boot may have handed over, and returns false.
    pub fn begin_question(&mut self, node: &mut Node, now: Time) -> bool {
        let Some(next) = self.next().map(|command| command.id) else { return false };
        let (mut seq, mut earlier) = (next.seq, Vec::new());
        if self.held_up >= MOST_HELD_UP {
            let ids = self.events.iter().filter_map(|(_, command)| Some(command.as_ref()?.id));
            seq = ids.take_while(|id| id.boot == next.boot).fold(seq, |seq, id| seq.max(id.seq));
        }
        let covers_next = |last: &Question| last.command.0 == next.boot && next.seq <= last.command.1;
        let last = node.last_question(next.kind, next.origin).filter(covers_next);
        let top = last.as_ref().map_or(seq, |last| seq.max(last.command.1));
        match last {
            None => {}
            Some(last) if last.asker == node.boot() => earlier = last.earlier,
            Some(last) if node.has_stopped_cleanly(last.asker) => {
                earlier.extend([last.asker].into_iter().chain(last.earlier).take(MOST_RETURNS))
            }
            Some(last) => {
                self.rule_out(|id| id.boot == next.boot && id.seq <= last.command.1);
                return false;
            }
        }
        let question = Handshake { step: Step::Ask(earlier.clone()), boot: next.boot, seq };
        // The caller may have forgotten that with its disk.
        let is_lost = |answer: &mut Handshake| {
            answer.covers(next)
                && matches!(answer.step, Step::Release { taker, .. } if !node.has_stopped_cleanly(taker))
        };
        if let Some(answer) = self.elsewhere.take_if(is_lost) {
            self.rule_out(|id| answer.covers(id));
            return false;
        }
        let noted = Question { command: (next.boot, top), asker: node.boot(), earlier };
        node.set_last_question(next.kind, next.origin, &noted);
        let (since, repeat_at, pause) = (now, now, FIRST_PAUSE);
        self.asked = Some(Asked { question, is_released: false, since, taken_at: None, repeat_at, pause });
        true
    }

    /// The question, if it is to be sent now.
    pub fn due_question(&mut self, now: Time) -> Option<Handshake> {
        let asked = self.asked.as_mut().filter(|asked| asked.repeat_at <= now)?;
        (asked.repeat_at, asked.pause) = (now + asked.pause, asked.pause * 2);
        Some(asked.question.clone())
    }

    /// When that is due again, or the next command expires.
    pub fn next_time(&self) -> Time {
        self.asked
            .as_ref()
            .zip(self.next())
            .map_or(Time::NEVER, |(asked, next)| asked.repeat_at.min(next.deadline))
    }

    fn next(&self) -> Option<&Command> {
        self.events.front()?.1.as_ref()
    }

    fn rule_out(&mut self, is_out: impl Fn(RecordId) -> bool) {
        self.events.iter_mut().for_each(|(_, command)| drop(command.take_if(|it| is_out(it.id))));
    }
}
