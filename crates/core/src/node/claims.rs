//! Hosts the claims state machine (P7). Its messages are the records of a hidden `all` type, so they are saved,
//! relayed and carried like any others.

use std::time::Duration;

use rille_claims::{Claims, Config, Output, Request, TaskView};
use rille_log::RunNo;
use rille_types::Time;

use super::Node;
use super::pieces::{self, Mail, Pieces};
use super::write::check_name;
use crate::store::{Section, Store};
use crate::subscription::{RunCursor, cursors};
use crate::{CallId, Giants, Notice, Refusal, Token};

pub struct ClaimsHost {
    pub machine: Claims,
    inbox: RunCursor,
    pieces: Pieces,
    /// How far the machine has read. It is saved in the same commit as the machine's state.
    token: Token,
}

impl ClaimsHost {
    pub fn new(store: &mut Store, now: Time) -> Self {
        let team = &store.schema.team;
        let config = Config {
            me: store.me,
            boot: store.boot,
            team_size: team.nodes.len(),
            disk_faults: team.disk_faults,
        };
        if store.opened_damaged() {
            // Some of the state may be missing, though the cursor has passed the messages that made it.
            let keys: Vec<_> = store.section(Section::Claims).map(|(key, _)| key.to_vec()).collect();
            keys.iter().for_each(|key| store.delete(Section::Claims, key));
            cursors::delete(store, cursors::CLAIMS);
        }
        let machine = Claims::new(config, store.section(Section::Claims), now);
        let (kind, (_, token)) = (store.schema.claims, cursors::load(store, cursors::CLAIMS));
        cursors::save(store, cursors::CLAIMS, &[kind], &token);
        Self { machine, inbox: RunCursor::new(store, vec![kind], &token), pieces: Pieces::default(), token }
    }

    pub fn poll_at(&self) -> Time {
        self.machine.poll_at()
    }
}

impl Node {
    /// Answered by [`Notice::Claim`].
    pub fn claim(&mut self, now: Time, request: Request) -> Result<CallId, Refusal> {
        match &request {
            Request::Claim(task) | Request::Release(task) | Request::Complete(task) if task.is_empty() => {
                return Err(Refusal::Invalid("a task needs a name".into()));
            }
            Request::Claim(task) | Request::Release(task) | Request::Complete(task) => {
                check_name("a task's name", task)?
            }
            Request::Retire(node) if node.index() >= self.schema.team.nodes.len() => {
                return Err(Refusal::Invalid(format!("the team has no node number {}", node.0)));
            }
            Request::Retire(_) | Request::Mine => {}
        }
        let call = self.next_call();
        self.claims.machine.request(now, call.0, request);
        self.step_claims(now);
        Ok(call)
    }

    /// Every task that this node has heard of.
    pub fn tasks(&self) -> Vec<TaskView> {
        self.claims.machine.tasks()
    }

    /// Gives the machine the messages in `grown`, and does what it then asks.
    pub(super) fn run_claims(&mut self, now: Time, grown: &[RunNo]) {
        let ClaimsHost { machine, inbox, pieces, token } = &mut self.claims;
        let has_mail = grown.iter().filter(|no| inbox.grown(&self.store, **no)).count() > 0;
        if has_mail {
            while let Some(event) = inbox.next(&mut self.store, &mut Giants::default(), |_| true) {
                let (from, boot) = (event.place.origin, event.place.boot);
                match pieces.join(&event) {
                    // The token stays before it, so that a restart reads it again from its start.
                    Mail::Unfinished => continue,
                    _ if (from, boot) == (self.store.me, self.store.boot) => {}
                    Mail::Message(message) => machine.receive(now, from, boot, &message),
                    Mail::Missed => machine.missed(now, from),
                }
                token.advance(&event);
            }
            cursors::save(&mut self.store, cursors::CLAIMS, &[], token);
        }
        if has_mail || machine.poll_at() <= now {
            self.step_claims(now);
        }
    }

    pub(super) fn step_claims(&mut self, now: Time) {
        self.claims.machine.tick(now);
        while let Some(output) = self.claims.machine.poll() {
            match output {
                Output::Save(key, Some(value)) => self.store.save_bytes(Section::Claims, &key, &value),
                Output::Save(key, None) => self.store.delete(Section::Claims, &key),
                Output::Broadcast(message) => {
                    let no = self.store.own_run(self.schema.claims);
                    pieces::cut(message.into()).for_each(|piece| self.store.append(no, &piece));
                    self.commits.within(now, Duration::ZERO);
                }
                Output::Answer(call, outcome) => {
                    self.commits.tell_after(now, Notice::Claim(CallId(call), outcome))
                }
                Output::Changed(task) => self.commits.tell_after(now, Notice::Task(task)),
            }
        }
        self.store.retired = self.claims.machine.retired();
    }
}
