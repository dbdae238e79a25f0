//! The marks by which a token names its types, and the [incarnation](Store::incarnation) of the disk that made it.
//!
//! A subscription's first token has a *stamp* for each type: a mark of boot 0, whose sequence is the incarnation. So a
//! cursor that is moved to it knows its types, even those that have no record yet.
//!
//! A place in a `latest` stream stands for all the values before it, also those that were skipped for a successor or a
//! deletion. A disk fault can take that successor, and another node may never have had it. So such places count only
//! on their own node, in their own incarnation.

use rille_types::{BootId, NodeId, TypeId};

use crate::store::Store;
use crate::{Mark, Token};

const STAMP: BootId = BootId([0; 6]);

pub fn is_stamp(boot: BootId) -> bool {
    boot == STAMP
}

/// The node and the incarnation in which a token has read a type. Tokens of version 0.4.0 count as of this node's first.
pub fn disk_of(store: &Store, token: &Token, kind: TypeId) -> (NodeId, u64) {
    let mut marks = token.0.range((kind, NodeId(0), STAMP)..).take_while(|((of, ..), _)| *of == kind);
    marks
        .find(|((.., boot), _)| is_stamp(*boot))
        .map_or((store.me, 0), |((_, node, _), stamp)| (*node, stamp.seq))
}

/// Takes out the places that do not count on this disk, and stamps the token for `kinds`.
pub fn renew(store: &Store, token: &mut Token, kinds: &[TypeId]) {
    let incarnation = store.incarnation();
    for &kind in kinds {
        let is_unsafe =
            store.schema.is_bulk_latest(kind) && disk_of(store, token, kind) != (store.me, incarnation);
        token.0.retain(|&(of, _, boot), _| of != kind || !is_unsafe && !is_stamp(boot));
        token.0.insert((kind, store.me, STAMP), Mark { seq: incarnation, version: 0 });
    }
}
