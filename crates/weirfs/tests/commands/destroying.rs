//! A command deletes or overwrites only what is this cluster's, and what the user named.

use crate::*;

const TWO_FOLDERS: &str =
    "mkdir -p cal scratch/cal scratch/deep; echo top >cal/a; echo old >scratch/cal/a";

#[test]
fn rm_refuses_the_dots_that_a_shell_expands() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "s", "mkdir -p night/cal; touch night/raw night/cal/.tmp").succeeds();
    for words in [". .. .tmp", "../", "../cal/."] {
        cluster
            .shell(0, &format!("cd night/cal; $WEIR rm -r {words}"))
            .fails_with("nothing was removed");
    }
    cluster.shell(1, "ls night/raw night/cal/.tmp").succeeds();
}

#[test]
fn rm_removes_nothing_from_a_current_directory_that_is_gone() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(1, "s", TWO_FOLDERS).succeeds();
    let mut shell = cluster.shell(0, r#"cd scratch; echo there; read -r; "$WEIR" rm -r cal"#);
    shell.wait_for_output("there");
    cluster.kill(0);
    cluster.restart();
    shell.send_line("");
    shell.fails_with("current directory");
    assert_eq!(cluster.task(2, "s", "cat cal/a scratch/cal/a").succeeds(), "top\nold\n");
}

#[test]
fn rm_removes_nothing_from_the_folder_that_took_the_current_ones_name() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(1, "s", TWO_FOLDERS).succeeds();
    let mut shell = cluster.shell(0, r#"cd scratch; echo there; read -r; "$WEIR" rm -r cal"#);
    shell.wait_for_output("there");
    cluster
        .task(1, "s", "mv scratch aside; mkdir -p scratch/cal; echo new >scratch/cal/a")
        .succeeds();
    shell.send_line("");
    shell.wait();
    assert_eq!(cluster.task(2, "s", "cat scratch/cal/a").succeeds(), "new\n");
}

#[test]
fn dots_after_a_link_lead_where_the_kernel_takes_them() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "s", &format!("{TWO_FOLDERS}; ln -s scratch/deep link")).succeeds();
    cluster.weir(&["rm", "-r", "link/../cal"]).fails();
    cluster.shell(0, r#""$WEIR" rm -r "$PWD/link/../cal""#).succeeds();
    assert_eq!(cluster.task(1, "s", "cat cal/a; ls scratch").succeeds(), "top\ndeep\n");
}

#[test]
fn salvage_follows_no_link_out_of_its_destination() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "s", "mkdir -p x/cal y; echo half | tee x/cal/gains y/gains").succeeds();
    let line = r#"cd "$SCRATCH"; mkdir -p archive out/x; echo precious >archive/gains
        ln -s "$PWD/archive" out/x/cal; ln -s "$PWD/archive" out/y
        "$WEIR" salvage --force x out >&2; "$WEIR" salvage --force y out >&2 || true
        cat archive/gains out/x/cal/gains"#;
    assert_eq!(cluster.shell(0, line).succeeds(), "precious\nhalf\n");
}

#[test]
fn a_cluster_whose_folder_is_renamed_keeps_its_files() {
    let line = "mkdir project; cd project; up; seq 100000 >.weir/mnt/n1/a
        cd ..; mv project renamed; cd renamed
        up; seq 5 >.weir/mnt/n2/b; weir down >&2; ! grep \"$PWD\" /proc/mounts || exit
        up; seq 100000 | cmp - .weir/mnt/n3/a; seq 5 | cmp - .weir/mnt/n3/b";
    bash(&sandbox(), line).succeeds();
}

#[test]
fn a_store_whose_settings_are_missing_is_left_as_it_is() {
    let sandbox = sandbox();
    bash(
        &sandbox,
        "up; seq 1000 >.weir/mnt/n1/a; weir down; mkdir kept; mv .weir/cluster.toml kept",
    )
    .succeeds();
    assert_says(&bash(&sandbox, "up").fails(), &["would overwrite"]);
    let refused = bash(&sandbox, "mv .weir/{secret,pipeline.toml} kept; up").fails();
    assert_says(&refused, &["belongs to another cluster"]);
    bash(&sandbox, "mv kept/* .weir; up; seq 1000 | cmp - .weir/mnt/n2/a").succeeds();
}

#[test]
fn discarding_spares_another_cluster_in_the_same_data_dirs() {
    let sandbox = sandbox();
    let line = r#"up --cluster second --data-dir other; weir down --cluster second
        up --data-dir scratch; seq 1000 >.weir/mnt/n1/a
        sed -i "s,other/weir-[0-9a-f]*,$(echo scratch/weir-*)," second/cluster.toml"#;
    bash(&sandbox, line).succeeds();
    let discard = || bash(&sandbox, "weir down --cluster second --discard").fails();
    discard();
    assert_says(&bash(&sandbox, "weir status; weir down").succeeds(), &["3 of 3 nodes up"]);
    assert_says(&discard(), &["belongs to another cluster"]);
    bash(&sandbox, "up; seq 1000 | cmp - .weir/mnt/n2/a").succeeds();
}

#[test]
fn up_replaces_no_secret_that_only_looks_like_its_own() {
    let sandbox = sandbox();
    let line =
        "mkdir .weir; printf '%064d\n' 7 >.weir/secret; echo '# mine' >.weir/pipeline.toml; up";
    assert_says(&bash(&sandbox, line).fails(), &["would overwrite"]);
    let kept = bash(&sandbox, "cat .weir/{secret,pipeline.toml}").succeeds();
    assert_eq!(kept, format!("{:064}\n# mine\n", 7));
}

#[test]
fn a_result_above_the_limit_on_file_sizes_ends_no_server() {
    let sandbox = sandbox();
    let line = r#"printf '[[files]]\npath = "sky"\nsave_to = "results"\n' >p.toml
        (ulimit -f 20000; up --pipeline p.toml)
        weir run --step s -- sh -c 'head -c 25000000 /dev/zero >$WEIR_MOUNT/sky'"#;
    bash(&sandbox, line).succeeds();
    weir_testkit::wait_until("the copy to fail", || {
        let status = bash(&sandbox, "weir status").stdout;
        status.contains("File too large") && status.contains("3 of 3 nodes up")
    });
}

#[test]
fn the_cleaning_of_var_tmp_spares_saved_files() {
    let line = r#"up; seq 100000 >.weir/mnt/n1/a; weir down >&2; echo >.weir/data/old
        echo "d $PWD/.weir/data - - - 1s" >clean.conf; sleep 2
        systemd-tmpfiles --clean "$PWD/clean.conf"; test ! -e .weir/data/old
        up; seq 100000 | cmp - .weir/mnt/n2/a"#;
    bash(&sandbox(), line).succeeds();
}

#[test]
fn a_discard_keeps_the_rules_that_were_in_force() {
    // An `apply` that is killed, or overtaken, leaves the folder with other rules than the catalog.
    let line =
        "up; cp .weir/pipeline.toml before.toml; printf '[steps.tonight]\ntasks = 1\n' >p.toml
        weir apply p.toml; cp before.toml .weir/pipeline.toml
        weir down --discard; up; weir status";
    assert_says(&bash(&sandbox(), line).succeeds(), &["tonight"]);
}

#[test]
fn rm_removes_nothing_from_within_another_clusters_mount() {
    let sandbox = sandbox();
    let line = r#"up; up --cluster second; export WEIR_CLUSTER=$PWD/.weir
        mkdir .weir/mnt/n1/cal second/mnt/n1/cal; cd second/mnt/n1; weir rm -r cal"#;
    assert_says(&bash(&sandbox, line).fails(), &["another cluster's mount"]);
    bash(&sandbox, "test -d .weir/mnt/n2/cal; weir rm -r cal").succeeds();
}

#[test]
fn salvage_replaces_no_link_that_it_is_given() {
    let sandbox = sandbox();
    let line =
        "up; echo half >.weir/mnt/n1/a; ln -s /proc/self/fd/1 stdout; weir salvage a stdout >copy";
    assert_says(&bash(&sandbox, line).fails(), &["is a link"]);
    assert!(sandbox.root().join("stdout").is_symlink());
}

#[test]
fn the_cleaning_of_var_tmp_repeats_no_old_discard() {
    // The word that `weir down --discard` leaves for nodes that it cannot reach.
    let line = r#"up; weir down >&2; for id in 0 1 2; do (umask 077; echo 7 >.weir/discarded-$id); done
        up; seq 100000 >.weir/mnt/n1/a; weir down >&2; echo >.weir/data/old
        echo "d $PWD/.weir/data - - - 1s" >clean.conf; sleep 2
        systemd-tmpfiles --clean "$PWD/clean.conf"; test ! -e .weir/data/old
        up; seq 100000 | cmp - .weir/mnt/n2/a"#;
    bash(&sandbox(), line).succeeds();
}

#[test]
fn a_discard_of_an_old_copy_of_the_folder_spares_the_cluster_that_has_moved() {
    let line = r#"up; echo mine >.weir/mnt/n1/a; weir down >&2; cp -a .weir new; weir up --cluster new >&2
        trap 'weir down --cluster new >&2' EXIT
        weir down --discard 2>&1 | grep -c 'another copy' || true; cat new/mnt/n2/a"#;
    assert_eq!(bash(&sandbox(), line).succeeds(), "1\nmine\n");
}

#[test]
fn a_discard_spares_the_users_files_in_the_clusters_folder() {
    let line = "mkdir -p .weir/{bookmarks,data,logs,mnt}; for folder in .weir/*; do echo mine >$folder/notes; done
        up; weir down --discard >&2; cat .weir/*/notes; ls .weir/bookmarks";
    assert_eq!(bash(&sandbox(), line).succeeds(), format!("{}notes\n", "mine\n".repeat(4)));
}
