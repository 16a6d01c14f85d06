//! `stat`, once it is answered from the board.

use crate::{cluster, python};

#[test]
fn sizes_grow_and_never_shrink_whichever_way_they_are_asked_for() {
    let cluster = cluster();
    let program = "os.mkdir('d'); fd = os.open('d/a.stream', CREATE); pause()
for _ in range(256): append(fd); time.sleep(0.004)
pause()";
    let mut writer = python(&cluster, 0, "w", program);
    writer.wait_for_output("paused");
    let mut poller = python(&cluster, 1, "r", "poll_growing('d/a.stream')");
    poller.wait_for_output("watching");
    writer.send_line("");
    poller.succeeds();
}

#[test]
fn the_size_is_final_as_soon_as_the_end_has_been_read() {
    let cluster = cluster();
    let mut writer =
        python(&cluster, 0, "w", "fd = writing('a.stream'); pause(); fill(fd, 4 * MIB)");
    writer.wait_for_output("paused");
    let program = "watched('a.stream'); print('watching'); read_all('a.stream'); print(os.stat('a.stream').st_size)";
    let mut reader = python(&cluster, 1, "r", program);
    reader.wait_for_output("watching");
    writer.send_line("");
    assert_eq!(reader.succeeds(), "watching\n4194304\n4194304\n");
}

#[test]
fn a_programs_own_changes_show_at_once() {
    python(&cluster(), 0, "w", "poll_own_changes()").succeeds();
}

#[test]
fn a_reader_that_must_wait_does_so_although_others_watch_the_file() {
    let cluster = cluster();
    let mut writer =
        python(&cluster, 0, "w", "fd = writing('a.whole'); pause(); fill(fd, 4 * MIB)");
    writer.wait_for_output("paused");
    let mut onlooker = python(&cluster, 1, "other", "watched('a.whole'); pause()");
    onlooker.wait_for_output("paused");
    let program = "open('own', 'w').close(); watched('own'); print('asking')
print({os.stat('a.whole').st_size for _ in range(100)})";
    let mut reader = python(&cluster, 1, "r", program);
    reader.wait_for_output("asking");
    reader.assert_blocked();
    writer.send_line("");
    assert_eq!(reader.succeeds(), "asking\n{4194304}\n");
}

#[test]
fn no_program_can_write_to_the_board_and_a_dead_server_answers_nothing() {
    let cluster = cluster();
    let program = "open('a', 'w').close(); watched('a')
start = next(int(line.split('-')[0], 16) for line in open('/proc/self/maps') if 'weir-board' in line)
assert LIBC.mprotect(ctypes.c_void_p(start), PAGE, 3) == -1
pause()
while refusal(lambda: os.stat('a')) == 'none': pass
print('refused')";
    let mut poller = python(&cluster, 0, "w", program);
    poller.wait_for_output("paused");
    cluster.kill(0);
    poller.send_line("");
    assert_eq!(poller.fails_with("has stopped").stdout, "paused\nrefused\n");
}
