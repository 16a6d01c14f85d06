//! A loss is accepted in one shard, while the root group and others have lost nothing.

use std::collections::BTreeSet;

use weir_testkit::wait_until;

use super::*;

type Nodes = BTreeSet<usize>;

/// Each group's voters, the root's first.
fn voters(cluster: &Cluster) -> Vec<Nodes> {
    let status = cluster.wait_healthy();
    let node = |name: &serde_json::Value| status.nodes.iter().position(|it| *name == *it.name);
    let groups = status.more["catalog"]["groups"].as_array().unwrap().iter();
    groups.map(|it| it["nodes"].as_array().unwrap().iter().filter_map(node).collect()).collect()
}

/// A path that begins with `stem`, and puts a folder in a shard with wanted voters. Gives those too.
fn folder(cluster: &Cluster, stem: &str, is_wanted: impl Fn(&Nodes) -> bool) -> (String, Nodes) {
    let groups = voters(cluster);
    let mut tried = (0..200).map(|nth| {
        let path = format!("{stem}{}", nth * 37);
        let line = format!("mkdir -p {path}; : > {path}/.x; stat -c %i {path}/.x; rm -r {path}");
        let inode: usize = cluster.shell(0, &line).succeeds().trim().parse().unwrap();
        // The end of a file's inode is its shard.
        (path, groups[1 + (inode & 0xffff)].clone())
    });
    tried.find(|(_, voters)| is_wanted(voters)).unwrap()
}

/// A folder whose shard can go back without the root group or the top folder's.
fn folder_apart(cluster: &Cluster, stem: &str) -> (String, Nodes) {
    let groups = voters(cluster);
    folder(cluster, stem, |it| !groups[..2].contains(it))
}

fn back_up_all(cluster: &Cluster, nodes: &Nodes) {
    down(cluster);
    nodes.iter().for_each(|&node| back_up(cluster, node));
    up(cluster);
}

/// The others go first. Otherwise one of them could be made a voter during the stop, and keep the log.
fn stop_all(cluster: &Cluster, voters: &Nodes) {
    let others = (0..cluster.node_count()).filter(|node| !voters.contains(node));
    // They hear of the last commits in their own groups with the next heartbeat.
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.kill_together(&Vec::from_iter(others));
    down(cluster);
}

/// The nodes are stopped.
fn go_back(cluster: &Cluster, nodes: &Nodes) {
    nodes.iter().for_each(|&node| restore(cluster, node));
    cluster.weir(&["up", "--accept-loss"]).succeeds();
}

#[test]
fn a_folder_whose_shard_has_lost_its_rename_is_not_freed_by_its_old_path() {
    let rules = "[[files]]\npath = 'scan*/*.vis'\nkeep = { until = 'scan{1}.fits', any_version = true }\n[[files]]\npath = 'scan*.fits'\nwriter = 'cal'";
    let cluster = Cluster::builder(WEIR, rules).nodes(7).start();
    let (scan, lost) = folder_apart(&cluster, "scan");
    cluster.task(0, "w", &format!("mkdir {scan}; echo old > {scan}/a.vis")).succeeds();
    back_up_all(&cluster, &lost);
    cluster.task(0, "w", &format!("mv {scan} archive")).succeeds();
    stop_all(&cluster, &lost);
    go_back(&cluster, &lost);
    cluster.task(0, "w", &format!("mkdir {scan}; echo new > {scan}/a.vis")).succeeds();
    cluster.task(0, "w", &format!("cat {scan}/a.vis > {scan}.fits")).succeeds();
    let new = format!("{scan}/a.vis");
    wait_until("the new file to be freed", || weir_testkit::operator::is_freed(&cluster, &new));
    assert_eq!(cluster.task(1, "r", "cat archive/a.vis").succeeds(), "old\n");
}

#[test]
fn folders_that_end_up_inside_each_other_are_named_again() {
    let cluster = Cluster::builder(WEIR, "[[files]]\npath = '*/*/*.vis'").nodes(7).start();
    let (outer, lost) = folder_apart(&cluster, "a");
    let (other, _) = folder(&cluster, "c", |it| *it == lost);
    let (inner, _) = folder(&cluster, &format!("{outer}/b"), |it| *it != lost);
    let make = format!("mkdir -p {inner} {other}; echo 1 > {outer}/notes; echo 2 > {inner}/0.vis");
    cluster.task(0, "w", &make).succeeds();
    back_up_all(&cluster, &lost);
    cluster.task(0, "w", &format!("mv {inner} {other}/b; mv {outer} {other}/b/a")).succeeds();
    stop_all(&cluster, &lost);
    go_back(&cluster, &lost);
    let read = "find . -maxdepth 6 -type f -exec cat {} + | sort";
    wait_until("each file to be read once", || {
        cluster.task(1, "r", read).wait().stdout == "1\n2\n"
    });
}

#[test]
fn a_directory_that_may_have_lost_members_gives_an_error_until_its_count_is_given() {
    loses_a_member(false);
}

#[test]
fn so_does_one_that_was_renamed_into_place_in_the_lost_time() {
    loses_a_member(true);
}

fn loses_a_member(is_renamed: bool) {
    let rules = "[steps.w]\ntasks = 2\n[[files]]\npath = '*/*.vis'
        [[directories]]\npath = 'scan*'\nwriter = 'w'\nreaders = ['r']\ncommit = 'exit'";
    let cluster = nodes(7).start();
    let (dir, lost) = folder_apart(&cluster, if is_renamed { "part" } else { "scan" });
    let scan = dir.replace("part", "scan");
    weir_testkit::operator::apply(&cluster, rules);
    cluster.task(0, "w", &format!("mkdir {dir}; echo > {dir}/a")).succeeds();
    back_up_all(&cluster, &lost);
    cluster.task(0, "w", &format!("echo > {dir}/b; [ -d {scan} ] || mv {dir} {scan}")).succeeds();
    cluster.weir(&["wait", &scan]).succeeds();
    stop_all(&cluster, &lost);
    go_back(&cluster, &lost);
    cluster.weir(&["wait", &scan]).fails();
    cluster.weir(&["ls", &format!("{scan}/b")]).fails();
    cluster.task(1, "r", &format!("ls {scan}")).fails_with("Input/output error");
    cluster.weir(&["expect", &scan, "--files", "1"]).succeeds();
    assert_eq!(cluster.task(1, "r", &format!("ls {scan}")).succeeds(), "a\n");
}

#[test]
fn a_task_fails_if_the_create_of_its_output_is_undone() {
    loses_an_output("", "its name was lost");
}

#[test]
fn so_it_does_if_that_had_committed() {
    loses_an_output("files = [{ path = '*/out', commit = 'close' }]", "whose commit was lost");
}

fn loses_an_output(rules: &str, cause: &str) {
    let cluster = Cluster::builder(WEIR, rules).nodes(10).start();
    let root = voters(&cluster).remove(0);
    let (dir, lost) = folder(&cluster, "d", |it| it.is_disjoint(&root));
    cluster.shell(0, &format!("mkdir {dir}")).succeeds();
    back_up_all(&cluster, &lost);
    let line = format!("echo > {dir}/out; ln -s out {dir}/link; echo written; read -r");
    let mut writer = cluster.task(*root.first().unwrap(), "w", &line);
    writer.wait_for_output("written");
    // Its `close` has not waited for the commit that a rule asks for.
    if !rules.is_empty() {
        cluster.wait_state(*root.first().unwrap(), &format!("{dir}/out"), "committed");
    }
    cluster.kill_together(&Vec::from_iter(lost.iter().copied()));
    go_back(&cluster, &lost);
    writer.send_line("");
    writer.fails_with(cause);
}

#[test]
fn a_folder_with_no_rule_may_have_lost_members_too_and_still_has_under_a_later_name() {
    let rules = "steps.w.tasks = 2
        files = [{ path = '*/*.vis', writer = 'w', readers = ['r'] }, { path = 'done', writer = 'flagger' }]
        directories = [{ path = 'scan', readers = ['r'], commit.after = ['done'] }]";
    let cluster = nodes(7).start();
    let (dir, lost) = folder_apart(&cluster, "raw");
    weir_testkit::operator::apply(&cluster, rules);
    cluster.task(0, "w", &format!("mkdir {dir}; echo > {dir}/a.vis; echo > done")).succeeds();
    back_up_all(&cluster, &lost);
    cluster.task(0, "w", &format!("echo > {dir}/b.vis")).succeeds();
    stop_all(&cluster, &lost);
    go_back(&cluster, &lost);
    cluster.task(1, "r", &format!("ls {dir}")).fails_with("Input/output error");
    cluster.shell(0, &format!("mv {dir} scan")).succeeds();
    cluster.weir(&["wait", "scan"]).fails();
    cluster.shell(0, &format!("mv scan {dir}")).succeeds();
    cluster.weir(&["expect", &dir, "--files", "1"]).succeeds();
    assert_eq!(cluster.task(1, "r", &format!("ls {dir}")).succeeds(), "a.vis\n");
}

/// The first of two tasks makes a scan in the lost time, and the second makes it again.
fn make_again(is_name_lost: bool) -> (Cluster, String) {
    let rules = "steps.w.tasks = 2
        directories = [{ path = 'scan*', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = nodes(7).start();
    let top = voters(&cluster).remove(1);
    let (scan, lost) = match is_name_lost {
        true => folder(&cluster, "scan", |it| *it == top),
        false => folder_apart(&cluster, "scan"),
    };
    weir_testkit::operator::apply(&cluster, rules);
    back_up_all(&cluster, &lost);
    cluster.task(0, "w", &format!("mkdir {scan}; echo > {scan}/a")).succeeds();
    stop_all(&cluster, &lost);
    go_back(&cluster, &lost);
    let again = format!("ls -d {scan}/. || true; mkdir -p {scan}; echo > {scan}/b");
    cluster.task(0, "w", &again).succeeds();
    (cluster, scan)
}

#[test]
fn a_directory_that_was_first_made_in_the_lost_time_does_not_fire_with_its_later_members() {
    let (cluster, scan) = make_again(false);
    cluster.task(1, "r", &format!("ls {scan}")).fails_with("Input/output error");
    cluster.weir(&["expect", &scan, "--files", "1"]).succeeds();
    assert_eq!(cluster.task(1, "r", &format!("ls {scan}")).succeeds(), "b\n");
}

#[test]
fn nor_does_one_whose_name_was_lost_with_it() {
    let (cluster, scan) = make_again(true);
    let listing = cluster.task(1, "r", &format!("ls {scan}")).wait();
    let answers = weir_testkit::Answers { right: (false, ""), wrong: (true, "b\n") };
    let found = (listing.status.success(), &*listing.stdout);
    weir_testkit::known_bug("accepted-loss-fires-half-a-directory", found, answers);
}

#[test]
fn a_task_fails_if_the_rename_of_its_output_is_undone() {
    let cluster =
        Cluster::builder(WEIR, "files = [{ path = '**', commit = 'close' }]").nodes(10).start();
    let root = voters(&cluster).remove(0);
    let (dir, lost) = folder(&cluster, "d", |it| it.is_disjoint(&root));
    cluster.shell(0, &format!("mkdir {dir}; echo > {dir}/draft")).succeeds();
    back_up_all(&cluster, &lost);
    let node = *root.first().unwrap();
    let mut renamer =
        cluster.task(node, "w", &format!("mv {dir}/draft {dir}/out; echo moved; read -r"));
    let mut later =
        cluster.task(node, "w", &format!("echo begun; read -r; mv {dir}/draft {dir}/good"));
    renamer.wait_for_output("moved");
    later.wait_for_output("begun");
    cluster.kill_together(&Vec::from_iter(lost.iter().copied()));
    go_back(&cluster, &lost);
    renamer.send_line("");
    renamer.fails_with("that was lost");
    later.send_line("");
    later.succeeds();
}

#[test]
fn a_task_fails_if_its_removal_is_undone() {
    let cluster =
        Cluster::builder(WEIR, "files = [{ path = '**', commit = 'close' }]").nodes(10).start();
    let root = voters(&cluster).remove(0);
    let (dir, lost) = folder(&cluster, "d", |it| it.is_disjoint(&root));
    cluster.shell(0, &format!("mkdir -p {dir}/sub; cd {dir}; echo | tee old > late")).succeeds();
    back_up_all(&cluster, &lost);
    let start = |line: &str| {
        let line = format!("cd {dir}; {line}");
        let mut task = cluster.task(*root.first().unwrap(), "w", &line);
        task.wait_for_output("waiting");
        task
    };
    let undone = ["rm old", "rmdir sub"];
    let undone = undone.map(|line| start(&format!("{line}; echo waiting; read -r")));
    let mut later = start("echo waiting; read -r; rm late");
    cluster.kill_together(&Vec::from_iter(lost.iter().copied()));
    go_back(&cluster, &lost);
    for mut task in undone {
        task.send_line("");
        task.fails_with("that was lost");
    }
    later.send_line("");
    later.succeeds();
}

#[test]
fn an_attempts_outputs_commit_all_or_none_though_a_shard_is_lost() {
    let rules = "steps.cal.retry = 'clean'
        files = [{ path = 'raw', writer = 'w', readers = ['cal'] }]";
    let cluster = Cluster::builder(WEIR, rules).nodes(9).arg("--shards=6").start();
    let groups = voters(&cluster);
    // Most of these voters, with this one, whose loss leaves the root group and the top folder's their majorities.
    let victims = |voters: &Nodes, one: usize| {
        let subset = |bits: u32| voters.iter().copied().filter(|it| bits >> it & 1 == 1).collect();
        let is_most = |it: &Nodes, group: &Nodes| 2 * it.intersection(group).count() > group.len();
        let spares = |it: &Nodes| !groups[..2].iter().any(|group| is_most(it, group));
        (0..1 << 9)
            .map(subset)
            .find(|it: &Nodes| it.contains(&one) && is_most(it, voters) && spares(it))
    };
    let (dir, own) = folder(&cluster, "d", |it| it.iter().all(|&one| victims(it, one).is_some()));
    let node = (0..9).find(|it| !own.contains(it)).unwrap();
    cluster.task(node, "w", &format!("mkdir {dir}; : > raw")).succeeds();
    weir_testkit::operator::end_step(&cluster, "w");
    let line = format!(
        r#"cd "$WEIR_MOUNT"; echo > {dir}/out; echo row >> rows
        touch "$SCRATCH/written"; until [ -e "$SCRATCH/go" ]; do sleep 0.02; done"#
    );
    let work = ["work", "--node", cluster.name(node), "--step", "cal", "--each", "raw", "--"];
    let worker = cluster.spawn_weir(&[&work[..], &["sh", "-ec", &line]].concat());
    wait_until("its outputs", || cluster.scratch().join("written").exists());
    let inode = cluster.shell(node, &format!(": > {dir}/.x; stat -c %i {dir}/.x")).succeeds();
    // A leader that was left would put the commit in its log.
    let leader = leaders(&cluster)[1 + (inode.trim().parse::<usize>().unwrap() & 0xffff)];
    let lost = Vec::from_iter(victims(&own, leader).unwrap());
    cluster.kill_together(&lost);
    weir_testkit::operator::touch(&cluster, "go");
    cluster.wait_state(node, "rows", "committed");
    lost.iter().for_each(|&node| erase(&cluster, node));
    cluster.weir(&["up", "--accept-loss"]).succeeds();
    worker.fails_with("another output has committed");
    assert_eq!(cluster.task(node, "r", "cat rows").succeeds(), "row\n");
    let found = cluster.state(node, &format!("{dir}/out")).is_some_and(|it| it == "committed");
    let answers = weir_testkit::Answers { right: true, wrong: false };
    weir_testkit::known_bug("re-formed-shard-commits-half-an-attempt", found, answers);
}

#[test]
fn an_older_version_does_not_pass_for_a_rewrite_that_is_undone() {
    let cluster = nodes(10).start();
    let root = voters(&cluster).remove(0);
    let (dir, lost) = folder(&cluster, "d", |it| it.is_disjoint(&root));
    cluster.shell(0, &format!("mkdir {dir} raw; echo new > raw/a; echo old > {dir}/a")).succeeds();
    back_up_all(&cluster, &lost);
    let (node, go) = (*root.first().unwrap(), cluster.scratch().join("go"));
    let line =
        format!("cat raw/a > {dir}/a; echo written; until [ -e {go:?} ]; do sleep 0.1; done");
    let mut work = cluster.weir_command(Some(node));
    work.current_dir(cluster.mount(node)).args(["work", "--step", "w", "--each", "raw/*", "--"]);
    work.args(["sh", "-c", &line]);
    let mut worker = cluster.spawn(work);
    worker.wait_for_output("written");
    cluster.kill_together(&Vec::from_iter(lost.iter().copied()));
    go_back(&cluster, &lost);
    cluster.wait_state(node, &format!("{dir}/a"), "committed");
    std::fs::write(&go, "").unwrap();
    wait_until("the match's success", || weir_testkit::operator::step(&cluster, "w").1 == 1);
    let read = format!("cat {dir}/a");
    assert_eq!(cluster.task(node, "r", &read).succeeds(), "new\n");
}
