//! The node's API on a real cluster.

mod common;

use std::time::Duration;

use common::{META, cluster, create, start};
use futures_util::FutureExt;
use weir_core::{
    DirId, Kind, MAX_IDLE_STEPS, Outcome, Over, Query, Refusal, Rename, Request, RootOp, Shape,
    ShardOp, State, StepState, Topic,
};
use weir_node::{Node, ReadError, Reader};

async fn write(node: &Node, dir: DirId, name: &str, bytes: &[u8]) {
    let writer = create(node, dir, name).await;
    writer.write(0, bytes).await.unwrap();
    writer.commit(None).await.unwrap();
}

async fn open(node: &Node, path: &str) -> Reader {
    let (dir, entry) = node.resolve(path.as_bytes(), true).await.unwrap();
    node.open(dir, &entry.file().unwrap().current).unwrap()
}

async fn read(node: &Node, path: &str) -> Vec<u8> {
    open(node, path).await.read_vec(0, 1 << 20, false).await.unwrap()
}

async fn mkdir(node: &Node, parent: DirId, name: &str) -> DirId {
    match node.mkdir(parent, name.into(), META, None).await.unwrap().kind {
        Kind::Dir(dir) => dir,
        other => panic!("mkdir made {other:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_waiter_follows_a_file_to_its_commit() {
    let top = tempfile::tempdir().unwrap();
    let nodes = start(&cluster(top.path(), 3, "")).await;
    let mut changes = nodes[2].changed_names(DirId::ROOT);
    let follow = async {
        let found = nodes[1].wait_for(DirId::ROOT, Some(b"a"), |view, _| view.get(b"a"));
        let reader = nodes[1].open(DirId::ROOT, &found.await.file().unwrap().current).unwrap();
        reader.read_vec(0, 100, false).await.unwrap()
    };
    let (followed, ()) = tokio::join!(follow, write(&nodes[0], DirId::ROOT, "a", b"whole"));
    assert_eq!(followed, b"whole");

    assert_eq!(read(&nodes[2], "a").await, b"whole");
    changes.next().await;
    write(&nodes[0], DirId::ROOT, "b", b"").await;
    while !changes.next().await.unwrap().contains(&"b".into()) {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_node_fails_what_grew_there_and_nothing_else() {
    let top = tempfile::tempdir().unwrap();
    let nodes = start(&cluster(top.path(), 4, "")).await;
    write(&nodes[0], DirId::ROOT, "done", b"kept").await;
    create(&nodes[0], DirId::ROOT, "half").await.write(0, b"ha").await.unwrap();
    let reader = open(&nodes[1], "half").await;
    nodes[0].shutdown(false).await.unwrap();
    assert!(matches!(reader.read_vec(0, 9, false).await, Err(ReadError::Failed(_))));
    for node in &nodes[1..] {
        assert_eq!(read(node, "done").await, b"kept");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_interrupted_create_fails_its_file() {
    let top = tempfile::tempdir().unwrap();
    let nodes = start(&cluster(top.path(), 3, "")).await;
    let create = nodes[0].create(
        DirId::ROOT,
        "a".into(),
        Shape::default(),
        META,
        Over::Nothing,
        None,
        0,
        None,
    );
    assert!(create.now_or_never().is_none());
    let failed = nodes[1].wait_for(DirId::ROOT, Some(b"a"), |view, _| {
        match &view.get(b"a")?.file()?.current.state {
            State::Failed(failure) => Some(failure.cause.clone()),
            _ => None,
        }
    });
    assert!(failed.await.contains("interrupted"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn directories_are_made_moved_and_removed() {
    let top = tempfile::tempdir().unwrap();
    let nodes = start(&cluster(top.path(), 3, "")).await;
    let (node, root) = (&nodes[0], DirId::ROOT);
    let outer = mkdir(node, root, "a").await;
    let inner = mkdir(node, outer, "b").await;
    mkdir(node, root, "empty").await;
    write(node, inner, "f", b"x").await;
    assert_eq!(node.mkdir(root, "a".into(), META, None).await, Err(Refusal::Exists));
    assert_eq!(node.rmdir(outer, "b".into()).await, Err(Refusal::NotEmpty));

    let rename = |to_dir, to: &str| node.rename(Rename::new((root, "a"), (to_dir, to)));
    rename(inner, "loop").await.unwrap_err();
    rename(root, "empty").await.unwrap();
    assert_eq!(read(&nodes[1], "empty/b/f").await, b"x");
    assert_eq!(nodes[1].look(inner, |view| view.info().path.clone()).await, "empty/b".into());
    assert!(nodes[1].resolve(b"empty/b/f/g", true).await.unwrap_err().is_not_dir);

    mkdir(node, root, "brief").await;
    node.rmdir(root, "brief".into()).await.unwrap();
    assert_eq!(nodes[2].resolve(b"brief/x", true).await.unwrap_err().name, "brief".into());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn committed_files_come_back_after_a_full_stop() {
    let top = tempfile::tempdir().unwrap();
    let cluster = cluster(top.path(), 3, "");
    let nodes = start(&cluster).await;
    write(&nodes[0], DirId::ROOT, "a", b"kept").await;
    let second =
        Node::start(cluster.clone(), cluster.nodes[0].id, weir_core::Levels::SPOKEN, |_, _| ())
            .await;
    assert!(second.err().unwrap().to_string().contains("another server"));
    for node in &nodes {
        node.persist_all().await.unwrap();
    }
    write(&nodes[1], DirId::ROOT, "late", b"also").await;
    for node in nodes {
        node.shutdown(true).await.unwrap();
    }
    for node in start(&cluster).await {
        assert_eq!(read(&node, "a").await, b"kept");
        assert_eq!(read(&node, "late").await, b"also");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_save_that_fails_is_reported_and_tried_again() {
    let top = tempfile::tempdir().unwrap();
    let results = top.path().join("results");
    std::fs::write(&results, "a file in the way").unwrap();
    let rules = format!("[[files]]\npath = \"*.fits\"\nwriter = \"w\"\nsave_to = {results:?}\n");
    let nodes = start(&cluster(&top.path().join("cluster"), 3, &rules)).await;
    write(&nodes[0], DirId::ROOT, "a.fits", b"image").await;
    let problems = || nodes.iter().flat_map(Node::problems).collect::<String>();
    while !problems().contains("a.fits") {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    std::fs::remove_file(&results).unwrap();
    let is_saved =
        |view: &weir_core::DirView| view.get(b"a.fits")?.file()?.current.saved.then_some(());
    nodes[1].wait_for(DirId::ROOT, None, |view, _| is_saved(view)).await;
    assert_eq!(std::fs::read(results.join("a.fits")).unwrap(), b"image");
    assert_eq!(std::fs::read_dir(&results).unwrap().count(), 1);
}

/// Nobody looks at the directory after its renamer has died.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_nodes_rename_of_a_directory_brings_the_new_rules_by_itself() {
    let top = tempfile::tempdir().unwrap();
    let results = top.path().join("results");
    let rules = format!(
        "[[files]]\npath = 'old/*/*'\nkeep = {{ until = 'done', any_version = true }}\n\
         [[files]]\npath = 'done'\nwriter = 'w'\n\
         [[files]]\npath = 'new/*/*'\nsave_to = {results:?}"
    );
    let nodes = start(&cluster(&top.path().join("cluster"), 4, &rules)).await;
    let inner = mkdir(&nodes[0], mkdir(&nodes[0], DirId::ROOT, "old").await, "inner").await;
    write(&nodes[1], inner, "a", b"image").await;
    let rename = ShardOp::Rename(Rename::new((DirId::ROOT, "old"), (DirId::ROOT, "new")));
    nodes[0].call(Request::Shard(DirId::ROOT.shard(), rename)).await.unwrap();
    nodes[0].shutdown(false).await.unwrap();

    let saved = nodes[1]
        .wait_for(inner, None, |view, _| view.get(b"a")?.file()?.current.saved.then_some(()));
    tokio::time::timeout(Duration::from_secs(60), saved).await.expect("it was never saved");
    assert_eq!(std::fs::read(results.join("new/inner/a")).unwrap(), b"image");
    write(&nodes[1], DirId::ROOT, "done", b"").await;
    assert_eq!(read(&nodes[2], "new/inner/a").await, b"image");
}

/// Its steps are logged by hand. Each kind of death is tried in folders of several shards.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_nodes_rename_onto_an_empty_directory_has_happened_or_has_not() {
    let top = tempfile::tempdir().unwrap();
    let nodes = start(&cluster(top.path(), 4, "[[files]]\npath = '*/*/*'")).await;
    let (dying, other, mut cases) = (&nodes[0], &nodes[1], Vec::new());
    let log = |dir: DirId, op| dying.call(Request::Shard(dir.shard(), op));
    for nth in 0..12 {
        let here = mkdir(dying, DirId::ROOT, &format!("from{nth}")).await;
        let there = mkdir(dying, DirId::ROOT, &format!("to{nth}")).await;
        let (moved, dir) = (mkdir(dying, here, "a").await, mkdir(dying, there, "b").await);
        let (by, from, to) =
            (dying.incarnation().unwrap(), (here, "a".into()), (there, "b".into()));
        let replacement = weir_core::Replacement { dir, pin: 0, by, from, to };
        log(dir, ShardOp::BeginReplacing(replacement.into())).await.unwrap();
        let is_renamed = nth % 2 == 0;
        if is_renamed {
            let rename =
                Rename { replaces_dir: Some(dir), ..Rename::new((here, "a"), (there, "b")) };
            log(here, ShardOp::Rename(rename)).await.unwrap();
        }
        let (other, name, meta) = (other.clone(), "in".into(), META);
        let pipe = Request::Shard(dir.shard(), ShardOp::MakePipe { dir, name, meta, maker: None });
        let made = tokio::spawn(async move { other.call(pipe).await.map(drop) });
        cases.push((nth, if is_renamed { moved } else { dir }, is_renamed, made));
    }
    assert!(cases.iter().all(|(.., made)| !made.is_finished()));
    dying.shutdown(false).await.unwrap();

    for (nth, named, is_renamed, made) in cases {
        let made = tokio::time::timeout(Duration::from_secs(60), made).await.unwrap().unwrap();
        assert_eq!(made, if is_renamed { Err(weir_core::Refusal::NotFound) } else { Ok(()) });
        let find = async |path: String| other.resolve(path.as_bytes(), true).await;
        assert_eq!(find(format!("to{nth}/b")).await.unwrap().1.kind, Kind::Dir(named));
        assert_eq!(find(format!("from{nth}/a")).await.is_err(), is_renamed);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rename_that_is_held_leaves_its_empty_target_open_to_other_nodes() {
    let top = tempfile::tempdir().unwrap();
    let nodes = start(&cluster(top.path(), 3, "")).await;
    mkdir(&nodes[0], DirId::ROOT, "a").await;
    let target = mkdir(&nodes[0], DirId::ROOT, "b").await;
    let (held, node) = (nodes[0].hold_changes().await, nodes[0].clone());
    let rename = Rename::new((DirId::ROOT, "a"), (DirId::ROOT, "b"));
    let renamed = tokio::spawn(async move { node.rename(rename).await });
    tokio::time::sleep(Duration::from_secs(1)).await;
    let made = tokio::time::timeout(Duration::from_secs(30), mkdir(&nodes[1], target, "in"));
    made.await.expect("the target is frozen");
    drop(held);
    assert_eq!(renamed.await.unwrap(), Err(weir_core::Refusal::NotEmpty));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_walk_does_not_bring_back_a_directorys_earlier_path() {
    let top = tempfile::tempdir().unwrap();
    let nodes = start(&cluster(top.path(), 3, "")).await;
    let dir = mkdir(&nodes[0], DirId::ROOT, "first").await;
    let paths = Request::Query(Query::Paths { dir: DirId::ROOT, name: None });
    let Ok(Outcome::Paths { version, .. }) = nodes[0].call(paths).await else { panic!() };
    nodes[1].rename(Rename::new((DirId::ROOT, "first"), (DirId::ROOT, "second"))).await.unwrap();
    let late = ShardOp::SetPath { dir, path: "first".into(), version, number: 0 };
    nodes[0].call(Request::Shard(dir.shard(), late)).await.unwrap();
    nodes[0].sync(Topic::Dir(dir)).await;
    assert_eq!(nodes[0].look(dir, |view| view.info().path.clone()).await, "second".into());
}

/// The first half of each is logged by hand, as by a node of an earlier release that then died.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rename_or_rmdir_that_was_cut_short_is_finished_by_the_next_user() {
    let top = tempfile::tempdir().unwrap();
    let nodes = start(&cluster(top.path(), 3, "")).await;
    let log = |dir: DirId, op| nodes[0].call(Request::Shard(dir.shard(), op));
    let moved = mkdir(&nodes[0], DirId::ROOT, "old").await;
    let inner = mkdir(&nodes[0], moved, "inner").await;
    let removed = mkdir(&nodes[0], DirId::ROOT, "removed").await;
    let rename = Rename::new((DirId::ROOT, "old"), (DirId::ROOT, "new"));
    log(DirId::ROOT, ShardOp::FormerRename(rename)).await.unwrap();
    log(removed, ShardOp::DropDir { dir: removed }).await.unwrap();

    nodes[1].resolve(b"new", true).await.unwrap();
    assert_eq!(nodes[1].look(inner, |view| view.info().path.clone()).await, "new/inner".into());
    assert!(nodes[1].resolve(b"removed", true).await.is_err());
    mkdir(&nodes[1], DirId::ROOT, "removed").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_directories_are_never_moved_into_each_other() {
    let top = tempfile::tempdir().unwrap();
    let nodes = start(&cluster(top.path(), 3, "")).await;
    let parent = mkdir(&nodes[0], DirId::ROOT, "parent").await;
    for round in 0..10 {
        let (a, b) = (format!("a{round}"), format!("b{round}"));
        let (in_a, in_b) = (mkdir(&nodes[1], parent, &a).await, mkdir(&nodes[2], parent, &b).await);
        let (one, other) = tokio::join!(
            nodes[1].rename(Rename::new((parent, &*a), (in_b, "x"))),
            nodes[2].rename(Rename::new((parent, &*b), (in_a, "x"))),
        );
        assert!(one.is_ok() != other.is_ok(), "{one:?}, {other:?}");
    }
}

/// Each moved directory's target is in its parent's shard, and the way down to that leaves the shard.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_directories_are_never_moved_below_each_other_across_shards() {
    let top = tempfile::tempdir().unwrap();
    let nodes = start(&cluster(top.path(), 3, "[[files]]\npath = '*/*/*'")).await;
    let mut number = 0;
    let mut child = async |parent, is_home: bool| loop {
        number += 1;
        let dir = mkdir(&nodes[0], parent, &number.to_string()).await;
        if (dir.shard() == DirId::ROOT.shard()) == is_home {
            break (dir, number.to_string());
        }
    };
    for _ in 0..10 {
        let ((a, a_name), (b, b_name)) =
            (child(DirId::ROOT, false).await, child(DirId::ROOT, false).await);
        let (below_a, below_b) = (child(a, true).await.0, child(b, true).await.0);
        for (node, dir) in [(&nodes[1], below_b), (&nodes[2], below_a)] {
            node.sync(Topic::Dir(DirId::ROOT)).await;
            node.sync(Topic::Dir(dir)).await;
        }
        let (one, other) = tokio::join!(
            nodes[1].rename(Rename::new((DirId::ROOT, &*a_name), (below_b, "x"))),
            nodes[2].rename(Rename::new((DirId::ROOT, &*b_name), (below_a, "x"))),
        );
        assert!(one.is_ok() != other.is_ok(), "{one:?}, {other:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn steps_that_no_rule_names_do_not_pile_up() {
    let top = tempfile::tempdir().unwrap();
    let nodes = start(&cluster(top.path(), 3, "[steps.named]\ntasks = 1")).await;
    let run = async |step: String, ends: bool| {
        let (node, task) = (&nodes[0], nodes[0].new_task().await);
        node.call(Request::Root(RootOp::StartTask { task, step: step.into(), launch: None }))
            .await
            .unwrap();
        if ends {
            node.call(Request::Root(RootOp::EndTask {
                task,
                succeeded: true,
                ending: Default::default(),
            }))
            .await
            .unwrap();
        }
    };
    tokio::join!(run("named".into(), true), run("running".into(), false));
    for batch in Vec::from_iter(0..=MAX_IDLE_STEPS).chunks(500) {
        futures_util::future::join_all(batch.iter().map(|step| run(step.to_string(), true))).await;
    }
    let forgotten = async {
        loop {
            match nodes[1].call(Request::Query(Query::Steps)).await {
                Ok(Outcome::Steps(steps)) if steps.len() == 2 => break steps,
                _ => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    let steps = tokio::time::timeout(Duration::from_secs(60), forgotten).await.unwrap();
    assert_eq!((steps["named"].state, steps["running"].running), (StepState::Succeeded, 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leases_are_renewed_while_every_core_is_held_up() {
    let top = tempfile::tempdir().unwrap();
    let cluster = cluster(top.path(), 3, "");
    let nodes = start(&cluster).await;
    let before = Vec::from_iter(nodes.iter().map(Node::incarnation));
    // Longer than any lease that was granted beforehand.
    let held_for = cluster.settings.timeout().mul_f64(0.7);
    let hold = |node: &Node| {
        let node = node.clone();
        let is_serving_after = move || {
            let long_listing = |_: &_| {
                std::thread::sleep(held_for);
                node.is_serving()
            };
            node.runtime().block_on(node.look(DirId::ROOT, long_listing))
        };
        tokio::task::spawn_blocking(is_serving_after)
    };
    let _views = Vec::from_iter(nodes.iter().map(|node| node.keep_view(DirId::ROOT)));
    for node in &nodes {
        node.sync(Topic::Dir(DirId::ROOT)).await;
    }
    for is_serving in futures_util::future::join_all(nodes.iter().map(hold)).await {
        assert!(is_serving.unwrap());
    }
    write(&nodes[0], DirId::ROOT, "after", b"bytes").await;
    assert_eq!(Vec::from_iter(nodes.iter().map(Node::incarnation)), before);
}
