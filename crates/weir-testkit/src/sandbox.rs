//! A temporary folder, and the clean-up of everything that was started or mounted in it.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use rustix::fs::{Dir, FileType, Mode, OFlags, ResolveFlags, openat2};

use crate::janitor::{self, MARK};

const LOG_TAIL_LINES: usize = 60;

/// A folder whose processes, mounts and files go when this is dropped, when the test's process
/// dies, or when its lifetime is over. Set `WEIR_TEST_KEEP=1` to keep the files.
pub struct Sandbox {
    root: PathBuf,
    janitor: Child,
}

impl Sandbox {
    /// Ends before nextest's limit does, since a thread that hangs in a mount cannot be killed.
    pub const TEST_LIFETIME: Duration = Duration::from_secs(400);

    pub fn new(lifetime: Duration) -> Sandbox {
        let folder = tempfile::Builder::new().prefix("weir-test-").tempdir();
        let root = folder.expect("make a temporary folder").keep();
        let root = root.canonicalize().expect("resolve the temporary folder");
        let janitor =
            janitor::start(&root, crate::wait::stretched(lifetime)).expect("start a janitor");
        Sandbox { root, janitor }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// A command that runs in this folder, and is killed with it, children and all.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        command.env(MARK, &self.root).env("NO_COLOR", "1").current_dir(&self.root);
        command
    }

    /// What is mounted under this folder now.
    pub fn mounts(&self) -> Vec<PathBuf> {
        janitor::mounts_under(&self.root)
    }

    /// Every ordinary file under `folder`. Mounts are not entered, since they may hang.
    pub fn files_under(&self, folder: &Path) -> Vec<PathBuf> {
        let Ok(top) = fs::File::open(folder) else { return Vec::new() };
        let (mut files, mut folders) = (Vec::new(), vec![PathBuf::from(".")]);
        while let Some(below) = folders.pop() {
            // The kernel refuses a mount, also one that a server is making just now.
            let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
            let opened = openat2(&top, &below, flags, Mode::empty(), ResolveFlags::NO_XDEV);
            for entry in opened.and_then(Dir::new).into_iter().flatten().flatten() {
                let name = OsStr::from_bytes(entry.file_name().to_bytes());
                match entry.file_type() {
                    FileType::Directory if name != "." && name != ".." => {
                        folders.push(below.join(name))
                    }
                    FileType::RegularFile => {
                        files.push(folder.join(&below).join(name).components().collect())
                    }
                    _ => {}
                }
            }
        }
        files.sort();
        files
    }

    /// The path and text of every `*.log` file in this folder, or in one named `logs`.
    pub fn logs(&self) -> Vec<(PathBuf, String)> {
        let read = |path| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
        self.files_under(&self.root)
            .into_iter()
            .filter(|path| path.extension() == Some("log".as_ref()))
            .filter(|path| path.parent().is_some_and(|p| p == self.root || p.ends_with("logs")))
            .map(|path| (path.clone(), read(path)))
            .collect()
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for (path, text) in self.logs() {
                let lines: Vec<_> = text.lines().collect();
                let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINES)..];
                eprintln!("──── end of {}\n{}", path.display(), tail.join("\n"));
            }
        }
        // This closes the janitor's input, which sets it to work.
        let _ = self.janitor.wait();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::server::Server;
    use crate::{Running, wait_until};

    fn detached(sandbox: &Sandbox) -> Server {
        let mut command = sandbox.command("sh");
        command.args(["-c", "setsid sh -c 'echo $$ > pid; kill -STOP $$' &"]);
        Running::spawn(sandbox, command).succeeds();
        Server::new(crate::wait_for("its id", || {
            fs::read_to_string(sandbox.root().join("pid")).ok()?.trim().parse().ok()
        }))
    }

    #[test]
    fn it_takes_its_own_processes_and_files_with_it_and_no_others() {
        let [ours, other] = [(); 2].map(|()| Sandbox::new(Sandbox::TEST_LIFETIME));
        let (inside, outside, root) = (detached(&ours), detached(&other), ours.root.clone());
        drop(ours);
        wait_until("its process to end", || inside.has_ended());
        assert!(!root.exists() && !outside.has_ended());
    }

    #[test]
    fn one_that_is_overdue_ends_its_processes_and_keeps_its_files() {
        let sandbox = Sandbox::new(Duration::from_secs(5));
        let mut command = sandbox.command("sleep");
        command.arg("400");
        Running::spawn(&sandbox, command).fails();
        assert!(sandbox.root().exists());
    }
}
