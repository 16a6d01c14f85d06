//! Renames into a rule with `copies = 3`.

use weir_core::{GenId, Refusal};
use weir_sim::world::Server;

use super::*;

/// Runs `script` with a committed file that has two copies, in a directory whose `.vis` files have three.
fn with_draft(script: impl AsyncFn(&Server, DirId, GenId) + Copy + Sync + 'static) {
    (0..8).into_par_iter().for_each(|seed| {
        let setup = Setup { weather: Weather::default(), ..night::three_copies::plan(seed) };
        let ended = Sim::run(setup, async move |sim| {
            let night = Night::new(sim, 0);
            night.start_all().await;
            night.recover().await;
            let server = night.operator();
            let dir = server.make_dirs("any/0").await.unwrap();
            let draft = server.create(dir, "draft".into(), Over::Nothing, None).await.unwrap();
            server.write_at(draft, 0..1000).await.unwrap();
            server.commit(draft).await.unwrap();
            script(&server, dir, draft).await;
            night.finish().await
        });
        ended.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

fn fill(server: &Server, is_full: bool) {
    server.sim.world().machines.iter_mut().for_each(|it| it.is_full = is_full);
}

#[test]
fn a_file_grows_again_under_the_rule_only_once_a_third_node_has_taken_the_original() {
    with_draft(async |server, dir, draft| {
        let regrow = || server.create(dir, "0.vis".into(), Over::Anything, Some(draft));
        fill(server, true);
        assert!(matches!(regrow().await, Err(Refusal::Invalid(why)) if why.contains("copies = 3")));
        fill(server, false);
        server.fail(regrow().await.unwrap()).await.unwrap();
        let restore = ShardOp::Restore { dir, name: "0.vis".into() };
        let Ok(Outcome::Entry(entry)) = server.alter(dir.shard(), restore).await else { panic!() };
        assert_eq!(entry.generation(draft).unwrap().holders.len(), 3);
    });
}

#[test]
fn a_rename_is_refused_while_no_node_has_room_for_the_third_copy() {
    with_draft(async |server, dir, draft| {
        let rename = || server.rename(dir, "draft".into(), dir, "0.vis".into());
        fill(server, true);
        assert!(matches!(rename().await, Err(Refusal::Invalid(why)) if why.contains("copies = 3")));
        fill(server, false);
        assert_eq!(rename().await.unwrap().generation(draft).unwrap().holders.len(), 3);
    });
}
