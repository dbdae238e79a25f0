//! The marks by which a token names its types, and the [incarnation](Store::incarnation) of the disk that made it.
//!
//! A subscription's first token has a *stamp* for each type, which has the incarnation. So a
//! cursor that is moved to it knows its types, even those that have no record yet.
//!
//! A place in a `latest` stream stands for all the values before it, also those that were skipped for a successor or a
//! deletion. A disk fault can take that successor, and another node may never have had it. So such places count only
//! on their own node, in their own incarnation.
//!
//! A place in a time-sensitive stream counts on any node. It keeps the stamp of another disk, since this one may never have had
//! the records before it.

use rille_store::Store;
use rille_types::{NodeId, Policy, TypeId};

use super::links;
use super::marks::LOCAL_MARKS;
use super::meaning::{MarkMeaning, STAMP, meanings, offsets};
use crate::{Mark, RecordId, Token};

/// The node and the incarnation in which a token has read a type. Tokens of version 0.4.0 count as of this node's first.
pub fn disk_of(store: &Store, token: &Token, kind: TypeId) -> (NodeId, u64) {
    let stamp = meanings(&store.schema, token).find_map(|((of, node, _), meaning)| match meaning {
        MarkMeaning::Stamp { incarnation, .. } if of == kind => Some((node, incarnation)),
        _ => None,
    });
    stamp.unwrap_or((store.me, 0))
}

/// Whether a token has read a time-sensitive stream's type on another disk, at any time.
pub fn has_travelled(store: &Store, token: &Token, kind: TypeId) -> bool {
    let is_foreign = |((of, node, _), meaning)| {
        let is_here = |incarnation| (node, incarnation) == (store.me, store.incarnation());
        of == kind && matches!(meaning, MarkMeaning::Stamp { incarnation, .. } if !is_here(incarnation))
    };
    store.schema.is_urgent(kind)
        && !store.schema.is_urgent_latest(kind)
        && meanings(&store.schema, token).any(is_foreign)
}

/// Whether a token is known to be of this team: it names a boot that this disk knows, and had done so before it got its others.
pub fn is_vouched(store: &Store, token: &Token) -> bool {
    !meanings(&store.schema, token).any(|(_, it)| matches!(it, MarkMeaning::Stamp { is_doubtful: true, .. }))
        && token.places().any(|place| store.find(&place.into()).is_some())
}

/// The types in which a token has marks that this disk does not know.
fn unknown_kinds(store: &Store, token: &Token) -> impl Iterator<Item = TypeId> {
    let is_unknown =
        |place: &RecordId| store.schema.is_bulk(place.kind) && store.find(&(*place).into()).is_none();
    offsets(&store.schema, token).map(|(place, _)| place).filter(is_unknown).map(|place| place.kind)
}

fn set_doubt(token: &mut Token, is_doubtful: bool) {
    let stamps = token.0.iter_mut().filter(|((.., boot), _)| *boot == STAMP);
    stamps.for_each(|(_, stamp)| stamp.version = stamp.version & !1 | u64::from(is_doubtful));
}

/// Notes if a token that was not vouched for has marks which this disk does not know. It is about to get some of this team.
pub fn note_doubt(store: &Store, token: &mut Token, is_vouched: bool) {
    let is_doubtful = !is_vouched && unknown_kinds(store, token).next().is_some();
    set_doubt(token, is_doubtful);
}

/// A token that is to be merged into a cursor. Neither's known marks may vouch for the other's unknown ones.
pub fn with_doubts_of(store: &Store, token: &Token, cursor: &Token) -> Token {
    let mut stamped = token.clone();
    let unvouched = [token, cursor].into_iter().filter(|each| !is_vouched(store, each));
    if unvouched.flat_map(|each| unknown_kinds(store, each)).next().is_some() {
        // A token of version 0.4.0 has no stamps.
        for kind in token.places().map(|place| place.kind).filter(|kind| store.schema.is_bulk(*kind)) {
            let (node, seq) = disk_of(store, token, kind);
            stamped.0.entry((kind, node, STAMP)).or_insert(Mark { seq, version: 0 });
        }
        set_doubt(&mut stamped, true);
    }
    stamped
}

/// Takes out the places that do not count on this disk, and stamps the token for `kinds`.
pub fn renew(store: &Store, token: &mut Token, kinds: &[TypeId]) {
    let incarnation = store.incarnation();
    for &kind in kinds {
        pass_backup(store, token, kind);
        links::add(store, token, kind);
        // Those marks were not made in this incarnation, and must not pass for that later.
        if strange_boots(store, token, kind) > 0 {
            continue;
        }
        let stamp = Mark { seq: incarnation, version: links::of_this_boot(store, kind) };
        if has_travelled(store, token, kind) {
            // Or it would pass for one that has never left, once it is back on its first node.
            token.0.entry((kind, store.me, STAMP)).or_insert(stamp);
            continue;
        }
        let is_unsafe =
            store.schema.is_bulk_latest(kind) && disk_of(store, token, kind) != (store.me, incarnation);
        token.0.retain(|&(of, _, boot), _| of != kind || !is_unsafe && boot != STAMP);
        token.0.insert((kind, store.me, STAMP), stamp);
    }
}

/// How many boots of a `none` stream a token has marks for, if this disk knows none of them. Otherwise 0.
fn strange_boots(store: &Store, token: &Token, kind: TypeId) -> usize {
    let places = || offsets(&store.schema, token).map(|(place, _)| place);
    let own = || places().filter(|place| (place.kind, place.origin) == (kind, store.me));
    let is_strange =
        store.schema[kind].policy == Policy::None && own().all(|place| store.find(&place.into()).is_none());
    if is_strange { own().count() } else { 0 }
}

/// No teammate can tell the order of a `none` stream's boots. But a token that has dropped marks, and has only boots which
/// came after a backup, has read all that the backup holds.
fn pass_backup(store: &Store, token: &mut Token, kind: TypeId) {
    let (node, incarnation) = disk_of(store, token, kind);
    let Some((boot, seq)) = store.local_end(kind, incarnation).filter(|_| node == store.me) else {
        return;
    };
    if strange_boots(store, token, kind) >= LOCAL_MARKS {
        token.0.insert((kind, node, boot), Mark { seq, version: 0 });
    }
}
