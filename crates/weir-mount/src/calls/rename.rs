//! `rename`.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Generation, Kind, Name, Over, Rename, Shape, ShardOp};
use weir_rules::FileCommit;

use crate::awaiting::are_committed;
use crate::calls::Call;
use crate::calls::start::Origin;
use crate::error::{Error, Result, Why};
use crate::place::Place;
use crate::state::sizes::committed_bytes;
use crate::state::write::{Draft, Hold, Terms};

impl Call {
    pub async fn rename(&self, from: (u64, Name), to: (u64, Name), no_replace: bool) -> Result<()> {
        let from = self.new_place(from.0, from.1).await?;
        let to = self.new_place(to.0, to.1).await?;
        self.roll_back_ends(&from, &to, no_replace).await?;
        let (entry, hold) = self.held_entry(&from, true).await?;
        let entry = entry.ok_or_else(|| Error::plain(libc::ENOENT))?;
        let (replaced, replaced_hold) = self.held_entry(&to, !no_replace).await?;
        // As on another node. A wait would hold the kernel's lock on the directory, which the writer needs.
        if hold.as_ref().is_some_and(|hold| !self.may_change_rule(hold.draft(), &from.path)) {
            return Err(Why::OfOtherStep.at(&from.path));
        }
        let tree = self.will_move(&from.path, &to.path, &entry).await?;
        let mut terms = self.terms(&to.path);
        let current = entry.file().map(|file| &file.current);
        if let Some(of) = current.filter(|_| hold.is_none())
            && self.must_grow_again(of, &from, &terms).await
        {
            if replaced_hold.is_some() && !no_replace {
                self.change(&to, ShardOp::Unlink { dir: to.dir, name: to.name.clone() }).await?;
            }
            // One of the two is kept until the copy commits. The task can make its own again.
            let is_own = self.process().task.identity.made.has(&entry) && replaced_hold.is_none();
            let over = match replaced.as_ref().and_then(|replaced| replaced.file()) {
                _ if no_replace => Over::Nothing,
                Some(old) if is_own => Over::Generation(old.current.id),
                _ => Over::Anything,
            };
            let origin = Origin::Moved { of, entry: &entry, over };
            self.start(&to, &from, origin).await?.enlist(self.process());
        } else {
            self.move_entry(&from, &to, no_replace, hold.as_ref(), &mut terms).await?;
            self.fs.inodes.link(to.clone(), &entry);
        }
        if let Some(replaced) = replaced.filter(|replaced| replaced.inode != entry.inode) {
            self.removed(&to, &replaced).await;
        }
        if from != to {
            self.moved(&from.path, &to.path, &tree).await?;
        }
        if let Kind::Dir(_) = entry.kind {
            self.follow_directory(&from.path, &to.path);
            // Other nodes' kernels may remember the old name.
            tokio::time::sleep(crate::state::ids::shortcuts::LONGEST_LIFE).await;
        }
        Ok(())
    }

    async fn move_entry(
        &self,
        from: &Place,
        to: &Place,
        no_replace: bool,
        hold: Option<&Hold>,
        terms: &mut Terms,
    ) -> Result<()> {
        let draft = hold.map(Hold::draft);
        let old_shape = draft.map(|draft| draft.writer.shape());
        if let Some(Shape { streamed: true, declared_bytes: told @ Some(_) }) = old_shape
            && told != terms.shape.declared_bytes
        {
            return Err(Why::Unsupported("way to take back a size that readers have been told")
                .at(&to.path));
        }
        if let Some(draft) = draft {
            self.drain(draft).await?;
            terms.shape.streamed &= draft.zeros_end.load(Relaxed) == 0;
            draft.writer.reshape(terms.shape).map_err(|error| Why::from(error).at(&to.path))?;
            terms.shape = draft.writer.shape();
        }
        let rename = Rename {
            from_dir: from.dir,
            from: from.name.clone(),
            to_dir: to.dir,
            to: to.name.clone(),
            no_replace,
            replaces_dir: None,
            shape: draft.map(|_| terms.shape),
        };
        let renamed =
            self.logged(&to.path, self.fs.node.rename(rename)).await.inspect_err(|_| {
                // Nobody will learn which name's rule it is to meet.
                draft.inspect(|draft| draft.fail("a process was killed while it renamed it"));
            })?;
        match (draft.zip(old_shape), &renamed) {
            (Some((draft, _)), Ok(_)) => draft.set_terms(terms.clone()),
            (Some((draft, shape)), Err(_)) => drop(draft.writer.reshape(shape)),
            (None, _) => {}
        }
        match renamed {
            Ok(_) => Ok(()),
            Err(refusal) => Err(self.refused(to, refusal).await),
        }
    }

    /// Another step's task must not take a growing file from its rule, and so have it commit early.
    fn may_change_rule(&self, draft: &Draft, path: &Name) -> bool {
        let Some(step) = &self.process().task.step else { return true };
        self.fs.node.pipeline().file_rule(path).is_none()
            || draft.has_task(|task| task.step.as_ref() == Some(step))
            || draft.has_author(self.process())
    }

    /// Whether a committed file has yet to meet the rule of the name that it is being given.
    async fn must_grow_again(&self, file: &Generation, from: &Place, terms: &Terms) -> bool {
        let Ok(bytes) = committed_bytes(file) else { return false };
        let old = self.terms(&from.path);
        match terms.commit {
            _ if terms.is_unruled => false,
            FileCommit::Close | FileCommit::Closes(1) => false,
            FileCommit::Bytes(wanted) => bytes != wanted,
            FileCommit::Closes(_) | FileCommit::Exit => {
                old.is_unruled || old.commit != terms.commit
            }
            FileCommit::After(_) => !are_committed(&self.fs.node, &terms.prerequisites).await,
        }
    }

    /// Files that grow below a renamed directory are judged by their new paths' rules. Their shapes
    /// are in the log and stay, so one whose declared size would change keeps its rule.
    fn follow_directory(&self, from: &Name, to: &Name) {
        let drafts: Vec<_> = self.fs.drafts.iter().map(|draft| draft.clone()).collect();
        for draft in drafts {
            let place = draft.link.place();
            let Some(below) = place.path.strip_prefix(&*from.join(b"")) else { continue };
            let path = to.join(below);
            let terms = self.terms(&path);
            let shape = draft.writer.shape();
            if !draft.link.unlinked.load(Relaxed)
                && self.may_change_rule(&draft, &place.path)
                && shape.declared_bytes == terms.shape.declared_bytes
            {
                draft.set_terms(Terms { shape, ..terms });
            }
            draft.link.moved(Place { path, ..place });
        }
    }
}
