use std::fs;
use std::time::Duration;

use weir_testkit::{Running, Sandbox, wait_until};

/// Starts a process that detaches itself as a server does, and returns its pid.
fn start_daemon(sandbox: &Sandbox) -> String {
    let mut command = sandbox.command("bash");
    command.args(["-c", "setsid sleep 600 & echo -n $!"]);
    Running::spawn(sandbox, command).succeeds()
}

fn is_alive(pid: &str) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|text| !text.contains("State:\tZ"))
}

#[test]
fn dropping_a_sandbox_ends_its_own_processes_and_no_others() {
    let [ours, theirs] = [(); 2].map(|()| Sandbox::new(Sandbox::TEST_LIFETIME));
    let (our_daemon, their_daemon) = (start_daemon(&ours), start_daemon(&theirs));
    let root = ours.root().to_owned();
    drop(ours);
    wait_until("the daemon's end", || !is_alive(&our_daemon));
    assert!(is_alive(&their_daemon));
    assert!(!root.exists());
}

#[test]
fn an_overdue_sandbox_ends_its_processes_and_keeps_its_logs() {
    let sandbox = Sandbox::new(Duration::from_secs(3));
    fs::write(sandbox.root().join("n1.log"), "last words").unwrap();
    let daemon = start_daemon(&sandbox);
    wait_until("the daemon's end", || !is_alive(&daemon));
    assert_eq!(sandbox.logs()[0].1, "last words");
}
