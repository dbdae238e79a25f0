//! Finds out whether any teammate can fill a hole.
//!
//! An inquiry names a hole, and gathers the signature of each node that cannot fill it. Only the origin starts one.
//! Otherwise a node could sign, then get the bytes from the origin, and so hold the only copy of a replicated record
//! when the origin loses its disk and signs too.
//!
//! Its teammates sign twice, the second time after all have signed once. Otherwise a holder could hand the bytes to a node
//! that has signed, lose its own disk, and sign too.
//!
//! The origin also signs last, because only it can tell that no backup of its disk has handed the bytes out meanwhile.
//! Signatures add up only under the same [`Terms`]. Those name the boot in which its disk began to inquire, until that
//! disk turns out to be an old one. They also name the retired nodes, which do not sign: with each signature goes a
//! pledge not to take the bytes from them.
//!
//! Relays and observers sign like the others, but a node that is sure of their roles goes on without those that are out of reach.
//! One that is known to have the bytes is waited for, as long as that holds up neither the origin's further records nor anybody's
//! pruning. A relay that may carry a file is waited for even so. About a retired origin they sign only once: by the second round keepers have pledged
//! to refuse them, so one that turned up with the bytes could neither fill the hole nor let it go.
//!
//! Newcomers sign before those who were there first, so that a node which does not know of them gives nothing up.
//!
//! A complete inquiry is kept on disk and told on until everybody is past the hole, even by a restored backup that has
//! the bytes. A node that has not heard by the time that it meets the backup would take records that are a gap to the rest.

use std::ops::Range;

use rille_log::RunNo;
use rille_store::Store;
use rille_types::{NodeSet, Time};
use rille_wire::{Draft, Item, Terms};

use super::gossip::{Gossip, Merge, Rumour};
use super::holes::PATIENCE;
use crate::{Bulk, Context};

/// A run, the start of a hole in it, and the terms of an inquiry.
type InquiryKey = (RunNo, u64, Terms);

pub struct Inquiries(Gossip<InquiryKey, Inquiry>);

struct Inquiry {
    end: u64,
    signed: NodeSet,
    is_complete: bool,
    /// When the last new signature came.
    grown: Time,
}

impl Merge for Inquiry {
    const REPEATS: u8 = 1;

    /// Signatures hold for the bytes that all signers lack, so the hole only shrinks.
    fn merge(&mut self, heard: Self) -> bool {
        let is_news = self.signed != heard.signed || heard.end < self.end;
        self.end = self.end.min(heard.end);
        if !self.signed.covers(heard.signed) {
            (self.signed, self.grown) = (self.signed | heard.signed, heard.grown);
        }
        is_news
    }
}

impl Inquiries {
    pub fn load(store: &Store) -> Self {
        let complete = |(no, lost, excused): (RunNo, Range<u64>, NodeSet)| {
            let signed = store.schema.team.everyone();
            (
                (no, lost.start, Terms { boot: None, excused, is_second: true }),
                Inquiry { end: lost.end, signed, is_complete: true, grown: Time::ZERO },
            )
        };
        Self(store.outcomes().map(complete).collect())
    }

    pub fn arrived(&mut self, now: Time) {
        self.0.retain(|_, inquiry| inquiry.fact.is_complete || !inquiry.is_old(now));
        self.0.range(..).for_each(|(_, inquiry)| inquiry.retell());
    }
}

/// Whether an inquiry should go on: nobody has been retired since it began, and this node, if it is the origin, still
/// has the disk that began it.
fn is_valid(cx: &Context, no: RunNo, terms: Terms) -> bool {
    let is_disowned =
        |boot| cx.store[no].name.origin == cx.store.me && Some(boot) != cx.store.inquiring_since();
    terms.excused.covers(cx.store.retired) && !terms.boot.is_some_and(is_disowned)
}

fn is_complete(cx: &Context, no: RunNo, terms: Terms, signed: NodeSet) -> bool {
    terms.is_second && have_all_signed(cx, no, terms, signed)
}

/// Whether it is too late for guests to fill the hole.
fn bars_guests(cx: &Context, no: RunNo, terms: Terms) -> bool {
    terms.is_second && terms.boot.is_none() && cx.store.is_ordered(no)
}

/// The guests whose signatures are not needed.
fn unasked(cx: &Context, no: RunNo, terms: Terms) -> NodeSet {
    if bars_guests(cx, no, terms) { cx.store.sure_guests() } else { cx.store.excusable() }
}

fn have_all_signed(cx: &Context, no: RunNo, terms: Terms, signed: NodeSet) -> bool {
    // Only the origin can tell that no backup of its disk has the bytes, whatever its role.
    let absent = unasked(cx, no, terms) - NodeSet::of(cx.store[no].name.origin);
    (signed | terms.excused | absent).covers(cx.store.schema.team.everyone())
}

/// The first byte of a hole that this node does not lack.
fn first_filled(store: &Store, no: RunNo, hole: Range<u64>) -> Option<u64> {
    let pruned = (hole.start < store[no].pruned).then_some(0);
    pruned.or_else(|| store[no].done.overlapping(hole).next().map(|bytes| bytes.start))
}

impl Bulk {
    /// Starts an inquiry into a run of this node or of a retired one, or tells of it again.
    pub(super) fn inquire(&mut self, cx: &mut Context, no: RunNo, hole: Range<u64>) {
        let excused = cx.store.retired;
        let boot = (!excused.contains(cx.store[no].name.origin)).then(|| cx.store.begin_inquiring());
        let is_second = boot.is_none() && cx.store.refuses_guests(no, hole.end - 1);
        let (start, terms) = (hole.start, Terms { boot, excused, is_second });
        self.take_lack(cx, no, hole, terms, NodeSet::EMPTY);
        self.inquiries.0.get_mut(&(no, start, terms)).into_iter().for_each(Rumour::retell);
    }

    /// Drops the inquiries that have had their day, repeats those that stand still, and signs those that had to wait.
    pub(super) fn tend_inquiries(&mut self, cx: &mut Context) {
        self.inquiries.0.retain(|&(no, start, terms), inquiry| match inquiry.fact.is_complete {
            true if cx.store.acked_by_all(no) < inquiry.fact.end || inquiry.is_news(cx.links.neighbours) => {
                true
            }
            true => {
                cx.store.forget_outcome(no, start);
                false
            }
            false => is_valid(cx, no, terms) && first_filled(cx.store, no, start..start + 1).is_none(),
        });
        // The origin's reminders end at its neighbours, to which they are no news. The pauses double, since a signer may be away for hours.
        for (_, Rumour { fact, untold, told_at, .. }) in self.inquiries.0.range(..) {
            if !fact.is_complete && *told_at + PATIENCE.max(*told_at - fact.grown) <= cx.now {
                untold.add(cx.links.neighbours);
            }
        }
        let is_unsigned = |inquiry: &Inquiry| !inquiry.is_complete && !inquiry.signed.contains(cx.store.me);
        let unsigned = self.inquiries.0.range(..).filter(|(_, inquiry)| is_unsigned(&inquiry.fact));
        for key in unsigned.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.sign(cx, key);
        }
    }

    pub(crate) fn take_lack(
        &mut self,
        cx: &mut Context,
        no: RunNo,
        range: Range<u64>,
        terms: Terms,
        signed: NodeSet,
    ) {
        let (key, is_final) = ((no, range.start, terms), is_complete(cx, no, terms, signed));
        let of_hole = (no, range.start, Terms::default())..(no, range.start + 1, Terms::default());
        let is_next_round = |other: Terms| !terms.is_second && other == Terms { is_second: true, ..terms };
        if let Some((_, further)) = self
            .inquiries
            .0
            .range(of_hole)
            .find(|(other, inquiry)| inquiry.fact.is_complete || is_next_round(other.2))
        {
            if !is_final {
                further.retell();
            }
            return;
        }
        let is_unwritten = cx.store.is_current(no) && range.end > cx.store.known_end(no);
        if is_unwritten || !is_final && !is_valid(cx, no, terms) {
            return;
        }
        if terms.is_second {
            self.inquiries.0.remove(&(no, range.start, Terms { is_second: false, ..terms }));
        }
        let heard = Inquiry { end: range.end, signed, is_complete: false, grown: cx.now };
        let inquiry = self.inquiries.0.hear(cx.now, key, heard);
        if is_final {
            inquiry.fact.end = range.end;
        }
        let is_needed =
            cx.store[no].done.gaps(&range).next().is_some() || cx.store.acked_by_all(no) < range.end;
        match is_final && is_needed {
            true => self.conclude(cx, key),
            false => self.sign(cx, key),
        }
    }

    /// Signs an inquiry if it is this node's turn, and gives up the hole once everybody has.
    fn sign(&mut self, cx: &mut Context, key @ (no, start, terms): InquiryKey) {
        let (origin, me) = (cx.store[no].name.origin, cx.store.me);
        let Some(rumour) = self.inquiries.0.get_mut(&key) else { return };
        if cx.store.is_guest()
            && bars_guests(cx, no, terms)
            && first_filled(cx.store, no, start..rumour.fact.end).is_some()
        {
            return;
        }
        let inquiry = &mut rumour.fact;
        let before = (inquiry.end, inquiry.signed);
        inquiry.end = first_filled(cx.store, no, start..inquiry.end).unwrap_or(inquiry.end);
        if inquiry.end <= start {
            self.inquiries.0.remove(&key);
            return;
        }
        inquiry.signed |= cx.store.unawaitable(no, start) - NodeSet::of(origin);
        let has_waited = |since: Time| since + PATIENCE <= cx.now;
        let is_turn = match terms.boot.filter(|_| origin == me) {
            // If this disk is a restored one, those who bring the signatures must have time to show that.
            Some(boot) => {
                is_complete(cx, no, terms, inquiry.signed | NodeSet::of(me))
                    && (boot == cx.store.boot || has_waited(inquiry.grown))
            }
            None => cx.store.may_sign_after(inquiry.signed | terms.excused | NodeSet::of(origin)),
        };
        let is_held =
            !bars_guests(cx, no, terms) && !inquiry.signed.covers(cx.store.guests_holding(no, start));
        if is_turn && !is_held && cx.store.pledge(no, start..inquiry.end, terms) {
            inquiry.signed.insert(me);
        }
        let (end, signed) = (inquiry.end, inquiry.signed);
        if (end, signed) != before {
            rumour.retell();
        }
        if is_complete(cx, no, terms, signed) {
            self.conclude(cx, key);
        } else if !terms.is_second && have_all_signed(cx, no, terms, signed | NodeSet::of(origin)) {
            self.take_lack(cx, no, start..end, Terms { is_second: true, ..terms }, NodeSet::EMPTY);
        }
    }

    fn conclude(&mut self, cx: &mut Context, key @ (no, start, terms): InquiryKey) {
        let inquiry = self.inquiries.0.get_mut(&key).expect("an open inquiry");
        inquiry.fact.is_complete = true;
        // It is then complete also for a node that would have waited for an absent guest.
        inquiry.fact.signed |= unasked(cx, no, terms);
        inquiry.retell();
        let lost = start..inquiry.fact.end;
        self.inquiries.0.retain(|other, _| (other.0, other.1) != (no, start) || *other == key);
        // Whoever knew what precedes the run would have said so by now.
        cx.store.lose_link(no);
        cx.store.save_outcome(no, &lost, terms.excused);
        cx.store.note_lost(no, lost.clone(), terms.excused.contains(cx.store[no].name.origin));
        self.give_up(cx, no, lost, "no teammate has these bytes");
    }

    /// The teammates out of range that inquiries have long been waiting for.
    pub fn awaited_by_inquiries(&self, store: &Store, now: Time, neighbours: NodeSet) -> NodeSet {
        let open = self
            .inquiries
            .0
            .iter()
            .filter(|(_, it)| !it.fact.is_complete && it.fact.grown + PATIENCE * 2 < now);
        let awaited = open.fold(NodeSet::EMPTY, |nodes, (&(no, start, _), it)| {
            nodes
                | (((store.teammates() - store.excusable()) | store.guests_holding(no, start))
                    - it.fact.signed)
        });
        awaited - neighbours
    }

    pub(crate) fn fill_inquiries(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        self.inquiries.0.tell(cx.now, listeners, cx.links.neighbours, |&(no, start, terms), inquiry| {
            let lack = |run| Item::Lack { run, range: start..inquiry.end, terms, signed: inquiry.signed };
            self.names.push(cx.store, no, listeners, draft, lack)
        });
    }
}
