//! Tables with an entry for each teammate on each radio. Only a [`LinkId`] indexes one, so that a teammate's entry for the
//! first radio cannot be taken for that of another.

use std::ops::{Index, IndexMut};

use rille_types::{NodeId, Team};

use crate::Links;

/// The link to one teammate on one radio.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkId(usize);

impl Links {
    pub fn link_to(&self, node: NodeId) -> LinkId {
        LinkId(self.radio * self.peers.len() + node.index())
    }
}

#[derive(Clone, Debug)]
pub struct PerLink<T>(Box<[T]>);

impl<T: Clone> PerLink<T> {
    pub fn filled(team: &Team, value: T) -> Self {
        Self(vec![value; team.nodes.len() * team.radios().count()].into())
    }

    /// A table for the same links.
    pub fn alike(&self, value: T) -> Self {
        Self(vec![value; self.0.len()].into())
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter()
    }

    /// The entries of the links to `node`, one for each radio.
    pub fn to(&self, team: &Team, node: NodeId) -> impl Iterator<Item = &T> {
        self.0.iter().skip(node.index()).step_by(team.nodes.len())
    }

    pub fn fill_to(&mut self, team: &Team, node: NodeId, value: T) {
        self.0
            .iter_mut()
            .skip(node.index())
            .step_by(team.nodes.len())
            .for_each(|entry| *entry = value.clone());
    }
}

impl<T> Index<LinkId> for PerLink<T> {
    type Output = T;

    fn index(&self, link: LinkId) -> &T {
        &self.0[link.0]
    }
}

impl<T> IndexMut<LinkId> for PerLink<T> {
    fn index_mut(&mut self, link: LinkId) -> &mut T {
        &mut self.0[link.0]
    }
}
