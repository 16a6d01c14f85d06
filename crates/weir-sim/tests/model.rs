//! Programs of real file calls, against the reference model.

use futures_util::future::join_all;
use rayon::prelude::*;
use weir_core::{DirId, Launch, Query, Refusal, Rename, Request, ShardOp};
use weir_fs::Host as _;
use weir_sim::night::Night;
use weir_sim::world::{Setup, Sim, Stop, Weather};
use weir_sim::{model, ms};

#[test]
fn three_hundred_runs_of_file_calls_match_the_reference() {
    let run = |seed| model::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    let commits: usize = (0..300).into_par_iter().map(|seed| run(seed).commits).sum();
    assert!(commits > 3000, "only {commits} files were committed");
}

#[test]
fn a_seed_replays_its_file_calls() {
    (0..20).into_par_iter().for_each(|seed| assert_eq!(model::run(seed), model::run(seed)));
}

#[test]
fn no_listed_reader_is_misled_in_a_hundred_runs_of_dying_writers() {
    let run =
        |seed| model::scans::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    let whole: usize = (0..100).into_par_iter().map(|seed| run(seed).commits).sum();
    assert!(whole > 3000, "only {whole} answers showed a whole file or listing");
    (0..4).into_par_iter().for_each(|seed| assert_eq!(run(seed), run(seed)));
}

/// journal/bugs/lost-tasks-rm-deletes-its-retrys-result.md
#[test]
fn every_shard_refuses_a_lost_task_before_its_retry_with_no_id_begins() {
    let behind = |seed| {
        let weather = Weather { latency: ms(1), late: 0.1, late_by: ms(200), ..Weather::default() };
        let setup = Setup { nodes: 7, shards: 4, weather, ..model::plan(seed) };
        Sim::run(setup, async move |sim| {
            let night = Night::new(sim.clone(), 0);
            night.start_all().await;
            night.recover().await;
            let [dying, heir] =
                [0, 1].map(|nth| sim.with(|it| it.pids()[(seed as usize + nth) % 7]));
            let (step, launch, fs) = ("w".into(), Launch::default(), sim.server(heir).fs());
            let (lost, _) = sim.server(dying).fs().start_task(&step, &launch).await.unwrap();
            sim.world().stop(dying.node, Stop::Crash);
            while !fs.is_retired(lost.node) {
                sim.sleep(ms(1)).await;
            }
            let (_, started) = fs.start_task(&step, &launch).await.unwrap();
            fs.await_earlier(&started).await.unwrap();
            let shards = fs.roster(|roster| Vec::from_iter(roster.shards()));
            let ask = |shard| fs.call(Request::Query(Query::Retired(shard, lost.node)));
            join_all(shards.into_iter().map(ask)).await.iter().filter(|it| it.is_err()).count()
        })
    };
    (0..48).into_par_iter().for_each(|seed| assert_eq!(behind(seed), Ok(0), "seed {seed}"));
}

#[test]
fn no_input_is_freed_without_its_outputs_in_two_hundred_runs_of_tasks() {
    let run =
        |seed| model::lives::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    let successes: usize = (0..200).into_par_iter().map(|seed| run(seed).commits).sum();
    assert!(successes > 2000, "only {successes} runs succeeded");
    (0..4).into_par_iter().for_each(|seed| assert_eq!(run(seed), run(seed)));
}

#[test]
fn every_reader_of_a_store_sees_one_whole_version_in_a_hundred_runs() {
    let run =
        |seed| model::stores::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    let versions: usize = (0..100).into_par_iter().map(|seed| run(seed).commits).sum();
    assert!(versions > 700, "only {versions} versions were read");
    (0..4).into_par_iter().for_each(|seed| assert_eq!(run(seed), run(seed)));
}

/// journal/bugs/folder-made-during-a-rename-keeps-the-old-path.md
#[test]
fn a_folder_that_is_made_while_its_parent_is_renamed_gets_the_new_path() {
    let setup =
        Setup { nodes: 8, timeout: ms(10_000), weather: Default::default(), ..model::plan(0) };
    let ended = Sim::run(setup, async |sim| {
        let night = Night::new(sim.clone(), 0);
        night.start_all().await;
        night.recover().await;
        let (renamer, maker) = (night.operator(), sim.server(sim.with(|it| it.pids()[7])));
        let parent = maker.make_dirs("old").await.unwrap();
        maker.look(parent, |_| ()).await;
        let rename = async {
            sim.sleep(std::time::Duration::from_micros(1)).await;
            sim.world().pause(maker.pid.node);
            let rename = Rename::new((DirId::ROOT, "old"), (DirId::ROOT, "new"));
            renamer.fs().rename(rename).await.unwrap();
            sim.world().resume(maker.pid.node);
        };
        let (inner, ()) = tokio::join!(maker.make_dirs("old/inner"), rename);
        sim.sleep(ms(30_000)).await;
        let path = renamer.look(inner.unwrap(), |view| view.info().path.clone()).await;
        assert!(*path == *b"new/inner", "it is judged as {path}");
    });
    ended.unwrap();
}

#[test]
fn a_folder_whose_remover_died_halfway_cannot_be_renamed() {
    let setup = Setup { weather: Default::default(), ..model::plan(0) };
    let ended = Sim::run(setup, async |sim| {
        let night = Night::new(sim.clone(), 0);
        night.start_all().await;
        night.recover().await;
        let server = night.operator();
        let dir = server.make_dirs("removed").await.unwrap();
        let target = server.make_dirs("target").await.unwrap();
        night.ask(Request::Shard(dir.shard(), ShardOp::DropDir { dir })).await.unwrap();
        let rename = Rename::new((DirId::ROOT, "removed"), (DirId::ROOT, "target"));
        assert_eq!(server.fs().rename(rename).await.err(), Some(Refusal::NotFound));
        assert_eq!(server.make_dirs("target").await.unwrap(), target);
    });
    ended.unwrap();
}

/// journal/bugs/dead-nodes-rmdir-takes-effect-later.md
#[test]
fn a_folder_is_there_or_is_not_whenever_its_remover_dies() {
    let is_left = |steps: u32| {
        let setup = Setup { nodes: 8, weather: Default::default(), ..model::plan(0) };
        let ended = Sim::run(setup, async move |sim| {
            let night = Night::new(sim.clone(), 0);
            night.start_all().await;
            night.recover().await;
            let (looker, remover) = (night.operator(), sim.with(|it| it.pids()[7]));
            let dir = looker.make_dirs("removed").await.unwrap();
            sim.world().spawn(remover, async |server| {
                drop(server.fs().rmdir(DirId::ROOT, "removed".into()).await)
            });
            sim.sleep(ms(1) * steps / 4).await;
            sim.world().stop(remover.node, weir_sim::world::Stop::Crash);
            sim.sleep(ms(30_000)).await;
            let is_named = looker.look(DirId::ROOT, |view| view.get(b"removed").is_some()).await;
            let exists = looker.look(dir, |view| view.info().exists).await;
            assert_eq!(is_named, exists, "after {steps} steps");
            is_named
        });
        ended.unwrap()
    };
    let left: Vec<bool> = (0..160).into_par_iter().map(is_left).collect();
    assert!(left[0] && !left[159], "the deaths do not span the call");
}
