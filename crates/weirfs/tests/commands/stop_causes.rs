//! A server's log says what stopped it.

use weir_testkit::{Signal, wait_until};

use super::*;

#[test]
fn a_signal_is_logged_with_its_sender() {
    let cluster = night();
    cluster.stop(0);
    assert_says(&cluster.logs(), &[&format!("sent SIGTERM by process {} (", std::process::id())]);
}

#[test]
fn a_commands_request_is_logged_with_its_address() {
    let cluster = night();
    cluster.down();
    assert_eq!(cluster.logs().matches("was told to stop by a command at 127.0.0.1:").count(), 3);
}

#[test]
fn a_server_under_nohup_outlasts_a_hangup() {
    let cluster = night();
    cluster.stop(0);
    let mut command = cluster.command("nohup");
    command.args([WEIR, "node", "--name", cluster.name(0)]);
    let server = cluster.spawn(command);
    wait_until("it to run", || server.stderr().contains(" runs node "));
    server.signal(Signal::HUP);
    cluster.wait_healthy();
    cluster.task(0, "ingest", "echo 1 > a").succeeds();
    server.signal(Signal::TERM);
    assert_says(&server.wait().stderr, &["sent SIGTERM"]);
}
