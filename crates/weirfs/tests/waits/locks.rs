//! Waits for locks, under signals and through cuts.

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
    let mut locker = python_task(&cluster, 0, "w", &format!("{SIGNALLED}{lock}"));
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
    let mut lockers =
        [(); 4].map(|()| python_task(&cluster, 0, "w", &format!("{SIGNALLED}{lock}")));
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

mod as_root {
    use super::*;

    /// The cut finds about half of them with the catalog's grant, and yet to see their files afresh.
    #[test]
    fn a_lock_is_not_granted_once_its_node_has_been_lost() {
        let cluster = small("", "1GiB").separate_networks().start();
        cluster.shell(0, "touch lock held").succeeds();
        // This one is free only once the node has been retired.
        let mut holder = cluster.shell(0, "flock held sh -c 'echo held; read -r _'");
        holder.wait_for_output("held");
        let lost = cluster.scratch().join("lost");
        let lock = format!(
            "import fcntl
file = open('lock')
for turn in range(1 << 30):
    fcntl.flock(file, fcntl.LOCK_SH)
    if os.path.exists({lost:?}): print('granted', flush=True); break
    if turn == 20: print('locking', flush=True)
    fcntl.flock(file, fcntl.LOCK_UN)"
        );
        let mut lockers = [(); 16].map(|()| python_task(&cluster, 0, "w", &lock));
        lockers.iter_mut().for_each(|locker| drop(locker.wait_for_output("locking")));
        cluster.network().partition(&[0], &[1, 2]);
        cluster.shell(1, "flock held true").succeeds();
        std::fs::write(lost, "").unwrap();
        cluster.network().heal();
        lockers.into_iter().for_each(|locker| assert_eq!(locker.wait().stdout, "locking\n"));
    }

    /// The catalog grants the lock, which then waits for the bytes of an update whose holders are paused.
    #[test]
    fn a_lock_that_waits_for_an_update_is_not_granted_once_its_node_has_been_lost() {
        let cluster = small("", "1GiB").nodes(5).separate_networks().start();
        cluster.task(0, "w", "echo old > f; touch held").succeeds();
        let lost = cluster.scratch().join("lost");
        let lock = format!(
            "import fcntl
file = open('f'); print('open', flush=True); input()
fcntl.flock(file, fcntl.LOCK_EX)
if os.path.exists({lost:?}): print('granted', flush=True)"
        );
        let mut lockers =
            Vec::from_iter((0..5).map(|node| python_task(&cluster, node, "w", &lock)));
        lockers.iter_mut().for_each(|locker| drop(locker.wait_for_output("open")));
        cluster.task(0, "w", "echo new > f").succeeds();
        let listing = cluster.weir(&["ls", "f"]).succeeds();
        let words = Vec::from_iter(listing.split([' ', ',', '\n']));
        let (holders, others): (Vec<_>, Vec<_>) =
            (0..5).partition(|&node| words.contains(&cluster.name(node)));
        let (cut, mut locker) = (others[0], lockers.remove(others[0]));
        // This one is free only once the node has been retired.
        let mut holder = cluster.shell(cut, "flock held sh -c 'echo held; read -r _'");
        holder.wait_for_output("held");
        holders.iter().for_each(|&node| cluster.pause(node));
        locker.send_line("");
        let taken = "while flock -ns f true; do sleep .1; done; ls";
        cluster.shell(cut, &format!("timeout 5 sh -c '{taken}' || true")).succeeds();
        cluster.network().partition(&[cut], &[&holders, &others[1..]].concat());
        holders.iter().for_each(|&node| cluster.resume(node));
        cluster.shell(others[1], "flock held true").succeeds();
        std::fs::write(lost, "").unwrap();
        cluster.network().heal();
        assert_eq!(locker.wait().stdout, "open\n");
    }
}
