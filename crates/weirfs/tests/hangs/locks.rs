//! Waits for locks that signals keep ending.

use super::*;

/// Its timer is quicker than any round trip.
const SIGNALLED: &str = "
import fcntl
signal.signal(signal.SIGALRM, lambda *_: None)
file = open('lock')
print('open', flush=True), input()
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)";

#[test]
fn a_free_lock_is_taken_under_a_timer_that_is_quicker_than_the_catalog() {
    let cluster = small("", "1GiB").start();
    cluster.shell(0, "touch lock").succeeds();
    let lock = "
for _ in range(200): fcntl.flock(file, fcntl.LOCK_EX), fcntl.flock(file, fcntl.LOCK_UN)
signal.setitimer(signal.ITIMER_REAL, 0)";
    let mut locker = python(&cluster, 0, "w", &format!("{SIGNALLED}{lock}"));
    locker.send_line("");
    locker.succeeds();
}

#[test]
fn waits_for_a_lock_that_signals_end_during_a_cut_leave_nothing_behind() {
    let cluster = small("", "1GiB").arg("--timeout=120s").start();
    cluster.shell(0, "touch lock").succeeds();
    let lock = "
import ctypes
flock, ended, began = ctypes.CDLL(None).flock, 0, time.monotonic()
while time.monotonic() < began + 5: ended += flock(file.fileno(), fcntl.LOCK_EX) != 0
signal.setitimer(signal.ITIMER_REAL, 0)
print('ended', ended > 0, flush=True), input()
fcntl.flock(file, fcntl.LOCK_EX)";
    let mut lockers = [(); 4].map(|()| python(&cluster, 0, "w", &format!("{SIGNALLED}{lock}")));
    lockers.iter_mut().for_each(|locker| drop(locker.wait_for_output("open")));
    [1, 2].into_iter().for_each(|node| cluster.pause(node));
    let before = cluster.resident_bytes(0);
    lockers.iter_mut().for_each(|locker| locker.send_line(""));
    lockers.iter_mut().for_each(|locker| drop(locker.wait_for_output("ended True")));
    let grown = cluster.resident_bytes(0).saturating_sub(before);
    assert!(grown < 8 << 20, "the server has grown by {grown} bytes");
    [1, 2].into_iter().for_each(|node| cluster.resume(node));
    lockers.iter_mut().for_each(|locker| locker.send_line(""));
    lockers.into_iter().for_each(|locker| drop(locker.succeeds()));
}
