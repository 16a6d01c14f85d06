//! Whether `save_to` has every result, which `weir down --discard` must know before it deletes any.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use weir_core::{Author, File, Member, Name, NodeId, State};
use weir_net::{Cluster, Conn, NodeSpec};
use weir_rules::Pipeline;

use crate::admin::{
    Ask, COMMIT_LIMIT, Client, Listed, NodeState, Overview, Survey, SurveyedNode, Vitals,
    next_frame,
};
use crate::folder::{KEEPS_RESULTS, MAY_LACK_RESULTS};
use crate::launch::remote::{Launcher, Means};
use crate::{folder, private, text};

/// How long `save_to` copies are waited for while none of them finishes.
const SAVE_PATIENCE: Duration = Duration::from_secs(600);
/// The same, when copies are known to be failing or to have no source.
const FAILING_SAVE_PATIENCE: Duration = Duration::from_secs(5);
/// How long the copies that are there may take to be looked at.
const CHECK_LIMIT: Duration = Duration::from_secs(120);

/// A file in the cluster's folder, from when `weir down` has first accounted for its results. Until then a
/// missing [`MAY_LACK_RESULTS`] proves nothing, since 0.4.0 never made one.
const ACCOUNTED_FOR: &str = "results-checked";

pub struct Results {
    unsaved: u64,
    /// Why there may be more.
    doubt: Option<&'static str>,
    /// While these are open, the servers commit nothing more.
    _holds: Vec<(NodeId, Conn)>,
}

impl Results {
    /// Waits for the copies, while they are being made.
    pub async fn settle(client: &Client, asks_discard: bool) -> Result<(Survey, Self)> {
        finish_commits(client).await;
        let holds = hold_changes(client).await;
        let survey = finish_save_to(client).await;
        let may_commit = |node: &SurveyedNode| {
            let is_member = node.member.as_ref().is_some_and(Member::is_live);
            is_member
                && node.state != NodeState::Down
                && holds.iter().all(|it| it.0 != node.spec.id)
        };
        if asks_discard
            && !survey.overview.as_ref().is_some_and(Overview::is_complete)
            && let Some(ssh @ Launcher { by: Means::Ssh(_), .. }) =
                Launcher::load(&client.cluster.dir)?
        {
            ssh.gather_notes(&client.cluster).await?;
        }
        let is_marked = client.cluster.dir.join(MAY_LACK_RESULTS).exists();
        let rules = survey.overview.as_ref().map_or(&*client.cluster.rules, |it| &it.rules.text);
        let has_url = Pipeline::reread(rules).is_ok_and(|it| it.unserved_within(b"").is_some());
        let doubt = match &survey.overview {
            _ if has_url => Some("a rule names a URL, until `weir apply` gives it a directory"),
            Some(overview) if overview.is_complete() => {
                let saves = !overview.rules.pipeline.targets().is_empty();
                (saves && survey.nodes.iter().any(may_commit)).then_some("a node did not answer")
            }
            _ if survey.may_hide_unsaved() => Some("part of the catalog did not answer"),
            _ if is_marked => Some("the catalog stopped before all was known to be saved"),
            _ => is_unaccounted(&client.cluster)
                .then_some("the release that last ran here did not say whether all was saved"),
        };
        let unsaved = survey.files().unsaved;
        let saves = survey.overview.iter().any(|it| !it.rules.pipeline.targets().is_empty());
        // A plain stop looks too, since a later discard goes by its word.
        let is_due = saves && unsaved == 0 && doubt.is_none();
        let doubt = if is_due { check_copies(client, &survey).await } else { doubt };
        Ok((survey, Self { unsaved, doubt, _holds: holds }))
    }

    pub fn are_saved(&self) -> bool {
        self.unsaved == 0 && self.doubt.is_none()
    }

    /// Says what is missing, once the servers have stopped, and whether that is on the hosts of a job.
    /// Whoever has been refused a discard is not refused again.
    pub fn conclude(&self, cluster: &Cluster, asks_discard: bool) -> Result<bool> {
        if self.unsaved > 0 {
            let unsaved = text::count(self.unsaved, "file");
            eprintln!(
                "weir: {unsaved} could not be copied to save_to, and will be after `weir up`; the nodes' logs say why"
            );
        } else if let Some(doubt) = self.doubt {
            eprintln!("weir: {doubt}, so save_to may lack some files");
        }
        let mark = cluster.dir.join(MAY_LACK_RESULTS);
        if (self.are_saved() || asks_discard) && (mark.exists() || is_unaccounted(cluster)) {
            let account = cluster.dir.join(ACCOUNTED_FOR);
            std::fs::write(&account, "")
                .with_context(|| format!("cannot make {}", text::path(&account)))?;
            if mark.exists() {
                std::fs::remove_file(&mark)
                    .with_context(|| format!("cannot remove {}", text::path(&mark)))?;
            }
        }
        let launcher = Launcher::load(&cluster.dir)?;
        let is_kept =
            !self.are_saved() && launcher.is_some_and(|it| matches!(it.by, Means::Slurm(_)));
        let kept = cluster.dir.join(KEEPS_RESULTS);
        if is_kept {
            private::write(&kept, "")?;
        } else if kept.exists() {
            std::fs::remove_file(&kept)
                .with_context(|| format!("cannot remove {}", text::path(&kept)))?;
        }
        Ok(is_kept)
    }
}

/// Has a server look at the copies that a lost catalog may have overwritten.
async fn check_copies(client: &Client, survey: &Survey) -> Option<&'static str> {
    let Some((node, _)) = survey.answering().find(|(_, vitals)| vitals.serving) else {
        return Some("no node could look at the copies");
    };
    let checks = async {
        client.confirm_saved(node.id).await?;
        refuse_growing(client, node.id, survey).await?;
        refuse_unclaimed(client, node.id, survey).await
    };
    match timeout(CHECK_LIMIT, checks).await {
        Ok(Ok(())) => None,
        Ok(Err(error)) => {
            eprintln!("weir: {error:#}");
            Some("not every copy is known to be the present version")
        }
        Err(_) => Some("the copies could not be looked at in time"),
    }
}

/// A running task will be told that its files have failed. Any other writer may have had its 0 already.
async fn refuse_growing(client: &Client, node: NodeId, survey: &Survey) -> Result<()> {
    let Some(overview) = survey.overview.as_ref().filter(|it| it.files().growing > 0) else {
        return Ok(());
    };
    let mut by_writer = BTreeMap::new();
    let note = |path: Name, listed: &Listed| {
        let Some(File { current, .. }) = listed.entry.file() else { return };
        if current.state == State::Growing && overview.rules.pipeline.save_to(&path).is_some() {
            let author = match current.author {
                Some(Author::Task(attempt)) => Some(attempt.number),
                _ => None,
            };
            let writers =
                current.rare.joiners.iter().map(|joiner| Some(joiner.number)).chain([author]);
            by_writer.extend(writers.map(|writer| (writer, path.clone())));
        }
    };
    client.walk(node, &Name::default(), true, note).await?;
    for (writer, path) in by_writer {
        let has_succeeded = match writer {
            Some(number) => client.ask_catalog(node, &Ask::HasSucceeded(number)).await?,
            None => Some(true),
        };
        ensure!(has_succeeded != Some(true), "{path} is to be saved, and has not been committed");
    }
    Ok(())
}

/// A store never commits if only others than its rule's `writer` have filled it, though they have had their 0.
async fn refuse_unclaimed(client: &Client, node: NodeId, survey: &Survey) -> Result<()> {
    let pipeline = survey.overview.as_ref().map(|it| &it.rules.pipeline);
    let Some(pipeline) = pipeline.filter(|it| it.has_stores()) else { return Ok(()) };
    let saved = Vec::from_iter(pipeline.stores().filter(|(rule, _)| rule.save_to.is_some()));
    let enters = |dir: &Name| {
        pipeline.store_top(dir).is_none()
            && saved.iter().any(|(rule, _)| rule.path.can_match_below(dir))
    };
    let mut unclaimed = Vec::new();
    let note = |path: Name, listed: &Listed| {
        let store = listed.entry.store().filter(|_| pipeline.store_saved_to(&path).is_some());
        if store.is_some_and(|it| it.state == State::Growing && it.author.is_none()) {
            unclaimed.push(path);
        }
    };
    client.walk_where(node, &Name::default(), enters, note).await?;
    for path in unclaimed {
        ensure!(
            client.list(node, &path).await?.is_empty(),
            "{path} is to be saved, and has not been committed, since no task of its rule's writer step \
             has written in it; `weir accept` commits it"
        );
    }
    Ok(())
}

/// Whether the nodes' disks may hold results of which the cluster's folder knows nothing.
fn is_unaccounted(cluster: &Cluster) -> bool {
    let here = folder::nodes_here(cluster);
    let may_have_files = |node: &NodeSpec| !here.contains(&node) || node.data_dir.exists();
    !cluster.dir.join(ACCOUNTED_FOR).exists()
        && !Pipeline::reread(&cluster.rules).is_ok_and(|it| it.targets().is_empty())
        && cluster.nodes.iter().any(may_have_files)
}

/// Lets the files commit that have met their rules, since a script cannot tell that they have yet to.
async fn finish_commits(client: &Client) {
    let survey = Survey::take(client).await;
    if survey.overview.is_none() {
        return;
    }
    let busy =
        survey.answering().filter(|(_, vitals)| vitals.serving && vitals.usage.growing_files > 0);
    let (busy, ask) =
        (Vec::from_iter(busy.map(|(node, _)| node.id)), Ask::Settle { results_at: None });
    let round = || {
        join_all(busy.iter().map(|&node| client.while_alive(node, client.ask::<()>(node, &ask))))
    };
    // One node's file may be the flag of another's.
    if timeout(COMMIT_LIMIT, async { (round().await, round().await) }).await.is_err() {
        eprintln!("weir: some closed files have not committed in time, and will fail");
    }
}

/// Keeps the servers from committing results after they have been counted. A member that is silent
/// is waited for until it answers or is retired.
async fn hold_changes(client: &Client) -> Vec<(NodeId, Conn)> {
    let (began, mut holds) = (Instant::now(), Vec::<(NodeId, Conn)>::new());
    loop {
        let survey = Survey::take(client).await;
        if survey
            .overview
            .as_ref()
            .is_none_or(|it| it.is_complete() && it.rules.pipeline.targets().is_empty())
        {
            return holds;
        }
        let hold = async |node: NodeId| {
            let mut conn = client.open(node, &Ask::HoldChanges).await?;
            next_frame::<()>(&mut conn).await.map(|()| (node, conn))
        };
        let unheld = survey.answering().map(|(node, _)| node.id);
        let unheld = Vec::from_iter(unheld.filter(|&node| holds.iter().all(|it| it.0 != node)));
        let held = join_all(unheld.into_iter().map(|it| timeout(client.catalog_limit(), hold(it))));
        holds.extend(held.await.into_iter().flatten().flatten());
        let is_silent = |node: &SurveyedNode| {
            node.state == NodeState::Unreachable
                && node.member.as_ref().is_some_and(Member::is_live)
        };
        if !survey.nodes.iter().any(is_silent) || began.elapsed() > client.catalog_limit() {
            return holds;
        }
    }
}

async fn finish_save_to(client: &Client) -> Survey {
    let (mut fewest, mut since, mut has_said) = (u64::MAX, Instant::now(), false);
    // When the whole catalog last answered. A shard that is electing a leader counts no files.
    let mut heard = since;
    loop {
        let survey = Survey::take(client).await;
        let files = survey.files();
        let is_hidden = survey.may_hide_unsaved();
        if files.unsaved < fewest && !is_hidden {
            (fewest, since) = (files.unsaved, Instant::now());
        }
        if !is_hidden {
            heard = Instant::now();
        }
        let any_node = |is: fn(&Vitals) -> bool| survey.answering().any(|(_, vitals)| is(vitals));
        let is_failing = files.unsaved <= files.lost || any_node(|vitals| vitals.cannot_save);
        let patience = if is_failing { FAILING_SAVE_PATIENCE } else { SAVE_PATIENCE };
        let may_be_heard = is_hidden
            && any_node(|vitals| vitals.serving)
            && heard.elapsed() < client.catalog_limit();
        if !may_be_heard && (files.unsaved == 0 || since.elapsed() > patience) {
            return survey;
        }
        if !is_hidden
            && since.elapsed() > Duration::from_secs(2)
            && !std::mem::replace(&mut has_said, true)
        {
            eprintln!("Waiting for {} to be copied to save_to", text::count(files.unsaved, "file"));
        }
        sleep(Duration::from_millis(100)).await;
    }
}
