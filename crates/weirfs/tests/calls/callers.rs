//! Callers that are unlike most: barred ones, and 32-bit programs.

use std::time::Duration;

use weir_testkit::poll;
use weir_testkit::scripts::*;

use crate::*;

#[test]
fn a_barred_process_leaves_anothers_current_folder_alone() {
    let cluster = after("mkdir work");
    script(&cluster, r#"cp /bin/bash lookout; mkfifo ready go looked
        weir run --node n1 --step first --task a --daemon lookout -- sh -c '
        ./lookout -c "echo >ready; read <go; ls $N1/work; echo \$? >looked" >/dev/null 2>&1 & cat ready'"#).succeeds();
    let code = "os.chdir('work'); input('paused'); os.getcwd()";
    let healthy = paused(python_task(&cluster, 0, "second", code));
    assert_eq!(script(&cluster, "echo >go; cat looked").succeeds(), "2\n");
    resumed(healthy).succeeds();
}

#[cfg(target_arch = "x86_64")]
#[test]
fn a_listed_reader_of_32_bits_makes_a_folder() {
    let rules = "files = [{ path = 'night/*/*.vis', writer = 'ingest', readers = ['image'] }]";
    let cluster = Cluster::start(WEIR, rules);
    // It exits with the answer to `mkdir(argv[1], 0755)`.
    let code = ".globl _start\n_start: mov $39, %eax; mov 8(%esp), %ebx; mov $0755, %ecx; int $0x80
        mov %eax, %ebx; mov $1, %eax; int $0x80\n";
    std::fs::write(cluster.scratch().join("mkdir.s"), code).unwrap();
    cluster.shell(0, "cd $SCRATCH; cc -m32 -nostdlib -static mkdir.s").succeeds();
    if !cluster.shell(0, "cd $SCRATCH; ./a.out trial").wait().status.success() {
        return eprintln!("this kernel runs no 32-bit programs");
    }
    cluster.task(0, "ingest", "mkdir -p night/1").succeeds();
    cluster.task(1, "image", "$SCRATCH/a.out night/images").succeeds();
    assert_eq!(look(&cluster, "ls night"), "1\nimages\n");
}

#[test]
fn a_dash_script_reads_all_of_its_redirected_output_on_another_node() {
    let rules = "files = [{ path = 'a', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    let mut job = paused(script(
        &cluster,
        "dash -c 'weir run --node n1 --step w -- echo one >$N1/a
        weir run --node n2 --step other -- sh -c \"echo paused; read line\"; echo two >>$N1/a
        weir run --node n2 --step r -- cat $N2/a; true'",
    ));
    let mut stranger = cluster.task(1, "r", "cat a");
    assert!(poll(Duration::from_secs(5), || (!stranger.is_running()).then_some(())).is_none());
    job.send_line("");
    assert_eq!([job.succeeds(), stranger.succeeds()], ["paused\none\ntwo\n", "one\ntwo\n"]);
}
