//! Mounting.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;

use fuser::{BackgroundSession, Config, MountOption, Session, SessionACL};

use crate::fs::Fs;
use crate::fuse::dispatch::Edge;
use crate::fuse::turns::Turns;
use crate::library::rings::Rings;

#[derive(Clone, Debug)]
pub struct Options {
    /// Serve every user, and not only the one who started the server.
    pub allow_other: bool,
    /// How many threads take requests from the kernel. None of them ever waits.
    pub threads: usize,
}

/// It serves the [kept](crate::Kept) mount if there is one, and otherwise mounts `path`.
pub(crate) fn mount(
    fs: Arc<Fs>,
    rings: Arc<Rings>,
    path: &Path,
    options: &Options,
) -> io::Result<BackgroundSession> {
    let mut config = Config::default();
    config.mount_options = vec![
        MountOption::FSName("weir".into()),
        MountOption::Subtype("weir".into()),
        MountOption::NoAtime,
    ];
    config.acl = if options.allow_other { SessionACL::All } else { SessionACL::Owner };
    config.n_threads = Some(options.threads.max(1));
    config.clone_fd = true;
    let turns = Arc::new(Turns::new(options.threads.max(1)));
    let edge = Edge { fs: fs.clone(), turns: turns.clone(), backlog: Arc::default(), rings };
    let session = match fs.kept.descriptors() {
        Some([_, device]) => super::resumption::resume(edge, device, config)?,
        None => Session::new(edge, path, &config)?,
    };
    fs.kept.hold(session.as_fd())?;
    drop(turns.device.set(session.as_fd().try_clone_to_owned()?));
    drop(fs.kernel.set(session.notifier()));
    session.spawn()
}
