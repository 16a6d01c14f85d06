//! How it gets into programs, and what it does to those that have no use for it.

use crate::{cluster, python};

#[test]
fn it_is_on_unless_turned_off_and_keeps_the_users_own_libraries() {
    let cluster = cluster();
    let libraries = |prefix: &str, option: &str| {
        let line = format!("{prefix} $WEIR run --step w {option} -- sh -c 'echo $LD_PRELOAD'");
        cluster.task(0, "w", &line).succeeds()
    };
    let own = "LD_PRELOAD=libm.so.6:$LD_PRELOAD";
    let both = libraries(own, "");
    assert!(both.starts_with("libm.so.6:/") && both.matches("libweir").count() == 1, "{both}");
    assert_eq!(libraries(own, "--no-preload"), "libm.so.6\n");
    assert_eq!(libraries("WEIR_NO_PRELOAD=1", ""), "\n");
}

#[test]
fn a_program_that_filters_its_system_calls_is_left_alone() {
    // Strict mode kills a process for anything but `read`, `write` and `exit`.
    let program = "null, page = os.open('/dev/null', os.O_WRONLY), bytes(PAGE)
exit_thread = 60 if RAW_READ == 0 else 93
LIBC.prctl(22, 1, 0, 0, 0)
for _ in range(1000): os.write(null, page)
LIBC.syscall(exit_thread, 0)";
    python(&cluster(), 0, "w", program).succeeds();
}

#[test]
fn a_container_with_its_own_processes_is_lent_rings_and_copies() {
    let cluster = crate::builder().memory("256MiB").start();
    let programs = [
        ("w", include_str!("programs.py"), "write_all('a.fixed', 9 * MIB); reading('a.fixed')"),
        ("r", include_str!("mappings.py"), "assert is_sealed(mapped('a.fixed'))"),
    ];
    for (step, functions, call) in programs {
        std::fs::write(cluster.scratch().join("inside.py"), format!("{functions}\n{call}"))
            .unwrap();
        let line =
            "unshare --map-current-user --pid --fork --mount-proc python3 $SCRATCH/inside.py";
        cluster.task(0, step, line).succeeds();
    }
}

#[test]
fn a_process_that_has_not_used_the_mount_is_handed_no_memory() {
    let cluster = crate::cluster();
    let mut writer = crate::python(
        &cluster,
        0,
        "w",
        "fd = writing('a'); print('writing')\nwhile True: os.pwrite(fd, b'x', 0); time.sleep(0.001)",
    );
    writer.wait_for_output("writing");
    let ask = format!(
        "import glob, os, socket, struct, sys
def target(path):
    try: return os.readlink(path)
    except OSError: return ''
if sys.argv[1:]: os.listdir(sys.argv[1])
rings = []
while not rings: rings = [it for it in glob.glob('/proc/{0}/fd/*') if 'weir-ring' in target(it)]
link = socket.socket(socket.AF_UNIX); link.connect('\\0weir-memory-{0}')
try:
    link.send(struct.pack('3Q', int(os.path.basename(rings[0])), os.stat(rings[0]).st_ino, 0))
    print(len(socket.recv_fds(link, 1, 1)[1]))
except ConnectionError: print(0)",
        cluster.pid(0)
    );
    std::fs::write(cluster.scratch().join("ask.py"), ask).unwrap();
    let asks = |mount| {
        cluster
            .shell(0, &format!("cd /; unset OLDPWD; python3 $SCRATCH/ask.py {mount}; true"))
            .succeeds()
    };
    assert_eq!([asks(""), asks(cluster.mount(0).to_str().unwrap())], ["0\n", "1\n"]);
}
