//! Handles on files that are linked, unlinked, or opened by another way.

use super::*;

#[test]
fn a_write_to_an_unlinked_file_keeps_its_other_bytes() {
    let cluster = start();
    let mut task = Python::start(&cluster, 0, "w");
    task.run("put('f', b'a' * 10); fd = os.open('f', O_RDWR); os.unlink('f')");
    assert_eq!(task.run("os.pwrite(fd, b'EDIT', 4)").ask("os.pread(fd, 99, 0)"), "aaaaEDITaa");
    task.exit().succeeds();
}

#[test]
fn a_growing_file_with_two_names_is_not_changed_in_place() {
    let cluster = start();
    let mut task = Python::start(&cluster, 0, "w");
    task.run("put('a', b'old'); os.link('a', 'b')");
    assert_eq!(task.ask("os.write(os.open('a', O_RDWR), b'new')"), "EPERM");
    task.exit().fails();
}

#[test]
fn a_link_that_is_moved_under_an_exit_rule_still_keeps_the_other_name_from_changing() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "out/*/*" }]"#);
    for (name, moves) in [("a", "mv links out/a"), ("b", "mkdir out/b; mv links/f out/b")] {
        make(&cluster, "mkdir -p out first; echo old > first/f");
        make(&cluster, "cp -al first links");
        make(&cluster, moves);
        for path in ["first/f", &format!("out/{name}/f")] {
            cluster.task(1, "edit", &format!("echo more >> {path}")).fails_with("not permitted");
        }
        make(&cluster, &format!("rm out/{name}/f; echo more >> first/f"));
        assert_eq!(look(&cluster, "cat first/f"), "old\nmore\n");
    }
}

#[test]
fn a_fresh_open_sees_a_truncation_beside_an_old_handle() {
    let cluster = start();
    let mut task = Python::start(&cluster, 0, "w");
    // The truncation must come while the empty file's commit is being logged, as it nearly always does.
    task.run(
        "def size_after_truncation(name):
    os.open(name, O_RDONLY | O_CREAT); os.truncate(name, 5000)
    return len(get(name))",
    );
    assert_eq!(task.ask("{size_after_truncation(f'{n}.close') for n in range(20)}"), "{5000}");
    task.exit().succeeds();
}

#[test]
fn a_file_that_is_open_to_read_can_be_written_through_dev_fd() {
    let cluster = start();
    for (how, left) in [(">>", "one\ntwo\n"), (">", "two\n"), ("1<>", "two\n")] {
        make(&cluster, "echo one > f");
        let line = format!("exec 3< f 4< f; echo two {how} /dev/fd/3; cat f");
        assert_eq!(cluster.task(0, "w", &line).succeeds(), left);
        assert_eq!(cluster.task(0, "look", "cat f").succeeds(), left);
    }
}

#[test]
fn links_that_are_moved_under_an_exit_rule_keep_their_count() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "out/*/*" }]"#);
    make(&cluster, "mkdir -p out/one two; echo old > two/a");
    make(&cluster, "ln two/a two/b; ln two/a c; ln two/a d");
    let (moves, count) = ("mv two out; mv c out/one", "stat -c %h out/*/* d");
    assert_eq!(cluster.task(0, "make", &format!("{moves}; {count}")).succeeds(), "4\n".repeat(4));
    assert_eq!(look(&cluster, count), "4\n".repeat(4));
    make(&cluster, "rm -r out; gzip d");
}

#[test]
fn links_that_have_been_moved_leave_room_for_as_many_more() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "out/*" }]"#);
    make(&cluster, "mkdir out; echo old > f");
    make(&cluster, "for n in {1..33}; do ln f $n; done");
    make(&cluster, "mv {1..33} out");
    assert_eq!(cluster.task(0, "make", "ln f last; stat -c %h f last").succeeds(), "35\n35\n");
}

#[test]
fn a_file_that_is_moved_under_an_exit_rule_keeps_its_time() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "out/*" }]"#);
    make(&cluster, "mkdir out; echo old > f; touch -d @1000 f");
    assert_eq!(cluster.task(1, "move", "mv f out; stat -c %Y out/f").succeeds(), "1000\n");
    assert_eq!(look(&cluster, "stat -c %Y out/f"), "1000\n");
}
