//! Divides the offers between broadcasts and the pipes that carry bulk to single neighbours.

use rille_link::scheduler::Lacked;
use rille_store::Store;
use rille_types::NodeSet;
use rille_wire::intervals::Class;

use super::offer::{Offer, Offers, VOID_BYTES};
use crate::{Bulk, Context};

/// A run that has no more left to send is no backlog.
const FEW_FRAMES: u64 = 6;

impl Offers {
    /// Whether a mission-critical one is worth air of its own.
    pub fn has_critical(&self) -> bool {
        self.bytes.iter().any(|offer| offer.leads && offer.class == Class::MissionCritical)
    }

    /// Drops those of other origins.
    pub fn keep(&mut self, store: &Store, origins: NodeSet) {
        self.bytes.retain(|offer| origins.contains(store[offer.run].name.origin));
        self.voids.retain(|(run, _)| origins.contains(store[*run].name.origin));
    }

    /// Drops the offers for a broadcast that pipes will bring to all who need them.
    pub(super) fn leave_to_pipes(&mut self, cx: &Context) {
        let piping = cx.radio.piping;
        if cx.is_direct || piping.fed[0].is_empty() {
            return;
        }
        let fed_with = |offer: &Offer| piping.fed[usize::from(offer.class != Class::Key)];
        let least_weight = self.bytes.iter().map(|offer| offer.weight).fold(f32::MAX, f32::min);
        // Claims, and a few frames of a type that goes first, reach everybody sooner at once than down a tree.
        let is_for_all = |offer: &Offer| {
            let rest = cx.store[offer.run].top().saturating_sub(offer.range.start);
            let frames = if cx.radio.intervals.mesh.is_some() { 1 } else { FEW_FRAMES };
            let is_short = rest < frames * cx.radio.intervals.frame_bytes as u64;
            offer.class == Class::Claims || offer.weight > least_weight && is_short
        };
        let is_piped = |offer: &Offer| {
            // Carriers count only where they are the way.
            let owed = cx.store.owed_to(offer.run) & cx.radio.neighbours;
            let needing = if (owed & piping.fed[0]).is_empty() { offer.want } else { offer.want & owed };
            let has_pipes = !piping.piped.is_empty() && piping.piped.covers(needing);
            has_pipes && offer.class != Class::Claims || !is_for_all(offer) && fed_with(offer).covers(needing)
        };
        let is_left = |offer: &Offer| offer.leads && offer.class == Class::Key && !is_piped(offer);
        if !self.bytes.iter().any(is_left) {
            self.unsurveyed = 0;
        }
        let mut trickle = if piping.may_trickle { cx.radio.intervals.frame_bytes as u64 } else { 0 };
        self.bytes.retain_mut(|offer| {
            if !is_piped(offer) {
                // Or it would be chosen for their sake, far ahead of what the others can use.
                offer.want -= if is_for_all(offer) { NodeSet::EMPTY } else { fed_with(offer) };
                offer.first_for &= offer.want;
                return true;
            }
            let kept = if offer.leads { trickle.min(offer.len() as u64) } else { 0 };
            (offer.range.end, trickle) = (offer.range.start + kept, trickle - kept);
            kept > 0
        });
    }
}

impl Bulk {
    /// What the `offers` for one listener have of these origins.
    pub fn waiting(&self, cx: &Context, offers: &Offers, origins: NodeSet) -> Lacked {
        let mut waiting = Lacked { origins: NodeSet::EMPTY, bytes: 0, critical_bytes: 0, audience: 0 };
        let leaders = offers.bytes.iter().filter(|offer| offer.leads);
        let sizes = leaders.map(|offer| (offer.run, offer.len() as u64));
        let mut last = None;
        for (no, mut bytes) in sizes.chain(offers.voids.iter().map(|(no, _)| (*no, VOID_BYTES))) {
            let origin = cx.store[no].name.origin;
            if !origins.contains(origin) {
                continue;
            }
            if last.replace(no) != Some(no) {
                bytes += self.views[no as usize].survey.offers.unsurveyed;
                let audience = self.lacking(cx, no) & cx.store.owed_to(no) & cx.radio.neighbours;
                // A broadcast would leave out those whom pipes feed.
                waiting.audience = waiting.audience.max((audience - cx.radio.piping.fed[0]).len());
            }
            waiting.origins.insert(origin);
            waiting.bytes += bytes;
            waiting.critical_bytes += if cx.class(no) == Class::Key { 0 } else { bytes };
        }
        waiting
    }
}
