//! A handle that is older than its task's change, or its task's lock, never gives the old bytes.

use super::*;

const OPEN: &str = "fd = os.open('f', O_RDONLY); os.pread(fd, 9, 0)";
const MAP: &str = "f = open('f', 'r+b', 0); m = mmap.mmap(f.fileno(), 0)";

#[test]
fn a_loop_reads_the_work_that_it_appends_to_its_own_list() {
    let cluster = start();
    let job = "while read -r n; do echo $n; [ $n -ge 3 ] || echo $((n + 1)) >> $list; done < $list";
    for list in ["list", "list.close", "list.exit", "list.listed"] {
        make(&cluster, &format!("echo 1 > {list}"));
        let read = cluster.task(0, "work", &format!("list={list}; {job}")).succeeds();
        assert_eq!(read, "1\n2\n3\n", "{list}");
    }
}

#[test]
fn an_older_handle_shows_each_kind_of_change_by_its_task_and_by_no_other() {
    let cluster = start();
    for (change, left) in [
        ("put('f', b'new and long')", "new and long"),
        ("put('f', b'')", ""),
        ("put('f', b'O', 'r+b')", "Old"),
        ("put('f', b'er', 'ab')", "older"),
        ("os.truncate('f', 2)", "ol"),
        ("f = open('f', 'r+b'); os.posix_fallocate(f.fileno(), 0, 4)", "old\0"),
        (&format!("{MAP}; m[:1] = b'O'"), "Old"),
    ] {
        make(&cluster, "printf old > f");
        let [mut task, mut other] = ["w", "r"].map(|step| Python::start(&cluster, 0, step));
        task.run(OPEN);
        other.run(OPEN);
        task.run(change);
        for read in ["os.pread(fd, 99, 0)", "send(fd)"] {
            assert_eq!([task.ask(read), other.ask(read)], [left, "old"], "{change}; {read}");
        }
        drop([task, other].map(|task| task.exit().succeeds()));
    }
}

/// All the readers of so large a file share its pages.
#[test]
fn an_older_handle_whose_pages_another_task_shares_gets_estale() {
    let cluster = start();
    for change in ["put('f', b'new')", &format!("{MAP}; m[:1] = b'O'")] {
        make(&cluster, "printf old > f; truncate -s 65M f");
        let [mut task, mut other] = ["w", "r"].map(|step| Python::start(&cluster, 0, step));
        task.run(OPEN);
        other.run(OPEN);
        assert_eq!(task.run(change).ask("os.pread(fd, 3, 0)"), "ESTALE", "{change}");
        assert_eq!(other.ask("os.pread(fd, 3, 0)"), "old");
        task.exit().fails();
        other.exit().succeeds();
        cluster.shell(0, "rm f").succeeds();
    }
}

#[test]
fn a_read_only_mapping_shows_its_tasks_unsynced_changes_with_no_lock() {
    let cluster = start();
    let view = "view = mmap.mmap(fd, 0, prot=mmap.PROT_READ); view[0]";
    for calls in [[OPEN, view, MAP, "m[0]"], [MAP, "m[0]", OPEN, view]] {
        make(&cluster, "printf 0 > f");
        let mut task = Python::start(&cluster, 0, "w");
        calls.iter().for_each(|call| _ = task.run(call));
        for value in ["1", "2", "3"] {
            assert_eq!(task.run(&format!("m[:] = b'{value}'")).ask("view[:]"), value, "{calls:?}");
        }
        task.exit().succeeds();
        assert_eq!(look(&cluster, "cat f"), "3");
    }
}

/// Each needs the page that the other has, perhaps within one instruction.
#[test]
fn a_copy_between_two_mappings_of_one_page_ends() {
    let cluster = start();
    make(&cluster, "printf %4096s | tr ' ' x > f; truncate -s 8192 f");
    let copy = format!(
        "import mmap, os; {OPEN}; view = mmap.mmap(fd, 0, prot=mmap.PROT_READ); {MAP}
memoryview(m)[4096:] = memoryview(view)[:4096]"
    );
    let line = format!("ulimit -c 0; python3 -c \"from os import O_RDONLY; {copy}\"");
    let end = cluster.task(0, "w", &line).wait();
    match end.status.success() {
        true => assert_eq!(look(&cluster, "cat f"), "x".repeat(8192)),
        false => assert!(end.stderr.contains("open it again"), "{end}"),
    }
}

#[test]
fn a_lock_on_another_file_leaves_no_handle_on_the_old_bytes_of_a_moved_one() {
    let cluster = start();
    for (line, answers) in [("mv f g; printf er >> g", ["older", "ESTALE"]), ("mv f g", ["old"; 2])]
    {
        make(&cluster, "rm -f g; printf old > f; touch lock");
        let mut reader = Python::start(&cluster, 0, "r");
        reader.run(OPEN).run("lock = open('lock')");
        cluster.task(1, "move", &format!("flock lock sh -c '{line}'")).succeeds();
        let read = reader.ask("flock(lock, LOCK_SH) or os.pread(fd, 99, 0)");
        assert!(answers.contains(&&*read), "{line}: {read}");
        assert_eq!(reader.exit().status.success(), read != "ESTALE");
    }
}
