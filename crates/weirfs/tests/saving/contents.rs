//! What `save_to` ends up holding.

use std::os::unix::fs::symlink;

use weir_testkit::Cluster;

use crate::WEIR;
use weir_testkit::operator::assert_says;

const PIPELINE: &str = r#"
[[files]]
path     = "{out,nights}/**"
commit   = "exit"
save_to  = "results"
separate = true

[[files]]
path     = "closed/**"
commit   = "close"
save_to  = "results"
separate = true
"#;

fn cluster() -> Cluster {
    start(PIPELINE)
}

fn with_stores(pattern: &str) -> Cluster {
    start(&format!("{PIPELINE}{}", crate::stores(pattern)))
}

fn start(rules: &str) -> Cluster {
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir out closed other").succeeds();
    cluster
}

/// The folder leads nowhere until [`end_outage`].
fn begin_outage(cluster: &Cluster) {
    symlink("archive", cluster.root().join("results")).unwrap();
}

fn end_outage(cluster: &Cluster) {
    std::fs::create_dir(cluster.root().join("archive")).unwrap();
}

/// Each name below `folder` in the archive once all is saved, with a file's text or a link's target.
#[track_caller]
fn saved(cluster: &Cluster, folder: &str) -> Vec<String> {
    cluster.weir(&["wait", "--saved"]).succeeds();
    let line = format!(
        "cd $SCRATCH/../results/{folder}; find . -mindepth 1 -type d -printf '%P/\\n' -o -type l \
         -printf '%P -> %l\\n' -o -type f -printf '%P: ' -exec cat {{}} \\; | sort"
    );
    cluster.shell(0, &line).succeeds().lines().map(String::from).collect()
}

#[test]
fn what_is_deleted_before_it_is_saved_is_saved_through_an_outage_and_a_crash() {
    let cluster = cluster();
    begin_outage(&cluster);
    let write =
        "mkdir -p out/1/empty out/2; echo a > out/1/a; ln -s a out/1/link; echo b > out/2/b";
    cluster.task(0, "image", write).succeeds();
    cluster.shell(1, "rm -r out/1").succeeds();
    cluster.weir(&["rm", "-r", "out/2"]).succeeds();
    assert_eq!(cluster.shell(2, "ls out").succeeds(), "");
    assert_eq!(cluster.status().files.committed, 0);
    assert_says(
        &cluster.weir(&["wait", "--saved", "out/1", "--timeout", "1s"]).stderr,
        &["timed out"],
    );

    cluster.wipe(0);
    cluster.restart();
    end_outage(&cluster);
    cluster.weir(&["wait", "--saved", "out/1/a"]).succeeds();
    assert_eq!(saved(&cluster, "out"), ["1/", "1/a: a", "1/empty/", "1/link -> a", "2/", "2/b: b"]);
    assert_says(&cluster.weir(&["wait", "--saved", "other"]).stderr, &["no rule"]);
}

#[test]
fn a_deleted_file_is_not_saved_over_the_one_that_follows_it() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "echo old > out/a").succeeds();
    cluster.task(1, "image", "rm out/a; echo new > out/a").succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "out"), ["a: new"]);
}

#[test]
fn a_writers_temporary_names_are_not_left_in_the_archive() {
    let cluster = cluster();
    let wait = "$WEIR wait --saved closed";
    let line = format!(
        "for top in out closed; do
           echo a > $top/a.part; echo gone > $top/gone; mkdir $top/d.tmp; echo x > $top/d.tmp/x
           ln -s x $top/d.tmp/link; {wait}
           mv $top/a.part $top/a; rm $top/gone; mv $top/d.tmp $top/d
         done"
    );
    cluster.task(0, "image", &line).succeeds();
    for top in ["out", "closed"] {
        assert_eq!(saved(&cluster, top), ["a: a", "d/", "d/link -> x", "d/x: x"], "in {top}");
    }
}

#[test]
fn a_file_that_another_task_moves_out_is_saved_first() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "echo a > out/a; echo b > out/b").succeeds();
    cluster.task(1, "tidy", "mv out/b out/c").succeeds();
    let mover = cluster.task(1, "tidy", "touch $SCRATCH/moving; mv out/a other/a");
    weir_testkit::wait_until("the mover", || cluster.scratch().join("moving").exists());
    std::thread::sleep(std::time::Duration::from_millis(300));
    end_outage(&cluster);
    mover.succeeds();
    assert_eq!(saved(&cluster, "out"), ["a: a", "c: b"]);
}

#[test]
fn a_folder_that_is_written_again_is_not_mixed_with_its_last_version() {
    let store = |chunks: &str, text: &str| {
        format!("mkdir -p out/z/c; for i in meta {chunks}; do echo {text} > out/z/$i; done")
    };
    for has_outage in [false, true] {
        let cluster = with_stores("out/*");
        if has_outage {
            begin_outage(&cluster);
        }
        cluster.task(0, "image", &store("c/0 c/1 c/2", "1")).succeeds();
        (!has_outage).then(|| saved(&cluster, "out/z"));
        cluster.task(1, "image", &format!("rm -r out/z; {}", store("c/0 c/1", "2"))).succeeds();
        (!has_outage).then(|| saved(&cluster, "out/z"));
        cluster.shell(0, "rm -r out/z").succeeds();
        cluster.task(2, "image", &store("c/0", "3")).succeeds();
        if has_outage {
            end_outage(&cluster);
        }
        assert_eq!(saved(&cluster, "out/z"), ["c/", "c/0: 3", "meta: 3"]);
        if !has_outage {
            let aside = saved(&cluster, ".weir-replaced/out/z").join("\n");
            assert_says(&aside, &["/c/2: 1", "/c/1: 2"]);
        }
    }
}

#[test]
fn a_folder_is_not_mixed_with_its_last_version_however_early_its_files_commit() {
    const FOLDERS: &str = "closed/{first,last,renamed} out/{copied,moved}";
    for has_outage in [false, true] {
        let cluster = with_stores("{out,closed}/*");
        if has_outage {
            begin_outage(&cluster);
        }
        let old = format!(
            "for z in {FOLDERS}; do mkdir -p $z/{{c,d}}; echo 1 | tee $z/{{meta,c/0,d/0}}; done"
        );
        cluster.task(0, "image", &old).succeeds();
        (!has_outage).then(|| saved(&cluster, "out"));
        cluster.shell(1, &format!("rm -r {FOLDERS}")).succeeds();
        let new = "put() { echo 2 > $1; sync $1; }
             mkdir -p closed/{first,last,renamed}/c other/moved/c
             put closed/first/meta; put closed/first/c/7
             put closed/last/c/7; put closed/last/meta
             for name in c/7 meta; do put closed/renamed/new; mv closed/renamed/{new,$name}; done
             echo 2 | tee other/moved/{meta,c/7}";
        cluster.task(1, "image", new).succeeds();
        cluster.task(2, "image", "cp -r other/moved out/copied").succeeds();
        cluster.task(2, "image", "mv other/moved out").succeeds();
        if has_outage {
            end_outage(&cluster);
        }
        for folder in ["closed/first", "closed/last", "closed/renamed", "out/copied", "out/moved"] {
            assert_eq!(saved(&cluster, folder), ["c/", "c/7: 2", "meta: 2"], "in {folder}");
            let aside = saved(&cluster, &format!(".weir-replaced/{folder}")).join("\n");
            assert_says(&aside, &["/c/0: 1", "/d/0: 1"]);
        }
    }
}

#[test]
fn a_file_that_was_cut_short_is_saved_with_a_note_until_it_is_whole() {
    let cluster = cluster();
    cluster.task(0, "image", "echo part | tee out/a other/b; exit 1").fails();
    cluster.weir(&["accept", "out", "other"]).succeeds();
    cluster.task(1, "tidy", "mv other/b out/b").succeeds();
    let notes = ["a.weir-cut-short: Its writer failed", "b.weir-cut-short: Its writer failed"];
    assert_says(&saved(&cluster, "out").join("\n"), &[notes, ["a: part", "b: part"]].concat());
    cluster.task(1, "image", "echo whole | tee out/a out/b").succeeds();
    assert_eq!(saved(&cluster, "out"), ["a: whole", "b: whole"]);
}

#[test]
fn a_folder_of_results_keeps_those_of_earlier_nights() {
    let cluster = cluster();
    for night in [1, 2] {
        let line = format!(
            "mkdir -p nights/all; echo a > nights/all/a{night}; echo b > nights/all/b{night}"
        );
        cluster.task(0, "image", &line).succeeds();
        cluster.shell(1, "rm -r nights/all").succeeds();
    }
    cluster.task(0, "image", "mkdir -p nights/all; echo again > nights/all/a1").succeeds();
    assert!(
        !cluster
            .task(0, "image", "mkdir nights/failed; ln -s x nights/link; false")
            .wait()
            .status
            .success()
    );
    assert_eq!(
        saved(&cluster, "nights"),
        ["all/", "all/a1: again", "all/a2: a", "all/b1: b", "all/b2: b"]
    );
}

#[test]
fn nothing_is_saved_through_a_link_that_was_saved() {
    let cluster = cluster();
    cluster.task(0, "image", "mkdir out/1; echo 1 > out/1/a; ln -s 1 out/latest").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.shell(0, "rm out/latest; mkdir out/latest; echo 2 > out/latest/a").succeeds();
    cluster.weir(&["wait", "out/latest/a"]).succeeds();
    assert_eq!(saved(&cluster, "out"), ["1/", "1/a: 1", "latest/", "latest/a: 2"]);
}

#[test]
fn a_wait_does_not_take_a_lost_file_for_saved() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "echo a > out/a; echo b > closed/b").succeeds();
    cluster.task(1, "tidy", "rm closed/b").succeeds();
    cluster.kill_together(&[0, 1, 2]);
    cluster.restart();
    end_outage(&cluster);
    assert_says(&cluster.weir(&["wait", "--saved", "closed"]).stderr, &["closed/b were lost"]);
    cluster.task(0, "image", "echo again > closed/b").succeeds();
    assert_says(&cluster.weir(&["wait", "--saved"]).stderr, &["out/a were lost"]);
}

#[test]
fn a_folder_that_is_removed_and_made_again_is_replaced_under_any_rule_and_by_a_rename() {
    let cluster = with_stores("{out,closed}/*");
    let first = "mkdir closed/z out/{y,z} other/y; echo 1 | tee {closed/z,out/y,out/z}/{a,b}; echo 2 > other/y/a";
    cluster.task(0, "image", first).succeeds();
    cluster
        .task(
            1,
            "image",
            "rm -r closed/z out/y; mkdir closed/z; echo 2 > closed/z/a; mv other/y out",
        )
        .succeeds();
    let outside = "import os, shutil; shutil.rmtree('out/z'); os.mkdir('out/z'); open('out/z/a', 'w').write('2\\n')";
    cluster.task(2, "image", &format!("python3 -c \"{outside}\"")).succeeds();
    cluster.weir(&["wait", "out/z"]).succeeds();
    for folder in ["closed/z", "out/y", "out/z"] {
        assert_eq!(saved(&cluster, folder), ["a: 2"], "in {folder}");
    }
}
