//! What a server keeps for one program stays bounded, and forgets nothing that an answer depends on.

use crate::*;

#[test]
fn an_archiver_that_took_thousands_of_sizes_so_far_cannot_store_the_first_cut_short() {
    let rules = r#"files = [{ path = "raw/*", writer = "w" }]"#;
    let cluster = Cluster::builder(WEIR, rules).memory("256MiB").start();
    let write =
        format!("mkdir raw; for n in {{0..99}}; do echo > raw/$n; done; {PAUSE}; echo >> raw/0");
    let writer = paused(cluster.task(0, "w", &write));
    // A task has one record for all its processes.
    let pack = r#"measure = lambda: [os.lstat(f"raw/{n}").st_size for n in range(100)]
sizes = measure()
for _ in range(42):
    if not os.fork(): measure(); os._exit(0)
for _ in range(42): os.wait()
print("paused"); input()
first = os.open("raw/0", os.O_RDONLY); os.read(first, sizes[0]); os.close(first)"#;
    let archiver = paused(cluster.task(0, "w", &python(pack)));
    resumed(writer).succeeds();
    resumed(archiver).fails_with(EIO);
}

#[test]
fn a_wait_for_a_folder_lasts_while_a_program_that_has_made_thousands_fills_it() {
    let cluster = Cluster::builder(WEIR, "").memory("256MiB").start();
    let fill = r#"from concurrent.futures import ThreadPoolExecutor
make = lambda top: [os.mkdir(f"{top}/{name}") for name in ["", *range(130)]]
list(ThreadPoolExecutor(32).map(make, range(32)))
os.mkdir("last"); open("last/a", "w").close(); print("paused"); input()"#;
    let maker = paused(cluster.shell(0, &python(fill)));
    cluster.wait_state(0, "last/a", "committed");
    cluster.weir(&["wait", "--timeout", "2s", "last"]).fails();
    resumed(maker).succeeds();
    cluster.weir(&["wait", "last"]).succeeds();
}

#[test]
fn a_task_that_reads_back_its_own_files_keeps_its_server_within_its_memory() {
    let cluster = Cluster::builder(WEIR, "").memory("64MiB").start();
    cluster.task(0, "w", "for n in {1..800}; do echo > $n; read -r < $n; done").succeeds();
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(0))).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_mib = peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10;
    assert!(peak_mib <= 64 + 96, "{peak_mib} MiB");
}
