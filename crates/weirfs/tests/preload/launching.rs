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
