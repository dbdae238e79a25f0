//! Changing the settings of a running team.
//!
//! The roster has the newest revision. A node that finds it there opens again, as for a [growth](crate::growth). While its team file
//! does not fit, it goes on with the one that it has, and says why. `revision.toml` is only a copy, for a lost log and for the tools that read one.
//!
//! Invariant: only the node that is asked to apply a revision judges it. Any other runs on it, without the types that its log would refuse.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rille_claims::{Revision, Roster};
use rille_core::{Node, OpenError};
use rille_log::FsDisk;
use rille_types::{
    Deployment, Mistake, NodeDir, RadioScope, RevisionFile, TeamFile, TeamSettings, Time, parse_toml,
};

use crate::directory::{Identity, MAX_FILE_BYTES, read_revision, write_revision};
use crate::growth::RETRY_PAUSE;
use crate::shared::Shared;

/// Each node's snapshot of the claims has the revision twice. The types of `rille init` take about 250 bytes.
const MOST_PACKED_BYTES: usize = 16 << 10;
/// Status names so many of the edits that a revision overrides.
const EDITS_SHOWN: usize = 3;

fn pack(settings: &TeamSettings) -> Vec<u8> {
    miniz_oxide::deflate::compress_to_vec(settings.to_toml().as_bytes(), 9)
}

fn unpack(revision: &Revision) -> Result<TeamSettings> {
    let bytes = miniz_oxide::inflate::decompress_to_vec_with_limit(&revision.packed, MAX_FILE_BYTES as usize)
        .map_err(|error| anyhow!("{error}"))?;
    TeamSettings::parse(str::from_utf8(&bytes)?)
        .map_err(|error| anyhow!("this release cannot read it: {}", error.cause))
}

/// The team's settings as a node has them, without its private types.
fn settings_of(Identity { files, .. }: &Identity) -> TeamSettings {
    files.revision.as_ref().map_or_else(|| files.own.settings(), |revision| revision.settings.clone())
}

/// The file from which an operator makes the next revision.
pub fn show(identity: &Identity, node: &Node) -> String {
    // A team that has gone on after losing most of its disks may have lost revisions with them.
    let chosen = if node.may_lack_nodes() { u32::MAX } else { node.roster().revision.number };
    let (files, revision) = (&identity.files, Some(identity.revision().min(chosen)));
    let added =
        files.newcomers.nodes.iter().filter(|it| files.own.nodes.iter().all(|own| own.name != it.name));
    let nodes = files.own.nodes.iter().chain(added).cloned().collect();
    let local = TeamFile { revision, nodes, types: Vec::new(), ..files.own.clone() };
    local.with_settings(&settings_of(identity), &files.newcomers).to_toml()
}

/// What applying a file would do.
pub struct Review {
    pub revision: Revision,
    /// Whether the team has chosen that already.
    pub is_in_place: bool,
    pub changes: Vec<String>,
    pub warnings: Vec<String>,
}

/// Makes a revision of a team file's `text`, unless any node might be the worse for it.
pub fn review(identity: &Identity, roster: &Roster, text: &str) -> Result<Review> {
    let (newcomers, present) = (&identity.files.newcomers, settings_of(identity));
    let (deployment, file) = parse_toml(text, |file: TeamFile| Ok((file.check_with(newcomers)?, file)))?;
    let (base, settings) = (file.revision.unwrap_or(0), file.settings().following(&present));
    let revision = Revision { number: base.saturating_add(1), packed: pack(&settings) };
    if base < roster.revision.number {
        let revision = roster.revision.followed_by(&revision).map_err(anyhow::Error::msg)?.clone();
        return Ok(Review { revision, is_in_place: true, changes: Vec::new(), warnings: Vec::new() });
    }
    ensure!(
        base <= identity.revision(),
        "this file is an edit of revision {base}, and this node runs on revision {}: use a node that has that one",
        identity.revision()
    );
    let own = identity.files.check()?;
    parse_toml(text, |_: TeamFile| {
        check_local(&own, &deployment)?;
        settings.may_follow(&present)?;
        // The file has the roles with which the nodes began, and the roster the present ones.
        deployment.team.check_relays(roster.roles, Some(&own.team))
    })?;
    if revision.packed.len() > MOST_PACKED_BYTES {
        bail!(
            "these settings take {} bytes on the air, and may take {MOST_PACKED_BYTES}",
            revision.packed.len()
        );
    }
    let warnings = deployment.team.warnings().collect();
    Ok(Review { revision, is_in_place: false, changes: settings.changes_since(&present), warnings })
}

/// Refuses a file that differs from the node's own in what no revision has.
fn check_local(own: &Deployment, new: &Deployment) -> Result<(), Mistake> {
    let radios = |Deployment { team, .. }: &Deployment| {
        let bare = |scope: &RadioScope| RadioScope { barred: Vec::new(), ..scope.clone() };
        let further =
            team.radio_plan.further.iter().map(|(name, (radio, scope))| (name.clone(), *radio, bare(scope)));
        (team.radio, bare(&team.radio_plan.first), Vec::from_iter(further))
    };
    let (by_call, by_hand) = ("use `rille team change` or `rille retire`", "edit team.toml on each robot");
    let local = [
        (own.team.nodes != new.team.nodes, "the nodes", by_call),
        (own.team.roles != new.team.roles, "a `role`", by_call),
        (own.team.disk_faults != new.team.disk_faults, "`disk_faults`", by_call),
        (own.team.name != new.team.name, "the team's `name`", by_hand),
        (radios(own) != radios(new), "a radio, but for its `types`", by_hand),
        (own.transports != new.transports, "a transport, an address, an interface or a device", by_hand),
    ];
    local.into_iter().find(|(differs, ..)| *differs).map_or(Ok(()), |(_, what, how)| {
        let cause = format!(
            "a revision cannot change {what}, and this file differs there from the one that this node runs on"
        );
        Err(Mistake::new("", cause, format!("start from `rille team show`; for that change, {how}")))
    })
}

/// If a start has failed since the log refuses types that only the revision has, who the node is without them.
pub fn without_refused_types(
    dir: &NodeDir,
    identity: &Identity,
    failure: &anyhow::Error,
) -> Option<Identity> {
    let is_refused = matches!(failure.downcast_ref(), Some(OpenError::Mismatch(_)));
    let mut revision = identity.files.revision.clone().filter(|_| is_refused)?;
    let mut refused =
        Node::refused_types(&identity.team, Arc::new(FsDisk::open_read_only(dir.log()).ok()?)).ok()?;
    let own = identity.files.own.settings();
    refused.retain(|name| revision.settings.find(name).is_some() && own.find(name).is_none());
    refused.first()?;
    revision.left_out.extend(refused);
    identity.with_revision(revision).ok()
}

/// How `revision` differs from a node's own team file.
fn overridden(Identity { files, .. }: &Identity, revision: &RevisionFile) -> Vec<String> {
    revision.over(&files.own, &files.newcomers).settings().changes_since(&files.own.settings())
}

/// A node's tries to take up its roster's revision.
pub struct Uptake {
    retry_at: Time,
    /// The roster's revision with this number has been found to be the node's.
    matched: u32,
    /// When to see that the directory has a copy of the node's revision.
    copy_at: Time,
    /// Where the node does not run as its files or its revision say.
    deviations: Vec<String>,
    /// Why the last try has failed.
    pub problem: Option<String>,
}

impl Uptake {
    pub fn new(identity: &Identity) -> Self {
        let deviations = identity.files.revision.iter().flat_map(|it| deviations(identity, it)).collect();
        Self { retry_at: Time::ZERO, matched: 0, copy_at: Time::ZERO, deviations, problem: None }
    }

    pub fn problems(&self) -> impl Iterator<Item = &String> {
        self.problem.iter().chain(&self.deviations)
    }

    /// Has the directory hold the revision that the node runs on. A full disk stops nothing but that.
    fn copy(&mut self, shared: &Shared) {
        let (dir, revision) = (shared.dir(), &shared.identity.files.revision);
        let Some(RevisionFile { number, .. }) = revision else { return };
        let now = shared.clock.now();
        if now < self.copy_at {
            return;
        }
        let is_there = read_revision(dir).is_ok_and(|found| found == *revision);
        let copied = if is_there { Ok(()) } else { write_revision(dir, revision.as_ref()) };
        self.copy_at = if copied.is_ok() { Time::NEVER } else { now + RETRY_PAUSE };
        self.problem = copied.err().map(|error| {
            format!("This node runs on revision {number}, and its directory lacks that for now: {error:#}.")
        });
    }

    /// If the team has another revision that fits this node, who the node is under it.
    ///
    /// A revision may name newcomers, so it waits for the node to have `grown`.
    pub fn take_up(&mut self, shared: &Shared, grown: Option<&Identity>) -> Option<Identity> {
        self.copy(shared);
        shared.look(|boot| boot.node.roster().revision.number).filter(|number| *number > self.matched)?;
        let identity = grown.unwrap_or(&shared.identity);
        let chosen = shared.with_boot(|boot, now| {
            let chosen = &boot.node.roster().revision;
            let is_due = self.retry_at <= now
                && (grown.is_some() || boot.node.outgrown_by().is_none())
                // The roster of a lost or restored disk is older than the directory, until it has caught up.
                && (chosen.number >= identity.revision() || !boot.node.may_lack_nodes());
            is_due.then(|| (chosen.clone(), now))
        });
        let (chosen, now) = chosen.ok().flatten()?;
        match revised(identity, &chosen) {
            Ok(None) => self.matched = chosen.number,
            Ok(revised) => return revised,
            Err(error) => {
                let (number, own) = (chosen.number, identity.revision());
                self.problem = Some(format!(
                    "The team has revision {number}, and this node stays on {own} for now: {error:#}."
                ));
                self.retry_at = now + RETRY_PAUSE;
            }
        }
        None
    }
}

/// Who the node is under a revision, unless it runs on that.
fn revised(identity: &Identity, chosen: &Revision) -> Result<Option<Identity>> {
    let (number, settings) = (chosen.number, unpack(chosen)?);
    if identity.files.revision.as_ref().is_some_and(|own| (own.number, &own.settings) == (number, &settings))
    {
        return Ok(None);
    }
    let mut revision = RevisionFile { number, left_out: Vec::new(), overridden: Vec::new(), settings };
    revision.overridden = overridden(identity, &revision);
    identity.with_revision(revision).context("edit its team file, and restart it").map(Some)
}

fn deviations(identity: &Identity, revision: &RevisionFile) -> Vec<String> {
    let number = revision.number;
    let kept = revision.clashes(&identity.files.own).map(|name| {
        format!("This node's team.toml gives {name:?} another policy than revision {number}, and the node keeps its own.")
    });
    let left_out = revision.left_out.iter().map(|name| {
        format!("This node's log has records of {name:?} with another policy than revision {number}, so the node runs without that type.")
    });
    let mut edits = overridden(identity, revision);
    edits.retain(|change| !revision.overridden.contains(change));
    let edited = (!edits.is_empty()).then(|| {
        let more = if edits.len() > EDITS_SHOWN { "; and more" } else { "" };
        format!(
            "This node's team.toml has been edited, and revision {number} overrides that: {}{more}. Use `rille team apply`.",
            edits[..edits.len().min(EDITS_SHOWN)].join("; ")
        )
    });
    kept.chain(left_out).chain(edited).collect()
}
