//! The team's notes on files, as far as this node has them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rille_client::proto::peer::Link;
use rille_client::{Client, Record, Status, check_file_name};
use rille_types::{FILE_NOTES, NodeId, NodeSet, Role, Roles, Team, TypeDef, TypeId, Version, epoch_of};

use super::askers::Askers;
use super::ids::{ids_after, ids_under, is_of, widest_block};
use super::notes::{CANCELLED, FileId, Manifest, Note, Place, Progress, Source, id_text, parse_id};
use super::table::{OfFile, Table};
use crate::shared::Shared;

impl OfFile for (Manifest, Source) {
    fn manifest(&self) -> &Manifest {
        &self.0
    }
}

pub struct Catalog {
    shared: Arc<Shared>,
    pub client: Client,
    pub team: Arc<Team>,
    pub me: String,
    /// As of the last status.
    roles: Roles,
    /// Whether the node has caught up with those, after a disk fault.
    pub knows_roles: bool,
    pub retired: BTreeSet<String>,
    /// For each lost file, since when this boot has known that.
    lost_since: BTreeMap<FileId, Instant>,
    /// For each teammate, when it was last a neighbour, or said that it holds nothing for this node.
    heard_at: BTreeMap<NodeId, Instant>,
    pub manifests: Table<(Manifest, Source)>,
    /// The files that have had a note since the sender and the receiver were last told.
    pub news: BTreeSet<FileId>,
    /// The version of each manifest's note, which for a file that has ended tells when.
    pub versions: BTreeMap<FileId, u64>,
    /// By recipient. One may come before its manifest.
    progress: BTreeMap<FileId, BTreeMap<String, Progress>>,
    /// The highest value of [`CANCELLED`].
    pub cancelled_ms: u64,
    /// The highest time of this node's files.
    pub latest_ms: u64,
    /// For each teammate, the last of its files, and the highest time of any.
    latest_of: BTreeMap<String, (Place, u64)>,
    pub askers: Askers,
}

impl Catalog {
    pub fn new(client: Client, shared: Arc<Shared>) -> Self {
        let (team, me) = (shared.identity.team.clone(), shared.identity.name().into());
        let (manifests, progress, retired, cancelled_ms, versions) = Default::default();
        Self {
            shared,
            client,
            roles: team.roles,
            knows_roles: false,
            lost_since: BTreeMap::new(),
            heard_at: BTreeMap::new(),
            news: BTreeSet::new(),
            latest_ms: 0,
            latest_of: BTreeMap::new(),
            askers: Askers::default(),
            team,
            me,
            manifests,
            progress,
            retired,
            cancelled_ms,
            versions,
        }
    }

    /// Takes in a note, and returns its file. Any program can write to the type, so it passes over what makes no sense.
    pub fn learn(&mut self, record: &Record) -> Option<FileId> {
        if record.key == CANCELLED {
            self.cancelled_ms = self.cancelled_ms.max(postcard::from_bytes(&record.payload).ok()?);
        }
        let (note, id) = (Note::decode(&record.payload)?, parse_id(&record.key)?);
        if let Note::Manifest(Manifest { kind, name, origin, .. }, _) = &note {
            let is_first = self.manifests.get(&id).is_none_or(|(known, _)| known.origin == *origin);
            let is_sound = *origin == record.id.origin
                && self.file_type(kind).is_some()
                && check_file_name(name).is_ok();
            (is_first && is_sound).then_some(())?;
        }
        self.enter(id, &record.id.origin, record.version, note);
        Some(id)
    }

    /// Saves a note of this node's.
    pub async fn write(&mut self, id: FileId, note: Note) -> rille_client::Result<()> {
        let receipt = self.client.write(FILE_NOTES, &id_text(id), note.encode()).await?;
        self.enter(id, &receipt.id.origin, receipt.version, note);
        Ok(())
    }

    /// Takes in the notes on a file that the node has now. Returns their origins, or `None` if the node cannot tell yet.
    pub async fn read(&mut self, id: FileId) -> Option<Vec<String>> {
        let notes = self.client.get_each_origin(FILE_NOTES, &id_text(id)).await.ok()?.records;
        Some(notes.into_iter().filter_map(|note| self.learn(&note).map(|_| note.id.origin)).collect())
    }

    /// Deletes every node's notes on some own files: by prefix where a block has no other file, listed or `unlisted`,
    /// and its series has gone on beyond it. One that a lost disk has cut off may have files of which only a carrier knows.
    pub async fn delete(
        &mut self,
        mut ids: BTreeSet<FileId>,
        unlisted: &BTreeSet<FileId>,
    ) -> rille_client::Result<()> {
        while let Some(&id) = ids.first() {
            let is_kept = |block: RangeInclusive<FileId>| {
                let mut listed = self.manifests.range(block.clone());
                let mut later = self.manifests.range(ids_after(*block.end()));
                listed.any(|(id, _)| !ids.contains(id))
                    || unlisted.range(block).next().is_some()
                    || !later.any(|(_, (file, _))| file.origin == self.me)
            };
            let is_ordered = self.team.node_id(&self.me).is_some_and(|me| is_of(id, me));
            let block = match widest_block(id, is_kept).filter(|_| is_ordered) {
                // A log that is behind may lack the block's other files.
                Some(prefix) if self.client.get(FILE_NOTES, &id_text(id)).await.is_ok() => {
                    self.client.delete_prefix(FILE_NOTES, &prefix).await.map(|_| ids_under(&prefix))?
                }
                _ => self.client.delete(FILE_NOTES, &id_text(id)).await.map(|_| None)?,
            };
            ids.extract_if(block.unwrap_or(id..=id), |_| true).for_each(|id| self.forget(id));
        }
        Ok(())
    }

    /// Those of some ids that have a note.
    pub fn noted(&self, ids: RangeInclusive<FileId>) -> impl Iterator<Item = FileId> {
        self.manifests
            .range(ids.clone())
            .map(|(id, _)| *id)
            .chain(self.progress.range(ids).map(|(id, _)| *id))
    }

    /// The id and epoch of the last file in the series of this node's newest. That one may be a repeat, with an old id.
    pub fn last_of_series(&self, me: NodeId) -> Option<(FileId, Option<u64>)> {
        let own = |ids: RangeInclusive<FileId>| {
            let files = self.manifests.range(ids).map(|(id, (file, _))| (*id, file));
            files.filter(move |(id, file)| is_of(*id, me) && file.origin == self.me)
        };
        let newest = own(0..=FileId::MAX).max_by_key(|(_, file)| file.rank());
        let series = std::iter::successors(newest, |(id, _)| own(ids_after(*id)).next_back());
        series.last().map(|(id, file)| (id, file.epoch))
    }

    /// Whether a [read](Self::read) has shown that an own file's notes were deleted after it was sent. Within an epoch, an origin deletes
    /// only blocks that it has passed. The times would not tell, since a file's may be that of a teammate's clock.
    pub fn is_swept(&self, id: FileId, file: &Manifest) -> bool {
        let deletion = self.client.deletion_floor(FILE_NOTES, &id_text(id));
        deletion > 0 && file.epoch.is_some_and(|epoch| Version::from(deletion).epoch() >= epoch)
    }

    pub fn forget(&mut self, id: FileId) {
        self.manifests.remove(&id);
        self.versions.remove(&id);
        self.progress.remove(&id);
        self.news.insert(id);
    }

    /// Whether the origin still has its copy, if its manifest is here. A retired one cannot say that it has not.
    pub fn source(&self, id: FileId) -> Option<Source> {
        self.manifests.get(&id).map(|(manifest, source)| match source {
            Source::Kept if self.retired.contains(&manifest.origin) => Source::Lost,
            told => *told,
        })
    }

    /// A node that has had a file must say so anew once that is sent again.
    pub fn progress(&self, id: FileId, node: &str) -> Option<&Progress> {
        let sent_ms = self.manifests.get(&id).map_or(0, |(manifest, _)| manifest.sent_ms);
        self.progress
            .get(&id)?
            .get(node)
            .filter(|it| !(it.stage.is_done() && (1..sent_ms).contains(&it.sent_ms)))
    }

    pub fn file_type(&self, kind: &str) -> Option<&TypeDef> {
        self.team.types_without_lanes().find(|def| def.files && def.name == kind)
    }

    /// The lane and the origin of a file's chunks.
    pub fn stream(&self, file: &Manifest) -> Option<(TypeId, NodeId)> {
        self.team.type_id(&file.lane()).zip(self.team.node_id(&file.origin))
    }

    /// Whether a teammate is owed the chunks in a file's stream.
    pub fn is_owed_chunks(&self, file: &Manifest, node: &str) -> bool {
        let asks = |(stream, node)| self.askers.of_stream(stream).contains(node);
        self.awaited(file).any(|it| it == node)
            && (!file.offered || self.stream(file).zip(self.team.node_id(node)).is_some_and(asks))
    }

    /// Those of which one must have a chunk before it leaves the window. `None` stands for any voter or member that is owed it.
    pub fn pacers(&self, file: &Manifest) -> Vec<Option<String>> {
        let Some(stream) = self.stream(file).filter(|_| file.offered) else { return vec![None] };
        let (askers, keepers) = (self.askers.of_stream(stream), self.roles.keepers());
        let observers = (askers - keepers).iter().map(|node| Some(self.team.nodes[node.index()].clone()));
        observers.chain((!(askers & keepers).is_empty()).then_some(None)).collect()
    }

    /// The nodes that are owed the files which `origin` sends as `kind`.
    pub fn recipients<'a>(&'a self, kind: &str, origin: &'a str) -> impl Iterator<Item = &'a str> + use<'a> {
        self.recipients_among(kind, origin, self.team.everyone())
    }

    /// Whether this node's files of a type have an unretired recipient.
    pub fn has_recipients(&self, kind: &str) -> bool {
        self.recipients(kind, &self.me).any(|node| !self.retired.contains(node))
    }

    /// Those for which the origin keeps a file. An observer is one only if the type's `to` names it.
    pub fn awaited<'a>(&'a self, file: &'a Manifest) -> impl Iterator<Item = &'a str> + use<'a> {
        self.recipients_among(&file.kind, &file.origin, self.team.everyone() & self.roles.keepers())
    }

    /// The unretired teammates that may have an own file. In an earlier revision, any but a relay may have been in its `to`.
    pub fn possible_holders<'a>(&'a self, id: FileId, file: &'a Manifest) -> impl Iterator<Item = &'a str> {
        let is_revised = self.shared.identity.revision() > file.revision;
        let may_have = move |(node, name): &(NodeId, &str)| {
            let was_sent = is_revised && self.roles.readers().contains(*node)
                || self.awaited(file).any(|it| it == *name);
            !file.offered && was_sent || self.progress.get(&id).is_some_and(|notes| notes.contains_key(*name))
        };
        let nodes = self.team.everyone().iter().map(|node| (node, self.team.nodes[node.index()].as_str()));
        let holders = nodes.filter(may_have).map(|(_, name)| name);
        holders.filter(|name| *name != self.me && !self.retired.contains(*name))
    }

    fn heard_since_loss(&self, id: FileId) -> NodeSet {
        let is_since = |at: &Instant| self.lost_since.get(&id).is_some_and(|since| at > since);
        self.heard_at.iter().filter(|(_, at)| is_since(at)).map(|(node, _)| *node).collect()
    }

    /// The unretired nodes that may carry chunks of a lost file, since they have yet to answer its loss. A relay writes no
    /// notes, so it must be met, or have reported that it holds nothing for this node.
    pub fn unheard_since_loss(&self, id: FileId) -> impl Iterator<Item = &str> {
        let origin = self.manifests.get(&id).map(|(manifest, _)| manifest.origin.as_str());
        let relays = self.team.everyone() - self.roles.readers() - self.heard_since_loss(id);
        let carriers = (self.team.everyone() & self.roles.keepers() | relays).iter();
        carriers.map(|node| self.team.nodes[node.index()].as_str()).filter(move |node| {
            self.source(id) == Some(Source::Lost)
                && Some(*node) != origin
                && !self.retired.contains(*node)
                && !self.progress(id, node).is_some_and(|it| it.knows_of_loss)
        })
    }

    /// The teammates that a file is for, whatever their roles.
    pub fn addressees(&self, file: &Manifest) -> impl Iterator<Item = &str> {
        let to = self.file_type(&file.kind).and_then(|def| def.to).unwrap_or(self.team.everyone());
        to.iter().map(|node| self.team.nodes[node.index()].as_str()).filter(|name| *name != self.me)
    }

    /// `everyone`: the recipients of a type without a `to`.
    fn recipients_among<'a>(
        &'a self,
        kind: &str,
        origin: &'a str,
        everyone: NodeSet,
    ) -> impl Iterator<Item = &'a str> + use<'a> {
        let to = self.file_type(kind).map(|def| def.to.unwrap_or(everyone) & self.roles.readers());
        let names =
            to.into_iter().flat_map(|to| to.iter()).map(|node| self.team.nodes[node.index()].as_str());
        names.filter(move |name| *name != origin)
    }

    /// What a file with this time [follows](Manifest::follows).
    pub fn ahead_of(&self, sent_ms: u64) -> Vec<Place> {
        self.latest_of.values().filter(|(_, latest_ms)| *latest_ms >= sent_ms).map(|it| it.0).collect()
    }

    /// See [`rille_core::Node::settled_epoch`].
    pub fn settled_epoch(&self) -> Option<u64> {
        self.shared.with_boot(|boot, _| boot.node.settled_epoch()).ok().flatten()
    }

    /// Whether a type has a `to` that does not name this node.
    pub fn leaves_me_out(&self, kind: &str) -> bool {
        let to = self.file_type(kind).and_then(|def| def.to);
        to.is_some_and(|to| !to.contains(self.shared.identity.me))
    }

    /// Whether the team may have another `to` than this node by now.
    pub fn doubts_settings(&self) -> bool {
        self.shared.with_boot(|boot, _| boot.node.settings_doubt().is_some()).unwrap_or(true)
    }

    /// Asks the node for its status, and notes the roles and retirements in it.
    pub async fn refresh(&mut self) -> rille_client::Result<Status> {
        let (asked_at, status) = (Instant::now(), self.client.status().await?);
        let peers = status.peers.iter().map(|peer| (&peer.node, &peer.role));
        for (name, role) in peers.chain([(&status.node, &status.role)]) {
            if let Some((node, role)) = self.team.node_id(name).zip(role.parse().ok()) {
                self.roles.set(node, role);
            }
        }
        let retired = status.peers.iter().filter(|peer| peer.link() == Link::Retired);
        self.retired = retired.map(|peer| peer.node.clone()).collect();
        for peer in &status.peers {
            let idle =
                peer.waiting.filter(|it| it.for_this_node == 0).map(|it| Duration::from_micros(it.age_us));
            let age = if peer.link() == Link::Up { Some(Duration::ZERO) } else { idle };
            self.heard_at
                .extend(self.team.node_id(&peer.node).zip(age.and_then(|age| asked_at.checked_sub(age))));
        }
        Ok(status)
    }

    pub fn note_losses(&mut self) {
        let lost = self.manifests.keys().filter(|id| self.source(**id) == Some(Source::Lost));
        self.lost_since =
            lost.map(|id| (*id, self.lost_since.get(id).copied().unwrap_or_else(Instant::now))).collect();
    }

    pub fn is_relay(&self) -> bool {
        self.team.node_id(&self.me).is_some_and(|me| self.roles.of(me) == Role::Relay)
    }

    pub fn is_for_me(&self, manifest: &Manifest) -> bool {
        self.recipients(&manifest.kind, &manifest.origin).any(|name| name == self.me)
    }

    fn enter(&mut self, id: FileId, origin: &str, version: u64, note: Note) {
        self.news.insert(id);
        match note {
            Note::Manifest(mut manifest, source) => {
                manifest.epoch.get_or_insert(epoch_of(version));
                if origin == self.me {
                    self.latest_ms = self.latest_ms.max(manifest.sent_ms);
                } else {
                    let place = Place::of(&manifest);
                    let (last, latest_ms) = self.latest_of.entry(origin.into()).or_insert((place, 0));
                    (*last, *latest_ms) = (place.max(*last), manifest.sent_ms.max(*latest_ms));
                }
                self.versions.insert(id, version);
                self.manifests.insert(id, (manifest, source));
            }
            Note::Progress(progress) => {
                drop(self.progress.entry(id).or_default().insert(origin.into(), progress))
            }
        }
    }
}
