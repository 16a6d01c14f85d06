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
    assert_eq!(python(&cluster, 1, "check", look).succeeds(), "b'y'\n");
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
    let mut reader = python(&cluster, 0, "check", prefetch);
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
    let mut reader = python(&cluster, 0, "check", wait);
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
fn a_retry_sees_and_clears_deep_leftovers() {
    let cluster = small("", "1GiB").start();
    let line = "if [ -e $SCRATCH/again ]; then [ ! -e d ]; ls; mkdir e; mv -T e d; ls -R; else
        touch $SCRATCH/again; p=$(printf 'd/%.0s' {1..600}); mkdir -p $p; echo x > ${p}f; exit 1; fi";
    cluster.task(0, "work", line).fails();
    let finished = cluster.task(0, "work", line).wait();
    assert_eq!(finished.stdout, ".:\nd\n\n./d:\n", "{finished}");
}
