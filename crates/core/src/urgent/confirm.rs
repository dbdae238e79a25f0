//! Replication of time-sensitive records (P2).
//!
//! Listeners do not normally write these records to disk: that would cost a commit for each pose. An origin whose
//! application waits for replication asks them to.

use std::time::Duration;

use rille_types::{BootId, NodeId, Policy, Time};

use super::Urgent;
use crate::store::Store;
use crate::store::payload::Payload;
use crate::store::record::Content;
use crate::tempo::ms;
use crate::wire::{Ancestry, Draft, Envelope, Item, RunName};
use crate::{CallId, Notice, Receipt};

/// How long an answer may take before the question is put again.
const ASK_GAP: Duration = ms(100);

#[derive(Default)]
pub struct Confirmations {
    waits: Vec<Wait>,
    asked_at: Time,
    pub(super) staged: Vec<Save>,
    /// Durable, and not yet reported.
    pub(super) saved: Vec<Save>,
    /// When the first of those became durable.
    pub(super) saved_at: Time,
}

pub struct Save {
    origin: NodeId,
    boot: BootId,
    seq: u64,
}

struct Wait {
    call: CallId,
    receipt: Receipt,
    /// No later than one lifetime from the call, or a wait on a key that keeps being rewritten would never end.
    ends: Time,
    /// The first parts of the records asked about: this one, or newer versions of it.
    asked: Vec<u64>,
}

impl Urgent {
    pub fn wait(&mut self, now: Time, call: CallId, receipt: Receipt) {
        let ends = self.expires(receipt.id.kind, now.0 as i64);
        self.confirmations.waits.push(Wait { call, receipt, ends, asked: Vec::new() });
    }

    pub fn cancel_wait(&mut self, call: CallId) {
        self.confirmations.waits.retain(|wait| wait.call != call);
    }

    /// The first part of the living own record that would answer a wait for `receipt`.
    fn stand_in(&self, now: Time, receipt: &Receipt) -> Option<u64> {
        let (own, id) = (&self.feeds[0], receipt.id);
        let firsts = own.parts.iter().rev().filter(|part| part.index == 0 && part.kind == Some(id.kind));
        firsts.filter(|part| part.is_live(now) && id.boot == own.boot).map(|part| part.seq).find(|&first| {
            self.assemble(0, first).is_some_and(|record| match self.schema[id.kind].policy {
                Policy::Latest => record.key == receipt.key,
                _ => record.id.seq == id.seq,
            })
        })
    }

    /// Ends the waits whose records have expired.
    pub fn expire_waits(&mut self, now: Time, mut notify: impl FnMut(Notice)) {
        for wait in std::mem::take(&mut self.confirmations.waits) {
            match wait.ends > now && self.stand_in(now, &wait.receipt).is_some() {
                true => self.confirmations.waits.push(wait),
                false => notify(Notice::Expired(wait.call)),
            }
        }
    }

    /// When a question or an answer is worth a frame.
    pub(super) fn confirmations_due(&self, has_neighbours: bool) -> Time {
        match &self.confirmations {
            _ if !has_neighbours => Time::NEVER,
            Confirmations { saved, .. } if !saved.is_empty() => self.confirmations.saved_at,
            Confirmations { waits, asked_at, .. } if !waits.is_empty() => *asked_at + ASK_GAP,
            _ => Time::NEVER,
        }
    }

    pub(super) fn fill_confirmations(&mut self, now: Time, reach: rille_types::NodeSet, draft: &mut Draft) {
        self.confirmations.saved.retain(|&Save { origin, boot, seq }| {
            reach.contains(origin) && !draft.push(&Item::Saved { origin, boot, seq })
        });
        if self.confirmations.waits.is_empty() || now < self.confirmations.asked_at + ASK_GAP {
            return;
        }
        self.confirmations.asked_at = now;
        let mut asked = Vec::new();
        for index in 0..self.confirmations.waits.len() {
            let Some(seq) = self.stand_in(now, &self.confirmations.waits[index].receipt) else { continue };
            if !asked.contains(&seq) && !draft.push(&Item::Save { seq }) {
                break;
            }
            asked.push(seq);
            let wait = &mut self.confirmations.waits[index];
            if wait.asked.last() != Some(&seq) {
                wait.asked.push(seq);
            }
        }
    }

    /// Logs the sender's record that starts with part `seq`, and for `all` the living records before it.
    pub fn save(&mut self, store: &mut Store, envelope: Envelope, seq: u64) {
        let (origin, boot) = (envelope.sender, envelope.boot);
        let Some(index) = self.feeds.iter().position(|feed| (feed.origin, feed.boot) == (origin, boot))
        else {
            return;
        };
        let Some(kind) = self.assemble(index, seq).map(|record| record.id.kind) else { return };
        let is_all = self.schema[kind].policy == Policy::All;
        if is_all && self.feeds[index].frontier() <= seq {
            return;
        }
        let run = store.meet(RunName { kind, origin, boot }, Ancestry::First);
        for position in 0..self.feeds[index].position(seq + 1) {
            let part = &self.feeds[index].parts[position];
            if part.kind == Some(kind)
                && !part.saved
                && (is_all || part.seq == seq)
                && let Some(record) = self.assemble(index, part.seq)
            {
                let payload = Payload::plain(record.payload);
                store.append(run, &Content { key: record.key, version: record.version, payload });
                self.feeds[index].parts[position].saved = true;
            }
        }
        self.confirmations.staged.push(Save { origin, boot, seq });
    }

    /// Takes a listener's word that it has fsynced the own record that starts with part `seq`.
    pub fn saved(&mut self, seq: u64, mut notify: impl FnMut(Notice)) {
        self.confirmations.waits.retain(|wait| {
            let answered = wait.asked.contains(&seq);
            if answered {
                notify(Notice::Replicated(wait.call));
            }
            !answered
        });
    }
}
