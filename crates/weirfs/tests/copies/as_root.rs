//! Injected errors, which need root.

use weir_testkit::wait_until;

use crate::overflow::{is_lost, stow, with_raw};
use crate::save_all;

#[test]
fn a_lasting_error_for_one_file_in_the_overflow_reaches_its_reader() {
    let cluster = with_raw();
    let file = stow(&cluster);
    save_all(&cluster);
    let mut strace = cluster.command("strace");
    strace.args(["-f", "-e", "trace=pread64", "-e", "inject=pread64:error=EIO", "-P"]).arg(file);
    strace.args(["-p", &cluster.pid(1).to_string()]);
    let disk = cluster.spawn(strace);
    wait_until("the errors to begin", || disk.stderr().contains("attached"));
    cluster.task(1, "r", "cat raw > /dev/null").fails_with("Input/output error");
    wait_until("the catalog to know", || is_lost(&cluster));
    disk.signal(rustix::process::Signal::TERM);
    disk.wait();
    wait_until("it to be sound", || !is_lost(&cluster));
    cluster.task(1, "r", "cmp raw $SCRATCH/data").succeeds();
}
