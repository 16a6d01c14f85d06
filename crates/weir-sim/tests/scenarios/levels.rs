//! Clusters that run two releases. The world checks every message against its receiver's levels.

use weir_core::{Level, Levels};

use super::*;

/// The next release.
const NEW: Levels = Levels { newest: Level(OLD.newest.0 + 1), ..OLD };
const OLD: Levels = Levels::SPOKEN;

fn install_all(night: &Night, levels: Levels) {
    night.sim.world().machines.iter_mut().for_each(|machine| machine.levels = levels);
}

async fn start_old(night: &Night) {
    install_all(night, OLD);
    night.start_all().await;
    night.recover().await;
}

fn install(night: &Night, node: NodeId, levels: Levels, how: Stop) {
    stop(night, &[node], how);
    night.sim.world().machine_mut(node).levels = levels;
    night.start(node);
}

fn shuffled(night: &Night) -> Vec<NodeId> {
    let mut nodes = night.members();
    night.sim.world().rng.shuffle(&mut nodes);
    nodes
}

fn stored_levels(night: &Night) -> Vec<Level> {
    night.sim.world().machines.iter().map(|machine| machine.disk.level).collect()
}

async fn await_rise(night: &Night) {
    night.recover().await;
    let have_risen = async || match stored_levels(night) {
        levels if levels.iter().all(|&level| level == NEW.newest) => Ok(()),
        levels => Err(format!("{levels:?}")),
    };
    night.demand("rise", have_risen).await;
}

#[test]
fn the_level_rises_with_the_last_node_whatever_fails_on_the_way() {
    from_the_start(4, 1, async |night| {
        start_old(night).await;
        for node in shuffled(night) {
            let faults = [Fault::Crash, Fault::Wipe, Fault::Isolate, Fault::CutOneLink];
            let fault = faults[night.sim.world().rng.usize(..faults.len())];
            night.inflict(fault, shuffled(night)[0]).await;
            night.recover().await;
            assert_eq!(stored_levels(night), [OLD.newest; 4]);
            install(night, node, NEW, Stop::Clean);
            night.recover().await;
        }
        await_rise(night).await;
    });
}

#[test]
fn an_old_node_holds_the_level_while_it_is_down_and_not_once_it_is_removed() {
    from_the_start(4, 0, async |night| {
        let old = shuffled(night)[0];
        install_all(night, NEW);
        night.sim.world().machine_mut(old).levels = OLD;
        night.start_all().await;
        night.recover().await;
        night.destroy(old, Stop::Crash);
        night.recover().await;
        assert!(stored_levels(night).iter().all(|&level| level <= OLD.newest));
        night.ask(Request::Root(RootOp::Remove { node: old })).await.unwrap();
        night.operator().core(|core, _| assert_eq!(core.level(), NEW.newest));
    });
}

/// Whichever join is logged first decides. The one that went back must either hold the level, or stop.
#[test]
fn one_node_goes_back_just_as_the_last_goes_forward() {
    from_the_start(5, 1, async |night| {
        let [last, back, ..] = shuffled(night)[..] else { unreachable!() };
        install_all(night, NEW);
        night.sim.world().machine_mut(last).levels = OLD;
        night.sim.world().ledger.may_lose = true;
        night.start_all().await;
        night.recover().await;
        stop(night, &[back], Stop::Clean);
        night.sim.sleep(ms(2000)).await;
        install(night, last, NEW, Stop::Clean);
        night.sim.sleep_up_to(ms(60)).await;
        install(night, back, OLD, Stop::Clean);
        let is_decided = async || {
            let world = night.sim.world();
            let is_decided = world.pid(back).is_none() || world.serving_as(back).is_some();
            is_decided.then_some(()).ok_or("it neither serves nor stops".into())
        };
        night.demand("verdict", is_decided).await;
        let has_risen = stored_levels(night).contains(&NEW.newest);
        assert_eq!(night.sim.world().pid(back).is_none(), has_risen);
        install(night, back, NEW, Stop::Clean);
        await_rise(night).await;
    });
}
