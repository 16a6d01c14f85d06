//! Under `keep = { until = … }`, a commit frees the versions that it was made from, and nothing else does.

use weir_core::{GenId, MadeFrom, Name, ShardOp, State, Upkeep};
use weir_fs::Host;
use weir_sim::world::Server;

use super::*;

const PIPELINE: &str = r#"files = [{ path = "raw/*", keep = { until = "cal/{1}" } }]"#;
const INPUTS: u16 = 40;

fn path(dir: &str, name: &Name) -> Name {
    Name::from(dir).join(name)
}

async fn write(server: &Server, dir: DirId, name: &Name) -> GenId {
    let id = server.create(dir, name.clone(), Over::Anything, None).await.unwrap();
    server.commit(id).await.map(|()| id).unwrap()
}

async fn calibrate(server: Server, cal: DirId, name: Name, opened: GenId, fails: bool) {
    server.sim.sleep_up_to(ms(200)).await;
    let inputs = vec![MadeFrom::new(&path("cal", &name), &path("raw", &name), opened)];
    let Ok(id) = server.create(cal, name, Over::Nothing, None).await else { return };
    drop(if fails { server.fail(id).await } else { server.commit_made_from(id, inputs).await });
}

async fn state(server: &Server, dir: DirId, name: &Name) -> Option<State> {
    server.call(Request::Query(Query::Sync(Topic::Dir(dir)))).await.unwrap();
    server.look(dir, |view| Some(view.get(name)?.file()?.current.state.clone())).await
}

async fn crash_among_commits(night: &Night) {
    let (operator, roll) = (night.operator(), |sides| night.sim.world().rng.u16(..sides));
    let raw = operator.make_dirs("raw").await.unwrap();
    let cal = operator.make_dirs("cal").await.unwrap();
    let mut inputs = Vec::new();
    for name in (0..INPUTS).map(|nth| Name::from(&nth.to_string()[..])) {
        let (opened, is_rewritten) = (write(&operator, raw, &name).await, roll(4) == 0);
        if is_rewritten {
            write(&operator, raw, &name).await;
        }
        inputs.push((name, opened, is_rewritten));
    }
    for (name, opened, _) in inputs.iter().cloned() {
        let (node, fails) = (NodeId(roll(5)), roll(4) == 0);
        let pid = night.sim.with(|world| world.pid(node)).unwrap();
        night.sim.world().spawn(pid, async move |it| calibrate(it, cal, name, opened, fails).await);
    }
    night.sim.sleep_up_to(ms(200)).await;
    stop(night, &[NodeId(roll(5))], Stop::Crash);
    night.sim.sleep_up_to(ms(5000)).await;
    night.start_all().await;
    night.recover().await;
    night.sim.sleep(ms(20_000)).await;

    let (operator, mut freed) = (night.operator(), 0);
    for (name, _, is_rewritten) in inputs {
        let is_made = state(&operator, cal, &name).await.is_some_and(|it| it.sum().is_some());
        let input = state(&operator, raw, &name).await.unwrap();
        match is_made && !is_rewritten {
            true => assert!(matches!(input, State::Freed(_)), "[freed] raw/{name} is {input:?}"),
            false => {
                assert!(matches!(input, State::Committed(_)), "[kept] raw/{name} is {input:?}")
            }
        }
        freed += u16::from(is_made && !is_rewritten);
    }
    assert!((1..INPUTS).contains(&freed));
}

#[test]
fn an_input_goes_only_for_a_commit_that_was_made_from_it_whoever_crashes() {
    (0..24).into_par_iter().for_each(|seed| {
        let weather = Weather { latency: ms(5), repeated: 0.1, ..Weather::default() };
        // The nights' checker knows only their own pipeline.
        let (rules, planned) = (PIPELINE.into(), night::plan(seed).0);
        let setup = Setup { nodes: 5, shards: 3, weather, rules, is_checked: false, ..planned };
        let ended = Sim::run(setup, async |sim| {
            let night = Night::new(sim, 0);
            night.start_all().await;
            night.recover().await;
            crash_among_commits(&night).await;
        });
        ended.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

#[test]
fn a_folder_that_has_forgotten_freed_names_may_not_move_into_a_store() {
    let rules = r#"files = [{ path = "raw/*", keep = { until = "cal/{1}" } }]"#;
    let (rules, weather) = (rules.into(), Weather::default());
    let setup = Setup { nodes: 5, rules, weather, is_checked: false, ..night::plan(0).0 };
    let ended = Sim::run(setup, async |sim| {
        let night = Night::new(sim, 0);
        night.start_all().await;
        night.recover().await;
        let (operator, name) = (night.operator(), Name::from("a"));
        let raw = operator.make_dirs("raw").await.unwrap();
        let cal = operator.make_dirs("cal").await.unwrap();
        let may_move = async |top| operator.fs().check_remembered(top).await.is_ok();
        let input = write(&operator, raw, &name).await;
        calibrate(night.operator(), cal, name, input, false).await;
        night.sim.sleep(ms(20_000)).await;
        assert!(may_move(raw).await);

        for upkeep in [Upkeep::Condense(vec![input]), Upkeep::Forget(vec![raw])] {
            operator.call(Request::Shard(raw.shard(), ShardOp::Upkeep(upkeep))).await.unwrap();
        }
        assert!(!may_move(raw).await && !may_move(DirId::ROOT).await && may_move(cal).await);
    });
    ended.unwrap_or_else(|broken| panic!("{broken}"));
}

#[test]
fn a_burst_of_outputs_frees_its_inputs_though_no_node_takes_their_whole_view() {
    const FILES: usize = 300;
    let rules = r#"files = [{ path = "raw/*", keep = { until = "cal/{1}" } }, { path = "cal/*" }]"#;
    let ended = Sim::run(weir_sim::measure::setup(0, 9, rules), async |sim| {
        let night = Night::new(sim, 0);
        night.start_all().await;
        night.recover().await;
        let (operator, mut inputs) = (night.operator(), Vec::new());
        let raw = operator.make_dirs("raw").await.unwrap();
        let cal = operator.make_dirs("cal").await.unwrap();
        for name in (0..FILES).map(|nth| Name::from(&nth.to_string()[..])) {
            inputs.push((write(&operator, raw, &name).await, name));
        }
        for (input, name) in inputs.iter().cloned() {
            let made_from = vec![MadeFrom::new(&path("cal", &name), &path("raw", &name), input)];
            let id = operator.create(cal, name, Over::Nothing, None).await.unwrap();
            operator.commit_made_from(id, made_from).await.unwrap();
        }
        night.sim.sleep(ms(2000)).await;
        for (nth, (input, _)) in inputs.into_iter().enumerate() {
            let state = operator.fs().locate(input).await.unwrap().generation.state;
            assert!(matches!(state, State::Freed(_)), "{nth}");
        }
        for pid in night.sim.with(|world| world.pids()) {
            assert!(night.sim.server(pid).look(cal, |view| view.known_names().is_some()).await);
        }
    });
    ended.unwrap_or_else(|broken| panic!("{broken}"));
}
