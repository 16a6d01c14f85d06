//! Programs and servers that die or misbehave while a ring is in use.

use weir_testkit::{Signal, wait_until};

use crate::{builder, builder_with, cluster, python};

#[test]
fn a_writer_killed_in_full_flight_fails_its_file_and_tears_nothing() {
    let cluster = builder_with("handles_errors = true").start();
    for count in [100, 4096, 70_001, 250_000] {
        let path = format!("{count}.short");
        let follow = format!("fd = reading('{path}'); print('reading'); read_rest(fd)");
        let mut reader = python(&cluster, 1, "r", &follow);
        let mut writer = python(&cluster, 0, "w", &format!("write_for_ever('{path}', {count})"));
        writer.wait_for_output("writing");
        reader.wait_for_output("reading");
        writer.signal_group(Signal::KILL);
        assert_eq!(reader.succeeds(), "reading\nEIO\n");
    }
}

#[test]
fn a_writer_that_exits_without_closing_loses_nothing_and_one_that_exits_1_fails() {
    let cluster = cluster();
    let write = |path, status| format!("fill(writing('{path}'), 3_000_001); os._exit({status})");
    python(&cluster, 0, "w", &write("a.stream", 0)).succeeds();
    python(&cluster, 0, "w", &write("b.stream", 1)).fails();
    assert_eq!(python(&cluster, 1, "r", "read_all('a.stream')").succeeds(), "3000001\n");
    cluster.wait_state(1, "b.stream", "failed");
}

#[test]
fn fsync_covers_what_was_in_the_ring() {
    let cluster = cluster();
    let program = "fd = writing('a.stream'); fill(fd, 3_000_001); os.fsync(fd); pause()";
    let mut writer = python(&cluster, 0, "w", program);
    writer.wait_for_output("paused");
    cluster.kill(0);
    cluster.wait_state(1, "a.stream", "failed");
    cluster.shell(1, "$WEIR salvage a.stream $SCRATCH/a").succeeds();
    assert_eq!(std::fs::metadata(cluster.scratch().join("a")).unwrap().len(), 3_000_001);
}

#[test]
fn programs_get_errors_when_their_server_dies() {
    let cluster = builder().nodes(5).start();
    let mut writer = python(&cluster, 0, "w", "write_for_ever('a.stream', PAGE)");
    let mut reader = python(
        &cluster,
        0,
        "r",
        "fd = reading('a.stream'); print('reading')\nwhile take(fd): pass",
    );
    writer.wait_for_output("writing");
    reader.wait_for_output("reading");
    cluster.kill(0);
    // A call that is in the mount just then is aborted, and a later one finds it gone.
    for said in [writer.fails(), reader.fails()] {
        assert!(["[Errno 103]", "[Errno 107]"].iter().any(|errno| said.contains(errno)), "{said}");
    }
}

#[test]
fn a_dead_servers_ring_does_not_catch_the_next_file() {
    let cluster = cluster();
    let mut writer = python(&cluster, 0, "w", "reuse_descriptor_of_dead_server('a.stream')");
    writer.wait_for_output("paused");
    cluster.kill(0);
    writer.send_line("");
    // The task fails with its server, so the program's own word must do.
    writer.wait_for_output("kept apart");
    writer.fails();
}

#[test]
fn a_failed_file_gives_an_error_in_place_of_bytes_read_ahead() {
    let cluster = builder_with("handles_errors = true").start();
    let mut writer = python(&cluster, 0, "w", "write_all('a.stream', 8 * MIB, PAGE, True)");
    writer.wait_for_output("paused");
    let program = "fd = reading('a.stream'); print('reading')
while os.getxattr('a.stream', 'user.weir.state') == b'growing':
    refusal(lambda: take(fd, 1)); time.sleep(0.002)
time.sleep(0.1); print(refusal(lambda: take(fd)))";
    let mut reader = python(&cluster, 1, "r", program);
    reader.wait_for_output("reading");
    writer.signal_group(Signal::KILL);
    assert_eq!(reader.succeeds(), "reading\nEIO\n");
}

#[test]
fn a_writer_stalls_while_memory_is_full_and_loses_nothing() {
    let cluster = builder().memory("32MiB").spill("0").start();
    python(&cluster, 0, "w", "write_all('a.stream', 14 * MIB)").succeeds();
    let mut writer = python(&cluster, 0, "w", "write_all('b.stream', 14 * MIB)");
    cluster.wait_state(1, "b.stream", "growing");
    writer.assert_blocked();
    std::fs::remove_file(cluster.path(1, "a.stream")).unwrap();
    writer.succeeds();
    assert_eq!(python(&cluster, 1, "r", "read_all('b.stream')").succeeds(), "14680064\n");
}

#[test]
fn a_program_that_scribbles_on_its_rings_harms_only_its_own_growing_files() {
    let cluster = cluster();
    python(&cluster, 0, "w", "fill(writing('kept.once'), 8 * MIB)").succeeds();
    let mut neighbour =
        python(&cluster, 0, "w", "fd = writing('b.stream'); pause(); fill(fd, 8 * MIB)");
    neighbour.wait_for_output("paused");
    let mut scribbler = python(&cluster, 0, "r", "print('begun'); scribble('own'); print('ended')");
    scribbler.wait_for_output("begun");
    neighbour.send_line("");
    scribbler.wait_for_output("ended");
    neighbour.succeeds();
    for path in ["kept.once", "b.stream"] {
        assert_eq!(
            python(&cluster, 0, "w", &format!("read_all('{path}')")).succeeds(),
            "8388608\n"
        );
    }
    assert!(cluster.crashed_nodes().is_empty());
    cluster.wait_healthy();
}

#[test]
fn rings_are_few_and_are_freed_when_idle() {
    let cluster = builder().memory("64MiB").start();
    let mut writer = python(&cluster, 0, "w", "many_files(100); pause()");
    let output = writer.wait_for_output("paused");
    let numbers: Vec<u64> = output.lines().filter_map(|line| line.parse().ok()).collect();
    assert_eq!(numbers[0], 0, "small files had a ring");
    assert!(numbers[1] > 0);
    let maps = format!("/proc/{}/maps", cluster.pid(0));
    let rings = || std::fs::read_to_string(&maps).unwrap().matches("memfd:weir-ring").count();
    assert!(rings() <= 4, "rings of 1 MiB took more than a sixteenth of memory");
    wait_until("the rings are freed", || rings() == 0);
}

/// Each signal used to start the ring's wait afresh, so it was never handed to the dead mount.
#[test]
fn a_follower_with_a_fast_timer_gets_an_error_when_its_server_dies() {
    let cluster = builder().nodes(4).start();
    let mut writer = python(&cluster, 0, "w", "fill(writing('a.stream'), 4 * MIB); pause()");
    writer.wait_for_output("paused");
    let program = "signal.signal(signal.SIGALRM, lambda *_: None); fd = reading('a.stream')
signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
while os.lseek(fd, 0, os.SEEK_CUR) < 4 * MIB: take(fd)
print('following')
try: take(fd)
finally: signal.setitimer(signal.ITIMER_REAL, 0)";
    let mut reader = python(&cluster, 1, "r", program);
    reader.wait_for_output("following");
    cluster.kill(1);
    let said = reader.fails();
    let errnos = [libc::ECONNABORTED, libc::ENOTCONN];
    assert!(errnos.iter().any(|errno| said.contains(&format!("[Errno {errno}]"))), "{said}");
}

/// The signal comes within the 20 ms for which a wait stays in the ring.
#[test]
fn a_wait_in_a_ring_ends_only_for_a_listed_signal_and_that_fails_the_task() {
    for (keys, printed, status) in [("", "4096\n", 0), ("interrupts = ['ALRM']", "-1\n", 125)] {
        let cluster = builder_with(keys).start();
        let program = "fd = writing('a.stream'); fill(fd, 4 * MIB); pause(); append(fd)";
        let mut writer = python(&cluster, 0, "w", program);
        writer.wait_for_output("paused");
        let program = "signal.signal(signal.SIGALRM, lambda *_: None); fd = reading('a.stream')
while os.lseek(fd, 0, os.SEEK_CUR) < 4 * MIB: take(fd)
page = ctypes.create_string_buffer(PAGE); print('following')
signal.setitimer(signal.ITIMER_REAL, 0.005, 0.1); got = LIBC.read(fd, page, PAGE)
signal.setitimer(signal.ITIMER_REAL, 0); print(got)";
        let mut reader = python(&cluster, 1, "r", program);
        reader.wait_for_output("following");
        match status {
            0 => reader.assert_blocked(),
            _ => drop(reader.wait_for_output(printed)),
        }
        writer.send_line("");
        let ended = reader.wait();
        assert!(ended.stdout.ends_with(printed) && ended.status.code() == Some(status), "{ended}");
    }
}
