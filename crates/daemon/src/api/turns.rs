//! Has calls read one at a time, so that a pose waits for one of them and not for a thousand.

use std::sync::Arc;

use tokio::sync::Mutex;

use crate::shared::Shared;

/// After a read of more than this, the radio and the other calls come before the next read.
const LIGHT_BYTES: usize = 4 << 10;

/// A queue of readers.
#[derive(Clone)]
pub struct Turns {
    shared: Arc<Shared>,
    turn: Arc<Mutex<()>>,
}

impl Turns {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, turn: Arc::default() }
    }

    /// Runs `read` after all that were given before. It returns its result, and how many bytes that has.
    ///
    /// The caller must not be the body of a reply, which is not polled while its client does not read.
    pub async fn take<T>(&self, read: impl FnOnce(&Shared) -> (T, usize)) -> T {
        let _turn = self.turn.lock().await;
        let (result, bytes) = read(&self.shared);
        if bytes > LIGHT_BYTES {
            self.shared.give_way().await;
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use rille_types::{NodeDir, NodeId, TeamKey};

    use super::*;
    use crate::clock::Clock;
    use crate::directory::{Identity, create_node};

    #[tokio::test]
    async fn the_driver_has_a_turn_after_each_heavy_read() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = NodeDir::new(scratch.path());
        let team = "format = 1\nname = 'test'\nnode = [{ name = 'a' }, { name = 'b' }]";
        create_node(&dir, team, &TeamKey([7; 32]), NodeId(0)).unwrap();
        let shared =
            Arc::new(Shared::new(Identity::read(&dir).unwrap(), dir, Clock::start(Default::default())));
        shared.start_boot().await.unwrap();

        let (turns, reads) = (Turns::new(shared.clone()), Arc::new(AtomicUsize::new(0)));
        for bytes in [LIGHT_BYTES, LIGHT_BYTES + 1].repeat(100) {
            let (turns, reads) = (turns.clone(), reads.clone());
            tokio::spawn(
                async move { turns.take(move |_| (reads.fetch_add(1, Ordering::Relaxed), bytes)).await },
            );
        }
        for turn in 1..=100 {
            shared.input_given().await;
            assert_eq!(reads.load(Ordering::Relaxed), 2 * turn);
            shared.end_turn();
        }
    }
}
