//! Names that are used again after a deletion.

use super::*;

#[test]
fn a_withdrawal_behind_a_backlog_leaves_a_later_files_copy() {
    let cluster = cluster();
    begin_outage(&cluster);
    let line = "cd closed; echo sky | tee a b; ln -s x c; $WEIR wait a b; rm a b c";
    cluster.task(0, "image", line).succeeds();
    cluster.task(1, "image", "cd closed; echo sky > a; echo new > b; ln -s x c").succeeds();
    cluster.task(2, "tidy", "rm closed/{a,b,c}").succeeds();
    // More errands than a shard lists at a time.
    let fill = |part| {
        format!(
            "python3 -c 'import os\nfor n in range(257): os.symlink(\"a\", f\"closed/f{part}-{{n}}\")'"
        )
    };
    let fillers = Vec::from_iter((0..8).map(|part| cluster.task(part % 3, "fill", &fill(part))));
    fillers.into_iter().for_each(|task| drop(task.succeeds()));
    end_outage(&cluster);
    let mut saved = saved(&cluster, "closed");
    saved.retain(|it| !it.starts_with('f'));
    assert_eq!(saved, ["a: sky", "b: new", "c -> x"]);
}

#[test]
fn a_name_that_is_deleted_from_a_product_and_written_again_stays_in_its_copy() {
    let cluster = with_stores("{out,closed}/*");
    for top in ["out", "closed"] {
        let line = format!("mkdir {top}/z; echo 1 | tee {top}/z/{{a,b,c,d}}");
        cluster.task(0, "image", &line).succeeds();
        cluster.weir(&["wait", "--saved"]).succeeds();
        begin_outage(&cluster);
        cluster.task(1, "image", &format!("cd {top}/z; rm a b c; echo 2 > a")).succeeds();
        cluster.task(2, "image", &format!("echo 3 > {top}/z/b")).succeeds();
        cluster.weir(&["rm", "-r", &format!("{top}/z")]).succeeds();
        end_outage(&cluster);
        assert_eq!(saved(&cluster, &format!("{top}/z")), ["a: 2", "b: 3", "d: 1"], "in {top}");
    }
}

#[test]
fn a_folder_that_another_task_publishes_by_a_rename_is_a_new_version() {
    let cluster = with_stores("out/*");
    let old = "mkdir -p out/{1..24}/{c,d}; echo 1 | tee out/{1..24}/{meta,c/0,d/0}";
    cluster.task(0, "image", old).succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.shell(1, "rm -r out/*").succeeds();
    let new = "mkdir -p other/{1..24}/c; echo 2 | tee other/{1..24}/{meta,c/7}";
    cluster.task(1, "image", new).succeeds();
    for nth in 1..=24 {
        cluster.task(2, "image", &format!("mv other/{nth} out")).succeeds();
        assert_eq!(saved(&cluster, &format!("out/{nth}")), ["c/7: 2", "meta: 2"]);
    }
}

#[test]
fn a_saved_folder_that_waits_for_its_movers_exit_is_a_new_version() {
    let cluster = with_stores("out/*");
    cluster.task(0, "image", "mkdir out/z; echo 1 | tee out/z/{meta,0}").succeeds();
    cluster.task(1, "image", "mkdir closed/z; echo 2 | tee closed/z/{meta,7}").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.shell(1, "rm -r out/z").succeeds();
    // Each wait takes a round of the saver.
    let line =
        "mv closed/z out; for n in {1..4}; do echo > closed/$n; $WEIR wait --saved closed/$n; done";
    cluster.task(2, "image", line).succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["7: 2", "meta: 2"]);
}

#[test]
fn of_a_deleted_link_and_a_deleted_file_the_later_is_in_place() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "ln -s x out/a; echo old > out/b").succeeds();
    cluster.task(1, "image", "rm out/{a,b}; echo new > out/a; ln -s x out/b").succeeds();
    cluster.task(2, "tidy", "rm out/{a,b}").succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "out"), ["a: new", "b -> x"]);
}

#[test]
fn of_a_deleted_folder_and_a_deleted_file_the_later_is_in_place() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "mkdir out/a; echo old > out/a/1").succeeds();
    cluster.task(1, "image", "rm -r out/a; echo new > out/a").succeeds();
    cluster.task(2, "tidy", "rm out/a").succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "out"), ["a: new"]);
    assert_eq!(set_aside(&cluster, "out/a"), ["1: old"]);
}

#[test]
fn so_it_is_after_any_turns_of_folders_files_and_links() {
    let cluster = cluster();
    let turn = |kind, nth| match kind {
        'd' => format!("mkdir -p $p/sub; echo {nth} > $p/sub/1"),
        'f' => format!("echo {nth} > $p"),
        _ => format!("ln -s {nth} $p"),
    };
    let names = ["dfd", "dlf", "fdf", "fdl", "ldl"];
    begin_outage(&cluster);
    for nth in 0..3 {
        let make = |name: &str| format!("p=out/{name}; {}", turn(name.as_bytes()[nth].into(), nth));
        cluster.task(nth, "image", &names.map(make).join("; ")).succeeds();
        let line = if nth == 1 { "mv out/* other" } else { "rm -r out/*" };
        cluster.task((nth + 1) % 3, "tidy", line).succeeds();
    }
    end_outage(&cluster);
    let wanted = ["dfd/sub/1: 2", "dlf: 2", "fdf: 2", "fdl -> 2", "ldl -> 2"];
    assert_eq!(saved(&cluster, "out"), wanted);
}

#[test]
fn a_link_or_empty_folder_that_is_made_again_after_its_withdrawal_is_saved() {
    let cluster = cluster();
    let make = "ln -s x out/link; mkdir out/empty";
    begin_outage(&cluster);
    cluster.task(0, "image", &format!("{make}; rm -r out/*")).succeeds();
    cluster.task(1, "image", make).succeeds();
    cluster.task(2, "tidy", "rm -r out/*").succeeds();
    // These are owed at once, and withdrawn after each making.
    let line = "python3 -c 'import os\nfor n in 1, 2: os.symlink(\"x\", \"l\"); os.remove(\"l\")'";
    cluster.shell(0, &format!("cd closed; {line}")).succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "out"), ["empty/", "link -> x"]);
    assert_eq!(saved(&cluster, "closed"), [""; 0]);
}
