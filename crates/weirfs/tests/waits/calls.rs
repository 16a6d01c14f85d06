//! Calls that once never returned, or that stopped others.

use weir_testkit::Signal;

use super::*;

const STREAMED: &str = r#"files = [
    { path = "raw", writer = "ingest", readers = ["check"], stream = true, commit = "close" },
    { path = "sized", writer = "ingest", readers = ["check"], stream = true, commit = { bytes = 1048576 } },
]"#;

#[test]
fn a_page_fault_waits_for_its_own_page_alone() {
    let cluster = small(STREAMED, "1GiB").start();
    let write =
        "exec 3> sized; yes | head -c 16K >&3 || true; read -r; head -c 1008K /dev/zero >&3";
    let mut writer = cluster.task(0, "ingest", write);
    cluster.wait_safe_bytes(1, "sized", 16 << 10);
    let look =
        "print(mmap.mmap(os.open('sized', os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[:1])";
    assert_eq!(python_task(&cluster, 1, "check", look).succeeds(), "b'y'\n");
    writer.send_line("");
    writer.succeeds();
}

#[test]
fn prefetches_of_a_growing_file_hold_no_other_read_up() {
    let cluster = small(STREAMED, "1GiB").start();
    cluster.task(1, "setup", "head -c 1M /dev/zero > table").succeeds();
    let mut writer = cluster.task(0, "ingest", "exec 3> raw; echo x >&3; read -r; cksum table");
    let prefetch = "
raw = os.open('raw', os.O_RDONLY)
def prefetch():
    for page in range(1, 66_000): os.posix_fadvise(raw, page * 4096, 4096, os.POSIX_FADV_WILLNEED)
asking = threading.Thread(target=prefetch)
asking.start(), asking.join(3), print('asked', flush=True)";
    let mut reader = python_task(&cluster, 0, "check", prefetch);
    reader.wait_for_output("asked");
    writer.send_line("");
    writer.succeeds();
    reader.succeeds();
}

#[test]
fn an_earlier_signal_does_not_hide_one_that_ends_the_wait() {
    let cluster = small(STREAMED, "1GiB").start();
    let wait = "
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGUSR1, lambda *_: None)
threading.Thread(target=time.sleep, args=[999], daemon=True).start()
print(os.getpid(), flush=True)
open('raw').read()";
    let mut reader = python_task(&cluster, 0, "check", wait);
    let status = format!("/proc/{}/status", reader.wait_for_output("\n").trim());
    wait_until("the wait", || cluster.weir(&["status"]).stdout.contains("has waited"));
    reader.signal(Signal::USR1);
    wait_until("the first signal", || {
        std::fs::read_to_string(&status).unwrap().contains("ShdPnd:\t0000000000000200")
    });
    reader.assert_blocked();
    reader.signal(Signal::INT);
    reader.fails_with("KeyboardInterrupt");
}

#[test]
fn a_clean_retry_starts_without_deep_leftovers() {
    let cluster = small("steps.work.retry = 'clean'", "1GiB").start();
    let line = "if [ -e $SCRATCH/again ]; then [ ! -e d ]; ls; mkdir e; mv -T e d; ls -R; else
        touch $SCRATCH/again; p=$(printf 'd/%.0s' {1..600}); mkdir -p $p; echo x > ${p}f; exit 1; fi";
    let attempt = || {
        let mut command = cluster.weir_command(Some(0));
        command.args(["run", "--step", "work", "--node", cluster.name(0), "--task", "deep", "--"]);
        command.args(["bash", "-ec", &format!("cd \"$WEIR_MOUNT\"; {line}")]);
        cluster.spawn(command)
    };
    attempt().fails();
    let finished = attempt().wait();
    assert_eq!(finished.stdout, ".:\nd\n\n./d:\n", "{finished}");
}

#[test]
fn a_deep_tree_is_removed() {
    let cluster = small("", "1GiB").start();
    cluster.shell(0, "mkdir -p $(printf 'd/%.0s' {1..900})").succeeds();
    cluster.weir(&["rm", "-r", "d"]).succeeds();
    assert_eq!(cluster.task(1, "look", "ls").succeeds(), "");
}

#[test]
fn a_directory_that_is_to_fire_after_itself_gives_an_error() {
    let rules = r#"files = [{ path = "last*", writer = "flagger" }]
        directories = [
        { path = "scan*", writer = "write", readers = ["read"], commit = { after = ["last{1}"] } },
    ]"#;
    let cluster = small(rules, "1GiB").start();
    cluster.task(0, "write", "mkdir scan1; ln -s scan1 last1").succeeds();
    cluster.task(1, "read", "ls scan1").fails_with("Input/output error");
    cluster.wait_healthy();
}

#[test]
fn a_link_that_finds_no_room_lets_go_of_its_folder() {
    let cluster = small("", "0").start();
    cluster.task(0, "make", "head -c 20M /dev/urandom > old; echo x > other").succeeds();
    let linker = cluster.task(0, "link", "ln old new");
    wait_until("the copy", || cluster.status().more["waits"].to_string().contains("\"new\""));
    cluster.shell(0, "rm other").succeeds();
    linker.fails_with("No space left on device");
    assert_eq!(cluster.state(0, "new"), None);
}

#[test]
fn an_append_to_a_huge_sparse_file_ends() {
    let cluster = small("", "1GiB").start();
    let make =
        "echo hi > f; echo mid | dd of=f bs=1 seek=$((7 << 40 | 5)) status=none; truncate -s 1P f";
    cluster.task(0, "make", make).succeeds();
    (0..3).for_each(|node| drop(cluster.task(node, "append", "echo x >> f").succeeds()));
    let read = "head -c 3 f; dd if=f bs=1 skip=$((7 << 40 | 4)) count=5 status=none; tail -c 7 f";
    assert_eq!(cluster.task(1, "read", read).succeeds(), "hi\n\0mid\n\0x\nx\nx\n");
}

#[test]
fn a_timer_ends_no_wait_while_the_server_is_short_of_descriptors() {
    let cluster = small(STREAMED, "1GiB").start();
    let mut writer = cluster.task(1, "ingest", "exec 3> raw; read -r; echo whole >&3");
    let read = "
signal.signal(signal.SIGALRM, lambda *_: None)
raw = os.open('raw', os.O_RDONLY)
print(os.getpid(), flush=True)
print(os.read(raw, 9))";
    let mut reader = python_task(&cluster, 0, "check", read);
    let pid = reader.wait_for_output("\n").trim().parse().unwrap();
    wait_until("the wait", || cluster.weir(&["status"]).stdout.contains("more bytes"));
    let limit = |most: &str| {
        let line = format!("prlimit --pid={} --nofile={most}:", cluster.pid(0));
        cluster.shell(1, &line).succeeds();
    };
    limit("3");
    weir_testkit::signal(pid, Signal::ALARM);
    reader.assert_blocked();
    limit("1024");
    writer.send_line("");
    writer.succeeds();
    assert!(reader.succeeds().contains("whole"));
}
