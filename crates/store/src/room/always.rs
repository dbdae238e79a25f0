//! Remembers the types that this node has been told to keep `"always"`.
//!
//! Invariant: that ends only when an operator changes that very setting. A team file that merely lacks it, as after a restore, does
//! not end it. Nor does a revision that was made from another robot's file.

use rille_log::Log;
use rille_types::{Keep, NodeId, Retention, TypeId};
use serde::{Deserialize, Serialize};

use crate::{Store, table};

/// With a type's number: its [`AlwaysMark`]. Up to format 6 the entry is empty.
const ALWAYS: [u8; 2] = [table::RETENTION, 0];

#[derive(Default, Serialize, Deserialize)]
struct AlwaysMark {
    /// Whether only this node's own table can end it, and not the type's.
    is_of_node: bool,
    /// What that table said at the last start.
    stated: Option<Keep>,
}

fn key(type_number: u16) -> Vec<u8> {
    [ALWAYS, type_number.to_be_bytes()].concat()
}

/// Also for a type that the team file no longer has.
pub(super) fn is_marked(log: &Log, type_number: u16) -> bool {
    log.get(&key(type_number)).is_some()
}

impl Store {
    /// Follows the settings. Beside a log that `is_restored`, the team file may be another than at the last start, with no edit.
    pub(crate) fn load_always(&mut self, is_restored: bool) {
        for kind in self.schema.ids() {
            let key = key(self.type_numbers[kind.index()]);
            let mark = table::load_with(&self.log, &key, |it| it.take_later::<Option<AlwaysMark>>())
                .map(|mark| mark.unwrap_or(AlwaysMark { is_of_node: true, stated: Some(Keep::Always) }));
            match self.next_mark(&self.schema[kind].retention, mark, is_restored) {
                Some(mark) => table::save(&mut self.log, &key, &Some(mark)),
                None => self.log.delete(&key),
            }
        }
    }

    fn next_mark(
        &self,
        retention: &Retention,
        mark: Option<AlwaysMark>,
        is_restored: bool,
    ) -> Option<AlwaysMark> {
        let of_node = retention.of_nodes.get(&self.me).copied();
        if retention.of(self.me) == Some(Keep::Always) {
            return Some(AlwaysMark { is_of_node: of_node.is_some(), stated: Some(Keep::Always) });
        }
        let AlwaysMark { is_of_node, stated: before } = mark?;
        let stated = if is_of_node { of_node } else { retention.of(self.me) };
        let is_changed = match retention.revised {
            Some(changes) => changes.of_nodes.contains(self.me) || changes.of_type && !is_of_node,
            None => !is_restored && stated.is_some() && stated != before,
        };
        (!is_changed).then_some(AlwaysMark { is_of_node, stated })
    }

    pub(super) fn is_kept_always(&self, kind: TypeId) -> bool {
        is_marked(&self.log, self.type_numbers[kind.index()])
    }

    /// What `node` keeps of a type, as far as this one knows.
    pub(super) fn keep_of(&self, kind: TypeId, node: NodeId) -> Option<Keep> {
        let remembered = (node == self.me && self.is_kept_always(kind)).then_some(Keep::Always);
        remembered.or(self.schema[kind].retention.of(node))
    }

    /// The types that are kept always although the settings do not say so.
    pub fn kept_always_unstated(&self) -> impl Iterator<Item = TypeId> {
        let is_stated = |kind: &TypeId| self.schema[*kind].retention.of(self.me) == Some(Keep::Always);
        self.schema.ids().filter(move |kind| self.is_kept_always(*kind) && !is_stated(kind))
    }
}
