//! A task that writes one file, and may die at any point. The mount's own [`Growth`] decides its end.

use weir_core::{Author, DirId, GenId, Kind, Meta, Over, Refusal};
use weir_fs::{Host as _, Writing as _, commit_rules};
use weir_tasks::{Event, FileFacts, Growth, Phase, Start, Terms};

use super::truth::{Scan, Written};
use crate::model::round::Task;

/// Says whether the task has succeeded.
pub async fn write(task: &Task, scan: &Scan, written: &Written) -> bool {
    if scan.skipped == Some(written.file) {
        return true;
    }
    let terms = Terms::of(&task.fs.pipeline(), &scan.path_of(written.file), Some(&task.step));
    let is_committed = match create(task, scan, written, &terms).await {
        Ok(id) => match grow(task, scan, written, id, terms).await {
            true => task.server.commit(id).await.is_ok(),
            false => {
                task.server.fail(id).await.ok();
                false
            }
        },
        Err(_) => false,
    };
    written.has_died.set(!is_committed);
    is_committed
}

/// It may be refused: a peer's clean retry removes the directory if it is empty.
async fn create(
    task: &Task,
    scan: &Scan,
    written: &Written,
    terms: &Terms,
) -> Result<GenId, Refusal> {
    let (fs, meta, author) = (&task.fs, Meta::default(), Some(Author::Task(task.attempt)));
    task.earlier.restore(fs, &task.step, &task.stores).await?;
    fs.mkdir(DirId::ROOT, scan.name.into(), meta, Some(task.attempt)).await.ok();
    let found = fs.resolve(scan.name.as_bytes(), true).await;
    let Ok(Kind::Dir(dir)) = found.map(|(_, entry)| entry.kind) else {
        return Err(Refusal::NotFound);
    };
    written.has_asked_to_create.set(true);
    let (writer, _) = fs
        .create(dir, written.file.into(), terms.shape, meta, Over::Anything, None, 0, author)
        .await?;
    written.generation.set(Some(writer.id()));
    Ok(task.server.keep(writer))
}

/// Writes, closes and exits, until the file's end is decided. True if that is a commit.
async fn grow(task: &Task, scan: &Scan, written: &Written, id: GenId, terms: Terms) -> bool {
    let growth = std::cell::RefCell::new(Growth::new(terms.clone(), Start::Empty));
    let tell = |event| {
        written
            .has_died
            .update(|has| has || matches!(event, Event::Failed(_) | Event::TaskEnded(Some(_))));
        growth.borrow_mut().handle(event, FileFacts::default());
    };
    let dies = || scan.is_deadly && task.roll(5) == 0;
    [Event::TaskJoined { is_in_run: true }, Event::Opened, Event::LetGo].into_iter().for_each(tell);
    let bytes = 200 + task.roll(1000) as u64;
    for range in [0..100, 100..bytes] {
        task.server.write_at(id, range).await.ok();
        task.rest().await;
    }
    if dies() {
        tell(Event::Failed("its writer was killed".into()));
    } else if matches!((scan.name, written.file), ("streamed" | "short", _) | ("unruled", "c.dat"))
    {
        written.whole_bytes.set(Some(bytes));
    }
    tell(Event::Released);
    if growth.borrow().is_growing() {
        commit_rules::follow(&task.fs, &terms, tell).await;
    }
    if growth.borrow().is_growing() {
        task.rest().await;
        let mishap = dies().then(|| "exited with status 1".into());
        written.whole_bytes.set(mishap.is_none().then_some(bytes));
        tell(Event::TaskEnded(mishap));
    }
    *growth.borrow().phase() == Phase::Decided(Ok(()))
}
