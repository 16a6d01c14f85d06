//! Calls that move a descriptor's offset, while something else uses that descriptor.

use crate::*;

/// Runs `sharing.c` as a task, with these arguments, and gives what it prints.
fn share(cluster: &Cluster, arguments: &str) -> String {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/calls/sharing.c");
    cluster.shell(0, &format!("cc -O2 -pthread {source} -o $SCRATCH/sharing")).succeeds();
    cluster.task(0, "write", &format!("$SCRATCH/sharing {arguments}")).succeeds()
}

/// Its writers have rings beside threads.
fn declared() -> Cluster {
    Cluster::start(WEIR, "steps.write.raw_closes = false")
}

fn assert_rotates(by: &str) {
    let cluster = declared();
    let count: u64 = share(&cluster, &format!("rotate {by}")).trim().parse().unwrap();
    look(&cluster, &format!("cat * | cmp - <(seq -f %015.0f 0 {})", count - 1));
}

#[test]
fn another_threads_dup2_misplaces_no_write() {
    assert_rotates("thread");
}

#[test]
fn a_signal_handlers_dup2_misplaces_no_write() {
    assert_rotates("handler");
}

#[test]
fn a_duplicate_that_gets_a_closing_number_writes_to_its_own_file() {
    assert_eq!(share(&declared(), "reuse thread"), "0\n");
}

#[test]
fn so_does_one_that_gets_the_number_of_a_raw_close() {
    assert_eq!(share(&after("true"), "reuse raw"), "0\n");
}

#[test]
fn there_is_no_gap_below_an_offset_that_threads_share() {
    assert_eq!(share(&declared(), "share thread"), "0\n");
}

#[test]
fn there_is_no_gap_below_an_offset_that_processes_share() {
    assert_eq!(share(&declared(), "share process"), "0\n");
}

#[test]
fn a_second_open_shows_no_gap_below_an_offset_that_processes_share() {
    assert_eq!(share(&declared(), "reopen process"), "0\n");
}

#[test]
fn sendfile_shows_no_gap_below_an_offset_that_processes_share() {
    assert_eq!(share(&declared(), "reopen process cached"), "0\n");
}

/// Writes half of `a`, and sends its descriptor to a worker, which runs `work` once the sender has closed its own.
fn hand_over(work: &str) -> Cluster {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'a', commit = 'close' }]");
    let code = format!(
        "import socket
(ours, theirs), (go, says_go) = socket.socketpair(), os.pipe()
if not os.fork(): os.read(go, 1); {work}; os._exit(0)
theirs.close(); fd = os.open('a', os.O_WRONLY | os.O_CREAT); os.write(fd, b'one ')
socket.send_fds(ours, [b'x'], [fd]); os.close(fd); os.write(says_go, b'x'); os.wait()"
    );
    python_task(&cluster, 0, "w", &code).wait();
    cluster
}

#[test]
fn a_descriptor_that_dies_in_a_socket_fails_its_file() {
    hand_over("os.kill(os.getpid(), 9)").task(1, "look", "cat a").fails_with(EIO);
    let cluster = hand_over("os.write(socket.recv_fds(theirs, 1, 1)[1][0], b'two')");
    assert_eq!(look(&cluster, "cat a"), "one two");
}

#[test]
fn a_descriptor_that_comes_back_or_could_not_be_sent_fails_nothing() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'a', commit = 'close' }]");
    let code = "import socket
ours, theirs = socket.socketpair(); fd = os.open('a', os.O_WRONLY | os.O_CREAT)
socket.send_fds(ours, [b'x'], [fd, fd]); os.close(fd)
one, two = socket.recv_fds(theirs, 1, 2)[1]; os.close(one); theirs.close()
try: socket.send_fds(ours, [b'x'], [two])
except BrokenPipeError: os.write(two, b'whole'); os.close(two)";
    python_task(&cluster, 0, "w", code).succeeds();
    assert_eq!(look(&cluster, "cat a"), "whole");
}
