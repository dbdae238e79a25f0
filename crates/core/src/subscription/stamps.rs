//! The marks by which a token names its types, and the [incarnation](Store::incarnation) of the disk that made it.
//!
//! A subscription's first token has a *stamp* for each type: a mark of boot 0, whose sequence is the incarnation. So a
//! cursor that is moved to it knows its types, even those that have no record yet.
//!
//! A place in a `latest` stream stands for all the values before it, also those that were skipped for a successor or a
//! deletion. A disk fault can take that successor. So such places count only in their own incarnation.

use rille_types::{BootId, TypeId};

use crate::store::Store;
use crate::{Mark, Token};

const STAMP: BootId = BootId([0; 6]);

pub fn is_stamp(boot: BootId) -> bool {
    boot == STAMP
}

/// The incarnation in which a token has read a type. Tokens of version 0.4.0 have the first.
pub fn incarnation_of(store: &Store, token: &Token, kind: TypeId) -> u64 {
    token.0.get(&(kind, store.me, STAMP)).map_or(0, |stamp| stamp.seq)
}

/// Takes out the places that a disk fault has made unsafe, and stamps the token for `kinds`.
pub fn renew(store: &Store, token: &mut Token, kinds: &[TypeId]) {
    let incarnation = store.incarnation();
    for &kind in kinds {
        let is_unsafe =
            store.schema.is_bulk_latest(kind) && incarnation_of(store, token, kind) != incarnation;
        token.0.retain(|&(of, _, boot), _| of != kind || !is_unsafe && !is_stamp(boot));
        token.0.insert((kind, store.me, STAMP), Mark { seq: incarnation, version: 0 });
    }
}
