//! Named cursors: tokens that the node keeps, and that hold back pruning.

use std::collections::BTreeSet;

use rille_log::RunNo;
use rille_store::{Fields, Section, Store};
use rille_types::{BootId, FILE_NOTES, MAX_NAME_BYTES, NodeId, Time, TypeDef, TypeId};
use rille_urgent::Board;
use serde::{Deserialize, Serialize};

use super::checkpoints::RunProgress;
use super::links::{BootLink, MAY_BE_REPLACED};
use super::meaning::{MarkMeaning, STAMP, meanings};
use super::{DeadMarks, RunCursor, keys, stamps};
use crate::{Mark, Token};

/// The cursor of the claims state machine. Applications cannot use this name.
pub const CLAIMS: &str = "";
/// How the names of the cursors for files and commands begin.
const OWN_PREFIX: &str = "rille.";

#[derive(Default, Serialize, Deserialize)]
struct StoredCursor {
    /// The numbers of the types that it has subscribed to.
    types: Vec<u16>,
    /// Type number, origin, boot, sequence and version.
    marks: Vec<(u16, NodeId, BootId, u64, u64)>,
    /// What was acknowledged of types while the team file lacked them. It is saved after the other fields.
    #[serde(skip)]
    deferred: DeferredMarks,
}

/// The oldest come first. Up to format 6 their types went by number, so that a node dropped the marks of one that it had never had.
#[derive(Default)]
struct DeferredMarks {
    numbered: Vec<(u16, TypeMarks)>,
    named: Vec<(String, TypeMarks)>,
}

/// The origin, boot, sequence and version of each mark.
type TypeMarks = Vec<(NodeId, BootId, u64, u64)>;

/// How many different acknowledgements are kept for a type, and for all. Each subscription that shares the cursor has one.
const MOST_DEFERRED: usize = 16;
const MOST_DEFERRED_IN_ALL: usize = 256;

impl StoredCursor {
    fn load(store: &Store, name: &str) -> Self {
        let read = |it: &mut Fields| Some((it.take()?, it.take_later()?, it.take_later()?));
        let (stored, numbered, named) =
            store.load_with(Section::Cursors, name.as_bytes(), read).unwrap_or_default();
        Self { deferred: DeferredMarks { numbered, named }, ..stored }
    }

    fn save(&self, store: &mut Store, name: &str) {
        let DeferredMarks { numbered, named } = &self.deferred;
        match numbered.is_empty() && named.is_empty() {
            true => store.save(Section::Cursors, name.as_bytes(), self),
            false => store.save(Section::Cursors, name.as_bytes(), &(self, numbered, named)),
        }
    }
}

/// Keeps marks of a type that the team file lacks, or has yet to get. Only a node that has the type can tell whether they are ahead.
pub fn defer(store: &mut Store, name: &str, type_name: &str, marks: &[(NodeId, BootId, Mark)]) {
    let marks = marks.iter().map(|(origin, boot, mark)| (*origin, *boot, mark.seq, mark.version));
    let (mut stored, entry) = (StoredCursor::load(store, name), (type_name.to_owned(), marks.collect()));
    let named = &mut stored.deferred.named;
    if type_name.len() > MAX_NAME_BYTES || named.contains(&entry) {
        return;
    }
    named.push(entry);
    let oldest = (0..named.len()).rev().filter(|at| named[*at].0 == type_name).nth(MOST_DEFERRED);
    // The newest of each type goes last.
    let is_followed = |at: &usize| named[at + 1..].iter().any(|(of, _)| *of == named[*at].0);
    let needless = || (0..named.len()).find(is_followed).unwrap_or(0);
    if let Some(at) = oldest.or_else(|| (named.len() > MOST_DEFERRED_IN_ALL).then(needless)) {
        named.remove(at);
    }
    stored.save(store, name);
}

/// Takes out those whose type is there now, as the tokens that they were.
pub fn take_deferred(store: &mut Store, name: &str) -> Vec<Token> {
    let (mut stored, mut tokens) = (StoredCursor::load(store, name), Vec::new());
    let mut stays = |kind: Option<TypeId>, marks: &TypeMarks| {
        let Some(kind) = kind else { return true };
        let marks =
            marks.iter().map(|&(origin, boot, seq, version)| ((kind, origin, boot), Mark { seq, version }));
        tokens.push(Token(marks.collect()));
        false
    };
    stored.deferred.numbered.retain(|(number, marks)| stays(store.kind_of(*number), marks));
    stored.deferred.named.retain(|(name, marks)| stays(store.schema.team.type_id(name), marks));
    if !tokens.is_empty() {
        stored.save(store, name);
    }
    tokens
}

/// A cursor's types and its place. A new one has neither.
pub fn load(store: &Store, name: &str) -> (Vec<TypeId>, Token) {
    let stored = StoredCursor::load(store, name);
    let marks = stored.marks.into_iter().filter_map(|(number, origin, boot, seq, version)| {
        Some(((store.kind_of(number)?, origin, boot), Mark { seq, version }))
    });
    (stored.types.into_iter().filter_map(|number| store.kind_of(number)).collect(), Token(marks.collect()))
}

/// Adds `kinds` and the token's types to a cursor's, and moves it on in each stream that `token` has a place in. It does
/// not move back: acknowledgements may be repeated, and may overtake each other.
pub fn save(store: &mut Store, name: &str, kinds: &[TypeId], token: &Token) {
    let mut stored = StoredCursor::load(store, name);
    let number = |kind: &TypeId| store.type_numbers[kind.index()];
    let marks = merge(store, &load(store, name).1, token);
    // The marks of a type that has left the team file stay.
    stored.marks.retain(|old| store.kind_of(old.0).is_none());
    stored.marks.extend(
        marks
            .0
            .iter()
            .map(|((kind, origin, boot), mark)| (number(kind), *origin, *boot, mark.seq, mark.version)),
    );
    stored.types.extend(kinds.iter().chain(token.0.keys().map(|(kind, ..)| kind)).map(number));
    stored.types.sort_unstable();
    stored.types.dedup();
    stored.save(store, name);
}

/// The marks of `new`, and those of `old` that say more.
fn merge(store: &Store, old: &Token, new: &Token) -> Token {
    let (mut old, mut new) = (old.clone(), new.clone());
    // A cursor is written whole at each acknowledgement.
    keys::trim(&store.schema, &mut new, &Token::default());
    let kinds: BTreeSet<_> = new.0.keys().map(|(kind, ..)| *kind).collect();
    for kind in kinds.into_iter().filter(|kind| store.schema.is_bulk_latest(*kind)) {
        let disks = [&old, &new].map(|token| stamps::disk_of(store, token, kind));
        // Places of two disks do not mix, and only those of this one count.
        if disks[0] != disks[1] {
            let is_old_valid = disks[0] == (store.me, store.incarnation());
            (if is_old_valid { &mut new } else { &mut old }).0.retain(|(of, ..), _| *of != kind);
        }
    }
    let stamps = meanings(&store.schema, &new).filter(|(_, meaning)| meaning.is_stamp());
    let stamped: BTreeSet<_> = stamps.map(|((kind, ..), _)| kind).collect();
    let is_further = |(at, mark): &(&(_, _, BootId), &Mark)| {
        mark.seq > old.0.get(at).map_or(0, |it| it.seq) && at.2 != STAMP
    };
    let further: BTreeSet<_> = new.0.iter().filter(is_further).map(|(at, _)| (at.0, at.1)).collect();
    let mut merged = new.clone();
    for (key, meaning) in meanings(&store.schema, &old) {
        let (mut mark, same) = (old.0[&key], new.0.get(&key));
        let others = || new.others(key).map(|(boot, other)| ((key.0, key.1, boot), other));
        let is_covered = match meaning {
            MarkMeaning::Stamp { .. } => {
                stamped.contains(&key.0) && !stamps::has_travelled(store, &old, key.0)
            }
            MarkMeaning::Offset { .. } => {
                let answers: BTreeSet<_> = (others().chain(same.map(|same| (key, same))))
                    .map(|(at, other)| {
                        implies(store, &new, MarkMeaning::of(&store.schema, &at, other), meaning)
                    })
                    .collect();
                mark.version |= if answers.contains(&None) { MAY_BE_REPLACED } else { 0 };
                answers.contains(&Some(true))
            }
            // A token that is further on has dropped the mark of an early value in its turn.
            MarkMeaning::Key { .. } if same.is_none() && store.schema.is_bulk_latest(key.0) => {
                further.contains(&(key.0, key.1))
            }
            MarkMeaning::OldBoot { version } if same.is_none() => {
                others().any(|(_, it)| it.version >= version)
            }
            _ => same.is_some_and(|same| (same.seq, same.version) >= (mark.seq, mark.version)),
        };
        if !is_covered {
            merged.0.insert(key, mark);
        }
    }
    keys::trim(&store.schema, &mut merged, &new);
    merged
}

/// Whether a token that has passed one place of a stream is known to have passed another. `None` if only teammates can tell.
fn implies(store: &Store, token: &Token, passed: MarkMeaning, other: MarkMeaning) -> Option<bool> {
    let (MarkMeaning::Offset { place, owed: next }, MarkMeaning::Offset { place: other, owed: other_next }) =
        (passed, other)
    else {
        return Some(false);
    };
    if place.boot == other.boot {
        return Some((other.seq, other_next) <= (place.seq, next));
    }
    if store.locate(other).zip(store.locate(place)).is_some_and(|(other, place)| store.precedes(other, place))
    {
        return Some(true);
    }
    BootLink::of(store, token, place)
        .map_or(Some(false), |link| link.has_replaced(store, token, place, other))
}

/// Takes the dead marks of each time-sensitive stream out of a cursor, if it has one of the stream's last boot. That one stays,
/// whatever order the acknowledgements have come in, or the boot's next record would follow a gap. So do those that the `acknowledged`
/// token has, or the cursor would know less than that.
pub fn drop_dead(
    now: Time,
    store: &mut Store,
    name: &str,
    acknowledged: &Token,
    (board, dead): (&Board, &mut DeadMarks),
) {
    let (mut stored, (_, token)) = (StoredCursor::load(store, name), load(store, name));
    let count = stored.marks.len();
    for head @ (kind, origin, _) in board.streams.heads().filter(|head| token.0.contains_key(head)) {
        let (stream, mut boots) =
            ((store.type_numbers[kind.index()], origin), dead.others(now, board, &token, head));
        boots.retain(|boot| !acknowledged.0.contains_key(&(kind, origin, *boot)));
        stored
            .marks
            .retain(|(number, origin, boot, ..)| (*number, *origin) != stream || !boots.contains(boot));
    }
    if stored.marks.len() < count {
        stored.save(store, name);
    }
}

pub fn delete(store: &mut Store, name: &str) {
    store.delete(Section::Cursors, name.as_bytes());
}

/// Every cursor's name, [`CLAIMS`] included.
pub fn names(store: &Store) -> Vec<String> {
    store.section(Section::Cursors).map(|(name, _)| String::from_utf8_lossy(name).into()).collect()
}

/// Whether an application has a cursor. The node's own read no type that the team file lacks.
pub fn has_named(store: &Store) -> bool {
    names(store).iter().any(|name| name != CLAIMS && !name.starts_with(OWN_PREFIX))
}

/// Lets go of the disputed records of each type in which no named cursor has any to read. Nobody need be asked about those.
pub fn drop_unwanted_disputes(store: &mut Store) {
    for kind in store.schema.ids() {
        let runs: Vec<_> = store.disputed(kind).collect();
        let is_unread = |no: &RunNo| {
            let end = store.held(*no).last().map_or(0, |held| held.end);
            names(store).iter().any(|name| place(store, name).0.passed(store, *no) < end)
        };
        if !runs.iter().any(is_unread) {
            runs.into_iter().for_each(|no| store.settle_dispute(no, false));
        }
    }
}

/// A cursor's place in the runs, and how many marks it has.
pub(super) fn place(store: &Store, name: &str) -> (RunProgress, usize) {
    let (mut kinds, token) = load(store, name);
    // The team file may have ceased to use a type for files.
    let is_read = |def: &TypeDef| name != FILE_NOTES || def.files || def.name == FILE_NOTES;
    kinds.retain(|kind| !store.schema.is_urgent(*kind) && is_read(&store.schema[*kind]));
    (RunCursor::new(store, kinds, &token).progress(), token.0.len())
}
