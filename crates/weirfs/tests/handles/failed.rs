//! A failed file is replaced only by one who empties it.

use super::*;

fn fail_an_update(cluster: &Cluster) {
    make(cluster, "printf committed > f");
    cluster.task(0, "add", "printf more >> f; exit 1").fails();
}

#[test]
fn a_failed_file_never_looks_empty_and_gives_no_bytes_even_to_its_own_step() {
    let cluster = start();
    fail_an_update(&cluster);
    assert_eq!(cluster.shell(1, "find f -empty").succeeds(), "");
    let mut next = Python::start(&cluster, 1, "add");
    assert_ne!(next.ask("os.stat('f').st_size"), "0");
    let open = "os.open('f', O_RDWR | O_CREAT)";
    assert_eq!(next.ask(&format!("os.fstat({open}).st_size")), next.ask("os.stat('f').st_size"));
    assert_eq!(next.ask(&format!("os.read({open}, 1)")), "EIO");
    assert_eq!(next.ask(&format!("os.write({open}, b'new')")), "EIO");
    next.exit().fails();
}

#[test]
fn a_patch_at_the_start_does_not_replace_a_failed_file() {
    let cluster = start();
    fail_an_update(&cluster);
    cluster.task(0, "patch", "printf HEAD | dd of=f conv=notrunc").fails_with(EIO);
    cluster.weir(&["salvage", "--restore", "f"]).succeeds();
    assert_eq!(look(&cluster, "cat f"), "committed");
}

#[test]
fn truncation_to_nothing_replaces_a_failed_file() {
    let cluster = start();
    for how in ["O_RDWR); os.ftruncate(fd, 0)", "O_WRONLY | O_TRUNC)"] {
        fail_an_update(&cluster);
        let mut next = Python::start(&cluster, 1, "again");
        next.run(&format!("fd = os.open('f', {how}; os.write(fd, b'new')"));
        next.exit().succeeds();
        assert_eq!(look(&cluster, "cat f"), "new");
    }
}

#[test]
fn a_step_that_polls_is_told_no_size_for_a_failed_file_with_no_bytes() {
    let cluster = start();
    cluster.task(0, "w", ": > f.polled; exit 1").fails();
    cluster.task(1, "watch", "stat f.polled").fails_with(EIO);
}

#[test]
fn a_retry_does_not_drop_the_bytes_of_a_task_that_had_gone_before_it_joined() {
    let cluster = start();
    let task = |id| Python::with(&cluster, 0, "add", &["--task", id]);
    let [mut first, mut second] = ["A", "B"].map(task);
    first.run("put('f.after', b'A', 'ab')");
    first.exit().succeeds();
    second.run("f = open('f.after', 'ab', 0); f.write(b'B')");
    second.kill();
    let mut retry = task("B");
    assert_eq!(retry.ask("put('f.after', b'B', 'ab')"), "EIO");
    retry.exit().fails();
    cluster.wait_state(2, "f.after", "failed");
}

#[test]
fn a_handle_does_not_show_a_file_as_empty_once_the_task_that_emptied_it_has_died() {
    let cluster = start();
    make(&cluster, "printf 41 > f");
    let [mut holder, mut other] = ["a", "b"].map(|step| Python::start(&cluster, 0, step));
    holder.run("fd = os.open('f', O_RDWR); lockf(fd, LOCK_SH, 1, 0)");
    other.run("fd = os.open('f', O_RDWR); lockf(fd, LOCK_EX, 1, 1); os.ftruncate(fd, 0)");
    assert_eq!(holder.ask("os.fstat(fd).st_size"), "0");
    other.kill();
    cluster.wait_state(0, "f", "failed");
    let sizes = ["os.fstat(fd).st_size", "os.lseek(fd, 0, os.SEEK_END)"].map(|it| holder.ask(it));
    assert_eq!(sizes, ["1"; 2]);
    assert_eq!(holder.ask("os.pread(fd, 9, 0)"), "EIO");
}

/// The kernel cuts such a copy to the size that it has, and asks for no other.
#[test]
fn a_copy_within_the_kernel_does_not_find_a_failed_file_empty() {
    let cluster = start();
    make(&cluster, "printf committed > f");
    cluster.task(0, "add", ": > f; exit 1").fails();
    let answers = ["os.copy_file_range(fd, out, 99)", "os.sendfile(out, fd, 0, 99)"].map(|copy| {
        let mut next = Python::start(&cluster, 1, "next");
        next.run("fd = os.open('f', O_RDWR); out = os.open('out', O_WRONLY | O_CREAT)");
        let answer = next.ask(copy);
        next.exit();
        cluster.shell(1, "rm out").succeeds();
        answer
    });
    assert_eq!(answers, ["EIO"; 2]);
}

#[test]
fn a_reader_of_a_failed_file_is_not_taken_along_by_another_tasks_lock() {
    let cluster = start();
    fail_an_update(&cluster);
    let [mut reader, mut writer] = ["add"; 2].map(|step| Python::start(&cluster, 0, step));
    reader.run("early = os.open('f', O_RDONLY)");
    writer.run("fd = os.open('f', O_RDWR)");
    reader.run("late = os.open('f', O_RDONLY); creating = os.open('f', O_RDONLY | O_CREAT)");
    cluster.weir(&["salvage", "--restore", "f"]).succeeds();
    writer.run("lockf(fd, LOCK_EX); os.read(fd, 99); os.write(fd, b' and not yet')");
    let answers = ["early", "late", "creating"].map(|fd| reader.ask(&format!("os.read({fd}, 99)")));
    assert_eq!(answers, ["EIO"; 3]);
    writer.exit().succeeds();
    reader.run("lockf(late, LOCK_SH)");
    let answers = ["send(late)", "os.read(late, 99)"].map(|read| reader.ask(read));
    assert_eq!(answers, ["committed and not yet"; 2]);
}
