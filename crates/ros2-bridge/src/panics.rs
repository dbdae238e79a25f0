//! Without one of DDS's threads the bridge would run on and carry nothing. So a panic ends it, and a supervisor restarts it.

use rille_program::logging;

pub fn end_the_process() {
    std::panic::set_hook(Box::new(|panic| {
        if panic.payload_as_str().is_some_and(is_self_join) {
            return tracing::debug!("{panic}");
        }
        tracing::error!("{panic}");
        logging::finish();
        std::process::exit(1)
    }));
}

/// A thread of RustDDS joins itself if it is the last to let go of its participant. The bridge no longer needs that one.
fn is_self_join(message: &str) -> bool {
    message.starts_with("failed to join thread: Resource deadlock")
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};
    use std::sync::mpsc::channel;
    use std::thread::{JoinHandle, spawn};

    use super::*;

    #[test]
    fn a_thread_that_joins_itself_is_told_from_other_panics() {
        let ((give, take), (tell, hear)) = (channel::<JoinHandle<()>>(), channel());
        let thread = spawn(move || {
            let itself = take.recv().unwrap();
            tell.send(catch_unwind(AssertUnwindSafe(|| itself.join())).unwrap_err()).unwrap();
        });
        give.send(thread).unwrap();
        assert!(is_self_join(hear.recv().unwrap().downcast_ref::<String>().unwrap()));
        assert!(!is_self_join("poll failed: Interrupted system call"));
    }
}
