//! logind may kill all that a login started when it ends. It spares only the units of a user who lingers.

use std::ffi::OsStr;
use std::process::Command;
use std::sync::LazyLock;

static CAN_BE_LEFT: LazyLock<bool> = LazyLock::new(|| {
    let user = rustix::process::geteuid().as_raw().to_string();
    let ask = || Command::new("loginctl").args(["show-user", "--property=Linger", &user]).output();
    std::env::var_os("XDG_SESSION_ID").is_some()
        && ask().is_ok_and(|said| said.stdout.trim_ascii() == b"Linger=yes")
        && in_own_unit("true").output().is_ok_and(|tried| tried.status.success())
});

/// A command that becomes `program`, outside this login if it can.
pub fn outliving(program: impl AsRef<OsStr>) -> Command {
    if *CAN_BE_LEFT { in_own_unit(program) } else { Command::new(program) }
}

fn in_own_unit(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("systemd-run");
    command.args(["--user", "--scope", "--quiet", "--collect", "--"]).arg(program);
    command
}
