//! A listed reader's `open`, `stat` and listing. Each puts together the decisions of `weir-fs` in the
//! order in which the kernel's requests would bring the mount to them.

use std::convert::Infallible;
use std::io::ErrorKind;

use weir_core::{DirId, DirView, Entry, Kind, Name, State};
use weir_fs::awaiting::{Place, Walk, await_settled, walk};
use weir_fs::error::{Error, Result, Why};
use weir_fs::inputs::{missing, retry, short};
use weir_fs::listing::{Item, Snapshot, Stream, await_members, unruled};
use weir_fs::open::{Access, Plan, plan};
use weir_fs::stat::{await_final, size_need, size_of_failed, size_shown};
use weir_fs::{Caller, Host as _};

use super::truth::{FILES, Scan};
use crate::model::round::Task;

const READ_ONLY: Access = Access(0);

/// Makes one call, and has its answer judged. Says whether it succeeded.
pub async fn call(task: &Task, scan: &Scan) -> bool {
    let file = FILES.get(task.roll(7) / 2).unwrap_or(&"never.dat");
    let answer = match task.roll(3) {
        0 => Box::pin(open(task, scan, file)).await,
        1 => Box::pin(stat(task, scan, file)).await,
        _ => Box::pin(list(task, &scan.name.into()))
            .await
            .map(|names| scan.check_listing(&names, task.is_incomplete.get())),
    };
    let Err(error) = answer else { return true };
    if std::io::Error::from_raw_os_error(error.errno()).kind() == ErrorKind::NotFound {
        scan.demand(*error.path != *scan.name.as_bytes(), || {
            format!("the directory is missing: {error}")
        });
        scan.check_missing(file, task.is_incomplete.get());
    } else {
        scan.check_error(matches!(error.why, Why::Failed(_)).then_some(file), &error);
    }
    false
}

async fn look_up(task: &Task, path: &Name) -> Result<Option<(Place, Entry)>> {
    let (place, entry) = match walk(&task.fs, path, true).await? {
        Walk::Found(place, entry) => (place, Some(entry)),
        Walk::Missing(place) => (place, None),
    };
    short::check_found(task, &place, entry.as_ref()).await?;
    Ok(entry.map(|entry| (place, entry)))
}

async fn open(task: &Task, scan: &Scan, file: &str) -> Result<()> {
    let (path, pipeline) = (&scan.path_of(file), task.fs.pipeline());
    let mut place = look_up(task, path).await?.map(|(place, _)| place);
    retry::await_retry(task, path).await?;
    loop {
        let found = match place.take() {
            Some(place) => task.entry_at(&place).await?.map(|entry| (place, entry)),
            None => None,
        };
        let (at, entry) = match found {
            Some(found) => found,
            None => retry::await_entry(task, path).await?,
        };
        let at = place.insert(at);
        if short::await_member(task, at, &entry).await?
            || retry::await_retried(task, at, &entry).await?
        {
            continue;
        }
        let current = &entry.file().expect("nothing else gets such a name").current;
        let planned = plan::<_, Infallible>(
            task,
            (READ_ONLY, false),
            (path, pipeline.file_rule(path)),
            (&entry, current),
            None,
        );
        match planned.map_err(|why| why.at(path))? {
            None => drop(await_settled(&task.fs, at, current.id).await),
            Some(Plan::Read(generation, _)) => {
                let follows = (scan.name, &*task.step) == ("streamed", "follow");
                if !follows || generation.state != State::Growing {
                    scan.check_whole(file, &generation, size_shown(&generation, 0));
                }
                return Ok(());
            }
            Some(_) => panic!("a listed reader of {path} got a handle with nothing to read"),
        }
    }
}

/// The kernel asks a second time, and no more.
async fn stat(task: &Task, scan: &Scan, file: &str) -> Result<()> {
    let (path, pipeline) = (&scan.path_of(file), task.fs.pipeline());
    if let Some((place, entry)) = look_up(task, path).await? {
        short::await_member(task, &place, &entry).await?;
    }
    let stale = await_final(task, path).await?;
    let Walk::Found(place, entry) = walk(&task.fs, path, false).await? else { return Err(stale) };
    short::check_found(task, &place, Some(&entry)).await?;
    let current = &entry.file().expect("nothing else gets such a name").current;
    let need = size_need(task, current, pipeline.file_rule(path)).await;
    let size = match &current.state {
        State::Failed(failure) => size_of_failed(task, current, 0, need, pipeline.file_rule(path))
            .ok_or_else(|| Why::Failed(failure.cause.as_str().into()).at(path))?,
        _ => size_shown(current, 0),
    };
    scan.check_whole(file, current, size);
    Ok(())
}

async fn list(task: &Task, path: &Name) -> Result<Vec<Name>> {
    loop {
        let (_, entry) = match look_up(task, path).await? {
            Some(found) => found,
            None => missing::await_file_or_dir(task, path).await?,
        };
        let Kind::Dir(dir) = entry.kind else { panic!("{path} is no directory") };
        match list_dir(task, dir, path).await {
            Err(Error { why: Why::Gone, .. }) => {}
            names => return short::note(task, dir, path).await.and(names),
        }
    }
}

async fn list_dir(task: &Task, dir: DirId, path: &Name) -> Result<Vec<Name>> {
    let (pipeline, mut names) = (task.fs.pipeline(), Vec::new());
    let take = |names: &mut Vec<Name>, item: &Item| {
        names.push(item.name.clone());
        false
    };
    let (mut snapshot, end) = match pipeline.dir_rule(path) {
        Some(rule) if rule.streams_to(&task.step) => {
            let stream = Stream::new(&task.fs, dir, path, rule);
            stream.add(&task.look(dir, path, DirView::snapshot).await?, None, false);
            loop {
                let count = names.len();
                stream.reach(&task.fs, count).await?;
                stream.offer(count, |item| take(&mut names, item));
                if names.len() == count {
                    return Ok(names);
                }
            }
        }
        Some(rule) => {
            task.look(dir, path, |_| ()).await?;
            await_members(task, dir, path, rule).await?
        }
        None => {
            let inflows = unruled::inflows(task, &pipeline, path);
            match unruled::await_filled(task, dir, path, &inflows).await? {
                Some((snapshot, error)) => (snapshot, Err(error)),
                None => (task.look(dir, path, Snapshot::of).await?, Ok(())),
            }
        }
    };
    snapshot.offer(0, |item| take(&mut names, item));
    end.map(|()| names)
}
