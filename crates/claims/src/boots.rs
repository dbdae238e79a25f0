//! The boots of one node that this node knows of.
//!
//! The set only grows. It is saved in pages, so that a start reads one entry for many boots.

use std::collections::BTreeSet;

use rille_types::{BootId, NodeId};

use crate::Output;
use crate::saved::Key;

/// A page is written again for each boot that joins it: 200 bytes on average, and 90 pages for a node's year.
const PAGE: usize = 64;

#[derive(Clone, Debug, Default, Hash)]
pub struct Boots {
    all: BTreeSet<BootId>,
    /// The number of the last page, and its boots followed by any that are unsaved.
    page: u32,
    newest: Vec<BootId>,
    is_unsaved: bool,
    /// Boots with an entry each, as 0.3.0 and earlier saved them.
    loose: Vec<BootId>,
}

impl Boots {
    pub fn restore_page(&mut self, page: u32, boots: Vec<BootId>) {
        self.all.extend(&boots);
        if page >= self.page {
            (self.page, self.newest) = (page, boots);
        }
    }

    pub fn restore_loose(&mut self, boot: BootId) {
        self.all.insert(boot);
        self.loose.push(boot);
    }

    /// Tells whether the boot is news.
    pub fn insert(&mut self, boot: BootId) -> bool {
        let is_news = self.all.insert(boot);
        if is_news {
            self.newest.push(boot);
            self.is_unsaved = true;
        }
        is_news
    }

    pub fn contains(&self, boot: BootId) -> bool {
        self.all.contains(&boot)
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn to_vec(&self) -> Vec<BootId> {
        self.all.iter().copied().collect()
    }

    /// A loose entry is removed only after its page has been saved.
    pub fn save(&mut self, node: NodeId, key: fn(NodeId, u32) -> Key, outputs: &mut impl Extend<Output>) {
        if !std::mem::take(&mut self.is_unsaved) && self.loose.is_empty() {
            return;
        }
        self.newest.extend(&self.loose);
        let pages = (self.page..).zip(self.newest.chunks(PAGE));
        outputs.extend(pages.map(|(page, boots)| key(node, page).save(&boots)));
        outputs
            .extend(std::mem::take(&mut self.loose).into_iter().map(|boot| Key::Boot(node, boot).remove()));
        let full_pages = self.newest.len() / PAGE;
        self.page += full_pages as u32;
        self.newest = self.newest.split_off(full_pages * PAGE);
    }
}
