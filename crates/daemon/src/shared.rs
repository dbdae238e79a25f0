//! The node, as the driver and the API share it.

use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, anyhow};
use rille_core::{Config, Node, Status};
use rille_types::{BootId, NodeDir, Team, TeamKeys, Time};
use tokio::sync::Notify;

use crate::above::Above;
use crate::boot::Boot;
use crate::clock::Clock;
use crate::directory::{Identity, keep_private, open_disk};
use crate::files::Connections;
use crate::hangups::Revocable;
use crate::rest::Rest;
use crate::room::with_reserve;
use crate::{fingerprint, growth};

/// Why there is no boot just now.
#[derive(Clone, Debug)]
pub struct Down(pub String);

/// All users but that of files run on one thread, so the locks are seldom contended.
pub struct Shared {
    pub identity: Identity,
    pub clock: Clock,
    pub connections: Connections,
    pub revocable: Revocable,
    dir: NodeDir,
    rest: Rest,
    is_path_in_use: bool,
    boot: Mutex<Result<Boot, Down>>,
    link_problems: Mutex<Vec<String>>,
    file_problems: Mutex<Vec<String>>,
    input: Notify,
    turn_ended: Notify,
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("after a panic inside the node, its state cannot be trusted")
}

impl Shared {
    pub fn new(identity: Identity, dir: NodeDir, clock: Clock) -> Self {
        let boot = Mutex::new(Err(Down("the node is starting".to_owned())));
        let (link_problems, file_problems, input, turn_ended) = Default::default();
        let connections = Connections::within_file_limit();
        Self {
            identity,
            clock,
            connections,
            revocable: Revocable::default(),
            dir,
            rest: Rest::default(),
            is_path_in_use: false,
            boot,
            link_problems,
            file_problems,
            input,
            turn_ended,
        }
    }

    /// Has the log overlook what was harmless about the node's last rest.
    pub fn after(self, rest: Rest) -> Self {
        Self { rest, ..self }
    }

    /// Says whether another process may be running a node that has started from the same path.
    pub fn beside_twin(self, is_path_in_use: bool) -> Self {
        Self { is_path_in_use, ..self }
    }

    pub fn team(&self) -> &Team {
        &self.identity.team
    }

    pub fn dir(&self) -> &NodeDir {
        &self.dir
    }

    /// Has this boot and all later ones use `keys`.
    pub fn set_keys(&self, keys: TeamKeys) -> Result<(), Down> {
        *lock(&self.identity.keys) = keys.clone();
        self.give_input(|boot, now| boot.node.set_keys(now, &keys))
    }

    /// Opens the log and starts a new boot.
    pub async fn start_boot(self: &Arc<Self>) -> anyhow::Result<()> {
        self.start_with(Self::open).await
    }

    /// The same after a failed commit. Nobody sees the boot until its first commit shows that the disk works.
    pub async fn start_proven_boot(self: &Arc<Self>) -> anyhow::Result<()> {
        self.start_with(|shared| {
            let (mut boot, clock) = (shared.open()?, shared.clock);
            if let Some(commit) = boot.node.poll_commit(clock.now(), clock.wall_ms()) {
                let outcome = commit.run();
                boot.node.handle_commit(clock.now(), outcome)?;
            }
            Ok(boot)
        })
        .await
    }

    async fn start_with(self: &Arc<Self>, open: fn(&Self) -> anyhow::Result<Boot>) -> anyhow::Result<()> {
        let shared = self.clone();
        let boot = tokio::task::spawn_blocking(move || open(&shared)).await??;
        *lock(&self.boot) = Ok(boot);
        Ok(())
    }

    fn open(&self) -> anyhow::Result<Boot> {
        let bits = getrandom::u64().map_err(|error| anyhow!("the system gave no random bytes: {error}"))?;
        let Identity { team, me, keys, .. } = &self.identity;
        let boot = BootId::from_u64(bits);
        let node = with_reserve(&self.dir, || {
            let disk = open_disk(&self.dir)?
                .overlooking(self.rest.harmless.clone())
                .overlooking_above(Above::seen(&self.dir));
            let cannot_open = || format!("cannot open {}", self.dir.log().display());
            let config = Config {
                team: team.clone(),
                revision: self.identity.revision(),
                keys: lock(keys).clone(),
                me: *me,
                boot,
                clock: self.clock.name(),
                fingerprint: fingerprint::read(&self.dir.log(), self.is_path_in_use)
                    .with_context(cannot_open)?,
            };
            Node::open(config, Arc::new(disk), self.clock.now()).with_context(cannot_open)
        })?;
        keep_private(&self.dir);
        std::thread::sleep(node.start_delay(self.clock.wall_ms()));
        let mut boot = Boot::new(boot, node);
        boot.node.take_chosen_list(growth::chosen(&self.identity).unwrap_or_default());
        boot.above = Above::open(&self.dir).ok();
        Ok(boot)
    }

    /// Lists the harmless changes above the node's directory. If that fails, they only pass for a restore.
    pub fn look_above(&self) {
        if let Ok(Boot { above: Some(above), .. }) = &mut *lock(&self.boot) {
            above.look().ok();
        }
    }

    /// Fails every open call. Until the next boot, calls are told `reason`.
    pub fn end_boot(&self, reason: String) {
        *lock(&self.boot) = Err(Down(reason));
        self.end_turn();
    }

    /// Uses the node without waking the driver: for the driver itself, and for calls that only look.
    pub fn with_boot<T>(&self, action: impl FnOnce(&mut Boot, Time) -> T) -> Result<T, Down> {
        let mut boot = lock(&self.boot);
        let boot = boot.as_mut().map_err(|down| down.clone())?;
        let (now, suspended) = self.clock.now_and_suspended();
        boot.node.follow_suspends(now, suspended, crate::steady::count_suspends);
        Ok(action(boot, now))
    }

    /// For a look that needs no time, and so spares reading the clocks.
    pub fn look<T>(&self, look: impl FnOnce(&Boot) -> T) -> Option<T> {
        lock(&self.boot).as_ref().ok().map(look)
    }

    /// Gives the node an input, after which the driver polls it.
    pub fn give_input<T>(&self, action: impl FnOnce(&mut Boot, Time) -> T) -> Result<T, Down> {
        self.wake_driver();
        self.with_boot(action)
    }

    /// Has the driver poll the node once the caller yields.
    pub fn wake_driver(&self) {
        self.input.notify_one();
    }

    pub fn boot_id(&self) -> Result<BootId, Down> {
        lock(&self.boot).as_ref().map(|boot| boot.id).map_err(Down::clone)
    }

    /// Like [`with_boot`](Self::with_boot), for a caller whose call or subscription belongs to the boot `id`.
    pub fn with_same_boot<T>(
        &self,
        id: BootId,
        action: impl FnOnce(&mut Boot, Time) -> T,
    ) -> Result<T, Down> {
        self.with_boot(|boot, now| (boot.id == id).then(|| action(boot, now)))?
            .ok_or_else(|| self.why_ended())
    }

    /// Returns after [`wake_driver`](Self::wake_driver).
    pub async fn input_given(&self) {
        self.input.notified().await;
    }

    /// Returns once the driver has had a turn, or the boot has ended. Tokio looks at its sockets before that turn.
    ///
    /// Merely yielding is not enough, because a stream's connection wakes it again at once.
    pub async fn give_way(&self) {
        let turn_ended = self.turn_ended.notified();
        if self.give_input(|_, _| ()).is_ok() {
            turn_ended.await;
        }
    }

    /// Lets those go on who have [given way](Self::give_way).
    pub fn end_turn(&self) {
        self.turn_ended.notify_waiters();
    }

    /// What to tell a caller whose boot has ended.
    pub fn why_ended(&self) -> Down {
        self.with_boot(|_, _| ()).err().unwrap_or(Down("the node restarted after a failed commit".to_owned()))
    }

    pub fn set_link_problems(&self, problems: Vec<String>) {
        *lock(&self.link_problems) = problems;
    }

    pub fn set_file_problems(&self, problems: Vec<String>) {
        *lock(&self.file_problems) = problems;
    }

    pub fn status(&self) -> Result<Status, Down> {
        let status = self.with_boot(|boot, now| {
            boot.node.measure_missing();
            boot.node.status(now)
        })?;
        Ok(Status { problems: self.with_link_problems(status.problems), ..status })
    }

    /// The host's problems come before the node's, since they tend to explain them.
    pub fn with_link_problems(&self, problems: Vec<String>) -> Vec<String> {
        [
            lock(&self.link_problems).clone(),
            self.connections.problem().into_iter().collect(),
            problems,
            lock(&self.file_problems).clone(),
        ]
        .concat()
    }
}
