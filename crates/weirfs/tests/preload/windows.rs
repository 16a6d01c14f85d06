//! Reads in no order come from a sealed copy, with no rule, and give what a plain file's give.

use weir_testkit::{Cluster, wait_until};

use crate::sealed::copies;
use crate::{builder, python};

fn cluster_with(paths: &[&str]) -> Cluster {
    let cluster = builder().memory("256MiB").start();
    for path in paths {
        python(&cluster, 0, "w", &format!("write_all('{path}', 6_000_001, 65536)")).succeeds();
    }
    cluster
}

fn run(cluster: &Cluster, step: &str, call: &str) -> weir_testkit::Running {
    python(cluster, 0, step, call)
}

#[test]
fn seeded_reads_beside_threads_forks_dup2_and_signals_match_a_plain_file() {
    let cluster = cluster_with(&["0.once", "1.whole"]);
    cluster.shell(0, "cp 1.whole $SCRATCH/plain").succeeds();
    let plain = cluster.scratch().join("plain");
    for (seed, path) in ["0.once", "1.whole"].into_iter().enumerate() {
        let wander =
            |path| run(&cluster, "r", &format!("wander_in_threads('{path}', {seed})")).succeeds();
        let expected = wander(plain.to_str().unwrap()).replace("by the", "past the");
        assert_eq!(wander(path), expected, "seed {seed}");
    }
}

#[test]
fn what_is_read_through_a_window_counts_to_the_byte() {
    let cluster = cluster_with(&["a.once", "b.once"]);
    run(&cluster, "r", "read_backwards('a.once', 4097)").succeeds();
    run(&cluster, "r", "read_backwards('b.once', 4096)").succeeds();
    wait_until("it is freed", || std::fs::File::open(cluster.path(1, "b.once")).is_err());
    assert_eq!(cluster.shell(1, "cat a.once | wc -c").succeeds(), "6000001\n");
}

#[test]
fn a_window_shows_its_tasks_change_and_what_a_lock_brings() {
    let cluster = cluster_with(&["a.whole", "b"]);
    assert_eq!(run(&cluster, "r", "change_beside_a_window('a.whole')").succeeds(), "b'new'\n");
    let mut reader = run(&cluster, "other", "lock_beside_a_window('b')");
    reader.wait_for_output("reading");
    let change = "printf new | flock b dd of=b bs=4096 seek=1 conv=notrunc";
    cluster.task(1, "w", change).succeeds();
    std::fs::write(cluster.scratch().join("changed"), "").unwrap();
    assert_eq!(reader.succeeds(), "reading\nb'new'\n");
}

#[test]
fn no_copy_takes_the_addresses_of_a_program_under_a_limit() {
    let cluster = cluster_with(&["a.whole"]);
    let program = "import resource
resource.setrlimit(resource.RLIMIT_AS, (1 << 40, 1 << 40))
fd = os.open('a.whole', os.O_RDONLY)
for n in range(5000): os.pread(fd, 50, n * n * 7919 % 5_000_000)
print('weir-file' in open('/proc/self/maps').read())";
    assert_eq!(run(&cluster, "r", program).succeeds(), "False\n");
}

#[test]
fn a_copy_goes_once_its_file_is_closed() {
    let cluster = cluster_with(&["a.whole"]);
    let mut reader = run(&cluster, "r", "close_a_window('a.whole')");
    assert_eq!(reader.wait_for_output("\n"), "False\n");
    wait_until("the copy has gone", || copies(&cluster, 0) == 0);
}
